package muster.lab.report;

import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import muster.lab.history.Conditions;
import muster.lab.history.Spans;
import muster.lab.history.Stage;
import muster.lab.history.Stretch;
import muster.lab.scenario.Scenario;

/** Sorts latencies by what was going on when each record was due, to show whom a fault costs. */
final class Circumstances {
  /** A return, or a hub's fault, counts for this long after it. */
  private static final long AFTERMATH_MILLIS = 10_000;

  private static final double PEAK_SHARE = 0.9;

  /** A record has the first that applies. */
  private enum Circumstance {
    UNIT_RETURNING,
    HOME_FAULTY,
    OTHERS_RETURNING,
    OTHER_HUB_FAULTY,
    PEAK,
    CALM
  }

  private final FinishedRun run;
  private final double peakPerSecond;
  private final List<Spans> returns;
  private final List<Spans> faults;
  private final Spans anyReturn;
  private final Spans anyFault;
  private final Map<Circumstance, Samples> ackMillis = new EnumMap<>(Circumstance.class);
  private final Map<Circumstance, Samples> proofMillis = new EnumMap<>(Circumstance.class);

  Circumstances(FinishedRun run) {
    this.run = run;
    this.peakPerSecond =
        run.scenario().rate().stream().mapToDouble(Scenario.RatePoint::perSecond).max().orElse(0);
    this.returns = run.conditions().units().stream().map(unit -> after(unit.unserved())).toList();
    this.faults =
        run.conditions().hubs().stream()
            .map(Conditions.Hub::disturbed)
            .map(spans -> spans.or(after(spans)))
            .toList();
    this.anyReturn = returns.stream().reduce(Spans.NEVER, Spans::or);
    this.anyFault = faults.stream().reduce(Spans.NEVER, Spans::or);
  }

  void acknowledged(int unit, long dueMillis, double tookMillis) {
    ackMillis.computeIfAbsent(of(unit, dueMillis), _ -> new Samples()).add(tookMillis);
  }

  void proved(int unit, long dueMillis, double tookMillis) {
    proofMillis.computeIfAbsent(of(unit, dueMillis), _ -> new Samples()).add(tookMillis);
  }

  List<RunReport.During> figures() {
    return ackMillis.entrySet().stream()
        .map(acks ->
            new RunReport.During(
                acks.getKey().name().toLowerCase(Locale.ROOT),
                acks.getValue().quantiles(),
                proofMillis.getOrDefault(acks.getKey(), new Samples()).quantiles()))
        .toList();
  }

  /** For each unit that came back with records waiting, until the last of those was saved. */
  RunReport.Quantiles backlogSavedMillis() {
    Samples times = new Samples();
    for (int unit = 0; unit < returns.size(); unit++) {
      for (Spans.Span back : returns.get(unit).spans()) {
        int serial = run.workload().firstDueFrom(unit, back.fromMillis()) - 1;
        Stretch stretch = run.judgement().truth().stretchOf(unit, serial);
        long savedMillis =
            stretch == null ? 0 : stretch.reachedMillis(Stage.SAVED, stretch.positionOf(serial));
        if (savedMillis > back.fromMillis()) {
          times.add(
              savedMillis == Stretch.NEVER
                  ? Samples.NEVER
                  : (double) (savedMillis - back.fromMillis()));
        }
      }
    }
    return times.quantiles();
  }

  private Circumstance of(int unit, long dueMillis) {
    if (returns.get(unit).touches(dueMillis, dueMillis)) {
      return Circumstance.UNIT_RETURNING;
    }
    int home = run.timeline().at(dueMillis).unit(unit).homes().getFirst();
    if (faults.get(home).touches(dueMillis, dueMillis)) {
      return Circumstance.HOME_FAULTY;
    }
    if (anyReturn.touches(dueMillis, dueMillis)) {
      return Circumstance.OTHERS_RETURNING;
    }
    if (anyFault.touches(dueMillis, dueMillis)) {
      return Circumstance.OTHER_HUB_FAULTY;
    }
    boolean peak = run.scenario().rateAt((double) dueMillis) >= PEAK_SHARE * peakPerSecond;
    return peak ? Circumstance.PEAK : Circumstance.CALM;
  }

  private static Spans after(Spans spans) {
    return new Spans(
        spans.spans().stream()
            .filter(span -> span.toMillis() != Spans.FOREVER)
            .map(span -> new Spans.Span(span.toMillis(), span.toMillis() + AFTERMATH_MILLIS))
            .toList());
  }
}
