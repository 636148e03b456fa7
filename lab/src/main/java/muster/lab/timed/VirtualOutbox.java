package muster.lab.timed;

import java.util.List;
import muster.lab.history.Stretch;
import muster.proof.log.FieldRecord;
import muster.proof.log.RecordId;
import muster.proof.tree.Peaks;
import muster.protocol.unit.UnitLog;
import org.jspecify.annotations.Nullable;

/** A unit's outbox. It keeps no saved record, so that sending one again cannot hide a loss. */
final class VirtualOutbox implements UnitLog {
  private final SharedLogs logs;
  private final long unit;
  private SharedLog log;
  private long appended;
  private long queued;
  private long saved;

  /** Starts after this many records of the unit's first branch, which count as saved. */
  VirtualOutbox(SharedLogs logs, long unit, long size) {
    this.logs = logs;
    this.unit = unit;
    this.log = logs.first(unit);
    this.appended = size;
    this.queued = size;
    this.saved = size;
  }

  VirtualOutbox afterPowerCut() {
    VirtualOutbox left = new VirtualOutbox(logs, unit, queued);
    left.log = log;
    left.saved = saved;
    return left;
  }

  RecordId append(int serial) {
    log = logs.endingAt(unit, log, appended);
    log.append(serial);
    appended++;
    return new RecordId(unit, appended - 1, log.peaksAt(appended).root());
  }

  long appended() {
    return appended;
  }

  void synced(long size) {
    queued = Math.max(queued, size);
  }

  @Override
  public Peaks queued() {
    return log.peaksAt(queued);
  }

  @Override
  public long saved() {
    return saved;
  }

  @Override
  public long keptFrom(long position) {
    return Math.max(position, saved);
  }

  @Override
  public @Nullable Stretch read(long from, long to, int maxBytes) {
    if (from < saved || from >= Math.min(to, queued)) {
      return null;
    }
    List<FieldRecord> records = log.read(from, Math.min(to, queued), maxBytes);
    return new Stretch(log.peaksAt(from), records, log.peaksAt(from + records.size()));
  }

  @Override
  public @Nullable Peaks peaksAt(long size) {
    return size < saved || size > queued ? null : log.peaksAt(size);
  }

  @Override
  public void markSaved(long size) {
    saved = Math.max(saved, size);
  }

  @Override
  public void noteOtherCopy(long size) {}

  @Override
  public boolean moveUp(long fromSize, Peaks tip) {
    if (appended != fromSize) {
      return false;
    }
    log = logs.with(unit, tip.size(), tip.root());
    appended = tip.size();
    queued = appended;
    saved = appended;
    return true;
  }
}
