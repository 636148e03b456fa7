package muster.lab.wait;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import muster.lab.history.Spans;

/**
 * Times each record until a hub accepts it. A unit's clock stands while it has no hub, or may be
 * looking for one. A backlog may take twice what the fluid scheduler needs to bring it to the hub.
 */
final class AcceptingCheck {
  private final TimedRecords run;
  private final List<Spans> withoutHub;
  private final FluidSchedule ideal;
  private final WorstWait worst = new WorstWait(Waits.Kind.ACCEPTING);

  private AcceptingCheck(TimedRecords run) {
    this.run = run;
    this.withoutHub = IntStream.range(0, run.units().size()).mapToObj(this::withoutHub).toList();
    this.ideal = new FluidSchedule(run.units(), this::limitsAt, run.endMillis());
  }

  static Optional<Waits.Worst> worst(TimedRecords run) {
    AcceptingCheck check = new AcceptingCheck(run);
    IntStream.range(0, run.units().size()).forEach(check::check);
    return check.worst.get();
  }

  private Spans withoutHub(int unit) {
    List<Spans.Span> spans = new ArrayList<>();
    for (SteadyPeriod period : run.periods().all()) {
      UnitOutlook before = run.periods().at(period.fromMillis - 1).outlook(unit);
      UnitOutlook now = period.outlook(unit);
      if (now.accepting().isEmpty()) {
        spans.add(new Spans.Span(period.fromMillis, period.toMillis));
      } else if (!now.accepting().equals(before.accepting())
          || now.starts() != before.starts()
          || (period.fromMillis == 0 && now.lostHubs() > 0)) {
        long foundMillis = period.listeningMillis + (long) WaitLimits.moving(now);
        spans.add(new Spans.Span(period.fromMillis, foundMillis));
      }
    }
    return new Spans(spans);
  }

  private SharedLimits limitsAt(long atMillis) {
    SharedLimits limits = run.periods().at(atMillis).limitsOfAccepting();
    for (int unit = 0; unit < withoutHub.size(); unit++) {
      if (withoutHub.get(unit).touches(atMillis, atMillis)) {
        limits.hubOfUnit()[unit] = SharedLimits.NOWHERE;
      }
    }
    return limits;
  }

  private void check(int unit) {
    RecordTimes records = run.units().get(unit);
    long backlogGone = 0;
    for (int record = 0; record < records.count(); record++) {
      int dueMillis = records.dueMillis()[record];
      int acceptedMillis = Math.min(run.endMillis(), records.acceptedMillis()[record]);
      long due = clock(unit, dueMillis);
      backlogGone = Math.max(backlogGone, 2 * clock(unit, ideal.doneMillis(unit, record)) - due);
      double limitMillis =
          run.periods()
              .highest(dueMillis, acceptedMillis, it -> WaitLimits.accepting(it.outlook(unit)));
      worst.note(
          (double) (clock(unit, acceptedMillis) - due),
          limitMillis + (double) Math.max(0, backlogGone - due),
          dueMillis,
          unit);
    }
  }

  /** For how many milliseconds the unit has had a hub by this time. */
  private long clock(int unit, long atMillis) {
    long millis = atMillis;
    for (Spans.Span span : withoutHub.get(unit).within(0, atMillis)) {
      millis -= span.toMillis() - span.fromMillis();
    }
    return millis;
  }
}
