package muster.lab.wait;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import muster.lab.history.ClusterFacts;
import muster.lab.history.Observation.Started;
import muster.lab.history.Spans;
import muster.lab.scenario.NodeState;
import muster.lab.scenario.Scenario;
import muster.lab.scenario.Timeline;
import muster.lab.scenario.World;

/** A run, cut wherever a link, a hub or a unit changes. */
final class SteadyPeriods {
  /** A hub must make up for this much of its own start. For any more, it counts as off. */
  private static final long START_MILLIS = 2_000;

  private record Start(int hub, long poweredMillis, long listeningMillis) {
    long countsFromMillis() {
      return Math.max(poweredMillis + 1, listeningMillis - START_MILLIS);
    }
  }

  private final NavigableMap<Long, SteadyPeriod> byStart = new TreeMap<>();

  /** When the run began, or the scenario changed something, or a hub came back. */
  final NavigableSet<Long> changeMillis = new TreeSet<>(List.of(0L));

  SteadyPeriods(Scenario scenario, Timeline timeline, ClusterFacts cluster, List<Started> seen) {
    List<Start> starts = starts(scenario, timeline, seen);
    timeline.steps().forEach(step -> changeMillis.add(step.atMillis()));
    starts.forEach(start -> changeMillis.add(start.countsFromMillis()));
    OfferedLoad load = new OfferedLoad(scenario);
    List<Integer> hubs = IntStream.range(0, scenario.hubs()).boxed().toList();
    List<Started> hardware = hubs.stream().map(hub -> hardware(hub, scenario, seen)).toList();
    List<Spans> cold = hardware.stream().map(hub -> cold(hub, timeline, starts)).toList();
    NavigableSet<Long> times = new TreeSet<>(changeMillis);
    cold.forEach(hub -> hub.spans().forEach(span -> times.add(span.toMillis())));
    for (long from : times) {
      World world = timeline.at(from);
      List<Integer> working = new ArrayList<>(hubs);
      working.removeIf(hub -> !world.hub(hub).works());
      long listeningMillis = from;
      for (Start start : starts) {
        if (start.countsFromMillis() <= from) {
          listeningMillis = Math.max(listeningMillis, start.listeningMillis);
        } else if (start.poweredMillis <= from) {
          working.remove(Integer.valueOf(start.hub));
        }
      }
      List<HubCapacity> capacities =
          hubs.stream()
              .map(hub ->
                  HubCapacity.of(
                      world.hub(hub),
                      hardware.get(hub),
                      cold.get(hub).touches(from, from),
                      load.meanWireBytes))
              .toList();
      var span =
          new Spans.Span(from, Objects.requireNonNullElse(times.higher(from), Spans.FOREVER));
      byStart.put(
          from, new SteadyPeriod(span, listeningMillis, world, working, capacities, cluster, load));
    }
  }

  /** A hub that was never seen to listen again is owed no time for its start. */
  private static List<Start> starts(Scenario scenario, Timeline timeline, List<Started> seen) {
    List<Start> starts = new ArrayList<>();
    for (Timeline.Step step : timeline.steps()) {
      for (int hub : step.on().hubs()) {
        int count = step.after().hub(hub).starts();
        if (count > step.before().hub(hub).starts()) {
          long listeningMillis =
              seen.stream()
                  .filter(it -> it.hub() == hub && it.atMillis() > step.atMillis())
                  .mapToLong(Started::atMillis)
                  .filter(at -> at < scenario.endMillis())
                  .filter(at -> timeline.at(at).hub(hub).starts() == count)
                  .min()
                  .orElse(step.atMillis());
          starts.add(new Start(hub, step.atMillis(), listeningMillis));
        }
      }
    }
    return starts;
  }

  private static Spans cold(Started hub, Timeline timeline, List<Start> starts) {
    return new Spans(
        Stream.concat(Stream.of(new Start(hub.hub(), 0, 0)), starts.stream())
            .filter(start -> start.hub == hub.hub())
            .map(start -> {
              NodeState state = timeline.at(start.poweredMillis).hub(start.hub);
              long warmMillis = start.listeningMillis + HubCapacity.coldMillis(state, hub);
              return new Spans.Span(start.poweredMillis, warmMillis);
            })
            .toList());
  }

  private static Started hardware(int hub, Scenario scenario, List<Started> seen) {
    return seen.stream()
        .filter(it -> it.hub() == hub)
        .findFirst()
        .orElseGet(() -> Started.onRealMachine(0, hub, scenario.hubCores()));
  }

  Collection<SteadyPeriod> all() {
    return byStart.values();
  }

  SteadyPeriod at(long atMillis) {
    return Objects.requireNonNull(byStart.floorEntry(Math.max(0, atMillis))).getValue();
  }

  /** The highest of some limit in the periods from one time to another. */
  double highest(long fromMillis, long toMillis, ToDoubleFunction<SteadyPeriod> limit) {
    SteadyPeriod period = at(fromMillis);
    double highest = limit.applyAsDouble(period);
    while (period.toMillis < toMillis) {
      period = at(period.toMillis);
      highest = Math.max(highest, limit.applyAsDouble(period));
    }
    return highest;
  }

  Spans when(Predicate<SteadyPeriod> test) {
    return new Spans(
        all().stream().filter(test).map(it -> new Spans.Span(it.fromMillis, it.toMillis)).toList());
  }
}
