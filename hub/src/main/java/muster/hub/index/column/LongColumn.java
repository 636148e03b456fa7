package muster.hub.index.column;

/** As {@link IntColumn}. The high halves take no room while they are 0. */
public final class LongColumn {
  private final IntColumn high;
  private final IntColumn low;

  public LongColumn(ColumnSpace space) {
    high = new IntColumn(space);
    low = new IntColumn(space);
  }

  public long get(int row) {
    return (long) high.get(row) << Integer.SIZE | Integer.toUnsignedLong(low.get(row));
  }

  public void set(int row, long value) {
    high.set(row, (int) (value >> Integer.SIZE));
    low.set(row, (int) value);
  }

  public void save(ColumnFile.Saving out) {
    high.save(out);
    low.save(out);
  }

  public void load(ColumnFile.Loading in) {
    high.load(in);
    low.load(in);
  }
}
