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

  /** A damaged link loses up to a tenth for good, and up to half for moments. */
  private static final double HEAVY_LOSS = 0.25;

  private static final double LOSS_MEMORY_MICROS = 1_000_000;

  private int bytes = BURST_BYTES;
  private long roundSinceMicros;
  private long roundArrivedBytes;
  private long roundLostBytes;
  private double loss;

  CongestionWindow(long nowMicros) {
    this.roundSinceMicros = nowMicros;
  }

  int bytes() {
    return bytes;
  }

  boolean isLossHeavy() {
    return loss > HEAVY_LOSS;
  }

  void arrived(int packetBytes) {
    roundArrivedBytes += packetBytes;
    if (!isLossHeavy() && 2 * roundArrivedBytes > bytes) {
      bytes = (int) Math.min(MAX_BYTES, 2 * roundArrivedBytes);
    }
  }

  void lost(int packetBytes) {
    roundLostBytes += packetBytes;
  }

  /**
   * @param emptyRoundTripMicros the round trip less the queue on the way out
   */
  void review(long emptyRoundTripMicros, long nowMicros) {
    long roundMicros = emptyRoundTripMicros + SLACK_MICROS;
    long elapsedMicros = nowMicros - roundSinceMicros;
    if (elapsedMicros < roundMicros || roundArrivedBytes + roundLostBytes == 0) {
      return;
    }
    double lostShare = (double) roundLostBytes / (roundArrivedBytes + roundLostBytes);
    loss += (lostShare - loss) * roundMicros / (roundMicros + LOSS_MEMORY_MICROS);
    double bytesPerMicro = (double) roundArrivedBytes / elapsedMicros;
    long next =
        isLossHeavy() && lostShare > HEAVY_LOSS
            ? Math.min(bytes, (long) (bytesPerMicro * emptyRoundTripMicros))
            : Math.max(
                (long) (2 * bytesPerMicro * roundMicros),
                Math.max(Math.min(BURST_BYTES, 2 * bytes), bytes - bytes / 8));
    bytes = Math.clamp(next, MIN_BYTES, MAX_BYTES);
    roundSinceMicros = nowMicros;
    roundArrivedBytes = 0;
    roundLostBytes = 0;
  }
}
