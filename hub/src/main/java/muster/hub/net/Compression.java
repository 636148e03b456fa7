package muster.hub.net;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import muster.proof.codec.MalformedException;
import muster.protocol.wire.Wire;
import muster.transport.circuit.Carrier;

/**
 * Compresses each message by itself, since bundles arrive in any order and one frame goes to many
 * hubs. A compressed body is a zstd frame, whose first byte is the tag of no message.
 */
final class Compression {
  private static final byte ZSTD_FIRST_BYTE = 0x28;
  private static final int LEVEL = 1;
  private static final double WORTHWHILE_SHARE = 0.9;

  private static final int BYTE_VALUES = 256;
  private static final int MAX_SAMPLES = 1_024;

  /** About what a body has that is one sixth text, and would shrink by a tenth. */
  private static final double RANDOM_ENOUGH = 1.3;

  /** Queues are checked once for each read of a socket, so one read must not yield gigabytes. */
  private static final int MAX_RATIO = 32;

  /** Starts a frame that zstd skips (RFC 8878, 3.1.2). Its length follows. */
  private static final int PADDING_MAGIC = 0x184D2A50;

  private static final int PADDING_HEADER_BYTES = 2 * Integer.BYTES;

  private static final ThreadLocal<ZstdCompressCtx> SQUEEZERS =
      ThreadLocal.withInitial(() -> new ZstdCompressCtx().setLevel(LEVEL));
  private static final ThreadLocal<ZstdDecompressCtx> EXPANDERS =
      ThreadLocal.withInitial(ZstdDecompressCtx::new);

  private Compression() {}

  /** The body itself, unless compressing it pays. */
  static byte[] squeeze(byte[] body) {
    if (looksRandom(body)) {
      return body;
    }
    byte[] squeezed = SQUEEZERS.get().compress(body);
    return squeezed.length < WORTHWHILE_SHARE * body.length
        ? padded(squeezed, body.length / MAX_RATIO + 1)
        : body;
  }

  /** Undoes {@link #squeeze}. */
  static byte[] expand(byte[] body) {
    if (!isCompressed(body)) {
      return body;
    }
    int bytes = expandedBytes(body);
    MalformedException.require(bytes > 0, "a compressed frame has no usable size");
    try {
      return EXPANDERS.get().decompress(body, bytes);
    } catch (ZstdException e) {
      throw new MalformedException("a compressed frame does not expand: " + e.getMessage());
    }
  }

  /** The same, for a body from 0 to the buffer's limit. One that is plain is not copied. */
  static ByteBuffer expand(ByteBuffer body) {
    return body.get(0) == ZSTD_FIRST_BYTE ? ByteBuffer.wrap(expand(Carrier.copyOf(body))) : body;
  }

  /** The most that {@link #expand} would give, or 0 if it would refuse the body for its size. */
  static int expandedBytes(byte[] body) {
    if (!isCompressed(body)) {
      return body.length;
    }
    long bytes = Zstd.getFrameContentSize(body);
    long most = Math.min(Wire.MAX_FRAME_BYTES, (long) MAX_RATIO * body.length);
    return bytes > 0 && bytes <= most ? (int) bytes : 0;
  }

  /** Whether sampled bytes are equal hardly more often than random ones would be. */
  private static boolean looksRandom(byte[] body) {
    int[] seen = new int[BYTE_VALUES];
    int samples = Math.min(body.length, MAX_SAMPLES);
    int equalPairs = 0;
    for (int i = 0; i < samples; i++) {
      equalPairs += seen[body[(int) ((long) i * body.length / samples)] & 0xff]++;
    }
    return equalPairs < RANDOM_ENOUGH * samples * (samples - 1) / 2 / BYTE_VALUES;
  }

  private static boolean isCompressed(byte[] body) {
    return body.length > 0 && body[0] == ZSTD_FIRST_BYTE;
  }

  private static byte[] padded(byte[] squeezed, int leastBytes) {
    int padding = leastBytes - squeezed.length;
    if (padding <= 0) {
      return squeezed;
    }
    return ByteBuffer.allocate(leastBytes + PADDING_HEADER_BYTES)
        .order(ByteOrder.LITTLE_ENDIAN)
        .put(squeezed)
        .putInt(PADDING_MAGIC)
        .putInt(padding)
        .array();
  }
}
