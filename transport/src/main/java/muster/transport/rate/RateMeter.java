package muster.transport.rate;

/** How fast something has been counted lately, as an average that forgets exponentially. */
public final class RateMeter {
  private final double memoryMillis;
  private double perSecond;
  private long atMillis;
  private long total;

  public RateMeter(long memoryMillis, long nowMillis) {
    this.memoryMillis = (double) memoryMillis;
    this.atMillis = nowMillis;
  }

  public void add(long count, long nowMillis) {
    perSecond = perSecond(nowMillis) + count * 1000 / memoryMillis;
    total += count;
  }

  /** Goes on from a rate that was measured elsewhere. */
  public void set(double measuredPerSecond, long nowMillis) {
    perSecond = measuredPerSecond;
    atMillis = nowMillis;
  }

  /** Counts what a running total has grown by. */
  public void follow(long newTotal, long nowMillis) {
    add(newTotal - total, nowMillis);
  }

  public double perSecond(long nowMillis) {
    if (nowMillis > atMillis) {
      perSecond *= StrictMath.exp((atMillis - nowMillis) / memoryMillis);
      atMillis = nowMillis;
    }
    return perSecond;
  }
}
