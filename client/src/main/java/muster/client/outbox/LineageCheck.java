package muster.client.outbox;

import java.io.IOException;
import muster.io.disk.Disk;
import muster.proof.log.Entry;
import muster.proof.log.RecordId;
import muster.proof.tree.Peaks;
import muster.protocol.unit.UnitLog.Stretch;

/** Finds where an entry lies against the queued log. */
final class LineageCheck {
  private LineageCheck() {}

  static Lineage of(Entry entry, Disk disk, long unit, StoredLog log) throws IOException {
    if (entry.unit() != unit) {
      return Lineage.OFF_LOG;
    }
    if (entry.size() > log.queued().size()) {
      return Lineage.BEYOND_END;
    }
    Peaks own = entry.size() == 0 ? Peaks.EMPTY : log.peaksAt(entry.size());
    if (own == null) {
      log.requireUsable();
      return Lineage.NOT_KEPT;
    }
    if (own.root().equals(entry.root())) {
      return Lineage.ON_LOG;
    }
    if (entry.size() == 0) {
      return Lineage.OFF_LOG;
    }
    Stretch last = log.stretch(entry.size() - 1, entry.size(), 1);
    RecordId origin =
        ReplacedIds.read(disk).current(new RecordId(unit, entry.size() - 1, entry.root()));
    return last != null
            && last.records().stream().anyMatch(one -> origin.equals(one.details().origin()))
        ? Lineage.ON_LOG
        : Lineage.OFF_LOG;
  }
}
