package muster.hub.api;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.module.SimpleModule;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.Base64;
import muster.api.ApiJson;

/**
 * The API's JSON as the server writes it. A reply can be hundreds of kilobytes, mostly base64, so
 * it goes into pooled memory: garbage on the heap would bring collections that also stop writes.
 */
final class ReplyJson {
  private static final int FIRST_BYTES = 4 << 10;

  private static final ObjectMapper MAPPER =
      ApiJson.MAPPER
          .copy()
          .registerModule(new SimpleModule().addSerializer(byte[].class, new JdkBase64()));

  private ReplyJson() {}

  /** The caller must release it. */
  static ByteBuf of(Object value) {
    ByteBuf body = ByteBufAllocator.DEFAULT.ioBuffer(FIRST_BYTES);
    try {
      MAPPER.writeValue((OutputStream) new ByteBufOutputStream(body), value);
      return body.retain();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } finally {
      body.release();
    }
  }

  /** The JDK encodes with vector instructions, and Jackson a byte at a time. */
  private static final class JdkBase64 extends JsonSerializer<byte[]> {
    /** A multiple of three, so that only the last piece is padded. */
    private static final int PIECE_BYTES = 3 << 9;

    @Override
    public void serialize(byte[] value, JsonGenerator out, SerializerProvider provider)
        throws IOException {
      out.writeRawValue("\"");
      out.flush();
      ByteBuf body = ((ByteBufOutputStream) out.getOutputTarget()).buffer();
      body.ensureWritable(4 * Math.ceilDiv(value.length, 3) + FIRST_BYTES);
      int at = 0;
      if (value.length > PIECE_BYTES) {
        byte[] piece = new byte[PIECE_BYTES];
        byte[] text = new byte[PIECE_BYTES / 3 * 4];
        for (; value.length - at > PIECE_BYTES; at += PIECE_BYTES) {
          System.arraycopy(value, at, piece, 0, PIECE_BYTES);
          body.writeBytes(text, 0, Base64.getEncoder().encode(piece, text));
        }
      }
      body.writeBytes(Base64.getEncoder().encode(Arrays.copyOfRange(value, at, value.length)));
      out.writeRaw('"');
    }
  }
}
