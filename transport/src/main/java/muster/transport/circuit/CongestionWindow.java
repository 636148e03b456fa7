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

  /** The share of the way to that queue that a crowded path goes in a round, as in FAST TCP. */
  private static final double GAIN = 0.7;

  private static final long NEVER = Long.MIN_VALUE / 2;

  /** A damaged link loses up to a tenth for good, and up to half for moments. */
  private static final double HEAVY_LOSS = 0.25;

  private static final long EMPTY_MICROS = 1_000_000;

  private static final double LOSS_MEMORY_MICROS = 1_000_000;

  private int bytes = BURST_BYTES;
  private long roundSinceMicros;
  private long roundArrivedBytes;
  private long roundLostBytes;
  private int leastQueueMillis = Integer.MAX_VALUE;
  private long fullAtMicros = NEVER;
  private long queuedAtMicros;
  private int downlinkMillis;
  private int mostFlyingBytes;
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

  boolean isLossHeavy() {
    return loss > HEAVY_LOSS;
  }

  void arrived(int packetBytes) {
    roundArrivedBytes += packetBytes;
    if (!crowded && !isLossHeavy() && 2 * roundArrivedBytes > bytes) {
      bytes = (int) Math.min(MAX_BYTES, 2 * roundArrivedBytes);
    }
  }

  void sent(int flyingBytes) {
    mostFlyingBytes = Math.max(mostFlyingBytes, flyingBytes);
  }

  /** The other hub has said how long the queue on its downlink is. */
  void followDownlink(int queueMillis) {
    downlinkMillis = queueMillis;
  }

  void lost(int packetBytes) {
    roundLostBytes += packetBytes;
  }

  /**
   * @param emptyRoundTripMicros the round trip less the queue on the way out
   * @param uplinkFull whether the queue is in this node's own link, which the pacer will drain
   */
  void review(long emptyRoundTripMicros, int queueMillis, boolean uplinkFull, long nowMicros) {
    leastQueueMillis = Math.min(leastQueueMillis, queueMillis);
    long roundMicros = emptyRoundTripMicros + SLACK_MICROS;
    long elapsedMicros = nowMicros - roundSinceMicros;
    if (elapsedMicros < roundMicros || roundArrivedBytes + roundLostBytes == 0) {
      return;
    }
    double lostShare = (double) roundLostBytes / (roundArrivedBytes + roundLostBytes);
    loss += (lostShare - loss) * roundMicros / (roundMicros + LOSS_MEMORY_MICROS);
    double bytesPerMicro = (double) roundArrivedBytes / elapsedMicros;
    boolean reported = Math.min(leastQueueMillis, downlinkMillis) > SHORT_QUEUE_MILLIS;
    boolean full = reported || (leastQueueMillis > FULL_QUEUE_MILLIS && loss > FULL_LOSS);
    fullAtMicros = uplinkFull && !reported ? NEVER : full ? nowMicros : fullAtMicros;
    crowded = full || nowMicros - fullAtMicros < CROWDED_MICROS;
    queuedAtMicros =
        leastQueueMillis > SHORT_QUEUE_MILLIS / 4 || loss > FULL_LOSS ? nowMicros : queuedAtMicros;
    long next;
    if (isLossHeavy() && lostShare > HEAVY_LOSS) {
      next = Math.min(bytes, (long) (bytesPerMicro * emptyRoundTripMicros));
    } else if (crowded && nowMicros - queuedAtMicros > EMPTY_MICROS) {
      // With no queue for a while, the other senders have finished.
      fullAtMicros = NEVER;
      next = Math.max(bytes, 2L * mostFlyingBytes);
    } else if (crowded) {
      double wayMillis = Math.max(SHORT_QUEUE_MILLIS, emptyRoundTripMicros / 1000.0) + leastQueueMillis;
      double growth = GAIN * (SHORT_QUEUE_MILLIS - leastQueueMillis) / wayMillis;
      next = (long) (Math.min(bytes, mostFlyingBytes) * (1 + growth)) + Packet.USUAL_BYTES / 2;
      next = growth < 0 ? next : Math.max(next, bytes);
    } else {
      next =
          Math.max(
              (long) (2 * bytesPerMicro * roundMicros),
              Math.max(Math.min(BURST_BYTES, bytes + bytes / 2), bytes - bytes / 8));
    }
    leastQueueMillis = Integer.MAX_VALUE;
    bytes = Math.clamp(next, MIN_BYTES, MAX_BYTES);
    roundSinceMicros = nowMicros;
    roundArrivedBytes = 0;
    roundLostBytes = 0;
    mostFlyingBytes = 0;
  }
}
