package muster.hub.index.answer;

import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import muster.hub.index.doubt.DoubtReader;
import muster.hub.index.format.Subtotal;
import muster.hub.index.judge.ByStatus;
import muster.hub.index.judge.FirstSlots;
import muster.hub.index.judge.OpenSeries;
import muster.hub.index.judge.QuerySource;
import muster.hub.index.store.StoreView;
import muster.hub.index.table.DoubtSearch;
import muster.hub.index.value.SetReader;
import muster.hub.index.value.SumReader;
import muster.proof.log.Op;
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
public final class IndexedRows implements RowSource {
  /** It has read as many series and records as it may. */
  static final class TooManyRows extends RuntimeException {
    TooManyRows() {
      super(null, null, false, false);
    }
  }

  private final QuerySource source;
  private long rowsLeft;

  public IndexedRows(QuerySource source) {
    this(source, Long.MAX_VALUE);
  }

  IndexedRows(QuerySource source, long maxRows) {
    this.source = source;
    this.rowsLeft = maxRows;
  }

  @Override
  public void visit(Query.Select query, BiPredicate<Series, Rows> visitor) {
    new Lookup(query, source)
        .open(
            query.keys(),
            (series, view) -> {
              spend(query.keys().exact() ? 0 : 1);
              return visitor.test(
                  series, rowsOf(query, series, view, DoubtSearch.ALL_SPELLINGS, null));
            });
  }

  @Override
  public void visitAll(Query.Select query, BiConsumer<Series, Rows> visitor) {
    visit(
        query,
        (series, rows) -> {
          visitor.accept(series, rows);
          return true;
        });
  }

  @Override
  public boolean test(Query.Select query, Series series, Predicate<Rows> test) {
    try (StoreView view = source.store().view()) {
      return test.test(rowsOf(query, series, view, DoubtSearch.ALL_SPELLINGS, null));
    }
  }

  /** If {@code listed} is given, only the records that it offers are read. */
  Rows rowsOf(
      Query.Select query,
      Series series,
      StoreView view,
      DoubtSearch search,
      @Nullable Consumer<FirstSlots> listed) {
    return new OneSeries(query, series, view, search, listed);
  }

  private void spend(int rows) {
    source.pace();
    rowsLeft -= rows;
    if (rowsLeft < 0) {
      throw new TooManyRows();
    }
  }

  private final class OneSeries implements Rows {
    private final Query.Select query;
    private final Series series;
    private final StoreView view;
    private final DoubtSearch search;
    private final @Nullable Consumer<FirstSlots> listed;
    private @Nullable OpenSeries open;
    private @Nullable SetReader set;
    private @Nullable List<SetReader.Tip> candidates;

    OneSeries(
        Query.Select query,
        Series series,
        StoreView view,
        DoubtSearch search,
        @Nullable Consumer<FirstSlots> listed) {
      this.search = search;
      this.query = query;
      this.series = series;
      this.view = view;
      this.listed = listed;
    }

    @Override
    public Stream<Candidate> candidates() {
      return tips().stream()
          .map(tip ->
              new Candidate(
                  tip.mention().id(), tip.mention().timeMillis(), set().contentOf(tip, false)));
    }

    @Override
    public Result.Latest latest() {
      return set().row(tips(), query);
    }

    @Override
    public Result.Sum sum() {
      return new SumReader(open()).value();
    }

    @Override
    public long newestMillis() {
      return open().selector().totals(ByStatus.COUNTED).values().stream()
          .mapToLong(Subtotal::newestMillis)
          .reduce(Long.MIN_VALUE, Math::max);
    }

    @Override
    public Answer doubts(Query.Doubts asked) {
      if (search == DoubtSearch.ALL_SPELLINGS) {
        source.pace();
        return new Lookup(asked, source).answer();
      }
      PageBuilder page = new PageBuilder(asked);
      if (search == DoubtSearch.OWN_SERIES) {
        new DoubtReader(asked, page, open()).list();
      }
      return page.build();
    }

    @Override
    public Stream<Report> records() {
      return inOrder(Page.FIRST);
    }

    @Override
    public void list(Predicate<Report> test, PageBuilder page) {
      // What is offered matches, and each offer costs a pass over the series.
      int limit = Math.max(Page.FIRST.limit(), listed == null ? 0 : query.page().limit());
      inOrder(new Page(limit, query.page().blobs(), query.page().after()))
          .filter(test)
          .takeWhile(_ -> !page.closed())
          .forEach(page::add);
    }

    private Stream<Report> inOrder(Page first) {
      DatedRecords dated =
          listed == null && query.history() ? DatedRecords.of(open(), query.filter()) : null;
      if (dated != null && dated.isEmpty()) {
        return Stream.empty();
      }
      Consumer<FirstSlots> offer = dated == null ? listed : dated::offerTo;
      return Stream.iterate(
              Optional.of(listed(first, offer)),
              Optional::isPresent,
              last ->
                  last.map(Answer::next).map(place -> listed(first.startingAfter(place), offer)))
          .flatMap(some -> some.orElseThrow().results().stream())
          .map(Report.class::cast);
    }

    private Answer listed(Page wanted, @Nullable Consumer<FirstSlots> offer) {
      PageBuilder page = new PageBuilder(new Query.History(query.keys(), wanted));
      Lister lister = new Lister(source, page, wanted.blobs());
      Place after = wanted.after();
      RecordId resume = after != null && series.equals(after.series()) ? after.record() : null;
      if (offer != null) {
        lister.listOffered(offer, resume);
      } else if (query.history()) {
        lister.listAll(open(), resume);
      } else {
        lister.listCounted(open(), resume);
      }
      Answer some = page.build();
      spend(series.op() == Op.ADD ? 0 : some.results().size());
      return some;
    }

    private OpenSeries open() {
      if (open == null) {
        open = new OpenSeries(source, view, series);
      }
      return open;
    }

    private List<SetReader.Tip> tips() {
      if (candidates == null) {
        candidates = set().candidates();
      }
      return candidates;
    }

    private SetReader set() {
      if (set == null) {
        set = new SetReader(open());
      }
      return set;
    }
  }
}
