package muster.api.mirror;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.codec.MalformedException;

/**
 * Any bytes as copies from a base and from themselves, with what is new deflated. It is only a way
 * to send them, and has no part in any check. Units run with no native code, which rules zstd out,
 * and the JDK's deflate looks back only 32 kB.
 */
public final class BytePatch {
  private static final int BLOCK_BYTES = 16;

  /** A copy that goes on at the same distance costs little, so it pays from this length. */
  private static final int LEAST_RESUMED_BYTES = 4;

  /** The base, and then what is wanted. */
  private final byte[] all;

  private final ByteBuffer words;

  /** Where a block was last seen, by its hash. */
  private final int[] places;

  private BytePatch(byte[] base, byte[] wanted) {
    all = new Encoder(base.length + wanted.length).raw(base).raw(wanted).buffer();
    words = ByteBuffer.wrap(all);
    places = new int[Integer.highestOneBit(all.length / 4 + 2)];
  }

  public static byte[] between(byte[] base, byte[] wanted) {
    return new BytePatch(base, wanted).from(base.length);
  }

  /** Throws {@link MalformedException} if the patch does not fit, or would give over that much. */
  public static byte[] apply(byte[] patch, byte[] base, int maxBytes) {
    Decoder in = new Decoder(patch);
    int length = in.count(maxBytes);
    Decoder steps = new Decoder(inflated(in.bytes(patch.length), maxBytes));
    Decoder added = new Decoder(inflated(in.bytes(patch.length), length));
    in.end();
    byte[] all = Arrays.copyOf(base, base.length + length);
    for (int at = base.length, distance = 0; steps.remaining() > 0; ) {
      byte[] fresh = added.raw(steps.count(all.length - at));
      System.arraycopy(fresh, 0, all, at, fresh.length);
      at += fresh.length;
      int end = at + steps.count(all.length - at);
      int change = steps.count(2 * all.length);
      distance += (change >>> 1) ^ -(change & 1);
      MalformedException.require(
          end == at || (distance > 0 && distance <= at), "the patch is of another base");
      for (; at < end; at++) {
        all[at] = all[at - distance];
      }
    }
    return Arrays.copyOfRange(all, base.length, all.length);
  }

  private byte[] from(int start) {
    Encoder steps = new Encoder();
    Encoder added = new Encoder();
    int written = start;
    int lastDistance = 0;
    for (int at = start, indexed = 0; at + BLOCK_BYTES <= all.length; ) {
      for (; indexed < at; indexed += BLOCK_BYTES / 2) {
        places[slotOf(indexed)] = indexed;
      }
      int found = at - places[slotOf(at)];
      int resumed = matching(at, lastDistance);
      int distance = matching(at, found) >= resumed + BLOCK_BYTES ? found : lastDistance;
      if (distance == lastDistance && resumed < LEAST_RESUMED_BYTES) {
        at++;
        continue;
      }
      int end = at + matching(at, distance);
      while (at > Math.max(written, distance) && all[at - 1] == all[at - 1 - distance]) {
        at--;
      }
      int change = distance - lastDistance;
      added.raw(all, written, at - written);
      steps.varint(at - written).varint(end - at).varint((change << 1) ^ (change >> 31));
      lastDistance = distance;
      written = end;
      at = end;
    }
    added.raw(all, written, all.length - written);
    steps.varint(all.length - written).varint(0).varint(0);
    return new Encoder()
        .varint(all.length - start)
        .bytes(deflated(steps))
        .bytes(deflated(added))
        .toByteArray();
  }

  private int slotOf(int at) {
    long mixed =
        (words.getLong(at) * 0x9e3779b97f4a7c15L
                + Long.reverseBytes(words.getLong(at + Long.BYTES)))
            * 0xbf58476d1ce4e5b9L;
    return (int) (mixed >>> (Long.SIZE - Integer.numberOfTrailingZeros(places.length)));
  }

  private int matching(int at, int distance) {
    int first =
        distance == 0
            ? 0
            : Arrays.mismatch(all, at, all.length, all, at - distance, all.length - distance);
    return first < 0 ? all.length - at : first;
  }

  private static byte[] deflated(Encoder plain) {
    var bytes = new ByteArrayOutputStream();
    try (var out = new DeflaterOutputStream(bytes)) {
      out.write(plain.buffer(), 0, plain.size());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bytes.toByteArray();
  }

  private static byte[] inflated(byte[] packed, int maxBytes) {
    try (var in = new InflaterInputStream(new ByteArrayInputStream(packed))) {
      return in.readNBytes(maxBytes + BLOCK_BYTES);
    } catch (IOException _) {
      throw new MalformedException("the patch is damaged");
    }
  }
}
