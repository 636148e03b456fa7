package muster.lab.sim;

import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;

/** Counts the rare paths that runs have reached, to show that the faults do reach them. */
public final class RarePaths {
  private final Map<String, Long> counts = new HashMap<>();

  void reach(String path) {
    counts.merge(path, 1L, Long::sum);
  }

  void reach(Class<?> message) {
    reach(message.getSimpleName());
  }

  public synchronized void addAll(RarePaths other) {
    other.counts.forEach((path, count) -> counts.merge(path, count, Long::sum));
  }

  public synchronized Map<String, Long> counts() {
    return new TreeMap<>(counts);
  }
}
