package muster.client.datagram;

import java.nio.ByteBuffer;

/**
 * Which of the other end's latest packets have come.
 *
 * @param gaps bit {@code i} is set if packet {@code newest - i} has not
 * @param cameAtMillis the low bits of this end's clock when the newest came
 * @param heldMillis how long ago that was
 */
record Ack(long newest, long gaps, short cameAtMillis, int heldMillis) {
  static final int MAX_BYTES = Integer.BYTES + Short.BYTES + 1 + Long.BYTES;

  /** Stands for any longer time too. */
  static final int MAX_HELD_MILLIS = 255;

  /** Only the number's low half is sent. It is that of the latest packet that it could be. */
  static Ack read(ByteBuffer in, int flags, long lastSent) {
    long newest = lastSent - Integer.toUnsignedLong((int) lastSent - in.getInt());
    short cameAtMillis = in.getShort();
    int heldMillis = Byte.toUnsignedInt(in.get());
    long gaps = (flags & Packet.ACK_HAS_GAPS) == 0 ? 0 : in.getLong();
    return new Ack(newest, gaps, cameAtMillis, heldMillis);
  }

  int flags() {
    return Packet.HAS_ACK | (gaps == 0 ? 0 : Packet.ACK_HAS_GAPS);
  }

  void write(ByteBuffer out) {
    out.putInt((int) newest).putShort(cameAtMillis).put((byte) heldMillis);
    if (gaps != 0) {
      out.putLong(gaps);
    }
  }

  boolean covers(long number) {
    return tellsOf(number) && (gaps >>> (newest - number) & 1) == 0;
  }

  boolean tellsOf(long number) {
    return number <= newest && newest - number < Long.SIZE;
  }
}
