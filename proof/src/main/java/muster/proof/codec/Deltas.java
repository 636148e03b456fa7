package muster.proof.codec;

import java.util.stream.IntStream;

/**
 * Packs a vector of mostly small, non-negative numbers. After the count come Elias gamma codes, in
 * turn: one more than the length of a run of zeros, then the value that ends the run.
 */
public final class Deltas {
  private Deltas() {}

  public static void write(Encoder out, long[] values) {
    write(out, values.length, IntStream.range(0, values.length).toArray(), values);
  }

  /** Writes a vector that has those values at those rising indexes, and zeros elsewhere. */
  public static void write(Encoder out, int count, int[] indexes, long[] values) {
    out.varint(count);
    BitWriter bits = new BitWriter(out);
    int written = 0;
    for (int i = 0; i < indexes.length; i++) {
      int index = indexes[i];
      long value = values[i];
      if (value < 0) {
        throw new IllegalArgumentException("a delta cannot be negative: " + value);
      } else if (value > 0) {
        bits.gamma(index + 1L - written);
        bits.gamma(value);
        written = index + 1;
      }
    }
    if (written < count) {
      bits.gamma(count + 1L - written);
    }
    bits.finish();
  }

  public static long[] read(Decoder in, int maxCount) {
    Cursor cursor = new Cursor(in, maxCount);
    long[] values = new long[cursor.count()];
    for (; cursor.index() < values.length; cursor.next()) {
      values[cursor.index()] = cursor.value();
    }
    return values;
  }

  /** Steps through the values that are not zero. It starts at the first. */
  public static final class Cursor {
    private final int count;
    private final BitReader bits;
    private int index = -1;
    private long value;

    public Cursor(Decoder in, int maxCount) {
      count = in.count(maxCount);
      bits = new BitReader(in);
      next();
    }

    public int count() {
      return count;
    }

    /** It is the count once all has been read. */
    public int index() {
      return index;
    }

    public long value() {
      return value;
    }

    public void next() {
      if (++index < count) {
        long zeros = bits.gamma() - 1;
        MalformedException.require(zeros <= count - index, "a run of zeros is too long");
        index += (int) zeros;
      }
      if (index < count) {
        value = bits.gamma();
      } else {
        bits.finish();
      }
    }
  }

  private static final class BitWriter {
    private final Encoder out;

    /** The bits that are not yet written, from its top down. */
    private long pending;

    private int pendingBits;

    BitWriter(Encoder out) {
      this.out = out;
    }

    void gamma(long value) {
      int width = Long.SIZE - Long.numberOfLeadingZeros(value);
      if (width <= Integer.SIZE) {
        put(value, 2 * width - 1);
      } else {
        put(0, width - 1);
        put(value, width);
      }
    }

    void finish() {
      for (; pendingBits > 0; pendingBits -= Byte.SIZE, pending <<= Byte.SIZE) {
        out.u8((int) (pending >>> (Long.SIZE - Byte.SIZE)));
      }
    }

    /** Takes 1 to 63 bits. */
    private void put(long value, int width) {
      long leading = value << (Long.SIZE - width);
      pending |= leading >>> pendingBits;
      pendingBits += width;
      if (pendingBits >= Long.SIZE) {
        out.i64(pending);
        pendingBits -= Long.SIZE;
        pending = leading << (width - pendingBits);
      }
    }
  }

  private static final class BitReader {
    private final Decoder in;

    /** The decoder's next eight bytes, less the bits that have been read. */
    private long word;

    private int usedBits;

    BitReader(Decoder in) {
      this.in = in;
      this.word = in.peek();
    }

    long gamma() {
      int bits = 2 * Long.numberOfLeadingZeros(word) + 1;
      return usedBits + bits <= Long.SIZE ? take(bits) : gammaPastWord();
    }

    void finish() {
      refill();
      MalformedException.require(
          usedBits == 0 || (in.u8() << usedBits & 0xff) == 0, "deltas are not padded with zeros");
    }

    private long gammaPastWord() {
      refill();
      int bits = 2 * Long.numberOfLeadingZeros(word) + 1;
      return usedBits + bits <= Long.SIZE ? take(bits) : longGamma();
    }

    private long longGamma() {
      int zeros = 0;
      while (bit() == 0) {
        MalformedException.require(++zeros < 63, "a delta has more than 63 bits");
      }
      long value = 1;
      for (int i = 0; i < zeros; i++) {
        value = value << 1 | bit();
      }
      return value;
    }

    private long bit() {
      refill();
      return take(1);
    }

    private long take(int bits) {
      long value = word >>> (Long.SIZE - bits);
      word <<= bits;
      usedBits += bits;
      return value;
    }

    private void refill() {
      in.skip(usedBits / Byte.SIZE);
      usedBits %= Byte.SIZE;
      word = in.peek() << usedBits;
    }
  }
}
