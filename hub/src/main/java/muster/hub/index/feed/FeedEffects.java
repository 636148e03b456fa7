package muster.hub.index.feed;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import muster.hub.index.doubt.DoubtReader;
import muster.hub.index.format.FactLabel;
import muster.hub.index.format.Group;
import muster.hub.index.format.HeldRecord;
import muster.hub.index.format.IndexKeys;
import muster.hub.index.format.Posting;
import muster.hub.index.format.Trait;
import muster.hub.index.judge.AddsAfterCount;
import muster.hub.index.judge.QuerySource;
import muster.hub.index.judge.Verdicts;
import muster.hub.index.store.RequestIds;
import muster.hub.index.value.SumReader;
import muster.proof.log.Op;
import muster.proof.merge.Series;

/** Tells when a follower that adds up counted records would no longer show what a query does. */
public final class FeedEffects {
  private final QuerySource source;
  private final Verdicts verdicts;
  private final Map<Series, AddsAfterCount> sums = new HashMap<>();

  public FeedEffects(QuerySource source) {
    this.source = source;
    this.verdicts = source.verdicts();
  }

  /** See {@code QueryIndex.changesEarlier}. */
  public boolean changesEarlier(HeldRecord held) {
    if (!isApplied(held)) {
      return false;
    }
    Series series = Series.of(held.record());
    if (!DoubtReader.mayHaveDoubts(source, IndexKeys.series(series))) {
      return false;
    }
    Posting record = source.postingAt(source.addressOf(held));
    AddsAfterCount onTop =
        series.op() == Op.ADD
            ? sums.computeIfAbsent(series, this::onTopOf)
            : new AddsAfterCount(null);
    if (!verdicts.counts(record)) {
      // It may be what brings its fact under the count.
      return onTop.count() != null && verdicts.isFlagged(record);
    }
    return sharesItsFact(record) || onTop.takesIn(record, verdicts);
  }

  /** See {@code QueryIndex.anyIsMarkedByOthers}. */
  public boolean isMarkedByOthers(HeldRecord held) {
    if (!isApplied(held)) {
      return false;
    }
    Posting record = source.postingAt(source.addressOf(held));
    return verdicts.isFlagged(record) || record.group().batch() != Group.NO_BATCH;
  }

  /** Whether a follower applies it as it is listed, with no query. */
  private static boolean isApplied(HeldRecord held) {
    return held.record().op() == Op.ADD || held.record().op() == Op.LOG;
  }

  private AddsAfterCount onTopOf(Series sum) {
    return source.withSeries(sum, open -> new SumReader(open).onTop());
  }

  private boolean sharesItsFact(Posting record) {
    byte[] series = record.series();
    Predicate<Posting> other =
        one -> !one.address().equals(record.address()) && verdicts.stands(one);
    FactLabel name = FactLabel.ofName(series, verdicts.nameOf(record));
    return verdicts.isFlagged(record)
        && (verdicts.anyWithIdentity(series, verdicts.identityOf(record), other)
            || (record.has(Trait.NAMED) && verdicts.tracer().anyWith(series, name, false, other)));
  }

  /** Whether one of these request ids is also used on another branch. */
  public static boolean anyHasRivals(QuerySource source, List<ChangeScan.UnitsId> ids) {
    return ids.stream()
        .anyMatch(id -> RequestIds.firstUses(source.store(), id.unit(), id.requestId()).size() > 1);
  }
}
