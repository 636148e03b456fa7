package muster.protocol.save;

import muster.transport.rate.RateMeter;
import muster.transport.rate.TokenBucket;

/**
 * How fast a hub accepts more of the heavy logs that already have a backlog here. Accepting and
 * saving use the same cores and the same downlink, and a record that is accepted early is saved no
 * sooner. So while those are full, such a log is accepted only as it is sent on, unless the hub's
 * units have less than their usual part of all that it takes in. That goes by the most that it has
 * lately taken in, so peers that save a trickle cannot make it accept one.
 */
final class BacklogRation {
  /** What a hub is short of. */
  enum Shortage {
    NONE(0),
    DOWNLINK(0.9),
    /** A record costs less to accept than to save, so a busy hub's units may have more. */
    CORES(1.5);

    /** What its units are assured of, as a multiple of their usual part. */
    private final double assured;

    Shortage(double assured) {
      this.assured = assured;
    }
  }

  /**
   * Whatever their usual part, they have this much, and leave some room for saving. Among many
   * hubs, holding them to less would spare next to nothing.
   */
  private static final double LEAST_PART = 0.25;

  private static final double MOST_PART = 0.75;

  /**
   * While no queue shows, the ration doubles in this time, and ends at this multiple of the most.
   */
  private static final double DOUBLING_MILLIS = 700;

  private static final double LAST_MULTIPLE = 2;
  private static final long RATE_MEMORY_MILLIS = 2_000;
  private static final long MOST_MEMORY_MILLIS = 20_000;
  private static final long BURST_MILLIS = 100;

  /** What is accepted beyond the ration counts against it for no longer than this. */
  private static final long MAX_DEBT_MILLIS = 300;

  private final RateMeter stored;
  private final TokenBucket allowance;
  private double mostBytesPerSecond;
  private long reviewedAtMillis;
  private long fullAtMillis = Long.MIN_VALUE / 2;
  private double assuredPart = 1;
  private boolean applies;

  BacklogRation(long nowMillis) {
    stored = new RateMeter(RATE_MEMORY_MILLIS, nowMillis);
    allowance = new TokenBucket(0, BURST_MILLIS, nowMillis);
    reviewedAtMillis = nowMillis;
  }

  boolean applies() {
    return applies;
  }

  boolean hasRoom(long nowMillis) {
    return allowance.balance(nowMillis) >= 0;
  }

  /** So much of any log has been accepted. */
  void took(int bytes, long nowMillis) {
    if (applies && allowance.debtMillis(nowMillis) < MAX_DEBT_MILLIS) {
      allowance.spend(bytes, nowMillis);
    }
  }

  /**
   * @param saving whether the records of its units are being saved
   * @param storedBytes all that the hub has stored, from units and from peers
   * @param usualPart how much of that comes from its own units, when nothing holds them back
   */
  void review(
      Shortage shortage, boolean saving, long storedBytes, double usualPart, long nowMillis) {
    stored.follow(storedBytes, nowMillis);
    double kept = StrictMath.exp((double) (reviewedAtMillis - nowMillis) / MOST_MEMORY_MILLIS);
    mostBytesPerSecond = Math.max(stored.perSecond(nowMillis), mostBytesPerSecond * kept);
    reviewedAtMillis = nowMillis;
    if (shortage != Shortage.NONE) {
      fullAtMillis = nowMillis;
      assuredPart = Math.clamp(shortage.assured * usualPart, LEAST_PART, MOST_PART);
    }
    double part = assuredPart * StrictMath.pow(2, (nowMillis - fullAtMillis) / DOUBLING_MILLIS);
    allowance.setPerSecond(1 + Math.min(part, LAST_MULTIPLE) * mostBytesPerSecond);
    applies = saving && part < LAST_MULTIPLE;
  }
}
