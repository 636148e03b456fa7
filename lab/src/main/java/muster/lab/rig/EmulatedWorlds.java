package muster.lab.rig;

import java.util.List;
import java.util.Set;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import muster.lab.scenario.Link;
import muster.lab.scenario.NodeState;
import muster.lab.scenario.Scenario;
import muster.lab.scenario.World;

/** The part of a timeline's worlds that the hubs' own processes have to bring about. */
public record EmulatedWorlds(Scenario scenario, Set<Outside> outside) {
  public World of(World world) {
    boolean cut = !outside.contains(Outside.PARTITIONS);
    return new World(
        emulated(world.hubs(), hub -> cut ? world.hub(hub).side() : -1),
        emulated(world.units(), unit -> cut ? world.unit(unit).side() : -1),
        world.oneWay());
  }

  /**
   * The world while the cluster is starting. Hubs whose preloads differ are kept apart, or they
   * would catch up before time zero.
   */
  public World beforeStart(World initial) {
    List<List<Boolean>> preloadsByHub =
        IntStream.range(0, scenario.hubs())
            .mapToObj(
                hub -> scenario.preloads().stream().map(load -> load.hubs().contains(hub)).toList())
            .toList();
    return new World(
        emulated(initial.hubs(), hub -> preloadsByHub.indexOf(preloadsByHub.get(hub))),
        emulated(initial.units(), _ -> -1),
        false);
  }

  private List<NodeState> emulated(List<NodeState> nodes, IntUnaryOperator sideOf) {
    return IntStream.range(0, nodes.size())
        .mapToObj(index -> {
          NodeState node = nodes.get(index);
          Link link = outside.contains(Outside.LINKS) ? Link.PERFECT : node.link();
          return node.withNetwork(link, sideOf.applyAsInt(index));
        })
        .toList();
  }
}
