package muster.proof.log;

import java.util.Arrays;
import java.util.stream.IntStream;
import muster.proof.codec.MalformedException;

/**
 * The sizes of {@link #LOGS} logs. Immutable. The low 15 bits of four sizes share a word, and are
 * compared in one subtraction. The higher bits seldom change, so most blocks share theirs.
 */
final class SizeBlock {
  static final int LOGS = 256;

  private static final int LANES = 4;
  private static final int LANE_BITS = 16;
  private static final int WORDS = LOGS / LANES;
  private static final long MAX_LOW = 0x7fff;

  /** The spare top bit of each lane, from which a subtraction borrows. */
  private static final long TOPS = 0x8000_8000_8000_8000L;

  private static final long EVEN_LANES = 0x0000_ffff_0000_ffffL;

  /** A product with this has the lanes' top bits side by side, as its own top four. */
  private static final long GATHER_TOPS = 1L | 1L << 15 | 1L << 30 | 1L << 45;

  static final SizeBlock EMPTY = new SizeBlock(new long[WORDS], new long[LOGS]);

  private final long[] lows;
  private final long[] highs;

  private SizeBlock(long[] lows, long[] highs) {
    this.lows = lows;
    this.highs = highs;
  }

  long get(int log) {
    return highs[log] | low(lows, log);
  }

  boolean isWithin(SizeBlock other) {
    if (equals(other)) {
      return true;
    } else if (!Arrays.equals(highs, other.highs)) {
      return IntStream.range(0, LOGS).allMatch(log -> get(log) <= other.get(log));
    }
    long larger = 0;
    for (int word = 0; word < WORDS; word++) {
      larger |= topsOfLarger(lows[word], other.lows[word]);
    }
    return larger == 0;
  }

  /** Sets a bit, counting from {@code first}, for each log that is larger here. */
  void markAbove(SizeBlock other, long[] marks, int first) {
    if (!Arrays.equals(highs, other.highs)) {
      for (int log = 0; log < LOGS; log++) {
        marks[(first + log) / Long.SIZE] |= (get(log) > other.get(log) ? 1L : 0) << log;
      }
    } else if (!isWithin(other)) {
      for (int word = 0; word < WORDS; word++) {
        long bits =
            (topsOfLarger(lows[word], other.lows[word]) * GATHER_TOPS) >>> (Long.SIZE - LANES);
        marks[(first + word * LANES) / Long.SIZE] |= bits << (word * LANES);
      }
    }
  }

  long excessOver(SizeBlock other) {
    if (equals(other)) {
      return 0;
    } else if (!Arrays.equals(highs, other.highs)) {
      return IntStream.range(0, LOGS)
          .mapToLong(log -> Math.max(0, get(log) - other.get(log)))
          .sum();
    }
    long twoSums = 0;
    for (int word = 0; word < WORDS; word++) {
      long difference = (lows[word] | TOPS) - other.lows[word];
      long unborrowed = difference & TOPS;
      long excess = difference & (unborrowed - (unborrowed >>> (LANE_BITS - 1)));
      twoSums += (excess & EVEN_LANES) + ((excess >>> LANE_BITS) & EVEN_LANES);
    }
    return (twoSums >>> Integer.SIZE) + (int) twoSums;
  }

  private static long topsOfLarger(long ours, long theirs) {
    return ~((theirs | TOPS) - ours) & TOPS;
  }

  private static long low(long[] lows, int log) {
    return (lows[log / LANES] >>> (log * LANE_BITS)) & MAX_LOW;
  }

  /** Makes one block from another. */
  static final class Builder {
    private final long[] lows;
    private long[] highs;
    private boolean ownsHighs;

    Builder(SizeBlock from) {
      lows = from.lows.clone();
      highs = from.highs;
    }

    /**
     * Changes a size by that much.
     *
     * @throws MalformedException if it passes 63 bits
     */
    void add(int log, long growth) {
      long before = low(lows, log);
      long after = before + growth;
      if ((after & ~MAX_LOW) != 0) {
        carry(log, after & ~MAX_LOW);
      }
      lows[log / LANES] ^= (before ^ (after & MAX_LOW)) << (log * LANE_BITS);
    }

    private void carry(int log, long carried) {
      if (!ownsHighs) {
        highs = highs.clone();
        ownsHighs = true;
      }
      highs[log] += carried;
      MalformedException.require(highs[log] >= 0, "a sum of deltas has more than 63 bits");
    }

    /** The result shares with {@code near} whatever is equal. */
    SizeBlock build(SizeBlock near) {
      if (!Arrays.equals(highs, near.highs)) {
        return new SizeBlock(lows, highs);
      }
      return Arrays.equals(lows, near.lows) ? near : new SizeBlock(lows, near.highs);
    }
  }
}
