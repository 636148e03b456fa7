package muster.lab.draw;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import muster.lab.scenario.Link;
import muster.lab.scenario.Scenario;

/** Draws what happens on a network, and writes it all in the scenario format. */
final class DrawWriter {
  private static final int SETTLE_SECONDS = 60;
  private static final int SURGE_FACTOR = 40;

  /** Low-orbit terminals change satellites this often, and lose packets for a moment. */
  private static final int HANDOVER_SECONDS = 15;

  /** The records of thin units cannot be quick, so they must be too few to set a p99. */
  private static final double THIN_UNITS_SHARE = 0.005;

  private final DrawPlan plan;
  private final DrawnNetwork network;
  private final DrawnLoad load;
  private final Dice dice;
  private final long peak;
  private final ObjectNode file = JsonNodeFactory.instance.objectNode();
  private final ArrayNode links = file.arrayNode();
  private final List<ObjectNode> events = new ArrayList<>();

  DrawWriter(DrawPlan plan, DrawnNetwork network, Dice dice, long peak) {
    this.plan = plan;
    this.network = network;
    this.load = network.load();
    this.dice = dice;
    this.peak = peak;
  }

  ObjectNode write(long seed) {
    file.put("version", 1).put("name", "draw-" + seed).put("seed", seed);
    file.put("duration_s", plan.seconds()).put("settle_s", SETTLE_SECONDS);
    file.put("hubs", plan.hubs()).put("hub_cores", plan.rate() > 8_000 ? 4 : 2);
    file.put("units", plan.units()).put("reach", DrawnNetwork.REACH);
    file.putObject("skew").put("units", load.unitSkew()).put("hubs", load.hubSkew());
    writeRate();
    writeKinds();
    writeReads();
    writeLinks();
    addOutage();
    if (plan.faults()) {
      addFaults();
    }
    Stream.of(Hardship.values()).filter(plan::has).forEach(this::add);
    // Hubs that could not keep up get fibre at the end, so that they can be audited.
    put(
        event(plan.seconds(), "link", hubs(network.on(Medium.GEOSTATIONARY))),
        Medium.FIBRE.drawLink(dice, load.streamMbit()));
    events.sort(Comparator.comparingDouble(event -> event.path("at_s").asDouble()));
    file.putArray("events").addAll(events);
    return file;
  }

  private void writeRate() {
    int calm = plan.rate() / SURGE_FACTOR;
    double rise = during(0.08, 0.14);
    double fall = during(0.8, 0.85);
    ArrayNode rate = file.putArray("rate");
    rate.addArray().add(0).add(calm);
    rate.addArray().add(rise).add(calm);
    rate.addArray().add(Dice.rounded(rise + dice.between(2, 10))).add(peak);
    rate.addArray().add(fall).add(peak);
    rate.addArray().add(Dice.rounded(fall + 5)).add(calm);
  }

  private void writeKinds() {
    ArrayNode kinds = file.putArray("kinds");
    for (Scenario.Kind kind : load.kinds()) {
      ObjectNode entry = kinds.addObject().put("name", kind.name());
      entry.put("op", kind.op().name().toLowerCase(Locale.ROOT)).put("share", kind.share());
      entry.putArray("bytes").add(kind.minBytes()).add(kind.maxBytes());
      entry.put("keys", kind.keys()).put("skew", kind.keySkew());
    }
  }

  private void writeReads() {
    ArrayNode reads = file.putArray("reads");
    addReads(reads, "cover", plan.hubs());
    addReads(reads, "query", 6 * plan.hubs()).put("kind", "road");
    addReads(reads, "query", 3 * plan.hubs()).put("kind", "supply");
    addReads(reads, "compare", 2).put("age_s", 5);
    addReads(reads, "sample", plan.hubs() / 10);
  }

  private ObjectNode addReads(ArrayNode reads, String type, int perSecond) {
    String readers = "h*," + names("!h", network.on(Medium.GEOSTATIONARY));
    return reads.addObject().put("type", type).put("per_s", perSecond).put("on", readers);
  }

  private void writeLinks() {
    file.set("links", links);
    for (int hub = 0; hub < plan.hubs(); hub++) {
      put(links.addObject().put("on", "h" + hub), network.links().get(hub));
    }
    put(
        links.addObject().put("on", "u*"),
        new Link(dice.whole(10, 35), dice.whole(4, 30), dice.between(0.5, 2), 3, 12));
    double scale = (double) peak / plan.rate();
    long busy = load.unitMbit().stream().filter(mbit -> scale * mbit > 0.5).count();
    if (busy > 0) {
      double upMbit = Math.ceil(5 * scale * load.unitMbit().getFirst());
      links.addObject().put("on", "u0-" + (busy - 1)).put("up_mbit", upMbit).put("down_mbit", 50);
    }
  }

  private void addOutage() {
    if (!network.down().isEmpty()) {
      event(during(0.3, 0.4), dice.oneIn(3) ? "pause" : "kill", hubs(network.down()))
          .put("for_s", during(0.08, 0.15));
    }
  }

  private void addFaults() {
    List<Integer> lighter = IntStream.range(plan.units() / 10, plan.units()).boxed().toList();
    event(during(0.2, 0.6), "silent", names("u", dice.some(plan.units() / 12, lighter)))
        .put("for_s", during(0.1, 0.2));
    event(during(0.6, 0.7), "link", hubs(dice.some(1, network.working())))
        .put("delay_ms", dice.whole(100, 200))
        .put("loss_pct", dice.whole(4, 10))
        .put("for_s", during(0.02, 0.04));
    if (!network.withholding().isEmpty()) {
      event(during(0.2, 0.3), "lie", hubs(network.withholding()))
          .put("mode", "withhold")
          .put("for_s", during(0.3, 0.4));
    }
    for (List<Integer> terminals :
        network.on(Medium.LOW_ORBIT).stream()
            .collect(Collectors.groupingBy(_ -> dice.oneIn(2), TreeMap::new, Collectors.toList()))
            .values()) {
      event(dice.between(2, HANDOVER_SECONDS - 1), "link", hubs(terminals))
          .put("loss_pct", dice.whole(20, 50))
          .put("for_s", dice.between(0.2, 0.6))
          .put("every_s", HANDOVER_SECONDS)
          .put("times", plan.seconds() / HANDOVER_SECONDS - 1);
    }
  }

  private void add(Hardship hardship) {
    switch (hardship) {
      case BOTTLENECK -> addBottleneck();
      case RESIZING -> addResizing();
      case THIN_UNITS -> addThinUnits();
      case RETURNING_UNITS -> addReturningUnits();
      case BARE_QUORUM -> {} // It is the size of the outage.
    }
  }

  /** The link has room for each record to cross it from twice to once for each hub of a region. */
  private void addBottleneck() {
    int first = dice.whole(plan.hubs() / 3, plan.hubs() / 2);
    ObjectNode bottleneck = file.putArray("bottlenecks").addObject();
    ArrayNode sides = bottleneck.putArray("between");
    for (String region : List.of("h0-" + (first - 1), "h" + first + "-" + (plan.hubs() - 1))) {
      sides.add(region + ",u@" + region);
    }
    bottleneck.put("mbit", Dice.rounded(load.streamMbit() * dice.between(2, first)));
  }

  private void addResizing() {
    network
        .shrunk()
        .forEach((hub, mbit) ->
            event(during(0.2, 0.6), "link", "h" + hub)
                .put("up_mbit", mbit)
                .put("for_s", during(0.1, 0.2)));
    event(during(0.2, 0.6), "link", "h" + network.byUplink().getFirst())
        .put("up_mbit", Medium.FIBRE.drawLink(dice, load.streamMbit()).upMbit())
        .put("for_s", during(0.1, 0.2));
  }

  private List<Integer> thinUnits() {
    return load.lightest(THIN_UNITS_SHARE * load.streamMbit());
  }

  private void addThinUnits() {
    List<Integer> units = thinUnits();
    double upMbit =
        Dice.rounded(Math.max(dice.between(0.02, 0.06), 2 * load.unitMbit().get(units.getFirst())));
    put(
        links.addObject().put("on", names("u", units)),
        new Link(
            dice.whole(1_000, 1_400), dice.whole(20, 200), dice.between(1, 3), upMbit, 2 * upMbit));
  }

  /** Their new records take a quarter of that hub's uplink, and their backlogs want the rest. */
  private void addReturningUnits() {
    int hub = network.byUplink().getFirst();
    List<Integer> returning = new ArrayList<>(load.lightest(network.links().get(hub).upMbit() / 4));
    if (plan.has(Hardship.THIN_UNITS) && returning.size() > thinUnits().size()) {
      // Their own links could not carry a backlog in time.
      returning.removeAll(thinUnits());
    }
    String units = names("u", returning);
    double left = during(0.15, 0.2);
    double back = during(0.45, 0.5);
    double stay = Dice.rounded(plan.seconds() - back);
    event(left, "silent", units).put("for_s", Dice.rounded(back - left));
    event(back, "move", units).put("to", "h" + hub).put("for_s", stay);
    List<Integer> others =
        IntStream.range(1, DrawnNetwork.REACH).mapToObj(i -> (hub + i) % plan.hubs()).toList();
    ObjectNode cut = file.objectNode().put("at_s", back).put("do", "partition").put("for_s", stay);
    cut.putArray("sides").add(units).add(hubs(others));
    events.add(cut);
  }

  /** A time, or a length of time, between two parts of the run's length. */
  private double during(double least, double most) {
    return dice.between(least * plan.seconds(), most * plan.seconds());
  }

  private ObjectNode event(double atSeconds, String verb, String on) {
    events.add(file.objectNode().put("at_s", atSeconds).put("do", verb).put("on", on));
    return events.getLast();
  }

  private static void put(ObjectNode entry, Link link) {
    entry.put("delay_ms", link.delayMillis()).put("jitter_ms", link.jitterMillis());
    entry.put("loss_pct", link.lossPercent());
    entry.put("up_mbit", link.upMbit()).put("down_mbit", link.downMbit());
  }

  private static String hubs(List<Integer> indexes) {
    return names("h", indexes);
  }

  private static String names(String prefix, List<Integer> indexes) {
    return indexes.stream().map(index -> prefix + index).collect(Collectors.joining(","));
  }
}
