package muster.hub.transfer;

import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;
import muster.client.read.Names;
import muster.client.read.RosterCopies;
import muster.proof.claim.Standing;
import muster.proof.log.Entry;
import muster.proof.roster.Quorum;
import muster.proof.roster.Roster;
import muster.protocol.view.HubView;
import muster.protocol.view.ReceivedInventory;
import muster.protocol.view.WitnessLog;

/** Counts the hubs whose newest signed inventory holds a prefix of the roster. */
final class RosterTally {
  private final Roster roster;
  private final long size;

  /** By hub id, the epoch in which each holder is settled. */
  private final Map<Integer, Integer> holders = new HashMap<>();

  RosterTally(HubView view, Entry change) {
    this.roster = view.roster();
    this.size = Math.min(change.size(), roster.size());
    if (view.holdings().rosterForked() || !roster.hasPrefix(change)) {
      return;
    }
    for (WitnessLog log : view.witnesses()) {
      ReceivedInventory newest = log.newest();
      if (newest != null && holds(newest, view.standing())) {
        holders.put(newest.hub(), newest.standing().settledEpoch());
      }
    }
  }

  /**
   * A change of hubs is saved by the hubs before it, since no hand-over can then miss it. A forced
   * one has no hand-over, and needs the hubs after it.
   */
  RosterCopies copies() {
    int first = Math.max(roster.epochAt(Math.max(1, size - 1)), roster.lastForcedEpoch());
    Quorum present = roster.quorum();
    Quorum best =
        IntStream.rangeClosed(first, present.epoch())
            .mapToObj(epoch -> roster.quorum(epoch))
            .max(Comparator.comparingInt(quorum -> count(quorum) - quorum.receipts()))
            .orElse(present);
    return new RosterCopies(
        count(best),
        best.receipts(),
        count(present) >= Math.max(present.receipts(), present.witnesses()),
        present.hubs().stream()
            .filter(hub -> !counts(hub, present))
            .map(new Names(roster)::hub)
            .toList());
  }

  private int count(Quorum quorum) {
    return (int) quorum.hubs().stream().filter(hub -> counts(hub, quorum)).count();
  }

  private boolean counts(int hub, Quorum quorum) {
    return holders.getOrDefault(hub, -1) >= quorum.epoch();
  }

  private boolean holds(ReceivedInventory received, Standing own) {
    Standing standing = received.standing();
    boolean fromLostDisk =
        own.notices().stream().anyMatch(n -> n.hub() == received.hub() && !standing.lists(n));
    return !standing.lost()
        && !standing.exhausts(received.hub())
        && !fromLostDisk
        && standing.roster().size() >= size
        && roster.hasPrefix(standing.roster())
        && received.statement().verifies(roster);
  }
}
