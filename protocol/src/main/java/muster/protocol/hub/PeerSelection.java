package muster.protocol.hub;

import java.util.List;
import java.util.stream.IntStream;
import muster.proof.roster.Roster;

/** Decides which hubs this one links with. */
final class PeerSelection {
  /** Long enough for a present hub to fill the gap, if any can. */
  private static final long GAP_PATIENCE_MILLIS = 5_000;

  /** Time for several inventories, from which retired hubs learn that the hand-over is done. */
  private static final long FAREWELL_MILLIS = 10_000;

  private final int self;
  private int settledEpoch;
  private int leftEpoch;
  private long leftAtMillis = Long.MIN_VALUE / 2;
  private long gaplessAtMillis;
  private long retiredUntilMillis = Long.MIN_VALUE;

  PeerSelection(int self, int settledEpoch, long nowMillis) {
    this.self = self;
    this.settledEpoch = settledEpoch;
    this.gaplessAtMillis = nowMillis;
  }

  /** Notes where this hub is settled, and whether any unit's records wait beyond a gap. */
  void note(int epoch, boolean gap, long nowMillis) {
    if (epoch > settledEpoch) {
      leftEpoch = settledEpoch;
      leftAtMillis = nowMillis;
    }
    settledEpoch = epoch;
    if (!gap) {
      gaplessAtMillis = nowMillis;
    }
  }

  /** Keeps links with all retired hubs, for long enough that they see what they handed over. */
  void wantRetired(long nowMillis) {
    retiredUntilMillis = nowMillis + 6 * FAREWELL_MILLIS;
  }

  /**
   * The present hubs, and the earlier ones until they have handed over. A retired hub keeps to
   * those that it last served with, which may have a branch of the roster that calls it back.
   */
  List<Integer> partners(Roster roster) {
    return hubsSince(roster, partnersSince(roster));
  }

  /**
   * The partners, those that have just handed over, and any retired hubs to fetch from. A forced
   * change hands nothing over, so they alone may hold records that a unit has dropped as saved, and
   * without which it can save no more.
   */
  List<Integer> linked(Roster roster, long nowMillis) {
    if (nowMillis < retiredUntilMillis
        || (nowMillis - gaplessAtMillis > GAP_PATIENCE_MILLIS && roster.lastForcedEpoch() > 0)) {
      return hubsSince(roster, 0);
    }
    boolean parting = nowMillis - leftAtMillis < FAREWELL_MILLIS;
    return hubsSince(roster, Math.min(partnersSince(roster), parting ? leftEpoch : settledEpoch));
  }

  private int partnersSince(Roster roster) {
    return IntStream.rangeClosed(0, roster.quorum().epoch())
        .filter(epoch -> roster.quorum(epoch).contains(self))
        .map(served -> Math.min(served, settledEpoch))
        .max()
        .orElse(settledEpoch);
  }

  private List<Integer> hubsSince(Roster roster, int first) {
    return IntStream.rangeClosed(first, roster.quorum().epoch())
        .boxed()
        .flatMap(epoch -> roster.quorum(epoch).hubs().stream())
        .filter(hub -> hub != self)
        .distinct()
        .sorted()
        .toList();
  }
}
