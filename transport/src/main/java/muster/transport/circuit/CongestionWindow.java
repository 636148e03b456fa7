package muster.transport.circuit;

/**
 * How many bytes one path may have in flight, for a bottleneck beyond this node's uplink. It is
 * twice what the path has been delivering in a round trip, as in BBR, so that random loss costs
 * nothing. Loss that is heavy and lasts is taken for a full link, and leaves no such margin.
 */
final class CongestionWindow {
  private static final int MIN_BYTES = 4 * Packet.USUAL_BYTES;

  /** A burst of bundles leaves at once, however quiet the path has been. The pacer spreads it. */
  private static final int BURST_BYTES = 96 << 10;

  private static final int MAX_BYTES = 4 << 20;

  /** Added to the round trip, for delayed acknowledgments and pauses at either end. */
  private static final long SLACK_MICROS = 100_000;

  /**
   * A path is also full if its queue stays longer than this, and it loses more than a damaged link
   * does. Delay alone may be a longer way round.
   */
  private static final int FULL_QUEUE_MILLIS = 150;

  private static final double FULL_LOSS = 0.12;

  /**
   * For so long after that the window goes by the queue alone, or many senders would overflow the
   * link again as soon as its loss had ended.
   */
  private static final long CROWDED_MICROS = 20_000_000;

  private static final int SHORT_QUEUE_MILLIS = 100;

  private static final long NEVER = Long.MIN_VALUE / 2;

  /** A damaged link loses up to a tenth for good, and up to half for moments. */
  private static final double HEAVY_LOSS = 0.25;

  /**
   * Heavy loss at a downlink that has such a queue, and brings less than the least window, is no
   * damage. It counts at once, up to that share, and halves the least window, since all hubs and
   * units share that link.
   */
  private static final int OVERFLOWING_QUEUE_MILLIS = 80;

  private static final double OVERFLOWING_LOSS = 0.4;

  private static final long EMPTY_MICROS = 1_000_000;

  private static final double LOSS_MEMORY_MICROS = 1_000_000;

  private int bytes = BURST_BYTES;
  private long roundSinceMicros;
  private long roundArrivedBytes;
  private long roundLostBytes;
  private int leastQueueMillis = Integer.MAX_VALUE;
  private long fullAtMicros = NEVER;
  private long queuedAtMicros;
  private boolean crowded;
  private double loss;

  CongestionWindow(long nowMicros) {
    this.roundSinceMicros = nowMicros;
    this.queuedAtMicros = nowMicros;
  }

  int bytes() {
    return bytes;
  }

  boolean isCrowded() {
    return crowded;
  }

  /** Whether even the least window is too much, so that what can wait goes a packet at a time. */
  boolean isOverrun() {
    return crowded && bytes == MIN_BYTES;
  }

  boolean isLossHeavy() {
    return loss > HEAVY_LOSS;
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
   * @param emptyRoundTripMicros the round trip less the queue on the way out
   * @param uplinkFull whether the queue is in this node's own link, which the pacer will drain
   * @param downlinkMillis the queue that the other end is known to have on its downlink
   */
  void review(
      long emptyRoundTripMicros,
      int queueMillis,
      boolean uplinkFull,
      int downlinkMillis,
      long nowMicros) {
    leastQueueMillis = Math.min(leastQueueMillis, queueMillis);
    long roundMicros = emptyRoundTripMicros + SLACK_MICROS;
    long elapsedMicros = nowMicros - roundSinceMicros;
    if (elapsedMicros < roundMicros || roundArrivedBytes + roundLostBytes == 0) {
      return;
    }
    double lostShare = (double) roundLostBytes / (roundArrivedBytes + roundLostBytes);
    loss += (lostShare - loss) * roundMicros / (roundMicros + LOSS_MEMORY_MICROS);
    double bytesPerMicro = (double) roundArrivedBytes / elapsedMicros;
    boolean full = leastQueueMillis > FULL_QUEUE_MILLIS && loss > FULL_LOSS;
    fullAtMicros = uplinkFull ? NEVER : full ? nowMicros : fullAtMicros;
    crowded = full || nowMicros - fullAtMicros < CROWDED_MICROS;
    queuedAtMicros =
        leastQueueMillis > SHORT_QUEUE_MILLIS / 4 || loss > FULL_LOSS ? nowMicros : queuedAtMicros;
    boolean tooThin =
        downlinkMillis > OVERFLOWING_QUEUE_MILLIS && bytesPerMicro * roundMicros < MIN_BYTES;
    boolean overflows = tooThin && lostShare > HEAVY_LOSS;
    loss = overflows ? Math.max(loss, Math.min(lostShare, OVERFLOWING_LOSS)) : loss;
    long next;
    if (isLossHeavy() && lostShare > HEAVY_LOSS) {
      next = Math.min(bytes, (long) (bytesPerMicro * emptyRoundTripMicros));
    } else if (crowded && leastQueueMillis > FULL_QUEUE_MILLIS) {
      next = (long) bytes - bytes / 8;
    } else if (crowded) {
      // With no queue for a while, the other senders have finished.
      int growth =
          nowMicros - queuedAtMicros > EMPTY_MICROS && roundArrivedBytes > bytes / 2
              ? bytes / 2
              : bytes / 8;
      next = leastQueueMillis > SHORT_QUEUE_MILLIS ? bytes : (long) bytes + growth;
    } else {
      next =
          Math.max(
              (long) (2 * bytesPerMicro * roundMicros),
              Math.max(Math.min(BURST_BYTES, bytes + bytes / 2), bytes - bytes / 8));
    }
    leastQueueMillis = Integer.MAX_VALUE;
    bytes = Math.clamp(next, isLossHeavy() && tooThin ? MIN_BYTES / 2 : MIN_BYTES, MAX_BYTES);
    roundSinceMicros = nowMicros;
    roundArrivedBytes = 0;
    roundLostBytes = 0;
  }
}
