package muster.hub.index.store;

import java.util.Arrays;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import muster.hub.index.format.IndexKeys;
import muster.proof.log.Op;
import muster.proof.merge.Keys;
import muster.proof.merge.QueryVersion;
import muster.proof.merge.Series;
import muster.proof.merge.Spelling;
import org.jspecify.annotations.Nullable;

/** Names, in order, the series with some ops that one key and those that look like it may have. */
public final class SpellingScan implements AutoCloseable {
  private final Keys key;
  private final List<Op> ops;
  private final QueryVersion version;
  private final NavigableSet<byte[]> ahead = new TreeSet<>(Arrays::compareUnsigned);
  private final byte[] prefix;
  private final SkippingCursor stored;
  private byte[] from = {};

  public SpellingScan(BufferedStore store, Keys key, List<Op> ops, QueryVersion version) {
    this.version = version;
    this.key = key;
    this.ops = ops;
    String kind = Spelling.fold(key.kind());
    String text = Spelling.stemOfKey(key.text());
    prefix = IndexKeys.spellings(kind, text);
    for (Op op : ops) {
      ahead.add(IndexKeys.series(new Series(kind, text, op)));
    }
    ahead.addAll(store.unstoredSpellings(prefix));
    // Only now, so that it has every spelling that memory no longer had.
    stored = new SkippingCursor(store.cursor());
  }

  public @Nullable Series next() {
    while (true) {
      byte[] found = stored.moveTo(IndexKeys.spelling(prefix, from));
      if (found != null && IndexKeys.startsWith(found, prefix)) {
        ahead.add(Arrays.copyOfRange(found, prefix.length, found.length));
      }
      byte[] next = ahead.pollFirst();
      if (next == null) {
        return null;
      }
      from = IndexKeys.pastSeries(next);
      Series series = IndexKeys.parse(next);
      if (ops.contains(series.op()) && key.mayBe(series, version)) {
        return series;
      }
    }
  }

  @Override
  public void close() {
    stored.close();
  }
}
