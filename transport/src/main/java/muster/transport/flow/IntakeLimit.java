package muster.transport.flow;

/** What arrived at a hub while it could take no more, for as long as that is likely to hold. */
public final class IntakeLimit {
  public static final double UNKNOWN = 0;

  private static final int FULL_MILLIS = 60;

  /** A queue that stands for less is a burst or a pause. */
  private static final long STANDING_MILLIS = 300;

  private static final long MEMORY_MILLIS = 30_000;
  private static final long RATE_MEMORY_MILLIS = 200;

  /** So much more than the limit, taken with no queue, shows that it was none. */
  private static final double DISPROVING = 1.25;

  private final RateMeter arriving;
  private double bytesPerSecond = UNKNOWN;
  private long clearAtMillis;
  private long fullAtMillis;

  public IntakeLimit(long nowMillis) {
    this.arriving = new RateMeter(RATE_MEMORY_MILLIS, nowMillis);
    this.clearAtMillis = nowMillis;
    this.fullAtMillis = nowMillis;
  }

  /**
   * Takes all that has arrived so far and the present queue, and gives the limit in bytes a second.
   */
  public double review(long arrivedBytes, int queueMillis, long nowMillis) {
    arriving.follow(arrivedBytes, nowMillis);
    double perSecond = arriving.perSecond(nowMillis);
    if (queueMillis <= FULL_MILLIS) {
      clearAtMillis = nowMillis;
    }
    if (nowMillis - clearAtMillis >= STANDING_MILLIS) {
      bytesPerSecond = perSecond;
      fullAtMillis = nowMillis;
    } else if (nowMillis - fullAtMillis > MEMORY_MILLIS
        || perSecond > DISPROVING * bytesPerSecond) {
      bytesPerSecond = UNKNOWN;
    }
    return bytesPerSecond;
  }
}
