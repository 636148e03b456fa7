package muster.hub.index;

import java.util.Optional;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;
import muster.proof.log.RecordId;
import muster.proof.merge.Answer;
import muster.proof.merge.Candidate;
import muster.proof.merge.Page;
import muster.proof.merge.PageBuilder;
import muster.proof.merge.Place;
import muster.proof.merge.Query;
import muster.proof.merge.Report;
import muster.proof.merge.Result;
import muster.proof.merge.RowSource;
import muster.proof.merge.Series;
import org.jspecify.annotations.Nullable;

/** The series of the index, as a question reads them one at a time. */
final class IndexedRows implements RowSource {
  private final QuerySource source;

  IndexedRows(QuerySource source) {
    this.source = source;
  }

  @Override
  public void visit(Query.Select query, BiPredicate<Series, Rows> visitor) {
    new Lookup(query, source)
        .open(query.keys(), open -> visitor.test(open.series(), new OneSeries(query, open)));
  }

  @Override
  public Answer doubts(Query.Doubts query) {
    return new Lookup(query, source).answer();
  }

  private final class OneSeries implements Rows {
    private final Query.Select query;
    private final OpenSeries open;
    private @Nullable SetReader set;

    OneSeries(Query.Select query, OpenSeries open) {
      this.query = query;
      this.open = open;
    }

    @Override
    public Stream<Candidate> candidates() {
      return set().candidates().stream()
          .map(tip ->
              new Candidate(
                  tip.mention().id(), tip.mention().timeMillis(), set().contentOf(tip, false)));
    }

    @Override
    public Result.Latest latest() {
      return set().row(set().candidates(), query);
    }

    @Override
    public Result.Sum sum() {
      return new SumReader(open).value();
    }

    @Override
    public Stream<Report> records() {
      return inOrder(Page.FIRST);
    }

    @Override
    public void list(Predicate<Report> test, PageBuilder page) {
      inOrder(new Page(Page.FIRST.limit(), query.page().blobs(), query.page().after()))
          .filter(test)
          .takeWhile(_ -> !page.closed())
          .forEach(page::add);
    }

    private Stream<Report> inOrder(Page first) {
      return Stream.iterate(
              Optional.of(listed(first)),
              Optional::isPresent,
              last -> last.map(Answer::next).map(place -> listed(first.startingAfter(place))))
          .flatMap(some -> some.orElseThrow().results().stream())
          .map(Report.class::cast);
    }

    private Answer listed(Page wanted) {
      PageBuilder page = new PageBuilder(new Query.History(query.keys(), wanted));
      Lister lister = new Lister(source, page, wanted.blobs());
      Place after = wanted.after();
      RecordId resume =
          after != null && open.series().equals(after.series()) ? after.record() : null;
      if (query.history()) {
        lister.listAll(open, resume);
      } else {
        lister.listCounted(open, resume);
      }
      return page.build();
    }

    private SetReader set() {
      if (set == null) {
        set = new SetReader(open);
      }
      return set;
    }
  }
}
