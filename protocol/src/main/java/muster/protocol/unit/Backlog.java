package muster.protocol.unit;

import static muster.protocol.unit.SendWindow.NEVER;

/**
 * Paces a unit that has long had records unsent, so that its backlog does not crowd out other
 * units' live records. It may always send half again as many records as it makes, so it gains
 * however little its hub can spare. The rest go at the pace that its hub gives.
 */
final class Backlog {
  /** Longer than a change of hubs, after which a unit should catch up at once. */
  private static final long PACED_AFTER_MILLIS = 2_000;

  /** More than a busy unit makes in that time. */
  private static final long PACED_FROM_RECORDS = 4_096;

  private static final double EARNED_BY_EACH_RECORD = 1.5;
  private static final long MAX_EARNED_RECORDS = 512;
  private static final long FEW_RECORDS = 4;
  private static final long AWAIT_PACE_MILLIS = 500;
  private static final long ASK_EVERY_MILLIS = 250;
  private static final long FIRST_BYTES_PER_SECOND = 128_000;

  /** No hub can slow a unit to less than this. Long links tend to be thin, so there it is less. */
  private static final long LEAST_BYTES_FOR_A_ROUND_TRIP = 250;

  private static final long MIN_LEAST_BYTES_PER_SECOND = 1_000;
  private static final long MAX_LEAST_BYTES_PER_SECOND = 8_000;

  /** What was in the outbox at the start is of unknown age. */
  private long behindSinceMillis = -NEVER;

  private long queued = NEVER;
  private boolean paced;
  private double earnedRecords;
  private long bytesPerSecond = FIRST_BYTES_PER_SECOND;
  private double turnAtMillis = -NEVER;
  private long askAtMillis = -NEVER;

  /** Takes the sizes of the log, and of the part that a hub has or has been sent. */
  void note(long nowQueued, long sent, long nowMillis) {
    long made = Math.max(0, nowQueued - queued);
    queued = nowQueued;
    earnedRecords =
        paced ? Math.min(MAX_EARNED_RECORDS, earnedRecords + EARNED_BY_EACH_RECORD * made) : 0;
    behindSinceMillis = sent < queued ? Math.min(behindSinceMillis, nowMillis) : NEVER;
    paced =
        nowMillis - behindSinceMillis >= PACED_AFTER_MILLIS || queued - sent >= PACED_FROM_RECORDS;
  }

  /**
   * A link begins, with this many records to send, and this says whether to ask for the pace first.
   * What was made while there was none is backlog, and earns nothing.
   */
  boolean connected(long unsent, long nowMillis) {
    earnedRecords = 0;
    // Many units may be returning at once, and even their first batches could fill thin links.
    boolean waits = paced && unsent > FEW_RECORDS;
    bytesPerSecond = waits ? MIN_LEAST_BYTES_PER_SECOND : FIRST_BYTES_PER_SECOND;
    turnAtMillis = waits ? (double) (nowMillis + AWAIT_PACE_MILLIS) : turnAtMillis;
    return waits;
  }

  void setPace(long wantedBytesPerSecond, long roundTripMillis, long nowMillis) {
    long least =
        Math.clamp(
            1000 * LEAST_BYTES_FOR_A_ROUND_TRIP / Math.max(1, roundTripMillis),
            MIN_LEAST_BYTES_PER_SECOND,
            MAX_LEAST_BYTES_PER_SECOND);
    long next = Math.max(least, wantedBytesPerSecond);
    turnAtMillis = nowMillis + Math.max(0, turnAtMillis - nowMillis) * bytesPerSecond / next;
    bytesPerSecond = next;
  }

  /** How many records the next batch may have. */
  long allowedRecords(long nowMillis) {
    return paced && nowMillis < turnAtMillis() ? (long) earnedRecords : NEVER;
  }

  /** How large the next batch may be, if the window would allow that many bytes. */
  int allowedBytes(int batchBytes, long nowMillis) {
    boolean inTurn = paced && nowMillis >= turnAtMillis();
    return inTurn ? (int) Math.min(batchBytes, bytesPerSecond / 2) : batchBytes;
  }

  long turnAtMillis() {
    return (long) turnAtMillis;
  }

  /** Counts a batch, and says whether to ask the hub for the pace. */
  boolean sent(int records, int bytes, long nowMillis) {
    if (!paced) {
      return false;
    }
    if (nowMillis < turnAtMillis()) {
      earnedRecords -= records;
      return false;
    }
    turnAtMillis = Math.max(turnAtMillis, (double) nowMillis) + 1e3 * bytes / bytesPerSecond;
    boolean ask = nowMillis >= askAtMillis;
    askAtMillis = ask ? nowMillis + ASK_EVERY_MILLIS : askAtMillis;
    return ask;
  }
}
