package muster.protocol.repair;

import muster.protocol.link.Weather;
import muster.protocol.node.Turn;

/**
 * How much a hub may have asked for and not yet received. It grows while answers come and the
 * downlink has no queue, so a catch-up fills the link and leaves live traffic undelayed.
 */
final class PullWindow {
  private static final int MIN_BYTES = 64 << 10;
  private static final int MAX_BYTES = 48 << 20;
  private static final int MIN_PULL_BYTES = 8 << 10;
  private static final int MAX_PULL_BYTES = 512 << 10;
  private static final int MAX_SHARES = 24;

  private final Weather weather;
  private final Turn turn;
  private double windowBytes = 4 * MIN_BYTES;
  private int shares = MAX_SHARES;
  private long askedBytes;
  private long shrunkAtMillis = Long.MIN_VALUE / 2;
  private double answerMillis;

  PullWindow(Weather weather, Turn turn) {
    this.weather = weather;
    this.turn = turn;
  }

  boolean isOpen() {
    return askedBytes < windowBytes;
  }

  /** Small on a slow link, so that a link that keeps dropping still finishes each pull. */
  int pullBytes() {
    return Math.clamp((long) windowBytes / shares, MIN_PULL_BYTES, MAX_PULL_BYTES);
  }

  /** With few donors each pull must be larger, or they could never fill the window. */
  void shareAmong(int donors) {
    shares = Math.clamp(2L * donors, 2, MAX_SHARES);
  }

  long patienceMillis() {
    return 500 + 4 * weather.roundTripMillis() + (long) (4 * answerMillis);
  }

  void asked(int bytes) {
    askedBytes += bytes;
  }

  void answered(int bytes, long tookMillis) {
    answerMillis += (tookMillis - answerMillis) / 8;
    if (askedBytes > 2 * MIN_BYTES) {
      weather.notePulling();
    }
    if (weather.downlinkCongested()) {
      shrink();
    } else if (askedBytes > windowBytes / 2) {
      windowBytes = Math.min(MAX_BYTES, windowBytes + bytes * growth());
    }
    askedBytes -= bytes;
  }

  void abandoned(int bytes) {
    askedBytes -= bytes;
  }

  /** An answer that came after we had given up on it shows that we are too impatient. */
  void late(long tookMillis) {
    answerMillis = Math.max(answerMillis, tookMillis / 3.0);
  }

  /** For each window answered: gentle just after a queue, and doubling once that is long past. */
  private double growth() {
    double rounds = (turn.millis() - shrunkAtMillis) / (100 + answerMillis);
    return Math.min(1, 0.03 + rounds * rounds / 1_000);
  }

  private void shrink() {
    if (turn.millis() - shrunkAtMillis > 100 + answerMillis) {
      shrunkAtMillis = turn.millis();
      // Answers come in bursts, so a link with no queue at all would stand idle between them.
      double queuedShare = weather.downlinkQueueMillis() / (answerMillis + 1) / 2;
      windowBytes = Math.max(MIN_BYTES, windowBytes * (1 - Math.clamp(queuedShare, 0.02, 0.3)));
    }
  }
}
