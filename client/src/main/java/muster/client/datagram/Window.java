package muster.client.datagram;

import muster.protocol.link.Delay;

/**
 * How many bytes may be in flight. It shrinks when the link shows a standing queue or heavy loss.
 * Light loss is taken for damage, and a quiet spell costs nothing, so that a burst leaves at once.
 * Only a queue on the way out counts, since sending less would not shorten one on the way back.
 */
final class Window {
  static final int MIN_BYTES = 4 * Packet.MAX_BYTES;

  /** The largest relayed bundle leaves at once with its parity. */
  private static final int FIRST_BYTES = 40 << 10;

  private static final int MAX_BYTES = 1 << 20;
  private static final double SHRINK = 0.7;
  private static final double GROW = 1.3;
  private static final double HEAVY_LOSS = 0.2;
  private static final int PACKETS_TO_JUDGE_LOSS = 40;

  /** More than the time-outs that a longer path causes. */
  private static final int LOSSES_TO_SUSPECT = 4;

  /** Longer than a collector's pause at either end, which would pass for a queue. */
  private static final long MIN_ROUND_MILLIS = 250;

  private static final long BASE_MEMORY_MILLIS = 5_000;

  private int bytes = FIRST_BYTES;
  private boolean opening = true;
  private boolean congested;

  private int uncutBytes = FIRST_BYTES;
  private Delay outward = new Delay(BASE_MEMORY_MILLIS);

  private long roundSinceMillis;
  private long roundLeastMillis = Long.MAX_VALUE;
  private long roundTripAtLeastMillis;
  private int roundSamples;
  private int roundPeakBytes;
  private long roundArrivedBytes;
  private int packets;
  private int lostPackets;

  int bytes() {
    return bytes;
  }

  boolean isCongested() {
    return congested;
  }

  void flying(int flyingBytes) {
    roundPeakBytes = Math.max(roundPeakBytes, flyingBytes);
  }

  void settled(int packetBytes, boolean lost) {
    if (opening && !lost && isWellUsed()) {
      bytes = Math.min(MAX_BYTES, bytes + packetBytes);
    }
    roundArrivedBytes += lost ? 0 : packetBytes;
    packets++;
    lostPackets += lost ? 1 : 0;
    if (lostPackets >= LOSSES_TO_SUSPECT && isLossHeavy()) {
      // A queue that overflows is level too.
      outward.excuse();
    }
  }

  /** The link may have changed since the delays so far. */
  void forgetBase() {
    outward = new Delay(BASE_MEMORY_MILLIS);
  }

  /** The two clocks may add any constant to {@code outwardMillis}. */
  void measured(long outwardMillis, long roundTripMillis, long nowMillis) {
    outward.sample(outwardMillis, nowMillis);
    if (outward.seemsLonger()) {
      outward.startAfresh();
      // The cuts were for no queue, and a longer path holds more.
      bytes = Math.max(bytes, uncutBytes);
      opening = true;
      congested = false;
    }
    if (roundSamples++ == 0) {
      roundSinceMillis = nowMillis;
    }
    if (outwardMillis < roundLeastMillis) {
      roundLeastMillis = outwardMillis;
      roundTripAtLeastMillis = roundTripMillis;
    }
    if (nowMillis - roundSinceMillis >= Math.max(MIN_ROUND_MILLIS, roundTripMillis)) {
      endRound();
    }
  }

  /** It keeps room for bursts of twice the largest lately. */
  private boolean isWellUsed() {
    return 2 * roundPeakBytes >= bytes;
  }

  private boolean isLossHeavy() {
    return lostPackets > HEAVY_LOSS * packets;
  }

  private void endRound() {
    long queueMillis = roundLeastMillis - outward.leastMillis();
    boolean judged = packets >= PACKETS_TO_JUDGE_LOSS;
    // Catch-up gives way at a shorter queue than this, and so before live traffic does.
    congested =
        queueMillis > 30 + (roundTripAtLeastMillis - queueMillis) / 4 || (judged && isLossHeavy());
    if (congested) {
      opening = false;
      // A round is no shorter than a round trip, so more than arrived in it would only be lost.
      long borne = Math.min(roundArrivedBytes, Math.min(bytes, roundPeakBytes));
      bytes = Math.max(MIN_BYTES, (int) (SHRINK * borne));
    } else if (isWellUsed()) {
      bytes = Math.min(MAX_BYTES, (int) (GROW * bytes));
    }
    uncutBytes = congested ? uncutBytes : bytes;
    if (judged) {
      packets = 0;
      lostPackets = 0;
    }
    roundSamples = 0;
    roundLeastMillis = Long.MAX_VALUE;
    roundPeakBytes = 0;
    roundArrivedBytes = 0;
  }
}
