package muster.lab.wait;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import muster.lab.history.ClusterFacts;
import muster.lab.history.Spans;
import muster.lab.scenario.Link;
import muster.lab.scenario.NodeId;
import muster.lab.scenario.NodeState;
import muster.lab.scenario.World;

/** A part of a run in which no link, hub or unit changes, and what those can carry. */
final class SteadyPeriod {
  /** A hub has room while it is offered no more than this share of what it can take. */
  private static final double ROOM = 0.75;

  /** Each percent of loss beyond the first makes a round trip count for this much more. */
  private static final double STRETCH_FOR_EACH_PERCENT = 0.2;

  final long fromMillis;
  final long toMillis;

  /** When the last of the hubs that are still starting began to listen. */
  final long listeningMillis;

  private final OfferedLoad load;
  private final World world;
  private final List<Integer> working;
  private final List<HubCapacity> capacities;
  private final HubGroups groups;
  private final List<UnitOutlook> outlooks;
  private final double[] unitUplinks;

  /** By hub, the share of the load that is made by units which can reach it. */
  private final double[] loadInReach;

  private final double[] fairShares;

  /**
   * @param working the hubs that run, are honest, and can write
   */
  SteadyPeriod(
      Spans.Span span,
      long listeningMillis,
      World world,
      List<Integer> working,
      List<HubCapacity> capacities,
      ClusterFacts cluster,
      OfferedLoad load) {
    this.fromMillis = span.fromMillis();
    this.toMillis = span.toMillis();
    this.listeningMillis = listeningMillis;
    this.load = load;
    this.world = world;
    this.working = working;
    this.capacities = capacities;
    this.groups = new HubGroups(world, working, capacities, cluster);
    int units = world.units().size();
    Map<NodeState, UnitOutlook> alike = new HashMap<>();
    this.outlooks =
        IntStream.range(0, units)
            .mapToObj(unit -> alike.computeIfAbsent(world.unit(unit), _ -> newOutlook(unit)))
            .toList();
    this.unitUplinks = outlooks.stream().mapToDouble(UnitOutlook::uplink).toArray();
    this.loadInReach = new double[capacities.size()];
    for (int unit = 0; unit < units; unit++) {
      for (int hub : outlooks.get(unit).accepting()) {
        loadInReach[hub] += load.shareOf(unit);
      }
    }
    double[] endless = new double[units];
    Arrays.fill(endless, Double.MAX_VALUE / units);
    this.fairShares = limitsOfSaving(fromMillis).share(endless);
  }

  UnitOutlook outlook(int unit) {
    return outlooks.get(unit);
  }

  /** The bytes a second that a unit is owed however much the others send. */
  double fairShare(int unit) {
    return fairShares[unit];
  }

  boolean hasCapacitiesOf(SteadyPeriod other) {
    return capacities.equals(other.capacities);
  }

  SharedLimits limitsOfSaving(long atMillis) {
    double[] ofHub = capacities.stream().mapToDouble(HubCapacity::asOrigin).toArray();
    double offered = load.bytesPerSecondAt(atMillis);
    int[] hubOfUnit =
        outlooks.stream().mapToInt(unit -> place(unit.saving(), ofHub, offered)).toArray();
    return new SharedLimits(
        unitUplinks, hubOfUnit, ofHub, groups.groupOfHub, groups.bytesPerSecond);
  }

  /**
   * Accepting needs no peer and no uplink. But a hub must take in all that the cluster writes, so
   * it owes its own units only their part of its room. A history does not say which hub a unit
   * used, so each is put at the thinnest in its reach.
   */
  SharedLimits limitsOfAccepting() {
    double[] ofHub = capacities.stream().mapToDouble(HubCapacity::intake).toArray();
    int[] hubOfUnit =
        outlooks.stream().mapToInt(unit -> thinnest(unit.accepting(), ofHub, _ -> true)).toArray();
    double[] ownShare = new double[ofHub.length];
    for (int unit = 0; unit < hubOfUnit.length; unit++) {
      if (hubOfUnit[unit] != SharedLimits.NOWHERE) {
        ownShare[hubOfUnit[unit]] += load.shareOf(unit);
      }
    }
    for (int hub = 0; hub < ofHub.length; hub++) {
      ofHub[hub] *= ROOM * Math.max(ownShare[hub], 1.0 / ofHub.length);
    }
    double[] noGroupLimit = {Double.POSITIVE_INFINITY};
    return new SharedLimits(unitUplinks, hubOfUnit, ofHub, new int[ofHub.length], noGroupLimit);
  }

  /**
   * A unit has no reason to leave a hub that has room, so it is put at the thinnest of those in its
   * reach. If none has room, it is put at the widest.
   */
  private int place(List<Integer> hubs, double[] ofHub, double offered) {
    int chosen = thinnest(hubs, ofHub, hub -> offered * loadInReach[hub] <= ROOM * ofHub[hub]);
    if (chosen == SharedLimits.NOWHERE) {
      for (int hub : hubs) {
        chosen = chosen == SharedLimits.NOWHERE || ofHub[hub] > ofHub[chosen] ? hub : chosen;
      }
    }
    return chosen;
  }

  private static int thinnest(List<Integer> hubs, double[] ofHub, IntPredicate allowed) {
    int thinnest = SharedLimits.NOWHERE;
    for (int hub : hubs) {
      if (allowed.test(hub) && (thinnest == SharedLimits.NOWHERE || ofHub[hub] < ofHub[thinnest])) {
        thinnest = hub;
      }
    }
    return thinnest;
  }

  private UnitOutlook newOutlook(int unit) {
    NodeState state = world.unit(unit);
    List<Integer> accepting =
        state.usableHubs().stream()
            .filter(hub -> !state.diskFull() && working.contains(hub))
            .filter(hub -> world.inContact(NodeId.unit(unit), NodeId.hub(hub)))
            .toList();
    List<Integer> saving =
        accepting.stream().filter(hub -> groups.groupOfHub[hub] != SharedLimits.NOWHERE).toList();
    double ownSyncMillis =
        accepting.stream().mapToDouble(hub -> capacities.get(hub).syncMillis()).max().orElse(0);
    double syncMillis =
        saving.stream()
            .mapToDouble(hub -> groups.syncMillis[groups.groupOfHub[hub]])
            .reduce(ownSyncMillis, Math::max);
    return new UnitOutlook(
        accepting,
        saving,
        state.homes().size() - accepting.size(),
        state.starts(),
        HubCapacity.uplink(state.link()),
        roundTripMillis(state.link()),
        syncMillis);
  }

  private double roundTripMillis(Link unit) {
    List<Link> hubs = working.stream().map(hub -> world.hub(hub).link()).toList();
    double hubMillis = hubs.stream().mapToDouble(SteadyPeriod::delayMillis).max().orElse(0);
    double lossPercent =
        hubs.stream()
            .mapToDouble(Link::lossPercent)
            .filter(percent -> percent < 100)
            .reduce(unit.lossPercent(), Math::max);
    return (hubMillis + Math.max(hubMillis, delayMillis(unit)))
        * (1 + STRETCH_FOR_EACH_PERCENT * Math.max(0, lossPercent - 1));
  }

  private static double delayMillis(Link link) {
    return link.delayMillis() + link.jitterMillis() / 2;
  }
}
