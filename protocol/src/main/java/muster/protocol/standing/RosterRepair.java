package muster.protocol.standing;

import java.util.ArrayList;
import java.util.List;
import muster.proof.codec.Bytes;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.log.Entry;
import muster.proof.log.FieldRecord;
import muster.proof.log.UnitId;
import muster.proof.roster.Roster;
import muster.protocol.intake.LogsOnDisk;
import muster.protocol.replica.Branch;
import muster.protocol.replica.Damage;
import muster.protocol.replica.DamagedException;
import muster.protocol.replica.Replica;
import muster.protocol.view.Holdings;

/**
 * Mends the stored roster, without which a hub cannot say what it holds. What no copy at hand can
 * mend is cut off, and the hub counts for nothing until it has fetched that again.
 */
public final class RosterRepair {
  private static final String NOTE = "roster-owed";
  private static final String DISPENSABLE_NOTE = "roster-dispensable";
  private static final int NOTE_VERSION = 1;

  private final Replica replica;

  /** The ends that the roster's branches had before they were cut. */
  private final List<Entry> owed = new ArrayList<>();

  /**
   * A replaced key's branches, which no other hub may have, and which hold nothing against the
   * roster in force.
   */
  private List<Entry> dispensable;

  private List<Roster> noted = List.of();

  public RosterRepair(Replica replica) {
    this.replica = replica;
    owed.addAll(entriesIn(NOTE));
    dispensable = entriesIn(DISPENSABLE_NOTE);
  }

  /** Leaves the replica with a roster that can be read, or with none. */
  public void open(Roster copy) {
    for (List<Damage> damage = findDamage(); !damage.isEmpty(); damage = findDamage()) {
      if (!mend(damage.getFirst(), copy)) {
        replica.branches(UnitId.ROSTER).stream()
            .map(Branch::entry)
            .filter(end -> !owed.contains(end) && !dispensable.contains(end))
            .forEach(owed::add);
        note(NOTE, owed);
        replica.forget(damage.getFirst());
      }
    }
  }

  /** Mends what has been found damaged while the hub runs, from the branches in its memory. */
  public void mendFrom(List<Roster> branches) {
    for (Roster copy : branches) {
      knownDamage().forEach(damage -> mend(damage, copy));
    }
  }

  /** Whether the hub has yet to get back all that was cut off. */
  boolean isPending(Holdings held) {
    noteDispensable(held);
    if (!owed.isEmpty()
        && owed.stream()
            .allMatch(
                end -> held.everyRosterBranch().stream().anyMatch(one -> one.hasPrefix(end)))) {
      giveUp();
    }
    return !owed.isEmpty();
  }

  /** Stops waiting for what was cut off. */
  void giveUp() {
    owed.clear();
    replica.putNote(NOTE, null);
  }

  private void noteDispensable(Holdings held) {
    if (held.roster().keyChain().isEmpty() || held.everyRosterBranch().equals(noted)) {
      return;
    }
    noted = held.everyRosterBranch();
    List<Entry> ends =
        noted.stream()
            .filter(one -> held.roster().keyChain().outranks(one.keyChain()))
            .filter(one -> !held.roster().undoes(one) && !held.hasUnlistedOrder())
            .map(Roster::entry)
            .limit(Roster.MAX_BRANCHES)
            .toList();
    if (!ends.equals(dispensable)) {
      dispensable = ends;
      note(DISPENSABLE_NOTE, ends);
    }
  }

  private void note(String name, List<Entry> entries) {
    Encoder note = new Encoder().u8(NOTE_VERSION).list(entries, Entry::write);
    replica.putNote(name, Bytes.of(note.toByteArray()));
  }

  private List<Entry> entriesIn(String name) {
    Bytes note = replica.notes().get(name);
    if (note == null) {
      return List.of();
    }
    Decoder in = new Decoder(note.toArray());
    in.version(NOTE_VERSION, "the note of a damaged roster");
    return in.list(Integer.MAX_VALUE, Entry::read);
  }

  private boolean mend(Damage damage, Roster copy) {
    Branch branch = replica.branches(UnitId.ROSTER).get(damage.branch());
    List<FieldRecord> good = new ArrayList<>();
    for (int at = (int) damage.from(); at < Math.min(damage.to(), copy.size()); at++) {
      if (!copy.records().get(at).leafHash().equals(branch.node(0, at))) {
        break;
      }
      good.add(copy.records().get(at));
    }
    if (!good.isEmpty()) {
      replica.restore(damage, good);
    }
    return !good.isEmpty();
  }

  private List<Damage> findDamage() {
    try {
      replica.branches(UnitId.ROSTER).forEach(LogsOnDisk::readAll);
    } catch (DamagedException e) {
      // The store has listed the range, which is where we look next.
    }
    return knownDamage();
  }

  private List<Damage> knownDamage() {
    return replica.damage().stream().filter(damage -> damage.unit() == UnitId.ROSTER).toList();
  }
}
