package muster.hub.index.answer;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;
import muster.hub.index.doubt.DoubtReader;
import muster.hub.index.doubt.PlainSeries;
import muster.hub.index.format.FactLabel;
import muster.hub.index.format.IndexKeys;
import muster.hub.index.format.RecordAddress;
import muster.hub.index.format.RecordLink;
import muster.hub.index.format.Slot;
import muster.hub.index.judge.FirstSlots;
import muster.hub.index.judge.OpenSeries;
import muster.hub.index.judge.QuerySource;
import muster.hub.index.scope.UnitScope;
import muster.hub.index.store.RequestIds;
import muster.hub.index.store.SpellingScan;
import muster.hub.index.store.StoreView;
import muster.hub.index.value.AwaitingCounts;
import muster.hub.index.value.NewestReader;
import muster.hub.index.value.SetReader;
import muster.hub.index.value.SumReader;
import muster.proof.log.Op;
import muster.proof.log.RecordId;
import muster.proof.merge.Answer;
import muster.proof.merge.Keys;
import muster.proof.merge.PageBuilder;
import muster.proof.merge.Place;
import muster.proof.merge.Query;
import muster.proof.merge.Report;
import muster.proof.merge.Result;
import muster.proof.merge.SerialNumbers;
import muster.proof.merge.Series;
import muster.proof.merge.SheetChoice;
import org.jspecify.annotations.Nullable;

/** Answers one query at one frontier, by visiting its series in order. */
public final class Lookup {
  private final Query query;
  private final QuerySource source;
  private final Place after;
  private final PageBuilder page;
  private final Lister lister;

  /** Those that it has visited for their values, and that may be in doubt. */
  private final List<Series> suspects = new ArrayList<>(0);

  public Lookup(Query query, QuerySource source) {
    this.query = query;
    this.source = source;
    Place resume = query.page().after();
    this.after = resume == null ? new Place(null, null) : resume;
    this.page = new PageBuilder(query);
    this.lister = new Lister(source, page, query.page().blobs());
  }

  public Answer answer() {
    switch (query) {
      case Query.Select select -> {
        return QuestionReader.answer(select, source);
      }
      case Query.WithPending(Query asked) -> {
        try (QuerySource wider = source.withPending()) {
          return new Lookup(asked, wider.answering(asked)).answer();
        }
      }
      case Query.Contested contested -> {
        return new ContestedReader(contested, source).answer();
      }

      case Query.Doubts doubts when doubts.keys().exact() -> visitSpellings(doubts, _ -> false);
      case Query.Doubts doubts -> scanDoubts(doubts, null, null);
      case Query.Values _,
          Query.History _,
          Query.Overruled _,
          Query.Newest _,
          Query.Counts _,
          Query.Sheets _ ->
          open(Objects.requireNonNull(query.keys()), this::add);
      case Query.Requested one -> findRequested(one);
      case Query.Named one -> open(one.keys(), (series, _) -> addNamed(one, series));
      case Query.Unit one -> {
        UnitScope unit = source.scope().unit(one.unit());
        if (unit != null && after.series() == null) {
          lister.listUnit(unit, one.from(), after.record());
        }
      }
    }
    Answer rows = page.build();
    if (query instanceof Query.Overruled overruled
        && source.scope().withPending().countsPending()) {
      return rows.notingPending(overruled, other -> new Lookup(other, source).answer());
    }
    return query instanceof Query.Values values
        ? rows.noting(firstDoubt(values, rows.next()))
        : rows;
  }

  private Answer firstDoubt(Query.Values values, @Nullable Place next) {
    Lookup doubts = new Lookup(values.firstDoubt(), source);
    if (values.keys().exact()) {
      boolean sawAll = after.series() == null && next == null;
      doubts.visitSpellings(
          values.firstDoubt(),
          series -> sawAll && values.keys().contains(series) && !suspects.contains(series));
      return doubts.page.build();
    }
    Series last = Place.seriesOf(next);
    try (StoreView view = source.store().view()) {
      suspects.stream()
          .filter(series -> after.series() == null || series.compareTo(after.series()) > 0)
          .takeWhile(
              series -> !doubts.page.closed() && (last == null || series.compareTo(last) <= 0))
          .forEach(series -> doubts.visit(view, series));
    }
    return doubts.page.build();
  }

  /** See {@code QueryIndex.doubtsBetween}. */
  public static Answer doubtsBetween(
      Query.Doubts query, @Nullable Series after, @Nullable Series last, QuerySource source) {
    Lookup lookup = new Lookup(query, source);
    lookup.scanDoubts(query, after, last);
    return lookup.page.build();
  }

  /** Gives the series that the page may have rows of, in order, until the visitor says false. */
  void open(Keys keys, BiPredicate<Series, StoreView> visitor) {
    if (keys.exact()) {
      try (StoreView view = source.store().view()) {
        for (Op op : List.of(Op.SET, Op.ADD, Op.LOG, Op.SHEET)) {
          if (!open(view, new Series(keys.kind(), keys.text(), op), visitor)) {
            break;
          }
        }
      }
      return;
    }
    try (SeriesScan scan = scan(keys, null)) {
      byte[] series = scan.next();
      while (series != null && open(scan.view(), IndexKeys.parse(series), visitor)) {
        series = scan.next();
      }
    }
  }

  private SeriesScan scan(Keys keys, @Nullable Series past) {
    byte[] range = IndexKeys.prefix(keys);
    byte[] resume = after.series() == null ? range : IndexKeys.series(after.series());
    byte[] start = past == null ? range : IndexKeys.pastSeries(IndexKeys.series(past));
    byte[] first = Collections.max(List.of(range, resume, start), Arrays::compareUnsigned);
    return new SeriesScan(source, range, first, !wants(Op.ADD) && wants(Op.SET));
  }

  private void findRequested(Query.Requested asked) {
    Stream.concat(RequestIds.firstUses(source.store(), asked).stream(), oldTakes(asked).stream())
        .filter(address -> address.position() < source.scope().standingEnd(address.segment()))
        .map(address -> source.report(address, asked.page().blobs()))
        .filter(use -> use.status().stands() && wants(use.series().op()))
        .filter(use -> asked.keys().contains(use.series()))
        .sorted(Comparator.comparing(use -> page.placeOf(use.series(), use.id())))
        .forEach(page::add);
  }

  /** It costs a look-up or two for each sum, and reads only the records that it finds. */
  private boolean addNamed(Query.Named asked, Series sum) {
    source.pace();
    byte[] series = IndexKeys.series(sum);
    // One more, since the first slot may be that of the page before's last row.
    FirstSlots first =
        new FirstSlots(
            Slot.of(sum.equals(after.series()) ? after.record() : null), page.rowsWanted() + 1);
    Stream.of(asked.name(), SerialNumbers.stemOf(asked.name()))
        .map(text -> FactLabel.ofFold(series, text))
        .distinct()
        .flatMap(label -> source.verdicts().tracer().standingWith(series, label))
        .forEach(add -> {
          Slot slot = source.slotOf(add.address());
          if (first.mayTake(slot.unit(), slot.position(), slot.position())
              && asked.matches(source.read(add.address()))) {
            first.add(slot, add.segment());
          }
        });
    first.addresses().sorted(source.idOrder()).takeWhile(_ -> !page.closed()).forEach(this::list);
    return !page.closed();
  }

  private List<RecordAddress> oldTakes(Query.Requested asked) {
    byte[] prefix = IndexKeys.oldTakes(asked.unit(), asked.requestId());
    List<RecordAddress> found = new ArrayList<>();
    for (RecordLink take = source.relations().next(prefix, 0, 0);
        take != null;
        take =
            source
                .relations()
                .next(prefix, take.address().segment(), take.address().position() + 1)) {
      found.add(take.address());
    }
    return found;
  }

  private void visitSpellings(Query.Doubts asked, Predicate<Series> knownPlain) {
    try (SpellingScan scan =
            new SpellingScan(source.store(), asked.keys(), Op.OF_VALUES, asked.version());
        StoreView view = source.store().view()) {
      for (Series series; !page.closed() && (series = scan.next()) != null; ) {
        if (!knownPlain.test(series)) {
          visit(view, series);
        }
      }
    }
  }

  /** A series that cannot be in doubt is not read. */
  private void scanDoubts(Query.Doubts asked, @Nullable Series past, @Nullable Series last) {
    try (SeriesScan scan = scan(asked.keys(), past)) {
      for (byte[] key; !page.closed() && (key = scan.next()) != null; ) {
        Series series = IndexKeys.parse(key);
        if (last != null && series.compareTo(last) > 0) {
          return;
        }
        boolean maybeSuperseded =
            series.op() == Op.ADD && source.relations().hasFlagsOfUnknownSeries();

        if (series.op() == Op.SET || maybeSuperseded || DoubtReader.mayHaveDoubts(source, key)) {
          visit(scan.view(), series);
        }
      }
    }
  }

  private boolean wants(Op op) {
    return switch (query) {
      case Query.Values _, Query.Doubts _, Query.Requested _, Query.Overruled _ -> op != Op.SHEET;
      case Query.Contested _ -> op == Op.SET;
      case Query.Newest _, Query.Counts _, Query.Named _ -> op == Op.ADD;
      case Query.Sheets _ -> op == Op.SHEET;
      case Query.Select select -> select.reads(op);
      case Query.History _, Query.Unit _, Query.WithPending _ -> true;
    };
  }

  private boolean open(StoreView view, Series series, BiPredicate<Series, StoreView> visitor) {
    boolean ahead = series.equals(after.series()) || page.wants(new Place(series, null));
    return !ahead || !wants(series.op()) || visitor.test(series, view);
  }

  private void visit(StoreView view, Series series) {
    open(view, series, this::add);
  }

  /** Returns whether the page takes more. */
  private boolean add(Series series, StoreView view) {
    OpenSeries open = new OpenSeries(source, view, series);
    RecordId resume = series.equals(after.series()) ? after.record() : null;
    switch (query) {
      case Query.History _ -> lister.listAll(open, resume);
      case Query.Doubts asked -> new DoubtReader(asked, page, open).list();
      case Query.Newest asked -> list(NewestReader.find(open, asked));
      case Query.Counts _ ->
          lister.listBoth(open, new AwaitingCounts(), new SumReader(open).counts(), resume);
      case Query.Sheets _ -> listSheet(series);
      case Query.Overruled _ -> addOverruled(open);
      default -> addValue(open, resume);
    }
    return !page.closed();
  }

  private void list(@Nullable RecordAddress record) {
    if (record != null) {
      page.add(source.report(record, query.page().blobs()));
    }
  }

  private void listSheet(Series sheet) {
    SheetChoice choice = source.sheets().choice(sheet);
    for (Report candidate : choice.candidates()) {
      RecordAddress address = Objects.requireNonNull(source.addressOf(candidate.id()));
      page.add(
          source.report(address, query.page().blobs()).marked(choice.statusOf(candidate), false));
    }
  }

  private void addOverruled(OpenSeries open) {
    if (open.series().op() == Op.SET) {
      addValue(open, null);
    }
    if (source.scope().hasGrants()) {
      open.selector().lastDeniedOfEachUnit().stream()
          .takeWhile(_ -> !page.closed())
          .forEach(address -> page.addDenied(source.report(address, query.page().blobs())));
    }
  }

  private void addValue(OpenSeries open, @Nullable RecordId resume) {
    Op op = open.series().op();
    SetReader set = op == Op.SET ? new SetReader(open) : null;
    if (op == Op.LOG) {
      lister.listCounted(open, resume);
    } else if (op == Op.ADD) {
      Result.Sum sum = new SumReader(open).value();
      if (!sum.parts().isEmpty()) {
        page.add(sum);
      }
    } else if (set != null && !set.tips().isEmpty()) {
      page.add(
          set.row(query instanceof Query.Overruled ? set.overruled() : set.candidates(), query));
    }
    if (query instanceof Query.Values
        && !(set == null ? PlainSeries.isPlain(open) : PlainSeries.isPlain(set))) {
      suspects.add(open.series());
    }
  }
}
