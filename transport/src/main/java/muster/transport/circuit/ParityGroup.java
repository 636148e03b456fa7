package muster.transport.circuit;

import java.nio.ByteBuffer;

/**
 * Two sums of the pieces of some packets, as in RAID 6. Both ends keep them. The sender's, less the
 * receiver's, are two equations, which give any two packets that are missing.
 *
 * <p>A parity packet has the count of the packets just before it that it stands for, and the plain
 * sum. A second may follow, with that count negated, and the weighted sum.
 */
final class ParityGroup {
  /** What the first parity packet carries beyond the longest pieces, and the second at most. */
  static final int PLAIN_LABEL_BYTES = 3;

  static final int WEIGHTED_LABEL_BYTES = 2 * Long.BYTES;

  final ParityRow plain = new ParityRow();

  /** Each packet times x to the power of how far it is behind the newest. */
  final ParityRow weighted = new ParityRow();

  /** Without that sum it costs a third as much. Hubs send each other no second parity packet. */
  final boolean weighs;

  private long newest;

  /** Bit {@code i} is set if packet {@code newest - i} is in the sums. */
  private long members;

  ParityGroup(boolean weighs) {
    this.weighs = weighs;
  }

  int packets() {
    return Long.bitCount(members);
  }

  long members() {
    return members;
  }

  long newest() {
    return newest;
  }

  /** Adds the pieces of a packet, which lie between two positions of the buffer. */
  void add(long number, ByteBuffer packet, int from, int to) {
    advanceTo(number);
    if (newest - number >= Long.SIZE) {
      return;
    }
    if (weighs && number == newest) {
      weighted.add(packet, from, to, to - from);
    } else if (weighs) {
      ParityRow late = new ParityRow();
      late.add(packet, from, to, to - from);
      weighted.add(late, ParityRow.power(newest - number));
    }
    plain.add(packet, from, to, to - from);
    members |= 1L << (newest - number);
  }

  /** Takes the packets of another group, which is of no use afterwards. */
  void absorb(ParityGroup other) {
    advanceTo(other.newest);
    other.advanceTo(newest);
    plain.add(other.plain, 1);
    weighted.add(other.weighted, 1);
    members |= other.members;
  }

  /** Weighs the packets from that number, if it is newer. It empties if any are too far behind. */
  void advanceTo(long number) {
    if (members == 0 ? number != newest : number - newest > Long.numberOfLeadingZeros(members)) {
      clear();
      newest = number;
    }
    for (; newest < number; newest++) {
      weighted.multiplyByX();
      members <<= 1;
    }
  }

  void writePlain(ByteBuffer out) {
    plain.write(out.put((byte) packets()).putChar((char) plain.lengths), plain.longestBytes());
  }

  void writeWeighted(ByteBuffer out) {
    weighted.write(
        out.put((byte) -packets()).putLong(weighted.lengths),
        Math.ceilDiv(weighted.longestBytes(), Long.BYTES) * Long.BYTES);
  }

  void clear() {
    plain.clear();
    weighted.clear();
    members = 0;
  }
}
