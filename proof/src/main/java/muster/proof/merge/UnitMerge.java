package muster.proof.merge;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import muster.proof.log.Entry;
import muster.proof.log.FieldRecord;
import muster.proof.log.RecordId;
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
      @Nullable Report selected,
      List<Integer> branches) {}

  private final long unit;
  private final List<Entry> entries;
  private final @Nullable Revocation revocation;
  private final Rows rows;
  private final Map<Entry, Peaks> peaks = new HashMap<>();
  private final Set<Entry> includingCutOff = new HashSet<>();
  private final TreeMap<RecordId, Seen> undecided = new TreeMap<>();
  private final Set<String> requestIds = new HashSet<>();
  private final FirstUses firstUses = new FirstUses();

  UnitMerge(long unit, List<Entry> entries, @Nullable Revocation revocation, Rows rows) {
    this.unit = unit;
    this.entries = entries;
    this.revocation = revocation;
    this.rows = rows;
  }

  long unit() {
    return unit;
  }

  /** The entry's records so far. */
  Peaks given(Entry entry) {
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
    if (revocation != null) {
      long toCutOff = revocation.cutOff().size() - before.size();
      if (toCutOff > 0
          && toCutOff <= count
          && batch.after((int) toCutOff).root().equals(revocation.cutOff().root())) {
        includingCutOff.add(entry);
      }
    }
    batch.bearingOn(rows.keys(), count).forEach(i -> see(branch, batch.get(i), batch.after(i + 1)));
  }

  private void see(int branch, FieldRecord record, Peaks after) {
    boolean selected = rows.selects(unit, after.size() - 1, record);
    if (!selected && record.requestId().isEmpty() && record.supersedes().isEmpty()) {
      return;
    }
    RecordId id = new RecordId(unit, after.size() - 1, after.root());
    Report report = selected ? rows.report(id, record) : null;
    long digest = rows.listsClashes() && !record.requestId().isEmpty() ? Retries.digest(record) : 0;
    Seen seen =
        new Seen(id, record.requestId(), digest, record.supersedes(), report, new ArrayList<>(1));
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
    for (Seen seen : undecided.values()) {
      seen.branches().removeIf(branch -> seen.id().position() >= standing[branch]);
      Status status = statusOf(seen);
      if (status == Status.COUNTED) {
        rows.supersede(unit, seen.supersedes());
      }
      boolean clashes =
          status != Status.EXCLUDED
              && rows.listsClashes()
              && !seen.requestId().isEmpty()
              && firstUses.clashes(seen.requestId(), seen.digest(), seen.branches());
      if (seen.selected() != null) {
        rows.add(seen.selected().marked(status, false), seen.branches(), clashes);
      }
    }
    undecided.clear();
  }

  private Status statusOf(Seen seen) {
    if (seen.branches().isEmpty()) {
      return Status.EXCLUDED;
    }
    boolean first = seen.requestId().isEmpty() || requestIds.add(seen.requestId());
    return first ? Status.COUNTED : Status.REPEAT;
  }
}
