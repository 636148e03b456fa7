package muster.hub.net;

import java.nio.ByteBuffer;
import muster.transport.circuit.Carrier;
import muster.transport.circuit.Packet;
import muster.transport.circuit.Protection;

/** Makes a circuit's packets in any order, with no regard for acknowledgments. */
final class HandMadePackets {
  private final Protection protection;
  private int number;

  HandMadePackets(Protection protection) {
    this.protection = protection;
  }

  /** The next packet, with one whole control message. */
  byte[] with(int serial, byte[] message) {
    int noFlagsOrClock = 0;
    ByteBuffer packet =
        ByteBuffer.allocate(Packet.OVERHEAD_BYTES + message.length)
            .putInt(protection.circuitId())
            .putInt(++number)
            .putInt(noFlagsOrClock)
            .putInt(serial)
            .putChar((char) message.length)
            .put(message)
            .flip();
    protection.seal(packet, number);
    return Carrier.copyOf(packet);
  }
}
