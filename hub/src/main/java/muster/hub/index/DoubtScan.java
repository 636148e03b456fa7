package muster.hub.index;

import java.util.Arrays;
import java.util.NavigableSet;
import java.util.TreeSet;
import muster.proof.log.Op;
import muster.proof.merge.Keys;
import muster.proof.merge.Series;
import muster.proof.merge.Spelling;
import org.jspecify.annotations.Nullable;

/** Names, in order, the series that may have a row in the answer to a {@link Query.Doubts}. */
final class DoubtScan implements AutoCloseable {
  private final Keys keys;
  private final NavigableSet<byte[]> ahead = new TreeSet<>(Arrays::compareUnsigned);

  /** Stored keys with this prefix name more series: an exact key's spellings, or else doubts. */
  private final byte[] prefix;

  private final Seeker stored;
  private final @Nullable Series last;
  private byte[] from;

  /** The scan of a prefix may be kept to the series past {@code after} and up to {@code last}. */
  DoubtScan(BufferedStore store, Keys keys, @Nullable Series after, @Nullable Series last) {
    this.keys = keys;
    this.last = last;
    this.from = after == null ? new byte[0] : IndexKeys.pastSeries(IndexKeys.series(after));
    if (keys.exact()) {
      String kind = Spelling.fold(keys.kind());
      String text = Spelling.fold(keys.text());
      prefix = IndexKeys.spellings(kind, text);
      for (Op op : Op.OF_VALUES) {
        ahead.add(IndexKeys.series(new Series(kind, text, op)));
      }
      ahead.addAll(store.unstoredSpellings(prefix));
    } else {
      prefix = IndexKeys.doubts(IndexKeys.prefix(keys));
    }
    // Only now, so that it has every spelling that memory no longer had.
    stored = new Seeker(store.cursor());
  }

  @Nullable Series next() {
    while (true) {
      byte[] resume = from.length == 0 ? prefix : storedKeyOf(from);
      byte[] key = stored.moveTo(Arrays.compareUnsigned(resume, prefix) > 0 ? resume : prefix);
      if (key != null && IndexKeys.startsWith(key, prefix)) {
        ahead.add(
            keys.exact()
                ? Arrays.copyOfRange(key, prefix.length, key.length)
                : IndexKeys.seriesOfDoubt(key));
      }
      byte[] next = ahead.pollFirst();
      if (next == null) {
        return null;
      }
      from = IndexKeys.pastSeries(next);
      Series series = IndexKeys.parse(next);
      if (last != null && series.compareTo(last) > 0) {
        return null;
      }
      if (keys.contains(series) || keys.resembles(series)) {
        return series;
      }
    }
  }

  @Override
  public void close() {
    stored.close();
  }

  private byte[] storedKeyOf(byte[] series) {
    return keys.exact() ? IndexKeys.spelling(prefix, series) : IndexKeys.doubts(series);
  }
}
