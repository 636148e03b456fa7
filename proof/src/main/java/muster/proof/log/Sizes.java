package muster.proof.log;

import java.lang.ref.WeakReference;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Objects;
import java.util.function.IntToLongFunction;
import muster.proof.codec.Decoder;
import muster.proof.codec.Deltas;
import muster.proof.codec.Encoder;
import muster.proof.codec.MalformedException;
import org.jspecify.annotations.Nullable;

/**
 * The size of each log, by ordinal. Immutable. It shares each {@link SizeBlock} that has not
 * changed with the sizes that it was made from. journal/sizes-in-blocks.md has the costs.
 */
public final class Sizes {
  private static final int LOGS = SizeBlock.LOGS;

  private final SizeBlock[] blocks;
  private final int count;
  private final long sum;

  /** The last sizes that these were found to be within. */
  private volatile @Nullable WeakReference<Sizes> bound;

  private Sizes(SizeBlock[] blocks, int count, long sum) {
    this.blocks = blocks;
    this.count = count;
    this.sum = sum;
  }

  /** No size may be negative. */
  public static Sizes of(long... sizes) {
    BitSet used = new BitSet(sizes.length);
    for (int at = 0; at < sizes.length; at++) {
      if (sizes[at] != 0) {
        used.set(at);
      }
    }
    return new Sizes(new SizeBlock[0], 0, 0).paddedTo(sizes.length).with(used, at -> sizes[at]);
  }

  /** The number of logs. */
  public int count() {
    return count;
  }

  /** It is 0 from {@link #count} on. */
  public long get(int ordinal) {
    return block(ordinal / LOGS).get(ordinal % LOGS);
  }

  /** It wraps around past 63 bits. */
  public long sum() {
    return sum;
  }

  public long[] toArray() {
    long[] sizes = new long[count];
    Arrays.setAll(sizes, this::get);
    return sizes;
  }

  /** The same, but with other sizes for those logs. */
  public Sizes with(BitSet ordinals, IntToLongFunction sizeAt) {
    if (ordinals.isEmpty()) {
      return this;
    }
    Objects.checkIndex(ordinals.length() - 1, count);
    SizeBlock[] changed = blocks.clone();
    long newSum = sum;
    for (int at = ordinals.nextSetBit(0); at >= 0; ) {
      int index = at / LOGS;
      SizeBlock.Builder block = new SizeBlock.Builder(blocks[index]);
      for (; at >= 0 && at / LOGS == index; at = ordinals.nextSetBit(at + 1)) {
        long growth = sizeAt.applyAsLong(at) - get(at);
        block.add(at % LOGS, growth);
        newSum += growth;
      }
      changed[index] = block.build(blocks[index]);
    }
    return new Sizes(changed, count, newSum);
  }

  /** Writes, as {@link Deltas}, how far each log has grown. The counts must be the same. */
  public void writeGrowth(Sizes earlier, Encoder out) {
    int[] grown = differences(earlier).stream().toArray();
    long[] growths = new long[grown.length];
    Arrays.setAll(growths, i -> get(grown[i]) - earlier.get(grown[i]));
    Deltas.write(out, count, grown, growths);
  }

  /**
   * Adds what {@link #writeGrowth} wrote.
   *
   * @param near the result shares memory with these, where it can
   * @throws MalformedException if the counts differ, or a size passes 63 bits
   */
  public Sizes grown(Decoder growth, Sizes near) {
    Deltas.Cursor deltas = new Deltas.Cursor(growth, Integer.MAX_VALUE);
    MalformedException.require(deltas.count() == count, "deltas do not fit their base");
    if (deltas.index() == count) {
      return this;
    }
    SizeBlock[] changed = blocks.clone();
    long newSum = sum;
    while (deltas.index() < count) {
      int index = deltas.index() / LOGS;
      SizeBlock.Builder block = new SizeBlock.Builder(blocks[index]);
      for (int end = Math.min(count, (index + 1) * LOGS); deltas.index() < end; deltas.next()) {
        block.add(deltas.index() - index * LOGS, deltas.value());
        newSum += deltas.value();
      }
      changed[index] = block.build(near.block(index));
    }
    return new Sizes(changed, count, newSum);
  }

  /** The ordinals at which the two differ. */
  public BitSet differences(Sizes other) {
    BitSet differing = above(other);
    differing.or(other.above(this));
    return differing;
  }

  /** The ordinals at which these are larger. */
  public BitSet above(Sizes other) {
    int first = firstAbove(other);
    if (first == blocks.length) {
      return new BitSet(0);
    }
    long[] marks = new long[blocks.length * LOGS / Long.SIZE];
    for (int index = first; index < blocks.length; index++) {
      blocks[index].markAbove(other.block(index), marks, index * LOGS);
    }
    return BitSet.valueOf(marks);
  }

  /** Whether none is larger. Asking again costs nothing if so. */
  public boolean isWithin(Sizes other) {
    WeakReference<Sizes> known = bound;
    if (equals(other) || (known != null && known.refersTo(other))) {
      return true;
    }
    boolean within = firstAbove(other) == blocks.length;
    if (within) {
      bound = new WeakReference<>(other);
    }
    return within;
  }

  /** By how much these are larger, in all. */
  public long excessOver(Sizes other) {
    long excess = 0;
    for (int index = 0; index < blocks.length; index++) {
      excess += blocks[index].excessOver(other.block(index));
    }
    return excess;
  }

  /** The same, with empty logs after the last. */
  public Sizes paddedTo(int largerCount) {
    if (largerCount == count) {
      return this;
    }
    Objects.checkIndex(count, largerCount);
    SizeBlock[] padded = new SizeBlock[Math.ceilDiv(largerCount, LOGS)];
    Arrays.setAll(padded, this::block);
    return new Sizes(padded, largerCount, sum);
  }

  private int firstAbove(Sizes other) {
    int index = 0;
    while (index < blocks.length && blocks[index].isWithin(other.block(index))) {
      index++;
    }
    return index;
  }

  private SizeBlock block(int index) {
    return index < blocks.length ? blocks[index] : SizeBlock.EMPTY;
  }
}
