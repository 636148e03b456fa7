package muster.transport.circuit;

import org.jspecify.annotations.Nullable;

/**
 * The packets whose fate is unknown (RFC 9002, section 6). One is lost once a later one is
 * acknowledged without it. On a path that has reordered packets, it first gets time to turn up.
 */
final class Flight {
  /** Silence doubles the probe timeout, up to this many times. */
  private static final int MAX_DOUBLINGS = 3;

  private static final long REORDER_STEP_MICROS = 4_000;

  /** What became of a packet. */
  enum Fate {
    ARRIVED,
    LOST,
    /** Nothing is known of it, and it is to be sent again in case. */
    UNKNOWN
  }

  /** Is told the fate of each packet, once. */
  interface Listener {
    void settled(Fate fate, int bytes, long sentAtMicros, @Nullable Piece pieces);
  }

  private final RttEstimator rtt;
  private final LossRate loss;
  private final Listener listener;
  private final SentPackets flying = new SentPackets();
  private long newestAcked;

  /** Bit {@code i} is set if packet {@code newestAcked - i} was taken for lost. */
  private long givenUp;

  private int mends;
  private int bytes;
  private long reorderMicros;
  private int timeouts;
  private long timedOutAtMicros = Long.MIN_VALUE;

  Flight(RttEstimator rtt, LossRate loss, Listener listener) {
    this.rtt = rtt;
    this.loss = loss;
    this.listener = listener;
  }

  int bytes() {
    return bytes;
  }

  /** How many probe timeouts there have been since the last acknowledgment. */
  int timeouts() {
    return timeouts;
  }

  void add(long number, int packetBytes, @Nullable Piece pieces, long nowMicros) {
    flying.add(number, nowMicros, packetBytes, pieces);
    loss.sent();
    bytes += packetBytes;
  }

  /** Says whether it tells of a later packet than any before. */
  boolean acknowledged(Ack ack) {
    long ahead = ack.newest() - newestAcked;
    if (ahead >= 0) {
      givenUp = ahead < Long.SIZE ? givenUp << ahead : 0;
      reviewLosses(ack.gaps(), ahead > 0 ? ack.mendsSince(mends) : 0);
    }
    for (int at = flying.first(); at != flying.end(); at = flying.next(at)) {
      long number = flying.number(at);
      if (number > ack.newest()) {
        break;
      }
      if (ack.covers(number)) {
        settle(at, Fate.ARRIVED);
      } else if (number > newestAcked && !ack.tellsOf(number)) {
        settle(at, Fate.UNKNOWN);
      }
    }
    if (ahead <= 0) {
      return false;
    }
    newestAcked = ack.newest();
    timeouts = 0;
    return true;
  }

  long dueAtMicros() {
    if (flying.isEmpty()) {
      return Long.MAX_VALUE;
    }
    long oldestAtMicros = flying.atMicros(flying.first());
    if (flying.number(flying.first()) < newestAcked) {
      boolean reorders = reorderMicros >= REORDER_STEP_MICROS / 4;
      return oldestAtMicros + (reorders ? rtt.smoothedMicros() + reorderMicros : 0);
    }
    return Math.max(oldestAtMicros, timedOutAtMicros) + timeoutMicros();
  }

  long timeoutMicros() {
    return rtt.probeTimeoutMicros() << Math.min(timeouts, MAX_DOUBLINGS);
  }

  /**
   * Gives up on the packets that are due, and says whether that was for silence. Silence condemns
   * the oldest alone, since the other end may only have paused.
   */
  boolean expire(long nowMicros) {
    while (nowMicros >= dueAtMicros()) {
      long behind = newestAcked - flying.number(flying.first());
      if (behind < 0) {
        timeouts++;
        timedOutAtMicros = nowMicros;
        settle(flying.first(), Fate.UNKNOWN);
        return true;
      }
      settle(flying.first(), Fate.LOST);
      loss.lost(1);
      reorderMicros -= reorderMicros / 32;
      givenUp |= behind < Long.SIZE ? 1L << behind : 0;
    }
    return false;
  }

  /** A packet that turns up after all was mended late, or else the path reorders. */
  private void reviewLosses(long gaps, int mended) {
    int turnedUp = Long.bitCount(givenUp & ~gaps);
    givenUp &= gaps;
    mends += mended;
    if (turnedUp != mended) {
      loss.lost(mended - turnedUp);
    }
    if (turnedUp > mended) {
      reorderMicros = Math.min(rtt.smoothedMicros() / 2, 2 * reorderMicros + REORDER_STEP_MICROS);
    }
  }

  private void settle(int at, Fate fate) {
    int packetBytes = flying.bytes(at);
    long sentAtMicros = flying.atMicros(at);
    bytes -= packetBytes;
    listener.settled(fate, packetBytes, sentAtMicros, flying.remove(at));
  }
}
