package muster.lab.scenario;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import muster.api.mirror.MirrorScope;
import muster.lab.scenario.Scenario.Kind;
import muster.lab.scenario.Scenario.LinkEntry;
import muster.lab.scenario.Scenario.Preload;
import muster.lab.scenario.Scenario.RatePoint;
import muster.lab.scenario.Scenario.Read;
import muster.lab.scenario.Scenario.ReadType;
import muster.proof.log.Attachment;
import org.jspecify.annotations.Nullable;

/** Reads version 1 of the scenario format, and refuses anything that it does not define. */
public final class ScenarioFile {
  private static final int MAX_FILE_BYTES = 1 << 20;
  private static final int MAX_HUBS = 1000;
  private static final int MAX_UNITS = 100_000;
  private static final int MAX_LIST = 1000;
  private static final int MAX_KEYS = 100_000_000;
  private static final int MAX_PAYLOAD_BYTES = 1 << 20;
  private static final double MAX_PER_SECOND = 10_000_000;
  private static final double MAX_SKEW = 10;
  private static final JsonMapper JSON =
      JsonMapper.builder()
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .build();

  private ScenarioFile() {}

  /** Throws {@link BadScenarioException}, naming the file and the field, if it is not valid. */
  public static Scenario read(Path file) {
    return parse(validText(file));
  }

  /** The text of a file that {@link #read} would take. */
  public static String validText(Path file) {
    try (InputStream in = Files.newInputStream(file)) {
      byte[] bytes = in.readNBytes(MAX_FILE_BYTES + 1);
      if (bytes.length > MAX_FILE_BYTES) {
        throw new BadScenarioException("a scenario may be 1 MiB at most");
      }
      String text = new String(bytes, StandardCharsets.UTF_8);
      parse(text);
      return text;
    } catch (IOException e) {
      throw new BadScenarioException("cannot read " + file + "; give the path of a scenario file");
    } catch (BadScenarioException e) {
      throw new BadScenarioException(file + ": " + e.getMessage());
    }
  }

  /** A valid scenario's text, with another seed. */
  public static String withSeed(String json, long seed) throws IOException {
    return JSON.readValue(json, ObjectNode.class).put("seed", seed).toString();
  }

  /**
   * A valid scenario's text, with one rate after a ramp, no preloads, and no events after time 0.
   *
   * @param perSecond null for the highest that it has
   */
  public static String steady(
      String json, @Nullable Integer perSecond, int rampSeconds, int seconds) throws IOException {
    double highest =
        parse(json).rate().stream().mapToDouble(Scenario.RatePoint::perSecond).max().orElse(0);
    ObjectNode top = JSON.readValue(json, ObjectNode.class).put("duration_s", seconds);
    ArrayNode rate = top.putArray("rate");
    if (rampSeconds > 0) {
      rate.addArray().add(0).add(0);
    }
    rate.addArray().add(rampSeconds).add(perSecond == null ? highest : perSecond);
    top.withArrayProperty("events").removeIf(event -> event.get("at_s").asDouble() > 0);
    top.remove("preload");
    return top.toString();
  }

  /**
   * A valid scenario's text, with its load ending at that second if it went on for longer. No event
   * starts from then on, and those that have started are undone on time.
   */
  public static String until(String json, int seconds) throws IOException {
    Scenario whole = parse(json);
    long endMillis = seconds * 1_000L;
    if (endMillis >= whole.durationMillis()) {
      return json;
    }
    ObjectNode top = JSON.readValue(json, ObjectNode.class).put("duration_s", seconds);
    double lastRate = whole.rateAt(seconds * 1e3);
    ArrayNode rate = top.withArrayProperty("rate");
    rate.removeIf(point -> point.get(0).asDouble() > seconds);
    if (rate.isEmpty() || rate.get(rate.size() - 1).get(1).asDouble() != lastRate) {
      rate.addArray().add(seconds).add(lastRate);
    }
    ArrayNode events = top.withArrayProperty("events");
    for (int i = events.size() - 1; i >= 0; i--) {
      Scenario.Event event = whole.events().get(i);
      long leftMillis = endMillis - event.atMillis();
      if (leftMillis <= 0) {
        events.remove(i);
      } else if (event.everyMillis() > 0) {
        long times = Math.min(event.times(), Math.ceilDiv(leftMillis, event.everyMillis()));
        ((ObjectNode) events.get(i)).put("times", times);
      }
    }
    return top.toString();
  }

  public static Scenario parse(String json) {
    try {
      return scenario(new Field("", JSON.readTree(json)));
    } catch (JacksonException e) {
      String place = e.getLocation() == null ? "" : " at line " + e.getLocation().getLineNr();
      throw new BadScenarioException("not valid JSON" + place + ": " + e.getOriginalMessage());
    }
  }

  private static Scenario scenario(Field top) {
    top.only(
        "version",
        "name",
        "seed",
        "duration_s",
        "settle_s",
        "hubs",
        "hub_cores",
        "units",
        "reach",
        "skew",
        "rate",
        "kinds",
        "reads",
        "dispatchers",
        "mirrors",
        "links",
        "bottlenecks",
        "preload",
        "events");
    if (top.get("version").whole(0, Integer.MAX_VALUE) != 1) {
      throw top.get("version").error("this release reads only version 1");
    }
    int hubs = top.get("hubs").count(1, MAX_HUBS);
    int units = top.get("units").count(1, MAX_UNITS);
    Field skew = top.get("skew");
    if (skew.present()) {
      skew.only("units", "hubs");
    }
    double hubSkew = skew.get("hubs").number(0, MAX_SKEW, 0);
    NodeSets sets = new NodeSets(hubs, Scenario.firstHomes(hubs, hubSkew, units));
    List<Kind> kinds = kinds(top.get("kinds"));
    List<Scenario.Mirroring> mirrors = mirrors(top.get("mirrors"), sets, kinds);
    return new Scenario(
        top.get("name").text(),
        top.get("seed").whole(Long.MIN_VALUE, Long.MAX_VALUE),
        top.get("duration_s").millis(),
        top.get("settle_s").millis(),
        hubs,
        top.get("hub_cores").count(1, 1024),
        units,
        top.get("reach").count(1, MAX_HUBS),
        skew.get("units").number(0, MAX_SKEW, 0),
        hubSkew,
        rate(top.get("rate")),
        kinds,
        top.get("reads").items(0, MAX_LIST).stream().map(read -> read(read, sets, kinds)).toList(),
        dispatchers(top, sets, kinds, mirrors),
        mirrors,
        top.get("links").items(0, MAX_LIST).stream().map(link -> link(link, sets)).toList(),
        top.get("bottlenecks").items(0, MAX_LIST).stream().map(it -> bottleneck(it, sets)).toList(),
        top.get("preload").items(0, MAX_LIST).stream().map(load -> preload(load, sets)).toList(),
        EventList.read(top.get("events"), sets));
  }

  private static List<RatePoint> rate(Field list) {
    List<RatePoint> points = new ArrayList<>();
    for (Field item : list.items(1, MAX_LIST)) {
      List<Field> pair = item.items(2, 2);
      RatePoint point = new RatePoint(pair.get(0).millis(), pair.get(1).number(0, MAX_PER_SECOND));
      if (!points.isEmpty() && point.atMillis() < points.getLast().atMillis()) {
        throw item.error("is earlier than the point before it; list the points in time order");
      }
      points.add(point);
    }
    return List.copyOf(points);
  }

  private static List<Kind> kinds(Field list) {
    List<Kind> kinds = list.items(1, MAX_LIST).stream().map(ScenarioFile::kind).toList();
    if (Math.abs(kinds.stream().mapToDouble(Kind::share).sum() - 1) > 0.0011) {
      throw list.error("the shares must add up to 1");
    }
    if (kinds.stream().map(Kind::name).distinct().count() < kinds.size()) {
      throw list.error("two kinds have the same name");
    }
    return kinds;
  }

  private static Kind kind(Field kind) {
    kind.only("name", "op", "share", "bytes", "keys", "skew", "attach", "sealed");
    List<Field> file = kind.get("attach").present() ? kind.get("attach").items(2, 2) : List.of();
    int minFileBytes = file.isEmpty() ? 0 : file.get(0).count(1, Attachment.MAX_BYTES);
    List<Field> bytes = kind.get("bytes").items(2, 2);
    int minBytes = bytes.get(0).count(1, MAX_PAYLOAD_BYTES);
    boolean sealed = kind.get("sealed").flag();
    if (sealed && !file.isEmpty()) {
      throw kind.error("a kind cannot have both attach and sealed");
    }
    return new Kind(
        kind.get("name").text(),
        kind.get("op").choice(Scenario.Op.values()),
        kind.get("share").number(0, 1),
        minBytes,
        bytes.get(1).count(minBytes, MAX_PAYLOAD_BYTES),
        kind.get("keys").count(1, MAX_KEYS),
        kind.get("skew").number(0, MAX_SKEW, 0),
        minFileBytes,
        file.isEmpty() ? 0 : file.get(1).count(minFileBytes, Attachment.MAX_BYTES),
        sealed);
  }

  private static Read read(Field read, NodeSets sets, List<Kind> kinds) {
    ReadType type = read.get("type").choice(ReadType.values());
    switch (type) {
      case QUERY -> read.only("type", "per_s", "on", "kind");
      case COMPARE -> read.only("type", "per_s", "on", "kind", "age_s");
      case COVER, AUTHOR, SAMPLE -> read.only("type", "per_s", "on");
    }
    Field kind = read.get("kind");
    return new Read(
        type,
        read.get("per_s").number(0, MAX_PER_SECOND),
        read.get("on").present() ? read.get("on").hubs(sets) : sets.parse("h*").hubs(),
        type == ReadType.QUERY || kind.present() ? named(kind, kinds) : null,
        read.get("age_s").present() ? read.get("age_s").millis() : 0);
  }

  private static List<Scenario.Dispatch> dispatchers(
      Field top, NodeSets sets, List<Kind> kinds, List<Scenario.Mirroring> mirrors) {
    List<Scenario.Dispatch> all = new ArrayList<>();
    Set<Integer> taken = new HashSet<>();
    top.get("preload")
        .items(0, MAX_LIST)
        .forEach(load -> taken.addAll(preload(load, sets).units()));
    List<Integer> mirroring = mirrors.stream().flatMap(one -> one.units().stream()).toList();
    if (mirroring.stream().anyMatch(taken::contains)
        || Set.copyOf(mirroring).size() < mirroring.size()) {
      throw top.get("mirrors").error("has a unit that is preloaded, or has two mirrors");
    }
    for (Field item : top.get("dispatchers").items(0, MAX_LIST)) {
      List<Integer> units = item.only("on", "per_s", "kind").get("on").units(sets);
      if (!units.stream().allMatch(taken::add)) {
        throw item.get("on").error("has a unit that is preloaded, or dispatches already");
      }
      all.add(
          new Scenario.Dispatch(
              units, item.get("per_s").number(0, MAX_PER_SECOND), named(item.get("kind"), kinds)));
    }
    List<Integer> others = mirroring.stream().filter(taken::add).toList();
    if (!others.isEmpty()) {
      all.add(new Scenario.Dispatch(others, 0, kinds.getFirst()));
    }
    return List.copyOf(all);
  }

  private static List<Scenario.Mirroring> mirrors(Field list, NodeSets sets, List<Kind> kinds) {
    List<Scenario.Mirroring> all = new ArrayList<>();
    for (Field item : list.items(0, MAX_LIST)) {
      Field areas = item.only("on", "scope", "every_s").get("scope");
      MirrorScope scope;
      try {
        scope = MirrorScope.parse(areas.items(1, MAX_LIST).stream().map(Field::text).toList());
      } catch (IllegalArgumentException e) {
        throw areas.error(String.valueOf(e.getMessage()));
      }
      scope
          .areas()
          .forEach(area -> named(new Field(areas.path(), TextNode.valueOf(area.kind())), kinds));
      all.add(
          new Scenario.Mirroring(
              item.get("on").units(sets),
              scope,
              Math.round(1_000 * item.get("every_s").number(0.1, 86_400, 60))));
    }
    return List.copyOf(all);
  }

  private static Kind named(Field name, List<Kind> kinds) {
    return kinds.stream()
        .filter(kind -> kind.name().equals(name.text()))
        .findFirst()
        .orElseThrow(() -> name.error("must be the name of one of the kinds"));
  }

  private static LinkEntry link(Field link, NodeSets sets) {
    link.only(EventList.concat(List.of("on"), EventList.LINK_FIELDS));
    return new LinkEntry(link.get("on").nodes(sets), EventList.linkChange(link));
  }

  private static Scenario.Bottleneck bottleneck(Field bottleneck, NodeSets sets) {
    bottleneck.only("between", "mbit");
    List<Nodes> sides = EventList.sides(bottleneck.get("between"), 2, sets);
    return new Scenario.Bottleneck(
        sides.get(0), sides.get(1), bottleneck.get("mbit").number(0.001, 1_000_000));
  }

  private static Preload preload(Field preload, NodeSets sets) {
    preload.only("records", "units", "hubs");
    List<Integer> units = preload.get("units").units(sets);
    if (units.isEmpty()) {
      throw preload.get("units").error("names no unit that could write the records");
    }
    return new Preload(
        preload.get("records").whole(0, Integer.MAX_VALUE), units, preload.get("hubs").hubs(sets));
  }
}
