package muster.transport.circuit;

import muster.transport.circuit.UplinkRound.Sample;

/**
 * Finds a link whose buffer is too short for a queue to stand. A burst fills it and overflows, and
 * it has drained again before the round ends. The sign is a round that loses more than is usual,
 * while most paths meet a queue.
 */
final class Overflow {
  /** A loss is unusual if it passes the usual by this much, and by more than chance explains. */
  private static final double MARGIN = 0.02;

  private static final double DEVIATIONS = 3;
  private static final double USUAL_MEMORY_SECONDS = 5;
  private static final long RECENT_MICROS = 8_000_000;

  /** On a thinner link, jitter and a moment's damage would pass for an overflow. */
  private static final int LEAST_ROUND_BYTES = 500 * Packet.USUAL_BYTES;

  private double usualLoss;
  private long atMicros = Long.MIN_VALUE / 2;

  /** The share of a round's packets that overflowed, or 0. */
  double review(Sample sample, long nowMicros) {
    double bytes =
        sample.lostBytes() + sample.deliveredPerSecond() * sample.seconds() + Packet.USUAL_BYTES;
    double excess = sample.lostBytes() / bytes - usualLoss;
    double bearable =
        MARGIN + DEVIATIONS * Math.sqrt((usualLoss + MARGIN) * Packet.USUAL_BYTES / bytes);
    usualLoss +=
        Math.min(excess, bearable) * sample.seconds() / (sample.seconds() + USUAL_MEMORY_SECONDS);
    if (!sample.burstQueued() || excess <= bearable || bytes < LEAST_ROUND_BYTES) {
      return 0;
    }
    atMicros = nowMicros;
    return excess;
  }

  boolean isRecent(long nowMicros) {
    return nowMicros - atMicros < RECENT_MICROS;
  }
}
