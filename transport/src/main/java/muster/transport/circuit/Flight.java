package muster.transport.circuit;

import java.util.ArrayDeque;
import java.util.List;
import java.util.function.BiConsumer;

/**
 * The packets whose fate is unknown (RFC 9002, section 6). One is lost once a later one is
 * acknowledged without it. On a path that has reordered packets, it first gets time to turn up.
 */
final class Flight {
  /** Silence doubles the probe timeout, up to this many times. */
  private static final int MAX_DOUBLINGS = 3;

  private static final int REMEMBERED_LOSSES = 8;
  private static final long REORDER_STEP_MICROS = 4_000;

  record Sent(long number, long atMicros, int bytes, List<Piece> pieces) {}

  /** What became of a packet. */
  enum Fate {
    ARRIVED,
    LOST,
    /** Nothing is known of it, and it is to be sent again in case. */
    UNKNOWN
  }

  private final RttEstimator rtt;
  private final LossRate loss;
  private final BiConsumer<Sent, Fate> settled;
  private final ArrayDeque<Sent> flying = new ArrayDeque<>(0);
  private final ArrayDeque<Long> givenUp = new ArrayDeque<>(0);
  private long newestAcked;
  private int mends;
  private int bytes;
  private long reorderMicros;
  private int timeouts;
  private long timedOutAtMicros = Long.MIN_VALUE;

  Flight(RttEstimator rtt, LossRate loss, BiConsumer<Sent, Fate> settled) {
    this.rtt = rtt;
    this.loss = loss;
    this.settled = settled;
  }

  int bytes() {
    return bytes;
  }

  /** How many probe timeouts there have been since the last acknowledgment. */
  int timeouts() {
    return timeouts;
  }

  void add(Sent sent) {
    flying.add(sent);
    loss.sent();
    bytes += sent.bytes();
  }

  /** Says whether it tells of a later packet than any before. */
  boolean acknowledged(Ack ack) {
    int mended = ack.newest() > newestAcked ? ack.mendsSince(mends) : 0;
    mends += mended;
    boolean turnedUp = !givenUp.isEmpty() && givenUp.removeIf(ack::covers);
    loss.lost(mended - (turnedUp ? 1 : 0));
    if (turnedUp && mended == 0) {
      reorderMicros = Math.min(rtt.smoothedMicros() / 2, 2 * reorderMicros + REORDER_STEP_MICROS);
    }
    for (var each = flying.iterator(); each.hasNext(); ) {
      Sent sent = each.next();
      if (sent.number() > ack.newest()) {
        break;
      }
      if (ack.covers(sent.number())) {
        each.remove();
        settle(sent, Fate.ARRIVED);
      } else if (sent.number() > newestAcked && !ack.tellsOf(sent.number())) {
        each.remove();
        settle(sent, Fate.UNKNOWN);
      }
    }
    if (ack.newest() <= newestAcked) {
      return false;
    }
    newestAcked = ack.newest();
    timeouts = 0;
    return true;
  }

  long dueAtMicros() {
    Sent oldest = flying.peekFirst();
    if (oldest == null) {
      return Long.MAX_VALUE;
    }
    if (oldest.number() < newestAcked) {
      boolean reorders = reorderMicros >= REORDER_STEP_MICROS / 4;
      return oldest.atMicros() + (reorders ? rtt.smoothedMicros() + reorderMicros : 0);
    }
    return Math.max(oldest.atMicros(), timedOutAtMicros)
        + (rtt.probeTimeoutMicros() << Math.min(timeouts, MAX_DOUBLINGS));
  }

  /**
   * Gives up on the packets that are due, and says whether that was for silence. Silence condemns
   * the oldest alone, since the other end may only have paused.
   */
  boolean expire(long nowMicros) {
    while (nowMicros >= dueAtMicros()) {
      Sent oldest = flying.removeFirst();
      if (oldest.number() > newestAcked) {
        timeouts++;
        timedOutAtMicros = nowMicros;
        settle(oldest, Fate.UNKNOWN);
        return true;
      }
      settle(oldest, Fate.LOST);
      loss.lost(1);
      reorderMicros -= reorderMicros / 32;
      givenUp.add(oldest.number());
      if (givenUp.size() > REMEMBERED_LOSSES) {
        givenUp.removeFirst();
      }
    }
    return false;
  }

  private void settle(Sent sent, Fate fate) {
    bytes -= sent.bytes();
    settled.accept(sent, fate);
  }
}
