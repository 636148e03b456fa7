package muster.hub.store;

import java.io.IOException;
import java.util.List;
import muster.protocol.replica.Damage;

/** Brings the derived files up to what is durable. No write waits for any of it. */
final class Upkeep {
  private static final long PAGE_SYNC_BYTES = 2 << 20;

  /** Checkpoints grow with the number of units, and may add at most this share to all writes. */
  private static final int BYTES_PER_CHECKPOINT_BYTE = 16;

  /** Replaying the 32 records of a page takes as long as replaying this much of large ones. */
  private static final int REPLAY_BYTES_PER_PAGE = 24 << 10;

  private final Parts parts;
  private final Durable durable;
  private final Scrubber scrubber;
  private long savedAddress;
  private long savedPages;
  private long checkpointPages;
  private long savedBytes;
  private long savedBadSpans;
  private List<Damage> savedDamage;

  Upkeep(Parts parts, Durable durable, Scrubber scrubber, StoreRecovery.Outcome found) {
    this.parts = parts;
    this.durable = durable;
    this.scrubber = scrubber;
    this.savedAddress = found.checkpointAddress();
    this.savedPages = parts.pages.syncedCount();
    this.savedDamage = found.checkpointDamage();
  }

  synchronized void doWhatIsDue() throws IOException {
    Durable.Point point = durable.point();
    long interval =
        Math.max(parts.limits.checkpointBytes(), savedBytes * BYTES_PER_CHECKPOINT_BYTE);
    long replayBytes =
        Math.max(
            point.address() - savedAddress,
            (point.pageCount() - savedPages) * REPLAY_BYTES_PER_PAGE);
    // A batch whose table has rotted is harmless below a checkpoint, since no start replays it.
    if (replayBytes >= interval
        || scrubber.badSpans() > savedBadSpans
        || !savedDamage.equals(parts.damage.all())) {
      checkpoint();
    } else if (parts.pages.unsyncedBytes() >= PAGE_SYNC_BYTES) {
      parts.pages.sync(point.pageCount());
    }
    if (parts.health.writable()) {
      parts.parity.extendTo(checkpointPages);
    }
  }

  synchronized void checkpoint() throws IOException {
    long badSpans = scrubber.badSpans();
    List<Damage> damage = parts.damage.all();
    Durable.Snapshot snapshot = durable.snapshot();
    Durable.Point point = snapshot.point();
    parts.pages.sync(point.pageCount());
    BatchHeader last = point.last();
    if (last != null && (point.address() != savedAddress || !damage.equals(savedDamage))) {
      Checkpoint checkpoint = new Checkpoint(last, point.pageCount(), scrubber.address(), damage);
      savedBytes = checkpoint.save(parts.disk, snapshot.contents());
      savedAddress = point.address();
    }
    savedPages = point.pageCount();
    checkpointPages = savedAddress == point.address() ? savedPages : checkpointPages;
    savedDamage = damage;
    savedBadSpans = badSpans;
  }
}
