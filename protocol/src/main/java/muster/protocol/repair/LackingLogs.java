package muster.protocol.repair;

import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.function.IntToLongFunction;
import java.util.random.RandomGenerator;
import muster.proof.log.Sizes;
import muster.protocol.view.ReceivedInventory;
import muster.protocol.wire.Wire;

/**
 * Finds the logs in which a peer lists more than is covered: written, parked or asked for. It keeps
 * what is covered as {@link Sizes}, so a round looks only at logs that have changed, and compares
 * the rest many at a time. journal/planning-pulls.md has the costs.
 */
final class LackingLogs {
  /** Makes any rank less than all that are drawn. */
  private static final double FIRST = 1e-32;

  /**
   * A hub that is behind a crowd watches nearly every log. To look at them all would take longer
   * than the time between two rounds, and leave it none for the answers.
   */
  static final int WATCHED_IN_A_ROUND = 256;

  private final IntToLongFunction coveredEnd;

  /** By hub, its last inventory that listed no more than is covered. Each is offered many times. */
  private final Map<Integer, ReceivedInventory> exhausted = new HashMap<>();

  /** To be looked at before the next comparison. */
  private final BitSet changed = new BitSet();

  /** To be looked at in turn, since records that are not yet stored may be given up. */
  private final BitSet watched = new BitSet();

  private int nextWatched;
  private Sizes stored = Sizes.of();

  /** It is 0 for a log of which no more is known to be covered than is stored. */
  private Sizes covered = Sizes.of();

  /** {@code coveredEnd} says how far the log with an ordinal is covered now, with no gap. */
  LackingLogs(IntToLongFunction coveredEnd) {
    this.coveredEnd = coveredEnd;
  }

  /** Starts a round of asking. */
  void begin(Sizes storedNow) {
    stored = storedNow;
    if (covered.count() != stored.count()) {
      covered = Sizes.of().paddedTo(stored.count());
      exhausted.clear();
    }
    for (int left = Math.min(watched.cardinality(), WATCHED_IN_A_ROUND); left > 0; left--) {
      int later = watched.nextSetBit(nextWatched);
      int ordinal = later >= 0 ? later : watched.nextSetBit(0);
      changed.set(ordinal);
      nextWatched = ordinal + 1;
    }
  }

  /** More of a log is covered, until it is next {@linkplain #watch watched}. */
  void asked(int ordinal) {
    changed.set(ordinal);
  }

  /** A log may be covered more or less far than was known. */
  void watch(int ordinal) {
    changed.set(ordinal);
    watched.set(ordinal);
  }

  /** The ordinals of the logs in which an inventory lists what nothing is known to cover. */
  BitSet in(ReceivedInventory offer) {
    refresh();
    if (offer.equals(exhausted.get(offer.hub()))) {
      return new BitSet();
    }
    BitSet lacking = offer.sizes().above(stored);
    if (!lacking.isEmpty()) {
      lacking.and(offer.sizes().above(covered));
    }
    if (lacking.isEmpty()) {
      exhausted.put(offer.hub(), offer);
    }
    return lacking;
  }

  /**
   * As many of those logs as one pull can name, in a random order in which each comes first as
   * often as its share of what is missing. All then finish together, and few records must wait in
   * memory behind any one slow answer. Before them come the awaited logs, the nearest to done
   * first.
   */
  int[] draw(BitSet lacking, BitSet awaited, Sizes offered, RandomGenerator random) {
    long[] draws = new long[Math.min(lacking.cardinality(), 2 * Wire.MAX_WANTS)];
    long worstKept = Long.MAX_VALUE;
    int count = 0;
    for (int at = lacking.nextSetBit(0); at >= 0; at = lacking.nextSetBit(at + 1)) {
      long missing = offered.get(at) - Math.max(stored.get(at), covered.get(at));
      double rank = awaited.get(at) ? FIRST * missing : random.nextExponential() / missing;
      // Positive floats sort as their bits do.
      long draw = (long) Float.floatToIntBits((float) rank) << Integer.SIZE | at;
      if (count == draws.length) {
        Arrays.sort(draws);
        count = Wire.MAX_WANTS;
        worstKept = draws[count - 1];
      }
      if (draw < worstKept) {
        draws[count++] = draw;
      }
    }
    Arrays.sort(draws, 0, count);
    int[] ordinals = new int[Math.min(count, Wire.MAX_WANTS)];
    Arrays.setAll(ordinals, index -> (int) draws[index]);
    return ordinals;
  }

  private void refresh() {
    changed.clear(covered.count(), Integer.MAX_VALUE);
    covered = covered.with(changed, this::lookAt);
    changed.clear();
  }

  private long lookAt(int ordinal) {
    long end = coveredEnd.applyAsLong(ordinal);
    if (end < covered.get(ordinal)) {
      exhausted.clear();
    }
    if (end > stored.get(ordinal)) {
      return end;
    }
    watched.clear(ordinal);
    return 0;
  }
}
