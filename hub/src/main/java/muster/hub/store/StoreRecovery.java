package muster.hub.store;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import muster.protocol.replica.Damage;
import org.jspecify.annotations.Nullable;

/** Fills a store's contents from its files, and leaves those files ready for the next batch. */
final class StoreRecovery {
  private final Parts parts;
  private final SegmentFiles segments;
  private final List<SegmentFiles.Span> suspect = new ArrayList<>();
  private long recordedSynced;

  /**
   * Where the store stands, and what the checkpoint on disk says, if there is one.
   *
   * @param owed must be done before the next batch is written. A disk that refuses it can be read.
   */
  record Outcome(
      Durable.Point point,
      long checkpointAddress,
      List<Damage> checkpointDamage,
      long scrubAddress,
      DiskWork owed) {}

  private StoreRecovery(Parts parts) {
    this.parts = parts;
    this.segments = parts.segments;
  }

  /** Null if it has moved records to make room, and must be run again on new parts. */
  static @Nullable Outcome run(Parts parts) throws IOException {
    return new StoreRecovery(parts).run();
  }

  private @Nullable Outcome run() throws IOException {
    Checkpoint.Found found = Checkpoint.find(parts.disk, parts.badSectors);
    long synced = knownSynced(found);
    if (segments.end() < synced) {
      // The hole that this leaves is lasting evidence of the loss.
      segments.begin(synced);
    }
    Checkpoint checkpoint = resumeFrom(found);
    Compaction compaction = new Compaction(parts);
    Replay replay =
        new Replay(
            segments,
            parts.forest,
            parts.live,
            checkpoint == null ? null : checkpoint.last(),
            compaction);
    DiskWork finishTail = replayToEnd(replay, compaction, synced);
    if (compaction.hasMoved()) {
      return null;
    }
    DiskWork owed =
        () -> {
          parts.disk.syncFolder();
          compaction.finishEarlier();
          finishTail.run();
        };
    Durable.Point point =
        new Durable.Point(replay.address(), replay.mark(), parts.pages.count(), replay.last());
    Outcome outcome =
        checkpoint == null
            ? new Outcome(point, 0, List.of(), 0, owed)
            : new Outcome(
                point,
                checkpoint.last().end(),
                checkpoint.damage(),
                checkpoint.scrubAddress(),
                owed);
    findDamage(outcome.checkpointDamage());
    return outcome;
  }

  /** An address below which nothing can be a torn write. */
  private long knownSynced(Checkpoint.@Nullable Found found) throws IOException {
    SyncedEnd.Found recorded = parts.syncedEnd.load(parts.badSectors);
    recordedSynced = recorded.address();
    if (!recorded.whole() && recordedSynced == 0 && segments.isEmpty()) {
      parts.syncedEnd.create();
    }
    // That file is made before the first batch, so without all of it a tear cannot be told from a
    // loss.
    long synced = recorded.whole() ? recordedSynced : Math.max(recordedSynced, segments.end());
    return found == null ? synced : Math.max(synced, found.checkpoint().last().end());
  }

  /** Loads the checkpoint if it belongs with the other files, and otherwise deletes it. */
  private @Nullable Checkpoint resumeFrom(Checkpoint.@Nullable Found found) throws IOException {
    if (found == null || !fits(found.checkpoint())) {
      if (parts.disk.list().contains(Checkpoint.NAME)) {
        parts.disk.delete(Checkpoint.NAME);
      }
      if (parts.disk.list().contains(PageParity.NAME)) {
        parts.disk.delete(PageParity.NAME);
      }
      parts.disk.syncFolder();
      return null;
    }
    parts.pages.resumeAt(found.checkpoint().pageCount());
    parts.live.load(found.contents(), parts.forest);
    return found.checkpoint();
  }

  private boolean fits(Checkpoint checkpoint) throws IOException {
    BatchHeader last = checkpoint.last();
    return parts.pages.reaches(checkpoint.pageCount())
        && last.equals(segments.frameAt(last.address()))
        && segments.read(last.end() - 1, 1) != null;
  }

  /** Returns what must be done to the end of the last file before a batch can follow. */
  private DiskWork replayToEnd(Replay replay, Compaction compaction, long synced)
      throws IOException {
    long end = segments.end();
    long tailStart = Math.max(synced, segments.startOf(end));
    while (replay.address() < end) {
      long address = replay.address();
      long fileEnd = segments.nextStart(address, end);
      if (address >= tailStart && Tail.isTorn(segments, address, end)) {
        compaction.endFile(address, replay.mark());
        return () -> segments.cutAt(address);
      }
      if (!replay.step(end)) {
        suspect.add(new SegmentFiles.Span(address, replay.address()));
      }
      if (replay.address() == fileEnd) {
        compaction.endFile(fileEnd, replay.mark());
      }
      Replay.spill(parts.pages, parts.pages.count());
    }
    BatchHeader last = replay.last();
    if (last == null) {
      // No replay could find its way to a batch that followed the gap in the same file.
      return end > 0 ? () -> segments.begin(end) : () -> {};
    }
    if (last.end() <= recordedSynced) {
      return () -> {};
    }
    // The last run may have ended after a failed sync, leaving this batch only in the page cache.
    byte[] batch = segments.read(last.address(), last.batchBytes());
    return batch == null
        ? () -> {}
        : () -> segments.overwrite(last.address(), ByteBuffer.wrap(batch));
  }

  private void findDamage(List<Damage> known) throws IOException {
    suspect.addAll(segments.holes());
    for (SegmentFiles.Span span : suspect) {
      parts.reader.probe(parts.live, span);
    }
    for (Damage range : known) {
      // Ids may have changed since the checkpoint, so every branch is looked at.
      for (StoredBranch branch : parts.live.log(range.unit())) {
        long from = Math.max(range.from(), branch.forkAt());
        parts.reader.probe(branch, from, Math.min(range.to(), branch.size()));
      }
    }
  }
}
