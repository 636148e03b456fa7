package muster.depot.audit;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;
import muster.client.decision.OverriddenTerms;
import muster.proof.log.Entry;
import muster.proof.log.Op;
import muster.proof.log.RecordId;
import muster.proof.log.SheetRow;
import muster.proof.merge.FrontierRecords;
import muster.proof.merge.PlacedRecord;
import muster.proof.merge.Report;
import muster.proof.merge.Series;

/**
 * Finds what a past frontier gets wrong about the records that are dated before its time. Each log
 * is cut where its dates pass that time, but an old report can be entered at any later one.
 *
 * @param trustsRoster whether the roster's dates show which of its changes had been made by then
 * @param repeatsARow see {@link RepeatedRows#at}
 */
record LateRecords(
    FrontierRecords past,
    FrontierRecords present,
    long timeMillis,
    boolean trustsRoster,
    Predicate<PlacedRecord> repeatsARow) {
  private record Sheet(long unit, Series series) {}

  /**
   * The positions of a unit's last record of a sheet, then and now. Rows count once one follows.
   */
  private record Ends(long then, long now) {
    Ends orLater(Ends other) {
      return new Ends(Math.max(then, other.then), Math.max(now, other.now));
    }
  }

  /** Those that bear on the terms. */
  Stream<PlacedRecord> of(OverriddenTerms terms) {
    Map<Sheet, Ends> ends = new HashMap<>();
    terms
        .bearingRecords(present)
        .filter(record -> record.record().op() == Op.SHEET)
        .forEach(version -> {
          long at = version.id().position();
          ends.merge(
              new Sheet(version.unit(), version.series()),
              new Ends(past.lacks(version.id()) ? -1 : at, at),
              Ends::orLater);
        });
    // A summed addition that the past has can only differ by the roster.
    Stream<PlacedRecord> bearing =
        trustsRoster
            ? Stream.concat(
                terms.bearingRecords(present),
                terms.summedIn(present).beyond(past.frontier()).datedBefore(timeMillis))
            : terms.bearingRecords(present.unabridged());
    return bearing
        .filter(record -> record.record().timeMillis() < timeMillis)
        .filter(record ->
            past.lacks(record.id())
                ? mayCount(record) && !repeatsOneThatStood(record)
                : isClosedLater(record, ends)
                    || (!trustsRoster && past.stands(record) != present.stands(record)))
        .filter(repeatsARow.negate());
  }

  private boolean repeatsOneThatStood(PlacedRecord copy) {
    RecordId origin = copy.origin();
    if (origin == null || past.lacks(origin)) {
      return false;
    }
    PlacedRecord original =
        past.unit(origin.unit()).at(branchesWith(origin).getFirst(), origin.position());
    return original != null && original.series().equals(copy.series()) && past.stands(original);
  }

  private List<Integer> branchesWith(RecordId id) {
    return past.unit(id.unit()).startingWith(new Entry(id.unit(), id.position() + 1, id.root()));
  }

  /** One that is denied may be pending, or may have been allowed at the time. */
  private boolean mayCount(PlacedRecord record) {
    Report.Status status = present.unit(record.unit()).statusOf(record);
    return status.stands() || status == Report.Status.DENIED;
  }

  private static boolean isClosedLater(PlacedRecord record, Map<Sheet, Ends> ends) {
    SheetRow row = record.record().details().row();
    Ends sheet =
        row == null
            ? null
            : ends.get(
                new Sheet(
                    record.unit(), new Series(record.series().kind(), row.sheet(), Op.SHEET)));
    return sheet != null
        && sheet.then < record.id().position()
        && record.id().position() < sheet.now;
  }
}
