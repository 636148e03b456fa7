package muster.protocol.intake;

import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import muster.proof.log.Head;
import muster.protocol.Moment;
import muster.protocol.view.Heard;

/**
 * Keeps old heads that a peer passes on from standing for a live unit. A unit that is restored, or
 * whose clock is set back, also signs a head that is before its last, so a few are believed.
 */
final class Replays {
  private static final int MAX_STEPS_BACK = 4;
  private static final Comparator<Head> IN_ORDER_OF_SIGNING =
      Comparator.comparingLong(Head::size).thenComparingLong(Head::timeMillis);

  private final Map<Long, Integer> stepsBack = new HashMap<>();

  /** Whether a head that its unit did sign shows that the unit is still alive. */
  boolean admit(Head head, Heard last, Moment now) {
    return IN_ORDER_OF_SIGNING.compare(head, last.head()) > 0
        || (!last.isRecent(now)
            && stepsBack.merge(head.unit(), 1, Replays::more) <= MAX_STEPS_BACK);
  }

  /** A new record has come from the unit, or the unit itself has. */
  void seenAlive(long unit) {
    stepsBack.remove(unit);
  }

  private static int more(int steps, int one) {
    return Math.min(steps + one, MAX_STEPS_BACK + 1);
  }
}
