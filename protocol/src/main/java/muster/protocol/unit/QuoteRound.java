package muster.protocol.unit;

import java.util.SplittableRandom;

/**
 * When a unit with a working hub asks the others in reach for their quotes. The slower its own hub
 * has become since it last asked, the sooner it does. While nothing changes it asks ever less
 * often.
 */
final class QuoteRound {
  /** How many other hubs are asked each time. */
  static final int HUBS = 2;

  /** A save that is this quick is not worth a handshake. */
  private static final long CONTENT_MILLIS = 200;

  /** Saves that are a second too slow are borne this long, and a tenth of a second ten times so. */
  private static final double PATIENCE_MILLIS = 100;

  private static final long MIN_PAUSE_MILLIS = 60_000;

  /** A busy unit at a slow hub asks sooner, since the next hubs' own units may have moved on. */
  private static final long MIN_BUSY_PAUSE_MILLIS = 3_000;

  private static final long BUSY_CONTENT_MILLIS = 250;

  private final SplittableRandom jitter;

  /** What a save took when the unit last asked, or 0 if it has not asked since it came here. */
  private long askedSaveMillis;

  private long settledAtMillis;
  private long againAtMillis = SendWindow.NEVER;
  private long busyAgainAtMillis = SendWindow.NEVER;
  private long checkedAtMillis;
  private double borneMillis;

  /** Units of one hub differ in this, so that they do not all move at once. */
  private double temper;

  QuoteRound(SplittableRandom jitter) {
    this.jitter = jitter;
  }

  /**
   * Whether to move from a hub that would take the first time to one that would take the second.
   */
  static boolean isWorthMoving(long saveMillis, long otherSaveMillis) {
    return otherSaveMillis + 30 < saveMillis * 4 / 5;
  }

  /** The unit has moved, to a hub that it compared with others at this time for a save, or 0. */
  void moved(long saveMillis, long nowMillis) {
    settledAtMillis = nowMillis;
    asked(saveMillis, nowMillis);
  }

  /** A hub could not be compared now, and may be by then. */
  void askAgainBy(long atMillis) {
    againAtMillis = Math.min(againAtMillis, atMillis);
  }

  /**
   * Says whether to ask now.
   *
   * @param saveMillis how long a save should take at the hub in use, or 0 if the unit is idle
   */
  boolean isDue(long saveMillis, boolean busy, long nowMillis) {
    if (saveMillis > CONTENT_MILLIS && isWorthMoving(saveMillis, askedSaveMillis)) {
      borneMillis += (saveMillis - askedSaveMillis) * (nowMillis - checkedAtMillis) / 1000.0;
    }
    checkedAtMillis = nowMillis;
    if (borneMillis > temper * PATIENCE_MILLIS) {
      settledAtMillis = nowMillis;
    } else if (saveMillis <= CONTENT_MILLIS
        || nowMillis
            < Math.min(
                againAtMillis,
                busy && saveMillis > BUSY_CONTENT_MILLIS ? busyAgainAtMillis : SendWindow.NEVER)) {
      return false;
    }
    asked(saveMillis, nowMillis);
    return true;
  }

  private void asked(long saveMillis, long nowMillis) {
    askedSaveMillis = saveMillis;
    checkedAtMillis = nowMillis;
    borneMillis = 0;
    temper = jitter.nextDouble(0.5, 1.5);
    busyAgainAtMillis =
        nowMillis + (long) (temper * MIN_BUSY_PAUSE_MILLIS) + (nowMillis - settledAtMillis);
    againAtMillis = nowMillis + MIN_PAUSE_MILLIS + (nowMillis - settledAtMillis);
  }
}
