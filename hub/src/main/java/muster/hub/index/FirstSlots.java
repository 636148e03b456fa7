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
  private final NavigableMap<Slot, List<Integer>> strandsAt = new TreeMap<>();

  FirstSlots(Slot from, int wanted) {
    this.from = from;
    this.wanted = wanted;
  }

  /** The slots, each with the strands that have such a record there. */
  NavigableMap<Slot, List<Integer>> strandsAt() {
    return strandsAt;
  }

  Stream<Spot> spots() {
    return strandsAt.entrySet().stream()
        .flatMap(slot ->
            slot.getValue().stream().map(strand -> new Spot(strand, slot.getKey().position())));
  }

  /** Whether a unit's record between these positions could still be among the first. */
  boolean mayTake(long unit, long first, long last) {
    return new Slot(unit, last).compareTo(from) >= 0
        && (strandsAt.size() < wanted || new Slot(unit, first).compareTo(strandsAt.lastKey()) <= 0);
  }

  void add(Slot slot, int strand) {
    List<Integer> strands = strandsAt.computeIfAbsent(slot, _ -> new ArrayList<>(1));
    if (!strands.contains(strand)) {
      strands.add(strand);
    }
    if (strandsAt.size() > wanted) {
      strandsAt.pollLastEntry();
    }
  }
}
