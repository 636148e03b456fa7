package muster.client.table;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.Reader;
import java.nio.charset.Charset;

/**
 * A file's text. Bytes that are not of its encoding are an error. A byte-order mark is dropped at
 * the start of any line, since files that were joined together have one each.
 */
final class TextFile extends Reader {
  private static final char BYTE_ORDER_MARK = '\uFEFF';

  private final BufferedReader file;
  private final Reader trailer;
  private boolean atLineStart = true;

  /** The trailer is read after the file. */
  TextFile(TableBytes bytes, Charset encoding, String trailer) throws IOException {
    this.file = new BufferedReader(new InputStreamReader(bytes.open(), encoding.newDecoder()));
    this.trailer = Reader.of(trailer);
  }

  @Override
  public int read(char[] into, int offset, int length) throws IOException {
    int count = file.read(into, offset, length);
    if (count < 0) {
      return trailer.read(into, offset, length);
    }
    int kept = 0;
    for (int i = 0; i < count; i++) {
      char next = into[offset + i];
      if (next != BYTE_ORDER_MARK || !atLineStart) {
        into[offset + kept++] = next;
        atLineStart = next == '\n' || next == '\r';
      }
    }
    return kept > 0 || length == 0 ? kept : read(into, offset, length);
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
