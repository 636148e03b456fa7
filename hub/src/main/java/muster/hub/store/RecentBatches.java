package muster.hub.store;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.concurrent.locks.StampedLock;
import muster.proof.log.FieldRecord;
import org.jspecify.annotations.Nullable;

/**
 * The last bytes that were committed, in a ring. The index and lagging peers read their records
 * from it. As objects, those would be copied by every collection, and lengthen its pause.
 *
 * <p>One thread adds, and never waits for a reader.
 */
final class RecentBatches {
  private final StampedLock lock = new StampedLock();
  private final int maxBytes;

  /** It grows as it first fills, so a quiet hub keeps little. */
  private byte[] ring = {};

  // It has the addresses [start, end), counted round the ring from the origin.
  private long origin;
  private long start;
  private long end;

  RecentBatches(int maxBytes) {
    this.maxBytes = maxBytes;
  }

  void add(long address, byte[] batch, int length) {
    long stamp = lock.writeLock();
    try {
      origin = address == end ? origin : address;
      end = address + length;
      start = Math.max(origin, end - maxBytes);
      if (ring.length < end - start) {
        ring = Arrays.copyOf(ring, (int) Math.min(2 * (end - start), maxBytes));
      }
      for (long next = Math.max(start, address); next < end; ) {
        int at = offsetOf(next);
        int count = (int) Math.min(end - next, maxBytes - at);
        System.arraycopy(batch, (int) (next - address), ring, at, count);
        next += count;
      }
    } finally {
      lock.unlockWrite(stamp);
    }
  }

  /**
   * Null if it is not here, or a batch is being added just now. It is put in {@code scratch} if it
   * fits.
   */
  @SuppressWarnings("ByteBufferBackingArray")
  @Nullable FieldRecord find(long location, ByteBuffer scratch) {
    long stamp = lock.tryOptimisticRead();
    byte[] bytes = ring;
    int at = offsetOf(Location.address(location));
    if (Location.address(location) < start
        || Location.end(location) > end
        || !lock.validate(stamp)) {
      return null;
    }
    int length = Location.blockBytes(location) - Checksum.BYTES;
    ByteBuffer into = length <= scratch.remaining() ? scratch : ByteBuffer.allocate(length);
    int beforeEnd = Math.min(length, bytes.length - at);
    into.put(bytes, at, beforeEnd).put(bytes, 0, length - beforeEnd);
    return lock.validate(stamp)
        ? FieldRecord.inPlaceWithKey(into.array(), into.position() - length, length)
        : null;
  }

  private int offsetOf(long address) {
    return (int) ((address - origin) % maxBytes);
  }
}
