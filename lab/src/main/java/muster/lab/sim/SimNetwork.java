package muster.lab.sim;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.random.RandomGenerator;
import java.util.zip.CRC32C;
import muster.protocol.wire.Lane;

/** Who can reach whom, and how long it takes. */
final class SimNetwork {
  private record Way(Machine from, Machine to) {}

  private final SimScheduler scheduler;
  private final RandomGenerator random;
  private final List<SimConnection> connections = new ArrayList<>();
  private final Set<Way> cut = new HashSet<>();
  private final Set<Way> unlinked = new HashSet<>();
  private final Map<Machine, Long> bytesPerSecond = new HashMap<>();
  private final Map<Machine, Long> busyUntilMicros = new HashMap<>();
  private final long delayMicros;
  private final CRC32C sent = new CRC32C();
  private BiFunction<Machine, byte[], List<byte[]>> tampering = (_, frame) -> List.of(frame);
  private double lossShare;
  private double mishapShare;

  SimNetwork(SimScheduler scheduler, RandomGenerator random, long delayMillis) {
    this.scheduler = scheduler;
    this.random = random;
    this.delayMicros = delayMillis * 1000;
    scheduler.every(100, this::tick);
  }

  boolean carries(Machine from, Machine to) {
    if (cut.isEmpty() && unlinked.isEmpty()) {
      return true;
    }
    Way way = new Way(from, to);
    return !cut.contains(way) && !unlinked.contains(way);
  }

  boolean canConnect(Machine a, Machine b) {
    return a.responsive() && b.responsive() && carries(a, b) && carries(b, a);
  }

  void cut(Machine from, Machine to) {
    cut.add(new Way(from, to));
  }

  void cutAll(List<Machine> from, List<Machine> to) {
    from.forEach(one -> to.forEach(other -> cut(one, other)));
  }

  /** Cuts one side off from the rest of these machines, in place of any other cuts. */
  void isolate(List<Machine> side, List<Machine> all) {
    List<Machine> rest = all.stream().filter(machine -> !side.contains(machine)).toList();
    heal();
    cutAll(side, rest);
    cutAll(rest, side);
  }

  /** Leaves two machines with no link, whatever else is healed. */
  void separate(Machine a, Machine b) {
    unlinked.add(new Way(a, b));
    unlinked.add(new Way(b, a));
  }

  void join(Machine a, Machine b) {
    unlinked.remove(new Way(a, b));
    unlinked.remove(new Way(b, a));
  }

  void heal() {
    cut.clear();
  }

  /**
   * Sets the share of messages that wait for a retransmission, and the share of those between hubs
   * that are dropped, repeated or overtaken outright.
   */
  void setLoss(double lossShare, double mishapShare) {
    this.lossShare = lossShare;
    this.mishapShare = mishapShare;
  }

  /** Caps what a machine sends and receives. */
  void throttle(Machine machine, long perSecond) {
    bytesPerSecond.put(machine, perSecond);
  }

  void unthrottle() {
    bytesPerSecond.clear();
  }

  /** Sends whatever this makes of each frame and its sender, in place of the frame. */
  void tamper(BiFunction<Machine, byte[], List<byte[]>> newTampering) {
    tampering = newTampering;
  }

  List<byte[]> tampered(Machine from, byte[] frame) {
    return tampering.apply(from, frame);
  }

  SimConnection connect(SimConnection.End first, SimConnection.End second) {
    SimConnection connection = new SimConnection(this, scheduler, first, second);
    connections.add(connection);
    return connection;
  }

  void sendBetweenHubs(SimConnection connection, Machine from, Lane lane, byte[] frame) {
    if (mishapShare == 0 || random.nextDouble() >= mishapShare) {
      connection.send(from, lane, frame);
      return;
    }
    for (int copies = random.nextInt(3); copies > 0; copies--) {
      scheduler.after(random.nextInt(400), () -> connection.send(from, lane, frame));
    }
  }

  /** A machine that is awake only between the network's ticks keeps its connections too. */
  void woke(Machine machine) {
    connections.stream()
        .filter(each -> each.touches(machine))
        .toList()
        .forEach(SimConnection::tick);
  }

  void unplug(Machine machine) {
    connections.stream().filter(each -> each.touches(machine)).forEach(each -> each.close(machine));
  }

  /** Breaks all of a machine's connections, and with them goes what was queued on its link. */
  void resetAll(Machine machine) {
    busyUntilMicros.remove(machine);
    connections.stream()
        .filter(each -> each.touches(machine))
        .toList()
        .forEach(SimConnection::reset);
  }

  void note(byte[] frame) {
    sent.update(frame);
  }

  /** A checksum of every frame so far, which tells two runs apart. */
  String fingerprint() {
    return Long.toHexString(sent.getValue());
  }

  long arrivalMicros(Machine from, Machine to, int bytes) {
    long leaves = Math.max(queued(from, bytes), queued(to, bytes));
    long delay = delayMicros + random.nextLong(delayMicros / 2 + 1);
    while (lossShare > 0 && random.nextDouble() < lossShare) {
      delay += 3 * delayMicros + random.nextLong(200_000);
    }
    return leaves + delay;
  }

  private long queued(Machine machine, int bytes) {
    Long perSecond = bytesPerSecond.isEmpty() ? null : bytesPerSecond.get(machine);
    if (perSecond == null) {
      return scheduler.micros();
    }
    long free = Math.max(scheduler.micros(), busyUntilMicros.getOrDefault(machine, 0L));
    busyUntilMicros.put(machine, free + bytes * 1_000_000L / perSecond);
    return free;
  }

  private void tick() {
    connections.removeIf(SimConnection::isOver);
    List.copyOf(connections).forEach(SimConnection::tick);
  }
}
