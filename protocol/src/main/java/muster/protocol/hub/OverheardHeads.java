package muster.protocol.hub;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import muster.proof.log.Head;
import muster.protocol.Moment;
import muster.protocol.intake.Intake;
import muster.protocol.intake.WorkShare;
import muster.protocol.node.Turn;

/**
 * The heartbeats that peers pass on, each of which costs a signature and saves no record. Only a
 * few are checked for each tick. A hub that is behind gets few ticks, so its records go first.
 */
final class OverheardHeads {
  private static final int CHECKS_FOR_EACH_TICK = 64;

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

  void tick() {
    checksLeft = CHECKS_FOR_EACH_TICK;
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
