package muster.proof.merge;

import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import muster.proof.log.Op;
import muster.proof.log.SheetRow;

/** The {@link SheetChoice} of each sheet, as some of a frontier's records have it. */
final class CurrentSheets {
  private static final int MAX_REMEMBERED = 1024;

  private final FrontierRecords records;
  private final Predicate<PlacedRecord> known;
  private final Map<Series, SheetChoice> choices = new HashMap<>();

  CurrentSheets(FrontierRecords records, Predicate<PlacedRecord> known) {
    this.records = records;
    this.known = known;
  }

  static Series seriesOf(String kind, SheetRow row) {
    return new Series(kind, row.sheet(), Op.SHEET);
  }

  SheetChoice of(Series sheet) {
    if (choices.size() == MAX_REMEMBERED) {
      choices.clear();
    }
    return choices.computeIfAbsent(sheet, this::choose);
  }

  /** Whether the record is a row of another version, or part of an old import that is replaced. */
  boolean leaveOut(PlacedRecord record) {
    SheetRow row = record.details().row();
    return row == null
        ? records.replacing(record).anyMatch(known)
        : !of(seriesOf(record.record().kind(), row)).counts(row);
  }

  /** Whether another sheet of its kind has rows that count, and a name that looks the same. */
  boolean hasLookAlike(Series sheet) {
    return records
        .sheetsLike(sheet)
        .anyMatch(other -> !other.equals(sheet) && !of(other).parts().isEmpty());
  }

  /** Whether the version that counts is superseded, by a record that cannot end it. */
  boolean isSuperseded(Series sheet) {
    return of(sheet).agreeing().stream()
        .flatMap(one -> records.superseding(Objects.requireNonNull(records.find(one.id()))))
        .findAny()
        .isPresent();
  }

  private SheetChoice choose(Series sheet) {
    return SheetChoice.among(
        records
            .lastOnEachBranch(
                records
                    .of(sheet)
                    .filter(
                        one -> known.test(one) && records.stands(one) && !records.isSpareCopy(one)))
            .stream()
            .filter(last ->
                records
                    .superseding(last)
                    .filter(by -> by.record().op() == Op.SHEET)
                    .noneMatch(known))
            .map(PlacedRecord::report)
            .toList(),
        records.version());
  }
}
