package muster.hub.index;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Collects the first places in id order at which a series has records, from a given one on. */
final class FirstSlots {
  private final Slot from;
  private final int wanted;
  private final NavigableMap<Slot, List<Integer>> segmentsAt = new TreeMap<>();

  FirstSlots(Slot from, int wanted) {
    this.from = from;
    this.wanted = wanted;
  }

  /** The slots, each with the segments that have such a record there. */
  NavigableMap<Slot, List<Integer>> segmentsAt() {
    return segmentsAt;
  }

  Stream<RecordAddress> addresses() {
    return segmentsAt.entrySet().stream()
        .flatMap(slot ->
            slot.getValue().stream()
                .map(segment -> new RecordAddress(segment, slot.getKey().position())));
  }

  /** Whether a unit's record between these positions could still be among the first. */
  boolean mayTake(long unit, long first, long last) {
    return new Slot(unit, last).compareTo(from) >= 0
        && (segmentsAt.size() < wanted
            || new Slot(unit, first).compareTo(segmentsAt.lastKey()) <= 0);
  }

  void add(Slot slot, int segment) {
    List<Integer> segments = segmentsAt.computeIfAbsent(slot, _ -> new ArrayList<>(1));
    if (!segments.contains(segment)) {
      segments.add(segment);
    }
    if (segmentsAt.size() > wanted) {
      segmentsAt.pollLastEntry();
    }
  }
}
