package muster.lab.standin;

import java.nio.ByteBuffer;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import muster.hub.net.LinkHooks;
import muster.hub.net.Remote;
import muster.lab.link.DelayLine;
import muster.lab.scenario.Link;
import muster.transport.circuit.Carrier;
import muster.transport.circuit.Packet;

/**
 * Delays and drops the packets between a stand-in and the real hub, both ways, so that the hub's
 * process emulates nothing. There is no jitter, which would blur the timing of receipts.
 */
final class PathToHub implements LinkHooks {
  final LongAdder packetsToHub = new LongAdder();
  final LongAdder packetsFromHub = new LongAdder();

  private final Remote realHub;
  private final Link link;
  private final DelayLine delays;
  private final RandomGenerator random;
  private volatile long lostAtNanos = System.nanoTime();

  PathToHub(int realHub, Link link, DelayLine delays, RandomGenerator random) {
    this.realHub = new Remote.Hub(realHub);
    this.link = link;
    this.delays = delays;
    this.random = random;
  }

  long delayNanos() {
    return (long) (link.delayMillis() * 1e6);
  }

  boolean hasLostSince(long nanos) {
    return lostAtNanos - nanos > 0;
  }

  @Override
  public void leaving(Remote remote, ByteBuffer packet, Consumer<ByteBuffer> pass) {
    carry(remote, packet, pass, packetsToHub);
  }

  @Override
  public void arriving(Remote remote, ByteBuffer packet, Consumer<ByteBuffer> pass) {
    carry(remote, packet, pass, packetsFromHub);
  }

  private void carry(Remote remote, ByteBuffer packet, Consumer<ByteBuffer> pass, LongAdder count) {
    if (!remote.equals(realHub)) {
      pass.accept(packet);
    } else if (packet.remaining() <= Packet.USUAL_BYTES) {
      count.increment();
      if (random.nextDouble(100) < link.lossPercent()) {
        lostAtNanos = System.nanoTime();
      } else {
        ByteBuffer copy = ByteBuffer.wrap(Carrier.copyOf(packet));
        delays.add(System.nanoTime() + delayNanos(), () -> pass.accept(copy));
      }
    }
  }
}
