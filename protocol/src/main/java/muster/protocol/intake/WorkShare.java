package muster.protocol.intake;

import muster.protocol.link.Budget;
import muster.protocol.node.Turn;

/**
 * The part of the protocol's thread that one sender may use on work that adds no record. Work is
 * priced by {@link Costs}, and not timed, so a run stays deterministic. An honest sender uses a
 * small part of its share.
 */
public final class WorkShare {
  /** So much of a share can be saved up, for the bursts that follow a stall. */
  private static final long BURST_MILLIS = 2_000;

  private final Budget micros;
  private final Turn turn;

  public WorkShare(int percent, Turn turn) {
    this.micros = new Budget(percent * 10_000.0, BURST_MILLIS, turn.millis());
    this.turn = turn;
  }

  /** Whether the sender must be turned away for now. */
  public boolean isSpent() {
    return micros.balance(turn.millis()) < 0;
  }

  public void charge(long costMicros) {
    micros.spend((double) costMicros, turn.millis());
  }
}
