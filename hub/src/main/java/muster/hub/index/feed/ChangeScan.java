package muster.hub.index.feed;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiPredicate;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import muster.client.read.FeedCursor;
import muster.client.read.FeedCursor.Prefix;
import muster.hub.index.format.HeldRecord;
import muster.hub.index.judge.CoveredEntries.Growth;
import muster.proof.crypto.Hash;
import muster.proof.log.Entry;
import muster.proof.log.FieldRecord;
import muster.proof.log.Frontier;
import muster.proof.log.Op;
import muster.proof.log.RecordId;
import muster.proof.log.UnitId;
import muster.proof.merge.Page;
import muster.proof.roster.Grants;
import muster.proof.roster.Roster;
import muster.proof.roster.UnitInfo;
import muster.protocol.replica.Branch;
import muster.protocol.replica.DamagedException;
import muster.protocol.view.Holdings;
import org.jspecify.annotations.Nullable;

/**
 * Finds one page of the records that a frontier has beyond a cursor, by reading only those that
 * bear on what the follower wants. It passes the others by their {@link Outlines}.
 *
 * <p>A frontier that lacks a prefix of the cursor cannot tell where its own branch parts from it.
 * It holds that log back until the prefix arrives, since a guess could repeat records or skip them.
 */
public final class ChangeScan {
  /**
   * A page ends once it has read this much, wanted or not, so that none keeps its turn for long.
   */
  private static final int MAX_READ_RECORDS = 50_000;

  private static final int MAX_READ_BYTES = 32 << 20;
  private static final int MAX_PASSED_RECORDS = 1_000_000;

  private static final int BATCH_BYTES = 256 << 10;

  /** A prefix of the cursor, on a branch that has it. */
  private record Passed(Branch branch, Prefix prefix) {}

  /**
   * One page.
   *
   * @param readAgain whether records that earlier pages listed may have stopped counting
   * @param heldBack for each log that was passed over, its unit and the size that the cursor has
   */
  public record Found(
      List<HeldRecord> records,
      FeedCursor next,
      boolean more,
      boolean readAgain,
      Map<Long, Long> heldBack) {}

  /**
   * What the records of a page cannot show.
   *
   * @param anyHasRivals whether one of these request ids is also used on another branch
   * @param changesEarlier whether one of these records counts in another's place, or is counted and
   *     adds nothing
   * @param anyIsMarkedByOthers whether the state of one of these records may rest on another record
   * @param completesCover whether a count of a wanted sum covers an entry that ends in one of these
   * @param wasNeverSaved whether a unit's log of this size, which the frontier lacks, would have
   *     come by now if it had been saved
   */
  public record Lookback(
      Predicate<List<UnitsId>> anyHasRivals,
      Predicate<List<HeldRecord>> changesEarlier,
      Predicate<List<HeldRecord>> anyIsMarkedByOthers,
      Predicate<List<Growth>> completesCover,
      BiPredicate<Long, Long> wasNeverSaved) {}

  /** A request id of one unit. */
  public record UnitsId(long unit, String requestId) {}

  private final Holdings held;
  private final FeedCursor cursor;
  private final List<List<Prefix>> logs;
  private final Outlines outlines;
  private final Interest interest;
  private final LongPredicate wantedUnits;
  private final int limit;
  private final List<HeldRecord> records = new ArrayList<>();

  /** Of units that are not wanted, those that may count in place of a record that is. */
  private final List<HeldRecord> rivals = new ArrayList<>();

  /** Those that were read below the end of a branch that the cursor has passed. */
  private final List<UnitsId> lowIds = new ArrayList<>();

  private final List<Growth> growths = new ArrayList<>();
  private final Map<Long, Long> heldBack = new LinkedHashMap<>();
  private long pageBytes;
  private long passedRecords;
  private long readRecords;
  private long readBytes;
  private boolean more;
  private boolean readAgain;

  public ChangeScan(
      Holdings held, Outlines outlines, FeedCursor cursor, Interest interest, int limit) {
    this.outlines = outlines;
    this.interest = interest;
    this.wantedUnits = interest.units();
    this.held = held;
    this.cursor = cursor;
    this.logs = new ArrayList<>(cursor.logs());
    this.limit = limit;
  }

  /** The holdings must include the frontier. */
  public Found upTo(Frontier frontier, Roster roster, Lookback lookback) {
    List<UnitInfo> units = roster.units();
    while (logs.size() <= units.size()) {
      logs.add(List.of());
    }
    boolean atStart = logs.getFirst().isEmpty();
    readAgain = advance(0, frontier.entriesOf(UnitId.ROSTER), false) && !atStart;
    if (!heldBack.isEmpty()) {
      // The follower knows of a roster that may exclude what this one would list as counted.
      return new Found(records, cursor, false, hasPassedUnsaved(lookback), heldBack);
    }
    skipOthersUntilSomeIsListed(frontier, units);
    int ordinal = cursor.nextOrdinal();
    for (int visited = 0; visited < units.size() && !more; visited++, ordinal++) {
      ordinal = ordinal < 1 || ordinal > units.size() ? 1 : ordinal;
      UnitInfo unit = units.get(ordinal - 1);
      List<Entry> entries = frontier.entriesOf(unit.id());
      more = full() && !isAt(ordinal, entries);
      if (more) {
        break;
      }
      int branches = logs.get(ordinal).size();
      if (advance(ordinal, entries, true)) {
        // A fork can make an earlier report a candidate again.
        boolean newBranch = !atStart && logs.get(ordinal).size() > Math.max(1, branches);
        // What a cut-off excludes depends on which of the unit's branches have come.
        boolean cutOffMayTell = unit.revoked() && branches > 0;
        // What was listed is marked by records that the cursor has yet to pass, and may never.
        boolean markedAhead = more && (unit.revoked() || entries.size() > 1);
        readAgain |= newBranch || cutOffMayTell || markedAhead;
      }
    }
    readAgain |=
        !atStart && growths.stream().anyMatch(grown -> meetsGrantsEnd(grown, frontier, roster));
    // The follower may have passed what supersedes, repeats or copies a listed record.
    readAgain |=
        records.stream().anyMatch(listed -> keepsItsMark(listed.record()))
            && units.stream().anyMatch(unit -> lacksPassed(frontier, unit.id()));
    // Of two records with one id the lower counts, so each displaces any listed use of it.
    readAgain = readAgain || lookback.anyHasRivals().test(lowIds) || hasPassedUnsaved(lookback);
    // A page that stops short is marked by records that the cursor may never pass.
    readAgain = readAgain || (more && lookback.anyIsMarkedByOthers().test(records));
    rivals.addAll(records);
    readAgain = readAgain || lookback.changesEarlier().test(rivals);
    // A count that the follower has, and this hub lacks, can only be looked up once it has come.
    boolean unchecked =
        (cursor.unchecked() || !growths.isEmpty())
            && (!heldBack.isEmpty()
                || (more && units.stream().anyMatch(unit -> isBehind(frontier, unit.id()))));
    if (cursor.unchecked() && !unchecked) {
      growths.add(Growth.ANY);
    }
    readAgain = readAgain || lookback.completesCover().test(growths);
    FeedCursor next = new FeedCursor(cursor.cluster(), more ? ordinal : 1, logs, unchecked);
    return new Found(
        records,
        more || !heldBack.isEmpty() ? next : next.salted(roster.cluster(), frontier),
        more,
        readAgain,
        heldBack);
  }

  /**
   * Whether a follower keeps this record as it is marked, though another unit's record can change
   * that mark.
   */
  private static boolean keepsItsMark(FieldRecord record) {
    return record.op() == Op.LOG || record.op() == Op.ADD;
  }

  /** The cut-off of an ended grant decides which branches it covers, and ends a doubt. */
  private static boolean meetsGrantsEnd(Growth grown, Frontier frontier, Roster roster) {
    Grants grants = roster.grants(grown.unit());
    return grants != null
        && (grown.from() > 0 || frontier.entriesOf(grown.unit()).size() > 1)
        && grants.hasCutOffBetween(grown.from(), grown.to());
  }

  /** Such records may never come, and the follower has counted them. Each log is asked about. */
  private boolean hasPassedUnsaved(Lookback lookback) {
    boolean unsaved = false;
    for (Map.Entry<Long, Long> log : heldBack.entrySet()) {
      unsaved |= lookback.wasNeverSaved().test(log.getKey(), log.getValue());
    }
    return unsaved;
  }

  /** Other units' records matter only in that they may supersede some that were listed. */
  private void skipOthersUntilSomeIsListed(Frontier frontier, List<UnitInfo> units) {
    if (units.stream()
        .noneMatch(unit ->
            wantedUnits.test(unit.id()) && !logs.get(UnitId.ordinal(unit.id())).isEmpty())) {
      units.stream()
          .map(UnitInfo::id)
          .filter(id -> !wantedUnits.test(id))
          .forEach(id -> advance(UnitId.ordinal(id), frontier.entriesOf(id), false));
    }
  }

  /** Sizes tell for one branch, since passing a second has the follower read again anyway. */
  private boolean isBehind(Frontier frontier, long unit) {
    List<Prefix> passed = logs.get(UnitId.ordinal(unit));
    List<Entry> entries = frontier.entriesOf(unit);
    return (passed.size() == 1 && entries.size() == 1)
        ? passed.getFirst().size() > entries.getFirst().size()
        : lacksPassed(frontier, unit);
  }

  private boolean lacksPassed(Frontier frontier, long unit) {
    int ordinal = UnitId.ordinal(unit);
    List<Entry> entries = frontier.entriesOf(unit);
    return !isAt(ordinal, entries) && find(logs.get(ordinal), entries) == null;
  }

  /** Whether the cursor has passed exactly these entries. */
  private boolean isAt(int ordinal, List<Entry> entries) {
    return logs.get(ordinal).size() == entries.stream().filter(entry -> entry.size() > 0).count()
        && entries.stream().noneMatch(entry -> isNew(ordinal, entry));
  }

  private boolean isNew(int ordinal, Entry entry) {
    return entry.size() > 0 && !logs.get(ordinal).contains(prefix(entry.size(), entry.root()));
  }

  /** Returns whether the cursor moved in this log. */
  private boolean advance(int ordinal, List<Entry> entries, boolean read) {
    if (isAt(ordinal, entries)) {
      return false;
    }
    List<Passed> passed = find(logs.get(ordinal), entries);
    if (passed == null) {
      heldBack.put(
          entries.getFirst().unit(),
          logs.get(ordinal).stream().mapToLong(Prefix::size).max().orElseThrow());
      return false;
    }
    boolean moved = false;
    for (Entry entry : entries) {
      if (isNew(ordinal, entry) && !more) {
        moved |= advanceTo(entry, passed, read);
      }
    }
    logs.set(ordinal, passed.stream().map(Passed::prefix).toList());
    return moved;
  }

  private Branch branchWith(Entry entry) {
    Branch branch = held.branchWith(entry);
    if (branch == null) {
      throw new DamagedException("the hub no longer holds " + entry);
    }
    return branch;
  }

  private boolean advanceTo(Entry entry, List<Passed> passed, boolean read) {
    Branch branch = branchWith(entry);
    long from = 0;
    for (Passed other : passed) {
      from =
          Math.max(
              from,
              branch.sharedSize(other.branch(), Math.min(entry.size(), other.prefix().size())));
    }
    long to = read ? read(branch, from, entry.size(), passedSize(passed)) : entry.size();
    if (to > from && read) {
      growths.add(new Growth(entry.unit(), from, to));
    }
    if (to > from) {
      passed.removeIf(other -> other.prefix().size() <= to && isOn(other.prefix(), branch));
      passed.add(
          new Passed(branch, prefix(to, to == entry.size() ? entry.root() : branch.rootAt(to))));
    }
    return to > from;
  }

  private static long passedSize(List<Passed> passed) {
    return passed.stream().mapToLong(other -> other.prefix().size()).max().orElse(0);
  }

  /** Returns the position that it got to. Some branch has been passed up to {@code passedSize}. */
  private long read(Branch branch, long from, long to, long passedSize) {
    long position = take(branch, from, Math.clamp(passedSize, from, to), passedSize);
    Outlines.Log log = outlines.of(branch);
    boolean unitIsWanted = wantedUnits.test(branch.unit());
    while (position < to && !full()) {
      Outline outline = log.at(branch, position, to, held, this::count);
      long start = position;
      long end = Math.min(to, outline.to);
      BitSet wanted = outline.readBy(interest, unitIsWanted, start);
      // Each outline is used once it is made, or a page that it filled would get nowhere.
      do {
        int first = wanted.nextSetBit((int) (position - start));
        position =
            first < 0 || start + first >= end
                ? end
                : take(branch, start + first, Math.min(end, start + wanted.nextClearBit(first)), 0);
      } while (position < end && !isPageFull());
      passedRecords += position - start;
    }
    more |= position < to;
    return position;
  }

  /** Reads a range for as long as the page has room, and returns the position that it got to. */
  private long take(Branch branch, long from, long to, long passedSize) {
    Iterator<FieldRecord> batch = Collections.emptyIterator();
    long position = from;
    for (; position < to && !(position < passedSize ? full() : isPageFull()); position++) {
      if (!batch.hasNext()) {
        batch = branch.read(position, to, BATCH_BYTES).iterator();
      }
      FieldRecord record = batch.next();
      count(record);
      consider(record, branch, position);
      if (position < passedSize && !record.requestId().isEmpty()) {
        lowIds.add(new UnitsId(branch.unit(), record.requestId()));
      }
    }
    return position;
  }

  private void count(FieldRecord record) {
    readRecords++;
    readBytes += record.encodedSize();
  }

  private void consider(FieldRecord record, Branch branch, long position) {
    boolean matches = interest.matches(record);
    boolean listed = matches && wantedUnits.test(branch.unit());
    if (listed || (matches && !isPlain(record))) {
      RecordId id = new RecordId(branch.unit(), position, branch.rootAt(position + 1));
      (listed ? records : rivals).add(new HeldRecord(id, record));
      pageBytes += record.encodedSize();
    }
    readAgain =
        readAgain
            || (revises(record) && interest.isTouchedBy(record))
            || record.supersedes().stream().anyMatch(id -> isWithdrawn(id, record, listed));
  }

  /** Whether a record bears on no other, but by superseding it or by its request id. */
  static boolean isPlain(FieldRecord record) {
    return !revises(record) && record.details().name().isEmpty();
  }

  private static boolean revises(FieldRecord record) {
    return record.op() == Op.COUNT || record.op() == Op.SHEET || record.details().origin() != null;
  }

  /**
   * Whether superseding a record changes what the follower shows, unnoticed. It does notice when a
   * listed record supersedes a plain report, and then queries that key.
   */
  private boolean isWithdrawn(RecordId id, FieldRecord by, boolean isListed) {
    int ordinal = held.ordinalOf(id.unit());
    if (ordinal <= 0) {
      return false;
    }
    FieldRecord target = Outlines.find(held, id);
    boolean unnoticed = !isListed && wantedUnits.test(id.unit());
    if (target == null) {
      // A copy of it may have been listed.
      return (unnoticed && mayHavePassed(ordinal, id)) || interest.kinds().test(by.kind());
    }
    count(target);
    boolean leavesSum = target.op() == Op.ADD && by.op() == Op.ADD && by.version() > 1;
    boolean mayHaveCopy = held.roster().units().get(ordinal - 1).revoked();
    return interest.isTouchedBy(target)
        && (unnoticed || leavesSum || mayHaveCopy || !isPlain(target));
  }

  /**
   * A record that this hub lacks may have been listed by another, if the cursor is past its place
   * on a branch that this hub lacks too.
   */
  private boolean mayHavePassed(int ordinal, RecordId id) {
    return ordinal < logs.size()
        && logs.get(ordinal).stream()
            .filter(prefix -> prefix.size() > id.position())
            .anyMatch(
                prefix -> held.branchesAt(ordinal).stream().noneMatch(own -> isOn(prefix, own)));
  }

  private boolean isPageFull() {
    return records.size() >= limit || pageBytes >= Page.FULL_BYTES;
  }

  private boolean full() {
    return isPageFull()
        || passedRecords >= MAX_PASSED_RECORDS
        || readRecords >= MAX_READ_RECORDS
        || readBytes >= MAX_READ_BYTES;
  }

  /**
   * Null unless the entries include them all. None is a prefix of another, so each needs an entry
   * of its own.
   */
  private @Nullable List<Passed> find(List<Prefix> prefixes, List<Entry> entries) {
    List<Entry> unused = new ArrayList<>(entries);
    List<Passed> passed = new ArrayList<>();
    for (Prefix prefix : prefixes) {
      Optional<Entry> found =
          unused.stream()
              .filter(entry -> prefix.size() <= entry.size() && isOn(prefix, branchWith(entry)))
              .findFirst();
      if (found.isEmpty()) {
        return null;
      }
      unused.remove(found.get());
      passed.add(new Passed(branchWith(found.get()), prefix));
    }
    return passed;
  }

  private Prefix prefix(long size, Hash root) {
    return cursor.prefix(held.roster().cluster(), size, root);
  }

  private boolean isOn(Prefix prefix, Branch branch) {
    return prefix.size() <= branch.size()
        && prefix.equals(prefix(prefix.size(), branch.rootAt(prefix.size())));
  }
}
