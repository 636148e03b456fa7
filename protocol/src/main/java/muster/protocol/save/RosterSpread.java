package muster.protocol.save;

import java.util.ArrayDeque;
import java.util.Collection;
import java.util.List;
import java.util.Queue;
import muster.proof.roster.Roster;
import muster.protocol.view.Holdings;
import muster.transport.rate.TokenBucket;

/**
 * Brings a changed roster to a hub's quiet units, slowly enough that a large change leaves the
 * uplink to live records. A unit that speaks gets it at once, as it needs it to count receipts.
 */
final class RosterSpread {
  /** A tenth of a thin hub's uplink. A small change reaches a thousand units in the first burst. */
  private static final int BYTES_PER_SECOND = 256 << 10;

  private final TokenBucket budget;
  private final Queue<UnitSession> untold = new ArrayDeque<>();
  private List<Roster> branches = List.of();

  RosterSpread(long nowMillis) {
    this.budget = new TokenBucket(BYTES_PER_SECOND, 1_000, nowMillis);
  }

  void tick(Holdings held, Collection<UnitSession> sessions, long nowMillis) {
    if (!held.rosterBranches().equals(branches)) {
      branches = held.rosterBranches();
      untold.clear();
      untold.addAll(sessions);
    }
    while (!untold.isEmpty() && budget.balance(nowMillis) > 0) {
      UnitSession session = untold.remove();
      if (!session.closed) {
        budget.spend((double) session.updateRoster(held), nowMillis);
      }
    }
  }
}
