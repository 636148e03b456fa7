package muster.transport.circuit;

import java.nio.ByteBuffer;
import muster.proof.codec.MalformedException;

/**
 * Which of the other end's latest packets have come.
 *
 * @param gaps bit {@code i} is set if packet {@code newest - i} has not
 * @param delayMillis the least one-way delay since the last acknowledgment. It includes the
 *     difference between the two clocks, which cancels over a round trip.
 * @param mends counts the packets that parity has mended, which leave no gap.
 */
record Ack(long newest, long gaps, int delayMillis, int mends) {
  private static final int MENDS_MASK = 0x7f;

  static Ack read(ByteBuffer in, int flags, long lastSent) {
    long newest = Packet.expand(in.getInt(), lastSent);
    MalformedException.require(newest <= lastSent, "a packet is acknowledged before it was sent");
    int word = in.getInt();
    long gaps = (flags & Packet.ACK_GAPS) == 0 ? 0 : in.getLong();
    return new Ack(newest, gaps, Packet.wrap(word), Math.max(0, word >> Packet.CLOCK_BITS));
  }

  int mendsSince(int earlierMends) {
    return (mends - earlierMends) & MENDS_MASK;
  }

  /** Returns the flags that announce it. */
  int write(ByteBuffer out) {
    out.putInt((int) newest);
    out.putInt((mends & MENDS_MASK) << Packet.CLOCK_BITS | (delayMillis & Packet.CLOCK_MASK));
    if (gaps == 0) {
      return Packet.ACK;
    }
    out.putLong(gaps);
    return Packet.ACK | Packet.ACK_GAPS;
  }

  boolean covers(long number) {
    return tellsOf(number) && (gaps >>> (newest - number) & 1) == 0;
  }

  boolean tellsOf(long number) {
    return number <= newest && newest - number < Long.SIZE;
  }
}
