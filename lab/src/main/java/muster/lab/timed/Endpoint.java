package muster.lab.timed;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import muster.client.datagram.Tally;

/** A node's UDP socket and its connections, as {@code hub.datagram.Port} runs them. */
final class Endpoint implements NetworkCard.Socket {
  /** While there is traffic, a hub works in rounds. */
  private static final long ROUND_NANOS = 1_500_000;

  private static final int MAX_READS_IN_A_ROUND = 512;
  private static final int BUFFER_BYTES = 4 << 20;
  private static final int MAX_HELD_BYTES = 8 << 20;

  /** Whoever has the connections. */
  interface Owner {
    boolean admits(Conduit conduit);

    void opened(Conduit conduit);

    void received(Conduit conduit, byte[] frame);

    void closed(Conduit conduit);
  }

  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record Waiting(Computer from, byte[] datagram, long readyNanos) {}

  final Computer computer;
  final Owner owner;
  final Tally tally = new Tally();
  final Map<Computer, Conduit> current = new HashMap<>();
  final Set<Conduit> all = new LinkedHashSet<>();

  /** The bytes of messages that have been received, and that the node has yet to take. */
  long heldBytes;

  private final Processor.Worker thread;
  private final Alarm alarm;
  private final ArrayDeque<Waiting> socket = new ArrayDeque<>();
  private final List<Conduit> stirred = new ArrayList<>();
  private long socketBytes;
  private long restNanos = Long.MIN_VALUE;
  private boolean working;

  Endpoint(Computer computer, Owner owner) {
    this.computer = computer;
    this.owner = owner;
    this.thread = computer.processor.newWorker();
    this.alarm = new Alarm(computer, this::startRound);
    computer.card.bind(this);
  }

  @Override
  public void arriving(Computer from, byte[] datagram, long readyNanos) {
    if (socketBytes < BUFFER_BYTES || socket.element().readyNanos >= computer.nanos()) {
      socket.add(new Waiting(from, datagram, readyNanos));
      socketBytes += datagram.length;
      wake(readyNanos);
    }
  }

  /** Has the circuit polled in the next round. */
  void stir(Conduit conduit) {
    stirred.add(conduit);
    wake(computer.nanos());
  }

  /** The process has ended, and its kernel resets its connections. */
  void close() {
    computer.card.bind(null);
    List.copyOf(all).forEach(Conduit::close);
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
        && !socket.isEmpty()
        && socket.element().readyNanos <= computer.nanos()) {
      Waiting next = socket.remove();
      socketBytes -= next.datagram.length;
      reads++;
      Conduit conduit = current.get(next.from);
      if (conduit != null) {
        conduit.receive(next.datagram);
      }
    }
    computer.processor.charge(Cost.PACKET_IN, reads);
    stirred.forEach(Conduit::poll);
    stirred.clear();
    boolean rests = computer.id.isHub() && reads < MAX_READS_IN_A_ROUND;
    thread.run(() -> endRound(rests ? ROUND_NANOS : 0));
  }

  private void endRound(long pauseNanos) {
    working = false;
    restNanos = computer.nanos() + pauseNanos;
    if (!stirred.isEmpty()) {
      wake(computer.nanos());
    } else if (!socket.isEmpty()) {
      wake(socket.element().readyNanos);
    }
  }
}
