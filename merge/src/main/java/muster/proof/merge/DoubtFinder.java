package muster.proof.merge;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import muster.proof.log.Op;
import muster.proof.log.SheetRow;
import muster.proof.merge.Report.Status;
import org.jspecify.annotations.Nullable;

/** The rows that one series gives a {@link Query.Doubts}. */
public final class DoubtFinder {

  private final Query.Doubts query;
  private final SeriesRecords series;
  private final FrontierRecords records;
  private final @Nullable MergedSum sum;
  private final @Nullable CountCoverage coverage;

  DoubtFinder(Query.Doubts query, SeriesRecords series) {
    this.query = query;
    this.series = series;
    records = series.frontier();
    sum = series.series().op() == Op.ADD ? new MergedSum(series) : null;
    coverage = sum == null ? null : sum.coverage();
  }

  /** The doubt on the value as a whole, if it has one. */
  Result.@Nullable Doubt onValue() {
    boolean own = query.keys().contains(series.series());
    if (sum != null) {
      Result.Sum value = sum.value();
      if (own) {
        return value.total().signum() < 0
                && (series.standing().anyMatch(SumDoubtFinder::isTake)
                    || series.summed().takes() > 0)
            ? new Result.Doubt(Cause.OVERDRAWN, value)
            : null;
      }
      return value.total().signum() != 0 ? new Result.Doubt(Cause.LOOK_ALIKE, value) : null;
    }
    List<PlacedRecord> candidates =
        series.series().op() == Op.SET ? series.candidates() : List.of();
    if (candidates.isEmpty()) {
      return null;
    }
    Result.Latest value = series.latest(candidates, query);
    if (!own) {
      return new Result.Doubt(Cause.LOOK_ALIKE, value);
    }
    return value.winner().content().mayBeWholeNumber(query.version()) && hasSum()
        ? new Result.Doubt(Cause.TWO_OPS, value)
        : null;
  }

  /** Gives the records in doubt in no order, and one perhaps for several causes. */
  void onRecords(BiConsumer<Cause, PlacedRecord> found) {
    Op op = series.series().op();
    if (records.hasSuspects()) {
      onSuspects().forEach(one -> found.accept(Cause.LACKED_CUT_OFF, one));
    }
    if (op != Op.ADD && !query.keys().contains(series.series())) {
      series
          .counted()
          .filter(one -> op == Op.LOG && !series.isSuperseded(one))
          .forEach(one -> found.accept(Cause.LOOK_ALIKE, one));
      return;
    }
    series
        .with(Status.REPEAT)
        .filter(this::reusesId)
        .forEach(one -> found.accept(Cause.REUSED_ID, one));
    series
        .with(Status.DUPLICATE)
        .filter(one -> series.conflictsByName(one) && (coverage == null || !coverage.takesIn(one)))
        .forEach(one -> found.accept(Cause.NAME_CONFLICT, one));
    RivalVersions.find(series, this::isCovered, one -> found.accept(Cause.RIVAL_VERSIONS, one));
    firstRowOf(series.sheets()::hasLookAlike)
        .ifPresent(one -> found.accept(Cause.IMPORTED_TWICE, one));
    firstRowOf(series.sheets()::isSuperseded)
        .ifPresent(one -> found.accept(Cause.STILL_COUNTED, one));
    series
        .with(Status.EXCLUDED)
        .filter(this::isMissed)
        .forEach(one -> found.accept(Cause.EXCLUDED_ROW, one));
    if (sum != null) {
      SumDoubtFinder.find(sum, found);
      series
          .with(Status.DENIED)
          .filter(this::mayHaveTakenStock)
          .forEach(one -> found.accept(Cause.DENIED_TAKE, one));
    }
    if (op == Op.LOG) {
      inTheValue()
          .filter(new NameSpellings(records, inTheValue())::hasAnother)
          .forEach(one -> found.accept(Cause.ENTERED_TWICE, one));
    }
    if (op == Op.SET) {
      withdrawnElsewhere().forEach(one -> found.accept(Cause.STILL_COUNTED, one));
    }
    if (query.version() != QueryVersion.V1) {
      revived().forEach(one -> found.accept(Cause.REVIVED, one));
      partlyDenied().forEach(one -> found.accept(Cause.PARTLY_DENIED, one));
      DeviceReportFinder.buriedIn(series).forEach(one -> found.accept(Cause.HIDDEN_REPORT, one));
    }
    if (query.version().isAtLeast(QueryVersion.V4)) {
      series
          .counted()
          .filter(one -> records.isMissed(one) && !series.isSuperseded(one) && !isCovered(one))
          .forEach(one -> found.accept(Cause.UNMATCHED_ID, one));
    }
    if (op == Op.SET && query.findsHiddenReports()) {
      HiddenReportFinder.in(series).forEach(one -> found.accept(Cause.HIDDEN_REPORT, one));
    }
  }

  private Stream<PlacedRecord> revived() {
    return switch (series.series().op()) {
      case SET ->
          inTheValue().max(Comparator.comparing(PlacedRecord::mention, Mention.RANK)).stream()
              .filter(RevivalFinder.in(series));
      case LOG -> inTheValue().filter(RevivalFinder.in(series));
      default -> Stream.empty();
    };
  }

  /**
   * The denied rows of a version that has displaced others here, and adds whose move was denied.
   */
  private Stream<PlacedRecord> partlyDenied() {
    Set<String> displaced =
        series
            .standing()
            .filter(series.sheets()::leaveOut)
            .flatMap(one -> Stream.ofNullable(one.details().row()))
            .map(SheetRow::sheet)
            .collect(Collectors.toSet());
    Stream<PlacedRecord> rows =
        series
            .with(Status.DENIED)
            .filter(one -> {
              SheetRow row = one.details().row();
              return row != null
                  && displaced.contains(row.sheet())
                  && series
                      .sheets()
                      .of(CurrentSheets.seriesOf(series.series().kind(), row))
                      .listsOwn(row, one.unit())
                  && !records.unit(one.unit()).branchesOf(one).isEmpty();
            });
    Stream<PlacedRecord> moved =
        series
            .with(Status.VOID)
            .filter(one -> one.record().op() == Op.ADD && one.amount().signum() != 0)
            .filter(one -> records.deniedSuccessors(one).findAny().isPresent());
    return Stream.concat(rows, moved).filter(one -> !isSettled(one));
  }

  private boolean isSettled(PlacedRecord record) {
    return sum == null ? series.isSuperseded(record) : isCovered(record);
  }

  /** The phones' candidates that were also sent elsewhere, and are superseded there. */
  private Stream<PlacedRecord> withdrawnElsewhere() {
    Predicate<PlacedRecord> named = one -> one.isOfDevice() && !one.details().name().isEmpty();
    if (series.counted().noneMatch(named)) {
      return Stream.empty();
    }
    var withdrawn = records.newTable();
    series
        .standing()
        .filter(named.and(series::isSuperseded))
        .forEach(one -> withdrawn.put(LookupKey.ofFact(one), one.address()));
    return series.candidates().stream()
        .filter(named.and(one -> withdrawn.has(LookupKey.ofFact(one))));
  }

  private Stream<PlacedRecord> inTheValue() {
    if (sum != null) {
      return sum.added();
    }
    return series.series().op() == Op.SET
        ? series.candidates().stream()
        : series.counted().filter(one -> !series.isSuperseded(one));
  }

  /** The first record in the value that is a row of such a sheet. */
  private Optional<PlacedRecord> firstRowOf(Predicate<Series> such) {
    Map<Series, Boolean> tested = new HashMap<>();
    return inTheValue()
        .filter(one -> {
          SheetRow row = one.details().row();
          return row != null
              && tested.computeIfAbsent(
                  CurrentSheets.seriesOf(series.series().kind(), row), such::test);
        })
        .min(Comparator.comparing(PlacedRecord::id));
  }

  /**
   * Whether an excluded record is a row that its sheet still needs. A unit writes its rows before
   * its sheet record, so one that it wrote after that was never part of the file.
   */
  private boolean isMissed(PlacedRecord excluded) {
    SheetRow row = excluded.details().row();
    return row != null
        && series
            .sheets()
            .of(CurrentSheets.seriesOf(series.series().kind(), row))
            .inherits(row, excluded.unit())
        && records.copiesOf(excluded).findAny().isEmpty()
        && !isSettled(excluded);
  }

  private boolean mayHaveTakenStock(PlacedRecord denied) {
    UnitBranches unit = records.unit(denied.unit());
    return query.version() != QueryVersion.V1
        && SumDoubtFinder.isTake(denied)
        && !unit.branchesOf(denied).isEmpty()
        && !isCovered(denied);
  }

  private boolean hasSum() {
    Series add = new Series(series.series().kind(), series.series().key(), Op.ADD);
    return new MergedSum(new SeriesRecords(records, series.sheets(), add)).value().total().signum()
        != 0;
  }

  private boolean isCovered(PlacedRecord record) {
    return coverage != null && coverage.covers().has(record);
  }

  private boolean reusesId(PlacedRecord record) {
    UnitBranches unit = records.unit(record.unit());
    if (isCovered(record)) {
      return false;
    }
    if (unit.clashes(record)) {
      return !series.isSuperseded(record);
    }
    boolean superseded = series.isSuperseded(record);
    boolean mayTakeAgain =
        query.version().isAtLeast(QueryVersion.V4) && Trucks.isTake(record.record());
    PlacedRecord first = superseded || mayTakeAgain ? records.find(unit.firstUseOf(record)) : null;
    if (first == null || !first.series().equals(record.series())) {
      return false;
    }
    return superseded
        ? !series.isSuperseded(first)
        : series.statusOf(first) == Status.VOID
            && first.record().timeMillis() != record.record().timeMillis();
  }

  /**
   * Of a {@code set} value, an earlier report says nothing, and an honest unit can settle a last.
   */
  private Stream<PlacedRecord> onSuspects() {
    Map<Series, Boolean> suspectSheets = new HashMap<>();
    Predicate<PlacedRecord> depends = one -> dependsOnSuspect(one, suspectSheets);
    boolean set = series.series().op() == Op.SET;
    Stream<PlacedRecord> first =
        series
            .standing()
            .filter(one -> (!set || series.sheets().leaveOut(one)) && depends.test(one))
            .min(Comparator.comparing(PlacedRecord::id))
            .stream();
    return set
        ? Stream.concat(
            first,
            series.lasts().stream()
                .filter(depends)
                .filter(last -> records.superseding(last).allMatch(this::isSuspect)))
        : first;
  }

  /** Whether a unit that is revoked at a lacked cut-off may have decided its status. */
  private boolean dependsOnSuspect(PlacedRecord record, Map<Series, Boolean> suspectSheets) {
    SheetRow row = record.details().row();
    return hasSuspectWord(record)
        || records.replacing(record).anyMatch(this::isSuspect)
        || (row != null
            && suspectSheets.computeIfAbsent(
                CurrentSheets.seriesOf(series.series().kind(), row),
                sheet -> records.of(sheet).filter(records::stands).anyMatch(this::hasSuspectWord)));
  }

  private boolean hasSuspectWord(PlacedRecord record) {
    return Stream.concat(Stream.of(record), records.superseding(record)).anyMatch(this::isSuspect);
  }

  private boolean isSuspect(PlacedRecord record) {
    return records.unit(record.unit()).isSuspect();
  }
}
