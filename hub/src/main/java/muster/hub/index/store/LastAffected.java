package muster.hub.index.store;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import muster.hub.index.format.Slot;
import muster.protocol.view.Holdings;

/**
 * When each record last had a newly indexed one bear on it. Time is counted in such events. Only a
 * log's latest touches are exact. Earlier ones are known by the part of the log in which they lie,
 * so they also pass for touches of their neighbours. Thread-safe.
 */
public final class LastAffected {
  private static final int PARTS = 512;
  private static final int EXACT = 128;

  private record Touch(long position, long time) {}

  private static final class Log {
    /** The last stands for all positions past the others. */
    private final long[] times = new long[PARTS + 1];

    private final Deque<Touch> latest = new ArrayDeque<>();
    private int widthBits;

    void note(long position, long size, long time) {
      for (; size >> widthBits >= PARTS; widthBits++) {
        for (int i = 0; i < PARTS; i++) {
          times[i] = 2 * i < PARTS ? Math.max(times[2 * i], times[2 * i + 1]) : times[PARTS];
        }
      }
      latest.addLast(new Touch(position, time));
      if (latest.size() > EXACT) {
        Touch oldest = latest.removeFirst();
        times[partOf(oldest.position())] = oldest.time();
      }
    }

    long last(long first, long last) {
      for (Touch touch : latest.reversed()) {
        if (first <= touch.position() && touch.position() <= last) {
          return touch.time();
        }
      }
      return Arrays.stream(times, partOf(first), partOf(last) + 1).max().orElseThrow();
    }

    private int partOf(long position) {
      return (int) Math.min(position >> widthBits, PARTS);
    }
  }

  private final Map<Long, Log> byUnit = new HashMap<>();
  private long now;

  public synchronized long now() {
    return now;
  }

  /**
   * Call it once the store has the entries that cause them, and before any frontier has. A unit
   * that the hub does not know is among no dependencies.
   */
  public synchronized void note(List<Slot> touched, Holdings holdings) {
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
  public synchronized long last(long unit, long first, long last) {
    Log log = byUnit.get(unit);
    return log == null ? 0 : log.last(first, last);
  }
}
