package muster.protocol.stripe;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.LongBuffer;
import java.util.Arrays;

/**
 * Multiplies by doubling and adding whole blocks, in loops so plain that the JVM turns them into
 * vector instructions itself. A product is the sum of two multiples of the input, one for each half
 * of the factor's bits, and all the outputs share those. Blocks are words, since the JVM does the
 * ends of each loop an element at a time.
 */
final class XorKernel implements Kernel {
  private static final int MAX_BLOCK_WORDS = 256;
  private static final int LOW_BITS = 0x0f;
  private static final int HIGH_BITS = 0xf0;
  private static final long TOP_BITS = 0x8080808080808080L;
  private static final ThreadLocal<Multiples> MULTIPLES = ThreadLocal.withInitial(Multiples::new);

  /** The multiples of one block, each made when it is first needed. */
  private static final class Multiples {
    private final long[][] byFactor = new long[Galois.SIZE][];
    private final boolean[] made = new boolean[Galois.SIZE];
    private int words;

    Multiples() {
      for (int nibble = 0; nibble <= LOW_BITS; nibble++) {
        byFactor[nibble] = new long[MAX_BLOCK_WORDS];
        byFactor[nibble << 4] = new long[MAX_BLOCK_WORDS];
      }
    }

    void load(byte[] shard, int firstWord, int count) {
      wordsOf(shard).get(firstWord, byFactor[1], 0, count);
      words = count;
      Arrays.fill(made, false);
      made[0] = true;
      made[1] = true;
    }

    void addTo(long[] total, int factor) {
      add(total, times(factor & LOW_BITS), times(factor & HIGH_BITS), words);
    }

    /** The factor must lie within its low bits, or within its high bits. */
    private long[] times(int factor) {
      if (!made[factor]) {
        made[factor] = true;
        int lowest = Integer.lowestOneBit(factor);
        if (lowest == factor) {
          twice(byFactor[factor], times(factor / 2), words);
        } else {
          sum(byFactor[factor], times(lowest), times(factor - lowest), words);
        }
      }
      return byFactor[factor];
    }
  }

  @Override
  public void multiply(byte[][] matrix, byte[][] inputs, byte[][] outputs) {
    Multiples block = MULTIPLES.get();
    int shardWords = inputs[0].length / Long.BYTES;
    long[][] sums = new long[outputs.length][Math.min(MAX_BLOCK_WORDS, shardWords)];
    for (int first = 0; first < shardWords; first += MAX_BLOCK_WORDS) {
      int count = Math.min(MAX_BLOCK_WORDS, shardWords - first);
      for (int input = 0; input < inputs.length; input++) {
        block.load(inputs[input], first, count);
        for (int row = 0; row < sums.length; row++) {
          block.addTo(sums[row], matrix[row][input]);
        }
      }
      for (int row = 0; row < sums.length; row++) {
        wordsOf(outputs[row]).put(first, sums[row], 0, count);
        Arrays.fill(sums[row], 0);
      }
    }
  }

  private static LongBuffer wordsOf(byte[] shard) {
    return ByteBuffer.wrap(shard).order(ByteOrder.nativeOrder()).asLongBuffer();
  }

  /** Doubles each byte. One that overflows gets the low bits of the modulus, 0x1d, added. */
  private static void twice(long[] result, long[] term, int words) {
    for (int i = 0; i < words; i++) {
      long tops = term[i] & TOP_BITS;
      result[i] =
          ((term[i] ^ tops) << 1) ^ (tops >>> 3) ^ (tops >>> 4) ^ (tops >>> 5) ^ (tops >>> 7);
    }
  }

  private static void sum(long[] result, long[] left, long[] right, int words) {
    for (int i = 0; i < words; i++) {
      result[i] = left[i] ^ right[i];
    }
  }

  private static void add(long[] total, long[] left, long[] right, int words) {
    for (int i = 0; i < words; i++) {
      total[i] ^= left[i] ^ right[i];
    }
  }
}
