package muster.proof.merge;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import muster.proof.crypto.Hash;
import muster.proof.log.Entry;
import muster.proof.log.FieldRecord;
import muster.proof.log.RecordId;
import muster.proof.merge.FirstUses.FirstUse;
import muster.proof.merge.Report.Status;
import muster.proof.tree.Peaks;
import org.jspecify.annotations.Nullable;

/** Decides which records of one unit count, and passes them on in id order. */
final class UnitMerge {
  /** A record that could bear on the answer, with the indexes of the entries that include it. */
  private record Seen(
      RecordId id,
      String requestId,
      long digest,
      List<RecordId> supersedes,
      @Nullable RecordId original,
      @Nullable Report selected,
      @Nullable BatchStart start,
      @Nullable String oldTakeId,
      List<Integer> branches) {}

  private final long unit;
  private final List<Entry> entries;
  private final @Nullable Revocation revocation;
  private final List<Rows> pages;
  private final Consumer<Carry> carried;

  /** The pages select the same records, so any one can speak for all. */
  private final Rows rows;

  private final Map<Entry, Peaks> peaks = new HashMap<>();
  private final Set<Entry> includingCutOff = new HashSet<>();
  private final TreeMap<RecordId, Seen> undecided = new TreeMap<>();
  private final Map<Entry, FirstUses> firstUses = new HashMap<>();
  private final Map<Entry, OldTakes> oldTakes = new HashMap<>();
  private final Map<Entry, Carry> carries = new HashMap<>();

  UnitMerge(
      long unit,
      List<Entry> entries,
      @Nullable Revocation revocation,
      List<Rows> pages,
      Consumer<Carry> carried) {
    this.carried = carried;
    this.unit = unit;
    this.entries = entries;
    this.revocation = revocation;
    this.pages = pages;
    this.rows = pages.getFirst();
  }

  long unit() {
    return unit;
  }

  /** The entry's next record, as a batch. */
  RecordBatch batchOf(Entry entry, FieldRecord record) {
    return new RecordBatch(
        given(entry), List.of(record), firstUses.computeIfAbsent(entry, _ -> new FirstUses()));
  }

  /** The entry's records so far. */
  private Peaks given(Entry entry) {
    return peaks.getOrDefault(entry, Peaks.EMPTY);
  }

  void add(Entry entry, RecordBatch batch, int count) {
    int branch = entries.indexOf(entry);
    Peaks before = given(entry);
    if (branch < 0 || before.size() + count > entry.size() || !before.equals(batch.after(0))) {
      throw new IllegalArgumentException(
          "a record is beyond the frontier, or out of place, in " + entry);
    }
    peaks.put(entry, batch.after(count));
    firstUses.put(entry, batch.firstUses());
    for (int i = 1; i <= count && entries.size() > 1 && rows.needsForks(); i++) {
      batch.firstUses().noteRoot(batch.after(i));
    }
    if (revocation != null) {
      long toCutOff = revocation.cutOff().size() - before.size();
      if (toCutOff > 0
          && toCutOff <= count
          && batch.after((int) toCutOff).root().equals(revocation.cutOff().root())) {
        includingCutOff.add(entry);
      }
    }
    Carry carry = before.size() == 0 && count > 0 ? Carry.of(batch.get(0)) : null;
    if (carry != null) {
      carries.put(entry, carry);
    }
    Map<Integer, String> takes = rows.needsOldTakes() ? oldTakesIn(entry, batch, count) : Map.of();
    batch
        .bearingOn(rows.keys(), rows.rules(), count)
        .forEach(i -> see(branch, batch.get(i), batch.after(i + 1), takes.get(i)));
  }

  /** What {@link OldTakes#next} gives, by index. */
  private Map<Integer, String> oldTakesIn(Entry entry, RecordBatch batch, int count) {
    OldTakes takes = oldTakes.computeIfAbsent(entry, _ -> new OldTakes());
    Map<Integer, String> found = new HashMap<>();
    for (int i = 0; i < count; i++) {
      String takeId = takes.next(batch.get(i));
      if (takeId != null) {
        found.put(i, takeId);
      }
    }
    return found;
  }

  private void see(int branch, FieldRecord record, Peaks after, @Nullable String oldTakeId) {
    boolean selected = rows.selects(unit, after.size() - 1, record, oldTakeId);
    RecordId original = Restatement.originalOf(record);
    if (!selected && record.supersedes().isEmpty() && original == null) {
      return;
    }
    RecordId id = new RecordId(unit, after.size() - 1, after.root());
    Report report = selected ? rows.report(id, record) : null;
    long digest = rows.listsClashes() && !record.requestId().isEmpty() ? Retries.digest(record) : 0;
    BatchStart start = null;
    if (selected && rows.listsClashes()) {
      start =
          oldTakeId == null
              ? BatchStart.of(unit, id.position(), record)
              : BatchStart.of(unit, id.position(), record, BatchName.OLD_TAKES);
    }
    Seen seen =
        new Seen(
            id,
            record.requestId(),
            digest,
            record.supersedes(),
            original,
            report,
            start,
            oldTakeId,
            new ArrayList<>(1));
    undecided.computeIfAbsent(id, _ -> seen).branches().add(branch);
    if (revocation == null && entries.size() == 1) {
      // Nothing that comes later can change what a lone, unrevoked branch has counted so far.
      decide();
    }
  }

  void finish() {
    for (Entry entry : entries) {
      Peaks held = given(entry);
      if (held.size() != entry.size() || !held.root().equals(entry.root())) {
        throw new IllegalArgumentException("the records do not hash to " + entry);
      }
    }
    decide();
  }

  private void decide() {
    long[] standing = Revocation.standingSizes(entries, revocation, includingCutOff::contains);
    boolean suspect = revocation != null && includingCutOff.isEmpty();
    boolean forked = Arrays.stream(standing).filter(size -> size > 0).count() > 1;
    Fork fork = forked && rows.needsForks() ? forkOf(standing) : null;
    noteCarry(standing);
    for (Seen seen : undecided.values()) {
      seen.branches().removeIf(branch -> seen.id().position() >= standing[branch]);
      Status status = statusOf(seen, standing);
      if (status == Status.COUNTED) {
        rows.supersede(unit, seen.selected() != null, suspect, seen.supersedes());
      }
      if (seen.original() != null) {
        rows.restate(seen.id(), seen.original());
      }
      if (seen.selected() != null) {
        boolean repeat = status == Status.REPEAT;
        Selected record =
            new Selected(
                seen.selected().marked(status, false),
                seen.branches(),
                fork,
                !carries.isEmpty()
                    && seen.branches().stream().map(entries::get).anyMatch(carries::containsKey),
                repeat && rows.listsClashes() && clashes(seen, standing),
                repeat && firstOwnUse(seen, standing).position() == seen.id().position(),
                seen.start(),
                seen.oldTakeId());
        pages.forEach(page -> page.add(record));
      }
    }
    undecided.clear();
  }

  private Fork forkOf(long[] standing) {
    List<List<Hash>> roots =
        entries.stream()
            .map(entry -> firstUses.getOrDefault(entry, new FirstUses()).roots())
            .toList();
    return entry ->
        IntStream.range(0, standing.length)
            .filter(branch -> entry.size() <= standing[branch])
            .filter(branch -> roots.get(branch).get((int) entry.size() - 1).equals(entry.root()))
            .boxed()
            .toList();
  }

  private void noteCarry(long[] standing) {
    if (carries.isEmpty()) {
      return;
    }
    Carry carry =
        Carry.longest(
            IntStream.range(0, standing.length)
                .filter(branch -> standing[branch] > 0)
                .mapToObj(branch -> carries.get(entries.get(branch))));
    if (carry != null) {
      carried.accept(carry);
    }
  }

  private Status statusOf(Seen seen, long[] standing) {
    if (seen.branches().isEmpty()) {
      return Status.EXCLUDED;
    }
    boolean first = seen.requestId().isEmpty() || lowerUses(seen, standing).findAny().isEmpty();
    return first ? Status.COUNTED : Status.REPEAT;
  }

  /**
   * Whether a repeat loses its request id to a different record. It is compared with the id's first
   * use on its own branch or, if it is that, with the lower first uses on other branches.
   */
  private boolean clashes(Seen seen, long[] standing) {
    FirstUse own = firstOwnUse(seen, standing);
    return (own.position() < seen.id().position() ? Stream.of(own) : lowerUses(seen, standing))
        .anyMatch(use -> use.digest() != seen.digest());
  }

  private FirstUse firstOwnUse(Seen seen, long[] standing) {
    return Objects.requireNonNull(firstUse(seen, seen.branches().getFirst(), standing));
  }

  /** Each branch's first use of the record's request id, if it stands and has a lower id. */
  private Stream<FirstUse> lowerUses(Seen seen, long[] standing) {
    return IntStream.range(0, entries.size())
        .mapToObj(branch -> firstUse(seen, branch, standing))
        .filter(use -> use != null && use.idIn(unit).compareTo(seen.id()) < 0);
  }

  private @Nullable FirstUse firstUse(Seen seen, int branch, long[] standing) {
    FirstUses uses = firstUses.get(entries.get(branch));
    return uses == null ? null : uses.of(seen.requestId(), standing[branch]);
  }
}
