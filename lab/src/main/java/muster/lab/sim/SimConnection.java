package muster.lab.sim;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import muster.protocol.wire.Lane;
import muster.protocol.wire.Message;
import muster.protocol.wire.Wire;

/** A simulated link. Each way and lane is in order, and stalls when it is cut. */
final class SimConnection {
  private static final long DEAD_AFTER_MILLIS = 3_000;

  /** One machine's end. */
  record End(Machine machine, Consumer<Message> onMessage, Runnable onClosed) {}

  private static final class Pipe {
    final Deque<byte[]> stalled = new ArrayDeque<>();
    long lastMicros;
  }

  private final SimNetwork network;
  private final SimScheduler scheduler;
  private final List<End> ends;
  private final List<Pipe> pipes = List.of(new Pipe(), new Pipe(), new Pipe(), new Pipe());
  private final boolean[] closed = new boolean[2];
  private long aliveAtMillis;

  SimConnection(SimNetwork network, SimScheduler scheduler, End first, End second) {
    this.network = network;
    this.scheduler = scheduler;
    this.ends = List.of(first, second);
    this.aliveAtMillis = scheduler.millis();
  }

  boolean isOver() {
    return closed[0] && closed[1];
  }

  boolean touches(Machine machine) {
    return ends.get(0).machine().equals(machine) || ends.get(1).machine().equals(machine);
  }

  Machine otherEnd(Machine machine) {
    return ends.get(1 - sideOf(machine)).machine();
  }

  void send(Machine from, Lane lane, byte[] frame) {
    int side = sideOf(from);
    if (!closed[side]) {
      network.tampered(from, frame).forEach(told -> carry(side, lane, told));
    }
  }

  private void carry(int side, Lane lane, byte[] frame) {
    network.note(frame);
    Pipe pipe = pipes.get(2 * side + (lane == Lane.LIVE ? 0 : 1));
    long arrival =
        network.arrivalMicros(ends.get(side).machine(), ends.get(1 - side).machine(), frame.length);
    pipe.lastMicros = Math.max(pipe.lastMicros, arrival);
    scheduler.at(
        pipe.lastMicros,
        () -> {
          pipe.stalled.add(frame);
          drain(side, pipe);
        });
  }

  /** Closes one end now. The other finds out after what was sent has arrived, or by a timeout. */
  void close(Machine by) {
    int side = sideOf(by);
    closed[side] = true;
    Machine other = ends.get(1 - side).machine();
    if (by.running() && network.carries(by, other)) {
      long arrival = Math.max(pipes.get(2 * side).lastMicros, network.arrivalMicros(by, other, 0));
      scheduler.at(arrival, () -> drop(1 - side));
    }
  }

  /** Breaks it at both ends, losing what is on its way. */
  void reset() {
    drop(0);
    drop(1);
  }

  /** Lets stalled messages through, or gives the connection up as dead. */
  void tick() {
    Machine first = ends.get(0).machine();
    Machine second = ends.get(1).machine();
    boolean awake = first.responsive() && second.responsive() && !closed[0] && !closed[1];
    if (awake && network.carries(first, second) && network.carries(second, first)) {
      aliveAtMillis = scheduler.millis();
      for (int i = 0; i < pipes.size(); i++) {
        drain(i / 2, pipes.get(i));
      }
    } else if (scheduler.millis() - aliveAtMillis > DEAD_AFTER_MILLIS) {
      reset();
    }
  }

  private void drain(int side, Pipe pipe) {
    End to = ends.get(1 - side);
    while (!pipe.stalled.isEmpty() && network.carries(ends.get(side).machine(), to.machine())) {
      byte[] frame = pipe.stalled.removeFirst();
      if (!closed[1 - side]) {
        to.machine().perform(() -> to.onMessage().accept(Wire.decode(frame)));
      }
    }
  }

  private void drop(int side) {
    if (!closed[side]) {
      closed[side] = true;
      ends.get(side).machine().perform(ends.get(side).onClosed());
    }
  }

  private int sideOf(Machine machine) {
    return ends.getFirst().machine().equals(machine) ? 0 : 1;
  }
}
