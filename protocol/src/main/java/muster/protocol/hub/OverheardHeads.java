package muster.protocol.hub;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import muster.proof.log.Head;
import muster.protocol.Moment;
import muster.protocol.intake.Intake;
import muster.protocol.intake.WorkShare;
import muster.protocol.node.Turn;
import muster.protocol.view.Heard;

/**
 * The heartbeats that peers pass on, each of which costs a signature and saves no record. Only a
 * few are checked for each tick, and a hub that lags puts them off. Their lag would otherwise pass
 * for that of records, and hubs would hold their units back for it.
 */
final class OverheardHeads {
  private static final int CHECKS_FOR_EACH_TICK = 64;

  /** Well under the lag at which hubs first slow their units. */
  private static final int MAX_LAG_MILLIS = 10;

  /** Too short for a unit to pass for silent. */
  private static final long MAX_PUT_OFF_MILLIS = Heard.RECENT_MILLIS / 2;

  /** Past this they are checked at once, so that none is lost. */
  private static final int MAX_WAITING = 1 << 15;

  private record Arrival(Head head, WorkShare share, Moment at) {}

  private final Intake intake;
  private final Turn turn;
  private final Deque<Arrival> waiting = new ArrayDeque<>();
  private int checksLeft = CHECKS_FOR_EACH_TICK;

  OverheardHeads(Intake intake, Turn turn) {
    this.intake = intake;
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
    boolean overdue =
        !waiting.isEmpty() && turn.now().millisSince(waiting.element().at) > MAX_PUT_OFF_MILLIS;
    checksLeft = lagMillis <= MAX_LAG_MILLIS || overdue ? CHECKS_FOR_EACH_TICK : 0;
    check();
  }

  private void check() {
    while (waiting.size() > (checksLeft > 0 ? 0 : MAX_WAITING)) {
      Arrival next = waiting.remove();
      if (!next.share.isSpent()) {
        checksLeft--;
        long wastedMicros = intake.wastedMicros();
        intake.overhear(next.head, next.at);
        next.share.charge(intake.wastedMicros() - wastedMicros);
      }
    }
  }
}
