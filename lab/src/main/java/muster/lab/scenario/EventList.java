package muster.lab.scenario;

import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import muster.lab.scenario.Scenario.Event;
import org.jspecify.annotations.Nullable;

/** Reads the {@code events} of a scenario file. */
final class EventList {
  static final List<String> LINK_FIELDS =
      List.of("delay_ms", "jitter_ms", "loss_pct", "up_mbit", "down_mbit", "buffer_ms");

  private static final int MAX_TURNS = 5000;
  private static final double MAX_OFFSET_SECONDS = 1e10;

  private enum Verb {
    KILL,
    DESTROY,
    RESTART,
    PAUSE,
    PARTITION,
    HEAL,
    LINK,
    LIE,
    SILENT,
    BURST,
    MOVE,
    CLOCK,
    DISK_FULL,
    SLOW
  }

  private EventList() {}

  static List<Event> read(Field list, NodeSets sets) {
    List<Event> events = list.items(0, MAX_TURNS).stream().map(item -> event(item, sets)).toList();
    if (events.stream().mapToInt(Event::times).sum() > MAX_TURNS) {
      throw list.error("there may be " + MAX_TURNS + " at most, counting repeats");
    }
    return events;
  }

  private static Event event(Field event, NodeSets sets) {
    Verb verb = event.get("do").choice(Verb.values());
    event.only(concat(List.of("at_s", "do", "every_s", "times"), fieldsOf(verb)));
    boolean repeats = event.get("every_s").present() || event.get("times").present();
    return new Event(
        event.get("at_s").millis(),
        action(verb, event, sets),
        targets(verb, event.get("on"), sets),
        event.get("for_s").present() ? event.get("for_s").millis() : null,
        repeats ? event.get("every_s").millis() : 0,
        repeats ? event.get("times").count(1, MAX_TURNS) : 1);
  }

  private static List<String> fieldsOf(Verb verb) {
    return switch (verb) {
      case KILL, PAUSE, SILENT, DISK_FULL -> List.of("on", "for_s");
      case DESTROY -> List.of("on");
      case RESTART -> List.of("on", "disk");
      case PARTITION -> List.of("sides", "one_way", "for_s");
      case HEAL -> List.of("for_s");
      case LINK -> concat(List.of("on", "for_s"), LINK_FIELDS);
      case LIE -> List.of("on", "for_s", "mode", "units");
      case BURST -> List.of("on", "records");
      case MOVE -> List.of("on", "for_s", "to");
      case CLOCK -> List.of("on", "for_s", "offset_s");
      case SLOW -> List.of("on", "for_s", "cores", "sync_ms");
    };
  }

  private static Nodes targets(Verb verb, Field on, NodeSets sets) {
    return switch (verb) {
      case PARTITION, HEAL -> Nodes.NONE;
      case LIE, SLOW -> new Nodes(on.hubs(sets), List.of());
      case SILENT, BURST, MOVE -> new Nodes(List.of(), on.units(sets));
      case KILL, DESTROY, RESTART, PAUSE, LINK, CLOCK, DISK_FULL -> on.nodes(sets);
    };
  }

  private static Action action(Verb verb, Field event, NodeSets sets) {
    return switch (verb) {
      case KILL -> new Action.Kill();
      case DESTROY -> new Action.Destroy();
      case RESTART -> new Action.Restart(startDisk(event.get("disk"), event.get("at_s").millis()));
      case PAUSE -> new Action.Pause();
      case PARTITION ->
          new Action.Partition(sides(event.get("sides"), 1000, sets), event.get("one_way").flag());
      case HEAL -> new Action.Heal();
      case LINK -> new Action.Relink(linkChange(event));
      case LIE -> lie(event, sets);
      case SILENT -> new Action.Silent();
      case BURST -> new Action.Burst(event.get("records").count(0, 100_000_000));
      case MOVE -> new Action.Move(event.get("to").hubs(sets));
      case CLOCK ->
          new Action.Clock(
              Math.round(
                  event.get("offset_s").number(-MAX_OFFSET_SECONDS, MAX_OFFSET_SECONDS) * 1000));
      case DISK_FULL -> new Action.DiskFull();
      case SLOW -> new Action.Slow(slowdown(event));
    };
  }

  private static Slowdown slowdown(Field event) {
    Double cores = optional(event.get("cores"), 0.01, 1_000);
    Double syncMillis = optional(event.get("sync_ms"), 0, 60_000);
    if (cores == null && syncMillis == null) {
      throw event.error("needs cores, sync_ms or both");
    }
    return new Slowdown(
        Objects.requireNonNullElse(cores, Slowdown.NONE.cores()),
        Objects.requireNonNullElse(syncMillis, Slowdown.NONE.syncMillis()));
  }

  private static StartDisk startDisk(Field disk, long atMillis) {
    if (disk.json().isNumber() && disk.millis() <= atMillis) {
      return new StartDisk.Copy(disk.millis());
    }
    return switch (disk.present() ? disk.json().asText() : "kept") {
      case "kept" -> StartDisk.KEPT;
      case "empty" -> new StartDisk.Empty();
      default -> throw disk.error("must be \"kept\", \"empty\", or a time no later than at_s");
    };
  }

  static List<Nodes> sides(Field list, int most, NodeSets sets) {
    List<Nodes> sides = list.items(2, most).stream().map(side -> side.nodes(sets)).toList();
    Set<NodeId> seen = new HashSet<>();
    for (Nodes side : sides) {
      for (NodeId node : side.all()) {
        if (!seen.add(node)) {
          throw list.error(node + " is on two sides; remove it from one with !" + node);
        }
      }
    }
    return sides;
  }

  private static Action.Lie lie(Field event, NodeSets sets) {
    LieMode mode = event.get("mode").choice(LieMode.values());
    Field units = event.get("units");
    if (mode != LieMode.OMIT && units.present()) {
      throw units.error("goes only with the mode omit");
    }
    return new Action.Lie(mode, mode == LieMode.OMIT ? units.units(sets) : List.of());
  }

  static Link.Change linkChange(Field link) {
    return new Link.Change(
        optional(link.get("delay_ms"), 0, 60_000),
        optional(link.get("jitter_ms"), 0, 60_000),
        optional(link.get("loss_pct"), 0, 100),
        optional(link.get("up_mbit"), 0.001, 1_000_000),
        optional(link.get("down_mbit"), 0.001, 1_000_000),
        optional(link.get("buffer_ms"), 0, 60_000));
  }

  private static @Nullable Double optional(Field number, double min, double max) {
    return number.present() ? number.number(min, max) : null;
  }

  static List<String> concat(List<String> first, List<String> second) {
    return Stream.concat(first.stream(), second.stream()).toList();
  }
}
