package muster.transport.circuit;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The one owner of a node's uplink. Circuits take turns within each {@link TrafficClass}, the
 * classes go in strict order, and one pacer lets packets out at the {@link UplinkRate}. So the
 * queue forms here, where control can pass records, and not in the link.
 */
public final class Endpoint {

  /** While bulk waits, it gets one byte for this many of the other classes. */
  private static final int BYTES_FOR_EACH_BULK_BYTE = 5;

  /**
   * A circuit keeps its turn for this long, so that messages finish one by one and not together.
   */
  private static final int PACKETS_IN_A_TURN = 8;

  /** Parity would only lengthen a queue that has stood for this long. */
  private static final long FULL_MICROS = 100_000;

  /**
   * A hub measures its link by its paths to hubs alone. Those to units come and go, and a new one
   * takes the queue that it first meets for distance.
   */
  final boolean isUnit;

  final Tally tally;
  final RandomGenerator random;
  UplinkRate uplink;
  final DownlinkQueue downlink;
  private final Map<Integer, Circuit> circuits = new HashMap<>();
  private final List<ArrayDeque<Circuit>> turns =
      TrafficClass.ALL.stream().map(_ -> new ArrayDeque<Circuit>()).toList();
  private final List<Circuit> stirred = new ArrayList<>();

  /** The open circuits that have an alarm, soonest first. */
  private final NavigableSet<Circuit> alarms =
      new TreeSet<>(
          Comparator.<Circuit>comparingLong(circuit -> circuit.alarmAtMicros)
              .thenComparingInt(circuit -> circuit.id));

  private final int[] packetsInTurn = new int[TrafficClass.ALL.size()];
  private final ByteBuffer out = ByteBuffer.allocate(Packet.MAX_BYTES);
  private final Pacer pacer;
  private long nowMicros;
  private long idleAtMicros;
  private long bulkCreditBytes;
  private long urgentBytes;

  private long status;
  private boolean socketFull;

  private Endpoint(
      boolean isUnit,
      double firstBytesPerSecond,
      Tally tally,
      RandomGenerator random,
      long nowMicros) {
    this.isUnit = isUnit;
    this.tally = tally;
    this.random = random;
    this.uplink = new UplinkRate(firstBytesPerSecond, this::lengthenOutward, nowMicros);
    this.downlink = new DownlinkQueue(this::lengthenInward, nowMicros);
    this.nowMicros = nowMicros;
    this.pacer = new Pacer(firstBytesPerSecond, nowMicros);
    this.idleAtMicros = nowMicros;
  }

  /**
   * For a hub.
   *
   * @param firstBytesPerSecond a guess at the uplink, which is put right within a few round trips
   * @param random must be unguessable on a real network
   */
  public static Endpoint forHub(
      double firstBytesPerSecond, Tally tally, RandomGenerator random, long nowMicros) {
    return new Endpoint(false, firstBytesPerSecond, tally, random, nowMicros);
  }

  /** For one link of a unit. Its first guess at the uplink is 4 Mbit/s. */
  public static Endpoint forUnit(Tally tally, RandomGenerator random, long nowMicros) {
    return new Endpoint(true, 500e3, tally, random, nowMicros);
  }

  /** Starts a circuit. In the rare case that its id is taken, it is broken at once. */
  public Circuit open(Circuit.Setup setup, Circuit.Listener listener, long atMicros) {
    Circuit circuit = new Circuit(this, setup, listener, atMicros);
    if (circuits.putIfAbsent(circuit.id, circuit) != null) {
      circuit.close();
      listener.broken("its id is in use");
    }
    stir(circuit);
    return circuit;
  }

  /** Takes a packet that lies from 0 to the buffer's limit, and overwrites it. */
  public void receive(ByteBuffer packet, Carrier from, long atMicros) {
    nowMicros = atMicros;
    Circuit circuit = circuits.get(Packet.circuitId(packet));
    if (circuit != null) {
      circuit.receive(packet, from, nowMicros);
      stir(circuit);
    }
  }

  /** Sends what is due, and returns when to call again. Call it after anything else. */
  public long poll(long atMicros) {
    nowMicros = atMicros;
    while (nextAlarmMicros() <= nowMicros) {
      Circuit due = alarms.removeFirst();
      due.alarmAtMicros = Long.MAX_VALUE;
      stir(due);
    }
    idleAtMicros = pacer.isHolding() ? idleAtMicros : nowMicros;
    pacer.refill(uplink.bytesPerSecond(), nowMicros);
    for (Circuit circuit : stirred) {
      if (!circuit.isClosed()) {
        circuit.sender.poll(nowMicros);
        schedule(circuit);
      }
    }
    long pacedAtMicros = pace();
    for (Circuit circuit : stirred) {
      circuit.stirred = false;
      if (!circuit.isClosed()) {
        circuit.sender.sendAck(nowMicros);
        setAlarm(circuit);
      }
    }
    stirred.clear();
    return Math.min(pacedAtMicros, nextAlarmMicros());
  }

  /** The time of the call that is under way, or of the last. */
  public long nowMicros() {
    return nowMicros;
  }

  /**
   * A packet has had to wait for its socket. No more are paced out until {@link #socketHasRoom}.
   */
  public void socketIsFull() {
    socketFull = true;
    tally.heldUp.increment();
  }

  public void socketHasRoom() {
    socketFull = false;
  }

  /** Eight bytes that packets to other hubs carry from now on. */
  public void setStatus(long word) {
    status = word;
  }

  /** What the uplink is thought to carry. */
  public double uplinkBytesPerSecond() {
    return uplink.linkBytesPerSecond();
  }

  /** How long packets wait on their way in: in the link, or for this node to read them. */
  public int downlinkQueueMillis() {
    return downlink.millis(nowMicros);
  }

  /** All that has been sent but for bulk, which takes only what is left. */
  public long urgentBytes() {
    return urgentBytes;
  }

  long status() {
    return status;
  }

  ByteBuffer buffer() {
    return out.clear();
  }

  boolean hasRoomForParity() {
    return nowMicros - idleAtMicros < FULL_MICROS;
  }

  void stir(Circuit circuit) {
    if (!circuit.stirred) {
      circuit.stirred = true;
      stirred.add(circuit);
    }
  }

  void remove(Circuit circuit) {
    if (circuits.remove(circuit.id, circuit)) {
      alarms.remove(circuit);
      if (circuit.sender.setup.betweenHubs()) {
        forgetUntestedCut();
      }
    }
  }

  /** With no path to a hub, nothing could undo a cut, and it would hold back the units' answers. */
  private void forgetUntestedCut() {
    if (uplink.isBelowFirstGuess()
        && circuits.values().stream().noneMatch(each -> each.sender.setup.betweenHubs())) {
      uplink = uplink.afresh(nowMicros);
    }
  }

  /**
   * @param watched whether its arrival will be reported to the {@link UplinkRate}
   */
  void sent(int packetBytes, TrafficClass turn, boolean watched) {
    int bytes = packetBytes + Packet.WIRE_HEADER_BYTES;
    uplink.sent(bytes);
    if (watched) {
      pacer.sent(bytes);
    } else {
      pacer.sentUnpaced(bytes, nowMicros);
      uplink.delivered(bytes);
    }
    if (turn != TrafficClass.BULK) {
      urgentBytes += bytes;
      bulkCreditBytes += bytes;
    } else if (bulkCreditBytes > 0) {
      bulkCreditBytes = (long) -BYTES_FOR_EACH_BULK_BYTE * bytes;
    }
    tally.sent.increment();
    tally.bytesOut.add(bytes);
  }

  void received(int packetBytes) {
    int bytes = packetBytes + Packet.WIRE_HEADER_BYTES;
    tally.bytesIn.add(bytes);
    downlink.received(bytes);
  }

  private void schedule(Circuit circuit) {
    for (TrafficClass each : TrafficClass.ALL) {
      int bit = 1 << each.rank;
      if ((circuit.scheduledClasses & bit) == 0 && circuit.sender.wants(each)) {
        circuit.scheduledClasses |= bit;
        turns.get(each.rank).add(circuit);
      }
    }
  }

  /** Sends packets while the pacer allows, and returns when it next will. */
  private long pace() {
    while (true) {
      TrafficClass turn = nextTurn();
      if (turn == null || (turn == TrafficClass.BULK && bulkCreditBytes <= 0)) {
        idleAtMicros = nowMicros;
      }
      if (turn == null) {
        return Long.MAX_VALUE;
      }
      if (socketFull || !pacer.allows()) {
        return pacer.hold();
      }
      ArrayDeque<Circuit> queue = turns.get(turn.rank);
      Circuit circuit = queue.getFirst();
      circuit.sender.sendPacket(turn, 0, nowMicros);
      stir(circuit);
      if (++packetsInTurn[turn.rank] == PACKETS_IN_A_TURN) {
        packetsInTurn[turn.rank] = 0;
        queue.add(queue.remove());
      }
    }
  }

  private @Nullable TrafficClass nextTurn() {
    if (bulkCreditBytes > 0 && isWanted(TrafficClass.BULK)) {
      return TrafficClass.BULK;
    }
    for (TrafficClass each : TrafficClass.ALL) {
      if (isWanted(each)) {
        return each;
      }
    }
    return null;
  }

  /** Brings a circuit that wants a turn of that class to the front, if there is one. */
  private boolean isWanted(TrafficClass turn) {
    ArrayDeque<Circuit> queue = turns.get(turn.rank);
    while (!queue.isEmpty()
        && (queue.getFirst().isClosed() || !queue.getFirst().sender.wants(turn))) {
      queue.remove().scheduledClasses &= ~(1 << turn.rank);
      packetsInTurn[turn.rank] = 0;
    }
    return !queue.isEmpty();
  }

  private void setAlarm(Circuit circuit) {
    long dueAtMicros = circuit.sender.dueAtMicros();
    if (dueAtMicros < circuit.alarmAtMicros) {
      alarms.remove(circuit);
      circuit.alarmAtMicros = dueAtMicros;
      alarms.add(circuit);
    }
  }

  private long nextAlarmMicros() {
    return alarms.isEmpty() ? Long.MAX_VALUE : alarms.first().alarmAtMicros;
  }

  /** A link that grows longer mostly does so both ways. */
  private void lengthenOutward() {
    for (Circuit circuit : circuits.values()) {
      circuit.sender.outward.forget();
      circuit.sender.bothWays.forget();
    }
    lengthenInward();
  }

  private void lengthenInward() {
    circuits.values().forEach(circuit -> circuit.receiver.inward.forget());
  }
}
