package muster.hub.index;

import java.util.HashMap;
import java.util.Map;
import java.util.function.Predicate;
import muster.proof.log.Op;
import muster.proof.merge.Series;

/** Tells when a follower that adds up counted records would no longer show what a query does. */
final class FeedEffects {
  private final QuerySource source;
  private final Verdicts verdicts;
  private final Map<Series, OnTop> sums = new HashMap<>();

  FeedEffects(QuerySource source) {
    this.source = source;
    this.verdicts = source.verdicts();
  }

  /** See {@link QueryIndex#changesEarlier}. */
  boolean changesEarlier(HeldRecord held) {
    Op op = held.record().op();
    if (op != Op.ADD && op != Op.LOG) {
      return false;
    }
    Series series = Series.of(held.record());
    if (!DoubtReader.mayHaveDoubts(source, IndexKeys.series(series))) {
      return false;
    }
    Posting record = source.postingAt(source.spotOf(held));
    OnTop onTop = op == Op.ADD ? sums.computeIfAbsent(series, this::onTopOf) : new OnTop(null);
    if (!verdicts.counts(record)) {
      // It may be what brings its fact under the count.
      return onTop.count() != null && verdicts.isMarked(record);
    }
    return sharesItsFact(record) || onTop.takesIn(record, verdicts);
  }

  private OnTop onTopOf(Series sum) {
    return source.withSeries(sum, open -> new SumReader(open).onTop());
  }

  private boolean sharesItsFact(Posting record) {
    byte[] series = record.series();
    Predicate<Posting> other = one -> !one.spot().equals(record.spot()) && verdicts.stands(one);
    FactLabel name = FactLabel.ofName(series, verdicts.nameOf(record));
    return verdicts.isMarked(record)
        && (verdicts.anyWithIdentity(series, verdicts.identityOf(record), other)
            || (record.has(Trait.NAMED) && verdicts.tracer().anyWith(series, name, false, other)));
  }
}
