package muster.hub.api;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What a route answers. */
public sealed interface Reply {
  String JSON = "application/json";
  String GEO_JSON = "application/geo+json";
  String BINARY = "application/octet-stream";

  /** A reply that is in memory. Sending it releases the body. */
  record Whole(int status, String type, ByteBuf body) implements Reply {
    Whole(int status, String type, byte[] body) {
      this(status, type, Unpooled.wrappedBuffer(body));
    }

    /** A refusal is short, and must get through when there is no room for anything else. */
    @Override
    public long heldBytes() {
      return status == 200 ? body.readableBytes() : 0;
    }

    @Override
    public void discard() {
      body.release();
    }
  }

  /**
   * A reply of any length. A failure part-way drops the connection, so it never looks whole.
   *
   * @param fileName tells a program such as GDAL which format it has, and a browser what to save
   */
  record Streamed(String type, @Nullable String fileName, Writer writer) implements Reply {
    public Streamed(Writer writer) {
      this(BINARY, null, writer);
    }

    /** A run that ends with the largest record, as objects, as bytes and on its way out. */
    @Override
    public long heldBytes() {
      return 4 << 20;
    }
  }

  /** About how much memory it holds until its reader has taken it all. */
  long heldBytes();

  /** Frees a reply that will not be sent. */
  default void discard() {}

  /**
   * Server-sent events, until the reader goes or is refused. Each holds memory only while it is
   * sent.
   */
  record Events(EventSource source) implements Reply {
    @Override
    public long heldBytes() {
      return 0;
    }
  }

  /** Makes the events of one reply. */
  interface EventSource {
    /** Waits for the next, which the caller must release. Refuses with an {@code ApiException}. */
    ByteBuf next() throws IOException, InterruptedException;
  }

  /** Writes a streamed reply. The stream blocks while the reader is slow. */
  interface Writer {
    void writeTo(OutputStream out) throws IOException, InterruptedException;
  }

  static Whole json(Object value) {
    return json(200, value);
  }

  static Whole json(int status, Object value) {
    return new Whole(status, JSON, ReplyJson.of(value));
  }

  static Whole binary(byte[] body) {
    return new Whole(200, BINARY, body);
  }

  static Whole error(int status, String message) {
    return json(status, Map.of("error", message));
  }
}
