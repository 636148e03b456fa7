package muster.protocol.intake;

import java.util.List;
import muster.protocol.node.Turn;
import muster.transport.rate.TokenBucket;

/**
 * The part of the protocol's thread that one sender may use on work that adds no record. Work is
 * priced by {@link Costs}, and not timed, so a run stays deterministic. An honest sender uses a
 * small part of its share.
 */
public final class WorkShare {
  /** So much of a share can be saved up, for the bursts that follow a stall. */
  private static final long BURST_MILLIS = 2_000;

  private final TokenBucket micros;
  private final Turn turn;
  private final List<WorkShare> within;

  /** Half of what it can save up, which those within it may use only at their assured rates. */
  private final double reserveMicros;

  private final TokenBucket assuredMicros;

  public WorkShare(int percent, Turn turn) {
    this(percent, percent, turn, List.of());
  }

  /**
   * Whatever it is charged, the shares that it lies {@code within} are charged too.
   *
   * @param assuredPercent what it may go on using while others press on those shares
   */
  WorkShare(int percent, double assuredPercent, Turn turn, List<WorkShare> within) {
    this.micros = new TokenBucket(percent * 10_000.0, BURST_MILLIS, turn.millis());
    this.reserveMicros = percent * 10.0 * BURST_MILLIS / 2;
    this.assuredMicros = new TokenBucket(assuredPercent * 10_000, BURST_MILLIS / 2, turn.millis());
    this.turn = turn;
    this.within = within;
  }

  /** Whether the sender must be turned away for now. */
  public boolean isSpent() {
    return !affords(0);
  }

  public boolean affords(long costMicros) {
    for (WorkShare wider : within) {
      boolean assured = assuredMicros.balance(turn.millis()) >= costMicros;
      if (wider.micros.balance(turn.millis()) < costMicros + (assured ? 0 : wider.reserveMicros)) {
        return false;
      }
    }
    return micros.balance(turn.millis()) >= costMicros;
  }

  public void charge(long costMicros) {
    micros.spend((double) costMicros, turn.millis());
    if (assuredMicros.balance(turn.millis()) >= 0) {
      assuredMicros.spend((double) costMicros, turn.millis());
    }
    for (WorkShare wider : within) {
      wider.charge(costMicros);
    }
  }
}
