package muster.lab.scenario;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import muster.lab.scenario.NodeState.Power;
import org.jspecify.annotations.Nullable;

/**
 * Folds events into worlds. Each node keeps the events that are in force on it, so that undoing one
 * leaves any that overlap it.
 */
final class WorldBuilder {
  /** One turn of one event. */
  record Cause(int id, Action action, Nodes on) {}

  private static final class Track {
    final List<Cause> inForce = new ArrayList<>();
    boolean destroyed;
    int starts;
    StartDisk startDisk = StartDisk.KEPT;

    boolean has(Class<? extends Action> type) {
      return inForce.stream().anyMatch(cause -> type.isInstance(cause.action()));
    }

    void drop(Class<? extends Action> type) {
      inForce.removeIf(cause -> type.isInstance(cause.action()));
    }

    void start(StartDisk disk) {
      drop(Action.Kill.class);
      drop(Action.Pause.class);
      starts++;
      startDisk = disk;
    }
  }

  private final Scenario scenario;
  private final List<Integer> firstHomes;
  private final Map<NodeId, Track> tracks = new HashMap<>();
  private final Map<NodeState, NodeState> distinctStates = new HashMap<>();
  private @Nullable Cause partition;
  private final List<Cause> heals = new ArrayList<>();
  private World world;

  WorldBuilder(Scenario scenario) {
    this.scenario = scenario;
    this.firstHomes = scenario.firstHomes();
    this.world = build();
  }

  World world() {
    return world;
  }

  World apply(Cause cause) {
    switch (cause.action()) {
      case Action.Partition _ -> {
        partition = cause;
        heals.clear();
      }
      case Action.Heal _ -> heals.add(cause);
      case Action.Burst _ -> {}
      default -> cause.on().all().forEach(node -> apply(cause, track(node)));
    }
    world = build();
    return world;
  }

  private static void apply(Cause cause, Track track) {
    if (track.destroyed) {
      return;
    }
    switch (cause.action()) {
      case Action.Destroy _ -> track.destroyed = true;
      case Action.Restart(StartDisk disk) -> track.start(disk);
      default -> track.inForce.add(cause);
    }
  }

  World undo(Cause cause) {
    if (cause.equals(partition)) {
      partition = null;
    }
    heals.remove(cause);
    for (NodeId node : cause.on().all()) {
      Track track = track(node);
      boolean wasOff = track.has(Action.Kill.class);
      track.inForce.remove(cause);
      if (wasOff && !track.has(Action.Kill.class) && !track.destroyed) {
        track.start(StartDisk.KEPT);
      }
    }
    world = build();
    return world;
  }

  private Track track(NodeId node) {
    return tracks.computeIfAbsent(node, _ -> new Track());
  }

  private World build() {
    Action.Partition cut =
        partition != null && heals.isEmpty() && partition.action() instanceof Action.Partition given
            ? given
            : new Action.Partition(List.of(), false);
    return new World(
        IntStream.range(0, scenario.hubs()).mapToObj(i -> state(NodeId.hub(i), cut)).toList(),
        IntStream.range(0, scenario.units()).mapToObj(i -> state(NodeId.unit(i), cut)).toList(),
        cut.oneWay());
  }

  private NodeState state(NodeId node, Action.Partition cut) {
    Track track = track(node);
    Link link = firstLink(node);
    Slowdown slowdown = Slowdown.NONE;
    long clockOffsetMillis = 0;
    int home = node.isHub() ? node.index() : firstHomes.get(node.index());
    List<Action.Lie> lies = new ArrayList<>();
    for (Cause cause : track.inForce) {
      switch (cause.action()) {
        case Action.Relink(Link.Change change) -> link = link.with(change);
        case Action.Clock(long offsetMillis) -> clockOffsetMillis = offsetMillis;
        case Action.Slow(Slowdown by) -> slowdown = slowdown.and(by);
        case Action.Lie lie -> lies.add(lie);
        case Action.Move(List<Integer> to) ->
            home = to.get(Collections.binarySearch(cause.on().units(), node.index()) % to.size());
        default -> {}
      }
    }
    Power power =
        track.destroyed ? Power.DESTROYED : track.has(Action.Kill.class) ? Power.OFF : Power.ON;
    int side = sideOf(node, cut);
    NodeState state =
        new NodeState(
            power,
            track.starts,
            track.startDisk,
            power == Power.ON && track.has(Action.Pause.class),
            track.has(Action.Silent.class),
            track.has(Action.DiskFull.class),
            slowdown,
            clockOffsetMillis,
            List.copyOf(lies),
            node.isHub() ? List.of() : scenario.reachFrom(home),
            link,
            side >= 0 ? side : sideOf(NodeId.hub(home), cut));
    // Most nodes are alike in most worlds, so a long schedule stays small.
    return distinctStates.computeIfAbsent(state, same -> same);
  }

  private Link firstLink(NodeId node) {
    Link link = Link.PERFECT;
    for (Scenario.LinkEntry entry : scenario.links()) {
      if (entry.on().contains(node)) {
        link = link.with(entry.change());
      }
    }
    return link;
  }

  private static int sideOf(NodeId node, Action.Partition cut) {
    for (int side = 0; side < cut.sides().size(); side++) {
      if (cut.sides().get(side).contains(node)) {
        return side;
      }
    }
    return -1;
  }
}
