package muster.hub.index.column;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.locks.Lock;
import java.util.function.BooleanSupplier;
import muster.hub.index.kv.StoreHome;

/**
 * Hands out the chunks of one table's columns, outside the heap. One thread at a time takes them.
 */
public final class ColumnSpace implements AutoCloseable {
  private static final long MIN_SLAB_BYTES = 1 << 20;
  private static final long MAX_SLAB_BYTES = 16 << 20;

  private final StoreHome home;
  private final Lock writing;
  private final Arena arena = Arena.ofShared();
  private final List<MemorySegment> slabs = new CopyOnWriteArrayList<>();
  private MemorySegment left = MemorySegment.NULL;
  private long bytes;
  private long touchedBytes;
  private int round;

  /** {@code writing} is held for every write, and is reentrant. */
  public ColumnSpace(StoreHome home, Lock writing) {
    this.home = home;
    this.writing = writing;
  }

  /** Has each chunk checked again before this thread next reads it. */
  public synchronized void distrust() {
    round++;
  }

  /** Takes the pages out of the process's resident memory. They stay in the kernel's cache. */
  public void unload() {
    slabs.stream().filter(MemorySegment::isMapped).forEach(MemorySegment::unload);
  }

  /** For the thread that writes. It keeps a long pass from making the whole table resident. */
  public void touched(long moreBytes) {
    touchedBytes += moreBytes;
    if (touchedBytes > 2 * MAX_SLAB_BYTES) {
      touchedBytes = 0;
      unload();
    }
  }

  @Override
  public void close() {
    arena.close();
  }

  public long bytes() {
    return bytes;
  }

  int round() {
    return round;
  }

  boolean betweenWrites(BooleanSupplier test) {
    writing.lock();
    try {
      return test.getAsBoolean();
    } finally {
      writing.unlock();
    }
  }

  /** All zero. */
  ColumnChunk chunk() {
    if (left.byteSize() == 0) {
      left = home.scratch(Math.clamp(bytes, MIN_SLAB_BYTES, MAX_SLAB_BYTES), arena);
      slabs.add(left);
      bytes += left.byteSize();
    }
    MemorySegment chunk = left.asSlice(0, ColumnChunk.BYTES);
    left = left.asSlice(ColumnChunk.BYTES);
    return new ColumnChunk(chunk, this);
  }
}
