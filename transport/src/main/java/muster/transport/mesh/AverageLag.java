package muster.transport.mesh;

/** A hub's lag, averaged over about a second. */
final class AverageLag {
  /** For each of the mesh's ticks. */
  private static final double GAIN = 0.02;

  private static final int MAX_MILLIS = 100;

  /** Sending takes the processor too, so a lag of 1 ms that lasts counts as a wait of this many. */
  private static final double WEIGHT = 3;

  /** Lag beyond twice the usual counts this much more, since others can take over the sending. */
  private static final double EXCESS_WEIGHT = 8;

  /** Lag is told in whole milliseconds. */
  private static final double SLACK_MILLIS = 2;

  private double millis;

  void follow(int lagMillis) {
    millis += (Math.min(lagMillis, MAX_MILLIS) - millis) * GAIN;
  }

  double millis() {
    return millis;
  }

  /**
   * The wait for an uplink that would be as good a reason to send less than the usual hub. A lag
   * that all share is none, since whoever took over the sending would be as short of time.
   */
  long asWaitMillis(double usualMillis) {
    double excessMillis = Math.max(0, millis - 2 * usualMillis - SLACK_MILLIS);
    return (long) (WEIGHT * (millis - usualMillis) + EXCESS_WEIGHT * excessMillis);
  }
}
