package muster.proof.merge;

import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** One series as a question reads it from the records themselves. */
record MergedRows(Query.Select query, SeriesRecords series) implements RowSource.Rows {
  @Override
  public Stream<Candidate> candidates() {
    return series.candidates().stream()
        .map(one ->
            new Candidate(one.id(), one.record().timeMillis(), Content.of(one.record(), false)));
  }

  @Override
  public Result.Latest latest() {
    return series.latest(series.candidates(), query);
  }

  @Override
  public Result.Sum sum() {
    return new MergedSum(series).value();
  }

  @Override
  public long newestMillis() {
    return series
        .counted()
        .mapToLong(one -> one.record().timeMillis())
        .reduce(Long.MIN_VALUE, Math::max);
  }

  @Override
  public Answer doubts(Query.Doubts asked) {
    return new PageFiller(asked, series.frontier(), series.sheets()).answer();
  }

  @Override
  public Stream<Report> records() {
    return placed().map(one -> series.report(one, Page.FIRST));
  }

  @Override
  public void list(Predicate<Report> test, PageBuilder page) {
    PageFiller.list(
        page,
        placed().filter(one -> test.test(series.report(one, Page.FIRST))),
        id -> series.report(Objects.requireNonNull(series.frontier().find(id)), query.page()));
  }

  private Stream<PlacedRecord> placed() {
    return query.history() ? series.all() : series.counted();
  }
}
