package muster.hub.net;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Predicate;
import muster.transport.circuit.Carrier;
import muster.transport.circuit.Endpoint;

/**
 * Packets for which a socket had no room. They wait here while the pacer pauses, since dropping
 * them would pass for loss on the path. One thread uses it.
 */
final class Unsent {
  /** Acknowledgments and probes are not paced, and go on coming. */
  static final int MAX_PACKETS = 512;

  private record Waiting(ByteBuffer packet, Predicate<ByteBuffer> socket) {}

  private final Queue<Waiting> waiting = new ArrayDeque<>();
  private final Endpoint endpoint;

  Unsent(Endpoint endpoint) {
    this.endpoint = endpoint;
  }

  /** {@code socket} says whether it took the packet. */
  void send(ByteBuffer packet, Predicate<ByteBuffer> socket) {
    if (waiting.isEmpty() && socket.test(packet)) {
      return;
    }
    if (waiting.size() < MAX_PACKETS) {
      waiting.add(new Waiting(ByteBuffer.wrap(Carrier.copyOf(packet)), socket));
    }
    endpoint.socketIsFull();
  }

  /** Sends what now fits, and says whether any are left. */
  boolean retry() {
    while (!waiting.isEmpty() && waiting.element().socket.test(waiting.element().packet)) {
      waiting.remove();
    }
    if (waiting.isEmpty()) {
      endpoint.socketHasRoom();
    }
    return !waiting.isEmpty();
  }
}
