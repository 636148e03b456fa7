package muster.proof.merge;

import java.util.List;
import java.util.function.Predicate;
import muster.proof.log.Op;
import muster.proof.scratch.ScratchTable;

/**
 * Finds the reports, log entries and amounts that may only say again what somebody has withdrawn.
 */
final class RevivalFinder {
  private RevivalFinder() {}

  /** A test for an added record. */
  static Predicate<PlacedRecord> inSum(SeriesRecords sum) {
    FrontierRecords records = sum.frontier();
    ScratchTable rows = records.newTable();
    sum.with(Report.Status.VOID)
        .filter(one -> one.details().row() != null && sum.sheets().leaveOut(one))
        .filter(one ->
            Withdrawals.endAmount(
                one.record(), records.superseding(one).map(PlacedRecord::record).toList()))
        .forEach(one -> rows.add(Withdrawals.markOf(one.record())));
    return one ->
        one.details().row() != null
            && rows.has(Withdrawals.markOf(one.record()))
            && !sum.isSuperseded(one);
  }

  /** A test for the winner of a {@code set} value, or for a shown entry of a log. */
  static Predicate<PlacedRecord> in(SeriesRecords series) {
    FrontierRecords records = series.frontier();
    ScratchTable rows = records.newTable();
    series
        .with(Report.Status.VOID)
        .filter(one -> one.details().row() != null && series.isSuperseded(one))
        .forEach(one -> rows.add(Withdrawals.markOf(one.record())));
    ScratchTable entries = records.newTable();
    series
        .standing()
        .filter(one -> one.record().op() == Op.LOG && !one.details().name().isEmpty())
        .filter(one ->
            records
                .superseding(one)
                .anyMatch(by ->
                    Withdrawals.endsEntry(one.record(), by.record(), by.unit() == one.unit())))
        .forEach(one -> records.keepFirst(entries, one));
    List<PlacedRecord> endedLasts =
        series.series().op() == Op.SET
            ? series.ownLasts().stream().filter(series::isSuperseded).toList()
            : List.of();
    return one -> {
      long namesake = entries.get(LookupKey.ofFact(one));
      return endedLasts.stream()
              .anyMatch(last -> Withdrawals.isCarriedPast(last.record(), one.id(), one.record()))
          || (one.details().row() != null && rows.has(Withdrawals.markOf(one.record())))
          || (namesake != 0 && Withdrawals.mayRevive(one.record(), records.at(namesake).record()));
    };
  }
}
