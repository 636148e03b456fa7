package muster.protocol.save;

import muster.transport.rate.RateMeter;
import muster.transport.rate.TokenBucket;

/**
 * How fast a hub accepts more of the logs that already have a backlog here. Accepting and saving
 * use the same cores and the same downlink, so while those are full and saves go on, backlogs get a
 * share of what the hub takes in. That goes by the most that it has lately taken in, so peers that
 * save a trickle cannot make it accept one.
 */
final class BacklogRation {
  private static final double SHARE = 0.5;

  /** Under the queue that shrinks the peers' windows, so backlogs give way first. */
  private static final int FULL_MILLIS = 40;

  private static final long FULL_MEMORY_MILLIS = 500;
  private static final long RATE_MEMORY_MILLIS = 700;
  private static final double MOST_MEMORY_MILLIS = 20_000;
  private static final long BURST_MILLIS = 100;

  private final RateMeter stored;
  private final TokenBucket allowance;
  private double mostBytesPerSecond;
  private long reviewedAtMillis;
  private long fullAtMillis = Long.MIN_VALUE / 2;
  private boolean applies;

  BacklogRation(long nowMillis) {
    stored = new RateMeter(RATE_MEMORY_MILLIS, nowMillis);
    allowance = new TokenBucket(0, BURST_MILLIS, nowMillis);
    reviewedAtMillis = nowMillis;
  }

  boolean applies() {
    return applies;
  }

  /** Whether so much more may be accepted now. If so, it is counted. */
  boolean takes(int bytes, long nowMillis) {
    boolean takes = allowance.balance(nowMillis) >= 0;
    allowance.spend(takes ? bytes : 0, nowMillis);
    return takes;
  }

  /**
   * @param queueMillis for the hub's own downlink or cores
   * @param storedBytes all that the hub has stored, from units and from peers
   * @param saving whether the records of its units are being saved
   */
  void review(long queueMillis, long storedBytes, boolean saving, long nowMillis) {
    stored.follow(storedBytes, nowMillis);
    mostBytesPerSecond =
        Math.max(
            stored.perSecond(nowMillis),
            mostBytesPerSecond
                * StrictMath.exp((reviewedAtMillis - nowMillis) / MOST_MEMORY_MILLIS));
    reviewedAtMillis = nowMillis;
    allowance.setPerSecond(SHARE * mostBytesPerSecond);
    fullAtMillis = queueMillis > FULL_MILLIS ? nowMillis : fullAtMillis;
    applies = saving && nowMillis - fullAtMillis < FULL_MEMORY_MILLIS;
  }
}
