package muster.hub.index.judge;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import muster.hub.index.format.RecordAddress;
import muster.hub.index.format.Slot;

/** Collects the first places in id order at which a series has records, from a given one on. */
public final class FirstSlots {
  private final Slot from;
  private final int wanted;
  private final NavigableMap<Slot, List<Integer>> segmentsAt = new TreeMap<>();

  public FirstSlots(Slot from, int wanted) {
    this.from = from;
    this.wanted = wanted;
  }

  /** The slots, each with the segments that have such a record there. */
  public NavigableMap<Slot, List<Integer>> segmentsAt() {
    return segmentsAt;
  }

  public Stream<RecordAddress> addresses() {
    return segmentsAt.entrySet().stream()
        .flatMap(slot ->
            slot.getValue().stream()
                .map(segment -> new RecordAddress(segment, slot.getKey().position())));
  }

  /** Whether a unit's record between these positions could still be among the first. */
  public boolean mayTake(long unit, long first, long last) {
    return new Slot(unit, last).compareTo(from) >= 0
        && (segmentsAt.size() < wanted
            || new Slot(unit, first).compareTo(segmentsAt.lastKey()) <= 0);
  }

  public void add(Slot slot, int segment) {
    List<Integer> segments = segmentsAt.computeIfAbsent(slot, _ -> new ArrayList<>(1));
    if (!segments.contains(segment)) {
      segments.add(segment);
    }
    if (segmentsAt.size() > wanted) {
      segmentsAt.pollLastEntry();
    }
  }
}
