package muster.hub.net;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;
import muster.protocol.wire.HubMessage;
import muster.protocol.wire.Message;
import muster.transport.circuit.TrafficClass;

/**
 * Sends a unit its messages in order, and the roster only as the circuit drains, since all of it
 * may be more than a circuit queues. It runs on the node's loop.
 */
final class UnitOutlet {
  private static final int DRAINED_BYTES = 256 << 10;
  private static final int MAX_WAITING_BYTES = 8 << 20;

  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record Frame(Message message, byte[] bytes) {
    boolean isRoster() {
      return message instanceof HubMessage.RosterUpdate;
    }

    /** All units share the roster's bytes. */
    int ownBytes() {
      return Port.MESSAGE_OVERHEAD_BYTES + (isRoster() ? 0 : bytes.length);
    }
  }

  private final CircuitHandle line;
  private final Executor loop;
  private final Queue<Frame> waiting = new ArrayDeque<>(0);
  private int waitingBytes;
  private boolean draining;

  UnitOutlet(CircuitHandle line, Executor loop) {
    this.line = line;
    this.loop = loop;
  }

  /** False if too much waits already. */
  boolean offer(Message message, byte[] encoded) {
    if (waitingBytes > MAX_WAITING_BYTES) {
      return false;
    }
    Frame frame = new Frame(message, encoded);
    waiting.add(frame);
    waitingBytes += frame.ownBytes();
    pump();
    return true;
  }

  private void pump() {
    while (!draining && !waiting.isEmpty()) {
      Frame frame = waiting.remove();
      waitingBytes -= frame.ownBytes();
      // The acknowledgment waits for the receipts, and for nothing else.
      line.send(TrafficClass.CONTROL, frame.bytes, frame.message instanceof HubMessage.Receipts);
      if (frame.isRoster()) {
        draining = true;
        line.whenUnder(DRAINED_BYTES, TrafficClass.CONTROL, () -> loop.execute(this::drained));
      }
    }
  }

  private void drained() {
    draining = false;
    pump();
  }
}
