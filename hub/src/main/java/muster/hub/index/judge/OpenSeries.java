package muster.hub.index.judge;

import java.util.stream.Stream;
import muster.hub.index.format.Fold;
import muster.hub.index.format.IndexKeys;
import muster.hub.index.format.Trait;
import muster.hub.index.store.SeriesReader;
import muster.hub.index.store.StoreView;
import muster.proof.log.Op;
import muster.proof.merge.Series;
import org.jspecify.annotations.Nullable;

/** One series as one query reads it. It serves until the next is opened on the same view. */
public final class OpenSeries {
  private final QuerySource source;
  private final StoreView view;
  private final Series series;
  private final byte[] key;
  private final SeriesReader reader;
  private final Selector selector;
  private @Nullable Fold fold;
  private @Nullable Boolean flags;

  public OpenSeries(QuerySource source, StoreView view, Series series) {
    this.source = source;
    this.view = view;
    this.series = series;
    this.key = IndexKeys.series(series);
    this.reader = source.store().read(view, key);
    this.selector = new Selector(source, key, reader);
  }

  public QuerySource source() {
    return source;
  }

  public Series series() {
    return series;
  }

  public byte[] key() {
    return key;
  }

  public SeriesReader reader() {
    return reader;
  }

  public Selector selector() {
    return selector;
  }

  /** Of the records that are not excluded, but for repeats on their own branches. */
  public Fold fold() {
    if (fold == null) {
      fold = reader.fold(source.scope()::standingEnd, source.scope().epochGuess());
    }
    return fold;
  }

  /** Whether any record of that fold has one of these traits. Only for a sum. */
  public boolean hasAny(Trait... traits) {
    return Stream.of(traits).anyMatch(fold()::has);
  }

  /** Whether any record of that fold is in a batch. Only for a sum. */
  public boolean hasBatches() {
    return fold().hasBatches();
  }

  public boolean hasFlags() {
    if (flags == null) {
      flags = source.relations().hasFlags(key);
    }
    return flags;
  }

  /** False only if no other record bears on any of its own, at any frontier. */
  public boolean mayHaveFlags() {
    return hasFlags() || source.relations().hasFlagsOfUnknownSeries();
  }

  /** False only if its key has no record of that op. */
  public boolean keyMayHave(Op op) {
    return source
        .store()
        .mayHave(view, IndexKeys.series(new Series(series.kind(), series.key(), op)));
  }
}
