package muster.proof.merge;

import java.util.List;
import muster.proof.log.Op;

/** The definition of the answer to a {@link Query.Select}. It visits every series of its keys. */
public final class SelectedRows {
  private SelectedRows() {}

  /** Throws {@link RowCounter.TooManyGroupsException} if there is no answer. */
  public static Answer answer(Query.Select query, RowSource source) {
    RowCounter counter = new RowCounter(query);
    if (query.page().after() == null) {
      count(query, source, counter);
    }
    return answer(query, source, counter);
  }

  /** The same once the rows are counted. The source may now pass over series that have no match. */
  public static Answer answer(Query.Select query, RowSource source, RowCounter counter) {
    if (query.grouping() != null) {
      return new Answer(List.of(), null, counter.summary());
    }
    RowCounter onPage = new RowCounter(query);
    PageBuilder page = new PageBuilder(query);
    source.visit(
        query,
        (series, rows) -> {
          SelectedSeries selected = new SelectedSeries(query, series, rows, source);
          int before = page.rows();
          selected.list(page);
          if (page.rows() > before && selected.inDoubt()) {
            onPage.noteDoubted(series.key());
          }
          return !page.closed();
        });
    Answer listed = page.build();
    return new Answer(
        listed.results(),
        listed.next(),
        query.page().after() == null
            ? counter.summary()
            : new RowSummary(List.of(), List.of(), onPage.summary().doubted()));
  }

  /** Adds all of the query's rows to a count. */
  public static void count(Query.Select query, RowSource source, RowCounter counter) {
    source.visitAll(
        query, (series, rows) -> new SelectedSeries(query, series, rows, source).count(counter));
    Keys keys = query.keys();
    if (keys.exact() && !query.history() && !query.filter().contested()) {
      // The key may have no series, and yet a look-alike.
      Series any = new Series(keys.kind(), keys.text(), Op.SET);
      if (source.test(query, any, rows -> new DoubtedKey(query, any, rows, source).hasMatch())) {
        counter.noteDoubted(keys.text());
      }
    }
  }
}
