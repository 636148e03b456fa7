package muster.hub.index.column;

import java.util.function.Supplier;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.merge.Result;

/** For each series, the result that was last made of two of its rows. Not thread-safe. */
public final class KeptResults {
  private static final int MAX_BYTES = 2 << 10;

  private final BytePool pool;
  private final IntColumn addresses;
  private final LongColumn rows;

  public KeptResults(ColumnSpace space) {
    pool = new BytePool(space);
    addresses = new IntColumn(space);
    rows = new LongColumn(space);
  }

  public Result get(int series, int one, int other, Supplier<Result> make) {
    long both = (long) one << Integer.SIZE | Integer.toUnsignedLong(other);
    if (addresses.get(series) != 0 && rows.get(series) == both) {
      return Decoder.whole(pool.get(addresses.get(series)), Result::read);
    }
    Result made = make.get();
    Encoder out = new Encoder();
    made.write(out);
    addresses.set(
        series, out.size() <= MAX_BYTES && isClear(made) ? pool.add(out.toByteArray()) : 0);
    rows.set(series, both);
    return made;
  }

  /** Keeps it if the series has none. */
  public void offer(int series, int one, int other, Result result) {
    if (addresses.get(series) == 0) {
      var _ = get(series, one, other, () -> result);
    }
  }

  private static boolean isClear(Result result) {
    return result instanceof Result.Latest set
        && set.candidates().stream().allMatch(one -> one.content().protection() == null);
  }
}
