package muster.proof.merge;

import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import muster.proof.log.Op;
import muster.proof.log.RecordId;
import muster.proof.log.RecordRole;
import muster.proof.merge.Report.Status;
import org.jspecify.annotations.Nullable;

/** Fills one page of an answer, a series at a time. */
final class PageFiller implements RowSource {
  private final Query query;
  private final FrontierRecords records;
  private final CurrentSheets sheets;
  private final PageBuilder page;

  PageFiller(Query query, FrontierRecords records) {
    this(query, records, new CurrentSheets(records, _ -> true));
  }

  PageFiller(Query query, FrontierRecords records, CurrentSheets sheets) {
    this.query = query;
    this.records = records;
    this.sheets = sheets;
    page = new PageBuilder(query);
  }

  Answer answer() {
    if (query instanceof Query.Select select) {
      return SelectedRows.answer(select, this);
    }
    if (query instanceof Query.WithPending(Query asked)) {
      return new PageFiller(asked, records.withPending()).answer();
    }
    if (query instanceof Query.Unit unit) {
      addUnit(unit);
    } else {
      records.seriesFor(query).takeWhile(_ -> !page.closed()).forEach(this::add);
    }
    Answer rows = page.build();
    if (query instanceof Query.Overruled overruled && records.roster().hasPendingGrants()) {
      return rows.notingPending(overruled, other -> new PageFiller(other, records).answer());
    }
    return query instanceof Query.Values values && values.version() != QueryVersion.V1
        ? rows.noting(firstDoubt(values, rows.next()))
        : rows;
  }

  /** One key has its doubts on every page. Otherwise a page has those of its own series. */
  private Answer firstDoubt(Query.Values values, @Nullable Place next) {
    PageFiller doubts = new PageFiller(values.firstDoubt(), records, sheets);
    Series past = Place.seriesOf(values.page().after());
    Series last = Place.seriesOf(next);
    records
        .seriesFor(doubts.query)
        .filter(one ->
            values.keys().exact()
                || ((past == null || one.compareTo(past) > 0)
                    && (last == null || one.compareTo(last) <= 0)))
        .takeWhile(_ -> doubts.page.rows() == 0)
        .forEach(doubts::add);
    return doubts.page.build();
  }

  @Override
  public void visit(Query.Select select, BiPredicate<Series, Rows> visitor) {
    var _ =
        rowsOf(select, records.seriesFor(select))
            .allMatch(rows -> visitor.test(rows.series().series(), rows));
  }

  @Override
  public boolean test(Query.Select select, Series series, Predicate<Rows> test) {
    return test.test(new MergedRows(select, new SeriesRecords(records, sheets, series)));
  }

  @Override
  public void visitAll(Query.Select select, BiConsumer<Series, Rows> visitor) {
    rowsOf(select, records.seriesOf(select.keys()))
        .forEach(rows -> visitor.accept(rows.series().series(), rows));
  }

  private Stream<MergedRows> rowsOf(Query.Select select, Stream<Series> some) {
    return some.filter(key -> select.reads(key.op()))
        .map(key -> new MergedRows(select, new SeriesRecords(records, sheets, key)));
  }

  private void add(Series key) {
    Op op = key.op();
    boolean wanted =
        switch (query) {
          case Query.Values _, Query.Doubts _, Query.Requested _, Query.Overruled _ ->
              op != Op.SHEET;
          case Query.Contested _ -> op == Op.SET;
          case Query.Newest _, Query.Counts _, Query.Named _ -> op == Op.ADD;
          case Query.Sheets _ -> op == Op.SHEET;
          case Query.History _, Query.Unit _, Query.Select _, Query.WithPending _ -> true;
        };
    if (!wanted
        || (query instanceof Query.Doubts asked
            && records.undoubted().contains(undoubted(asked, key)))) {
      return;
    }
    SeriesRecords series = new SeriesRecords(records, sheets, key);
    switch (query) {
      case Query.Values _, Query.Contested _ -> addValue(series);
      case Query.Overruled _ -> addOverruled(series);
      case Query.History _, Query.Unit _, Query.Select _, Query.WithPending _ ->
          list(series, series.all());
      case Query.Requested asked -> list(series, series.standing().filter(one -> isOf(asked, one)));
      case Query.Named asked ->
          list(series, series.standing().filter(one -> asked.matches(one.record())));
      case Query.Newest asked -> addNewest(series, asked);
      case Query.Counts _ -> list(series, new MergedSum(series).openCounts());
      case Query.Sheets _ -> addSheet(series);
      case Query.Doubts asked -> addDoubts(series, asked);
    }
  }

  private void addOverruled(SeriesRecords series) {
    if (series.series().op() == Op.SET) {
      addValue(series);
    }
    series
        .all()
        .filter(one -> records.unit(one.unit()).isDenied(one))
        .filter(one -> !records.unit(one.unit()).branchesOf(one).isEmpty())
        .collect(
            Collectors.toMap(
                PlacedRecord::unit,
                PlacedRecord::id,
                BinaryOperator.<RecordId>maxBy(Comparator.naturalOrder())))
        .values()
        .stream()
        .sorted()
        .takeWhile(_ -> !page.closed())
        .forEach(id -> page.addDenied(reportOf(series, id)));
  }

  private void addValue(SeriesRecords series) {
    Op op = series.series().op();
    if (op == Op.LOG) {
      list(series, series.counted());
    } else if (op == Op.ADD) {
      Result.Sum sum = new MergedSum(series).value();
      if (!sum.parts().isEmpty()) {
        page.add(sum);
      }
    } else if (series.counted().findAny().isPresent()) {
      List<PlacedRecord> shown =
          query instanceof Query.Overruled
              ? series.lasts().stream().filter(this::isOverruled).toList()
              : series.candidates();
      page.add(series.latest(shown, query));
    }
  }

  /** Whether another unit supersedes it, or the report that it restates. */
  private boolean isOverruled(PlacedRecord last) {
    return records.supersededBy(last.series(), (by, id) -> by.unit() != id.unit()).test(last);
  }

  private static boolean isOf(Query.Requested asked, PlacedRecord record) {
    return record.unit() == asked.unit()
        && (asked.matches(record.record().requestId())
            || asked.requestId().equals(record.oldTakeId()));
  }

  private void addNewest(SeriesRecords sum, Query.Newest asked) {
    NewestReport<PlacedRecord> newest =
        new NewestReport<>(Comparator.comparing(PlacedRecord::mention, Mention.RANK));
    SummedAdds summed = sum.summed();
    // Any summed addition will do, or any but a take, unless so many are newer that it is not seen.
    boolean mayBeUnseen =
        summed.size() > 0 && sum.all().count() + summed.takes() >= NewestReport.MAX_RECORDS;
    Stream<PlacedRecord> ofSummed =
        mayBeUnseen
            ? summed.newest(NewestReport.MAX_RECORDS, asked.untilMillis(), true)
            : summed.newest(1, asked.untilMillis(), asked.anyChange());
    Stream.concat(sum.all(), ofSummed)
        .forEach(one -> {
          Status status = records.unit(one.unit()).statusOf(one);
          BatchName batch = one.batch();
          if (batch != null && status != Status.EXCLUDED && status != Status.DENIED) {
            newest.noteBatch(one.unit(), one.id().position(), batch);
          }
          if (status.stands() && one.record().timeMillis() <= asked.untilMillis()) {
            newest.add(one);
          }
        });
    PlacedRecord found =
        newest.answer(
            asked,
            PlacedRecord::id,
            PlacedRecord::spelledId,
            id -> {
              PlacedRecord one = find(id);
              return sum.isSuperseded(one) || sum.statusOf(one) != Status.COUNTED;
            },
            one ->
                SumDoubtFinder.isTake(one)
                    || one.details().role() == RecordRole.CANCEL
                    || Withdrawals.reportsNothing(one.record(), query.version()));
    list(sum, Stream.ofNullable(found));
  }

  private void addSheet(SeriesRecords sheet) {
    SheetChoice choice = sheets.of(sheet.series());
    for (Report candidate : choice.candidates()) {
      PlacedRecord held = find(candidate.id());
      page.add(sheet.report(held, query.page()).marked(choice.statusOf(candidate), false));
    }
  }

  private void addDoubts(SeriesRecords series, Query.Doubts asked) {
    DoubtFinder finder = new DoubtFinder(asked, series);
    Result.Doubt onValue = finder.onValue();
    if (onValue != null) {
      page.add(onValue);
    }
    TreeMap<RecordId, Cause> causes = new TreeMap<>();
    boolean[] doubted = {onValue != null};
    finder.onRecords((cause, record) -> {
      doubted[0] = true;
      keep(page, causes, record, cause, BinaryOperator.minBy(Comparator.naturalOrder()));
    });
    if (!doubted[0] && asked.keys().exact()) {
      records.undoubted().add(undoubted(asked, series.series()));
    }
    causes.forEach((id, cause) -> page.add(new Result.Doubt(cause, reportOf(series, id))));
  }

  private static FrontierRecords.Undoubted undoubted(Query.Doubts asked, Series series) {
    return new FrontierRecords.Undoubted(asked.keys(), asked.findsHiddenReports(), series);
  }

  private void addUnit(Query.Unit asked) {
    UnitBranches unit = records.unit(asked.unit());
    Place after = query.page().after();
    RecordId last = after == null ? null : after.record();
    long from =
        Math.max(asked.from(), last == null || last.unit() != asked.unit() ? 0 : last.position());
    TreeMap<RecordId, Series> wanted = new TreeMap<>();
    for (int branch = 0; branch < unit.count(); branch++) {
      // One more, since the record at which the last page ended may be among them.
      for (long at = from; at < unit.sizeOf(branch) && at - from <= page.rowsWanted(); at++) {
        PlacedRecord record = Objects.requireNonNull(unit.at(branch, at));
        keep(page, wanted, record, record.series(), (same, _) -> same);
      }
    }
    // One series is judged at a time, and no record is held, since either may be large.
    record Judged(Status status, boolean superseded) {}
    TreeMap<RecordId, Judged> judged = new TreeMap<>();
    wanted.keySet().stream()
        .collect(Collectors.groupingBy(wanted::get))
        .forEach((key, ids) -> {
          SeriesRecords series = new SeriesRecords(records, sheets, key);
          ids.stream()
              .map(this::find)
              .forEach(one ->
                  judged.put(one.id(), new Judged(series.statusOf(one), series.isSuperseded(one))));
        });
    judged.forEach((id, as) -> {
      if (!page.closed()) {
        page.add(
            Report.of(id, find(id).record(), query.page().blobs(), as.status(), as.superseded()));
      }
    });
  }

  private void list(SeriesRecords series, Stream<PlacedRecord> some) {
    list(page, some, id -> reportOf(series, id));
  }

  /** Adds the first of these records that the page wants. */
  static void list(
      PageBuilder page, Stream<PlacedRecord> some, Function<RecordId, Report> reportOf) {
    TreeMap<RecordId, Boolean> ids = new TreeMap<>();
    some.forEach(record -> keep(page, ids, record, true, (same, _) -> same));
    ids.keySet().stream()
        .takeWhile(_ -> !page.closed())
        .forEach(id -> page.add(reportOf.apply(id)));
  }

  /** Keeps the lowest ids that the page has room for, and one to close it. */
  private static <T> void keep(
      PageBuilder page,
      NavigableMap<RecordId, T> kept,
      PlacedRecord record,
      T value,
      BinaryOperator<T> merge) {
    if (page.wants(page.placeOf(record.series(), record.id()))) {
      kept.merge(record.id(), value, merge);
      if (kept.size() > page.rowsWanted()) {
        kept.pollLastEntry();
      }
    }
  }

  private Report reportOf(SeriesRecords series, RecordId id) {
    return series.report(find(id), query.page());
  }

  private PlacedRecord find(RecordId id) {
    return Objects.requireNonNull(records.find(id));
  }
}
