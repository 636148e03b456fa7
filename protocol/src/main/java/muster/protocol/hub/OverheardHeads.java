package muster.protocol.hub;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.ToLongBiFunction;
import muster.proof.log.Head;
import muster.protocol.Moment;
import muster.protocol.intake.WorkShare;
import muster.protocol.node.Turn;
import muster.protocol.view.Heard;

/**
 * The heartbeats that peers pass on, each of which costs a signature and saves no record. Only a
 * few are checked for each tick, and a hub that lags puts them off. Their lag would otherwise pass
 * for that of records, and hubs would send less for it.
 */
final class OverheardHeads {
  private static final int CHECKS_FOR_EACH_TICK = 64;

  /** Well under the lag at which hubs first slow their units. */
  private static final int MAX_LAG_MILLIS = 10;

  private static final long PUT_OFF_MILLIS = Heard.RECENT_MILLIS / 2;

  /** However few ticks a hub gets. It is too short for a unit to pass for silent. */
  private static final long MAX_WAIT_MILLIS = Heard.RECENT_MILLIS;

  /** Past this they are checked at once, so that none is lost. */
  private static final int MAX_WAITING = 1 << 15;

  private record Arrival(Head head, WorkShare share, Moment at) {}

  private final ToLongBiFunction<Head, Moment> overhear;
  private final Turn turn;
  private final Deque<Arrival> waiting = new ArrayDeque<>();
  private int checksLeft = CHECKS_FOR_EACH_TICK;

  /** {@code overhear} checks a head, and says how many microseconds that wasted. */
  OverheardHeads(ToLongBiFunction<Head, Moment> overhear, Turn turn) {
    this.overhear = overhear;
    this.turn = turn;
  }

  boolean isBusy() {
    return !waiting.isEmpty();
  }

  /** The share pays for those that are of no use. */
  void add(List<Head> heads, WorkShare share) {
    heads.forEach(head -> waiting.add(new Arrival(head, share, turn.now())));
    check();
  }

  void tick(int lagMillis) {
    checksLeft =
        lagMillis <= MAX_LAG_MILLIS || hasWaited(PUT_OFF_MILLIS) ? CHECKS_FOR_EACH_TICK : 0;
    check();
    while (hasWaited(MAX_WAIT_MILLIS)) {
      checkNext();
    }
  }

  private boolean hasWaited(long millis) {
    return !waiting.isEmpty() && turn.now().millisSince(waiting.element().at) > millis;
  }

  private void check() {
    while (waiting.size() > (checksLeft > 0 ? 0 : MAX_WAITING)) {
      checkNext();
    }
  }

  private void checkNext() {
    Arrival next = waiting.remove();
    if (!next.share.isSpent()) {
      checksLeft--;
      next.share.charge(overhear.applyAsLong(next.head, next.at));
    }
  }
}
