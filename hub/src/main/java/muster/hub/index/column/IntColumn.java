package muster.hub.index.column;

import static java.lang.foreign.ValueLayout.JAVA_INT_UNALIGNED;

import java.lang.foreign.MemorySegment;

/** A number for each row, which is 0 until it is set. One thread writes while any number read. */
public final class IntColumn {
  private static final int ROWS = ColumnSpace.CHUNK_BYTES / Integer.BYTES;

  private final ChunkList chunks;

  public IntColumn(ColumnSpace space) {
    chunks = new ChunkList(space);
  }

  public int get(int row) {
    MemorySegment chunk = chunks.get(row / ROWS);
    return chunk == null ? 0 : chunk.getAtIndex(JAVA_INT_UNALIGNED, row % ROWS);
  }

  public void set(int row, int value) {
    if (value != 0 || get(row) != 0) {
      chunks.made(row / ROWS).setAtIndex(JAVA_INT_UNALIGNED, row % ROWS, value);
    }
  }

  public boolean has(int row, int flag) {
    return (get(row) & flag) != 0;
  }

  public void flag(int row, int flag) {
    set(row, get(row) | flag);
  }
}
