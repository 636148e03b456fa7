package muster.transport.circuit;

import java.nio.ByteBuffer;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import muster.proof.codec.MalformedException;

/** Reads a circuit's packets. */
final class Receiver {
  final QueueDelay inward = new QueueDelay();
  final CircuitClock clock;
  private final Endpoint endpoint;
  private final Protection protection;
  private final Arrivals arrivals;
  private final Sender sender;
  private final Map<TrafficClass, Inbox> inboxes = new EnumMap<>(TrafficClass.class);
  private final ParityDecoder parity;
  private final SharedQueue.Slot slot = new SharedQueue.Slot();
  long takenBytes;
  private long heardAtMicros;
  private long status;

  Receiver(
      Endpoint endpoint,
      Circuit.Setup setup,
      Sender sender,
      Circuit.Listener listener,
      long nowMicros) {
    this.endpoint = endpoint;
    this.protection = setup.protection();
    this.clock = new CircuitClock(protection.circuitId(), nowMicros);
    this.arrivals = sender.arrivals;
    this.sender = sender;
    this.parity = new ParityDecoder(!setup.betweenHubs(), this::mended);
    this.heardAtMicros = nowMicros;
    for (TrafficClass each :
        setup.betweenHubs() ? TrafficClass.ALL : List.of(TrafficClass.CONTROL, TrafficClass.BULK)) {
      inboxes.put(
          each,
          new Inbox(
              !setup.betweenHubs(),
              setup.maxMessageBytes(),
              message -> listener.received(each, message)));
    }
  }

  long heardAtMicros() {
    return heardAtMicros;
  }

  long takenBytes(TrafficClass trafficClass) {
    return inbox(trafficClass).takenBytes();
  }

  private Inbox inbox(TrafficClass trafficClass) {
    Inbox inbox = inboxes.get(trafficClass);
    if (inbox == null) {
      throw new MalformedException("that class is only for hubs");
    }
    return inbox;
  }

  int unfinishedBytes(TrafficClass trafficClass) {
    return inbox(trafficClass).unfinishedBytes();
  }

  long status() {
    return status;
  }

  /** Takes a packet, and overwrites it. One that is forged or repeated is ignored. */
  void receive(ByteBuffer in, Carrier from, long nowMicros) {
    long number = Packet.expand(in.getInt(Integer.BYTES), arrivals.newest());
    int bytes = in.limit();
    if (number <= 0 || !protection.open(in, number)) {
      return;
    }
    int stamp = in.position(Packet.HEADER_BYTES).getInt();
    int flags = stamp >>> Packet.CLOCK_BITS;
    int delayMillis = Packet.wrap(nowMicros / 1000 - stamp);

    if (!arrivals.admit(number, bytes, delayMillis, (flags & Packet.GUARDED) != 0, nowMicros)) {
      return;
    }
    heardAtMicros = nowMicros;
    endpoint.received(bytes);
    boolean newest = number == arrivals.newest();
    if (newest) {
      sender.path.cameBy(from, nowMicros);
      clock.heard(stamp);
    }
    QueueDelay.RoundTrip roundTrip =
        (flags & Packet.ACK) == 0 ? null : sender.acknowledged(in, flags, delayMillis, nowMicros);
    int queueMillis = inward.sample(delayMillis, roundTrip, nowMicros);
    if (sender.setup.betweenHubs()) {

      endpoint.downlink.sample(slot, queueMillis, endpoint.hubPaths(), nowMicros);
    } else {
      endpoint.downlink.sampleUnit(queueMillis);
    }
    if ((flags & Packet.STATUS) != 0) {
      long told = in.getLong();
      status = newest ? told : status;
    }
    if ((flags & Packet.PROBE_REPLY) != 0) {
      sender.path.echoed(in.getLong(), nowMicros);
    }
    if ((flags & (Packet.URGENT | Packet.PROBE)) != 0) {
      arrivals.reportBy(nowMicros);
    }
    readBody(in, from, flags, number, nowMicros);
    if (arrivals.isFull()) {
      sender.sendAck(nowMicros);
    }
  }

  private void readBody(ByteBuffer in, Carrier from, int flags, long number, long nowMicros) {
    if ((flags & Packet.PROBE) != 0) {
      sender.echo(in.getLong(), from, nowMicros);
    } else if ((flags & Packet.PARITY) != 0) {
      parity.mend(number, in);
    } else {
      if ((flags & Packet.GUARDED) != 0) {
        parity.add(number, in);
      } else {
        parity.skip(number);
      }
      readPieces(in, nowMicros);
    }
  }

  private void mended(long number, ByteBuffer pieces) {
    if (arrivals.mended(number)) {
      endpoint.tally.add(Tally.MENDED, 1);
      readPieces(pieces, heardAtMicros);
    }
  }

  private void readPieces(ByteBuffer in, long nowMicros) {
    while (in.hasRemaining()) {
      Piece.Label label = Piece.Label.read(in);
      if (inbox(label.trafficClass()).take(label, in)) {
        takenBytes += label.length();
      } else {
        endpoint.tally.add(Tally.REPEATED_BYTES, label.length());
      }
      arrivals.reportBy(nowMicros + sender.rtt.ackDelayMicros());
    }
  }
}
