package muster.client.read;

import java.io.BufferedInputStream;
import java.io.ByteArrayOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.List;
import muster.api.ApiJson;

/**
 * A whole answer as CSV, which starts with a line of JSON that says what a reader should be told.
 *
 * @param csv fails if the reply breaks off
 */
public record LabelledCsv(Preface preface, InputStream csv) implements Closeable {
  private static final int MAX_PREFACE_BYTES = 64 << 20;

  /** The label, with the doubts of all pages, and what the printer had to say. */
  public record Preface(Reading label, List<String> notes) {
    public void writeTo(OutputStream out) throws IOException {
      out.write(ApiJson.MAPPER.writeValueAsBytes(this));
      out.write('\n');
    }
  }

  static LabelledCsv read(InputStream reply) throws IOException {
    InputStream in = new BufferedInputStream(reply);
    try {
      ByteArrayOutputStream line = new ByteArrayOutputStream();
      for (int next; (next = in.read()) >= 0 && next != '\n' && line.size() < MAX_PREFACE_BYTES; ) {
        line.write(next);
      }
      return new LabelledCsv(ApiJson.MAPPER.readValue(line.toByteArray(), Preface.class), in);
    } catch (IOException e) {
      in.close();
      throw e;
    }
  }

  @Override
  public void close() throws IOException {
    csv.close();
  }
}
