package muster.client.datagram;

import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Consumer;

/**
 * The packets whose fate is unknown. One is lost once a later one is acknowledged without it, or
 * when nothing at all is acknowledged for too long. On a path that has reordered packets, it is
 * first given time to turn up.
 */
final class Flight {
  private static final int REMEMBERED_TIMES = 1_024;
  private static final int MAX_DOUBLINGS = 5;
  private static final int REMEMBERED_LOSSES = 8;

  private record Sent(long number, long atMillis, int bytes, List<Piece> pieces) {}

  private final Window window;
  private final Consumer<List<Piece>> lost;
  private final ArrayDeque<Sent> flying = new ArrayDeque<>();
  private final long[] sentAtMillis = new long[REMEMBERED_TIMES];
  private final ArrayDeque<Long> givenUp = new ArrayDeque<>();
  private long lastNumber;
  private long newestAcked;
  private int bytes;
  private double roundTripMillis = -1;

  /** The time that the last packet took on its way out, plus the difference between the clocks. */
  private long outwardMillis;

  private double spreadMillis;
  private double reorderMillis;
  private int timeouts;
  private long timedOutAtMillis = Long.MIN_VALUE;

  Flight(Window window, Consumer<List<Piece>> lost) {
    this.window = window;
    this.lost = lost;
  }

  int bytes() {
    return bytes;
  }

  long lastNumber() {
    return lastNumber;
  }

  /** How many there have been since the last acknowledgment. */
  int timeouts() {
    return timeouts;
  }

  /** Numbers a packet, and watches over these of its pieces. */
  long add(List<Piece> pieces, int packetBytes, long nowMillis) {
    sentAtMillis[(int) (++lastNumber % REMEMBERED_TIMES)] = nowMillis;
    if (!pieces.isEmpty()) {
      flying.add(new Sent(lastNumber, nowMillis, packetBytes, pieces));
      bytes += packetBytes;
      window.flying(bytes);
    }
    return lastNumber;
  }

  /** Returns the round trip that this shows, or -1 if it shows none. */
  long acknowledged(Ack ack, long nowMillis) {
    if (givenUp.removeIf(ack::covers)) {
      reorderMillis = Math.min(roundTripMillis / 2, 2 * reorderMillis + 4);
    }
    for (var each = flying.iterator(); each.hasNext(); ) {
      Sent sent = each.next();
      if (sent.number() > ack.newest()) {
        break;
      }
      if (ack.covers(sent.number())) {
        each.remove();
        settle(sent, false);
      } else if (sent.number() > newestAcked && !ack.tellsOf(sent.number())) {
        // Its acknowledgments were lost, which is no fault of the way out.
        each.remove();
        settle(sent, false);
        lost.accept(sent.pieces());
      }
    }
    if (ack.newest() <= newestAcked) {
      return -1;
    }
    newestAcked = ack.newest();
    timeouts = 0;
    return measure(ack, nowMillis);
  }

  long dueAtMillis() {
    Sent oldest = flying.peekFirst();
    if (oldest == null) {
      return Long.MAX_VALUE;
    }
    if (oldest.number() < newestAcked) {
      return oldest.atMillis() + (reorderMillis < 1 ? 0 : (long) (roundTripMillis + reorderMillis));
    }
    long usual = (long) (Math.max(0, roundTripMillis) + 10 + 4 * spreadMillis);
    long patience = (usual + Arrivals.ACK_DELAY_MILLIS) << Math.min(timeouts, MAX_DOUBLINGS);
    return Math.max(oldest.atMillis(), timedOutAtMillis) + patience;
  }

  /**
   * Gives up on the packets that are due, and says whether that was for silence. Silence condemns
   * the oldest alone, since the other end may only have paused.
   */
  boolean expire(long nowMillis) {
    while (nowMillis >= dueAtMillis()) {
      Sent oldest = flying.removeFirst();
      settle(oldest, true);
      if (oldest.number() > newestAcked) {
        timeouts++;
        timedOutAtMillis = nowMillis;
        return true;
      }
      reorderMillis *= 0.98;
      givenUp.add(oldest.number());
      if (givenUp.size() > REMEMBERED_LOSSES) {
        givenUp.removeFirst();
      }
    }
    return false;
  }

  private long measure(Ack ack, long nowMillis) {
    if (ack.heldMillis() == Ack.MAX_HELD_MILLIS || lastNumber - ack.newest() >= REMEMBERED_TIMES) {
      return -1;
    }
    long sentAt = sentAtMillis[(int) (ack.newest() % REMEMBERED_TIMES)];
    // Only the low bits are known, and it cannot have moved far since the last.
    outwardMillis += (short) (ack.cameAtMillis() - sentAt - outwardMillis);
    long sample = Math.max(0, nowMillis - sentAt - ack.heldMillis());
    if (roundTripMillis < 0) {
      roundTripMillis = (double) sample;
    }
    spreadMillis += (Math.abs(sample - roundTripMillis) - spreadMillis) / 4;
    roundTripMillis += (sample - roundTripMillis) / 8;
    window.measured(outwardMillis, sample, nowMillis);
    return sample;
  }

  private void settle(Sent sent, boolean isLost) {
    bytes -= sent.bytes();
    window.settled(sent.bytes(), isLost);
    if (isLost) {
      lost.accept(sent.pieces());
    }
  }
}
