package muster.hub.store;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.SortedMap;
import java.util.TreeMap;
import muster.proof.log.FieldRecord;

/**
 * Makes batches durable, one at a time and in order. A batch that fails is written again in full,
 * because a second sync of the same pages may report success without writing them.
 */
final class Committer {
  private final Parts parts;
  private final WriteQueue queue;
  private final Durable durable;
  private final Reserve reserve;
  private long bytesSinceSpaceCheck;

  /** What recovery left to be done before the first batch. */
  private DiskWork owed;

  Committer(Parts parts, WriteQueue queue, Durable durable, Reserve reserve, DiskWork owed) {
    this.parts = parts;
    this.queue = queue;
    this.durable = durable;
    this.reserve = reserve;
    this.owed = owed;
    try {
      doWhatIsOwed();
    } catch (IOException failure) {
      refused(failure);
    }
  }

  synchronized boolean commit() {
    Batch batch = queue.oldest();
    if (batch == null) {
      return false;
    }
    BatchHeader frame = batch.finish();
    try {
      writeMakingRoom(batch, ByteBuffer.wrap(batch.bytes(), 0, batch.byteSize()));
    } catch (IOException failure) {
      refused(failure);
      return false;
    }
    durable.advance(batch, frame);
    queue.committed(batch);
    parts.health.synced(frame.mark());
    parts.health.clear(Health.Trouble.COMMIT);
    parts.cache.committed(batch);
    queue.reuse(batch.release());
    return true;
  }

  private void doWhatIsOwed() throws IOException {
    owed.run();
    owed = () -> {};
  }

  private void refused(IOException failure) {
    parts.health.set(
        Health.Trouble.COMMIT,
        "the disk refuses writes (" + failure.getMessage() + "); the hub keeps trying");
  }

  private void writeMakingRoom(Batch batch, ByteBuffer bytes) throws IOException {
    if (batch.address + batch.byteSize() > Location.MAX_ADDRESS) {
      throw new IOException("a store holds at most 8 TiB");
    }
    // A catch-up can use up the margin of free space between two rounds of upkeep.
    bytesSinceSpaceCheck += batch.byteSize();
    if (bytesSinceSpaceCheck >= parts.limits.lowSpaceBytes() / 4) {
      bytesSinceSpaceCheck = 0;
      reserve.stopIfLow();
    }
    try {
      write(batch, bytes.duplicate());
    } catch (IOException failure) {
      if (!reserve.release(batch.byteSize())) {
        throw failure;
      }
      write(batch, bytes);
    }
  }

  private void write(Batch batch, ByteBuffer bytes) throws IOException {
    doWhatIsOwed();
    SortedMap<Long, byte[]> blocks = new TreeMap<>();
    for (long address : batch.restored()) {
      FieldRecord record = parts.cache.restored(address);
      if (record != null) {

        blocks.put(address, Checksum.block(record.toArrayWithKey(), address));
      }
    }
    if (!blocks.isEmpty()) {
      parts.segments.restore(blocks);
    }
    parts.segments.append(batch.address, bytes);
    parts.syncedEnd.advanceTo(batch.address + batch.byteSize());
  }
}
