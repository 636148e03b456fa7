package muster.transport.flow;

import org.jspecify.annotations.Nullable;

/**
 * How much a hub may have asked for and not yet received. It grows while answers come and the
 * downlink has no queue, so a catch-up fills the link and leaves live traffic undelayed.
 */
public final class PullWindow {
  /** Above what jitter leaves in the measure of the downlink. */
  private static final int QUEUE_MILLIS = 25;

  /** With no live records to delay, a longer queue keeps the link busy through pauses. */
  private static final int UNPUSHED_QUEUE_MILLIS = 60;

  private static final int MIN_BYTES = 64 << 10;
  private static final int MAX_BYTES = 48 << 20;
  private static final int MIN_PULL_BYTES = 8 << 10;
  private static final int MAX_PULL_BYTES = 512 << 10;
  private static final int MAX_SHARES = 24;

  /** One answer takes no more of its donor's spare uplink than this. */
  private static final long DONOR_MILLIS = 50;

  private double windowBytes = 4 * MIN_BYTES;
  private int shares = MAX_SHARES;
  private long askedBytes;
  private long shrunkAtMillis = Long.MIN_VALUE / 2;
  private double answerMillis;

  public boolean isOpen() {
    return askedBytes < windowBytes;
  }

  /** Small on a slow link or from a thin donor, so that no one answer holds up a log for long. */
  public int pullBytes(@Nullable HubLoad donor) {
    double donors =
        donor == null ? MAX_PULL_BYTES : donor.roomBytesPerSecond() * DONOR_MILLIS / 1000;
    return Math.clamp(
        (long) Math.min(donors, windowBytes / shares), MIN_PULL_BYTES, MAX_PULL_BYTES);
  }

  /** With few donors each pull must be larger, or they could never fill the window. */
  public void shareAmong(int donors) {
    shares = Math.clamp(2L * donors, 2, MAX_SHARES);
  }

  /** How long answers have been taking. */
  public long answerMillis() {
    return (long) answerMillis;
  }

  /** Pushes begin again, and will take most of what pulls have had. */
  public void giveWay(long nowMillis) {
    windowBytes = MIN_BYTES;
    shrunkAtMillis = nowMillis;
  }

  public void asked(int bytes) {
    askedBytes += bytes;
  }

  public void answered(int bytes, long tookMillis, HubLoad own, long nowMillis) {
    int downlinkQueueMillis = own.downlinkMillis();
    answerMillis += (tookMillis - answerMillis) / 8;
    double rounds = (nowMillis - shrunkAtMillis) / (100 + answerMillis);
    if (downlinkQueueMillis <= (own.takesPushes() ? QUEUE_MILLIS : UNPUSHED_QUEUE_MILLIS)) {
      // For each window answered: gentle just after a queue, and doubling once that is long past.
      double growth = askedBytes > windowBytes / 2 ? Math.min(1, 0.05 + rounds * rounds / 300) : 0;
      windowBytes = Math.min(MAX_BYTES, windowBytes + bytes * growth);
    } else if (rounds > 1) {
      shrunkAtMillis = nowMillis;
      // Answers come in bursts, so a link with no queue at all would stand idle between them.
      double queuedShare = downlinkQueueMillis / (answerMillis + 1) / 2;
      windowBytes = Math.max(MIN_BYTES, windowBytes * (1 - Math.clamp(queuedShare, 0.02, 0.3)));
    }
    askedBytes -= bytes;
  }

  public void abandoned(int bytes) {
    askedBytes -= bytes;
  }

  /** An answer that came after it was given up shows that the hub is too impatient. */
  public void late(long tookMillis) {
    answerMillis = Math.max(answerMillis, tookMillis / 3.0);
  }
}
