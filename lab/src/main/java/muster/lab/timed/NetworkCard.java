package muster.lab.timed;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import muster.lab.link.Cap;
import muster.lab.scenario.Link;
import muster.lab.scenario.Scenario;
import org.jspecify.annotations.Nullable;

/**
 * A node's one link, as {@link muster.lab.link.EmulatedDatagrams} makes it for real runs: a queue
 * and a cap each way, and delay, jitter and loss on what it sends. Jitter does not reorder a path.
 */
final class NetworkCard {
  /** What even a perfect link takes. No computer can affect another sooner. */
  static final long MIN_DELAY_NANOS = 100_000;

  /** Those of IPv4 and UDP. */
  private static final int HEADER_BYTES = 28;

  /** TCP's timeout, before it has measured a round trip. */
  private static final long RESEND_NANOS = Computer.SECOND;

  /** One way of the link, and what has happened on it. */
  static final class Direction {
    final Cap cap = new Cap();
    long bytes;
    long droppedPackets;
    private long worstQueueNanos;

    /** When the packet has passed; {@link EventQueue#NEVER} if the queue is full. */
    long pass(long nowNanos, int wireBytes) {
      if (cap.isFull(nowNanos)) {
        droppedPackets++;
        return EventQueue.NEVER;
      }
      long passedNanos = cap.book(nowNanos, wireBytes);
      bytes += wireBytes;
      worstQueueNanos = Math.max(worstQueueNanos, passedNanos - nowNanos);
      return passedNanos;
    }

    /** The longest wait since this was last asked. */
    long takeWorstQueueNanos() {
      long worst = worstQueueNanos;
      worstQueueNanos = 0;
      return worst;
    }
  }

  /** The running program's end of the link. */
  interface Socket {
    /** A datagram can be read from the given true time on. Those times never fall. */
    void arriving(Computer from, byte[] datagram, long readyNanos);
  }

  /** Something on its way. A signal has no bytes. */
  record Departure(Computer to, long arrivalNanos, int wireBytes, Runnable arrive) {}

  final Direction up = new Direction();
  final Direction down = new Direction();
  private final Computer computer;
  private final SplittableRandom random;
  private final int hubs;
  private final long[] lastArrivalNanos;
  private final List<Departure> departures = new ArrayList<>();
  private Link link = Link.PERFECT;
  private @Nullable Socket socket;

  NetworkCard(Computer computer, Scenario scenario, SplittableRandom random) {
    this.computer = computer;
    this.random = random;
    this.hubs = scenario.hubs();
    this.lastArrivalNanos = new long[hubs + (computer.id.isHub() ? scenario.units() : 0)];
    Arrays.fill(lastArrivalNanos, Long.MIN_VALUE);
  }

  static long delayNanos(Link link) {
    return Math.max(MIN_DELAY_NANOS, (long) (link.delayMillis() * Computer.MILLI));
  }

  void fit(Link next) {
    link = next;
    up.cap.set(link.upMbit(), link.bufferMillis());
    down.cap.set(link.downMbit(), link.bufferMillis());
  }

  void bind(@Nullable Socket next) {
    socket = next;
  }

  @Nullable Socket socket() {
    return socket;
  }

  /** Sends one datagram, which the caller must not touch again. */
  void send(Computer to, byte[] datagram) {
    computer.processor.charge(Cost.PACKET_OUT, 1);
    if (!computer.world().carries(computer.id, to.id)) {
      return;
    }
    long sentNanos = up.pass(computer.nanos(), HEADER_BYTES + datagram.length);
    if (sentNanos == EventQueue.NEVER || random.nextDouble() * 100 < link.lossPercent()) {
      return;
    }
    long jitterNanos = (long) (random.nextDouble() * link.jitterMillis() * Computer.MILLI);
    int path = to.id.index() + (to.id.isHub() ? 0 : hubs);
    long arrivalNanos =
        Math.max(lastArrivalNanos[path], sentNanos + delayNanos(link) + jitterNanos);
    lastArrivalNanos[path] = arrivalNanos;
    departures.add(
        new Departure(
            to,
            arrivalNanos,
            HEADER_BYTES + datagram.length,
            () -> to.card.arrive(computer, datagram)));
  }

  /** Has something happen at another computer after the link's delay, with no queue or loss. */
  void signal(Computer to, Runnable there) {
    departures.add(new Departure(to, computer.nanos() + delayNanos(link), 0, there));
  }

  /** The same after so many bytes of TCP have passed both links' queues. */
  void stream(Computer to, int wireBytes, Runnable there) {
    passInTheEnd(
        up,
        wireBytes,
        () -> signal(to, () -> to.card.passInTheEnd(to.card.down, wireBytes, there)));
  }

  private void passInTheEnd(Direction way, int wireBytes, Runnable then) {
    long passedNanos = way.pass(computer.nanos(), wireBytes);
    if (passedNanos == EventQueue.NEVER) {
      computer.at(computer.nanos() + RESEND_NANOS, () -> passInTheEnd(way, wireBytes, then));
    } else {
      computer.at(passedNanos, then);
    }
  }

  /** Hands over what has been sent. No computer may be advancing meanwhile. */
  void flush(List<SharedLink> bottlenecks) {
    departures.forEach(each -> handOver(each, bottlenecks));
    departures.clear();
  }

  private void handOver(Departure departure, List<SharedLink> bottlenecks) {
    for (SharedLink bottleneck : bottlenecks) {
      if (departure.wireBytes > 0 && bottleneck.carries(computer.id, departure.to.id)) {
        bottleneck.add(departure);
        return;
      }
    }
    departure.to.at(departure.arrivalNanos, departure.arrive);
  }

  private void arrive(Computer from, byte[] datagram) {
    long readyNanos = down.pass(computer.nanos(), HEADER_BYTES + datagram.length);
    if (socket != null && readyNanos != EventQueue.NEVER) {
      socket.arriving(from, datagram, readyNanos);
    }
  }
}
