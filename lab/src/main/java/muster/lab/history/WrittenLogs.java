package muster.lab.history;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import muster.lab.history.Observation.OfUnit;
import org.jspecify.annotations.Nullable;

/** What every unit wrote, where in its log, and when it was told that each record was saved. */
public final class WrittenLogs {
  private final List<WrittenLog> units;
  private final int[] machines;

  private WrittenLogs(List<WrittenLog> units, int[] machines) {
    this.units = units;
    this.machines = machines;
  }

  static WrittenLogs replay(
      List<History> histories, RecordSource source, Set<Read.Key> asked, Violations violations) {
    int[] machines = new int[histories.getFirst().origin().cluster().unitIds().size()];
    List<List<OfUnit>> byUnit = new ArrayList<>();
    for (int unit = 0; unit < machines.length; unit++) {
      byUnit.add(new ArrayList<>());
    }
    for (History history : histories) {
      for (OfUnit observation : history.all(OfUnit.class)) {
        byUnit.get(observation.unit()).add(observation);
        machines[observation.unit()] = history.origin().machine();
      }
    }
    List<WrittenLog> units =
        IntStream.range(0, machines.length)
            .mapToObj(unit -> new WrittenLog(unit, source, new Facts(asked), violations))
            .toList();
    IntStream.range(0, machines.length)
        .parallel()
        .forEach(unit -> units.get(unit).replay(byUnit.get(unit)));
    return new WrittenLogs(units, machines);
  }

  public int units() {
    return units.size();
  }

  /** The unit's records on every branch, without those that a power cut took from its outbox. */
  public List<Stretch> stretches(int unit) {
    return units.get(unit).stretches();
  }

  /** The stretch that has this serial, unless the record never got into a log. */
  public @Nullable Stretch stretchOf(int unit, int serial) {
    for (Stretch stretch : stretches(unit)) {
      if (stretch.has(stretch.positionOf(serial))) {
        return stretch;
      }
    }
    return null;
  }

  WrittenLog unit(int unit) {
    return units.get(unit);
  }

  /** The machine whose clock timed this unit. */
  int machineOf(int unit) {
    return machines[unit];
  }
}
