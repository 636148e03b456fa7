package muster.protocol.standing;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import muster.proof.claim.Standing;
import muster.proof.log.UnitId;
import muster.proof.roster.Roster;
import muster.protocol.intake.LogsOnDisk;
import muster.protocol.node.Turn;
import muster.protocol.replica.Damage;
import muster.protocol.replica.Replica;
import muster.protocol.view.Holdings;

/** The standing under which this hub signs, kept up to date with its disk. */
public final class CurrentStanding {
  private final Identity identity;
  private final RosterRepair repair;
  private final LogsOnDisk onDisk;
  private final Replica replica;
  private final Turn turn;

  /** Damaged logs, each with the mark at which its repair is durable, once it has been repaired. */
  private final Map<Long, Long> damaged = new TreeMap<>();

  private Standing standing;
  private boolean storingRoster;

  public CurrentStanding(
      Identity identity, RosterRepair repair, LogsOnDisk onDisk, Replica replica, Turn turn) {
    this.identity = identity;
    this.repair = repair;
    this.onDisk = onDisk;
    this.replica = replica;
    this.turn = turn;
    this.standing = current();
    refresh();
  }

  public Standing standing() {
    return standing;
  }

  public Identity identity() {
    return identity;
  }

  /** Whether a receipt from this hub would count, and it is safe to give one. */
  public boolean mayVouch() {
    Roster roster = onDisk.roster();
    return identity.maySign()
        && standing.countsFor(identity.hub(), roster, roster.quorum().epoch());
  }

  /** Whether it counts for nothing until its disk has taken a change of hubs that it has seen. */
  public boolean isStoringRoster() {
    return storingRoster;
  }

  public boolean isMending() {
    return !damaged.isEmpty();
  }

  /** Works the standing out again, and says whether it has changed. */
  public boolean refresh() {
    Set<Long> now = new HashSet<>();
    for (Damage damage : replica.damage()) {
      now.add(damage.unit());
      if (damaged.put(damage.unit(), Long.MAX_VALUE) == null) {
        turn.warn("records of log " + damage.unit() + " are damaged; fetching good copies");
      }
    }
    damaged.replaceAll((unit, mark) -> now.contains(unit) ? mark : Math.min(mark, replica.mark()));
    damaged.values().removeIf(mark -> mark <= onDisk.syncedMark());
    Standing next = current();
    if (next.equals(standing)) {
      return false;
    }
    standing = next;
    return true;
  }

  private Standing current() {
    Holdings held = onDisk.holdings();
    identity.follow(held);
    boolean whole = !repair.isPending(held);
    List<Long> logs = new ArrayList<>(damaged.keySet());
    if (!whole) {
      logs.add(UnitId.ROSTER);
    }
    storingRoster = onDisk.awaitsChangeOfHubs();
    return identity.standing(held, whole && !storingRoster, logs);
  }
}
