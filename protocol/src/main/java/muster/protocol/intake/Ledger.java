package muster.protocol.intake;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import muster.proof.crypto.Hash;
import muster.proof.log.Entry;
import muster.proof.log.FieldRecord;
import muster.proof.log.Head;
import muster.proof.log.Run;
import muster.proof.log.Sizes;
import muster.proof.log.UnitId;
import muster.proof.roster.ReleaseLevel;
import muster.proof.roster.Roster;
import muster.protocol.replica.Branch;
import muster.protocol.replica.Damage;
import muster.protocol.replica.Replica;
import muster.protocol.view.Holdings;
import muster.protocol.wire.Wire;
import org.jspecify.annotations.Nullable;

/**
 * The replica as written and as durable, each with and without the runs whose heads have yet to be
 * checked. Only what is durable is ever signed for, so a hub's word never runs ahead of its disk.
 * Unchecked runs show only in {@link #stored}, {@link #writtenSize} and {@link
 * #hasSyncedUnchecked}, so no reader, donor or proof can meet a bad head.
 */
public final class Ledger {
  /** One append, and the log after it. */
  static final class Write {
    final long mark;
    final long unit;
    final List<Branch> branches;
    private boolean checked;

    private Write(long mark, long unit, List<Branch> branches, boolean checked) {
      this.mark = mark;
      this.unit = unit;
      this.branches = branches;
      this.checked = checked;
    }

    /** Of an unchecked one, whose log has one branch. */
    Head head() {
      return branches.getFirst().seal().head();
    }
  }

  private final Replica replica;
  private final StoredSeals storedSeals;
  private final Deque<Write> unsynced = new ArrayDeque<>();
  private final Map<Long, List<Branch>> written = new ConcurrentHashMap<>();
  private final Map<Long, List<Branch>> durable = new HashMap<>();

  /** Each log's writes since its last checked head, oldest first. */
  private final Map<Long, List<Write>> tails = new LinkedHashMap<>();

  /** The logs of which more is synced than {@link #durable} has. */
  private final Map<Long, Branch> syncedAhead = new HashMap<>();

  /** The logs whose seal is that of an append since the start, which a later start could find. */
  private final Set<Long> appended = new HashSet<>();

  /** The records of the roster's written branches, by root. */
  private final Map<Hash, List<FieldRecord>> rosterRecords = new HashMap<>();

  private List<Roster> rosters = List.of();
  private final List<Long> changed = new ArrayList<>();
  private Holdings holdings;
  private @Nullable Holdings stored;
  private ReleaseLevel release = ReleaseLevel.V0_3;
  private long syncedMark;
  private long changes;

  /**
   * Opens a replica whose writes are all durable, and whose roster can be read and is not empty.
   * The enrolment roster may still be unsynced, since the hub's folder has it too.
   *
   * @param enrolled the roster whose branch to keep to, if the authority has yet to choose one
   * @param loseRecords is told the cause, before records that may have been signed for are given up
   */
  public Ledger(
      Replica replica, long syncedMark, @Nullable Roster enrolled, Consumer<String> loseRecords) {
    this.replica = replica;
    this.syncedMark = syncedMark;
    this.storedSeals = new StoredSeals(replica, loseRecords);
    replica.units().forEach(this::reload);
    for (Branch branch : replica.branches(UnitId.ROSTER)) {
      rosterRecords.put(branch.root(), readAll(branch));
    }
    this.holdings = rebuilt(enrolled);
    reach(ReleaseLevel.highestOf(rosters));
  }

  /** What is durable, under heads that have been checked. */
  public Holdings holdings() {
    if (!changed.isEmpty()) {
      holdings = changed.contains(UnitId.ROSTER) ? rebuilt(roster()) : updated();
      changed.clear();
      stored = null;
    }
    return holdings;
  }

  /** What is durable, checked or not. */
  public Holdings stored() {
    Holdings held = holdings();
    if (stored == null) {
      stored =
          held.with(
              ordinalsOf(syncedAhead.keySet()),
              at -> List.of(Objects.requireNonNull(syncedAhead.get(held.unitAt(at)))));
    }
    return stored;
  }

  public Roster roster() {
    return holdings.roster();
  }

  /**
   * Whether records of the roster that are written, and not yet durable, end the epoch in force or
   * put its branch in doubt. No quorum of that epoch could show such a change if it was forced.
   */
  public boolean awaitsChangeOfHubs() {
    if (written(UnitId.ROSTER).equals(durableOf(UnitId.ROSTER))) {
      return false;
    }
    List<Roster> branches = written(UnitId.ROSTER).stream().map(this::rosterOf).toList();
    Roster next = Roster.choose(branches);
    return next == null
        || !next.hasPrefix(roster().entry())
        || next.quorum().epoch() != roster().quorum().epoch()
        || branches.stream().anyMatch(next::undoes);
  }

  /**
   * The highest level on any branch of the roster, durable or not. Writes become durable in order,
   * so no record outlives the level that admitted it.
   */
  public ReleaseLevel release() {
    return release;
  }

  private void reach(ReleaseLevel level) {
    if (!release.includes(level)) {
      release = level;
      replica.requireRelease(level);
    }
  }

  public long syncedMark() {
    return syncedMark;
  }

  /** A log's branches under checked heads, unsynced records included. Safe on any thread. */
  public List<Branch> written(long unit) {
    return written.getOrDefault(unit, List.of());
  }

  /** The size of a log's longest branch, unsynced and unchecked records included. */
  public long writtenSize(long unit) {
    return Branch.longest(replica.branches(unit));
  }

  /** Whether this very head is on the disk, where it stays if it is valid. */
  public boolean hasSyncedUnchecked(Head head) {
    for (Write write : tail(head.unit()).reversed()) {
      if (write.head().size() <= head.size()) {
        return write.mark <= syncedMark && write.head().equals(head);
      }
    }
    return false;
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

  /** Writes the part of a checked run that the log lacks. The log must have no {@link #tail}. */
  void append(Run run, Splice splice) {
    if (tails.containsKey(run.unit())) {
      throw new IllegalStateException("log " + run.unit() + " has runs that are not checked");
    }
    List<FieldRecord> records = run.records();
    List<FieldRecord> fresh =
        records.subList((int) (splice.position() - run.start()), records.size());
    if (run.unit() == UnitId.ROSTER) {
      List<FieldRecord> roster = rosterAfter(splice, fresh);
      rosterRecords.put(splice.after().root(), roster);
      if (release != ReleaseLevel.NEWEST) {
        reach(rosterOf(roster).release());
      }
    }
    replica.keepHead(
        replica.append(splice.base(), splice.position(), fresh, run.seal(), splice.after().root()));
    written.put(run.unit(), noteWrite(run.unit(), true).branches);
    appended.add(run.unit());
  }

  /** Writes a run with no check of its head, if it simply extends its log, and says whether. */
  boolean appendUnchecked(Run run) {
    List<Branch> branches = replica.branches(run.unit());
    if (run.unit() == UnitId.ROSTER
        || !appended.contains(run.unit())
        || branches.size() != 1
        || branches.getFirst().size() != run.start()
        || run.records().isEmpty()
        || run.end() != run.head().size()
        || run.sealedAfter(branches.getFirst().peaks()) == null) {
      return false;
    }
    replica.append(branches.getFirst(), run.start(), run.records(), run.seal(), run.head().root());
    tails.computeIfAbsent(run.unit(), _ -> new ArrayList<>()).add(noteWrite(run.unit(), false));
    return true;
  }

  private Write noteWrite(long unit, boolean checked) {
    unsynced.add(new Write(replica.mark(), unit, replica.branches(unit), checked));
    return unsynced.getLast();
  }

  /** A log's unchecked writes, oldest first. */
  List<Write> tail(long unit) {
    return tails.getOrDefault(unit, List.of());
  }

  /** The last write of each tail. */
  List<Write> newestUnchecked() {
    return tails.values().stream().map(List::getLast).toList();
  }

  /** Takes a write of a tail, and all before it, as checked. */
  void confirm(Write write) {
    List<Write> tail = tail(write.unit);
    tail.subList(0, tail.indexOf(write) + 1).clear();
    if (tail.isEmpty()) {
      tails.remove(write.unit);
    }
    write.checked = true;
    written.put(write.unit, write.branches);
    replica.keepHead(write.branches.getFirst());
    if (write.mark <= syncedMark) {
      makeDurable(write);
    }
  }

  /** Gives up a log's tail, none of whose heads is valid. */
  void dropTail(long unit) {
    Branch good = written(unit).getFirst();
    unsynced.removeAll(new HashSet<>(tail(unit)));
    tails.remove(unit);
    syncedAhead.computeIfPresent(unit, (_, ahead) -> ahead.size() > good.size() ? null : ahead);
    stored = null;
    replica.rewind(good.seal());
    written.put(unit, replica.branches(unit));
  }

  /** Takes note of a sync, and says whether more is {@link #stored}. */
  public boolean synced(long mark) {
    syncedMark = Math.max(syncedMark, mark);
    boolean grown = false;
    while (!unsynced.isEmpty() && unsynced.getFirst().mark <= mark) {
      Write write = unsynced.removeFirst();
      if (write.checked) {
        makeDurable(write);
      } else {
        syncedAhead.put(write.unit, write.branches.getFirst());
      }
      stored = null;
      grown = true;
    }
    holdings();
    return grown;
  }

  private void makeDurable(Write write) {
    long size = Branch.longest(write.branches);
    durable.put(write.unit, write.branches);
    syncedAhead.computeIfPresent(write.unit, (_, ahead) -> ahead.size() > size ? ahead : null);
    changed.add(write.unit);
  }

  /** Cuts a unit's log back to before its damage. That log must be {@link #isSettled settled}. */
  public void forget(Damage damage) {
    replica.forget(damage);
    reload(damage.unit());
    holdings = rebuilt(roster());
    stored = null;
  }

  /** Whether every write of a log is synced and checked. */
  public boolean isSettled(long unit) {
    return !tails.containsKey(unit) && unsynced.stream().noneMatch(write -> write.unit == unit);
  }

  private void reload(long unit) {
    written.put(unit, replica.branches(unit));
    durable.put(unit, written(unit));
    appended.remove(unit);
  }

  /** Every record of a branch. */
  public static List<FieldRecord> readAll(Branch branch) {
    List<FieldRecord> records = new ArrayList<>();
    while (records.size() < branch.size()) {
      records.addAll(branch.read(records.size(), branch.size(), Wire.MAX_RUN_BYTES));
    }
    return records;
  }

  private List<FieldRecord> rosterAfter(Splice splice, List<FieldRecord> fresh) {
    List<FieldRecord> records = new ArrayList<>();
    if (splice.base() != null) {
      records.addAll(recordsOf(splice.base()).subList(0, (int) splice.position()));
    }
    records.addAll(fresh);
    return records;
  }

  private List<FieldRecord> recordsOf(Branch branch) {
    return Objects.requireNonNull(rosterRecords.get(branch.root()));
  }

  private Roster rosterOf(Branch branch) {
    return rosterOf(recordsOf(branch));
  }

  /** Goes on from an earlier fold where it can, so that the two share their units. */
  private Roster rosterOf(List<FieldRecord> records) {
    for (Roster earlier : rosters) {
      int size = (int) earlier.size();
      if (size <= records.size() && earlier.records().equals(records.subList(0, size))) {
        return size == records.size()
            ? earlier
            : earlier.applyAll(records.subList(size, records.size()));
      }
    }
    return Roster.of(records);
  }

  private void dropOutgrownRosters() {
    Set<Hash> roots = new HashSet<>();
    durableOf(UnitId.ROSTER).forEach(branch -> roots.add(branch.root()));
    for (Write write : unsynced) {
      if (write.unit == UnitId.ROSTER) {
        write.branches.forEach(branch -> roots.add(branch.root()));
      }
    }
    rosterRecords.keySet().retainAll(roots);
  }

  private Holdings updated() {
    changes++;
    return holdings.with(ordinalsOf(changed), ordinal -> durableOf(holdings.unitAt(ordinal)));
  }

  private BitSet ordinalsOf(Collection<Long> units) {
    BitSet ordinals = new BitSet();
    units.stream().mapToInt(holdings::ordinalOf).filter(at -> at >= 0).forEach(ordinals::set);
    return ordinals;
  }

  private Holdings rebuilt(@Nullable Roster last) {
    List<Roster> branches = durableOf(UnitId.ROSTER).stream().map(this::rosterOf).toList();
    Roster chosen = Roster.choose(branches);
    Roster roster = chosen != null ? chosen : stayingOn(last, branches);
    rosters = branches;
    dropOutgrownRosters();
    storedSeals.check(roster).forEach(this::reload);
    List<List<Branch>> logs = new ArrayList<>();
    logs.add(durableOf(UnitId.ROSTER));
    roster.units().forEach(unit -> logs.add(durableOf(unit.id())));
    long[] sizes = logs.stream().mapToLong(Branch::longest).toArray();
    List<Integer> forked =
        IntStream.range(0, sizes.length).filter(i -> logs.get(i).size() > 1).boxed().toList();
    return new Holdings(roster, branches, chosen == null, logs, Sizes.of(sizes), forked, ++changes);
  }

  /** While the authority has not chosen, keeps to the branch in force, so no unit drops out. */
  private static Roster stayingOn(@Nullable Roster last, List<Roster> branches) {
    return Collections.max(
        branches,
        Comparator.comparing((Roster branch) -> !branch.isAbandonedByAny(branches))
            .thenComparing(branch -> last != null && branch.hasPrefix(last.entry()))
            .thenComparingLong(Roster::size));
  }

  private List<Branch> durableOf(long unit) {
    return durable.getOrDefault(unit, List.of());
  }
}
