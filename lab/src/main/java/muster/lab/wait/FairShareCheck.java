package muster.lab.wait;

import static muster.lab.wait.FluidSchedule.TICK_MILLIS;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import muster.lab.history.Spans;
import muster.lab.wait.Backlogs.Backlog;

/** Times the records of units that ask for no more than their share, while others have backlogs. */
final class FairShareCheck {
  /** For so long a unit must have been within its share, with no backlog and no other change. */
  private static final long STEADY_MILLIS = 5_000;

  private final TimedRecords run;
  private final FluidSchedule ideal;
  private final Spans contended;
  private final List<Waits.Worst> waits = new ArrayList<>();

  private FairShareCheck(TimedRecords run, FluidSchedule ideal, List<Backlog> backlogs) {
    this.run = run;
    this.ideal = ideal;
    this.contended =
        new Spans(
            backlogs.stream()
                .filter(backlog -> backlog.cleared() > backlog.start())
                .map(it ->
                    new Spans.Span((long) it.start() * TICK_MILLIS, (long) it.deadlineMillis()))
                .toList());
  }

  /** The 99th percentile, by how long each wait was for its limit. */
  static Optional<Waits.Worst> p99(TimedRecords run, FluidSchedule ideal, List<Backlog> backlogs) {
    FairShareCheck check = new FairShareCheck(run, ideal, backlogs);
    for (int unit = 0; unit < run.units().size(); unit++) {
      check.check(unit);
    }
    return check.waits.stream()
        .sorted(Comparator.comparingDouble(wait -> -wait.seconds() / wait.limitSeconds()))
        .skip(check.waits.size() / 100)
        .findFirst();
  }

  private void check(int unit) {
    RecordTimes records = run.units().get(unit);
    Spans unsteady = unsteady(unit);
    int oldest = 0;
    double recentBytes = 0;
    long steadyFromMillis = 0;
    for (int record = 0; record < records.count(); record++) {
      int dueMillis = records.dueMillis()[record];
      double bytes = records.wireBytes(record);
      for (recentBytes += bytes;
          records.dueMillis()[oldest] < dueMillis - STEADY_MILLIS;
          oldest++) {
        recentBytes -= records.wireBytes(oldest);
      }
      SteadyPeriod period = run.periods().at(dueMillis);
      int idealMillis = ideal.doneMillis(unit, record);
      if (idealMillis - dueMillis >= FluidSchedule.BEHIND_MILLIS
          || recentBytes > period.fairShare(unit) * STEADY_MILLIS / 1e3) {
        // As elsewhere, its own backlog may take twice the ideal.
        steadyFromMillis = Math.max(steadyFromMillis, 2L * idealMillis - dueMillis + STEADY_MILLIS);
      }
      double limitMillis = WaitLimits.withinFairShare(period, unit, bytes);
      if (dueMillis >= steadyFromMillis
          && contended.touches(dueMillis, dueMillis)
          && !unsteady.touches(dueMillis, dueMillis + (long) limitMillis)) {
        double seconds = (run.savedMillis(unit, record) - dueMillis) / 1e3;
        waits.add(
            new Waits.Worst(
                Waits.Kind.FAIR_SHARE, seconds, limitMillis / 1e3, dueMillis / 1e3, unit));
      }
    }
  }

  /** When the unit cannot be served, or its hubs or any hub's capacity have just changed. */
  private Spans unsteady(int unit) {
    List<Spans.Span> spans = new ArrayList<>();
    for (SteadyPeriod period : run.periods().all()) {
      SteadyPeriod before = run.periods().at(period.fromMillis - 1);
      if (!period.outlook(unit).canSave()) {
        spans.add(new Spans.Span(period.fromMillis, period.toMillis));
      } else if (!period.outlook(unit).equals(before.outlook(unit))
          || !period.hasCapacitiesOf(before)) {
        spans.add(new Spans.Span(period.fromMillis, period.listeningMillis + STEADY_MILLIS));
      }
    }
    return new Spans(spans);
  }
}
