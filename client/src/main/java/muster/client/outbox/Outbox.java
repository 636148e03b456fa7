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

/**
 * A unit's log on its own disk. {@link #append} gives records their positions, and one {@link
 * #sync} queues all that were appended before it. Only queued records can be read, and so signed.
 *
 * <p>It starts no threads, and is safe for use from several. Locks are taken in the order {@code
 * appending}, {@code syncing}, {@code this}, and {@code this} is held during a sync only to delete
 * files.
 */
public final class Outbox implements UnitLog, Closeable {
  private static final String CLOSED = "The unit is closed.";
  private static final int FRAME_BYTES = 32 << 10;
  private static final int MAX_OPEN_FILES = 8;

  /** Room for the file that is being written, which saved records never take. */
  private static final long RESERVE_BYTES = 8L << 20;

  /** A write that fails with less free space than this is taken to have lacked room. */
  private static final long NEARLY_FULL_BYTES = 64L << 20;

  private final ReentrantLock appending = new ReentrantLock();
  private final ReentrantLock syncing = new ReentrantLock();
  private final Disk disk;
  private final long unit;
  private final long keptBytes;
  private final Segments segments;
  private final OutboxReader reader;
  private final IdCheck idCheck;

  private volatile Peaks appended;
  private volatile Peaks queued;
  private volatile long saved;
  private Watermarks written;

  /** How many records a power cut could not make unsaved again, so that their files may go. */
  private long durablySaved;

  private boolean dirty = true;
  private volatile MissedRecords missed;
  private volatile boolean closing;
  private volatile Erasures orders = Erasures.NONE;
  private volatile @Nullable OutboxWipe wipe;
  private volatile @Nullable IOException failure;

  /** The positions {@code [from, to)} of one append, and the log just before it. */
  public record Span(Peaks before, long to) {
    public long from() {
      return before.size();
    }
  }

  /** Gives the record that is to take the place of another. */
  public interface Replacer {
    FieldRecord replace(FieldRecord record, RecordId id);
  }

  private Outbox(Disk disk, long unit, long keptBytes, Segments segments, long saved)
      throws IOException {
    this.missed = MissedRecords.read(disk);
    this.disk = disk;
    this.unit = unit;
    this.keptBytes = keptBytes;
    this.segments = segments;
    this.reader = new OutboxReader(disk, unit, segments);
    this.idCheck = new IdCheck(disk);
    this.appended = segments.end().log();
    this.queued = appended;
    this.saved = saved;
    this.durablySaved = saved;
    this.written = Watermarks.NONE;
  }

  /**
   * Opens or creates a unit's outbox, and drops any append that a power cut left incomplete.
   *
   * @param keptBytes how many bytes of saved records to keep; with 0, none is ever sent again
   */
  public static Outbox open(Disk disk, long unit, long keptBytes) throws IOException {
    new SlotWiper(disk).finish();
    UnsentRewrite.finish(disk);
    OutboxRecovery found = OutboxRecovery.of(disk, unit);
    found.rewriteUnsure(disk);
    Segments segments = new Segments(disk);
    Outbox outbox = null;
    try {
      segments.cutBack(found.end());
      if (found.end() == null) {
        segments.begin(unit);
      }
      outbox = new Outbox(disk, unit, keptBytes, segments, found.saved());
      outbox.idCheck.resume(outbox.appended.size());
      outbox.sync();
      if (outbox.peaksAt(outbox.saved) == null) {
        outbox.requireUsable();
      }
      return outbox;
    } catch (IOException e) {
      try (segments) {
        if (outbox != null) {
          outbox.abort();
        }
      }
      throw e;
    }
  }

  /** Sets an outbox with nothing unsaved to go on from a log that is saved elsewhere. */
  public static void startAt(Disk disk, long unit, Peaks log) throws IOException {
    try (Outbox outbox = open(disk, unit, 0)) {
      if (!outbox.queued.equals(log) && !outbox.moveUp(outbox.saved, log)) {
        throw new IOException("The outbox in " + disk + " cannot go on from " + log.size() + ".");
      }
    }
  }

  /**
   * Appends all of the records or, if the disk or the iterator fails, none. It holds only one frame
   * of them in memory. They are queued by the next {@link #sync}.
   *
   * @param ids told each record's id in turn, which is void if this throws
   * @throws IdInUseException if a different record has the request id of one of these
   */
  public Span append(Iterator<FieldRecord> records, @Nullable Consumer<RecordId> ids)
      throws IOException {
    return append(null, records, ids);
  }

  /**
   * The same, but only if the log ends at {@code after}, where that is given.
   *
   * @throws LogMovedException if it ends elsewhere
   */
  public Span append(
      @Nullable Entry after, Iterator<FieldRecord> records, @Nullable Consumer<RecordId> ids)
      throws IOException {
    return append(after, records, ids, true);
  }

  /**
   * The same for copies. Those whose originals shared a request id go on sharing it, so that
   * readers count and doubt them as before.
   */
  public Span appendCarried(@Nullable Entry after, Iterator<FieldRecord> copies)
      throws IOException {
    return append(after, copies, null, false);
  }

  /** The {@link Retries#digest} of the record that first had this request id, if any has. */
  public @Nullable Long digestOf(String requestId) throws IOException {
    OutboxInspector.FirstUse first = firstUse(requestId);
    return first == null ? null : first.digest();
  }

  /** The record that first had this request id, if any is known to have. */
  public OutboxInspector.@Nullable FirstUse firstUse(String requestId) throws IOException {
    return idCheck.firstUse(requestId);
  }

  /** Whether the log moved up past this position, so that another copy wrote its record. */
  public boolean hasMissed(long position) {
    return missed.contains(position);
  }

  /** The next missed records that {@link #noteMissedIds} needs, or null if it has had all. */
  public LogPositions.@Nullable Range missedIds() {
    return missed.nextWithUnknownIds(saved);
  }

  /** Notes the request ids of missed records, from that position on. */
  public void noteMissedIds(long from, List<FieldRecord> records) throws IOException {
    appending.lock();
    try {
      // The table can free only the ids that it took last, so no record may be dropped after this.
      syncUpTo(appended.size());
      idCheck.noteDurably(records, from, appended.size());
      noteMissed(new MissedRecords(missed.ranges(), from + records.size()));
    } finally {
      appending.unlock();
    }
  }

  private synchronized void noteMissed(MissedRecords now) throws IOException {
    requireUsable();
    now.write(disk);
    missed = now;
  }

  private Span append(
      @Nullable Entry after,
      Iterator<FieldRecord> records,
      @Nullable Consumer<RecordId> ids,
      boolean strictIds)
      throws IOException {
    appending.lock();
    try {
      Checkpoint start = checkpoint();
      if (after != null
          && !after.equals(Entry.of(unit, start.place.log()))
          && (after.size() != start.place.log().size() || place(after) != Lineage.ON_LOG)) {
        throw new LogMovedException();
      }
      trim(keptBytes);
      return writeOrUndo(start, records, ids, strictIds);
    } catch (IdInUseException | LogMovedException e) {
      throw e;
    } catch (IOException e) {
      throw failure == null && !closing ? new DiskRefusedException(disk.toString(), e) : e;
    } finally {
      appending.unlock();
    }
  }

  /**
   * Replaces each record from a position on with its copy, all or none, and queues those. No hub
   * may have the originals, or the log forks.
   *
   * @param replaced to which the copier adds. It is stored with the copies
   */
  public void replaceFrom(long from, Replacer copier, ReplacedIds replaced) throws IOException {
    appending.lock();
    syncing.lock();
    try {
      sync();
      rewrite(
          from,
          (record, id) -> orders.applyTo(List.of(copier.replace(record, id))).getFirst(),
          replaced);
      idCheck.reopen(appended.size());
      sync();
    } finally {
      syncing.unlock();
      appending.unlock();
    }
  }

  private synchronized void rewrite(long from, Replacer copier, ReplacedIds replaced)
      throws IOException {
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
    wipe = null;
    appended = end.log();
    queued = end.log();
    written = Watermarks.NONE;
    dirty = true;
  }

  /** Compares an entry, by its root, with the queued log and with what that has replaced. */
  public Lineage place(Entry entry) throws IOException {
    if (entry.unit() != unit) {
      return Lineage.OFF_LOG;
    }
    if (entry.size() > queued.size()) {
      return Lineage.BEYOND_END;
    }
    Peaks own = entry.size() == 0 ? Peaks.EMPTY : peaksAt(entry.size());
    if (own == null) {
      requireUsable();
      return Lineage.NOT_KEPT;
    }
    if (own.root().equals(entry.root())) {
      return Lineage.ON_LOG;
    }
    if (entry.size() == 0) {
      return Lineage.OFF_LOG;
    }
    Stretch last = stretch(entry.size() - 1, entry.size(), 1);
    RecordId origin =
        ReplacedIds.read(disk).current(new RecordId(unit, entry.size() - 1, entry.root()));
    return last != null
            && last.records().stream().anyMatch(one -> origin.equals(one.details().origin()))
        ? Lineage.ON_LOG
        : Lineage.OFF_LOG;
  }

  /** Queues all complete appends. If it fails, the outbox refuses all use until it is reopened. */
  public void sync() throws IOException {
    syncing.lock();
    try {
      Peaks covered;
      Watermarks watermarks;
      Segments.Unsynced unsynced;
      synchronized (this) {
        requireUsable();
        if (!dirty) {
          return;
        }
        dirty = false;
        covered = appended;
        watermarks = written;
        unsynced = segments.takeUnsynced();
      }
      for (Segment segment : unsynced.files()) {
        segment.file().sync();
      }
      if (unsynced.names()) {
        disk.syncFolder();
      }
      synced(unsynced, covered, watermarks);
    } catch (IOException e) {
      failure = failure == null ? e : failure;
      throw e;
    } finally {
      syncing.unlock();
    }
  }

  /** Syncs unless the first {@code size} records are queued, as a close may have seen to. */
  public void syncUpTo(long size) throws IOException {
    syncing.lock();
    try {
      if (queued.size() < size) {
        sync();
      }
    } finally {
      syncing.unlock();
    }
  }

  /** The log once an append that is under way has ended, or has been undone. */
  public Peaks awaitAppended() {
    appending.lock();
    try {
      return appended;
    } finally {
      appending.unlock();
    }
  }

  /** The log with every complete append, synced or not. */
  public Peaks appended() {
    return appended;
  }

  @Override
  public Peaks queued() {
    return queued;
  }

  @Override
  public long saved() {
    return saved;
  }

  /** The first position that has not been trimmed. It is at most {@link #saved}. */
  public synchronized long keptFrom() {
    return keptBytes == 0 ? saved : Math.min(saved, segments.firstStart());
  }

  @Override
  public synchronized long keptFrom(long position) {
    long first = Math.max(position, keptFrom());
    while (first < saved && read(first, first + 1, 1) == null) {
      first = Math.min(saved, segments.startAfter(first));
    }
    return first;
  }

  @Override
  public @Nullable Stretch read(long from, long to, int maxBytes) {
    Stretch stretch = from < keptFrom() ? null : stretch(from, to, maxBytes);
    return stretch == null || stretch.records().isEmpty() ? null : stretch;
  }

  @Override
  public @Nullable Peaks peaksAt(long size) {
    Peaks all = queued;
    if (size == all.size()) {
      return all;
    }
    Stretch stretch = stretch(size, size, 1);
    return stretch == null ? null : stretch.before();
  }

  @Override
  public synchronized void markSaved(long size) {
    saved = Math.clamp(size, saved, queued.size());
    writeWatermarks();
  }

  @Override
  public boolean moveUp(long fromSize, Peaks tip) {
    if (!appending.tryLock()) {
      return false;
    }
    try {
      Checkpoint start = checkpoint();
      if (appended.size() != fromSize || tip.size() <= fromSize) {
        return false;
      }
      noteMissed(missed.plus(fromSize, tip.size()));
      noteOtherCopy(tip.size());
      try {
        jumpTo(tip);
      } catch (IOException e) {
        undo(start);
      }
      return appended.equals(tip);
    } catch (IOException unusable) {
      return false;
    } finally {
      appending.unlock();
    }
  }

  @Override
  public synchronized void noteOtherCopy(long size) {
    try {
      requireUsable();
      if (size > OtherCopies.end(disk)) {
        // Without this file, all of the log up to that size would pass for missed.
        noteMissed(missed);
      }
      OtherCopies.raise(disk, size);
    } catch (IOException diskFull) {
      // A hub shows a branch again at each welcome, and the outbox shows a hole while it keeps it.
    }
  }

  /**
   * Wipes from one more file the keys that these orders erase, and writes no such key again. It
   * says whether to call again. While an append is under way it may do nothing, so call it after
   * each too.
   */
  public boolean wipeMore(Erasures all) throws IOException {
    if (all.isEmpty()) {
      return false;
    }
    OutboxWipe pass = wipe;
    if (pass == null || !pass.isOf(all)) {
      if (!appending.tryLock()) {
        return false;
      }
      long size;
      try {
        orders = all;
        size = appended.size();
      } finally {
        appending.unlock();
      }
      syncUpTo(size);
      pass = new OutboxWipe(disk, all, size);
      wipe = pass;
    }
    synchronized (this) {
      requireUsable();
      if (!pass.isOver()) {
        pass.step();
      }
      return !pass.isOver();
    }
  }

  /** All the steps of {@link #wipeMore}. */
  public void wipe(Erasures all) throws IOException {
    for (boolean more = true; more; ) {
      more = wipeMore(all);
    }
  }

  /** For after a failed write: deletes all saved records, if the disk is nearly full. */
  public synchronized void makeRoom() throws IOException {
    trim(disk.freeBytes() < NEARLY_FULL_BYTES ? 0 : keptBytes);
  }

  /** Why the outbox can no longer be used, or null if it can. */
  public @Nullable IOException failure() {
    return failure;
  }

  /** Queues every append that has ended, fails those that have not, and closes. */
  @Override
  public void close() throws IOException {
    synchronized (this) {
      closing = true;
    }
    try {
      if (failure == null) {
        sync();
        // For the watermarks that the first one wrote.
        sync();
        idCheck.finish(queued.size());
      }
    } finally {
      abort();
    }
  }

  /** Closes without writing anything more. */
  public void abort() throws IOException {
    syncing.lock();
    try (idCheck) {
      synchronized (this) {
        failure = failure == null ? new IOException(CLOSED) : failure;
        segments.close();
      }
    } finally {
      syncing.unlock();
    }
  }

  /** Deletes the oldest saved records while they fill the budget, or half of the disk's room. */
  private synchronized void trim(long budgetBytes) throws IOException {
    trim(budgetBytes, true);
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

  private record Checkpoint(Place place, Watermarks written) {}

  private synchronized Checkpoint checkpoint() throws IOException {
    requireUsable();
    return new Checkpoint(segments.end(), written);
  }

  private Span writeOrUndo(
      Checkpoint start,
      Iterator<FieldRecord> records,
      @Nullable Consumer<RecordId> ids,
      boolean strictIds)
      throws IOException {
    Peaks before = start.place.log();
    Peaks log = before;
    boolean ended = false;
    try {
      for (boolean more = records.hasNext(); more; ) {
        List<FieldRecord> frame = orders.applyTo(nextFrame(records));
        idCheck.admit(frame, log.size(), before.size(), strictIds);
        log = grow(log, frame, ids);
        more = records.hasNext();
        int openFiles = write(frame, !more, log);
        if (more && openFiles > MAX_OPEN_FILES) {
          sync();
        }
      }
      ended = true;
    } finally {
      if (!ended) {
        undo(start);
      }
    }
    return new Span(before, log.size());
  }

  private static List<FieldRecord> nextFrame(Iterator<FieldRecord> records) {
    List<FieldRecord> frame = new ArrayList<>();
    for (int bytes = 0; bytes < FRAME_BYTES && records.hasNext(); ) {
      frame.add(records.next());
      bytes += frame.getLast().encodedSize();
    }
    return frame;
  }

  private Peaks grow(Peaks log, List<FieldRecord> records, @Nullable Consumer<RecordId> ids) {
    if (ids == null) {
      return log.appendAll(FieldRecord.leafHashes(records));
    }
    Peaks grown = log;
    for (FieldRecord record : records) {
      grown = grown.append(record.leafHash());
      ids.accept(new RecordId(unit, grown.size() - 1, grown.root()));
    }
    return grown;
  }

  /** Writes one frame of records, and returns how many files are open. */
  private synchronized int write(List<FieldRecord> records, boolean endsAppend, Peaks after)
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

  /** The tip is saved and already signed, so it counts as queued without a sync. */
  private synchronized void jumpTo(Peaks tip) throws IOException {
    requireSoleWriter();
    dirty = true;
    Watermarks watermarks = new Watermarks(tip.size(), tip.size());
    segments.roll(unit, watermarks, tip);
    written = watermarks;
    appended = tip;
    queued = tip;
    saved = tip.size();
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

  private void undo(Checkpoint start) {
    syncing.lock();
    try {
      synchronized (this) {
        requireUsable();
        dirty = true;
        segments.cutBack(start.place);
        written = start.written;
      }
      idCheck.forgetFrom(start.place.log().size());
      sync();
    } catch (IOException e) {
      failure = failure == null ? e : failure;
    } finally {
      syncing.unlock();
    }
  }

  private synchronized @Nullable Stretch stretch(long from, long to, int maxBytes) {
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

  /** Off Linux, a program loses the folder's lock if any part of it reads the lock's file. */
  private void requireSoleWriter() throws IOException {
    if (failure == null && segments.hasOtherWriter()) {
      failure =
          new IOException(
              "Another program has written to the outbox in " + disk + ". Open the unit again.");
    }
    requireUsable();
  }

  private void requireUsable() throws IOException {
    IOException cause = failure;
    if (cause != null) {
      throw new IOException(cause.getMessage(), cause);
    }
  }
}
