package muster.transport.circuit;

import java.nio.ByteBuffer;

/**
 * The layout of a packet. In the clear: the circuit's id and the low half of the packet's number.
 * Then, encrypted: flags and the sender's clock; the parts that the flags name, in their order
 * here; and last either pieces of messages, parity, or a probe's padding.
 */
public final class Packet {
  /** The largest that is ever tried. Only loopback carries it. */
  public static final int MAX_BYTES = 32 << 10;

  /** Fits a 1,500-byte link under IPv6 too. */
  public static final int USUAL_BYTES = 1_452;

  /** What UDP and IPv4 add. */
  public static final int WIRE_HEADER_BYTES = 28;

  static final int HEADER_BYTES = 2 * Integer.BYTES;
  static final int TAG_BYTES = 16;
  static final int MIN_BYTES = HEADER_BYTES + Integer.BYTES + TAG_BYTES;

  /** About what a small message costs on the wire beyond its own size. */
  public static final int OVERHEAD_BYTES = WIRE_HEADER_BYTES + MIN_BYTES + 24;

  static final int ACK = 1;
  static final int ACK_GAPS = 2;
  static final int STATUS = 4;
  static final int PROBE_REPLY = 8;
  static final int PROBE = 16;

  /** Its pieces are part of the group that the next parity packet stands for. */
  static final int GUARDED = 32;

  static final int PARITY = 64;

  /** The sender has timed out, so the acknowledgment is not to be put off. */
  static final int URGENT = 128;

  /** Clocks are sent as milliseconds in this many bits, so a delay may be of two hours. */
  static final int CLOCK_BITS = 24;

  static final int CLOCK_MASK = (1 << CLOCK_BITS) - 1;

  private Packet() {}

  /** Names the circuit, at both ends. It is 0 for what is too short to be a packet. */
  public static int circuitId(ByteBuffer packet) {
    return packet.limit() < MIN_BYTES ? 0 : packet.getInt(0);
  }

  /** Tells a packet from the other frames of a TLS connection, whose first bit is clear. */
  public static boolean isPacket(byte[] frame) {
    return frame.length > 0 && frame[0] < 0;
  }

  /** The number with these low bits that is nearest to one that is known (RFC 9000, A.3). */
  static long expand(int lowBits, long near) {
    int distance = lowBits - (int) near;
    return near + distance;
  }

  /** Reads a difference between clocks as the smallest that it could be. */
  static int wrap(long millis) {
    int spare = Integer.SIZE - CLOCK_BITS;
    return ((int) millis << spare) >> spare;
  }
}
