package muster.client.read;

/**
 * How far one hub's clock is behind the reader's. If that grows, the hub may have been paused, and
 * take its evidence for younger than it is. Only a fresh read, which depends on no clock, then
 * shows that it is current. Thread-safe.
 */
final class ClockLag {
  private static final long MAX_GROWTH_MILLIS = 10_000;

  /**
   * What one answer shows of the lag, which is negative if the hub's clock is ahead. It is a range,
   * since the hub signed at some time between the request and the reply.
   */
  record Sample(long leastMillis, long mostMillis) {
    private long nearestToZero() {
      return leastMillis > 0 ? leastMillis : Math.min(0, mostMillis);
    }
  }

  private long knownMillis;

  synchronized void provedCurrent(Sample lag) {
    knownMillis = lag.nearestToZero();
  }

  /** For an answer that was not fresh. A lag that has shrunk is the measure from then on. */
  synchronized boolean hasGrownTo(Sample lag) {
    knownMillis = Math.min(knownMillis, lag.nearestToZero());
    return lag.leastMillis() - knownMillis > MAX_GROWTH_MILLIS;
  }
}
