package muster.protocol.unit;

import java.util.SplittableRandom;

/**
 * When a unit with a working hub asks the others in reach for their quotes. It does so less and
 * less often, and again soon whenever its own hub gets much slower.
 */
final class QuoteRound {
  /** A save that is this quick is not worth a handshake. */
  private static final long CONTENT_MILLIS = 220;

  private static final long MIN_PAUSE_MILLIS = 2_000;
  private static final long MAX_PAUSE_MILLIS = 300_000;

  /** Units of one hub start at different times, so that they do not all move at once. */
  private static final long SPREAD_MILLIS = 700;

  /** How many other hubs are asked each time. */
  static final int HUBS = 2;

  private final SplittableRandom jitter;
  private long pauseMillis = MIN_PAUSE_MILLIS;
  private long lastAtMillis = -SendWindow.NEVER;
  private long lastSaveMillis;
  private long dueAtMillis = SendWindow.NEVER;

  QuoteRound(SplittableRandom jitter) {
    this.jitter = jitter;
  }

  /**
   * Whether to move from a hub that would take the first time to one that would take the second.
   */
  static boolean isWorthMoving(long saveMillis, long otherSaveMillis) {
    return otherSaveMillis + 30 < saveMillis * 4 / 5;
  }

  /** Says whether to ask now, given how long a save should take at the hub in use. */
  boolean isDue(long saveMillis, long nowMillis) {
    boolean worse = isWorthMoving(saveMillis, lastSaveMillis);
    if (saveMillis <= CONTENT_MILLIS
        || nowMillis < lastAtMillis + (worse ? MIN_PAUSE_MILLIS : pauseMillis)) {
      dueAtMillis = SendWindow.NEVER;
    } else if (dueAtMillis == SendWindow.NEVER) {
      dueAtMillis = nowMillis + jitter.nextLong(SPREAD_MILLIS);
    }
    if (nowMillis < dueAtMillis) {
      return false;
    }
    pauseMillis = Math.min(MAX_PAUSE_MILLIS, 4 * (worse ? MIN_PAUSE_MILLIS : pauseMillis));
    lastAtMillis = nowMillis;
    lastSaveMillis = saveMillis;
    dueAtMillis = SendWindow.NEVER;
    return true;
  }
}
