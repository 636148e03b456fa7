package muster.lab.timed;

import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import muster.hub.net.Handshakes;
import muster.lab.load.Alarm;
import muster.transport.circuit.Circuit;
import muster.transport.circuit.Packet;

/** A node's UDP socket and the thread that runs its transport, as {@code hub.net.Port} does. */
final class VirtualPort implements NetworkCard.Socket {
  private static final int MAX_READS_IN_A_ROUND = 512;
  private static final int BUFFER_BYTES = 4 << 20;
  private static final int MAX_HELD_BYTES = 32 << 20;

  /** Whoever has the connections. */
  interface Owner {
    boolean admits(VirtualConnection conduit);

    /** Starts the circuit of a connection that is up. */
    Circuit open(VirtualConnection conduit, Circuit.Setup setup);

    void opened(VirtualConnection conduit);

    void closed(VirtualConnection conduit);

    /** Sends what is due, and returns when more will be, by the node's own clock. */
    long poll(long nowMicros);

    /** Between two rounds. */
    default long restNanos() {
      return 0;
    }
  }

  final Computer computer;
  final Owner owner;
  final Handshakes handshakes;
  final Map<Integer, VirtualConnection> conduits = new LinkedHashMap<>();

  /** The bytes of messages that have been received, and that the node has yet to take. */
  long heldBytes;

  private final Processor.Worker thread;
  private final Processor.Worker handshaker;
  private final Alarm alarm;
  private final ReceiveBuffer socket = new ReceiveBuffer(BUFFER_BYTES);
  private long restNanos = Long.MIN_VALUE;
  private long dueNanos = EventQueue.NEVER;
  private boolean working;
  private boolean skipsRest;

  VirtualPort(Computer computer, Owner owner) {
    this.computer = computer;
    this.owner = owner;
    this.thread = computer.processor.newWorker();
    this.handshaker = computer.processor.newWorker();
    this.handshakes =
        new Handshakes(
            handshaker::run,
            (millis, task) ->
                computer.later(
                    computer.nanos() + (hasStarted() ? millis * Computer.MILLI : 0), task));
    this.alarm = new Alarm(computer, this::startRound);
    computer.card.bind(this);
  }

  /** Runs that once this end has done its part of a handshake, unless it is abandoned first. */
  Handshakes.Handshake shakeHands(Computer other, boolean dialled, Runnable then) {
    Handshakes.Handshake handshake = handshakes.open(dialled);
    if (other.id.isHub()) {
      handshake.claimedByHub();
    }
    handshake.execute(() -> {
      computer.processor.charge(Cost.HANDSHAKE, hasStarted() ? 1 : 0);
      handshaker.then(then);
    });
    return handshake;
  }

  /** A real run does not start until its nodes have connected, however long that takes. */
  private boolean hasStarted() {
    return computer.nanos() >= 0;
  }

  long micros() {
    return computer.now().monotonicNanos() / 1_000;
  }

  @Override
  public void arriving(Computer from, byte[] datagram, long readyNanos) {
    socket.add(datagram, readyNanos, computer.nanos());
    wake(readyNanos);
  }

  /** Something has been queued, so the transport is to be polled in the next round. */
  void stir() {
    dueNanos = computer.nanos();
    wake(dueNanos);
  }

  /** Begins the next round as soon as the thread is free. */
  void endRest() {
    restNanos = Long.MIN_VALUE;
    skipsRest = working;
    stir();
  }

  /** The process has ended, and its kernel resets its connections. */
  void close() {
    computer.card.bind(null);
    List.copyOf(conduits.values()).forEach(VirtualConnection::close);
  }

  private void wake(long nanos) {
    if (!working) {
      alarm.setBy(Math.max(nanos, restNanos));
    }
  }

  private void startRound() {
    working = true;
    thread.run(this::round);
  }

  private void round() {
    int reads = 0;
    while (reads < MAX_READS_IN_A_ROUND
        && heldBytes <= MAX_HELD_BYTES
        && socket.readyNanos() <= computer.nanos()) {
      ByteBuffer packet = ByteBuffer.wrap(socket.take(computer.nanos()));
      reads++;
      VirtualConnection conduit = conduits.get(Packet.circuitId(packet));
      if (conduit != null) {
        conduit.receive(packet);
      }
    }
    computer.processor.charge(Cost.PACKET_IN, reads);
    long nowMicros = micros();
    long waitMicros = Math.min(owner.poll(nowMicros), nowMicros + 60_000_000) - nowMicros;
    dueNanos = computer.nanos() + 1_000 * Math.max(100, waitMicros);
    long pauseNanos = reads < MAX_READS_IN_A_ROUND ? owner.restNanos() : 0;
    thread.run(() -> endRound(pauseNanos));
  }

  private void endRound(long pauseNanos) {
    working = false;
    restNanos = computer.nanos() + (skipsRest ? 0 : pauseNanos);
    skipsRest = false;
    wake(Math.max(computer.nanos(), Math.min(dueNanos, socket.readyNanos())));
  }
}
