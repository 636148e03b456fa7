package muster.hub.index.store;

import java.util.List;
import java.util.SplittableRandom;
import muster.hub.index.format.IndexKeys;
import muster.hub.index.kv.OrderedStore;
import muster.proof.log.Op;
import muster.proof.merge.DoubtRules;
import muster.proof.merge.Keys;
import muster.proof.merge.Page;
import muster.proof.merge.Query;
import muster.proof.merge.Series;
import org.jspecify.annotations.Nullable;

/**
 * The series that have many flags. They are read before anyone asks, so that no reader has to wait
 * while their records are judged: after an import, a restore, a revocation or a restart.
 */
public final class HeavySeries {
  /** One flag in this many notes its series, so those with many are noted with no counter. */
  private static final int FLAGS_PER_NOTE = 2048;

  private static final Page FIRST_ROW = Page.first(1).abridging();

  private HeavySeries() {}

  /** Whether a flag at this position is one that notes its series. */
  static boolean notesSeries(long position) {
    return new SplittableRandom(position).nextInt(FLAGS_PER_NOTE) == 0;
  }

  /** The first noted series after that one, if there is one. */
  public static @Nullable Series next(BufferedStore store, @Nullable Series after) {
    byte[] from =
        after == null ? IndexKeys.allSeries() : IndexKeys.pastSeries(IndexKeys.series(after));
    try (OrderedStore.Cursor notes = store.cursor()) {
      byte[] series = IndexKeys.seriesOfHeavy(notes.seek(IndexKeys.heavy(from)));
      return series == null ? null : IndexKeys.parse(series);
    }
  }

  /** What a query and a decision ask of a series. */
  public static List<Query> queriesOn(Series series) {
    Keys key = Keys.one(series.kind(), series.key());
    return List.of(
        series.op() == Op.SHEET
            ? new Query.Sheets(key, FIRST_ROW)
            : new Query.Values(key, FIRST_ROW),
        new Query.Doubts(key, FIRST_ROW, DoubtRules.THIRD),
        new Query.Newest(key, Long.MAX_VALUE, false, FIRST_ROW));
  }
}
