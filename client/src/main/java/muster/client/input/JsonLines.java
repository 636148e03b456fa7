package muster.client.input;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.CharsetDecoder;
import muster.proof.codec.MalformedException;
import muster.proof.log.FieldRecord;
import org.jspecify.annotations.Nullable;

/**
 * Reads a record from each line of UTF-8 that is not blank. It splits lines itself, because the
 * JDK's readers put no bound on a line and cannot say which line has a bad byte.
 */
public final class JsonLines {
  /** Room for the largest record with every character escaped. */
  private static final int MAX_LINE_BYTES = 8 * FieldRecord.MAX_BYTES;

  private static final String BYTE_ORDER_MARK = "\uFEFF";

  private final InputStream in;
  private final RecordJson.Attacher attacher;
  private final CharsetDecoder decoder = UTF_8.newDecoder();
  private final byte[] buffer = new byte[64 << 10];
  private final ByteArrayOutputStream line = new ByteArrayOutputStream();
  private int start;
  private int end;
  private boolean ended;
  private long lineNumber;
  private long bytesRead;

  public JsonLines(InputStream in) {
    this(in, RecordJson.Attacher.NO_PATHS);
  }

  public JsonLines(InputStream in, RecordJson.Attacher attacher) {
    this.attacher = attacher;
    this.in = in;
  }

  /**
   * The next record, or null at the end.
   *
   * @throws MalformedException naming the bad line
   * @throws InputTooLargeException if there is too much, so that endless input ends
   */
  public @Nullable FieldRecord next() throws IOException {
    try {
      while (!ended) {
        String text = readLine();
        text = text.startsWith(BYTE_ORDER_MARK) ? text.substring(1) : text;
        if (!text.isBlank()) {
          return RecordJson.parse(text, System.currentTimeMillis(), attacher);
        }
      }
      return null;
    } catch (MalformedException e) {
      throw new MalformedException("line " + lineNumber + ": " + e.getMessage());
    }
  }

  private String readLine() throws IOException {
    lineNumber++;
    line.reset();
    while (fill()) {
      int stop = start;
      while (stop < end && buffer[stop] != '\n') {
        stop++;
      }
      InputTooLargeException.check(bytesRead, lineNumber);
      line.write(buffer, start, stop - start);
      MalformedException.require(line.size() <= MAX_LINE_BYTES, "a record may be at most 1 MiB");
      start = stop + 1;
      if (stop < end) {
        break;
      }
    }
    try {
      return decoder.decode(ByteBuffer.wrap(line.toByteArray())).toString();
    } catch (CharacterCodingException e) {
      throw new MalformedException("it is not UTF-8 text; save the file as UTF-8");
    }
  }

  private boolean fill() throws IOException {
    if (start >= end) {
      start = 0;
      end = in.read(buffer);
      ended = end < 0;
      bytesRead += Math.max(0, end);
    }
    return !ended;
  }
}
