package muster.hub.index.column;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The chunks of one column, each made when it is first written. One thread makes them. */
final class ChunkList {
  private final ColumnSpace space;

  /** A reader may miss a chunk that is newer than the rows that it reads. */
  private volatile @Nullable ColumnChunk[] chunks = new ColumnChunk[0];

  ChunkList(ColumnSpace space) {
    this.space = space;
  }

  @Nullable ColumnChunk get(int index) {
    @Nullable ColumnChunk[] all = chunks;
    return index < all.length ? all[index] : null;
  }

  ColumnChunk made(int index) {
    ColumnChunk chunk = get(index);
    if (chunk == null) {
      @Nullable ColumnChunk[] all =
          index < chunks.length ? chunks : Arrays.copyOf(chunks, 2 * index + 1);
      chunk = space.chunk();
      all[index] = chunk;
      chunks = all;
    }
    return chunk;
  }

  void save(ColumnFile.Saving out) {
    out.head().varint(chunks.length);
    for (ColumnChunk chunk : chunks) {
      out.head().bool(chunk != null);
      if (chunk != null) {
        out.head().i64(chunk.sum());
        out.chunks().add(chunk);
      }
    }
  }

  void load(ColumnFile.Loading in) {
    long count = in.head().varint();
    for (int index = 0; index < count; index++) {
      if (in.head().bool()) {
        made(index).expect((int) in.head().i64());
        in.chunks().add(made(index));
      }
    }
  }
}
