package muster.lab.wait;

import java.util.Optional;
import muster.lab.history.Spans;

/** Times each gap between a unit's saves, for as long as it had a record and could be served. */
final class StallCheck {
  private StallCheck() {}

  static Optional<Waits.Worst> worst(TimedRecords run) {
    WorstWait worst = new WorstWait(Waits.Kind.STALL);
    for (int unit = 0; unit < run.units().size(); unit++) {
      check(run, unit, worst);
    }
    return worst.get();
  }

  private static void check(TimedRecords run, int unit, WorstWait worst) {
    RecordTimes records = run.units().get(unit);
    long lastSaveMillis = 0;
    for (int record = 0; record < records.count(); record++) {
      long fromMillis = Math.max(lastSaveMillis, records.dueMillis()[record]);
      long savedMillis = run.savedMillis(unit, record);
      double bytes = records.wireBytes(record);
      for (Spans.Span gap : run.savable().get(unit).within(fromMillis, savedMillis)) {
        // The first part of a gap may have had a wider limit, which does not excuse the rest.
        for (long at = gap.fromMillis(); at < gap.toMillis(); at = run.periods().at(at).toMillis) {
          double limitMillis =
              run.periods().highest(at, gap.toMillis(), it -> WaitLimits.stall(it, unit, bytes));
          worst.note((double) (gap.toMillis() - at), limitMillis, at, unit);
        }
      }
      lastSaveMillis = Math.max(lastSaveMillis, savedMillis);
    }
  }
}
