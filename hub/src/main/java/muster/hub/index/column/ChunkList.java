package muster.hub.index.column;

import org.jspecify.annotations.Nullable;
import java.lang.foreign.MemorySegment;
import java.util.stream.IntStream;
import java.util.concurrent.atomic.AtomicReferenceArray;

/** The chunks of one column, each made when it is first written. One thread makes them. */
final class ChunkList {
  private final ColumnSpace space;
  private volatile AtomicReferenceArray<MemorySegment> chunks = new AtomicReferenceArray<>(0);

  ChunkList(ColumnSpace space) {
    this.space = space;
  }

  @Nullable MemorySegment get(int index) {
    AtomicReferenceArray<MemorySegment> all = chunks;
    return index < all.length() ? all.get(index) : null;
  }

  MemorySegment made(int index) {
    MemorySegment known = get(index);
    return known == null ? add(index) : known;
  }

  private MemorySegment add(int index) {
    if (index >= chunks.length()) {
      AtomicReferenceArray<MemorySegment> longer = new AtomicReferenceArray<>(2 * index + 1);
      IntStream.range(0, chunks.length()).forEach(i -> longer.set(i, chunks.get(i)));
      chunks = longer;
    }
    chunks.set(index, space.chunk());
    return chunks.get(index);
  }
}
