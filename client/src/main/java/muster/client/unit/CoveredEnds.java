package muster.client.unit;

import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import muster.client.outbox.KeptRecords;
import muster.io.disk.Disk;
import muster.proof.log.Count;
import muster.proof.log.Entry;
import muster.proof.log.FieldRecord;
import muster.proof.log.RecordId;
import muster.proof.tree.Peaks;

/**
 * Has a count that covers replaced records cover their copies instead. It would otherwise be in
 * doubt at every hub that lacks the originals. Not thread-safe.
 */
final class CoveredEnds {
  /** The entries that queued counts cover, each with its form in the new log. */
  private final Map<Entry, Entry> ends = new HashMap<>();

  private Peaks newLog;

  /** For the copies that are to follow that log. */
  CoveredEnds(Disk outbox, Peaks before) throws IOException {
    newLog = before;
    KeptRecords.visit(
        outbox,
        before.size(),
        Long.MAX_VALUE,
        (record, _) -> {
          Count count = record.details().count();
          if (count != null) {
            count.covers().forEach(entry -> ends.put(entry, entry));
          }
        });
  }

  /** Takes each copy in turn, as it will otherwise be stored, with its original's id. */
  FieldRecord applyTo(FieldRecord copy, RecordId id) {
    if (ends.isEmpty()) {
      return copy;
    }
    FieldRecord stored = copy;
    Count count = copy.details().count();
    if (count != null) {
      List<Entry> covers = count.covers().stream().map(one -> ends.getOrDefault(one, one)).toList();
      stored =
          copy.with(
              copy.details()
                  .withCount(new Count(covers, count.names(), count.records(), count.checked())));
    }
    newLog = newLog.append(stored.leafHash());
    ends.replace(new Entry(id.unit(), id.position() + 1, id.root()), Entry.of(id.unit(), newLog));
    return stored;
  }
}
