package muster.protocol.link;

/**
 * One-way delay over a link, between clocks that need not agree. The least that it has been lately
 * is taken as the empty link, and anything above that as time spent in queues.
 */
final class Delay {
  private static final long WINDOW_MILLIS = 30_000;

  private long least = Long.MAX_VALUE;
  private long leastBefore = Long.MAX_VALUE;
  private long windowStartMillis;
  private long queuedMillis;

  void sample(long apparentMillis, long nowMillis) {
    if (!isKnown() || nowMillis - windowStartMillis > WINDOW_MILLIS) {
      leastBefore = least;
      least = apparentMillis;
      windowStartMillis = nowMillis;
    }
    least = Math.min(least, apparentMillis);
    queuedMillis = Math.clamp(apparentMillis - leastMillis(), 0, WINDOW_MILLIS);
  }

  /** A message that is later than the last sample has taken this long so far. */
  void atLeast(long apparentMillis) {
    queuedMillis = Math.clamp(apparentMillis - leastMillis(), queuedMillis, WINDOW_MILLIS);
  }

  /** It includes the difference between the two clocks, which cancels over a round trip. */
  long leastMillis() {
    return Math.min(least, leastBefore);
  }

  boolean isKnown() {
    return least != Long.MAX_VALUE;
  }

  long queuedMillis() {
    return queuedMillis;
  }
}
