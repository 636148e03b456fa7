package muster.transport.circuit;

import java.nio.ByteBuffer;

/** One way to the other end of a circuit. Two that lead to the same address are equal. */
public interface Carrier {
  /** Sends a packet, or loses it. The buffer is used again afterwards. */
  void carry(ByteBuffer packet);

  /** For a carrier that sends later. */
  static byte[] copyOf(ByteBuffer packet) {
    byte[] copy = new byte[packet.limit()];
    packet.get(0, copy);
    return copy;
  }
}
