package muster.proof.log;

import java.lang.ref.WeakReference;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.IntToLongFunction;
import muster.proof.codec.Decoder;
import muster.proof.codec.Deltas;
import muster.proof.codec.Encoder;
import muster.proof.codec.MalformedException;
import org.jspecify.annotations.Nullable;

/**
 * The size of each log, by ordinal. Immutable. A hub's holdings and its peers' inventories are
 * nearly alike, so they share one whole array, and each keeps only where it differs from that.
 * Memory and comparisons then cost what differs, and one word for each 64 logs.
 */
public final class Sizes {
  /** A new array is worth its cost once the differences have been copied this often its length. */
  private static final int COPIES_FOR_A_BASE = 8;

  /** Or once one log in this many differs. */
  private static final int LOGS_FOR_AN_OFFSET = 3;

  private static final class Base {
    /** Names a base without keeping it alive. */
    @SuppressWarnings("ArrayRecordComponent") // Never compared.
    private record Compared(Object name, long[] differing) {}

    final long[] sizes;
    final long[] noMarks;
    private final Object name = new Object();
    private volatile @Nullable Compared last;

    Base(long[] sizes) {
      this.sizes = sizes;
      this.noMarks = new long[Math.ceilDiv(sizes.length, Long.SIZE)];
    }

    /** A bit for each log. The other must be as long. */
    long[] differing(Base other) {
      if (equals(other)) {
        return noMarks;
      }
      Compared known = last;
      if (known == null || !known.name.equals(other.name)) {
        known = new Compared(other.name, new long[noMarks.length]);
        for (int at = 0; at < sizes.length; at++) {
          known.differing[at / Long.SIZE] |= -(sizes[at] ^ other.sizes[at]) >>> 63 << at;
        }
        last = known;
      }
      return known.differing;
    }
  }

  private final Base base;

  /** A bit for each log that has an offset from the base. */
  private final long[] marks;

  /** For each word of marks, and for the end, how many offsets come before it. */
  private final int[] ranks;

  private final int[] offsets;
  private final long sum;
  private final long copiedOffsets;

  /** The last sizes that these were found to be within. */
  private volatile @Nullable WeakReference<Sizes> bound;

  private Sizes(Base base, long[] marks, int[] ranks, int[] offsets, long sum, long copiedOffsets) {
    this.base = base;
    this.marks = marks;
    this.ranks = ranks;
    this.offsets = offsets;
    this.sum = sum;
    this.copiedOffsets = copiedOffsets;
  }

  /** Takes over the array. No size may be negative. */
  public static Sizes of(long... sizes) {
    Base base = new Base(sizes);
    long sum = 0;
    for (long size : sizes) {
      sum += size;
    }
    return new Sizes(base, base.noMarks, new int[base.noMarks.length + 1], new int[0], sum, 0);
  }

  /** The number of logs. */
  public int count() {
    return base.sizes.length;
  }

  /** It is 0 from {@link #count} on. */
  public long get(int ordinal) {
    if (ordinal >= count()) {
      return 0;
    }
    long word = marks[ordinal / Long.SIZE];
    long bit = 1L << ordinal;
    return (word & bit) == 0
        ? base.sizes[ordinal]
        : base.sizes[ordinal]
            + offsets[ranks[ordinal / Long.SIZE] + Long.bitCount(word & (bit - 1))];
  }

  /** It wraps around past 63 bits. */
  public long sum() {
    return sum;
  }

  public long[] toArray() {
    long[] sizes = base.sizes.clone();
    int next = 0;
    for (int word = 0; word < marks.length; word++) {
      for (long bits = marks[word]; bits != 0; bits &= bits - 1) {
        sizes[firstIn(word, bits)] += offsets[next++];
      }
    }
    return sizes;
  }

  /** The same, but with other sizes for those logs. Now and then it begins a new shared array. */
  public Sizes with(BitSet ordinals, IntToLongFunction sizeAt) {
    if (ordinals.isEmpty()) {
      return this;
    }
    if (copiedOffsets > (long) COPIES_FOR_A_BASE * count()
        || offsets.length + ordinals.cardinality() > count() / LOGS_FOR_AN_OFFSET) {
      return wholeWith(ordinals, sizeAt);
    }
    long[] changed = Arrays.copyOf(ordinals.toLongArray(), marks.length);
    long[] newMarks = new long[marks.length];
    Arrays.setAll(newMarks, word -> marks[word] | changed[word]);
    int[] newRanks = ranksOf(newMarks);
    int[] newOffsets = new int[newRanks[marks.length]];
    long newSum = sum;
    int from = 0;
    int to = 0;
    for (int word = 0; word < marks.length; word++) {
      if (changed[word] == 0) {
        continue;
      }
      System.arraycopy(offsets, from, newOffsets, to, ranks[word] - from);
      from = ranks[word];
      to = newRanks[word];
      for (long bits = newMarks[word]; bits != 0; bits &= bits - 1) {
        int at = firstIn(word, bits);
        long before = (marks[word] & (1L << at)) == 0 ? 0 : offsets[from++];
        long offset =
            (changed[word] & (1L << at)) == 0 ? before : sizeAt.applyAsLong(at) - base.sizes[at];
        if (offset != (int) offset) {
          return wholeWith(ordinals, sizeAt);
        }
        newOffsets[to++] = (int) offset;
        newSum += offset - before;
      }
    }
    System.arraycopy(offsets, from, newOffsets, to, offsets.length - from);
    return new Sizes(
        base, newMarks, newRanks, newOffsets, newSum, copiedOffsets + newOffsets.length);
  }

  private Sizes wholeWith(BitSet ordinals, IntToLongFunction sizeAt) {
    long[] sizes = toArray();
    ordinals.stream().forEach(at -> sizes[at] = sizeAt.applyAsLong(at));
    return of(sizes);
  }

  /** Writes, as {@link Deltas}, how far each log has grown. The counts must be the same. */
  public void writeGrowth(Sizes earlier, Encoder out) {
    int[] grown = differences(earlier).stream().toArray();
    Deltas.write(
        out,
        count(),
        grown,
        Arrays.stream(grown).mapToLong(at -> get(at) - earlier.get(at)).toArray());
  }

  /**
   * Adds what {@link #writeGrowth} wrote.
   *
   * @param near the result shares its array with these, if it can
   * @throws MalformedException if the counts differ, or a size passes 63 bits
   */
  public Sizes grown(Decoder growth, Sizes near) {
    Deltas.Cursor deltas = new Deltas.Cursor(growth, Integer.MAX_VALUE);
    MalformedException.require(deltas.count() == count(), "deltas do not fit their base");
    Base target = near.count() == count() ? near.base : base;
    if (deltas.index() == count() && target.equals(base)) {
      return this;
    }
    long[] moved = base.differing(target);
    Builder result = new Builder(target, Math.max(offsets.length, near.offsets.length));
    long[] scratch = new long[Long.SIZE];
    long newSum = sum;
    for (int word = 0; word < marks.length; word++) {
      long touched = addOffsets(word, 1, scratch) | addBases(word, moved[word], target, scratch);
      for (int end = Math.min(count(), (word + 1) * Long.SIZE);
          deltas.index() < end;
          deltas.next()) {
        MalformedException.require(
            get(deltas.index()) + deltas.value() >= 0, "a sum of deltas has more than 63 bits");
        scratch[deltas.index() % Long.SIZE] += deltas.value();
        touched |= 1L << deltas.index();
        newSum += deltas.value();
      }
      result.take(word, touched, scratch);
    }
    return result.build(newSum);
  }

  /** The ordinals at which the two differ. */
  public BitSet differences(Sizes other) {
    return compare(other, true, new long[1]);
  }

  /** The ordinals at which these are larger. */
  public BitSet above(Sizes other) {
    return compare(other, false, new long[1]);
  }

  /** Whether none is larger. Asking again costs nothing if so. */
  public boolean isWithin(Sizes other) {
    WeakReference<Sizes> known = bound;
    if (equals(other) || (known != null && known.refersTo(other))) {
      return true;
    }
    boolean within = above(other).isEmpty();
    if (within) {
      bound = new WeakReference<>(other);
    }
    return within;
  }

  /** By how much these are larger, in all. */
  public long excessOver(Sizes other) {
    long[] excess = new long[1];
    compare(other, false, excess);
    return excess[0];
  }

  private BitSet compare(Sizes other, boolean orBelow, long[] excess) {
    if (count() != other.count()) {
      int count = Math.max(count(), other.count());
      return paddedTo(count).compare(other.paddedTo(count), orBelow, excess);
    }
    long[] moved = base.differing(other.base);
    long[] found = new long[marks.length];
    long[] scratch = new long[Long.SIZE];
    for (int word = 0; word < marks.length; word++) {
      long touched =
          addOffsets(word, 1, scratch)
              | other.addOffsets(word, -1, scratch)
              | addBases(word, moved[word], other.base, scratch);
      for (; touched != 0; touched &= touched - 1) {
        int bit = Long.numberOfTrailingZeros(touched);
        long more = scratch[bit];
        scratch[bit] = 0;
        found[word] |= (orBelow ? more | -more : -more) >>> 63 << bit;
        excess[0] += more & ~(more >> 63);
      }
    }
    return BitSet.valueOf(found);
  }

  /** The same, with empty logs after the last. */
  public Sizes paddedTo(int count) {
    return count == count() ? this : of(Arrays.copyOf(toArray(), count));
  }

  private long addOffsets(int word, long sign, long[] scratch) {
    int next = ranks[word];
    for (long bits = marks[word]; bits != 0; bits &= bits - 1) {
      scratch[Long.numberOfTrailingZeros(bits)] += sign * offsets[next++];
    }
    return marks[word];
  }

  private long addBases(int word, long differing, Base other, long[] scratch) {
    for (long bits = differing; bits != 0; bits &= bits - 1) {
      int at = firstIn(word, bits);
      scratch[at % Long.SIZE] += base.sizes[at] - other.sizes[at];
    }
    return differing;
  }

  private static int firstIn(int word, long bits) {
    return word * Long.SIZE + Long.numberOfTrailingZeros(bits);
  }

  private static int[] ranksOf(long[] marks) {
    int[] ranks = new int[marks.length + 1];
    for (int word = 0; word < marks.length; word++) {
      ranks[word + 1] = ranks[word] + Long.bitCount(marks[word]);
    }
    return ranks;
  }

  /** Gathers offsets from a base, in order. */
  private static final class Builder {
    private final Base base;
    private final long[] marks;
    private int[] offsets;
    private int count;

    /** By ordinal, the offsets that are too large to keep as such. */
    private long @Nullable [] large;

    Builder(Base base, int expected) {
      this.base = base;
      this.marks = new long[base.noMarks.length];
      this.offsets = new int[Math.min(base.sizes.length, Long.SIZE + expected + expected / 4)];
    }

    /** Leaves zeros in the scratch array. */
    void take(int word, long touched, long[] scratch) {
      if (count + Long.bitCount(touched) > offsets.length) {
        offsets = Arrays.copyOf(offsets, Math.min(base.sizes.length, 2 * offsets.length));
      }
      for (long bits = touched; bits != 0; bits &= bits - 1) {
        int bit = Long.numberOfTrailingZeros(bits);
        long offset = scratch[bit];
        scratch[bit] = 0;
        if (offset != (int) offset) {
          large = large == null ? new long[base.sizes.length] : large;
          large[firstIn(word, bits)] = offset;
        } else if (offset != 0) {
          offsets[count++] = (int) offset;
          marks[word] |= 1L << bit;
        }
      }
    }

    Sizes build(long sum) {
      Sizes sizes = new Sizes(base, marks, ranksOf(marks), Arrays.copyOf(offsets, count), sum, 0);
      long[] whole = large;
      if (whole == null) {
        return sizes;
      }
      Arrays.setAll(whole, at -> whole[at] + sizes.get(at));
      return of(whole);
    }
  }
}
