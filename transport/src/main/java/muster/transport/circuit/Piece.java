package muster.transport.circuit;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Some bytes of a message, on their way out. */
final class Piece {
  static final int MAX_LABEL_BYTES = 12;
  static final int SERIAL_BITS = 29;

  private static final int PART = 1 << SERIAL_BITS;
  private static final int CLASS_SHIFT = SERIAL_BITS + 1;
  private static final int SIZE_BITS = 24;
  private static final long SIZE_MASK = (1L << SIZE_BITS) - 1;

  /** What precedes a piece's bytes. That of a whole message leaves out its size and offset. */
  record Label(TrafficClass trafficClass, int serial, int messageBytes, int offset, int length) {
    static Label read(ByteBuffer in) {
      int first = in.getInt();
      TrafficClass trafficClass = TrafficClass.ALL.get(first >>> CLASS_SHIFT);
      int serial = first & (PART - 1);
      if ((first & PART) == 0) {
        int length = in.getChar();
        return new Label(trafficClass, serial, length, 0, length);
      }
      long place = in.getLong();
      return new Label(
          trafficClass,
          serial,
          (int) (place & SIZE_MASK),
          (int) (place >>> SIZE_BITS & SIZE_MASK),
          (int) (place >>> (2 * SIZE_BITS)));
    }
  }

  final Outgoing message;
  final int offset;
  final int length;

  /** The one after it in its packet. */
  @Nullable Piece next;

  Piece(Outgoing message, int offset, int length) {
    this.message = message;
    this.offset = offset;
    this.length = length;
  }

  boolean isBefore(Piece other) {
    return message.serial == other.message.serial
        ? offset < other.offset
        : message.serial - other.message.serial < 0;
  }

  void write(ByteBuffer out) {
    int first = message.trafficClass.rank << CLASS_SHIFT | (message.serial & (PART - 1));
    if (length == message.bytes.length) {
      out.putInt(first).putChar((char) length);
    } else {
      out.putInt(first | PART);
      out.putLong(
          (long) length << (2 * SIZE_BITS) | (long) offset << SIZE_BITS | message.bytes.length);
    }
    out.put(message.bytes, offset, length);
  }
}
