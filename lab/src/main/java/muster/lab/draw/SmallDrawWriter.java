package muster.lab.draw;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.Arrays;
import java.util.List;
import muster.cli.cluster.BudgetOptions;

/** Draws the load and the fault of a {@link SmallDraw}. */
final class SmallDrawWriter {
  private static final double FAULT_AT_SECONDS = 10;
  private static final double MOST_RECORDS_A_SECOND = 300;
  private static final double FADED_MBIT = 0.15;
  private static final int BASIC_SECONDS = 110;
  private static final int SETTLE_SECONDS = 120;

  /** The load goes on for this long after twice the time that the backlog needs. */
  private static final int SPARE_SECONDS = 15;

  private final FaultFamily family;
  private final long seed;
  private final Dice dice;
  private final SmallNetwork network;
  private final int faultSeconds;
  private double rate;

  @SuppressWarnings("EnumOrdinal") // Only so that no two families draw the same networks.
  SmallDrawWriter(FaultFamily family, long seed) {
    this.family = family;
    this.seed = seed;
    this.dice = new Dice(seed * 64 + family.ordinal());
    int hubs =
        switch (family) {
          case NAT, LIAR -> dice.whole(6, 8);
          default -> dice.oneOf(List.of(3, 3, 4, 5, 6));
        };
    double scale =
        switch (family) {
          case CROWD, CPU -> 10;
          default -> 1;
        };
    this.network = new SmallNetwork(dice, hubs, scale);
    this.faultSeconds = dice.oneOf(List.of(3, 6, 12, 20));
    double use = dice.between(0.3, family == FaultFamily.BASIC ? 0.7 : 0.6);
    this.rate = Dice.rounded(Math.min(MOST_RECORDS_A_SECOND, use * network.capacity()));
  }

  SmallDraw write() {
    return switch (family) {
      case BASIC -> basic();
      case POWER_CUT -> powerCut();
      case FADE -> fade();
      case NAT -> nat();
      case CROWD -> crowd();
      case CPU -> cpu();
      case SYNC -> sync();
      case FORK -> fork();
      case LIAR -> liar();
      case OVERLOAD -> overload();
    };
  }

  private SmallDraw basic() {
    String few = network.someHubs(dice.whole(1, network.crashes));
    switch (dice.whole(0, 7)) {
      case 0 -> fault("pause", network.someHubs(network.hubs - 1));
      case 1 -> fault("kill", few);
      case 2 -> fault("link", "h*").put("down_mbit", FADED_MBIT);
      case 3 -> fault("link", few).put("up_mbit", FADED_MBIT);
      case 4 -> fault("silent", "u*");
      default -> network.partition(FAULT_AT_SECONDS, few).put("for_s", faultSeconds);
    }
    return draw(BASIC_SECONDS, List.of(List.of(0.0, rate)));
  }

  private SmallDraw powerCut() {
    network.units = dice.oneOf(List.of(6, 20, 60));
    fault("kill", network.someHubs(network.hubs - dice.oneOf(List.of(0, 0, 1))));
    return steadyLoad();
  }

  private SmallDraw fade() {
    boolean ofUnits = dice.oneIn(4);
    ObjectNode fade = fault("link", ofUnits ? "u*" : network.someHubs(dice.whole(1, network.hubs)));
    double mbit = dice.logBetween(0.05, 0.5);
    switch (dice.whole(0, 3)) {
      case 0 -> fade.put("up_mbit", mbit);
      case 1 -> fade.put(ofUnits ? "up_mbit" : "down_mbit", mbit);
      case 2 -> fade.put("up_mbit", mbit).put("down_mbit", mbit);
      default -> fade.put("delay_ms", dice.whole(150, 300)).put("loss_pct", dice.whole(3, 10));
    }
    return steadyLoad();
  }

  /** Either open hub can carry a copy for every other, and the fault budget covers one of them. */
  private SmallDraw nat() {
    network.units = 20;
    for (int open = 0; open < 2; open++) {
      network.upMbit[open] = SmallNetwork.mbitOf(network.capacity() * network.hubs * 1.5);
      network.downMbit[open] = network.upMbit[open];
    }
    ArrayNode sides = network.event(0, "partition").putArray("sides");
    for (int hidden = 2; hidden < network.hubs; hidden++) {
      sides.add("h" + hidden);
    }
    switch (dice.whole(0, 2)) {
      case 0 -> fault("kill", "h" + dice.whole(0, 1));
      case 1 -> fault("link", "h" + dice.whole(2, network.hubs - 1)).put("down_mbit", FADED_MBIT);
      default -> fault("silent", "u*");
    }
    return steadyLoad();
  }

  private SmallDraw crowd() {
    network.units = dice.whole(200, 400);
    network.unitSkew = 0.5;
    int stayers = network.units / 5;
    int records = dice.whole(5, 20);
    String returning = "u" + stayers + "-" + (network.units - 1);
    fault("silent", returning);
    network.event(FAULT_AT_SECONDS + 1, "burst").put("on", returning).put("records", records);
    return steadyLoad(rate * faultSeconds + records * (network.units - stayers));
  }

  /** Each hub has a share of its own, which is several times what its records need when warm. */
  private SmallDraw cpu() {
    network.units = dice.oneOf(List.of(6, 20, 40));
    rate = dice.whole(100, (int) MOST_RECORDS_A_SECOND);
    for (int hub = 0; hub < network.hubs; hub++) {
      network.event(0, "slow").put("on", "h" + hub).put("cores", dice.logBetween(0.2, 0.6));
    }
    switch (dice.whole(0, 2)) {
      case 0 -> fault("kill", "h*");
      case 1 -> fault("slow", network.someHubs(dice.whole(1, network.crashes))).put("cores", 0.02);
      default ->
          network
              .partition(FAULT_AT_SECONDS, network.someHubs(network.hubs / 2))
              .put("for_s", faultSeconds);
    }
    return steadyLoad();
  }

  private SmallDraw sync() {
    int slow = dice.oneIn(2) ? network.hubs : dice.whole(1, network.crashes);
    fault("slow", network.someHubs(slow)).put("sync_ms", dice.logBetween(100, 2_000));
    return steadyLoad();
  }

  private SmallDraw fork() {
    double backupSeconds = dice.between(1, FAULT_AT_SECONDS - 1);
    network.event(FAULT_AT_SECONDS, "restart").put("on", "u0").put("disk", backupSeconds);
    // A restored unit writes nothing for five seconds, unless it hears from a hub.
    ObjectNode apart = network.event(FAULT_AT_SECONDS, "partition").put("for_s", 6);
    apart.putArray("sides").add("u0").add("h*");
    network.partition(FAULT_AT_SECONDS + 10, network.someHubs(1)).put("for_s", faultSeconds);
    return steadyLoad(rate * (faultSeconds + 10));
  }

  private SmallDraw liar() {
    network.crashes = 1;
    network.liars = 1;
    network.reach = dice.whole(2, 3);
    String mode =
        dice.oneOf(List.of("withhold", "omit", "stale", "corrupt", "false_ack", "bad_heads"));
    // The first hubs have the busiest units.
    ObjectNode lie = fault("lie", "h" + dice.whole(0, 2)).put("mode", mode);
    if (mode.equals("omit")) {
      lie.put("units", "u0-1");
    }
    return steadyLoad();
  }

  /** All uplinks or all downlinks are alike and are the limit, so that it is known. */
  private SmallDraw overload() {
    network.units = dice.oneOf(List.of(20, 60));
    network.unitSkew = 0.8;
    double capacity = dice.whole(150, 300);
    double mbit = SmallNetwork.mbitOf(capacity);
    boolean ofUplinks = dice.oneIn(2);
    Arrays.fill(network.upMbit, ofUplinks ? mbit : 20 * mbit);
    Arrays.fill(network.downMbit, ofUplinks ? 20 * mbit : mbit);
    double calm = Dice.rounded(0.3 * capacity);
    double surge = Dice.rounded(dice.between(2, 4) * capacity);
    double end = FAULT_AT_SECONDS + 10;
    double drainSeconds = (surge - capacity) * 10 / (capacity - calm);
    return draw(
        (int) (end + 2 * drainSeconds) + SPARE_SECONDS,
        List.of(
            List.of(FAULT_AT_SECONDS - 0.1, calm),
            List.of(FAULT_AT_SECONDS, surge),
            List.of(end - 0.1, surge),
            List.of(end, calm)));
  }

  private ObjectNode fault(String verb, String on) {
    return network.event(FAULT_AT_SECONDS, verb).put("on", on).put("for_s", faultSeconds);
  }

  private SmallDraw steadyLoad() {
    return steadyLoad(rate * faultSeconds);
  }

  private SmallDraw steadyLoad(double backlogRecords) {
    double drainSeconds = backlogRecords / (network.capacity() - rate);
    double endSeconds = FAULT_AT_SECONDS + faultSeconds + (family == FaultFamily.FORK ? 10 : 0);
    return draw((int) (endSeconds + 2 * drainSeconds) + SPARE_SECONDS, List.of(List.of(0.0, rate)));
  }

  private SmallDraw draw(int seconds, List<List<Double>> ratePoints) {
    String name = family + "-" + seed;
    return new SmallDraw(
        name,
        network.text(name, seed, seconds, SETTLE_SECONDS, ratePoints),
        BudgetOptions.quorum(network.hubs, network.crashes, network.liars));
  }
}
