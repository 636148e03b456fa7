package muster.hub.index;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import muster.client.read.FeedCursor;
import muster.client.read.FeedCursor.Prefix;
import muster.proof.log.Entry;
import muster.proof.log.FieldRecord;
import muster.proof.log.Frontier;
import muster.proof.log.RecordId;
import muster.proof.log.UnitId;
import muster.proof.merge.Page;
import muster.proof.roster.Roster;
import muster.proof.roster.UnitInfo;
import muster.protocol.replica.Branch;
import muster.protocol.replica.DamagedException;
import muster.protocol.view.Holdings;
import org.jspecify.annotations.Nullable;

/**
 * Finds one page of the records that a frontier has beyond a cursor, by reading only those.
 *
 * <p>A hub that lacks a prefix of the cursor cannot tell where its own branch parts from it. It
 * holds that log back until the prefix arrives, since a guess could repeat records or skip them.
 */
public final class ChangeScan {
  /**
   * A page ends once it has read this much, wanted or not, so that none keeps its turn for long.
   */
  private static final int MAX_READ_RECORDS = 50_000;

  private static final int MAX_READ_BYTES = 32 << 20;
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

  private final Holdings held;
  private final FeedCursor cursor;
  private final List<List<Prefix>> logs;
  private final Predicate<FieldRecord> wanted;
  private final int limit;
  private final List<HeldRecord> records = new ArrayList<>();
  private final Map<Long, Long> heldBack = new LinkedHashMap<>();
  private long pageBytes;
  private long readRecords;
  private long readBytes;
  private boolean more;
  private boolean readAgain;

  public ChangeScan(Holdings held, FeedCursor cursor, Predicate<FieldRecord> wanted, int limit) {
    this.held = held;
    this.cursor = cursor;
    this.logs = new ArrayList<>(cursor.logs());
    this.wanted = wanted;
    this.limit = limit;
  }

  /**
   * The holdings must include the frontier. The logs of other units are passed without being read.
   */
  public Found upTo(Frontier frontier, Roster roster, LongPredicate wantedUnits) {
    int units = roster.units().size();
    while (logs.size() <= units) {
      logs.add(List.of());
    }
    boolean atStart = logs.getFirst().isEmpty();
    List<Entry> rosters = frontier.entriesOf(UnitId.ROSTER);
    long passedRoster = logs.getFirst().stream().mapToLong(Prefix::size).max().orElse(0);
    if (rosters.stream().mapToLong(Entry::size).max().orElse(passedRoster) < passedRoster) {
      heldBack.put(UnitId.ROSTER, passedRoster);
    } else {
      readAgain = advance(0, rosters, false) && !atStart;
    }
    if (!heldBack.isEmpty()) {
      // The follower knows of a roster that may exclude what this one would list as counted.
      return new Found(records, cursor, false, false, heldBack);
    }
    int ordinal = cursor.nextOrdinal();
    for (int visited = 0; visited < units && !more; visited++, ordinal++) {
      ordinal = ordinal < 1 || ordinal > units ? 1 : ordinal;
      UnitInfo info = roster.units().get(ordinal - 1);
      long unit = info.id();
      more = full() && isAhead(ordinal, frontier.entriesOf(unit));
      if (more) {
        break;
      }
      boolean passedSome = !logs.get(ordinal).isEmpty();
      boolean moved = advance(ordinal, frontier.entriesOf(unit), wantedUnits.test(unit));
      // What a cut-off excludes depends on which of the unit's branches have come.
      readAgain |= moved && passedSome && info.revoked() && !atStart;
    }
    return new Found(
        records,
        new FeedCursor(cursor.cluster(), more ? ordinal : 1, logs),
        more,
        readAgain,
        heldBack);
  }

  private boolean isAhead(int ordinal, List<Entry> entries) {
    return entries.stream().anyMatch(entry -> isNew(ordinal, entry));
  }

  private boolean isNew(int ordinal, Entry entry) {
    return entry.size() > 0 && !logs.get(ordinal).contains(Prefix.of(entry.size(), entry.root()));
  }

  /** Returns whether the cursor moved in this log. */
  private boolean advance(int ordinal, List<Entry> entries, boolean read) {
    if (!isAhead(ordinal, entries)) {
      return false;
    }
    long unit = entries.getFirst().unit();
    List<Passed> passed = find(logs.get(ordinal), held.branches(unit));
    if (passed == null) {
      if (read || ordinal == 0) {
        heldBack.put(unit, logs.get(ordinal).stream().mapToLong(Prefix::size).max().orElseThrow());
      }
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

  private boolean advanceTo(Entry entry, List<Passed> passed, boolean read) {
    Branch branch = held.branchWith(entry);
    if (branch == null) {
      throw new DamagedException("the hub no longer holds " + entry);
    }
    long from = 0;
    for (Passed other : passed) {
      from =
          Math.max(
              from,
              branch.sharedSize(other.branch(), Math.min(entry.size(), other.prefix().size())));
    }
    long to = read ? read(branch, from, entry.size(), passedSize(passed)) : entry.size();
    if (to > from) {
      passed.removeIf(other -> other.prefix().size() <= to && isOn(other.prefix(), branch));
      passed.add(
          new Passed(branch, Prefix.of(to, to == entry.size() ? entry.root() : branch.rootAt(to))));
    }
    return to > from;
  }

  private static long passedSize(List<Passed> passed) {
    return passed.stream().mapToLong(other -> other.prefix().size()).max().orElse(0);
  }

  /** Returns the position that it got to. Some branch has been passed up to {@code passedSize}. */
  private long read(Branch branch, long from, long to, long passedSize) {
    Iterator<FieldRecord> batch = Collections.emptyIterator();
    long position = from;
    for (; position < to && !full(); position++) {
      if (!batch.hasNext()) {
        batch = branch.read(position, to, BATCH_BYTES).iterator();
      }
      FieldRecord record = batch.next();
      readRecords++;
      readBytes += record.encodedSize();
      if (wanted.test(record)) {
        records.add(
            new HeldRecord(
                new RecordId(branch.unit(), position, branch.rootAt(position + 1)), record));
        pageBytes += record.encodedSize();
      } else if (!readAgain) {
        readAgain = record.supersedes().stream().anyMatch(this::isWanted);
      }
      // Of two records with one request id the lower counts, so this may displace a listed one.
      readAgain |= position < passedSize && !record.requestId().isEmpty();
    }
    more |= position < to;
    return position;
  }

  /** A record that the hub has yet to get will be listed as superseded when it comes. */
  private boolean isWanted(RecordId id) {
    Branch branch = held.branchWith(new Entry(id.unit(), id.position() + 1, id.root()));
    readRecords++;
    return branch != null
        && wanted.test(branch.read(id.position(), id.position() + 1, 1).getFirst());
  }

  private boolean full() {
    return records.size() >= limit
        || pageBytes >= Page.FULL_BYTES
        || readRecords >= MAX_READ_RECORDS
        || readBytes >= MAX_READ_BYTES;
  }

  /**
   * Null unless the hub has them all. None is a prefix of another, so each needs a branch of its
   * own.
   */
  private static @Nullable List<Passed> find(List<Prefix> prefixes, List<Branch> branches) {
    List<Branch> unused = new ArrayList<>(branches);
    List<Passed> passed = new ArrayList<>();
    for (Prefix prefix : prefixes) {
      Optional<Branch> found = unused.stream().filter(branch -> isOn(prefix, branch)).findFirst();
      if (found.isEmpty()) {
        return null;
      }
      unused.remove(found.get());
      passed.add(new Passed(found.get(), prefix));
    }
    return passed;
  }

  private static boolean isOn(Prefix prefix, Branch branch) {
    return prefix.size() <= branch.size()
        && prefix.equals(Prefix.of(prefix.size(), branch.rootAt(prefix.size())));
  }
}
