package muster.protocol.save;

import java.util.Arrays;
import muster.protocol.view.Holdings;
import muster.transport.rate.RateMeter;

/**
 * What each unit that writes would get, if all shared evenly what the cluster now carries. Every
 * hub stores every log, so all hubs find about the same share with no exchange. A log that wants
 * well over that share is <i>heavy</i>.
 */
final class EvenShare {
  private static final double HEAVY_SHARES = 1.5;

  /** A log that wants no more than this is light, however little is being carried. */
  private static final double LIGHT_BYTES_PER_SECOND = 2_000;

  /** A log wants what its unit writes, and to be rid of its backlog in this time. */
  private static final double BACKLOG_SECONDS = 5;

  private static final double LEAST_NEED = 0.5;
  private static final double MOST_NEED = 3;
  private static final long MEMORY_MILLIS = 700;
  private static final long COUNT_EVERY_MILLIS = 1_000;

  /** A log counts as being written for so many counts after it has grown. */
  private static final byte WRITING_COUNTS = 6;

  /** With fewer heavy logs in line than this on average, the window hardly holds any back. */
  private static final double FEW_LOGS = 0.3;

  private final RateMeter carried;
  private final RateMeter sentOfHeavyLogs;
  private long[] sizes = {};
  private byte[] countsLeft = {};
  private long countAtMillis = Long.MIN_VALUE;
  private long reviewedAtMillis;
  private int writers;
  private double waitingHeavyLogs;

  EvenShare(long nowMillis) {
    this.carried = new RateMeter(MEMORY_MILLIS, nowMillis);
    this.sentOfHeavyLogs = new RateMeter(MEMORY_MILLIS, nowMillis);
    this.reviewedAtMillis = nowMillis;
  }

  boolean isHeavy(double writtenBytesPerSecond, double backlogBytes, long nowMillis) {
    return writtenBytesPerSecond + backlogBytes / BACKLOG_SECONDS
        > Math.max(LIGHT_BYTES_PER_SECOND, HEAVY_SHARES * bytesPerSecond(nowMillis));
  }

  void sentOfHeavyLog(int bytes, long nowMillis) {
    sentOfHeavyLogs.add(bytes, nowMillis);
  }

  /** The share, over what each of this hub's heavy logs is getting. It is kept near 1. */
  double need(long nowMillis) {
    double each = sentOfHeavyLogs.perSecond(nowMillis) / Math.max(FEW_LOGS, waitingHeavyLogs);
    return Math.clamp((1 + bytesPerSecond(nowMillis)) / (1 + each), LEAST_NEED, MOST_NEED);
  }

  /**
   * @param carriedBytes all that has come from peers, and all that they have taken from this hub
   * @param heavyLogs how many of those are in line here
   */
  void review(Holdings held, long carriedBytes, int heavyLogs, long nowMillis) {
    carried.follow(carriedBytes, nowMillis);
    double elapsedMillis = (double) (nowMillis - reviewedAtMillis);
    reviewedAtMillis = nowMillis;
    waitingHeavyLogs +=
        (heavyLogs - waitingHeavyLogs) * elapsedMillis / (elapsedMillis + MEMORY_MILLIS);
    if (nowMillis >= countAtMillis) {
      countAtMillis = nowMillis + COUNT_EVERY_MILLIS;
      countWriters(held);
    }
  }

  private double bytesPerSecond(long nowMillis) {
    return carried.perSecond(nowMillis) / Math.max(1, writers);
  }

  private void countWriters(Holdings held) {
    int known = sizes.length;
    if (known != held.count()) {
      sizes = Arrays.copyOf(sizes, held.count());
      countsLeft = Arrays.copyOf(countsLeft, held.count());
    }
    writers = 0;
    for (int ordinal = 1; ordinal < sizes.length; ordinal++) {
      long size = held.sizeAt(ordinal);
      boolean grown = ordinal < known && size > sizes[ordinal];
      countsLeft[ordinal] = (byte) (grown ? WRITING_COUNTS : Math.max(0, countsLeft[ordinal] - 1));
      sizes[ordinal] = size;
      writers += countsLeft[ordinal] > 0 ? 1 : 0;
    }
  }
}
