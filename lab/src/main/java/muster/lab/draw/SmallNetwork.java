package muster.lab.draw;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** A few hubs on unequal links, with a load that even the thinnest has room for. */
final class SmallNetwork {
  static final int RECORD_BYTES = 1_000;

  /** With its head, receipts, inventories and the headers of packets. */
  private static final double RECORDS_FOR_EACH_MBIT = 1e6 / 8 / 1_400;

  /** The uplinks together have this much more than one copy for each hub takes. */
  private static final double UPLINK_MARGIN = 1.5;

  final int hubs;
  final double[] upMbit;
  final double[] downMbit;
  int crashes;
  int liars;
  int units;
  int reach;
  double unitSkew;
  private final Dice dice;
  private final List<ObjectNode> events = new ArrayList<>();

  /** The links are of 1 to 20 Mbit/s, times {@code scale}. */
  SmallNetwork(Dice dice, int hubs, double scale) {
    this.dice = dice;
    this.hubs = hubs;
    this.upMbit = draw(scale, 20 * scale);
    this.downMbit = draw(0.8 * scale, 20 * scale);
    this.crashes = (hubs - 1) / 2;
    this.units = dice.oneOf(List.of(2, 6, 20));
    this.reach = dice.whole(1, 3);
    this.unitSkew = dice.oneOf(List.of(0.8, 3.0));
  }

  private double[] draw(double leastMbit, double mostMbit) {
    return IntStream.range(0, hubs)
        .mapToDouble(_ -> dice.logBetween(leastMbit, mostMbit))
        .toArray();
  }

  /** The records a second that every hub can receive, and any one can send. */
  double capacity() {
    double mbit = Double.POSITIVE_INFINITY;
    double uplinks = 0;
    for (int hub = 0; hub < hubs; hub++) {
      mbit = Math.min(mbit, Math.min(upMbit[hub], downMbit[hub]));
      uplinks += upMbit[hub];
    }
    return RECORDS_FOR_EACH_MBIT * Math.min(mbit, uplinks / (hubs - 1) / UPLINK_MARGIN);
  }

  static double mbitOf(double recordsPerSecond) {
    return Dice.rounded(recordsPerSecond / RECORDS_FOR_EACH_MBIT);
  }

  /** That many of the hubs, as a set of nodes. */
  String someHubs(int count) {
    return dice.some(count, IntStream.range(0, hubs).boxed().toList()).stream()
        .map(hub -> "h" + hub)
        .collect(Collectors.joining(","));
  }

  ObjectNode event(double atSeconds, String verb) {
    events.add(JsonNodeFactory.instance.objectNode().put("at_s", atSeconds).put("do", verb));
    return events.getLast();
  }

  /** Cuts these hubs off from the rest. */
  ObjectNode partition(double atSeconds, String side) {
    ObjectNode event = event(atSeconds, "partition");
    event.putArray("sides").add(side).add("h*,!" + side.replace(",", ",!"));
    return event;
  }

  /**
   * @param rate the points of the scenario's rate, each a time and records a second
   */
  String text(String name, long seed, int seconds, int settleSeconds, List<List<Double>> rate) {
    ObjectNode file = JsonNodeFactory.instance.objectNode();
    file.put("version", 1).put("name", name).put("seed", seed);
    file.put("duration_s", seconds).put("settle_s", settleSeconds);
    file.put("hubs", hubs).put("hub_cores", 2).put("units", units).put("reach", reach);
    file.putObject("skew").put("units", unitSkew).put("hubs", 0.7);
    ObjectNode kind = file.putArray("kinds").addObject().put("name", "note").put("op", "log");
    kind.put("share", 1).put("keys", 100).putArray("bytes").add(RECORD_BYTES).add(RECORD_BYTES);
    ArrayNode points = file.putArray("rate");
    rate.forEach(point -> point.forEach(points.addArray()::add));
    ArrayNode links = file.putArray("links");
    for (int hub = 0; hub < hubs; hub++) {
      ObjectNode link = links.addObject().put("on", "h" + hub);
      link.put("delay_ms", dice.oneOf(List.of(5, 20, 40, 40, 120))).put("jitter_ms", 4);
      link.put("loss_pct", dice.whole(0, 1));
      link.put("up_mbit", upMbit[hub]).put("down_mbit", downMbit[hub]);
    }
    links.addObject().put("on", "u*").put("delay_ms", 20).put("up_mbit", 20);
    events.sort(Comparator.comparingDouble(event -> event.path("at_s").asDouble()));
    file.putArray("events").addAll(events);
    return file.toPrettyString();
  }
}
