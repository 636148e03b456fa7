package muster.transport.mesh;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.IntConsumer;
import muster.transport.circuit.Circuit;
import muster.transport.circuit.TrafficClass;

/**
 * Tells an origin which of its chunks relays have brought. It is a control message of two bytes of
 * ones, and then the chunks' ids.
 */
final class Confirmations {
  private static final char MARK = 0xffff;

  /** They leave with the next message to that hub, or by themselves after this long. */
  static final long DELAY_MICROS = 50_000;

  private static final int MAX_IDS = 256;

  private final ByteBuffer ids =
      ByteBuffer.allocate(Character.BYTES + MAX_IDS * Integer.BYTES).putChar(MARK);
  private long dueAtMicros = Long.MAX_VALUE;

  static boolean isOne(byte[] message) {
    return message.length >= Character.BYTES && ByteBuffer.wrap(message).getChar() == MARK;
  }

  static void read(byte[] message, IntConsumer id) {
    for (ByteBuffer in = ByteBuffer.wrap(message).position(Character.BYTES); in.hasRemaining(); ) {
      id.accept(in.getInt());
    }
  }

  void add(int id, long nowMicros) {
    if (ids.hasRemaining()) {
      ids.putInt(id);
    }
    dueAtMicros = Math.min(dueAtMicros, ids.hasRemaining() ? nowMicros + DELAY_MICROS : nowMicros);
  }

  /** Sends them if they are due or have company, and returns when they will be due. */
  long send(Circuit circuit, long nowMicros) {
    if (dueAtMicros != Long.MAX_VALUE && (nowMicros >= dueAtMicros || circuit.isAboutToSend())) {
      circuit.send(
          TrafficClass.CONTROL, Arrays.copyOf(ids.array(), ids.position()), false, nowMicros);
      ids.position(Character.BYTES);
      dueAtMicros = Long.MAX_VALUE;
    }
    return dueAtMicros;
  }
}
