package muster.lab.wait;

import java.util.Optional;
import muster.lab.history.Spans;

/** Whenever units with waiting records can be served again, times the first save of any of them. */
final class FirstSaveCheck {
  private FirstSaveCheck() {}

  static Optional<Waits.Worst> worst(TimedRecords run) {
    WorstWait worst = new WorstWait(Waits.Kind.FIRST_SAVE);
    run.periods().all().forEach(period -> check(run, period, worst));
    return worst.get();
  }

  private static void check(TimedRecords run, SteadyPeriod period, WorstWait worst) {
    int firstUnit = -1;
    long firstMillis = Spans.FOREVER;
    double limitMillis = 0;
    for (int unit = 0; unit < run.units().size(); unit++) {
      Spans.Span savable = run.savable().get(unit).around(period.fromMillis);
      int record =
          savable != null && savable.fromMillis() == period.fromMillis
              ? oldestWaiting(run, unit, period.fromMillis)
              : -1;
      if (savable != null && record >= 0) {
        UnitOutlook outlook = period.outlook(unit);
        double sendingMillis = 1e3 * run.units().get(unit).wireBytes(record) / outlook.uplink();
        limitMillis = Math.max(limitMillis, WaitLimits.firstSave(outlook) + sendingMillis);
        long overMillis = Math.min(savable.toMillis(), run.savedMillis(unit, record));
        if (overMillis < firstMillis) {
          firstMillis = overMillis;
          firstUnit = unit;
        }
      }
    }
    if (firstUnit >= 0) {
      long fromMillis = period.listeningMillis;
      worst.note(
          (double) Math.max(0, firstMillis - fromMillis), limitMillis, fromMillis, firstUnit);
    }
  }

  /** Its place among the unit's records, or -1. */
  private static int oldestWaiting(TimedRecords run, int unit, long atMillis) {
    RecordTimes records = run.units().get(unit);
    for (int i = 0; i < records.count() && records.dueMillis()[i] < atMillis; i++) {
      if (run.savedMillis(unit, i) > atMillis) {
        return i;
      }
    }
    return -1;
  }
}
