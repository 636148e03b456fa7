package muster.hub.store;

import java.nio.ByteBuffer;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import muster.proof.codec.Bytes;
import muster.proof.log.FieldRecord;
import muster.protocol.replica.Extent;
import org.jspecify.annotations.Nullable;

/**
 * The records that are read from memory: all that are not yet durable, and those last committed.
 */
final class RecordCache {
  static final ByteBuffer NO_SCRATCH = ByteBuffer.allocate(0);

  private final NavigableMap<Long, Batch> batches = new ConcurrentSkipListMap<>();
  private final Map<Long, FieldRecord> restored = new ConcurrentHashMap<>();
  private final AtomicLong restoredBytes = new AtomicLong();
  private final RecentBatches committed;

  RecordCache(int recentBytes) {
    committed = new RecentBatches(recentBytes);
  }

  void add(Batch batch) {
    batches.put(batch.address, batch);
  }

  void addRestored(long address, FieldRecord record) {
    if (restored.put(address, record) == null) {
      restoredBytes.addAndGet(record.encodedSize());
    }
  }

  long restoredBytes() {
    return restoredBytes.get();
  }

  @Nullable FieldRecord find(long location, ByteBuffer scratch) {
    FieldRecord recent = committed.find(location, scratch);
    if (recent != null) {
      return recent;
    }
    long address = Location.address(location);
    Map.Entry<Long, Batch> batch = batches.floorEntry(address);
    FieldRecord record = batch == null ? null : batch.getValue().recordAt(location);
    return record == null ? restored(address) : record;
  }

  @Nullable Bytes find(Extent extent) {
    Batch batch = batches.get(extent.batch());
    return batch == null ? null : batch.extent(extent);
  }

  /** The good copy of a damaged record, until it is back on disk. */
  @Nullable FieldRecord restored(long address) {
    return restored.get(address);
  }

  /** Lets go of what a batch has made durable, and keeps the bytes that it was written as. */
  void committed(Batch batch) {
    committed.add(batch.address, batch.bytes(), batch.byteSize());
    for (long address : batch.restored()) {
      FieldRecord record = restored.remove(address);
      restoredBytes.addAndGet(record == null ? 0 : -record.encodedSize());
    }
    batches.remove(batch.address);
  }
}
