package muster.lab.load;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import muster.lab.history.ClusterFacts;
import muster.lab.history.Conditions;
import muster.lab.history.Spans;
import muster.lab.scenario.LieMode;
import muster.lab.scenario.NodeId;
import muster.lab.scenario.Scenario;
import muster.lab.scenario.StartDisk;
import muster.lab.scenario.Timeline;
import muster.lab.scenario.World;

/** Weighs a scenario's faults against the roster's budget, to say what the cluster still owes. */
public final class FaultBudget {
  private final Scenario scenario;
  private final Timeline timeline;
  private final ClusterFacts cluster;
  private final Map<NodeId, Spans> outages;
  private final IdentityHashMap<World, Map<Integer, Integer>> reach = new IdentityHashMap<>();

  private FaultBudget(
      Scenario scenario, Timeline timeline, ClusterFacts cluster, Map<NodeId, Spans> outages) {
    this.scenario = scenario;
    this.timeline = timeline;
    this.cluster = cluster;
    this.outages = outages;
  }

  /** {@code outages} are the times at which a node's whole machine was not running. */
  public static Conditions conditions(
      Scenario scenario, Timeline timeline, ClusterFacts cluster, Map<NodeId, Spans> outages) {
    return new FaultBudget(scenario, timeline, cluster, outages).conditions();
  }

  private Conditions conditions() {
    long end = scenario.endMillis();
    List<World> last = timeline.during(end - Conditions.GRACE_MILLIS, end);
    Set<Integer> able = new HashSet<>(hubs(_ -> true));
    last.forEach(world -> able.retainAll(ableHubs(world)));
    int sound = hubs(hub -> honest(timeline.at(end), hub) && keptItsRecords(hub)).size();
    return new Conditions(
        IntStream.range(0, scenario.units()).mapToObj(unit -> unit(unit, last, able)).toList(),
        IntStream.range(0, scenario.hubs()).mapToObj(hub -> hub(hub, able)).toList(),
        when(world -> world.hubs().stream().anyMatch(hub -> hub.side() >= 0)),
        scenario.hubs() - sound < cluster.receipts());
  }

  private Conditions.Unit unit(int index, List<World> last, Set<Integer> able) {
    NodeId unit = NodeId.unit(index);
    Spans unserved =
        when(world -> !reachesAny(world, unit, hub -> world.hub(hub).works())).or(gaps(unit));
    boolean mustSave =
        !lately(gaps(unit))
            && last.stream()
                .allMatch(
                    world -> !world.of(unit).diskFull() && reachesAny(world, unit, able::contains));
    return new Conditions.Unit(unserved, when(world -> world.of(unit).diskFull()), mustSave);
  }

  private Conditions.Hub hub(int index, Set<Integer> able) {
    NodeId hub = NodeId.hub(index);
    return new Conditions.Hub(
        when(world -> !world.of(hub).running()).or(gaps(hub)),
        when(world -> reach(world, index) < cluster.witnesses()),
        when(world -> world.of(hub).lying()),
        able.contains(index));
  }

  private static boolean reachesAny(World world, NodeId unit, Predicate<Integer> wanted) {
    return world.of(unit).homes().stream()
        .anyMatch(hub -> wanted.test(hub) && world.inContact(unit, NodeId.hub(hub)));
  }

  private boolean honest(World world, int hub) {
    return world.hub(hub).running() && !world.hub(hub).lying() && !lately(gaps(NodeId.hub(hub)));
  }

  /** The hubs in a connected group that is large enough both to save and to prove. */
  private Set<Integer> ableHubs(World world) {
    Set<Integer> able = new HashSet<>();
    for (List<Integer> group :
        world.groups(hubs(hub -> honest(world, hub) && world.hub(hub).works()))) {
      long intact = group.stream().filter(hub -> !restored(timeline, NodeId.hub(hub))).count();
      if (intact >= cluster.witnesses() && group.size() >= cluster.receipts()) {
        able.addAll(group);
      }
    }
    return able;
  }

  /** How many hubs the network would let this one hear, if all were running. */
  private int reach(World world, int hub) {
    return reach
        .computeIfAbsent(
            world,
            _ -> {
              Map<Integer, Integer> sizes = new HashMap<>();
              world
                  .groups(hubs(_ -> true))
                  .forEach(all -> all.forEach(one -> sizes.put(one, all.size())));
              return sizes;
            })
        .getOrDefault(hub, 0);
  }

  private boolean keptItsRecords(int hub) {
    return !restored(timeline, NodeId.hub(hub))
        && when(world -> world.hub(hub).lying(LieMode.FALSE_ACK)).spans().isEmpty();
  }

  /** Whether the node ever starts from an empty disk or an old copy. */
  static boolean restored(Timeline timeline, NodeId node) {
    return timeline.steps().stream()
        .anyMatch(step -> !step.after().of(node).startDisk().equals(StartDisk.KEPT));
  }

  /** A restart, as a gap of a moment, and the outages of the node's machine. */
  private Spans gaps(NodeId node) {
    List<Spans.Span> restarts =
        timeline.steps().stream()
            .filter(step -> step.after().of(node).starts() > step.before().of(node).starts())
            .map(step -> new Spans.Span(step.atMillis() - 1, step.atMillis()))
            .toList();
    return new Spans(restarts).or(outages.getOrDefault(node, Spans.NEVER));
  }

  private boolean lately(Spans spans) {
    return spans.touches(scenario.endMillis() - Conditions.GRACE_MILLIS, scenario.endMillis());
  }

  private Spans when(Predicate<World> test) {
    List<Spans.Span> spans = new ArrayList<>();
    long fromMillis = 0;
    for (Timeline.Step step : timeline.steps()) {
      if (test.test(step.before())) {
        spans.add(new Spans.Span(fromMillis, step.atMillis()));
      }
      fromMillis = step.atMillis();
    }
    if (test.test(timeline.at(fromMillis))) {
      spans.add(new Spans.Span(fromMillis, Spans.FOREVER));
    }
    return new Spans(spans);
  }

  private List<Integer> hubs(Predicate<Integer> test) {
    return IntStream.range(0, scenario.hubs()).boxed().filter(test).toList();
  }
}
