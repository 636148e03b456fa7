package muster.client.outbox;

import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import muster.client.outbox.StoredLog.Checkpoint;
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
 * appending}, {@code syncing}, {@code stored}.
 */
public final class Outbox implements UnitLog, Closeable {
  private static final int FRAME_BYTES = 32 << 10;
  private static final int MAX_OPEN_FILES = 8;

  private final ReentrantLock appending = new ReentrantLock();
  private final ReentrantLock syncing = new ReentrantLock();
  private final Disk disk;
  private final long unit;
  private final long keptBytes;
  private final StoredLog stored;
  private final MissedNotes missed;
  private final IdCheck idCheck;

  private volatile Erasures orders = Erasures.NONE;
  private volatile @Nullable OutboxWipe wipe;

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
    this.disk = disk;
    this.unit = unit;
    this.keptBytes = keptBytes;
    this.idCheck = new IdCheck(disk);
    this.stored = new StoredLog(disk, unit, keptBytes, segments, idCheck, saved);
    this.missed = new MissedNotes(disk, stored);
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
      outbox.idCheck.resume(outbox.appended().size());
      outbox.sync();
      if (outbox.peaksAt(outbox.saved()) == null) {
        outbox.stored.requireUsable();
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
      if (!outbox.queued().equals(log) && !outbox.moveUp(outbox.saved(), log)) {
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
    return missed.records().contains(position);
  }

  /** The next missed records that {@link #noteMissedIds} needs, or null if it has had all. */
  public LogPositions.@Nullable Range missedIds() {
    return missed.records().nextWithUnknownIds(saved());
  }

  /** Notes the request ids of missed records, from that position on. */
  public void noteMissedIds(long from, List<FieldRecord> records) throws IOException {
    appending.lock();
    try {
      // The table can free only the ids that it took last, so no record may be dropped after this.
      syncUpTo(appended().size());
      idCheck.noteDurably(records, from, appended().size());
      missed.noteMissed(new MissedRecords(missed.records().ranges(), from + records.size()));
    } finally {
      appending.unlock();
    }
  }

  private Span append(
      @Nullable Entry after,
      Iterator<FieldRecord> records,
      @Nullable Consumer<RecordId> ids,
      boolean strictIds)
      throws IOException {
    appending.lock();
    try {
      Checkpoint start = stored.checkpoint();
      if (after != null
          && !after.equals(Entry.of(unit, start.place().log()))
          && (after.size() != start.place().log().size() || place(after) != Lineage.ON_LOG)) {
        throw new LogMovedException();
      }
      stored.trim(keptBytes);
      return writeOrUndo(start, records, ids, strictIds);
    } catch (IdInUseException | LogMovedException e) {
      throw e;
    } catch (IOException e) {
      throw stored.isOpen() ? new DiskRefusedException(disk.toString(), e) : e;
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
      synchronized (stored) {
        stored.rewrite(
            from,
            (record, id) -> orders.applyTo(List.of(copier.replace(record, id))).getFirst(),
            replaced);
        wipe = null;
      }
      idCheck.reopen(appended().size());
      sync();
    } finally {
      syncing.unlock();
      appending.unlock();
    }
  }

  /** Compares an entry, by its root, with the queued log and with what that has replaced. */
  public Lineage place(Entry entry) throws IOException {
    return LineageCheck.of(entry, disk, unit, stored);
  }

  /** Queues all complete appends. If it fails, the outbox refuses all use until it is reopened. */
  public void sync() throws IOException {
    syncing.lock();
    try {
      stored.sync();
    } finally {
      syncing.unlock();
    }
  }

  /** Syncs unless the first {@code size} records are queued, as a close may have seen to. */
  public void syncUpTo(long size) throws IOException {
    syncing.lock();
    try {
      if (queued().size() < size) {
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
      return stored.appended();
    } finally {
      appending.unlock();
    }
  }

  /** The log with every complete append, synced or not. */
  public Peaks appended() {
    return stored.appended();
  }

  @Override
  public Peaks queued() {
    return stored.queued();
  }

  @Override
  public long saved() {
    return stored.saved();
  }

  /** How many records would still count as saved after a power cut. */
  public long durablySaved() {
    return stored.durablySaved();
  }

  /** The first position that has not been trimmed. It is at most {@link #saved}. */
  public long keptFrom() {
    return stored.keptFrom();
  }

  @Override
  public long keptFrom(long position) {
    return stored.keptFrom(position);
  }

  @Override
  public @Nullable Stretch read(long from, long to, int maxBytes) {
    return stored.read(from, to, maxBytes);
  }

  @Override
  public @Nullable Peaks peaksAt(long size) {
    return stored.peaksAt(size);
  }

  @Override
  public void markSaved(long size) {
    stored.markSaved(size);
  }

  @Override
  public boolean moveUp(long fromSize, Peaks tip) {
    if (!appending.tryLock()) {
      return false;
    }
    try {
      Checkpoint start = stored.checkpoint();
      if (appended().size() != fromSize || tip.size() <= fromSize) {
        return false;
      }
      missed.noteMissed(missed.records().plus(fromSize, tip.size()));
      noteOtherCopy(tip.size());
      try {
        stored.jumpTo(tip);
      } catch (IOException e) {
        undo(start);
      }
      return appended().equals(tip);
    } catch (IOException unusable) {
      return false;
    } finally {
      appending.unlock();
    }
  }

  @Override
  public void noteOtherCopy(long size) {
    missed.noteOtherCopy(size);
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
        size = appended().size();
      } finally {
        appending.unlock();
      }
      syncUpTo(size);
      pass = new OutboxWipe(disk, all, size);
      wipe = pass;
    }
    synchronized (stored) {
      stored.requireUsable();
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
  public void makeRoom() throws IOException {
    stored.makeRoom();
  }

  /** Why the outbox can no longer be used, or null if it can. */
  public @Nullable IOException failure() {
    return stored.failure();
  }

  /** Queues every append that has ended, fails those that have not, and closes. */
  @Override
  public void close() throws IOException {
    stored.beginClosing();
    try {
      if (stored.failure() == null) {
        sync();
        // For the watermarks that the first one wrote.
        sync();
        idCheck.finish(queued().size());
      }
    } finally {
      abort();
    }
  }

  /** Closes without writing anything more. */
  public void abort() throws IOException {
    syncing.lock();
    try (idCheck) {
      stored.close();
    } finally {
      syncing.unlock();
    }
  }

  private Span writeOrUndo(
      Checkpoint start,
      Iterator<FieldRecord> records,
      @Nullable Consumer<RecordId> ids,
      boolean strictIds)
      throws IOException {
    Peaks before = start.place().log();
    Peaks log = before;
    boolean ended = false;
    try {
      for (boolean more = records.hasNext(); more; ) {
        List<FieldRecord> frame = orders.applyTo(nextFrame(records));
        idCheck.admit(frame, log.size(), before.size(), strictIds);
        log = grow(log, frame, ids);
        more = records.hasNext();
        int openFiles = stored.write(frame, !more, log);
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

  private void undo(Checkpoint start) {
    syncing.lock();
    try {
      stored.cutBack(start);
      idCheck.forgetFrom(start.place().log().size());
      sync();
    } catch (IOException e) {
      stored.fail(e);
    } finally {
      syncing.unlock();
    }
  }
}
