package muster.proof.merge;

import java.math.BigInteger;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Predicate;
import muster.proof.log.Op;
import muster.proof.log.RecordId;
import muster.proof.log.SheetRow;

/** Finds where another candidate of a sheet would give a series other rows. */
final class RivalVersions {
  /**
   * One version's rows in the series. A count is no part of {@code added}.
   *
   * @param names the sum of its rows' {@link SerialNumbers#markOf}
   */
  private record Rows(
      PlacedRecord first, PlacedRecord last, long count, BigInteger added, BigInteger names) {
    static Rows of(PlacedRecord row, QueryVersion version) {
      return new Rows(
          row,
          row,
          1,
          row.record().op() == Op.ADD ? row.amount() : BigInteger.ZERO,
          version.isAtLeast(QueryVersion.V3)
              ? SerialNumbers.markOf(row.record())
              : BigInteger.ZERO);
    }

    Rows and(Rows other) {
      return new Rows(
          first.id().compareTo(other.first.id()) < 0 ? first : other.first,
          last.id().compareTo(other.last.id()) > 0 ? last : other.last,
          count + other.count,
          added.add(other.added),
          names.add(other.names));
    }

    /** What two versions must agree in. */
    List<Object> effect() {
      return last.record().op() == Op.ADD
          ? List.of(added, names)
          : List.of(count, last.report().content());
    }
  }

  private RivalVersions() {}

  /**
   * @param counted whether a count covers a sheet record
   */
  static void find(
      SeriesRecords series, Predicate<PlacedRecord> counted, Consumer<PlacedRecord> found) {
    FrontierRecords records = series.frontier();
    Map<Series, Map<RecordId, Rows>> bySheet = new HashMap<>();
    series
        .standing()
        .filter(one -> one.details().row() != null && !records.isSpareCopy(one))
        .forEach(one -> note(one, series, bySheet));
    Predicate<Report> covered =
        sheet -> counted.test(Objects.requireNonNull(records.find(sheet.id())));
    bySheet.forEach((sheet, versions) -> {
      SheetChoice choice = series.sheets().of(sheet);
      Report current = Objects.requireNonNull(choice.current());
      Rows ours = versions.get(current.id());
      for (Report rival : choice.rivals()) {
        Rows theirs = versions.get(rival.id());
        Rows shown = theirs == null ? ours : theirs;
        boolean agree = ours != null && theirs != null && ours.effect().equals(theirs.effect());
        if (shown != null
            && !agree
            && !(covered.test(current) && covered.test(rival))
            && (series.series().op() == Op.ADD || !series.isSuperseded(shown.first))) {
          found.accept(shown.first);
        }
      }
    });
  }

  private static void note(
      PlacedRecord record, SeriesRecords series, Map<Series, Map<RecordId, Rows>> bySheet) {
    SheetRow row = Objects.requireNonNull(record.details().row());
    Series sheet = CurrentSheets.seriesOf(series.series().kind(), row);
    SheetChoice choice = series.sheets().of(sheet);
    if (choice.rivals().isEmpty()) {
      return;
    }
    for (Report candidate : choice.candidates()) {
      if (SheetChoice.sheetOf(candidate).parts().contains(row.part())) {
        bySheet
            .computeIfAbsent(sheet, _ -> new HashMap<>())
            .merge(candidate.id(), Rows.of(record, series.version()), Rows::and);
      }
    }
  }
}
