package muster.depot.mirror;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import muster.api.mirror.MirrorScope;
import muster.client.outbox.KeptLog;
import muster.proof.log.Entry;
import muster.proof.log.FieldRecord;
import muster.proof.log.RecordId;
import muster.proof.merge.Report;
import muster.proof.tree.Peaks;
import org.jspecify.annotations.Nullable;

/**
 * The unit's own records that an edition does not include, and that may bear on its scope. It reads
 * each record once.
 */
final class UnmergedReports {
  private final MirrorScope scope;
  private final long unit;
  private final List<Entry> included;
  private final KeptLog log;
  private final List<Report> reports = new ArrayList<>();
  private @Nullable RecordId last;
  private long next;
  private long unkept;
  private boolean placed;

  /**
   * @param unkept how many later records the unit has saved and no longer keeps, of any kind
   * @param placed false if the edition's entries are not on this log, so that some may be merged
   */
  record Found(List<Report> reports, long unkept, boolean placed) {}

  /** {@code included} are the edition's entries for the unit. */
  UnmergedReports(long unit, List<Entry> included, MirrorScope scope, KeptLog log) {
    this.unit = unit;
    this.included = included;
    this.scope = scope;
    this.log = log;
  }

  boolean isOf(List<Entry> otherIncluded, MirrorScope otherScope) {
    return included.equals(otherIncluded) && scope.equals(otherScope);
  }

  synchronized Found all() throws IOException {
    if (isUnchanged()) {
      readOn();
    } else {
      readFrom(Math.max(0, included.stream().mapToLong(Entry::size).min().orElse(0) - 1));
      if (!placed) {
        readFrom(0);
      }
    }
    return new Found(List.copyOf(reports), unkept, placed);
  }

  /** Unsent records are written again when their kind becomes protected. */
  private boolean isUnchanged() throws IOException {
    List<RecordId> there = new ArrayList<>();
    if (last != null) {
      log.read(last.position(), last.position() + 1, (_, _, after) -> there.add(idEnding(after)));
    }
    return there.contains(last);
  }

  private void readFrom(long position) throws IOException {
    noteIncluded(0);
    placed = included.stream().anyMatch(entry -> entry.size() == 0);
    last = null;
    next = position;
    readOn();
  }

  private void readOn() throws IOException {
    passUnkept(log.read(next, Long.MAX_VALUE, (_, record, after) -> take(record, idEnding(after))));
  }

  private RecordId idEnding(Peaks own) {
    return new RecordId(unit, own.size() - 1, own.root());
  }

  private void take(FieldRecord record, RecordId id) {
    passUnkept(id.position());
    last = id;
    next = id.position() + 1;
    if (included.contains(new Entry(id.unit(), next, id.root()))) {
      noteIncluded(0);
    } else if (!record.supersedes().isEmpty()
        || scope.areas().stream().anyMatch(area -> area.kind().equals(record.kind()))) {
      reports.add(Report.of(id, record, false, Report.Status.COUNTED, false));
    }
  }

  private void passUnkept(long to) {
    unkept += Math.max(0, to - next);
    for (Entry entry : included) {
      if (next < entry.size() && entry.size() <= to) {
        noteIncluded(to - entry.size());
      }
    }
    next = Math.max(next, to);
  }

  private void noteIncluded(long unkeptSince) {
    reports.clear();
    unkept = unkeptSince;
    placed = true;
  }
}
