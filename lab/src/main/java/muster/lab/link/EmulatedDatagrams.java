package muster.lab.link;

import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import muster.lab.scenario.Link;
import muster.lab.scenario.NodeId;

/**
 * Delays and drops one hub's datagrams. They share the caps with its connections, but nothing
 * pushes back: a packet that finds too long a queue is lost, as at a router.
 */
public final class EmulatedDatagrams {
  /** Those of IPv4 and UDP. */
  private static final int HEADER_BYTES = 28;

  private static final int MAX_PACKET_BYTES = 1_500;

  private record Way(NodeId peer, boolean outward) {}

  private final EmulatedNetwork network;
  private final RandomGenerator random;

  private final Map<Way, Long> lastDueNanos = new HashMap<>();
  private final DelayLine delays = new DelayLine();

  EmulatedDatagrams(EmulatedNetwork network, RandomGenerator random) {
    this.network = network;
    this.random = random;
  }

  public void leaving(NodeId peer, ByteBuffer packet, Consumer<ByteBuffer> pass) {
    carry(new Way(peer, true), network.routeTo(peer), packet, pass);
  }

  public void arriving(NodeId peer, ByteBuffer packet, Consumer<ByteBuffer> pass) {
    EmulatedPath route = network.routeFrom(peer);
    if (fits(packet, route)) {
      network.receivedOnWire(HEADER_BYTES + packet.remaining());
      carry(new Way(peer, false), route, packet, pass);
    }
  }

  private static boolean fits(ByteBuffer packet, EmulatedPath route) {
    return route.perfect() || HEADER_BYTES + packet.remaining() <= MAX_PACKET_BYTES;
  }

  private void carry(Way way, EmulatedPath route, ByteBuffer packet, Consumer<ByteBuffer> pass) {
    if (route.perfect()) {
      pass.accept(packet);
      return;
    }
    long nowNanos = System.nanoTime();
    if (!route.open()
        || !fits(packet, route)
        || route.caps().stream().anyMatch(cap -> cap.isFull(nowNanos))) {
      return;
    }
    long sentNanos = nowNanos;
    for (Cap cap : route.caps()) {
      sentNanos = Math.max(sentNanos, cap.book(nowNanos, HEADER_BYTES + packet.remaining()));
    }
    Link link = route.sender();
    if (random.nextDouble() * 100 >= link.lossPercent()) {
      double travelMillis = link.delayMillis() + random.nextDouble() * link.jitterMillis();
      // Jitter does not reorder the packets of one path.
      long dueNanos = lastDueNanos.merge(way, sentNanos + (long) (travelMillis * 1e6), Math::max);
      ByteBuffer copy = ByteBuffer.allocate(packet.remaining()).put(packet).flip();
      delays.add(dueNanos, () -> pass.accept(copy));
    }
  }
}
