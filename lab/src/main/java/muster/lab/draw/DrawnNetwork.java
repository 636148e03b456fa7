package muster.lab.draw;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import muster.lab.scenario.Link;
import muster.lab.scenario.Scenario;
import muster.proof.roster.Quorum;

/**
 * The hubs of a draw: their links, which of them will fail, and what is left to carry the load.
 *
 * @param shrunk the uplinks that get thinner for a while, by hub, in Mbit/s
 */
record DrawnNetwork(
    DrawnLoad load,
    List<Medium> media,
    List<Link> links,
    List<Integer> down,
    List<Integer> withholding,
    SortedMap<Integer, Double> shrunk) {
  static final int REACH = 3;
  private static final double MOST_UPLINK_USE = 0.6;
  private static final double MOST_DOWNLINK_USE = 0.72;

  /** A hub needs this much more uplink than its own units' records take. */
  private static final int OWN_RECORDS_MARGIN = 3;

  private static final int SHRINKING_HUBS = 2;

  static DrawnNetwork draw(Dice dice, DrawPlan plan) {
    DrawnLoad load = DrawnLoad.draw(dice, plan);
    List<Medium> kinds = List.of(Medium.values());
    double[] weights = kinds.stream().mapToDouble(it -> it.drawWeight(dice)).toArray();
    List<Medium> media =
        Stream.generate(() -> kinds.get(dice.weighted(weights))).limit(plan.hubs()).toList();
    List<Link> links = media.stream().map(it -> it.drawLink(dice, load.streamMbit())).toList();
    DrawnNetwork network =
        new DrawnNetwork(load, media, links, new ArrayList<>(), new ArrayList<>(), new TreeMap<>());
    network.chooseFaults(dice, plan);
    return network;
  }

  private void chooseFaults(Dice dice, DrawPlan plan) {
    Quorum quorum = plan.quorum();
    if (plan.has(Hardship.BARE_QUORUM)) {
      down.addAll(dice.some(plan.hubs() - quorum.witnesses(), working()));
    } else if (plan.faults()) {
      int most = Math.max(1, quorum.crashes() - on(Medium.GEOSTATIONARY).size());
      down.addAll(dice.some(dice.oneIn(2) ? 1 : most, working()));
      List<Integer> wide = on(Medium.FIBRE).stream().filter(hub -> !down.contains(hub)).toList();
      withholding.addAll(dice.some(dice.oneIn(2) ? 0 : plan.hubs() / 15, wide));
    }
    if (plan.has(Hardship.RESIZING)) {
      for (int hub : byUplink().reversed().stream().limit(SHRINKING_HUBS).toList()) {
        shrunk.put(hub, Dice.rounded(links.get(hub).upMbit() * dice.between(0.05, 0.3)));
      }
    }
  }

  List<Integer> on(Medium medium) {
    return hubs(hub -> media.get(hub) == medium);
  }

  /** Those that keep up with the stream and pass it on, from start to end. */
  List<Integer> working() {
    return hubs(hub -> keepsUp(hub) && !down.contains(hub) && !withholding.contains(hub));
  }

  /** The working hubs, thinnest first. */
  List<Integer> byUplink() {
    return working().stream().sorted(Comparator.comparingDouble(this::leastUpMbit)).toList();
  }

  /** The share of the working uplinks that the stream needs, with every fault at once. */
  double uplinkUse() {
    double capacity = working().stream().mapToDouble(this::leastUpMbit).sum();
    return (working().size() + withholding.size()) * load.streamMbit() / capacity;
  }

  /** The share that the stream needs of the thinnest downlink that must keep up. */
  double downlinkUse() {
    return hubs(this::keepsUp).stream()
        .mapToDouble(hub -> load.streamMbit() / links.get(hub).downMbit())
        .max()
        .orElse(Double.POSITIVE_INFINITY);
  }

  boolean hasRoomToSpare(DrawPlan plan) {
    int lagging = on(Medium.GEOSTATIONARY).size();
    return lagging > 0
        && lagging < plan.quorum().crashes()
        && working().size() >= plan.quorum().receipts()
        && uplinkUse() <= MOST_UPLINK_USE
        && downlinkUse() <= MOST_DOWNLINK_USE
        && servesEveryUnit();
  }

  /** Places the units, heaviest first, each at the working hub in its reach with most room. */
  private boolean servesEveryUnit() {
    Map<Integer, Double> roomMbit = new HashMap<>();
    working().forEach(hub -> roomMbit.put(hub, leastUpMbit(hub)));
    List<Integer> homes = Scenario.firstHomes(links.size(), load.hubSkew(), load.unitMbit().size());
    for (int unit = 0; unit < homes.size(); unit++) {
      Optional<Integer> best =
          IntStream.range(homes.get(unit), homes.get(unit) + REACH)
              .mapToObj(hub -> hub % links.size())
              .filter(roomMbit::containsKey)
              .max(Comparator.comparingDouble(hub -> roomMbit.getOrDefault(hub, 0.0)));
      double neededMbit = OWN_RECORDS_MARGIN * load.unitMbit().get(unit);
      if (best.isEmpty() || roomMbit.merge(best.get(), -neededMbit, Double::sum) < 0) {
        return false;
      }
    }
    return true;
  }

  private boolean keepsUp(int hub) {
    return media.get(hub) != Medium.GEOSTATIONARY;
  }

  private double leastUpMbit(int hub) {
    return shrunk.getOrDefault(hub, links.get(hub).upMbit());
  }

  private List<Integer> hubs(IntPredicate test) {
    return IntStream.range(0, links.size()).filter(test).boxed().toList();
  }
}
