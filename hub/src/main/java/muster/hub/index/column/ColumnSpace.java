package muster.hub.index.column;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import muster.hub.index.kv.StoreHome;

/**
 * Hands out the chunks of one table's columns, outside the heap. One thread at a time takes them.
 */
public final class ColumnSpace implements AutoCloseable {
  static final int CHUNK_BYTES = 32 << 10;
  private static final long MIN_SLAB_BYTES = 1 << 20;
  private static final long MAX_SLAB_BYTES = 16 << 20;

  private final StoreHome home;
  private final Arena arena = Arena.ofShared();
  private final List<MemorySegment> slabs = new CopyOnWriteArrayList<>();
  private MemorySegment left = MemorySegment.NULL;
  private long bytes;

  public ColumnSpace(StoreHome home) {
    this.home = home;
  }

  /** Takes the pages out of the process's resident memory. They stay in the kernel's cache. */
  public void unload() {
    slabs.stream().filter(MemorySegment::isMapped).forEach(MemorySegment::unload);
  }

  @Override
  public void close() {
    arena.close();
  }

  /** All zero. */
  MemorySegment chunk() {
    if (left.byteSize() == 0) {
      left = home.scratch(Math.clamp(bytes, MIN_SLAB_BYTES, MAX_SLAB_BYTES), arena);
      slabs.add(left);
      bytes += left.byteSize();
    }
    MemorySegment chunk = left.asSlice(0, CHUNK_BYTES);
    left = left.asSlice(CHUNK_BYTES);
    return chunk;
  }
}
