package muster.hub.pace;

import muster.transport.rate.RateMeter;

/**
 * How far the hub's processor or disk has been behind over about a second. All work that can wait
 * goes by it: commits and proofs are spaced by it, and past a bound the index, coding and scrubbing
 * are put off. One thread follows, and any may ask. journal/shedding-by-lag.md has the trials.
 */
public final class LastingLag {
  /** Beyond what collections and bursts leave in the average of a hub that keeps up. */
  private static final long PUT_OFF_MILLIS = 30;

  private static final long MEMORY_MILLIS = 700;

  /** A hub that stores fewer lags for a disk that is slow or full, which no putting off helps. */
  private static final long BUSY_RECORDS_PER_SECOND = 200;

  /** More would only take longer to forget. */
  private static final long MAX_MILLIS = 1_000;

  /** A hub that always lags still does what it has put off, for the last sixth of each minute. */
  private static final long CYCLE_MILLIS = 60_000;

  private static final long MAX_PUT_OFF_MILLIS = 50_000;

  private final RateMeter storing = new RateMeter(MEMORY_MILLIS, Long.MIN_VALUE / 2);
  private volatile double millis;
  private volatile boolean putsOff;
  private long followedAtMillis = Long.MIN_VALUE / 2;
  private long laggingSinceMillis;

  /** Takes the lag of this moment, and how many records the hub holds. */
  public void follow(long lagMillis, long heldRecords, long nowMillis) {
    long elapsedMillis = nowMillis - followedAtMillis;
    if (elapsedMillis > 0) {
      followedAtMillis = nowMillis;
      storing.follow(heldRecords, nowMillis);
      boolean busy = storing.perSecond(nowMillis) >= BUSY_RECORDS_PER_SECOND;
      double weight = -Math.expm1((double) -elapsedMillis / MEMORY_MILLIS);
      double average = millis + weight * (Math.min(lagMillis, busy ? MAX_MILLIS : 0) - millis);
      laggingSinceMillis = millis > PUT_OFF_MILLIS ? laggingSinceMillis : nowMillis;
      putsOff =
          average > PUT_OFF_MILLIS
              && (nowMillis - laggingSinceMillis) % CYCLE_MILLIS < MAX_PUT_OFF_MILLIS;
      millis = average;
    }
  }

  public long millis() {
    return (long) millis;
  }

  /** Whether work that nobody waits for is put off now. */
  public boolean putsOff() {
    return putsOff;
  }
}
