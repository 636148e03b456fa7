package muster.transport.circuit;

import java.nio.ByteBuffer;
import muster.transport.circuit.Endpoint.Charge;
import muster.transport.circuit.QueueDelay.RoundTrip;
import org.jspecify.annotations.Nullable;

/** Makes a circuit's packets, and sends again what is lost. */
final class Sender {
  /** A smaller piece is not worth its label. */
  private static final int MIN_PIECE_BYTES = 32;

  /** For each class. It takes messages while it holds less, so the largest fits too. */
  private static final int MAX_QUEUED_BYTES = 8 << 20;

  /** A path with such a queue has a full link somewhere, and no room for parity. */
  private static final int QUEUE_MILLIS = 100;

  /** That of live records is worth less, and gives way sooner. */
  private static final int LIVE_QUEUE_MILLIS = 25;

  /** So an unhurried message still comes before another hub's report of it. */
  private static final double HOLD_ROUND_TRIPS = 0.4;

  private static final long MAX_HOLD_MICROS = 40_000;

  private static final long TOLD_MEMORY_MICROS = 300_000;

  /** What a hub tells of a rising queue is up to this far behind. */
  private static final int TOLD_LATE_MILLIS = 100;

  private static final long STATUS_EVERY_MICROS = 20_000;

  /** A busy hub often leaves packets unread for this long. */
  private static final int HUB_PAUSE_MILLIS = 60;

  /**
   * A hub's pace follows its paths to other hubs, which a unit's may not share. So a unit's answers
   * wait no longer than this for each packet, whatever the pacer says.
   */
  private static final long MAX_ANSWER_WAIT_MICROS = 500_000;

  final RttEstimator rtt = new RttEstimator();
  final QueueDelay outward = new QueueDelay();
  final QueueDelay bothWays = new QueueDelay();
  final Arrivals arrivals = new Arrivals();
  final PathFinder path;
  private final Endpoint endpoint;
  final Circuit.Setup setup;
  private final SendQueue[] queues;
  private final Flight flight;
  private final CongestionWindow window;
  private final ParityPlan parity;
  private final UplinkRound.Path uplinkPath = new UplinkRound.Path();
  long deliveredBytes;

  /** The queue that the other hub has on its downlink, as far as that is sure. */
  final RecentPeak toldDownlink = new RecentPeak(TOLD_MEMORY_MICROS);

  private final EarnedTurn earned;
  private long lastNumber;
  private long statusAtMicros;
  private long piecesSentAtMicros;
  private @Nullable Long owedEcho;

  Sender(Endpoint endpoint, Circuit.Setup setup, long nowMicros) {
    this.endpoint = endpoint;
    this.setup = setup;
    this.queues =
        TrafficClass.ALL.stream()
            .map(each -> new SendQueue(each, !setup.betweenHubs(), setup.maxMessageBytes()))
            .toArray(SendQueue[]::new);
    this.parity = new ParityPlan(setup.betweenHubs(), rtt);
    this.flight = new Flight(rtt, parity.loss, this::settled);
    this.path = new PathFinder(setup.stream(), setup.datagrams(), endpoint.random, nowMicros);
    this.window = new CongestionWindow(nowMicros);
    this.statusAtMicros = nowMicros;
    this.piecesSentAtMicros = nowMicros;
    this.earned = new EarnedTurn(nowMicros);
  }

  SendQueue queue(TrafficClass trafficClass) {
    return queues[trafficClass.rank];
  }

  boolean isToUnit() {
    return !endpoint.isUnit && !setup.betweenHubs();
  }

  int timeouts() {
    return flight.timeouts();
  }

  boolean isLossHeavy() {
    return window.isLossHeavy();
  }

  boolean isWindowFull() {
    return flight.bytes() >= window.bytes() || isPaced();
  }

  private boolean isPaced() {
    return endpoint.nowMicros() < window.pacedUntilMicros();
  }

  /** False if there is no room for a control message, which cannot be dropped. */
  boolean offer(Outgoing message) {
    SendQueue queue = queue(message.trafficClass);
    if (queue.bytes() < MAX_QUEUED_BYTES) {
      queue.add(message);
      return true;
    }
    endpoint.tally.add(Tally.DROPPED, 1);
    return message.trafficClass != TrafficClass.CONTROL;
  }

  /** Whether it would use a turn of that class. Lost records go in the turn of control. */
  boolean wants(TrafficClass turn) {
    if (earned.isYielding() && queue(TrafficClass.CONTROL).isReady()) {
      return turn == TrafficClass.BULK && !isWindowFull();
    }
    if (turn != TrafficClass.CONTROL) {
      return queue(turn).isReady()
          && !isWindowFull()
          && !(turn == TrafficClass.LIVE && isHolding())
          && !(turn == TrafficClass.BULK && endpoint.nowMicros() < window.bulkPacedUntilMicros());
    }
    // Control has room beyond the window, so that records never hold it up.
    return flight.bytes() < 2 * window.bytes()
        && endpoint.nowMicros() >= window.controlPacedUntilMicros()
        && (queue(turn).isReady()
            || mayResend(TrafficClass.REPAIR)
            || mayResend(TrafficClass.LIVE));
  }

  /** Whether the end of a live message waits for others to share its packet (RFC 896). */
  private boolean isHolding() {
    return endpoint.nowMicros() < Math.min(heldUntilMicros(), arrivals.dueAtMicros());
  }

  private long heldUntilMicros() {
    SendQueue live = queue(TrafficClass.LIVE);
    return live.bytes() == 0 || live.bytes() >= path.packetBytes() - Packet.OVERHEAD_BYTES
        ? Long.MIN_VALUE
        : live.dueAtMicros(
            Math.min(MAX_HOLD_MICROS, (long) (HOLD_ROUND_TRIPS * rtt.smoothedMicros())));
  }

  /** Sends one packet. Unless bulk has the turn, all the other classes fill it up. */
  void sendPacket(TrafficClass turn, int flags, long nowMicros) {
    boolean late = isToUnit() && (flags == Packet.URGENT || nowMicros >= answerDueAtMicros());
    piecesSentAtMicros = nowMicros;
    ByteBuffer out = begin(flags, nowMicros);
    int from = out.position();
    int end = piecesEnd();
    Piece first = null;
    Piece last = null;
    boolean guarded = false;
    for (SendQueue queue : queues) {
      TrafficClass each = queue.trafficClass;
      while (end - out.position() >= MIN_PIECE_BYTES
          && takesPart(queue, turn, flags == Packet.URGENT)) {
        boolean again = queue.hasLost();
        if (first == null && queue.bytes() > end - from) {
          end = from + queue.evenBytes(end - from);
        }
        Piece piece = queue.take(end - out.position());
        piece.write(out);
        if (last == null) {
          first = piece;
        } else {
          last.next = piece;
        }
        last = piece;
        endpoint.tally.add(again ? Tally.RESENT_BYTES : each.rank, piece.length);
        // A second loss would cost every proof at the other hub one more round trip.
        guarded |= piece.message.guarded || (again && each != TrafficClass.BULK);
      }
    }
    // A group is of consecutive packets, so one that has begun takes this one whatever it holds.
    if (parity.hasBegun() || gainsByParity(guarded, turn, nowMicros)) {
      joinGroup(out, from, guarded, nowMicros);
    }
    int bytes = finish(out, turn, late ? Charge.LATE_ANSWER : Charge.PACED);
    flight.add(lastNumber, bytes, first, nowMicros);
    window.sent(bytes, turn == TrafficClass.BULK && setup.betweenHubs(), nowMicros);
    path.choice.follow(isBacklogged(), nowMicros);
    if (parity.hasBegun()
        && parity.ends(last != null && continues(last.message, guarded), guarded, nowMicros)) {
      sendParity(nowMicros);
    }
  }

  /** Call it before the circuit is offered its turns, with all that has come by it. */
  void reviewTurn(long takenBytes, long nowMicros) {
    if (isToUnit()) {
      earned.review(queue(TrafficClass.CONTROL).bytes(), takenBytes, nowMicros);
    }
  }

  /** Does what is due, whatever the pacer says. */
  void poll(long nowMicros) {
    path.choice.follow(isBacklogged(), nowMicros);
    path.choice.review(deliveredBytes, rtt.smoothedMicros(), nowMicros);
    if (flight.expire(nowMicros)) {
      path.timedOut(flight.timeouts(), nowMicros);
      sendPacket(TrafficClass.CONTROL, Packet.URGENT, nowMicros);
    }
    if (nowMicros >= answerDueAtMicros()) {
      sendPacket(TrafficClass.CONTROL, 0, nowMicros);
    }
    if (nowMicros >= path.dueAtMicros()) {
      probe(nowMicros);
    }
  }

  long dueAtMicros() {
    long sendAtMicros =
        Math.min(answerDueAtMicros(), isHolding() ? heldUntilMicros() : Long.MAX_VALUE);
    return Math.min(
        Math.min(Math.min(sendAtMicros, unpacedAtMicros()), flight.dueAtMicros()),
        Math.min(path.dueAtMicros(), arrivals.dueAtMicros()));
  }

  private long unpacedAtMicros() {
    long atMicros = window.unpacedAtMicros(endpoint.nowMicros());
    return atMicros == Long.MAX_VALUE || queuedBytes() == 0 ? Long.MAX_VALUE : atMicros;
  }

  /** Whether more than a packet waits to be sent, or much has to be sent again. */
  private boolean isBacklogged() {
    return queuedBytes() > path.packetBytes() || window.isLossHeavy();
  }

  private long queuedBytes() {
    long bytes = 0;
    for (SendQueue queue : queues) {
      bytes += queue.bytes();
    }
    return bytes;
  }

  private long answerDueAtMicros() {
    if (!isToUnit() || !wants(TrafficClass.CONTROL)) {
      return Long.MAX_VALUE;
    }
    return Math.max(piecesSentAtMicros, queue(TrafficClass.CONTROL).waitingSinceMicros())
        + MAX_ANSWER_WAIT_MICROS;
  }

  /** Sends an acknowledgment by itself, if one is due and no other packet has carried it. */
  void sendAck(long nowMicros) {
    if (nowMicros >= arrivals.dueAtMicros()) {
      if (parity.hasBegun() && parity.ends(false, false, nowMicros)) {
        sendParity(nowMicros);
      }
      ByteBuffer out = begin(0, nowMicros);
      if (parity.hasBegun()) {
        joinGroup(out, out.position(), false, nowMicros);
      }
      finish(out, TrafficClass.CONTROL, Charge.UNWATCHED);
    }
  }

  /**
   * Answers a probe by the carrier in use, and also the way that it came. Either may be dead: a TLS
   * connection is, behind one segment that is too large for the path.
   */
  void echo(long token, Carrier from, long nowMicros) {
    owedEcho = token;
    if (!from.equals(path.carrier())) {
      sendParity(nowMicros);
      ByteBuffer out = beginBare(Packet.PROBE_REPLY, nowMicros).putLong(token);
      seal(out);
      from.carry(out);
    }
  }

  /** Returns the round trip that this ends, if it tells of a new packet. */
  @Nullable RoundTrip acknowledged(ByteBuffer in, int flags, int inwardMillis, long nowMicros) {
    Ack ack = Ack.read(in, flags, lastNumber);
    if (!flight.acknowledged(ack)) {
      return null;
    }
    int roundTripMillis = Math.max(0, Packet.wrap((long) ack.delayMillis() + inwardMillis));
    RoundTrip roundTrip =
        new RoundTrip(roundTripMillis, bothWays.sample(roundTripMillis, null, nowMicros));
    int queueMillis = outward.sample(ack.delayMillis(), roundTrip, nowMicros);
    long roundTripMicros = 1000L * roundTripMillis;
    rtt.sample(roundTripMicros);
    window.review(roundTripMicros, queueMillis, endpoint.uplink.isDraining(), nowMicros);
    if (window.isCrowded()) {
      outward.keepBase(nowMicros);
    }
    long sentAtMicros = nowMicros - roundTripMicros - rtt.ackDelayMicros() / 2;
    if (!isToUnit()) {
      // A unit has no other paths against which to tell jitter, or its hub's pauses, from a
      // queue.
      int jitterMillis =
          endpoint.isUnit
              ? HUB_PAUSE_MILLIS + 3 * outward.jitterMillis() / 2
              : outward.jitterMillis() / 2 + downlinkMillis(nowMicros);
      endpoint.uplink.sample(
          uplinkPath, Math.max(0, queueMillis - jitterMillis), sentAtMicros, nowMicros);
    } else if (endpoint.hubPaths() == 0) {
      // Nothing else could raise the rate, and a unit's queue is mostly in its own downlink.
      endpoint.uplink.sample(uplinkPath, 0, sentAtMicros, nowMicros);
    }
    return roundTrip;
  }

  /**
   * How much of the path's queue is in the other hub's downlink, and left to the origins' windows
   * to drain. An overflow cannot wait for them, and its losses may as well be those of this uplink.
   */
  private int downlinkMillis(long nowMicros) {
    int millis = toldDownlink.millis(nowMicros);
    return window.isLossHeavy() || millis <= 3 * SharedQueue.NOISE_MILLIS
        ? 0
        : millis + Math.min(millis, TOLD_LATE_MILLIS);
  }

  private void joinGroup(ByteBuffer out, int from, boolean guarded, long nowMicros) {
    addFlags(out, Packet.GUARDED);
    parity.add(lastNumber + 1, out, from, guarded, nowMicros);
  }

  private boolean gainsByParity(boolean guarded, TrafficClass turn, long nowMicros) {
    // What is in flight has left in about one round trip.
    int livePackets =
        turn == TrafficClass.LIVE
                && outward.usualMillis() < LIVE_QUEUE_MILLIS
                && endpoint.uplink.hasCarriedFirstGuess()
            ? 1 + (queue(turn).bytes() + flight.bytes() / 2) / path.packetBytes()
            : 0;
    return (guarded || turn != TrafficClass.BULK)
        && parity.isWorthAGroup(guarded, livePackets, nowMicros)
        && endpoint.hasRoomForParity()
        && outward.usualMillis() < QUEUE_MILLIS + 2 * outward.jitterMillis()
        && !window.isLossHeavy();
  }

  private boolean mayResend(TrafficClass trafficClass) {
    return queue(trafficClass).hasLost() && !isPaced() && !(isWindowFull() && window.isLossHeavy());
  }

  private boolean takesPart(SendQueue queue, TrafficClass turn, boolean timedOut) {
    if (!queue.isReady() || (timedOut && queue.hasLost())) {
      return queue.isReady();
    }
    return switch (queue.trafficClass) {
      case CONTROL -> true;
      case REPAIR, LIVE ->
          turn != TrafficClass.BULK && (!isWindowFull() || mayResend(queue.trafficClass));
      case BULK -> turn == TrafficClass.BULK;
    };
  }

  /** Whether the next packet will have more of the same, and so can join the same group. */
  private boolean continues(Outgoing last, boolean guarded) {
    return (last.guarded == guarded && last.sentBytes < last.bytes.length)
        || queue(last.trafficClass).hasLost();
  }

  /** The position in a packet up to which a piece's bytes would fit, were it not for its label. */
  private int piecesEnd() {
    return path.packetBytes() - Packet.TAG_BYTES - parity.labelBytes() - Piece.MAX_LABEL_BYTES;
  }

  /** Ends the group, if one has begun. */
  private void sendParity(long nowMicros) {
    if (!parity.hasBegun()) {
      return;
    }
    ParityGroup group = parity.group;
    int bytes = parity.labelBytes() + group.plain.longestBytes();
    // The path may have shrunk since then.
    int packets = Packet.MIN_BYTES + bytes > path.packetBytes() ? 0 : parity.parityPackets();
    for (int index = 0; index < packets; index++) {
      ByteBuffer out = beginBare(Packet.PARITY, nowMicros);
      if (index == 0) {
        group.writePlain(out);
      } else {
        group.writeWeighted(out);
      }
      endpoint.tally.add(
          Tally.RESENT_BYTES,
          finish(out, TrafficClass.CONTROL, Charge.UNWATCHED) - Packet.MIN_BYTES);
    }
    parity.clear();
  }

  /** It is not charged to the pacer: most are too large to leave the machine. */
  private void probe(long nowMicros) {
    // The first guess at the timeout is a second, and a probe each second fills a thin link.
    long timeoutMicros = rtt.isMeasured() ? rtt.probeTimeoutMicros() : flight.timeoutMicros();
    PathFinder.Probe probe = path.next(timeoutMicros, nowMicros);
    if (probe != null) {
      sendParity(nowMicros);
      endpoint.makeRoomFor(probe.bytes());
      ByteBuffer out = beginBare(Packet.PROBE, nowMicros).putLong(probe.token());
      int end = probe.bytes() - Packet.TAG_BYTES;
      seal(out.put(new byte[end - out.position()]));
      probe.carrier().carry(out);
    }
  }

  private void settled(Flight.Fate fate, int bytes, long sentAtMicros, @Nullable Piece pieces) {
    if (fate == Flight.Fate.ARRIVED) {
      window.arrived(bytes);
      if (isToUnit()) {
        endpoint.uplink.answered(bytes + Packet.WIRE_HEADER_BYTES, endpoint.nowMicros());
      }
      endpoint.uplink.loss.arrived(bytes + Packet.WIRE_HEADER_BYTES);
      endpoint.uplink.round.delivered(bytes + Packet.WIRE_HEADER_BYTES);
    }
    for (Piece piece = pieces; piece != null; piece = piece.next) {
      if (fate == Flight.Fate.ARRIVED) {
        queue(piece.message.trafficClass).arrived(piece);
        deliveredBytes += piece.length;
      } else {
        queue(piece.message.trafficClass).putBack(piece);
      }
    }
    if (fate == Flight.Fate.LOST) {
      window.lost(bytes);
      endpoint.uplink.loss.lost(outward.usualMillis(), endpoint.nowMicros());
      endpoint.uplink.round.lost(bytes + Packet.WIRE_HEADER_BYTES);
      endpoint.tally.add(Tally.LOST, 1);
    }
    if (fate != Flight.Fate.UNKNOWN) {
      path.settled(bytes, sentAtMicros, fate == Flight.Fate.ARRIVED, endpoint.nowMicros());
    }
  }

  private ByteBuffer beginBare(int flags, long nowMicros) {
    int clock = (int) (nowMicros / 1000) & Packet.CLOCK_MASK;
    return endpoint
        .buffer()
        .position(Packet.HEADER_BYTES)
        .putInt(flags << Packet.CLOCK_BITS | clock);
  }

  private ByteBuffer begin(int flags, long nowMicros) {
    ByteBuffer out = beginBare(flags, nowMicros);
    Ack ack = arrivals.report();
    if (ack != null) {
      addFlags(out, ack.write(out));
    }
    if (setup.betweenHubs() && nowMicros >= statusAtMicros) {
      statusAtMicros = nowMicros + STATUS_EVERY_MICROS;
      addFlags(out.putLong(endpoint.status()), Packet.STATUS);
    }
    if (owedEcho != null) {
      addFlags(out.putLong(owedEcho), Packet.PROBE_REPLY);
      owedEcho = null;
    }
    return out;
  }

  private static void addFlags(ByteBuffer out, int flags) {
    out.put(Packet.HEADER_BYTES, (byte) (out.get(Packet.HEADER_BYTES) | flags));
  }

  private int finish(ByteBuffer out, TrafficClass turn, Charge charge) {
    int bytes = seal(out);
    endpoint.sent(bytes, turn, charge);
    path.carrier().carry(out);
    return bytes;
  }

  private int seal(ByteBuffer out) {
    out.flip().putInt(0, setup.protection().circuitId()).putInt(Integer.BYTES, (int) ++lastNumber);
    setup.protection().seal(out, lastNumber);
    return out.limit();
  }
}
