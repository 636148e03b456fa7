package muster.lab.lean;

import java.util.ArrayList;
import java.util.List;
import muster.proof.log.FieldRecord;
import muster.proof.tree.Peaks;
import muster.protocol.unit.UnitLog;
import org.jspecify.annotations.Nullable;

/** A lean unit's outbox. It keeps no saved record, so that sending one again cannot hide a loss. */
final class MemoryOutbox implements UnitLog {
  private record Unsaved(FieldRecord record, Peaks after) {}

  private final List<Unsaved> unsaved = new ArrayList<>();
  private Peaks saved;
  private long queued;

  /** Starts after these records, which count as saved. */
  MemoryOutbox(Peaks saved) {
    this.saved = saved;
    this.queued = saved.size();
  }

  /** A copy with only what has been synced. */
  MemoryOutbox afterPowerCut() {
    MemoryOutbox left = new MemoryOutbox(saved);
    left.unsaved.addAll(unsaved.subList(0, indexOf(queued)));
    left.queued = queued;
    return left;
  }

  /** Returns the log with that record, which is not yet synced. */
  Peaks append(FieldRecord record) {
    unsaved.add(new Unsaved(record, at(appended()).append(record.leafHash())));
    return unsaved.getLast().after();
  }

  long appended() {
    return saved.size() + unsaved.size();
  }

  void syncUpTo(long size) {
    queued = Math.max(queued, size);
  }

  @Override
  public Peaks queued() {
    return at(queued);
  }

  @Override
  public long saved() {
    return saved.size();
  }

  @Override
  public long keptFrom(long position) {
    return Math.max(position, saved());
  }

  @Override
  public @Nullable Stretch read(long from, long to, int maxBytes) {
    long end = Math.min(to, queued);
    if (from < saved() || from >= end) {
      return null;
    }
    List<FieldRecord> records = new ArrayList<>();
    long bytes = 0;
    do {
      records.add(unsaved.get(indexOf(from) + records.size()).record());
      bytes += records.getLast().encodedSize();
    } while (from + records.size() < end && bytes < maxBytes);
    return new Stretch(at(from), records, at(from + records.size()));
  }

  @Override
  public @Nullable Peaks peaksAt(long size) {
    return size < saved() || size > queued ? null : at(size);
  }

  @Override
  public void markSaved(long size) {
    if (size > saved()) {
      Peaks reached = at(size);
      unsaved.subList(0, indexOf(size)).clear();
      saved = reached;
    }
  }

  @Override
  public boolean moveUp(long fromSize, Peaks tip) {
    if (appended() != fromSize) {
      return false;
    }
    unsaved.clear();
    saved = tip;
    queued = tip.size();
    return true;
  }

  @Override
  public void noteOtherCopy(long size) {}

  private Peaks at(long size) {
    return size == saved() ? saved : unsaved.get(indexOf(size - 1)).after();
  }

  private int indexOf(long position) {
    return Math.toIntExact(position - saved());
  }
}
