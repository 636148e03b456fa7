package muster.hub.index;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import muster.protocol.view.Holdings;

/**
 * When each part of each log last had a record that a newly indexed one bears on. Time is counted
 * in such events. The parts widen as a log grows, so a touch may also pass for one of its
 * neighbours. Thread-safe.
 */
final class Touches {
  private static final int PARTS = 512;

  private static final class Log {
    /** The last stands for all positions past the others. */
    private final long[] times = new long[PARTS + 1];

    private int widthBits;

    void note(long position, long size, long time) {
      for (; size >> widthBits >= PARTS; widthBits++) {
        for (int i = 0; i < PARTS; i++) {
          times[i] = 2 * i < PARTS ? Math.max(times[2 * i], times[2 * i + 1]) : times[PARTS];
        }
      }
      times[partOf(position)] = time;
    }

    long last(long first, long last) {
      return Arrays.stream(times, partOf(first), partOf(last) + 1).max().orElseThrow();
    }

    private int partOf(long position) {
      return (int) Math.min(position >> widthBits, PARTS);
    }
  }

  private final Map<Long, Log> byUnit = new HashMap<>();
  private long now;

  synchronized long now() {
    return now;
  }

  /**
   * Call it once the store has the entries that cause them, and before any frontier has. A unit
   * that the hub does not know is among no dependencies.
   */
  synchronized void note(List<Slot> touched, Holdings holdings) {
    for (Slot slot : touched) {
      int ordinal = holdings.ordinalOf(slot.unit());
      if (ordinal > 0) {
        byUnit
            .computeIfAbsent(slot.unit(), _ -> new Log())
            .note(slot.position(), holdings.sizeAt(ordinal), ++now);
      }
    }
  }

  /** The time of the last touch between two positions, or 0. */
  synchronized long last(long unit, long first, long last) {
    Log log = byUnit.get(unit);
    return log == null ? 0 : log.last(first, last);
  }
}
