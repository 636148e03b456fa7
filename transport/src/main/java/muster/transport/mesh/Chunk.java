package muster.transport.mesh;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import muster.proof.codec.MalformedException;

/**
 * One part of a broadcast message. Parts take different ways, and relays pass them on unread.
 *
 * @param serial counts the origin's messages
 * @param forwardTo hubs to which the receiver is to pass it on
 */
record Chunk(
    int origin, int serial, int index, int count, List<Integer> forwardTo, ByteBuffer payload) {
  static final int MAX_COUNT = 255;

  /** Among {@code forwardTo}, it tells the receiver to keep nothing. 0.5.0 finds no such hub. */
  static final int NOT_FOR_RECEIVER = 0xffff;

  private static final int HEADER_BYTES = 10;
  private static final int LARGE_BYTES = 280 << 10;

  static Chunk read(byte[] bytes) {
    ByteBuffer in = ByteBuffer.wrap(bytes);
    int origin = in.getChar();
    int serial = in.getInt();
    int index = Byte.toUnsignedInt(in.get());
    int count = Byte.toUnsignedInt(in.get());
    int hubs = in.getChar();
    List<Integer> forwardTo = hubs == 0 ? List.of() : new ArrayList<>();
    while (forwardTo.size() < hubs) {
      forwardTo.add((int) in.getChar());
    }
    MalformedException.require(
        index < count && in.hasRemaining(), "a chunk does not fit its message");
    return new Chunk(origin, serial, index, count, forwardTo, in.slice());
  }

  /** Names it among its origin's recent chunks. */
  int id() {
    return serial << Byte.SIZE | index;
  }

  /**
   * Whether its message is larger than any bundle of small records, and so is slow on any thin
   * link.
   */
  boolean isOfLargeMessage() {
    return (long) count * payloadBytes() > LARGE_BYTES;
  }

  int payloadBytes() {
    return payload.limit();
  }

  /** Its bytes, for a hub that is to pass it on to these. */
  byte[] encode(List<Integer> hubs) {
    ByteBuffer out =
        ByteBuffer.allocate(HEADER_BYTES + Character.BYTES * hubs.size() + payloadBytes());
    out.putChar((char) origin).putInt(serial).put((byte) index).put((byte) count);
    out.putChar((char) hubs.size());
    hubs.forEach(hub -> out.putChar((char) hub.intValue()));
    return out.put(payload.duplicate()).array();
  }
}
