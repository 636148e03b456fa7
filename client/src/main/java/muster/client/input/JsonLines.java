package muster.client.input;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import muster.proof.codec.MalformedException;
import muster.proof.codec.Utf8Text;
import muster.proof.log.FieldRecord;
import org.jspecify.annotations.Nullable;

/**
 * Reads a record from each line of UTF-8 that is not blank. It splits lines itself, because the
 * JDK's readers put no bound on a line and cannot say which line has a bad byte.
 */
public final class JsonLines {
  /** Room for the largest record with every character escaped. */
  private static final int MAX_LINE_BYTES = 8 * FieldRecord.MAX_BYTES;

  private final InputStream in;
  private final RecordJson.Attacher attacher;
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
    return Utf8Text.decode(line.toByteArray());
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
