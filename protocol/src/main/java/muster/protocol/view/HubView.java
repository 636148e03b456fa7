package muster.protocol.view;

import java.util.List;
import java.util.Map;
import muster.proof.claim.Standing;
import muster.proof.log.Entry;
import muster.proof.roster.Roster;

/**
 * All that a read needs to know of a hub at one moment.
 *
 * @param enrolled false if the branch of the roster that enrolled this hub has been abandoned
 * @param standing what the hub would say of itself now; lost and damaged show here at once
 * @param witnesses by hub id, this hub included
 * @param own this hub's recent inventories, oldest first
 * @param heard by ordinal, the last head that came from each unit; refreshed each second
 */
public record HubView(
    int hub,
    boolean enrolled,
    Holdings holdings,
    Standing standing,
    boolean writable,
    List<WitnessLog> witnesses,
    List<OwnInventory> own,
    Map<Integer, Heard> heard,
    SyncStatus sync) {

  /** The records that a forced change expects, and that keep this hub from taking over. */
  public List<Entry> awaited() {
    return standing.lost() || standing.settledEpoch() >= roster().lastForcedEpoch()
        ? List.of()
        : roster().expected().stream().filter(holdings::awaits).toList();
  }

  public Roster roster() {
    return holdings.roster();
  }

  /** Whether the hub may make no claim at all, since it cannot read all that it lists. */
  public boolean damaged() {
    return !standing.damaged().isEmpty();
  }
}
