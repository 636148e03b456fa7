package muster.protocol.link;

/**
 * Finds a delay that has risen and stays level. Senders back off when delay rises, and a queue then
 * shrinks, while a longer path does not.
 */
final class Plateau {
  /** No sender backs off for less than this. */
  private static final long MIN_RISE_MILLIS = 20;

  /** Time for senders to back off, and for that to show. */
  private static final long MIN_HOLD_MILLIS = 1_500;

  /** A rise of 200 ms must hold for the least time. A smaller one is likelier to be a queue. */
  private static final long RISE_TIMES_HOLD = 200 * MIN_HOLD_MILLIS;

  private static final int RISE_OVER_SLACK = 8;
  private static final int MIN_SAMPLES = 3;

  /** Jitter and resending make samples late, but not several in a row for this long. */
  private static final long MAX_ABOVE_MILLIS = 1_000;

  private long levelMillis;
  private long sinceMillis;
  private long touchedAtMillis;
  private long samples;
  private boolean wasAbove;
  private boolean reached;

  /** Takes a delay, and that of the empty link. */
  void sample(long delayMillis, long leastMillis, long nowMillis) {
    long riseMillis = delayMillis - leastMillis;
    if (riseMillis < MIN_RISE_MILLIS) {
      discard();
      return;
    }
    long slackMillis = (levelMillis - leastMillis) / RISE_OVER_SLACK;
    boolean above = delayMillis - levelMillis > slackMillis;
    if (samples > 0 && above && (!wasAbove || nowMillis - touchedAtMillis <= MAX_ABOVE_MILLIS)) {
      wasAbove = true;
      return;
    }
    if (samples == 0 || above || levelMillis - delayMillis > slackMillis) {
      levelMillis = delayMillis;
      sinceMillis = nowMillis;
      samples = 0;
    }
    wasAbove = false;
    touchedAtMillis = nowMillis;
    long holdMillis = Math.max(MIN_HOLD_MILLIS, RISE_TIMES_HOLD / riseMillis);
    reached = ++samples >= MIN_SAMPLES && nowMillis - sinceMillis >= holdMillis;
  }

  boolean isReached() {
    return reached;
  }

  void discard() {
    samples = 0;
    reached = false;
  }
}
