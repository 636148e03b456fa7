package muster.lab.wait;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import muster.lab.history.ClusterFacts;
import muster.lab.scenario.NodeId;
import muster.lab.scenario.World;

/**
 * The sets of working hubs that hear each other, perhaps through others, and are enough to save.
 */
final class HubGroups {
  /** By hub; {@link SharedLimits#NOWHERE} for one that cannot get a record saved. */
  final int[] groupOfHub;

  /** By group, what it can save in a second. */
  final double[] bytesPerSecond;

  /** By group, the sync of the slowest hub that it needs. */
  final double[] syncMillis;

  private final World world;
  private final List<HubCapacity> capacities;
  private final int neededHubs;

  HubGroups(
      World world, List<Integer> working, List<HubCapacity> capacities, ClusterFacts cluster) {
    this.world = world;
    this.capacities = capacities;
    this.neededHubs = Math.max(cluster.receipts(), cluster.witnesses());
    List<List<Integer>> groups =
        world.groups(working).stream().filter(it -> it.size() >= cluster.receipts()).toList();
    this.groupOfHub = new int[capacities.size()];
    Arrays.fill(groupOfHub, SharedLimits.NOWHERE);
    for (int group = 0; group < groups.size(); group++) {
      for (int hub : groups.get(group)) {
        groupOfHub[hub] = group;
      }
    }
    this.bytesPerSecond = groups.stream().mapToDouble(this::capacityOf).toArray();
    this.syncMillis =
        groups.stream()
            .map(group -> lastNeeded(group, Comparator.comparingDouble(HubCapacity::syncMillis)))
            .mapToDouble(HubCapacity::syncMillis)
            .toArray();
  }

  /** Enough hubs to save and to prove must keep up, and every hub is sent one copy. */
  private double capacityOf(List<Integer> group) {
    double intake =
        lastNeeded(group, Comparator.comparingDouble(HubCapacity::intake).reversed()).intake();
    return Math.min(intake, Math.min(uplinks(group) / (group.size() - 1), capacityOfRelays(group)));
  }

  /** Sides that cannot reach each other get their copies from the hubs that reach all. */
  private double capacityOfRelays(List<Integer> group) {
    List<Integer> relays = new ArrayList<>(group);
    relays.removeIf(hub -> world.of(NodeId.hub(hub)).side() >= 0);
    long sides =
        group.stream().map(hub -> world.hub(hub).side()).filter(it -> it >= 0).distinct().count();
    return sides < 2 ? Double.POSITIVE_INFINITY : uplinks(relays) / (double) (sides - 1);
  }

  private double uplinks(List<Integer> hubs) {
    return hubs.stream().mapToDouble(hub -> capacities.get(hub).uplink()).sum();
  }

  private HubCapacity lastNeeded(List<Integer> group, Comparator<HubCapacity> bestFirst) {
    return group.stream()
        .map(capacities::get)
        .sorted(bestFirst)
        .limit(neededHubs)
        .toList()
        .getLast();
  }
}
