package muster.protocol.intake;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import muster.proof.crypto.Hash;
import muster.proof.log.Entry;
import muster.proof.log.FieldRecord;
import muster.proof.log.Run;
import muster.proof.log.UnitId;
import muster.proof.roster.Roster;
import muster.protocol.replica.Branch;
import muster.protocol.replica.Damage;
import muster.protocol.replica.Replica;
import muster.protocol.view.Holdings;
import muster.protocol.wire.Wire;
import org.jspecify.annotations.Nullable;

/**
 * The replica at two moments: as written, and as durable. Only the durable {@link Holdings} are
 * ever signed for, so a hub's word never runs ahead of its disk.
 */
public final class Ledger {
  private record Written(long mark, long unit, List<Branch> branches) {}

  private final Replica replica;
  private final Deque<Written> unsynced = new ArrayDeque<>();
  private final Map<Long, List<Branch>> durable = new HashMap<>();
  private final Map<Hash, Roster> rosters = new HashMap<>();
  private Holdings holdings;
  private long syncedMark;

  /**
   * Opens a replica whose writes are all durable, and whose roster can be read and is not empty.
   * The enrolment roster may still be unsynced, since the hub's folder has it too.
   *
   * @param enrolled the roster whose branch to keep to, if the authority has yet to choose one
   */
  public Ledger(Replica replica, long syncedMark, @Nullable Roster enrolled) {
    this.replica = replica;
    this.syncedMark = syncedMark;
    for (long unit : replica.units()) {
      durable.put(unit, replica.branches(unit));
    }
    for (Branch branch : replica.branches(UnitId.ROSTER)) {
      rosters.put(branch.root(), Roster.of(readAll(branch)));
    }
    this.holdings = rebuilt(enrolled);
  }

  public Holdings holdings() {
    return holdings;
  }

  public Roster roster() {
    return holdings.roster();
  }

  public long syncedMark() {
    return syncedMark;
  }

  /** A log's branches, unsynced records included. */
  public List<Branch> written(long unit) {
    return replica.branches(unit);
  }

  /** The size of a log's longest branch, unsynced records included. */
  public long writtenSize(long unit) {
    return longest(written(unit));
  }

  public boolean hasWritten(Entry entry) {
    return holds(written(entry.unit()), entry);
  }

  static boolean holds(List<Branch> branches, Entry entry) {
    for (Branch branch : branches) {
      if (branch.holds(entry.size(), entry.root())) {
        return true;
      }
    }
    return entry.size() == 0;
  }

  /** Writes the part of a checked run that the log lacks. */
  void append(Run run, Splice splice) {
    List<FieldRecord> records = run.records();
    List<FieldRecord> fresh =
        records.subList((int) (splice.position() - run.start()), records.size());
    if (run.unit() == UnitId.ROSTER) {
      rosters.put(splice.after().root(), rosterAfter(splice, fresh));
    }
    replica.append(splice.base(), splice.position(), fresh, run.seal(), splice.after().root());
    unsynced.add(new Written(replica.mark(), run.unit(), written(run.unit())));
  }

  /** Takes note of a sync, and says whether the holdings have changed. */
  public boolean synced(long mark) {
    syncedMark = Math.max(syncedMark, mark);
    List<Long> changed = new ArrayList<>();
    while (!unsynced.isEmpty() && unsynced.getFirst().mark() <= mark) {
      Written written = unsynced.removeFirst();
      durable.put(written.unit(), written.branches());
      changed.add(written.unit());
    }
    if (changed.isEmpty()) {
      return false;
    }
    holdings = changed.contains(UnitId.ROSTER) ? rebuilt(roster()) : updated(changed);
    return true;
  }

  /** Cuts a unit's log back to before its damage. No write of that log may be unsynced. */
  public void forget(Damage damage) {
    replica.forget(damage);
    durable.put(damage.unit(), written(damage.unit()));
    holdings = rebuilt(roster());
  }

  public boolean isSynced(long unit) {
    return unsynced.stream().noneMatch(written -> written.unit() == unit);
  }

  /** Every record of a branch. */
  public static List<FieldRecord> readAll(Branch branch) {
    List<FieldRecord> records = new ArrayList<>();
    while (records.size() < branch.size()) {
      records.addAll(branch.read(records.size(), branch.size(), Wire.MAX_RUN_BYTES));
    }
    return records;
  }

  private Roster rosterAfter(Splice splice, List<FieldRecord> fresh) {
    List<FieldRecord> records = new ArrayList<>();
    if (splice.base() != null) {
      records.addAll(rosterOf(splice.base()).records().subList(0, (int) splice.position()));
    }
    records.addAll(fresh);
    return Roster.of(records);
  }

  private Roster rosterOf(Branch branch) {
    return Objects.requireNonNull(rosters.get(branch.root()));
  }

  private Holdings updated(List<Long> changed) {
    List<List<Branch>> logs = new ArrayList<>(holdings.logs());
    long[] sizes = holdings.sizes().clone();
    List<Integer> forked = holdings.forked();
    for (long unit : changed) {
      int ordinal = holdings.ordinalOf(unit);
      if (ordinal >= 0) {
        List<Branch> branches = durableOf(unit);
        logs.set(ordinal, branches);
        sizes[ordinal] = longest(branches);
        if (branches.size() > 1 && !forked.contains(ordinal)) {
          forked = new ArrayList<>(forked);
          forked.add(ordinal);
        }
      }
    }
    return new Holdings(
        roster(),
        holdings.rosterBranches(),
        holdings.rosterForked(),
        logs,
        sizes,
        forked,
        syncedMark);
  }

  private Holdings rebuilt(@Nullable Roster last) {
    List<Roster> branches = durableOf(UnitId.ROSTER).stream().map(this::rosterOf).toList();
    Roster chosen = Roster.choose(branches);
    Roster roster = chosen != null ? chosen : stayingOn(last, branches);
    if (unsynced.isEmpty()) {
      rosters.values().retainAll(branches);
    }
    List<List<Branch>> logs = new ArrayList<>();
    logs.add(durableOf(UnitId.ROSTER));
    roster.units().forEach(unit -> logs.add(durableOf(unit.id())));
    long[] sizes = logs.stream().mapToLong(Ledger::longest).toArray();
    List<Integer> forked =
        IntStream.range(0, sizes.length).filter(i -> logs.get(i).size() > 1).boxed().toList();
    return new Holdings(roster, branches, chosen == null, logs, sizes, forked, syncedMark);
  }

  /** While the authority has not chosen, keeps to the branch in force, so no unit drops out. */
  private static Roster stayingOn(@Nullable Roster last, List<Roster> branches) {
    Comparator<Roster> continues =
        Comparator.comparing(branch -> last != null && branch.hasPrefix(last.entry()));
    return Collections.max(branches, continues.thenComparingLong(Roster::size));
  }

  private List<Branch> durableOf(long unit) {
    return durable.getOrDefault(unit, List.of());
  }

  private static long longest(List<Branch> branches) {
    long longest = 0;
    for (Branch branch : branches) {
      longest = Math.max(longest, branch.size());
    }
    return longest;
  }
}
