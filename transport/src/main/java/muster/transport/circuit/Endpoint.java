package muster.transport.circuit;

import java.nio.ByteBuffer;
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
  /** How a packet counts against the pace. */
  enum Charge {
    PACED,
    /** It does not wait, and its arrival will not be reported to the {@link UplinkRate}. */
    UNWATCHED,
    /** To a unit. It is free, since a crowd's would put the pacer in debt for minutes. */
    LATE_ANSWER
  }

  /** While bulk waits, it gets one byte for this many of the other classes. */
  private static final int BYTES_FOR_EACH_BULK_BYTE = 5;

  /**
   * Answers to units go first, until they are this far ahead of what goes to hubs. Only the latter
   * shows that the link has room, so a crowd that took the whole pace could keep it low for good.
   */
  private static final int MAX_ANSWER_LEAD_BYTES = 32 << 10;

  /** Parity would only lengthen a queue that has stood for this long. */
  private static final long FULL_MICROS = 100_000;

  /**
   * A hub measures its link by its paths to hubs alone. Those to units come and go, and a new one
   * takes the queue that it first meets for distance.
   */
  final boolean isUnit;

  final Tally tally;
  final RandomGenerator random;
  final UplinkRate uplink;
  final DownlinkQueue downlink;
  private final Map<Integer, Circuit> circuits = new HashMap<>();
  private final TurnQueue[] turns =
      TrafficClass.ALL.stream().map(TurnQueue::new).toArray(TurnQueue[]::new);
  private final TurnQueue answers = TurnQueue.forAnswers();
  private final List<Circuit> stirred = new ArrayList<>();

  /** The open circuits that have an alarm, soonest first. */
  private final NavigableSet<Circuit> alarms =
      new TreeSet<>(
          Comparator.<Circuit>comparingLong(circuit -> circuit.alarmAtMicros)
              .thenComparingInt(circuit -> circuit.id));

  private final Pacer pacer;
  private ByteBuffer out = ByteBuffer.allocate(Packet.USUAL_BYTES);
  private long nowMicros;
  private long idleAtMicros;
  private long bulkCreditBytes;
  private long urgentBytes;
  private long answerLeadBytes;

  private int hubPaths;
  private long status;
  private boolean socketFull;

  private Endpoint(
      boolean isUnit, UplinkRate.Start start, Tally tally, RandomGenerator random, long nowMicros) {
    this.isUnit = isUnit;
    this.tally = tally;
    this.random = random;
    this.uplink =
        new UplinkRate(start, this::lengthenOutward, this::downlinkQueueMillis, nowMicros);
    this.downlink = new DownlinkQueue(this::lengthenInward, nowMicros);
    this.nowMicros = nowMicros;
    this.pacer = new Pacer(start.bytesPerSecond(), nowMicros);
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
    return new Endpoint(
        false, UplinkRate.Start.ofHub(firstBytesPerSecond), tally, random, nowMicros);
  }

  /** For one link of a unit. */
  public static Endpoint forUnit(Tally tally, RandomGenerator random, long nowMicros) {
    return new Endpoint(true, UplinkRate.Start.UNIT, tally, random, nowMicros);
  }

  /** Starts a circuit. In the rare case that its id is taken, it is broken at once. */
  public Circuit open(Circuit.Setup setup, Circuit.Listener listener, long atMicros) {
    Circuit circuit = new Circuit(this, setup, listener, atMicros);
    if (circuits.putIfAbsent(circuit.id, circuit) != null) {
      circuit.close();
      listener.broken("its id is in use");
    } else if (setup.betweenHubs()) {
      hubPaths++;
    }
    stir(circuit);
    return circuit;
  }

  /** Takes a packet that lies from 0 to the buffer's limit, and overwrites it. */
  public void receive(ByteBuffer packet, Carrier from, long atMicros) {
    Circuit circuit = circuits.get(Packet.circuitId(packet));
    if (circuit != null) {
      receive(circuit, packet, from, atMicros);
    }
  }

  /** The same, for a caller that has found the circuit. */
  public void receive(Circuit circuit, ByteBuffer packet, Carrier from, long atMicros) {
    nowMicros = atMicros;
    uplink.lateness.ran(nowMicros);
    if (!circuit.isClosed() && circuit.id == Packet.circuitId(packet)) {
      circuit.receive(packet, from, nowMicros);
      stir(circuit);
    }
  }

  /** Sends what is due, and returns when to call again. Call it after anything else. */
  public long poll(long atMicros) {
    nowMicros = atMicros;
    uplink.lateness.ran(nowMicros);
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
        circuit.sender.reviewTurn(circuit.receiver.takenBytes, nowMicros);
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
    long dueAtMicros = Math.min(pacedAtMicros, nextAlarmMicros());
    uplink.lateness.expect(Math.max(dueAtMicros, nowMicros));
    return dueAtMicros;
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
    tally.add(Tally.HELD_UP, 1);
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

  /** The same for the packets of units, which may come by another link than those of hubs. */
  public int unitQueueMillis() {
    return downlink.unitMillis();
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

  /** A path is to be probed, and may then carry packets of that size. */
  void makeRoomFor(int packetBytes) {
    out = packetBytes > out.capacity() ? ByteBuffer.allocate(packetBytes) : out;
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
      if (circuit.sender.setup.betweenHubs() && --hubPaths == 0) {
        uplink.restart();
      }
    }
  }

  /** How many circuits to other hubs are open. */
  int hubPaths() {
    return hubPaths;
  }

  void sent(int packetBytes, TrafficClass turn, Charge charge) {
    int bytes = packetBytes + Packet.WIRE_HEADER_BYTES;
    uplink.round.sent(bytes);
    switch (charge) {
      case PACED -> pacer.sent(bytes);
      case UNWATCHED -> {
        pacer.sentUnpaced(bytes, nowMicros);
        uplink.round.delivered(bytes);
      }
      case LATE_ANSWER -> {}
    }
    if (turn != TrafficClass.BULK) {
      urgentBytes += bytes;
      bulkCreditBytes += bytes;
    } else if (bulkCreditBytes > 0) {
      bulkCreditBytes = (long) -BYTES_FOR_EACH_BULK_BYTE * bytes;
    }
    tally.add(Tally.SENT, 1);
    tally.add(Tally.BYTES_OUT, bytes);
  }

  void received(int packetBytes) {
    int bytes = packetBytes + Packet.WIRE_HEADER_BYTES;
    tally.add(Tally.BYTES_IN, bytes);
    downlink.received(bytes);
  }

  private void schedule(Circuit circuit) {
    for (TurnQueue each : turns) {
      boolean answering = each.trafficClass == TrafficClass.CONTROL && circuit.sender.isToUnit();
      (answering ? answers : each).offer(circuit);
    }
  }

  /** Sends packets while the pacer allows, and returns when it next will. */
  private long pace() {
    while (true) {
      TurnQueue turn = nextTurn();
      if (turn == null || (turn.trafficClass == TrafficClass.BULK && bulkCreditBytes <= 0)) {
        idleAtMicros = nowMicros;
      }
      if (turn == null) {
        return Long.MAX_VALUE;
      }
      if (socketFull || !pacer.allows()) {
        return pacer.hold();
      }
      long beforeBytes = urgentBytes;
      stir(turn.sendPacket(nowMicros));
      long bytes = urgentBytes - beforeBytes;
      answerLeadBytes =
          Math.clamp(
              answerLeadBytes + (turn.equals(answers) ? bytes : -bytes),
              0,
              MAX_ANSWER_LEAD_BYTES + Packet.USUAL_BYTES);
    }
  }

  private @Nullable TurnQueue nextTurn() {
    TurnQueue bulk = turns[TrafficClass.BULK.rank];
    if (bulkCreditBytes > 0 && bulk.isWanted()) {
      return bulk;
    }
    boolean answering = answers.isWanted();
    if (answering && answerLeadBytes < MAX_ANSWER_LEAD_BYTES) {
      return answers;
    }
    for (TurnQueue each : turns) {
      if (each.isWanted() && !(answering && each.equals(bulk))) {
        return each;
      }
    }
    return answering ? answers : null;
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
