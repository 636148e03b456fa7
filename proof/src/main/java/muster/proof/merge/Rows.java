package muster.proof.merge;

import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import muster.proof.log.FieldRecord;
import muster.proof.log.Op;
import muster.proof.log.RecordId;
import muster.proof.roster.Roster;
import org.jspecify.annotations.Nullable;

/** The first rows of an answer, as {@link Merge} gathers them: one more than the page can hold. */
final class Rows {
  private sealed interface Row {}

  private record Listed(Report report) implements Row {}

  private record Parts(Series series, TreeMap<Long, Part> byUnit) implements Row {}

  private record Whole(Result.Sum sum) implements Row {}

  private record Tips(Series series, Map<BranchOf, Candidate> byBranch) implements Row {}

  private record BranchOf(long unit, int index) {}

  private final Query query;
  private final Roster roster;
  private final PageBuilder page;
  private final TreeMap<Place, Row> rows = new TreeMap<>();
  private final Supersessions superseded;
  private final Set<RecordId> overruled;

  private final @Nullable DoubtedRecords doubted;
  private final NewestReport<Report> newest =
      new NewestReport<>(Comparator.comparingLong(Report::timeMillis).thenComparing(Report::id));
  private final Set<RecordId> oldTakes = new HashSet<>();

  Rows(Query query, Succession succession) {
    this(query, succession, new Supersessions(), new HashSet<>());
  }

  /** Another page of the same question, which learns from this one what is superseded. */
  Rows beside(Query other, Succession succession) {
    return new Rows(other, succession, superseded, overruled);
  }

  private Rows(
      Query query, Succession succession, Supersessions superseded, Set<RecordId> overruled) {
    this.superseded = superseded;
    this.overruled = overruled;
    this.query = query;
    this.roster = succession.roster();
    this.doubted =
        query instanceof Query.Doubts doubts ? DoubtedRecords.of(doubts, succession) : null;
    this.page = new PageBuilder(query);
  }

  /** {@code oldTakeId} is what {@link OldTakes#next} gave for the record. */
  boolean selects(long unit, long position, FieldRecord record, @Nullable String oldTakeId) {
    return switch (query) {
      case Query.Values values -> values.keys().contains(Series.of(record));
      case Query.History history -> history.keys().contains(Series.of(record));
      case Query.Overruled lost -> record.op() == Op.SET && lost.keys().contains(Series.of(record));
      case Query.Doubts(Keys keys, _, DoubtRules rules) ->
          keys.contains(Series.of(record)) || keys.isLike(Series.of(record), rules);
      case Query.Contested(Keys keys, _) ->
          record.op() == Op.SET && keys.contains(Series.of(record));
      case Query.Newest(Keys keys, _, _, _) ->
          record.op() == Op.ADD && keys.contains(Series.of(record));
      case Query.Requested one ->
          one.unit() == unit
              && (one.matches(record.requestId()) || one.requestId().equals(oldTakeId))
              && one.keys().contains(Series.of(record));
      case Query.Sheets _ -> false;
      case Query.Unit one -> one.unit() == unit && position >= one.from();
    };
  }

  @Nullable Keys keys() {
    return query.keys();
  }

  /** The rules by which keys look alike. */
  DoubtRules rules() {
    return query instanceof Query.Doubts doubts ? doubts.rules() : DoubtRules.SECOND;
  }

  boolean listsClashes() {
    return doubted != null;
  }

  boolean needsOldTakes() {
    return query instanceof Query.Newest
        || query instanceof Query.Requested
        || doubted instanceof SecondDoubts;
  }

  boolean needsForks() {
    return doubted instanceof SecondDoubts;
  }

  Report report(RecordId id, FieldRecord record) {
    return Report.of(id, record, query.page().blobs(), Report.Status.COUNTED, false);
  }

  /**
   * Takes what a counted record supersedes.
   *
   * @param selected whether the query selects that record
   * @param suspect whether its unit is revoked at a cut-off that the frontier lacks
   */
  void supersede(long byUnit, boolean selected, boolean suspect, List<RecordId> ids) {
    if (suspect && doubted instanceof SecondDoubts) {
      ids.forEach(superseded::addSuspect);
      return;
    }
    ids.forEach(id -> superseded.add(id, Fate.under(roster, id.unit(), byUnit, selected)));
    if (query instanceof Query.Overruled) {
      ids.stream().filter(id -> id.unit() != byUnit).forEach(overruled::add);
    }
  }

  /** Takes a {@link Restatement}. One that is excluded may still link two that are not. */
  void restate(RecordId id, RecordId original) {
    superseded.addRestatement(id, original);
  }

  /** Those of one unit come in id order. */
  void add(Selected record) {
    Report report = record.report();
    if (doubted != null && doubted.add(record)) {
      return;
    }
    if (query instanceof Query.Newest asked) {
      addDated(record, asked.untilMillis());
      return;
    }
    boolean merging = !(query instanceof Query.History || query instanceof Query.Unit);
    if (merging && report.status() != Report.Status.COUNTED) {
      return;
    }
    Series series = report.series();
    boolean listed = !merging || query instanceof Query.Requested || series.op() == Op.LOG;
    Place place = listed ? page.placeOf(series, report.id()) : new Place(series, null);
    if (!page.wants(place)) {
      return;
    }
    Row row = rows.computeIfAbsent(place, _ -> listed ? new Listed(report) : empty(series));
    RecordId id = report.id();
    if (row instanceof Parts parts) {
      parts.byUnit().merge(id.unit(), Part.of(report), Part::plus);
    } else if (row instanceof Tips tips) {
      Candidate candidate = new Candidate(id, report.timeMillis(), report.content());
      record
          .branches()
          .forEach(index -> tips.byBranch().put(new BranchOf(id.unit(), index), candidate));
    }
    if (rows.size() > page.rowsWanted()) {
      rows.pollLastEntry();
    }
  }

  private void addDated(Selected record, long untilMillis) {
    Report report = record.report();
    BatchName batch = BatchName.of(Op.ADD, report.requestId());
    if (batch != null && report.status() != Report.Status.EXCLUDED) {
      newest.noteBatch(report.id().unit(), report.id().position(), batch);
    }
    if (report.status() == Report.Status.COUNTED && report.timeMillis() <= untilMillis) {
      newest.add(report);
    }
    if (record.oldTakeId() != null) {
      oldTakes.add(report.id());
    }
  }

  Answer answer() {
    if (doubted != null) {
      for (Report report : doubted.reports(superseded)) {
        rows.put(page.placeOf(report.series(), report.id()), new Listed(report));
      }
      doubted.sums().forEach(sum -> rows.put(new Place(sum.series(), null), new Whole(sum)));
    }
    if (query instanceof Query.Newest asked) {
      Optional.ofNullable(
              newest.answer(
                  asked,
                  Report::id,
                  Report::requestId,
                  superseded::contains,
                  record -> oldTakes.contains(record.id())))
          .ifPresent(page::add);
    }
    for (Row row : rows.values()) {
      switch (row) {
        case Listed(Report report) ->
            page.add(
                report.marked(
                    report.status(), report.superseded() || superseded.contains(report.id())));
        case Parts parts ->
            page.add(new Result.Sum(parts.series(), List.copyOf(parts.byUnit().values())));
        case Whole(Result.Sum sum) -> page.add(sum);
        case Tips tips -> page.add(latest(tips));
      }
    }
    return page.build();
  }

  private static Row empty(Series series) {
    return series.op() == Op.ADD
        ? new Parts(series, new TreeMap<>())
        : new Tips(series, new HashMap<>());
  }

  private Result.Latest latest(Tips tips) {
    Map<Mention, Content> contents = new HashMap<>();
    Predicate<RecordId> isOverruled = superseded.orAnOriginal(overruled::contains);
    tips.byBranch().values().forEach(tip -> contents.put(tip.mention(), tip.content()));
    List<Mention> standing =
        contents.keySet().stream()
            .filter(mention ->
                query instanceof Query.Overruled
                    ? isOverruled.test(mention.id())
                    : !superseded.contains(mention.id()))
            .sorted(Comparator.comparing(Mention::id))
            .toList();
    return SetRow.answering(
        query, tips.series(), standing, mention -> Objects.requireNonNull(contents.get(mention)));
  }
}
