package muster.transport.mesh;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Function;
import muster.transport.circuit.Carrier;
import muster.transport.circuit.Circuit;
import muster.transport.circuit.GcmProtection;
import muster.transport.circuit.Packet;
import muster.transport.circuit.Protection;
import muster.transport.circuit.Tally;
import muster.transport.circuit.TrafficClass;
import org.jspecify.annotations.Nullable;

/** Meshes on links with a cap each way, a queue, delay and loss, in virtual time. */
final class Cluster {
  static final int MAX_MESSAGE_BYTES = 1 << 20;

  private static final long ROUND_MICROS = 1_000;

  /** What has come to a hub. */
  record Arrival(TrafficClass trafficClass, ByteBuffer message, long atMicros) {}

  private record Due(long atMicros, long order, Runnable task) {}

  /** One hub and its link. */
  final class Hub implements Mesh.Listener {
    final int id = hubs.size();
    final Tally tally = new Tally();
    final Map<Integer, Circuit> circuits = new TreeMap<>();
    final List<Arrival> arrivals = new ArrayList<>();
    final List<String> breaks = new ArrayList<>();
    final long clockMicros = random.nextLong(-(1L << 50), 1L << 50);
    final Mesh mesh = new Mesh(MAX_MESSAGE_BYTES, tally, random.split(), this, now());
    double clockRate = 1;
    double upBytesPerSecond = 1e9;
    double downBytesPerSecond = 1e9;
    long delayMicros = 40_000;
    long jitterMicros;
    double loss;
    int mostDatagramBytes = 1_472;

    /** Its network lets out this many datagrams a second, in bursts of up to as many. */
    double datagramsPerSecond = 1e9;

    /** What its TLS connections carry in all. */
    double streamBytesPerSecond = 1e12;

    /** Its TLS connections deliver nothing. */
    boolean streamsStuck;

    boolean withholds;
    boolean frozen;
    long maxQueueMicros = 250_000;

    /** How often its thread gets to run. */
    int roundMillis = 1;

    /** The address that its datagrams come from. Those sent to an earlier one are lost. */
    int address;

    long bytesToOldAddresses;
    long upQueueMicros;
    private long datagramsSpentAtMicros;
    private long streamFreeAtMicros;
    private long upFreeAtMicros;
    private long downFreeAtMicros;

    long now() {
      return (long) (nowMicros * clockRate) + clockMicros;
    }

    private boolean mayDatagramLeave() {
      long spentAtMicros =
          Math.max(datagramsSpentAtMicros, nowMicros - 1_000_000)
              + (long) (1e6 / datagramsPerSecond);
      datagramsSpentAtMicros = spentAtMicros <= nowMicros ? spentAtMicros : datagramsSpentAtMicros;
      return spentAtMicros <= nowMicros;
    }

    private boolean streamTakes(byte[] packet) {
      boolean hasRoom = streamFreeAtMicros - nowMicros < 1_000_000;
      if (hasRoom) {
        streamFreeAtMicros =
            Math.max(streamFreeAtMicros, nowMicros) + microsFor(packet, streamBytesPerSecond);
      }
      return hasRoom;
    }

    void send(int hub, TrafficClass trafficClass, byte[] message, boolean guarded) {
      circuits.get(hub).send(trafficClass, message, guarded, now());
    }

    void broadcast(byte[] message) {
      mesh.broadcast(id, List.copyOf(circuits.keySet()), circuits.size(), message, now());
    }

    @Override
    public void broadcast(int neighbour, int origin, ByteBuffer message) {
      arrivals.add(new Arrival(TrafficClass.LIVE, message, nowMicros));
    }

    @Override
    public @Nullable ByteBuffer relayed(ByteBuffer payload) {
      return withholds ? null : payload;
    }
  }

  /** The stream has no address, and loses nothing at random. */
  private record Way(Cluster cluster, Hub from, Hub to, int address) implements Carrier {
    static final int STREAM = -1;

    @Override
    public void carry(ByteBuffer packet) {
      cluster.carry(this, Carrier.copyOf(packet));
    }
  }

  final List<Hub> hubs = new ArrayList<>();
  final SplittableRandom random = new SplittableRandom(1);
  long nowMicros;

  /** Gives the packets that arrive in place of each. */
  Function<byte[], List<byte[]>> tamper = List::of;

  private final Queue<Due> agenda =
      new PriorityQueue<>(Comparator.comparingLong(Due::atMicros).thenComparingLong(Due::order));
  private long order;

  /** One link joins the hubs below this id to the rest. */
  int regionHubs;

  double bottleneckBytesPerSecond = 1e9;
  long bottleneckBytes;
  private final long[] bottleneckFreeAtMicros = new long[2];

  private final boolean betweenHubs;

  Cluster(int size) {
    this(size, true);
  }

  /** If not {@code betweenHubs}, the circuits are those of units. */
  Cluster(int size, boolean betweenHubs) {
    this.betweenHubs = betweenHubs;
    while (hubs.size() < size) {
      Hub added = new Hub();
      hubs.forEach(other -> link(added, other));
      hubs.add(added);
    }
  }

  /** Opens a circuit, in place of any that they have. */
  void link(Hub caller, Hub called) {
    byte[] material = bytes(GcmProtection.MATERIAL_BYTES);
    open(caller, called, new GcmProtection(material, true));
    open(called, caller, new GcmProtection(material, false));
  }

  Hub hub(int id) {
    return hubs.get(id);
  }

  /** Random, but never taken for the transport's own message. */
  byte[] bytes(int count) {
    byte[] bytes = new byte[count];
    random.nextBytes(bytes);
    bytes[0] &= 0x7f;
    return bytes;
  }

  void run(long millis) {
    run(millis, millis, () -> {});
  }

  /** Runs for that long, and calls the load at the start of each period. */
  void run(long millis, long periodMillis, Runnable load) {
    for (long passed = 0; passed < millis; passed++) {
      if (passed % periodMillis == 0) {
        load.run();
      }
      nowMicros += ROUND_MICROS;
      while (!agenda.isEmpty() && agenda.element().atMicros() <= nowMicros) {
        agenda.remove().task().run();
      }
      hubs.stream()
          .filter(hub -> !hub.frozen && nowMicros / 1000 % hub.roundMillis == 0)
          .forEach(hub -> hub.mesh.poll(hub.now()));
    }
  }

  private void open(Hub from, Hub to, Protection protection) {
    Circuit.Listener listener =
        new Circuit.Listener() {
          @Override
          public void received(TrafficClass trafficClass, byte[] message) {
            from.arrivals.add(new Arrival(trafficClass, ByteBuffer.wrap(message), nowMicros));
          }

          @Override
          public void broken(String reason) {
            from.breaks.add(reason);
          }
        };
    Circuit.Setup setup =
        new Circuit.Setup(
            protection,
            new Way(this, from, to, Way.STREAM),
            new Way(this, from, to, 0),
            betweenHubs,
            MAX_MESSAGE_BYTES);
    from.circuits.put(
        to.id,
        betweenHubs
            ? from.mesh.open(to.id, setup, listener, from.now())
            : from.mesh.endpoint().open(setup, listener, from.now()));
  }

  private void carry(Way way, byte[] packet) {
    Hub from = way.from();
    Hub to = way.to();
    boolean datagram = way.address() != Way.STREAM;
    from.upQueueMicros = Math.max(0, from.upFreeAtMicros - nowMicros);
    if ((datagram ? packet.length > from.mostDatagramBytes : from.streamsStuck)
        || from.upQueueMicros > from.maxQueueMicros) {
      return;
    }
    if (datagram ? !from.mayDatagramLeave() : !from.streamTakes(packet)) {
      return;
    }
    from.upFreeAtMicros = nowMicros + from.upQueueMicros + microsFor(packet, from.upBytesPerSecond);
    if (datagram && way.address() != to.address) {
      to.bytesToOldAddresses += packet.length;
    } else if (!datagram || random.nextDouble() >= from.loss) {
      Way back = new Way(this, to, from, datagram ? from.address : Way.STREAM);
      long atMicros =
          Math.max(from.upFreeAtMicros, datagram ? 0 : from.streamFreeAtMicros)
              + from.delayMicros
              + random.nextLong(from.jitterMicros + 1);
      tamper.apply(packet).forEach(each -> at(atMicros, () -> cross(back, each)));
    }
  }

  private void cross(Way back, byte[] packet) {
    int side = back.from().id < regionHubs ? 0 : 1;
    if (side == (back.to().id < regionHubs ? 0 : 1)) {
      arrive(back, packet);
    } else if (bottleneckFreeAtMicros[side] - nowMicros <= back.from().maxQueueMicros) {
      bottleneckBytes += packet.length;
      bottleneckFreeAtMicros[side] =
          Math.max(nowMicros, bottleneckFreeAtMicros[side])
              + microsFor(packet, bottleneckBytesPerSecond);
      at(bottleneckFreeAtMicros[side], () -> arrive(back, packet));
    }
  }

  private void arrive(Way back, byte[] packet) {
    Hub to = back.from();
    if (!to.frozen && to.downFreeAtMicros - nowMicros <= to.maxQueueMicros) {
      to.downFreeAtMicros =
          Math.max(nowMicros, to.downFreeAtMicros) + microsFor(packet, to.downBytesPerSecond);
      at(
          to.downFreeAtMicros,
          () -> to.mesh.endpoint().receive(ByteBuffer.wrap(packet), back, to.now()));
    }
  }

  private static long microsFor(byte[] packet, double bytesPerSecond) {
    return (long) ((packet.length + Packet.WIRE_HEADER_BYTES) * 1e6 / bytesPerSecond);
  }

  private void at(long micros, Runnable task) {
    agenda.add(new Due(micros, order++, task));
  }
}
