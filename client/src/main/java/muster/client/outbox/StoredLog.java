package muster.client.outbox;

import java.io.IOException;
import java.util.List;
import java.util.Objects;
import muster.client.outbox.Frame.Body;
import muster.client.outbox.Frame.Watermarks;
import muster.client.outbox.Outbox.Replacer;
import muster.client.outbox.Segment.Place;
import muster.io.disk.Disk;
import muster.io.disk.SlotWiper;
import muster.proof.log.FieldRecord;
import muster.proof.tree.Peaks;
import muster.protocol.unit.UnitLog.Stretch;
import org.jspecify.annotations.Nullable;

/**
 * The frames of an outbox, and how far they are appended, queued and saved. It trims saved ones.
 * Its monitor guards the files, and is held during a sync only to delete some.
 */
final class StoredLog {
  private static final String CLOSED = "The unit is closed.";

  /** Room for the file that is being written, which saved records never take. */
  private static final long RESERVE_BYTES = 8L << 20;

  /** A write that fails with less free space than this is taken to have lacked room. */
  private static final long NEARLY_FULL_BYTES = 64L << 20;

  private final Disk disk;
  private final long unit;
  private final long keptBytes;
  private final Segments segments;
  private final IdCheck idCheck;
  private final OutboxReader reader;

  private volatile Peaks appended;
  private volatile Peaks queued;
  private volatile long saved;
  private Watermarks written;

  /** How many records a power cut could not make unsaved again, so that their files may go. */
  private volatile long durablySaved;

  private boolean dirty = true;
  private volatile boolean closing;
  private volatile @Nullable IOException failure;

  StoredLog(Disk disk, long unit, long keptBytes, Segments segments, IdCheck idCheck, long saved) {
    this.disk = disk;
    this.unit = unit;
    this.keptBytes = keptBytes;
    this.segments = segments;
    this.idCheck = idCheck;
    this.reader = new OutboxReader(disk, unit, segments);
    this.appended = segments.end().log();
    this.queued = appended;
    this.saved = saved;
    this.durablySaved = saved;
    this.written = Watermarks.NONE;
  }

  record Checkpoint(Place place, Watermarks written) {}

  /** What one sync has to put on the disk, and what that then queues. */
  private record Due(Segments.Unsynced unsynced, Peaks covered, Watermarks watermarks) {}

  Peaks appended() {
    return appended;
  }

  Peaks queued() {
    return queued;
  }

  long saved() {
    return saved;
  }

  long durablySaved() {
    return durablySaved;
  }

  @Nullable IOException failure() {
    return failure;
  }

  boolean isOpen() {
    return failure == null && !closing;
  }

  void fail(IOException cause) {
    failure = failure == null ? cause : failure;
  }

  /** Appends that have not ended fail from now on. */
  synchronized void beginClosing() {
    closing = true;
  }

  synchronized void close() throws IOException {
    fail(new IOException(CLOSED));
    segments.close();
  }

  /** One thread at a time may call it. Appends go on while it waits for the disk. */
  void sync() throws IOException {
    try {
      Due due = takeDue();
      if (due == null) {
        return;
      }
      for (Segment segment : due.unsynced.files()) {
        segment.file().sync();
      }
      if (due.unsynced.names()) {
        disk.syncFolder();
      }
      synced(due.unsynced, due.covered, due.watermarks);
    } catch (IOException e) {
      fail(e);
      throw e;
    }
  }

  private synchronized @Nullable Due takeDue() throws IOException {
    requireUsable();
    if (!dirty) {
      return null;
    }
    dirty = false;
    return new Due(segments.takeUnsynced(), appended, written);
  }

  synchronized void cutBack(Checkpoint start) throws IOException {
    requireUsable();
    dirty = true;
    segments.cutBack(start.place);
    written = start.written;
  }

  synchronized long keptFrom() {
    return keptBytes == 0 ? saved : Math.min(saved, segments.firstStart());
  }

  synchronized long keptFrom(long position) {
    long first = Math.max(position, keptFrom());
    while (first < saved && read(first, first + 1, 1) == null) {
      first = Math.min(saved, segments.startAfter(first));
    }
    return first;
  }

  @Nullable Stretch read(long from, long to, int maxBytes) {
    Stretch stretch = from < keptFrom() ? null : stretch(from, to, maxBytes);
    return stretch == null || stretch.records().isEmpty() ? null : stretch;
  }

  @Nullable Peaks peaksAt(long size) {
    Peaks all = queued;
    if (size == all.size()) {
      return all;
    }
    Stretch stretch = stretch(size, size, 1);
    return stretch == null ? null : stretch.before();
  }

  synchronized void markSaved(long size) {
    saved = Math.clamp(size, saved, queued.size());
    writeWatermarks();
  }

  synchronized void makeRoom() throws IOException {
    trim(disk.freeBytes() < NEARLY_FULL_BYTES ? 0 : keptBytes);
  }

  synchronized Checkpoint checkpoint() throws IOException {
    requireUsable();
    return new Checkpoint(segments.end(), written);
  }

  /** Writes one frame of records, and returns how many files are open. */
  synchronized int write(List<FieldRecord> records, boolean endsAppend, Peaks after)
      throws IOException {
    requireSoleWriter();
    if (closing) {
      throw new IOException(CLOSED);
    }
    dirty = true;
    Watermarks watermarks = new Watermarks(queued.size(), saved);
    Place end = segments.end();
    if (end.offset() >= Segment.FULL_BYTES && end.log().size() > end.segment()) {
      trim(keptBytes);
      SpareRoom.hold(disk);
      segments.roll(unit, watermarks, end.log());
    }
    segments.write(new Body(watermarks, endsAppend, records), after);
    written = watermarks;
    appended = endsAppend ? after : appended;
    return segments.openFiles();
  }

  /** The tip is saved and already signed, so it counts as queued without a sync. */
  synchronized void jumpTo(Peaks tip) throws IOException {
    requireSoleWriter();
    dirty = true;
    Watermarks watermarks = new Watermarks(tip.size(), tip.size());
    segments.roll(unit, watermarks, tip);
    written = watermarks;
    appended = tip;
    queued = tip;
    saved = tip.size();
  }

  synchronized void rewrite(long from, Replacer copier, ReplacedIds replaced) throws IOException {
    requireSoleWriter();
    if (closing) {
      throw new IOException(CLOSED);
    }
    Objects.checkFromToIndex(saved, from, queued.size());
    // Its offsets are those of the old files.
    new SlotWiper(disk).finish();
    UnsentRewrite rewrite = new UnsentRewrite(disk, unit, from, copier);
    Place end;
    try {
      UnsentRewrite.finish(disk);
      end = rewrite.draft(Objects.requireNonNull(segments.startOf(from)), queued, replaced);
      idCheck.uncoverFrom(from, queued.size());
    } catch (IOException | RuntimeException e) {
      UnsentRewrite.finish(disk);
      throw e;
    }
    try {
      rewrite.markReady(saved);
      segments.close();
      UnsentRewrite.finish(disk);
      segments.measure();
      segments.cutBack(end);
    } catch (IOException e) {
      failure = e;
      throw e;
    }
    reader.forget();
    appended = end.log();
    queued = end.log();
    written = Watermarks.NONE;
    dirty = true;
  }

  /** Deletes the oldest saved records while they fill the budget, or half of the disk's room. */
  synchronized void trim(long budgetBytes) throws IOException {
    trim(budgetBytes, true);
  }

  synchronized @Nullable Stretch stretch(long from, long to, int maxBytes) {
    if (failure != null || from > queued.size()) {
      return null;
    }
    long end = Math.min(to, queued.size());
    try {
      Stretch stretch = reader.read(from, end, maxBytes);
      if (from >= saved && (stretch == null || (from < end && stretch.records().isEmpty()))) {
        failure = OutboxRecovery.damaged(disk, from, queued.size() - saved);
      }
      return stretch;
    } catch (IOException e) {
      failure = e;
      return null;
    }
  }

  void requireUsable() throws IOException {
    IOException cause = failure;
    if (cause != null) {
      throw new IOException(cause.getMessage(), cause);
    }
  }

  private synchronized void trim(long budgetBytes, boolean forRoom) throws IOException {
    requireUsable();
    while (segments.overflows(durablySaved, 0)
        && segments.overflows(
            durablySaved,
            forRoom ? Math.min(budgetBytes, disk.freeBytes() - RESERVE_BYTES) : budgetBytes)) {
      idCheck.sync();
      segments.deleteOldest();
      SpareRoom.hold(disk);
    }
  }

  private synchronized void writeWatermarks() {
    Watermarks watermarks = new Watermarks(queued.size(), saved);
    if (failure != null || watermarks.equals(written)) {
      return;
    }
    try {
      requireSoleWriter();
      dirty = true;
      segments.writeWatermarks(watermarks);
      written = watermarks;
    } catch (IOException diskFull) {
      // The next frame carries the watermarks. Until then, a restart asks for the receipts again.
    }
  }

  private synchronized void synced(Segments.Unsynced done, Peaks covered, Watermarks watermarks)
      throws IOException {
    queued = covered.size() > queued.size() ? covered : queued;
    segments.synced(done);
    // Watermarks inside an unfinished append could still be undone with it.
    boolean moreSaved =
        segments.end().log().size() == appended.size() && watermarks.saved() > durablySaved;
    durablySaved = moreSaved ? watermarks.saved() : durablySaved;
    // Until more is saved, hubs that were restored from a backup may lack the older records.
    trim(keptBytes, moreSaved);
    // Without a later frame that says so, rot in these records would pass for a torn write.
    writeWatermarks();
  }

  /** Off Linux, a program loses the folder's lock if any part of it reads the lock's file. */
  private void requireSoleWriter() throws IOException {
    if (failure == null && segments.hasOtherWriter()) {
      failure =
          new IOException(
              "Another program has written to the outbox in " + disk + ". Open the unit again.");
    }
    requireUsable();
  }
}
