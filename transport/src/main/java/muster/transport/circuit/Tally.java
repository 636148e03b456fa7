package muster.transport.circuit;

import java.util.List;
import java.util.concurrent.atomic.LongAdder;

/** What an endpoint has done. Any thread may read it. */
public final class Tally {
  private final List<LongAdder> bytesByClass =
      TrafficClass.ALL.stream().map(_ -> new LongAdder()).toList();
  final LongAdder resentBytes = new LongAdder();
  final LongAdder repeatedBytes = new LongAdder();
  final LongAdder bytesOut = new LongAdder();
  final LongAdder bytesIn = new LongAdder();
  final LongAdder sent = new LongAdder();
  final LongAdder lost = new LongAdder();
  final LongAdder mended = new LongAdder();
  final LongAdder heldUp = new LongAdder();
  final LongAdder dropped = new LongAdder();

  LongAdder of(TrafficClass trafficClass) {
    return bytesByClass.get(trafficClass.rank);
  }

  /** Of messages of that class, each counted once and with no headers. */
  public long bytesSent(TrafficClass trafficClass) {
    return of(trafficClass).sum();
  }

  /** Of whole packets, with the headers of UDP and IPv4. */
  public long bytesSent() {
    return bytesOut.sum();
  }

  public long bytesReceived() {
    return bytesIn.sum();
  }

  /** Pieces that were sent again, and parity. */
  public long bytesResent() {
    return resentBytes.sum();
  }

  /** Pieces that came although they had come before. */
  public long bytesReceivedTwice() {
    return repeatedBytes.sum();
  }

  public long packetsSent() {
    return sent.sum();
  }

  /** Of those sent. */
  public long packetsLost() {
    return lost.sum();
  }

  /** Packets that did not come, and were worked out from parity. */
  public long packetsMended() {
    return mended.sum();
  }

  /** Messages for a peer that had stopped taking them. */
  public long messagesDropped() {
    return dropped.sum();
  }

  /** Packets that found the socket's buffer full. */
  public long packetsHeldUp() {
    return heldUp.sum();
  }
}
