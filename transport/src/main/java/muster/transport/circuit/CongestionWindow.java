package muster.transport.circuit;

/**
 * How many bytes one path may have in flight, for a bottleneck beyond this node's uplink. It is
 * twice what the path has been delivering in a round trip, as in BBR, so that random loss costs
 * nothing. A path that overflows is <i>crowded</i> for a while: its window has no such margin, goes
 * by the queue, and is spread over the round trip, since a thin link has no room for a burst.
 */
final class CongestionWindow {
  private static final int MIN_BYTES = 2 * Packet.USUAL_BYTES;

  /** A burst of bundles leaves at once, however quiet the path has been. The pacer spreads it. */
  private static final int BURST_BYTES = 96 << 10;

  private static final int MAX_BYTES = 4 << 20;

  /** Added to the round trip, for delayed acknowledgments and pauses at either end. */
  private static final long SLACK_MICROS = 100_000;

  /**
   * A path overflows if it has such a queue, and loses more than a damaged link does. Delay alone
   * may be a longer way round.
   */
  private static final int FULL_QUEUE_MILLIS = 150;

  private static final double FULL_LOSS = 0.12;

  /** Or if it goes on losing this much. A damaged link loses up to half, but only for moments. */
  private static final double HEAVY_LOSS = 0.25;

  private static final double LOSS_MEMORY_MICROS = 1_000_000;

  /** A cut leaves no more in flight than fills the path and a queue of this length. */
  private static final long KEPT_QUEUE_MICROS = 400_000;

  /**
   * For so long the window goes by the queue alone, or many senders would overflow the link again
   * as soon as its loss had ended.
   */
  private static final long CROWDED_MICROS = 20_000_000;

  private static final int SHORT_QUEUE_MILLIS = 100;

  /** In windows for each round trip, and what a node that works in rounds may make up. */
  private static final double PACE = 1.5;

  private static final long LATE_MICROS = 10_000;

  /** With no queue for so long, the other senders have finished. */
  private static final long EMPTY_MICROS = 1_000_000;

  /**
   * A link may hold less than its senders' least windows. Catching up then gives way, by a gap
   * between its packets that doubles with each round of loss.
   */
  private static final long MAX_BULK_GAP_MICROS = 2_000_000;

  /**
   * What a round with no loss leaves of that gap, while the path has a queue and once it has not.
   */
  private static final double QUEUED_GAP_KEPT = 0.9;

  private static final double CLEAR_GAP_KEPT = 0.5;

  private static final long NEVER = Long.MIN_VALUE / 2;

  private int bytes = BURST_BYTES;
  private long roundSinceMicros;
  private long roundArrivedBytes;
  private long roundLostBytes;
  private int leastQueueMillis = Integer.MAX_VALUE;
  private long fullAtMicros = NEVER;
  private long queuedAtMicros = NEVER;
  private boolean crowded;
  private double loss;
  private long spreadMicros;
  private long pacedUntilMicros = NEVER;
  private long bulkGapMicros;
  private long bulkSentAtMicros = NEVER;

  CongestionWindow(long nowMicros) {
    this.roundSinceMicros = nowMicros;
  }

  int bytes() {
    return bytes;
  }

  boolean isCrowded() {
    return crowded;
  }

  boolean isLossHeavy() {
    return loss > HEAVY_LOSS;
  }

  /** When the next packet of records may leave. */
  long pacedUntilMicros() {
    return pacedUntilMicros;
  }

  /** Control may be one packet ahead of that. */
  long controlPacedUntilMicros() {
    return pacedUntilMicros - Packet.USUAL_BYTES * spreadMicros / bytes;
  }

  long bulkPacedUntilMicros() {
    return bulkSentAtMicros + bulkGapMicros;
  }

  /** When the pace next lets anything leave that it holds now. */
  long unpacedAtMicros(long nowMicros) {
    if (nowMicros < pacedUntilMicros) {
      return nowMicros < controlPacedUntilMicros() ? controlPacedUntilMicros() : pacedUntilMicros;
    }
    return nowMicros < bulkPacedUntilMicros() ? bulkPacedUntilMicros() : Long.MAX_VALUE;
  }

  void sent(int packetBytes, boolean catchingUp, long nowMicros) {
    bulkSentAtMicros = catchingUp ? nowMicros : bulkSentAtMicros;
    if (spreadMicros > 0) {
      pacedUntilMicros =
          Math.max(pacedUntilMicros, nowMicros - LATE_MICROS) + packetBytes * spreadMicros / bytes;
    }
  }

  void arrived(int packetBytes) {
    roundArrivedBytes += packetBytes;
    if (!crowded && !isLossHeavy() && 2 * roundArrivedBytes > bytes) {
      bytes = (int) Math.min(MAX_BYTES, 2 * roundArrivedBytes);
    }
  }

  void lost(int packetBytes) {
    roundLostBytes += packetBytes;
  }

  /**
   * @param queueMillis the part of the round trip that was spent in queues on the way out
   * @param uplinkFull whether the queue is in this node's own link, which the pacer will drain
   */
  void review(long roundTripMicros, int queueMillis, boolean uplinkFull, long nowMicros) {
    leastQueueMillis = Math.min(leastQueueMillis, queueMillis);
    long emptyMicros = Math.max(0, roundTripMicros - 1000L * queueMillis);
    long roundMicros = emptyMicros + SLACK_MICROS;
    long elapsedMicros = nowMicros - roundSinceMicros;
    long settledBytes = roundArrivedBytes + roundLostBytes;
    if (elapsedMicros < roundMicros || settledBytes == 0) {
      return;
    }
    double lostShare = (double) roundLostBytes / settledBytes;
    loss += (lostShare - loss) * roundMicros / (roundMicros + LOSS_MEMORY_MICROS);
    double bytesPerMicro = (double) roundArrivedBytes / elapsedMicros;
    boolean heavy = isLossHeavy() && lostShare > HEAVY_LOSS;
    boolean full =
        queueMillis > FULL_QUEUE_MILLIS
            && roundLostBytes > FULL_LOSS * settledBytes + Packet.USUAL_BYTES;
    fullAtMicros = uplinkFull ? NEVER : full || heavy ? nowMicros : fullAtMicros;
    crowded = nowMicros - fullAtMicros < CROWDED_MICROS;
    queuedAtMicros = leastQueueMillis > SHORT_QUEUE_MILLIS / 4 || full ? nowMicros : queuedAtMicros;
    double next;
    if (heavy) {
      next = Math.min(bytes, bytesPerMicro * emptyMicros);
    } else if (full) {
      next = Math.min(bytes * 0.875, bytesPerMicro * (emptyMicros + KEPT_QUEUE_MICROS));
    } else if (!crowded) {
      next =
          Math.max(
              2 * bytesPerMicro * roundMicros,
              Math.max(Math.min(BURST_BYTES, bytes * 1.5), bytes * 0.875));
    } else if (leastQueueMillis > SHORT_QUEUE_MILLIS) {
      next = leastQueueMillis > FULL_QUEUE_MILLIS ? bytes * 0.875 : bytes;
    } else {
      next = bytes * (nowMicros - queuedAtMicros > EMPTY_MICROS ? 1.5 : 1.125);
    }
    spaceBulk(roundLostBytes > 0 && queueMillis > FULL_QUEUE_MILLIS, roundTripMicros);
    bytes = Math.clamp((long) next, MIN_BYTES, MAX_BYTES);
    spreadMicros = crowded ? (long) (roundTripMicros / PACE) : 0;
    leastQueueMillis = Integer.MAX_VALUE;
    roundSinceMicros = nowMicros;
    roundArrivedBytes = 0;
    roundLostBytes = 0;
  }

  private void spaceBulk(boolean overflows, long roundTripMicros) {
    double kept = leastQueueMillis > SHORT_QUEUE_MILLIS ? QUEUED_GAP_KEPT : CLEAR_GAP_KEPT;
    bulkGapMicros =
        overflows && bytes == MIN_BYTES
            ? Math.max(roundTripMicros, Math.min(MAX_BULK_GAP_MICROS, 2 * bulkGapMicros))
            : (long) (bulkGapMicros * kept);
  }
}
