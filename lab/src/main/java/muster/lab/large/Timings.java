package muster.lab.large;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/** How long each of several requests took. */
final class Timings {
  private final List<Long> nanos = new ArrayList<>();

  void add(long tookNanos) {
    nanos.add(tookNanos);
  }

  int count() {
    return nanos.size();
  }

  /** The median and the 99th percentile, in milliseconds. */
  String summary() {
    return String.format(Locale.ROOT, "%.1f/%.1f", millisAt(50), millisAt(99));
  }

  private double millisAt(int percent) {
    List<Long> sorted = nanos.stream().sorted().toList();
    return (double) sorted.get(Math.ceilDiv(sorted.size() * percent, 100) - 1) / 1e6;
  }
}
