package muster.hub.index;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import muster.proof.log.Op;
import muster.proof.merge.Answer;
import muster.proof.merge.DoubtRules;
import muster.proof.merge.Keys;
import muster.proof.merge.PageBuilder;
import muster.proof.merge.Part;
import muster.proof.merge.Place;
import muster.proof.merge.Query;
import muster.proof.merge.Report;
import muster.proof.merge.Result;
import muster.proof.merge.Series;
import org.jspecify.annotations.Nullable;

/** Answers one query at one frontier, by visiting its series in order. */
final class Lookup {
  private final Query query;
  private final QuerySource whole;

  /** Doubts do not go by what a thief may have superseded. */
  private final QuerySource source;

  private final Place after;
  private final PageBuilder page;
  private final Lister lister;

  Lookup(Query query, QuerySource whole) {
    this.query = query;
    this.whole = whole;
    this.source = query instanceof Query.Doubts ? whole.withoutSuspects() : whole;
    Place resume = query.page().after();
    this.after = resume == null ? new Place(null, null) : resume;
    this.page = new PageBuilder(query);
    this.lister = new Lister(source, page, query.page().blobs());
  }

  Answer answer() {
    switch (query) {
      case Query.Values merged -> visit(merged.keys());
      case Query.History history -> visit(history.keys());
      case Query.Overruled overruled -> visit(overruled.keys());
      case Query.Doubts doubts -> visitDoubts(doubts, null, null);
      case Query.Contested contested -> visit(contested.keys());
      case Query.Newest newest -> NewestReader.find(source, newest).ifPresent(page::add);
      case Query.Sheets _ -> {}
      case Query.Requested one -> findRequested(one);
      case Query.Unit one -> {
        UnitScope unit = source.scope().unit(one.unit());
        if (unit != null && after.series() == null) {
          lister.listUnit(unit, one.from(), after.record());
        }
      }
    }
    return page.build();
  }

  /** See {@link QueryIndex#doubtsBetween}. */
  static Answer doubtsBetween(
      Query.Doubts query, @Nullable Series after, @Nullable Series last, QuerySource source) {
    Lookup lookup = new Lookup(query, source);
    lookup.visitDoubts(query, after, last);
    return lookup.page.build();
  }

  private void visit(Keys keys) {
    if (!keys.exact()) {
      scan(keys);
      return;
    }
    try (StoreView view = source.store().view()) {
      for (Op op : Op.OF_VALUES) {
        visit(view, new Series(keys.kind(), keys.text(), op));
      }
    }
  }

  private void findRequested(Query.Requested asked) {
    Stream.concat(RequestIds.firstUses(source.store(), asked).stream(), oldTakes(asked).stream())
        .filter(source::stands)
        .map(spot -> source.report(spot, asked.page().blobs()))
        .filter(use -> use.status() == Report.Status.COUNTED && asked.keys().contains(use.series()))
        .sorted(Comparator.comparing(use -> page.placeOf(use.series(), use.id())))
        .forEach(page::add);
  }

  private List<Spot> oldTakes(Query.Requested asked) {
    byte[] prefix = IndexKeys.oldTakes(asked.unit(), asked.requestId());
    List<Spot> found = new ArrayList<>();
    try (Seeker notes = new Seeker(source.store().cursor())) {
      for (byte[] key = notes.moveTo(prefix);
          key != null && IndexKeys.startsWith(key, prefix);
          key = notes.step()) {
        found.add(
            new Spot(IndexKeys.strandAfter(prefix, key), IndexKeys.positionAfter(prefix, key)));
      }
    }
    return found;
  }

  private void visitDoubts(Query.Doubts asked, @Nullable Series past, @Nullable Series last) {
    if (asked.rules() != DoubtRules.SECOND) {
      throw new IllegalArgumentException("the index holds only what the latest rules need");
    }
    Keys keys = asked.keys();
    try (DoubtScan scan = new DoubtScan(source.store(), keys, past, last);
        DoubtReader doubts = new DoubtReader(whole, asked, page);
        StoreView view = source.store().view()) {
      for (Series series; !page.closed() && (series = scan.next()) != null; ) {
        if (!keys.contains(series)) {
          visit(view, series);
        }
        if (keys.contains(series) || series.op() == Op.ADD) {
          doubts.list(series, view);
        }
      }
    }
  }

  private void scan(Keys keys) {
    byte[] range = IndexKeys.prefix(keys);
    byte[] resume = after.series() == null ? range : IndexKeys.series(after.series());
    byte[] first = Arrays.compareUnsigned(resume, range) > 0 ? resume : range;
    try (SeriesScan scan = new SeriesScan(source, range, first, setsOnly())) {
      for (byte[] series; !page.closed() && (series = scan.next()) != null; ) {
        visit(scan.view(), IndexKeys.parse(series));
      }
    }
  }

  private void visit(StoreView view, Series series) {
    if (setsOnly() && series.op() != Op.SET) {
      return;
    }
    boolean merging = !(query instanceof Query.History);
    boolean listed = !merging || series.op() == Op.LOG;
    boolean resumed = listed && series.equals(after.series());
    if (page.closed() || !(resumed || page.wants(new Place(series, null)))) {
      return;
    }
    byte[] key = IndexKeys.series(series);
    SeriesReader reader = source.store().read(view, key);
    if (listed) {
      lister.listSeries(key, reader, resumed ? after.record() : null, wanted());
    } else {
      merge(series, new ValueReader(source, key, reader));
    }
  }

  private FirstSlots.Wanted wanted() {
    return switch (query) {
      case Query.History _ -> FirstSlots.Wanted.ALL;
      case Query.Doubts _ -> FirstSlots.Wanted.COUNTED_AND_NOT_SUPERSEDED;
      default -> FirstSlots.Wanted.COUNTED;
    };
  }

  private boolean setsOnly() {
    return query instanceof Query.Overruled || query instanceof Query.Contested;
  }

  private void merge(Series series, ValueReader value) {
    if (series.op() == Op.ADD) {
      List<Part> parts = value.parts();
      if (!parts.isEmpty()) {
        page.add(new Result.Sum(series, parts));
      }
      return;
    }
    Result.Latest latest =
        value.latest(
            series,
            query,
            id ->
                query instanceof Query.Overruled
                    ? source.marks().overruled(id)
                    : !source.marks().superseded(id));
    if (latest != null) {
      page.add(latest);
    }
  }
}
