package muster.protocol.repair;

import muster.transport.rate.RateMeter;

/**
 * How long a hub waits for a push before it pulls those records. It cannot see whether a push is
 * lost or late, but it does see afterwards what came twice. The more of that there is, the longer
 * it waits, as TCP does after needless resends (RFC 8985). So repair adds little to an overload.
 */
final class RepairGrace {
  /** Beyond the round trips and queues that a push and one resend of it take. */
  private static final long LEAST_MILLIS = 80;

  /** By then the senders have cut this hub off, if saves can do without it. */
  private static final long MOST_MILLIS = 3_000;

  /** Added when a tenth of all records come twice. It grows with the square of that share. */
  private static final double MILLIS_FOR_A_TENTH = 1_000;

  private static final long MEMORY_MILLIS = 2_000;

  private final RateMeter added;
  private final RateMeter pulled;
  private final RateMeter repeated;
  private double tenthsTwice;
  private long lostPeerAtMillis = Long.MIN_VALUE / 2;

  RepairGrace(long nowMillis) {
    this.added = new RateMeter(MEMORY_MILLIS, nowMillis);
    this.pulled = new RateMeter(MEMORY_MILLIS, nowMillis);
    this.repeated = new RateMeter(MEMORY_MILLIS, nowMillis);
  }

  /** Takes running totals. Repeats beyond what was pulled have some other cause, such as a liar. */
  void review(long addedBytes, long pulledBytes, long repeatedBytes, long nowMillis) {
    added.follow(addedBytes, nowMillis);
    pulled.follow(pulledBytes, nowMillis);
    repeated.follow(repeatedBytes, nowMillis);
    double twice = Math.min(pulled.perSecond(nowMillis), repeated.perSecond(nowMillis));
    tenthsTwice = 10 * twice / (1 + added.perSecond(nowMillis));
  }

  /** A peer's link has ended, so what was lost of its last pushes will not be sent again. */
  void lostPeer(long nowMillis) {
    lostPeerAtMillis = nowMillis;
  }

  /**
   * @param wayMillis a round trip, with the queues that are known
   */
  long millis(long wayMillis, long nowMillis) {
    long extraMillis = (long) Math.min(MOST_MILLIS, MILLIS_FOR_A_TENTH * tenthsTwice * tenthsTwice);
    long resendMillis = LEAST_MILLIS + 2 * wayMillis;
    return (nowMillis - lostPeerAtMillis < resendMillis ? 0 : resendMillis) + extraMillis;
  }
}
