package muster.transport.flow;

import muster.transport.rate.TokenBucket;

/**
 * How fast a hub asks for records. A downlink that has a queue shows its size, so pulls get that
 * size less what else is arriving, and a little more or less to keep the queue short. This is the
 * rule of RCP (Dukkipati, 2007), run by the receiver.
 */
final class PullPace {
  /** Above what jitter leaves in the measure of the downlink. */
  static final int QUEUE_MILLIS = 25;

  /** The queue to keep. It is longer on a long path, where it swings further. */
  private static final int TARGET_MILLIS = 30;

  /** A queue's excess is taken away over this many rounds. Any sooner, and it would swing. */
  private static final int DRAINING_ROUNDS = 2;

  /** News of a queue is a round trip old, and about this much more. */
  private static final int MEASURING_MILLIS = 100;

  /** Live records may be of no use until a pull has come, so they cannot have the whole link. */
  private static final double LEAST_SHARE = 0.25;

  /** So much may always wait in the link, since its queue may be none of this hub's doing. */
  private static final int LEAST_QUEUED_BYTES = 2 << 10;

  /**
   * In the first round that the pace limits with no queue. It doubles with each further one, up to
   * 1.
   */
  private static final double FIRST_GROWTH = 0.04;

  /** A little over the time between two rounds of asking. */
  private static final long BURST_MILLIS = 40;

  private static final double UNKNOWN_BYTES_PER_SECOND = 1e10;

  private final TokenBucket allowance;
  private double linkBytesPerSecond = UNKNOWN_BYTES_PER_SECOND;
  private double growth = FIRST_GROWTH;
  private long reviewedAtMillis;
  private long heldAtMillis = Long.MIN_VALUE / 2;

  PullPace(long nowMillis) {
    allowance = new TokenBucket(linkBytesPerSecond, BURST_MILLIS, nowMillis);
    reviewedAtMillis = nowMillis;
  }

  boolean isOpen(long nowMillis) {
    return allowance.balance(nowMillis) > 0;
  }

  /** What may be asked for at once. */
  double burstBytes() {
    return allowance.perSecond() * BURST_MILLIS / 1000;
  }

  /** A guess at how many more bytes are to come. It is right on average. */
  void spend(long bytes, long nowMillis) {
    allowance.spend((double) bytes, nowMillis);
    heldAtMillis = isOpen(nowMillis) ? heldAtMillis : nowMillis;
  }

  void review(PullWindow.Measures now, long nowMillis) {
    double roundMillis = (double) now.roundTripMillis() + MEASURING_MILLIS;
    double rounds = Math.min(1, (nowMillis - reviewedAtMillis) / roundMillis);
    reviewedAtMillis = nowMillis;
    if (now.queueMillis() > QUEUE_MILLIS) {
      linkBytesPerSecond = now.fullBytesPerSecond();
      growth = FIRST_GROWTH;
    } else if (nowMillis - heldAtMillis < roundMillis || !isOpen(nowMillis)) {
      linkBytesPerSecond *= 1 + growth * rounds;
      growth = Math.min(1, growth * StrictMath.pow(2, rounds));
    }
    double targetMillis = Math.max(TARGET_MILLIS, now.roundTripMillis() / 8.0);
    double share = 1 + (targetMillis - now.queueMillis()) / (DRAINING_ROUNDS * roundMillis);
    allowance.balance(nowMillis);
    allowance.setPerSecond(
        Math.max(
            share * linkBytesPerSecond - now.othersBytesPerSecond(),
            Math.max(
                LEAST_SHARE * linkBytesPerSecond,
                1000.0 * LEAST_QUEUED_BYTES / Math.max(roundMillis, now.queueMillis()))));
  }
}
