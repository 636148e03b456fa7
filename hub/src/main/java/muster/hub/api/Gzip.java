package muster.hub.api;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufOutputStream;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.regex.Pattern;
import java.util.zip.Deflater;
import java.util.zip.GZIPOutputStream;

/** Compresses replies on their own threads. Netty's compressor would use the one event loop. */
final class Gzip {
  /** A shorter reply fits one packet as it is. */
  static final int MIN_BYTES = 1_200;

  private static final int BUFFER_BYTES = 16 << 10;
  private static final Pattern TAKEN =
      Pattern.compile("(?i)(^|,)\\s*gzip\\s*(;\\s*q=[0.]*[1-9][0-9.]*\\s*)?(,|$)");

  private Gzip() {}

  static boolean isTakenBy(HttpRequest request) {
    String encodings = request.headers().get(HttpHeaderNames.ACCEPT_ENCODING);
    return encodings != null && TAKEN.matcher(encodings).find();
  }

  static boolean suits(String type) {
    return type.startsWith("text/") || type.endsWith("json");
  }

  /** It releases the body. */
  static ByteBuf of(ByteBuf body) {
    ByteBuf packed = body.alloc().buffer();
    try (var out = new Fastest(new ByteBufOutputStream(packed))) {
      body.readBytes(out, body.readableBytes());
    } catch (IOException e) {
      packed.release();
      throw new UncheckedIOException(e);
    } finally {
      body.release();
    }
    return packed;
  }

  /** What a writer that fails has written gets no trailer, so it does not unpack as whole. */
  static Reply.Writer around(Reply.Writer writer) {
    return out -> {
      Fastest packing = new Fastest(out);
      try (var _ = packing.deflater()) {
        writer.writeTo(packing);
        packing.finish();
      }
    };
  }

  private static final class Fastest extends GZIPOutputStream {
    Fastest(OutputStream out) throws IOException {
      super(out, BUFFER_BYTES);
      def.setLevel(Deflater.BEST_SPEED);
    }

    Deflater deflater() {
      return def;
    }
  }
}
