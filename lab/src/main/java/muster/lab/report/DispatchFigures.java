package muster.lab.report;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import muster.lab.history.Observation.Decided;
import muster.lab.scenario.NodeId;
import muster.lab.scenario.World;

/**
 * What became of the requests to dispatch at one sort of site. None is set aside.
 *
 * @param site whether the site could reach a hub with {@code R} in its reach when the truck was due
 * @param inTime those that got a verdict on their merits within 10 s
 */
public record DispatchFigures(
    String site, long requests, long inTime, Map<String, Long> outcomes, RunReport.Quantiles ms) {
  private static final long TARGET_MILLIS = 10_000;

  static List<DispatchFigures> of(FinishedRun run) {
    Map<String, List<Decided>> bySite =
        run.all(Decided.class).stream()
            .collect(
                Collectors.groupingBy(
                    one -> site(run, one.atMillis(), one.unit()),
                    TreeMap::new,
                    Collectors.toList()));
    List<DispatchFigures> all = new ArrayList<>();
    bySite.forEach((site, requests) -> all.add(of(site, requests)));
    return all;
  }

  private static DispatchFigures of(String site, List<Decided> requests) {
    Samples took = new Samples();
    Map<String, Long> outcomes = new TreeMap<>();
    for (Decided one : requests) {
      took.add((double) one.tookMillis());
      outcomes.merge(one.outcome().name().toLowerCase(Locale.ROOT), 1L, Long::sum);
    }
    long inTime =
        requests.stream()
            .filter(one -> one.outcome() == Decided.Outcome.ON_ITS_MERITS)
            .filter(one -> one.tookMillis() <= TARGET_MILLIS)
            .count();
    return new DispatchFigures(site, requests.size(), inTime, outcomes, took.quantiles());
  }

  static String site(FinishedRun run, long atMillis, int unit) {
    World world = run.timeline().at(atMillis);
    int witnesses = run.histories().getFirst().origin().cluster().witnesses();
    List<Integer> near =
        world.unit(unit).homes().stream()
            .filter(hub -> world.inContact(NodeId.unit(unit), NodeId.hub(hub)))
            .toList();
    List<Integer> sound =
        IntStream.range(0, world.hubs().size())
            .filter(hub -> world.hub(hub).running() && !world.hub(hub).lying())
            .boxed()
            .toList();
    boolean proves =
        world.groups(sound).stream()
            .anyMatch(
                group -> group.size() >= witnesses && near.stream().anyMatch(group::contains));
    if (proves) {
      return "in reach";
    }
    return near.isEmpty() ? "with no hub" : "cut off";
  }

  String summary() {
    return "%s: %,d requests, %s on their merits within 10 s; %s; %s"
        .formatted(
            site,
            requests,
            Summary.percent(Samples.ratio(inTime, requests)),
            outcomes,
            Summary.millis(ms));
  }
}
