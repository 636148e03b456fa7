package muster.protocol.stripe;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.IntBuffer;

/**
 * Arithmetic over GF(256) on shards, which hold four bytes in each word. The loops are so plain
 * that the JVM turns them into vector instructions. It does not do that for words of eight bytes.
 */
final class Shards {
  private static final int LOW_BITS = 0x01010101;

  private Shards() {}

  static int[] of(byte[] bytes) {
    int[] shard = new int[bytes.length / Integer.BYTES];
    load(shard, bytes, 0);
    return shard;
  }

  /** The data cells of one column, which start at that offset. */
  static int[][] cells(Stripe stripe, byte[] bytes, int offset) {
    int[][] cells = new int[stripe.rows()][stripe.cellWords()];
    for (int row = 0; row < cells.length; row++) {
      load(cells[row], bytes, offset + row * stripe.cellBytes());
    }
    return cells;
  }

  static void load(int[] shard, byte[] bytes, int offset) {
    words(bytes, offset, shard.length).get(shard);
  }

  static byte[] toBytes(int[] shard) {
    return store(shard, new byte[shard.length * Integer.BYTES]);
  }

  static byte[] store(int[] shard, byte[] bytes) {
    words(bytes, 0, shard.length).put(shard);
    return bytes;
  }

  static void add(int[] sum, int[] term) {
    for (int i = 0; i < sum.length; i++) {
      sum[i] ^= term[i];
    }
  }

  /** Each bit of a byte picks, or does not, the product of the factor and that bit's value. */
  static void addMultiple(int[] sum, int[] term, int factor) {
    if (factor == 0) {
      return;
    }
    int by2 = Galois.twice(factor);
    int by4 = Galois.twice(by2);
    int by8 = Galois.twice(by4);
    int by16 = Galois.twice(by8);
    int by32 = Galois.twice(by16);
    int by64 = Galois.twice(by32);
    int by128 = Galois.twice(by64);
    for (int i = 0; i < sum.length; i++) {
      int word = term[i];
      sum[i] ^=
          ((word & LOW_BITS) * factor)
              ^ (((word >>> 1) & LOW_BITS) * by2)
              ^ (((word >>> 2) & LOW_BITS) * by4)
              ^ (((word >>> 3) & LOW_BITS) * by8)
              ^ (((word >>> 4) & LOW_BITS) * by16)
              ^ (((word >>> 5) & LOW_BITS) * by32)
              ^ (((word >>> 6) & LOW_BITS) * by64)
              ^ (((word >>> 7) & LOW_BITS) * by128);
    }
  }

  private static IntBuffer words(byte[] bytes, int offset, int count) {
    return ByteBuffer.wrap(bytes, offset, count * Integer.BYTES)
        .order(ByteOrder.nativeOrder())
        .asIntBuffer();
  }
}
