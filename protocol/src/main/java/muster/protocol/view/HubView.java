package muster.protocol.view;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import muster.proof.claim.Standing;
import muster.proof.crypto.VerifyingKey;
import muster.proof.log.Entry;
import muster.proof.roster.HubInfo;
import muster.proof.roster.Quorum;
import muster.proof.roster.Roster;

/**
 * All that a read needs to know of a hub at one moment.
 *
 * @param enrolled false if the branch of the roster that enrolled this hub has been abandoned
 * @param storingRoster whether it has seen a change of hubs that its disk has yet to take
 * @param standing what the hub would say of itself now; lost and damaged show here at once
 * @param witnesses by hub id, this hub included
 * @param own this hub's recent inventories, oldest first
 * @param heard by ordinal, the last head that came from each unit; refreshed each second
 */
public record HubView(
    int hub,
    boolean enrolled,
    boolean storingRoster,
    Holdings holdings,
    Standing standing,
    boolean writable,
    List<WitnessLog> witnesses,
    List<OwnInventory> own,
    Map<Integer, Heard> heard,
    SyncStatus sync) {

  /** The records that a forced change expects, and that keep this hub from taking over. */
  public List<Entry> awaited() {
    return standing.lost()
            || !roster().quorum().contains(hub)
            || standing.settledEpoch() >= roster().lastForcedEpoch()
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

  /**
   * The hubs that this one must tell of its roster, at every address that they have had and no
   * present hub has: those of any branch that no longer serve, and those that have moved and are
   * out of reach. There are none unless it {@linkplain #speaksForRoster speaks for the roster}.
   */
  public List<HubInfo> formerHubs() {
    Roster roster = roster();
    if (!speaksForRoster()) {
      return List.of();
    }
    List<HubInfo> present = roster.quorum().hubs().stream().map(roster.hubs()::get).toList();
    Set<String> taken = present.stream().map(HubInfo::address).collect(Collectors.toSet());
    Set<VerifyingKey> inTouch =
        present.stream()
            .filter(other -> other.id() == hub || sync.reaches(other.id()))
            .map(HubInfo::key)
            .collect(Collectors.toSet());
    return Stream.concat(Stream.of(roster), holdings.rosterBranches().stream())
        .flatMap(branch -> Stream.concat(branch.hubs().stream(), whereMovedHubsMayListen(branch)))
        .filter(HubInfo::isPublic)
        .filter(other -> !taken.contains(other.address()) && !inTouch.contains(other.key()))
        .distinct()
        .toList();
  }

  /** A hub with an old roster listens at its old port, whichever host it is now on. */
  private static Stream<HubInfo> whereMovedHubsMayListen(Roster roster) {
    return roster.hubsBeforeMoves().stream()
        .flatMap(old -> {
          String host = roster.hubs().get(old.id()).host();
          return Stream.of(
              old, new HubInfo(old.id(), old.name(), old.region(), old.key(), host, old.port()));
        });
  }

  /**
   * Whether it must keep its roster from a hub that asks. Until it has taken over, it cannot tell
   * that the change which enrolled it was submitted, and an older hub would act on that change.
   */
  public boolean keepsRosterFrom(HubInfo asker) {
    Roster roster = roster();
    int own = enrolled ? roster.firstEpochOf(roster.hubs().get(hub)) : 0;
    return roster.firstEpochOf(asker) < own
        && standing.settledEpoch() < own
        && roster.lastForcedEpoch() < own;
  }

  /**
   * Whether it is a present hub that has settled in some epoch of its own. A new one may have
   * joined with a change that was never submitted, and must not spread that.
   */
  public boolean speaksForRoster() {
    int settled = standing.settledEpoch();
    Quorum quorum = roster().quorum();
    return quorum.contains(hub)
        && !standing.lost()
        && settled != Standing.NO_EPOCH
        && roster().quorum(Math.min(settled, quorum.epoch())).contains(hub);
  }

  /** How often this hub is known to have lost its disk, or gone back to an old one. */
  public int diskLosses() {
    return (int) standing.notices().stream().filter(loss -> loss.hub() == hub).count();
  }
}
