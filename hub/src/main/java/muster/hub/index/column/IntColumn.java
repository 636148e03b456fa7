package muster.hub.index.column;

/** A number for each row, which is 0 until it is set. One thread writes while any number read. */
public final class IntColumn {
  private static final int ROWS = ColumnChunk.WORDS;

  private final ChunkList chunks;

  public IntColumn(ColumnSpace space) {
    chunks = new ChunkList(space);
  }

  public int get(int row) {
    ColumnChunk chunk = chunks.get(row / ROWS);
    return chunk == null ? 0 : chunk.get(row % ROWS);
  }

  public void set(int row, int value) {
    if (value != 0 || get(row) != 0) {
      chunks.made(row / ROWS).set(row % ROWS, value);
    }
  }

  public boolean has(int row, int flag) {
    return (get(row) & flag) != 0;
  }

  public void flag(int row, int flag) {
    set(row, get(row) | flag);
  }

  public void save(ColumnFile.Saving out) {
    chunks.save(out);
  }

  public void load(ColumnFile.Loading in) {
    chunks.load(in);
  }
}
