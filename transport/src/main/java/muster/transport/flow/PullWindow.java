package muster.transport.flow;

import org.jspecify.annotations.Nullable;

/**
 * How much a hub may have asked for and not yet received. It keeps a short queue standing on the
 * downlink, so a catch-up fills the link and delays live traffic little. As in CoDel (RFC 8289),
 * only the least queue of a round counts, since bursts and pauses of the processor pass.
 */
public final class PullWindow {
  /** Above what jitter leaves in the measure of the downlink. */
  public static final int QUEUE_MILLIS = 25;

  /** About half of what a link can queue. */
  private static final int LONG_QUEUE_MILLIS = 130;

  /** For each window answered. It doubles with each round that meets no queue, up to 1. */
  private static final double GROWTH_AFTER_A_CUT = 0.06;

  private static final double MAX_CUT = 0.3;

  private static final int MIN_BYTES = 64 << 10;
  private static final int MAX_BYTES = 48 << 20;

  /** Answers that wait longer than this show a link too thin for the window, whatever its queue. */
  private static final long SLOW_MILLIS = 2_000;

  /** Answers that come sooner than this show a link that is not thin. */
  private static final long QUICK_MILLIS = 200;

  private static final int MIN_PULL_BYTES = 8 << 10;
  private static final int MAX_PULL_BYTES = 512 << 10;
  private static final int MAX_SHARES = 24;

  /** One answer takes no more of its donor's spare uplink than this. */
  private static final long DONOR_MILLIS = 50;

  private int targetMillis = QUEUE_MILLIS;
  private double windowBytes = 2 * MIN_BYTES;
  private int shares = MAX_SHARES;
  private long askedBytes;
  private long unfinishedBytes;
  private long answeredBytes;

  /** What has arrived and had its chance to grow the window. */
  private long countedBytes;

  private boolean inUse;
  private double answerMillis;
  private double growth = 1;
  private int mostQueueMillis;
  private long roundSinceMillis;
  private int leastQueueMillis = Integer.MAX_VALUE;

  public long bytes() {
    return (long) windowBytes;
  }

  public boolean isOpen() {
    return askedBytes - unfinishedBytes < windowBytes;
  }

  /** Small on a slow link or from a thin donor, so that no one answer holds up a log for long. */
  public int pullBytes(@Nullable HubLoad donor) {
    double donors =
        donor == null ? MAX_PULL_BYTES : donor.roomBytesPerSecond() * DONOR_MILLIS / 1000;
    return Math.clamp(
        (long) Math.min(donors, windowBytes / shares), MIN_PULL_BYTES, mostPullBytes());
  }

  /** Nothing is known of the link at first, so pulls start small and grow with what has come. */
  private int mostPullBytes() {
    boolean quick = answerMillis > 0 && answerMillis < QUICK_MILLIS;
    return quick ? MAX_PULL_BYTES : Math.clamp(countedBytes / 2, MIN_PULL_BYTES, MAX_PULL_BYTES);
  }

  /** The link is full although so little arrives, so a queue is no guide to its size. */
  public void fitThinLink(double bytesPerSecond) {
    shrink(0, Math.max(2 * MIN_PULL_BYTES, bytesPerSecond * SLOW_MILLIS / 1000));
  }

  /**
   * On a long path, what one round of pulls brings varies by more than the link can queue. A hub
   * with no live records to spare then keeps a longer queue.
   */
  public void askAhead(boolean ahead) {
    targetMillis = ahead ? LONG_QUEUE_MILLIS : QUEUE_MILLIS;
  }

  /** With few donors each pull must be larger, or they could never fill the window. */
  public void shareAmong(int donors) {
    shares = Math.clamp(2L * donors, 2, MAX_SHARES);
  }

  /** How long answers have been taking. */
  public long answerMillis() {
    return (long) answerMillis;
  }

  /** Pushes have stopped, and pulls must at once bring the so many bytes that were under way. */
  public void takeOver(double bytes) {
    windowBytes = Math.clamp(bytes, windowBytes, MAX_BYTES);
    growth = 1;
  }

  public void asked(int bytes) {
    askedBytes += bytes;
    inUse = askedBytes - unfinishedBytes > windowBytes / 2;
  }

  /**
   * So much of what was asked for has come, in answers that are not yet whole. It has left the
   * link, so one that waits a round trip for a lost packet holds up neither the next pull nor
   * growth.
   */
  public void arriving(long bytes, int queueMillis) {
    unfinishedBytes = bytes;
    long arrivedBytes = answeredBytes + unfinishedBytes;
    if (queueMillis <= targetMillis && inUse && arrivedBytes > countedBytes) {
      windowBytes = Math.min(MAX_BYTES, windowBytes + (arrivedBytes - countedBytes) * growth);
    }
    countedBytes = Math.max(countedBytes, arrivedBytes);
  }

  public void answered(int bytes, long tookMillis, int queueMillis, long nowMillis) {
    answerMillis += (tookMillis - answerMillis) / (answerMillis == 0 ? 1 : 8);
    leastQueueMillis = Math.min(leastQueueMillis, queueMillis);
    mostQueueMillis = Math.max(mostQueueMillis, queueMillis);
    answeredBytes += bytes;
    arriving(Math.max(0, unfinishedBytes - bytes), queueMillis);
    if (nowMillis - roundSinceMillis > answerMillis) {
      endRound(nowMillis);
    }
    askedBytes -= bytes;
  }

  /**
   * An answer, timely or late, took this much longer than its round trips, with those of its
   * resends. If the window would soon arrive at the present rate, only its donor was slow.
   */
  public void waited(long millis, double arrivingBytesPerSecond) {
    if (Math.min(millis, answerMillis()) > SLOW_MILLIS) {
      shrink(0.5, Math.max(MIN_PULL_BYTES, arrivingBytesPerSecond * SLOW_MILLIS / 1000));
    }
  }

  /** What has been asked for, and has not come. */
  public long askedBytes() {
    return askedBytes;
  }

  /** An answer that came after it was given up shows that the hub is too impatient. */
  public void late(long tookMillis) {
    answerMillis = Math.max(answerMillis, tookMillis / 3.0);
  }

  public void abandoned(int bytes) {
    askedBytes -= bytes;
  }

  /** A link has ended with that much under way. Smaller answers may fit before it ends again. */
  public void brokenOff(int bytes) {
    shrink(1 - Math.min(0.5, bytes / windowBytes / 2), MIN_PULL_BYTES);
  }

  private void shrink(double share, double leastBytes) {
    windowBytes = Math.min(windowBytes, Math.max(leastBytes, share * windowBytes));
  }

  private void endRound(long nowMillis) {
    if (leastQueueMillis > targetMillis) {
      // Answers come in bursts, so a link with no queue at all would stand idle between them.
      double queuedShare = (leastQueueMillis - targetMillis / 2.0) / (answerMillis + 1);
      shrink(1 - Math.min(queuedShare, MAX_CUT), MIN_BYTES);
      growth = GROWTH_AFTER_A_CUT;
    } else if (mostQueueMillis <= targetMillis) {
      growth = Math.min(1, 2 * growth);
    }
    roundSinceMillis = nowMillis;
    leastQueueMillis = Integer.MAX_VALUE;
    mostQueueMillis = 0;
  }
}
