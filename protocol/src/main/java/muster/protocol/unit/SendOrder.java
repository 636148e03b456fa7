package muster.protocol.unit;

import static muster.protocol.unit.SendWindow.NEVER;

import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Which records go next on one link. They go in order, and skip what the hub has. After a move, new
 * records would wait behind all that the last hub accepted and did not get saved. So they take
 * turns with those, and the hub keeps them beyond the gap.
 */
final class SendOrder {
  /** Most moves have caught up by then, and need no gap. */
  private static final long FIRST_AHEAD_MILLIS = 500;

  private static final long AHEAD_EVERY_MILLIS = 200;

  /** Only the older records can be saved, so they keep a quarter of a full link. */
  private static final long AHEAD_BYTES_FOR_EACH_OLDER = 3;

  /** Stretches beyond {@link #next} that the hub has, or has been sent: each end by its start. */
  private final NavigableMap<Long, Long> beyondGaps = new TreeMap<>();

  private long next;
  private long aheadFrom;
  private long aheadAtMillis = NEVER;
  private long aheadAllowanceBytes;

  /**
   * Starts after what the hub holds.
   *
   * @param accepted how much of the log any hub has accepted
   */
  void begin(long held, Map<Long, Long> kept, long accepted, long nowMillis) {
    next = held;
    beyondGaps.putAll(kept);
    aheadFrom = accepted;
    for (Map.Entry<Long, Long> stretch : beyondGaps.entrySet()) {
      if (stretch.getKey() > aheadFrom) {
        return;
      }
      aheadFrom = Math.max(aheadFrom, stretch.getValue());
    }
    aheadAtMillis = nowMillis + FIRST_AHEAD_MILLIS;
  }

  /** The hub holds, or has been sent, the log up to here. */
  long next() {
    return next;
  }

  /** Where a batch from {@link #next} must end. */
  long limit(long queued) {
    return beyondGaps.isEmpty() ? queued : beyondGaps.firstKey();
  }

  /** Passes over what is saved, and what the hub has. Says whether it met any of the latter. */
  boolean skip(long saved) {
    long from = Math.max(next, saved);
    next = from;
    while (!beyondGaps.isEmpty() && beyondGaps.firstKey() <= next) {
      next = Math.max(next, beyondGaps.pollFirstEntry().getValue());
    }
    return next > from;
  }

  /** The end of all that has been sent, or that another hub has. */
  long newest() {
    return Math.max(next, beyondGaps.getOrDefault(aheadFrom, aheadFrom));
  }

  /** Whether another hub has accepted the records from {@link #next} on. */
  boolean isRepeating() {
    return next < aheadFrom;
  }

  /** From when the records from {@link #newest} on may go ahead. */
  long aheadAtMillis(long queued) {
    return isRepeating() && newest() < queued ? aheadAtMillis : NEVER;
  }

  /** Whether the older records have had their share of the link. */
  boolean mayGoAhead() {
    return aheadAllowanceBytes >= 0;
  }

  /** Whether the hub's gap up to there is one that the older records are about to close. */
  boolean closes(long gapEnd) {
    return gapEnd == aheadFrom || beyondGaps.containsKey(gapEnd);
  }

  void sentNext(long end, int bytes) {
    next = Math.max(next, end);
    aheadAllowanceBytes = Math.min(0, aheadAllowanceBytes) + AHEAD_BYTES_FOR_EACH_OLDER * bytes;
  }

  void sentAhead(long end, int bytes, boolean last, long nowMillis) {
    beyondGaps.put(aheadFrom, end);
    aheadAllowanceBytes = Math.max(0, aheadAllowanceBytes) - bytes;
    aheadAtMillis = last ? nowMillis + AHEAD_EVERY_MILLIS : nowMillis;
  }
}
