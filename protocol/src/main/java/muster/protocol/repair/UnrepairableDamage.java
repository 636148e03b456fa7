package muster.protocol.repair;

import java.util.List;
import java.util.function.BiPredicate;
import java.util.stream.Stream;
import muster.proof.claim.Standing;
import muster.proof.crypto.Hash;
import muster.proof.log.Entry;
import muster.proof.log.UnitId;
import muster.proof.roster.Quorum;
import muster.proof.roster.Roster;
import muster.protocol.Moment;
import muster.protocol.intake.LogsOnDisk;
import muster.protocol.node.Turn;
import muster.protocol.replica.Branch;
import muster.protocol.replica.Damage;
import muster.protocol.replica.Replica;
import muster.protocol.standing.Identity;
import muster.protocol.view.Holdings;
import muster.protocol.view.ReceivedInventory;
import muster.protocol.view.WitnessLog;
import org.jspecify.annotations.Nullable;

/**
 * Damage that no peer can mend. If a quorum of other hubs lack the damaged records, those were
 * never saved, and their unit still has them. The hub then gives them up, and is lost, since it may
 * have signed for them. Otherwise they may have been saved, and are given up only by a forced
 * change that does not expect them.
 */
public final class UnrepairableDamage {
  private final Replica replica;
  private final LogsOnDisk onDisk;
  private final Identity identity;
  private final Turn turn;
  private @Nullable Moment damagedSince;

  public UnrepairableDamage(Replica replica, LogsOnDisk onDisk, Identity identity, Turn turn) {
    this.replica = replica;
    this.onDisk = onDisk;
    this.identity = identity;
    this.turn = turn;
  }

  /** Says whether it has cut a log back. */
  public boolean check(List<WitnessLog> logs) {
    List<Damage> damage = replica.damage();
    Moment since = damagedSince;
    damagedSince = damage.isEmpty() ? null : since == null ? turn.now() : since;
    if (since == null || turn.millis() - since.millis() < onDisk.roster().maxAgeMillis()) {
      return false;
    }
    boolean cut = false;
    for (Damage range = hopeless(logs); range != null; range = hopeless(logs)) {
      if (!isDeclaredLost(range)) {
        identity.loseRecords("it has damaged records that no other hub holds");
      } else if (!cut) {
        identity.loseDeclaredRecords(onDisk.roster());
      }
      onDisk.forget(range);
      cut = true;
    }
    return cut;
  }

  private @Nullable Damage hopeless(List<WitnessLog> logs) {
    return replica.damage().stream()
        .filter(range -> range.unit() != UnitId.ROSTER && onDisk.isSettled(range.unit()))
        .filter(range ->
            wasNeverSaved(range, logs) || (isDeclaredLost(range) && isPastMending(range, logs)))
        .findFirst()
        .orElse(null);
  }

  private boolean wasNeverSaved(Damage range, List<WitnessLog> logs) {
    Roster roster = onDisk.roster();
    long lacking =
        newest(logs, (hub, standing) -> standing.countsFor(hub, roster, roster.quorum().epoch()))
            .filter(newest -> !newest.standing().isDamaged(range.unit()) && lacks(newest, range))
            .count();
    return lacking >= roster.quorum().witnesses();
  }

  private boolean isDeclaredLost(Damage range) {
    return identity.hasYetToFollowAForcedChange(onDisk.holdings())
        && onDisk.roster().expected().stream()
            .allMatch(entry -> entry.unit() != range.unit() || avoids(entry, range));
  }

  /**
   * It hears as many hubs as settling does, itself among them. A damaged peer has had time to give
   * its copy.
   */
  private boolean isPastMending(Damage range, List<WitnessLog> logs) {
    Quorum quorum = onDisk.roster().quorum();
    long without =
        newest(logs, (hub, _) -> quorum.contains(hub))
            .filter(newest -> newest.standing().isDamaged(range.unit()) || lacks(newest, range))
            .count();
    return without >= quorum.witnesses();
  }

  private Stream<ReceivedInventory> newest(
      List<WitnessLog> logs, BiPredicate<Integer, Standing> admitted) {
    return logs.stream()
        .flatMap(log ->
            log.inventories().reversed().stream()
                .filter(received ->
                    admitted.test(received.hub(), received.standing()) && isBelieved(received))
                .limit(1));
  }

  /** A report's sizes are unsigned until they give its state root, and a relay could forge them. */
  private boolean isBelieved(ReceivedInventory received) {
    Holdings held = onDisk.holdings();
    Roster roster = held.roster();
    Moment after = received.after();
    return after != null
        && turn.now().millisSince(after) < roster.maxAgeMillis()
        && received.gaps(held) != null
        && received.confirm(held);
  }

  private boolean lacks(ReceivedInventory received, Damage range) {
    return received.frontier(onDisk.holdings()).entriesOf(range.unit()).stream()
        .allMatch(entry -> avoids(entry, range));
  }

  /** Whether an entry is known to end before the damage, or to lie on another branch. */
  private boolean avoids(Entry entry, Damage range) {
    Hash through = onDisk.written(range.unit()).get(range.branch()).rootAt(range.from() + 1);
    Branch branch = onDisk.holdings().branchWith(entry);
    return entry.size() <= range.from()
        || (branch != null && !branch.holds(range.from() + 1, through));
  }
}
