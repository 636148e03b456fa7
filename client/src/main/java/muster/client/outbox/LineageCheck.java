package muster.client.outbox;

import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import muster.client.outbox.Frame.Body;
import muster.client.outbox.Frame.Watermarks;
import muster.client.outbox.Segment.Place;
import muster.io.disk.Disk;
import muster.io.disk.SlotWiper;
import muster.proof.log.Entry;
import muster.proof.log.FieldRecord;
import muster.proof.log.RecordId;
import muster.proof.merge.Retries;
import muster.proof.roster.Erasures;
import muster.proof.tree.Peaks;
import muster.protocol.grant.LogPositions;
import muster.protocol.unit.UnitLog;
import org.jspecify.annotations.Nullable;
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
