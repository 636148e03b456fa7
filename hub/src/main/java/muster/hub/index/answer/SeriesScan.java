package muster.hub.index.answer;

import java.util.Arrays;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import muster.hub.index.format.IndexKeys;
import muster.hub.index.judge.QuerySource;
import muster.hub.index.store.SkippingCursor;
import muster.hub.index.store.StoreView;
import muster.proof.log.FieldRecord;
import muster.proof.log.Op;
import muster.proof.merge.Series;
import muster.protocol.replica.Branch;
import org.jspecify.annotations.Nullable;

/**
 * Names, in order, the series with a prefix that may have records in a frontier.
 *
 * <p>The index has the series of all time, and an early frontier may have almost none of them. So
 * once its series have cost as much as reading the frontier's records would, it takes the rest from
 * those records. That bounds a page's work by the size of its frontier, however much has been
 * written since.
 */
final class SeriesScan implements AutoCloseable {
  private static final int SERIES_PER_PASS = 16_384;
  private static final int READ_BYTES = 256 << 10;

  /** Visiting a series costs about as much as reading this many records. */
  private static final int RECORDS_PER_SERIES = 4;

  private final QuerySource source;
  private final byte[] prefix;
  private final boolean setsOnly;
  private final StoreView view;
  private final @Nullable SkippingCursor setKeys;
  private final NavigableSet<byte[]> ahead = new TreeSet<>(Arrays::compareUnsigned);
  private byte[] from;
  private long leftFromIndex;
  private boolean recordsHaveMore = true;

  SeriesScan(QuerySource source, byte[] prefix, byte[] first, boolean setsOnly) {
    this.source = source;
    this.setsOnly = setsOnly;
    this.prefix = prefix;
    this.from = first;
    this.leftFromIndex = source.scope().records() / RECORDS_PER_SERIES;
    source.store().unstoredSeries(prefix).forEach(this::offer);
    // Only now, so that it has every series that memory no longer had.
    this.view = source.store().view();
    this.setKeys = setsOnly ? new SkippingCursor(source.store().cursor()) : null;
  }

  /** For reading the series, since its cursor is already there. */
  StoreView view() {
    return view;
  }

  byte @Nullable [] next() {
    if (leftFromIndex > 0) {
      byte[] stored = nextStored();
      if (stored != null && IndexKeys.startsWith(stored, prefix)) {
        ahead.add(stored);
      }
    } else if (leftFromIndex == 0 || (ahead.isEmpty() && recordsHaveMore)) {
      findInRecords();
    }
    leftFromIndex--;
    byte[] series = ahead.pollFirst();
    if (series != null) {
      from = IndexKeys.pastSeries(series);
    }
    return series;
  }

  @Override
  public void close() {
    view.close();
    if (setKeys != null) {
      setKeys.close();
    }
  }

  private byte @Nullable [] nextStored() {
    if (setKeys != null) {
      return IndexKeys.seriesOfSetKey(setKeys.moveTo(IndexKeys.setKey(from)));
    }
    byte[] chunk = view.chunks().moveTo(from);
    return chunk != null && IndexKeys.startsWith(chunk, prefix)
        ? IndexKeys.seriesOfChunk(chunk)
        : null;
  }

  private void findInRecords() {
    ahead.clear();
    for (int segment : source.scope().segmentsInUnitOrder()) {
      Branch branch = source.carrier(source.scope().unitOf(segment), segment);
      long end = source.scope().end(segment);
      for (long position = 0; position < end; ) {
        List<FieldRecord> records = branch.read(position, end, READ_BYTES);
        position += records.size();
        for (FieldRecord record : records) {
          offer(IndexKeys.series(Series.of(record)));
          if (ahead.size() > SERIES_PER_PASS) {
            ahead.pollLast();
          }
        }
      }
    }
    recordsHaveMore = ahead.size() == SERIES_PER_PASS;
  }

  private void offer(byte[] series) {
    if (IndexKeys.startsWith(series, prefix)
        && Arrays.compareUnsigned(series, from) >= 0
        && (!setsOnly || IndexKeys.opOf(series) == Op.SET)) {
      ahead.add(series);
    }
  }
}
