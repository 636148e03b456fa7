package muster.lab.wait;

import static muster.lab.wait.FluidSchedule.TICK_MILLIS;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import muster.lab.history.ClusterFacts;
import muster.lab.history.Observation;
import muster.lab.history.Spans;
import muster.lab.scenario.Scenario;
import muster.lab.scenario.Timeline;
import muster.lab.wait.Backlogs.Backlog;

/** Judges every wait of one run, simulated or real. */
public final class WaitJudge {
  private static final int FIVE_SECONDS_IN_TICKS = 5_000 / TICK_MILLIS;

  private WaitJudge() {}

  /**
   * Sets the times of these records against the ideal.
   *
   * @param starts of the hubs, with what each ran on
   * @param endMillis when the units stopped
   */
  public static Waits judge(
      Scenario scenario,
      Timeline timeline,
      ClusterFacts cluster,
      List<Observation.Started> starts,
      List<RecordTimes> units,
      int endMillis) {
    SteadyPeriods periods = new SteadyPeriods(scenario, timeline, cluster, starts);
    List<Spans> savable =
        IntStream.range(0, units.size())
            .mapToObj(unit -> periods.when(period -> period.outlook(unit).canSave()))
            .toList();
    TimedRecords run = new TimedRecords(units, periods, savable, endMillis);
    FluidSchedule ideal =
        new FluidSchedule(
            units, at -> periods.at(at).limitsOfSaving(at), (int) scenario.endMillis());
    List<Backlog> backlogs = Backlogs.of(periods, ideal);
    HangoverCheck hangovers = new HangoverCheck(run, backlogs);
    return new Waits(
        Stream.of(
                StallCheck.worst(run),
                hangovers.worst(),
                AcceptingCheck.worst(run),
                FirstSaveCheck.worst(run),
                FairShareCheck.p99(run, ideal, backlogs))
            .flatMap(Optional::stream)
            .toList(),
        hangovers.all(),
        backlogs.stream()
            .filter(backlog -> backlog.peak() - backlog.start() >= FIVE_SECONDS_IN_TICKS)
            .max(Comparator.comparingInt(backlog -> backlog.peak() - backlog.start()))
            .map(backlog -> goodput(units, ideal, backlog.start(), backlog.peak()))
            .orElse(null));
  }

  private static Waits.Overload goodput(
      List<RecordTimes> units, FluidSchedule ideal, int fromTick, int toTick) {
    int[] saved = new int[toTick - fromTick];
    units.stream()
        .flatMapToInt(unit -> Arrays.stream(unit.savedMillis()))
        .map(millis -> millis / TICK_MILLIS - fromTick)
        .filter(tick -> tick >= 0 && tick < saved.length)
        .forEach(tick -> saved[tick]++);
    int worst =
        IntStream.rangeClosed(FIVE_SECONDS_IN_TICKS, saved.length)
            .map(end -> Arrays.stream(saved, end - FIVE_SECONDS_IN_TICKS, end).sum())
            .min()
            .orElseThrow();
    double seconds = saved.length * (TICK_MILLIS / 1e3);
    return new Waits.Overload(
        fromTick * TICK_MILLIS / 1e3,
        toTick * TICK_MILLIS / 1e3,
        Arrays.stream(saved).sum() / seconds,
        worst / 5.0,
        IntStream.range(fromTick, toTick).map(ideal::doneRecords).sum() / seconds);
  }
}
