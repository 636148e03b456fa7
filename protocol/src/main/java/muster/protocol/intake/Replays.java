package muster.protocol.intake;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import muster.proof.log.Head;
import muster.protocol.Moment;
import muster.protocol.view.Heard;

/**
 * Keeps old heads that a peer passes on from standing for a live unit. A unit that is restored, or
 * whose clock is set back, also signs a head that is before its last, and may do so any number of
 * times. But its heads are all new, while a liar's come round again.
 */
final class Replays {
  /** More than one, since a clock that restarts can give the same time twice by chance. */
  private static final int MAX_REPEATING_PASSES = 2;

  private static final int SAMPLED_HEADS = 32;
  private static final Comparator<Head> IN_ORDER_OF_SIGNING =
      Comparator.comparingLong(Head::size).thenComparingLong(Head::timeMillis);

  private final Map<Long, Passes> steppedBack = new HashMap<>();

  /** Whether a head that its unit did sign shows that the unit is still alive. */
  boolean admit(Head head, Heard last, Moment now) {
    if (IN_ORDER_OF_SIGNING.compare(head, last.head()) <= 0
        && (last.isRecent(now)
            || !steppedBack.computeIfAbsent(head.unit(), _ -> new Passes(now)).begin())) {
      return false;
    }
    Passes passes = steppedBack.get(head.unit());
    if (passes != null) {
      passes.see(head.timeMillis());
    }
    return true;
  }

  /** A new record has come from the unit, or the unit itself has. */
  void seenAlive(long unit) {
    steppedBack.remove(unit);
  }

  /** A pass is the heads from one step back to the next. Their times are reservoir-sampled. */
  private static final class Passes {
    private final List<Long> sample = new ArrayList<>();
    private final SplittableRandom random;
    private long heads;
    private boolean repeats;
    private int repeatingPasses;

    /** No peer can read this hub's monotonic clock, so none knows which heads are sampled. */
    Passes(Moment now) {
      random = new SplittableRandom(now.monotonicNanos());
    }

    /** Whether another pass is believed. */
    boolean begin() {
      repeatingPasses += repeats ? 1 : 0;
      repeats = false;
      return repeatingPasses <= MAX_REPEATING_PASSES;
    }

    void see(long timeMillis) {
      repeats |= sample.contains(timeMillis);
      long place = random.nextLong(++heads);
      if (sample.size() < SAMPLED_HEADS) {
        sample.add(timeMillis);
      } else if (place < SAMPLED_HEADS) {
        sample.set((int) place, timeMillis);
      }
    }
  }
}
