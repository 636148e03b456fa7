package muster.hub.index.store;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import muster.hub.index.format.IndexKeys;
import muster.proof.merge.Keys;
import org.jspecify.annotations.Nullable;

/** Names the series of some kinds, in order. It keeps no cursor open between calls. */
public final class KindSeries {
  private final Deque<byte[]> prefixes = new ArrayDeque<>();
  private final NavigableSet<byte[]> ahead = new TreeSet<>(Arrays::compareUnsigned);
  private byte[] from = {};
  private long newestEpoch;

  /** The kinds must be in order. */
  public KindSeries(BufferedStore store, List<String> kinds) {
    for (String kind : kinds) {
      prefixes.add(IndexKeys.prefix(Keys.all(kind)));
      ahead.addAll(store.unstoredSeries(prefixes.getLast()));
    }
  }

  public boolean isDone() {
    return prefixes.isEmpty();
  }

  /** The last epoch in which the series that was just named may have postings. */
  public long newestEpoch() {
    return newestEpoch;
  }

  /** The view must be newer than this object. */
  public byte @Nullable [] next(StoreView view) {
    for (; !isDone(); prefixes.removeFirst()) {
      byte[] prefix = prefixes.getFirst();
      byte[] chunk = view.chunks().moveTo(IndexKeys.startsWith(from, prefix) ? from : prefix);
      byte[] series =
          chunk != null && IndexKeys.startsWith(chunk, prefix)
              ? IndexKeys.seriesOfChunk(chunk)
              : null;
      newestEpoch = series == null || chunk == null ? 0 : IndexKeys.epochOf(chunk);
      if (!ahead.isEmpty()
          && IndexKeys.startsWith(ahead.first(), prefix)
          && (series == null || Arrays.compareUnsigned(ahead.first(), series) <= 0)) {
        series = ahead.removeFirst();
        newestEpoch = Long.MAX_VALUE;
      }
      if (series != null) {
        from = IndexKeys.pastSeries(series);
        return series;
      }
    }
    return null;
  }
}
