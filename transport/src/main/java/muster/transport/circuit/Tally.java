package muster.transport.circuit;

import java.util.concurrent.atomic.AtomicLongArray;

/** What one endpoint has done. Any thread may read it. */
public final class Tally {
  /** The first counts are of each class's bytes, by its rank. */
  static final int RESENT_BYTES = 4;

  static final int REPEATED_BYTES = 5;
  static final int BYTES_OUT = 6;
  static final int BYTES_IN = 7;
  static final int SENT = 8;
  static final int LOST = 9;
  static final int MENDED = 10;
  static final int HELD_UP = 11;
  static final int DROPPED = 12;

  private final AtomicLongArray counts = new AtomicLongArray(DROPPED + 1);

  /** An endpoint has one thread at a time, so this need not be atomic. */
  void add(int count, long amount) {
    counts.setRelease(count, counts.getPlain(count) + amount);
  }

  /** Of messages of that class, each counted once and with no headers. */
  public long bytesSent(TrafficClass trafficClass) {
    return counts.get(trafficClass.rank);
  }

  /** Of whole packets, with the headers of UDP and IPv4. */
  public long bytesSent() {
    return counts.get(BYTES_OUT);
  }

  public long bytesReceived() {
    return counts.get(BYTES_IN);
  }

  /** Pieces that were sent again, and parity. */
  public long bytesResent() {
    return counts.get(RESENT_BYTES);
  }

  /** Pieces that came although they had come before. */
  public long bytesReceivedTwice() {
    return counts.get(REPEATED_BYTES);
  }

  public long packetsSent() {
    return counts.get(SENT);
  }

  /** Of those sent. */
  public long packetsLost() {
    return counts.get(LOST);
  }

  /** Packets that did not come, and were worked out from parity. */
  public long packetsMended() {
    return counts.get(MENDED);
  }

  /** Messages for a peer that had stopped taking them. */
  public long messagesDropped() {
    return counts.get(DROPPED);
  }

  /** Packets that found the socket's buffer full. */
  public long packetsHeldUp() {
    return counts.get(HELD_UP);
  }
}
