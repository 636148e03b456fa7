package muster.protocol.intake;

import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import muster.proof.log.Seal;
import muster.proof.log.UnitId;
import muster.proof.roster.Roster;
import muster.protocol.replica.Damage;
import muster.protocol.replica.Replica;

/**
 * Checks the seals with which a replica was opened, since the hub may have stopped before it did. A
 * log whose seal is bad goes back to the last valid head that was stored with it.
 */
final class StoredSeals {
  private final Replica replica;
  private final Consumer<String> loseRecords;
  private final Set<Long> unchecked;

  StoredSeals(Replica replica, Consumer<String> loseRecords) {
    this.replica = replica;
    this.loseRecords = loseRecords;
    this.unchecked = new TreeSet<>(replica.units());
    unchecked.remove(UnitId.ROSTER);
  }

  /** Checks the logs that a roster is the first to name, and returns those that were cut back. */
  List<Long> check(Roster roster) {
    List<Long> named = unchecked.stream().filter(unit -> roster.keyOf(unit) != null).toList();
    named.forEach(unchecked::remove);
    List<Long> bad = replica.withBadSeals(named, seal -> roster.signed(seal.head()));
    if (!bad.isEmpty()) {
      Set<Long> unforked = new TreeSet<>(bad);
      unforked.removeIf(unit -> replica.branches(unit).size() > 1);
      cutBack(bad, replica.findSeals(unforked, seal -> roster.signed(seal.head())));
    }
    return bad;
  }

  /** Only damage can hide a log's last valid head, or let it fork under a bad one. */
  private void cutBack(List<Long> units, Replica.FoundSeals found) {
    if (!found.readable() || found.byUnit().size() < units.size()) {
      loseRecords.accept("its disk is damaged, and has records under a head that is not valid");
    }
    for (long unit : units) {
      Seal seal = found.byUnit().get(unit);
      if (seal != null) {
        replica.rewind(seal);
      } else {
        while (!replica.branches(unit).isEmpty()) {
          replica.forget(new Damage(unit, 0, 0, 1));
        }
      }
    }
  }
}
