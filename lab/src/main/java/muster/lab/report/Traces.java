package muster.lab.report;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import muster.lab.history.History;
import muster.lab.history.Observation;

/** What each hub's links did: over the whole run, and second by second. */
final class Traces {
  private final List<Observation.Metered> seconds;
  private final Set<String> names = new LinkedHashSet<>();

  Traces(List<History> histories) {
    seconds =
        histories.stream()
            .flatMap(history -> history.all(Observation.Metered.class).stream())
            .sorted(
                Comparator.comparingInt(Observation.Metered::hub)
                    .thenComparingLong(Observation.Metered::atMillis))
            .toList();
    seconds.forEach(second -> names.addAll(second.figures().keySet()));
  }

  /** By hub, the sum of each amount and the highest of each level. */
  Map<String, Map<String, Long>> totals() {
    Map<String, Map<String, Long>> totals = new LinkedHashMap<>();
    for (Observation.Metered second : seconds) {
      Map<String, Long> own =
          totals.computeIfAbsent("h" + second.hub(), _ -> new LinkedHashMap<>());
      second
          .figures()
          .forEach((name, value) ->
              own.merge(name, value, Observation.Metered.isLevel(name) ? Math::max : Long::sum));
    }
    return totals;
  }

  /** The sum of each figure over all hubs, from one second up to another. */
  Map<String, Long> sums(int from, int to) {
    Map<String, Long> sums = new LinkedHashMap<>();
    for (Observation.Metered second : seconds) {
      if (second.atMillis() > from * 1_000L && second.atMillis() <= to * 1_000L) {
        second.figures().forEach((name, value) -> sums.merge(name, value, Long::sum));
      }
    }
    return sums;
  }

  /** The lines of {@code trace.csv}, whose cells are numbers and the lab's own names. */
  List<String> table() {
    List<String> rows = new ArrayList<>(List.of("s,hub," + String.join(",", names)));
    for (Observation.Metered second : seconds) {
      String place = (second.atMillis() / 1_000 - 1) + ",h" + second.hub() + ",";
      rows.add(
          names.stream()
              .map(name -> second.figures().getOrDefault(name, 0L).toString())
              .collect(Collectors.joining(",", place, "")));
    }
    return rows;
  }
}
