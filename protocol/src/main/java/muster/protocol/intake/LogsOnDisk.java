package muster.protocol.intake;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import muster.proof.crypto.Hash;
import muster.proof.log.Entry;
import muster.proof.log.FieldRecord;
import muster.proof.log.Head;
import muster.proof.log.Run;
import muster.proof.log.Seal;
import muster.proof.log.Sizes;
import muster.proof.log.UnitId;
import muster.proof.roster.Erasures;
import muster.proof.roster.ReleaseLevel;
import muster.proof.roster.Roster;
import muster.proof.roster.RosterChange;
import muster.proof.roster.UnitInfo;
import muster.protocol.replica.Branch;
import muster.protocol.replica.Damage;
import muster.protocol.replica.LogTable;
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
public final class LogsOnDisk {
  /** One append, and the log after it. */
  static final class Write {
    final LogState log;
    final long mark;
    final List<Branch> branches;

    /** The log's last. */
    Write(LogState log) {
      this.log = log;
      this.mark = log.mark;
      this.branches = log.newest;
    }

    /** Of an unchecked one, whose log has one branch. */
    Head head() {
      return branches.getFirst().seal().head();
    }

    /** False once it has been checked or cut off. */
    boolean isUnchecked() {
      return !log.tail.isEmpty() && log.tail.markAt(0) <= mark;
    }
  }

  private final Replica replica;
  private final StoredSeals storedSeals;
  private final LogTable<LogState> logs = new LogTable<>();
  private final Deque<Write> unsynced = new ArrayDeque<>();

  /** Those of the unsynced writes whose heads have been checked. */
  private final Queue<Write> checkedUnsynced =
      new PriorityQueue<>(Comparator.comparingLong(write -> write.mark));

  /** The logs that have unchecked runs, in the order of their first. */
  private final Set<LogState> tails = new LinkedHashSet<>();

  private int uncheckedRuns;

  /** By ordinal on the roster in force. */
  private List<LogState> onRoster = List.of();

  private final StoredRosters rosters = new StoredRosters();

  // Each snapshot is brought up to date when it is asked for, at the ordinals that have changed.
  private Holdings holdings;
  private Holdings stored;
  private final BitSet heldChanged = new BitSet();
  private final BitSet storedChanged = new BitSet();

  private BitSet grownLogs = new BitSet();
  private ReleaseLevel release = ReleaseLevel.V0_3;
  private Erasures erasures = Erasures.NONE;
  private long syncedMark;
  private long writtenRecords;
  private long rosterChanges;

  /**
   * Opens a replica whose writes are all durable, and whose roster can be read and is not empty.
   * The enrolment roster may still be unsynced, since the hub's folder has it too.
   *
   * @param enrolled the roster whose branch to keep to, if the authority has yet to choose one
   * @param loseRecords is told the cause, before records that may have been signed for are given up
   */
  public LogsOnDisk(
      Replica replica, long syncedMark, @Nullable Roster enrolled, Consumer<String> loseRecords) {
    this.replica = replica;
    this.syncedMark = syncedMark;
    this.storedSeals = new StoredSeals(replica, loseRecords);
    replica.units().forEach(this::reload);
    for (Branch branch : replica.branches(UnitId.ROSTER)) {
      rosters.add(branch.root(), readAll(branch), branch.seal().head());
    }
    this.holdings = rebuilt(enrolled, 1);
    this.stored = holdings;
    reach(ReleaseLevel.highestOf(holdings.everyRosterBranch()));
    erasures = Erasures.onAny(holdings.everyRosterBranch());
  }

  /** What is durable, under heads that have been checked. */
  public Holdings holdings() {
    if (heldChanged.get(UnitId.ordinal(UnitId.ROSTER))) {
      rebuild();
    } else if (!heldChanged.isEmpty()) {
      holdings = holdings.with(heldChanged, ordinal -> onRoster.get(ordinal).held);
      heldChanged.clear();
    }
    return holdings;
  }

  /** What is durable, checked or not. */
  public Holdings stored() {
    if (tails.isEmpty() && checkedUnsynced.isEmpty()) {
      stored = holdings();
    } else if (!storedChanged.isEmpty()) {
      stored = stored.with(storedChanged, ordinal -> onRoster.get(ordinal).synced);
    }
    storedChanged.clear();
    return stored;
  }

  public Roster roster() {
    return holdings.roster();
  }

  /** It grows whenever {@link #roster} may have changed. */
  long rosterChanges() {
    return rosterChanges;
  }

  /**
   * Whether records of the roster that are written, and not yet durable, end the epoch in force or
   * put its branch in doubt. No quorum of that epoch could show such a change if it was forced.
   */
  public boolean awaitsChangeOfHubs() {
    if (written(UnitId.ROSTER).equals(heldRosters())) {
      return false;
    }
    List<Roster> branches = written(UnitId.ROSTER).stream().map(rosters::of).toList();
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

  /** The orders on any branch of the roster, durable or not, as for {@link #release}. */
  public Erasures erasures() {
    return erasures;
  }

  public long syncedMark() {
    return syncedMark;
  }

  /** A log's branches under checked heads, unsynced records included. Safe on any thread. */
  public List<Branch> written(long unit) {
    LogState log = logs.get(unit);
    return log == null ? List.of() : log.checked;
  }

  /** The size of a log's longest branch, unsynced and unchecked records included. */
  public long writtenSize(long unit) {
    LogState log = logs.get(unit);
    return log == null ? 0 : log.size;
  }

  /** The sum of every log's {@link #writtenSize}. */
  public long writtenRecords() {
    return writtenRecords;
  }

  /** Whether this very head is on the disk, where it stays if it is valid. */
  public boolean hasSyncedUnchecked(Head head) {
    LogState log = logs.get(head.unit());
    return log != null && log.tail.has(head, syncedMark);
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

  /** Why a run of the roster is not taken, or null. */
  @Nullable Outcome refusalOfRoster(Run run, JoinPoint splice) {
    return rosters.refusal(run, splice, roster());
  }

  /** Writes the part of a checked run that the log lacks. The log must have no tail. */
  void append(Run run, JoinPoint splice) {
    LogState log = stateOf(run.unit());
    if (!log.tail.isEmpty()) {
      throw new IllegalStateException("log " + run.unit() + " has runs that are not checked");
    }
    List<FieldRecord> records = run.records();
    List<FieldRecord> fresh =
        records.subList((int) (splice.position() - run.start()), records.size());
    if (run.unit() == UnitId.ROSTER) {
      List<FieldRecord> roster = rosters.after(splice, run);
      rosters.add(splice.after().root(), roster, run.head());
      if (release != ReleaseLevel.NEWEST) {
        reach(rosters.of(roster).release());
      }
    }
    replica.keepHead(
        replica.append(splice.base(), splice.position(), fresh, run.seal(), splice.after().root()));
    log.peaks = null;
    log.appended = true;
    log.grownSize = run.end();
    noteChecked(noteAppend(log));
    if (run.unit() == UnitId.ROSTER && fresh.stream().anyMatch(RosterChange.Erase::isIn)) {
      erasures = Erasures.onAny(written(UnitId.ROSTER).stream().map(rosters::of).toList());
    }
  }

  /** Writes a run with no check of its head, if it simply extends its log, and says whether. */
  boolean appendUnchecked(LogState log, Run run) {
    Head head = run.head();
    if (log.unit == UnitId.ROSTER
        || !log.appended
        || log.size != run.start()
        || log.newest.size() != 1
        || run.records().isEmpty()
        || run.end() != head.size()) {
      return false;
    }
    Branch base = log.newest.get(0);
    if (log.peaks == null) {
      log.peaks = new RunningPeaks(base.peaks());
    }
    log.peaks.append(run.records());
    if (!log.peaks.hasRoot(head.root())) {
      log.peaks = null;
      return false;
    }
    replica.append(base, run.start(), run.records(), run.seal(), head.root());
    if (log.tail.isEmpty()) {
      tails.add(log);
    }
    log.tail.add(head, noteAppend(log).mark);
    uncheckedRuns++;
    return true;
  }

  private Write noteAppend(LogState log) {
    follow(log);
    log.mark = replica.mark();
    Write write = new Write(log);
    unsynced.add(write);
    return write;
  }

  private void follow(LogState log) {
    log.newest = replica.branches(log.unit);
    long size = Branch.longest(log.newest);
    writtenRecords += size - log.size;
    log.size = size;
  }

  /** Null if nothing is known of that log. */
  @Nullable LogState find(long unit) {
    return logs.get(unit);
  }

  /** For a unit of some roster, since it is never forgotten. */
  LogState stateOf(long unit) {
    LogState log = logs.get(unit);
    if (log == null) {
      log = new LogState(unit);
      logs.put(unit, log);
    }
    return log;
  }

  LogState stateAt(int ordinal) {
    return onRoster.get(ordinal);
  }

  int uncheckedLogs() {
    return tails.size();
  }

  int uncheckedRuns() {
    return uncheckedRuns;
  }

  /** The last write of each log that has unchecked runs. */
  List<Write> newestUnchecked() {
    return tails.stream().map(Write::new).toList();
  }

  /** Takes a write that {@linkplain Write#isUnchecked was not}, and all before it, as checked. */
  void confirm(Write write) {
    dropHeads(write.log, write.mark);
    replica.keepHead(write.branches.getFirst());
    noteChecked(write);
  }

  /** Gives up all but the first runs of a log's tail. The last of those has passed its check. */
  void cutBack(LogState log, int keptRuns) {
    if (keptRuns == 0) {
      replica.rewind(log.checked.getFirst().seal());
      log.mark = log.tail.markAt(0) - 1;
    } else {
      replica.rewind(Seal.of(log.tail.headAt(keptRuns - 1, log.unit)));
      log.mark = log.tail.markAt(keptRuns - 1);
    }
    follow(log);
    log.peaks = null;
    dropHeads(log, Long.MAX_VALUE);
    unsynced.removeIf(write -> write.log.equals(log) && write.mark > log.mark);
    if (log.mark <= syncedMark) {
      setSynced(log, log.newest);
    }
    noteChecked(new Write(log));
  }

  private void dropHeads(LogState log, long mark) {
    uncheckedRuns -= log.tail.dropUpTo(mark);
    if (log.tail.isEmpty()) {
      tails.remove(log);
    }
  }

  private void noteChecked(Write write) {
    write.log.checked = write.branches;
    if (write.mark <= syncedMark) {
      setHeld(write.log, write.branches);
    } else {
      checkedUnsynced.add(write);
    }
  }

  /** Takes note of a sync, and says whether more is {@link #stored}. */
  public boolean synced(long mark) {
    syncedMark = Math.max(syncedMark, mark);
    boolean grown = false;
    while (!unsynced.isEmpty() && unsynced.element().mark <= mark) {
      Write write = unsynced.remove();
      setSynced(write.log, write.branches);
      grown = true;
    }
    while (!checkedUnsynced.isEmpty() && checkedUnsynced.element().mark <= mark) {
      Write write = checkedUnsynced.remove();
      setHeld(write.log, write.branches);
    }
    holdings();
    return grown;
  }

  /** The ordinals of the logs of which more may be signed for than at the last call. */
  public BitSet pollGrownLogs() {
    BitSet grown = grownLogs;
    grownLogs = new BitSet();
    return grown;
  }

  void mayHaveGrown(long unit) {
    grownLogs.set(UnitId.ordinal(unit));
  }

  void allMayHaveGrown() {
    grownLogs.set(0, onRoster.size());
  }

  private void setSynced(LogState log, List<Branch> branches) {
    log.synced = branches;
    if (log.ordinal >= 0) {
      storedChanged.set(log.ordinal);
      grownLogs.set(log.ordinal);
    }
  }

  private void setHeld(LogState log, List<Branch> branches) {
    log.held = branches;
    if (log.ordinal >= 0) {
      heldChanged.set(log.ordinal);
      grownLogs.set(log.ordinal);
    }
  }

  /** Cuts a unit's log back to before its damage. That log must be {@link #isSettled settled}. */
  public void forget(Damage damage) {
    replica.forget(damage);
    reload(damage.unit());
    rebuild();
  }

  /** Whether every write of a log is synced and checked. */
  public boolean isSettled(long unit) {
    LogState log = logs.get(unit);
    return log == null || (log.tail.isEmpty() && log.mark <= syncedMark);
  }

  private void reload(long unit) {
    LogState log = stateOf(unit);
    follow(log);
    log.checked = log.newest;
    log.synced = log.newest;
    log.held = log.newest;
    log.peaks = null;
    log.appended = false;
  }

  /** Every record of a branch. */
  public static List<FieldRecord> readAll(Branch branch) {
    List<FieldRecord> records = new ArrayList<>();
    while (records.size() < branch.size()) {
      records.addAll(branch.read(records.size(), branch.size(), Wire.MAX_RUN_BYTES));
    }
    return records;
  }

  private void dropOutgrownRosters() {
    Set<Hash> roots = new HashSet<>();
    heldRosters().forEach(branch -> roots.add(branch.root()));
    for (Write write : unsynced) {
      if (write.log.unit == UnitId.ROSTER) {
        write.branches.forEach(branch -> roots.add(branch.root()));
      }
    }
    rosters.keepOnly(roots);
  }

  private void rebuild() {
    holdings = rebuilt(roster(), holdings.version() + 1);
    stored = holdings;
  }

  private Holdings rebuilt(@Nullable Roster last, long version) {
    rosters.hold(heldRosters());
    StoredRosters.Listing listing = rosters.list();
    List<Roster> branches = listing.rosters();
    Roster chosen = Roster.choose(branches);
    Roster roster = chosen != null ? chosen : stayingOn(last, branches);
    replica.erase(Erasures.onAny(rosters.held()));
    dropOutgrownRosters();
    storedSeals.check(roster).forEach(this::reload);
    number(roster);
    List<List<Branch>> held =
        onRoster.stream().map(log -> log.ordinal == 0 ? listing.branches() : log.held).toList();
    long[] sizes = held.stream().mapToLong(Branch::longest).toArray();
    List<Integer> forked =
        IntStream.range(0, sizes.length).filter(i -> held.get(i).size() > 1).boxed().toList();
    return new Holdings(roster, branches, chosen == null, held, Sizes.of(sizes), forked, version)
        .withOusted(listing.ousted());
  }

  /**
   * Gives logs their ordinals on a roster, for which both snapshots begin again as what is held.
   */
  private void number(Roster roster) {
    rosterChanges++;
    onRoster.forEach(log -> log.ordinal = -1);
    onRoster =
        Stream.concat(Stream.of(UnitId.ROSTER), roster.units().stream().map(UnitInfo::id))
            .map(this::stateOf)
            .toList();
    heldChanged.clear();
    storedChanged.clear();
    allMayHaveGrown();
    for (int ordinal = 0; ordinal < onRoster.size(); ordinal++) {
      LogState log = onRoster.get(ordinal);
      log.ordinal = ordinal;
      storedChanged.set(ordinal, !log.synced.equals(log.held));
    }
  }

  /** While the authority has not chosen, keeps to the branch in force, so no unit drops out. */
  private static Roster stayingOn(@Nullable Roster last, List<Roster> branches) {
    return Collections.max(
        branches,
        Comparator.comparing((Roster branch) -> !branch.isAbandonedByAny(branches))
            .thenComparing(branch -> last != null && branch.hasPrefix(last.entry()))
            .thenComparingLong(Roster::size));
  }

  private List<Branch> heldRosters() {
    return stateOf(UnitId.ROSTER).held;
  }
}
