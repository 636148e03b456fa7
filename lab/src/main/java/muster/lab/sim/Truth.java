package muster.lab.sim;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import muster.proof.log.Entry;
import muster.proof.log.FieldRecord;
import muster.proof.log.Frontier;
import muster.proof.log.RecordId;
import muster.proof.log.UnitId;
import muster.proof.merge.Answer;
import muster.proof.merge.Merge;
import muster.proof.merge.Query;
import muster.proof.roster.Roster;
import muster.proof.tree.Peaks;
import org.jspecify.annotations.Nullable;

/** Every record that any unit has really written, on every branch. */
final class Truth {
  private record Written(@Nullable Entry before, FieldRecord record) {}

  private final Map<Entry, Written> written = new HashMap<>();
  private final Set<Long> copied = new HashSet<>();
  private final List<RecordId> ids = new ArrayList<>();

  void wrote(long unit, Peaks before, List<FieldRecord> records) {
    Peaks peaks = before;
    for (FieldRecord record : records) {
      Entry previous = peaks.size() == 0 ? null : Entry.of(unit, peaks);
      peaks = peaks.append(record.leafHash());
      written.put(Entry.of(unit, peaks), new Written(previous, record));
      ids.add(new RecordId(unit, peaks.size() - 1, peaks.root()));
    }
  }

  /** Notes that a unit has been restored or cloned, which is the only excuse for a fork. */
  void copied(long unit) {
    copied.add(unit);
  }

  boolean wasCopied(long unit) {
    return copied.contains(unit);
  }

  boolean knows(Entry entry) {
    return written.containsKey(entry);
  }

  List<RecordId> ids() {
    return ids;
  }

  /** An entry and all its prefixes, longest first. */
  List<Entry> prefixes(Entry entry) {
    List<Entry> prefixes = new ArrayList<>();
    for (Entry at = entry.size() == 0 ? null : entry; at != null; at = of(at).before()) {
      prefixes.add(at);
    }
    return prefixes;
  }

  List<FieldRecord> records(Entry entry) {
    return prefixes(entry).reversed().stream().map(at -> of(at).record()).toList();
  }

  /** The answer by the reference merge, from the records as they were written. */
  Answer answer(Query query, Frontier frontier, Roster roster) {
    Merge merge = new Merge(query, frontier, roster);
    for (Entry entry : frontier.entries()) {
      if (entry.unit() != UnitId.ROSTER) {
        records(entry).forEach(record -> merge.add(entry, record));
      }
    }
    return merge.finish();
  }

  private Written of(Entry entry) {
    Written known = written.get(entry);
    if (known == null) {
      throw new BrokenPromise("nobody wrote " + entry);
    }
    return known;
  }
}
