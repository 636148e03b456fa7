package muster.hub.datagram;

import java.net.SocketAddress;
import java.nio.ByteBuffer;
import java.util.function.Consumer;
import muster.client.datagram.Circuit;
import muster.client.datagram.Parcel;
import muster.client.datagram.Secrets;
import muster.client.datagram.Tally;
import muster.proof.codec.MalformedException;

/** A circuit on a port. Its public methods are for one other thread, and do not block. */
public final class Line {
  private static final long PROBE_EVERY_MILLIS = 1_000;
  private static final long NEW_MILLIS = 10_000;
  private static final long TELL_EVERY_MILLIS = 10_000;

  /** Whoever a line reports to, on the port's thread. */
  public interface Listener {
    /**
     * A whole message has come.
     *
     * @throws MalformedException to break the line
     */
    void received(byte[] message);

    /** Packets are coming, whether or not they finish a message. It is called now and then. */
    default void heard() {}

    /** The last call. */
    void broken(String reason);
  }

  final int number;
  final Agenda.Item item = new Agenda.Item(this::poll);
  private final Port port;
  private final Listener listener;
  private final Circuit circuit;
  private final long openedAtMillis = Port.nowMillis();
  private volatile SocketAddress address;
  private volatile boolean useful;
  private boolean broken;
  private long probedAtMillis = Port.nowMillis() - PROBE_EVERY_MILLIS;
  private long toldAtMillis = Port.nowMillis() - TELL_EVERY_MILLIS;

  Line(
      Port port,
      int self,
      int number,
      SocketAddress first,
      Secrets secrets,
      Tally tally,
      Listener listener) {
    this.port = port;
    this.number = number;
    this.address = first;
    this.listener = listener;
    Consumer<ByteBuffer> transmit = packet -> port.transmit(packet, address);
    this.circuit =
        new Circuit(
            self,
            secrets,
            tally,
            packet -> port.hooks().leaving(number, packet, transmit),
            listener::received);
  }

  /** Whether messages should go this way for now. */
  public boolean isUseful() {
    return useful;
  }

  /** Whether it has only just been opened, and so is worth probing before it is needed. */
  public boolean isNew() {
    return Port.nowMillis() - openedAtMillis < NEW_MILLIS;
  }

  /** Finds out whether it would be useful, unless it has lately. */
  public void probe() {
    if (Port.nowMillis() - probedAtMillis >= PROBE_EVERY_MILLIS) {
      probedAtMillis = Port.nowMillis();
      port.run(() -> {
        port.stir(this);
        circuit.probe(Port.nowMillis());
      });
    }
  }

  public void send(Parcel parcel) {
    port.run(() -> {
      port.stir(this);
      if (!circuit.offer(parcel, Port.nowMillis())) {
        fail("it is not reading what it is sent");
      }
    });
  }

  public void close() {
    port.run(this::end);
  }

  void receive(ByteBuffer packet, SocketAddress source) {
    if (broken) {
      return;
    }
    port.stir(this);
    long nowMillis = Port.nowMillis();
    try {
      Circuit.Arrival arrival = circuit.receive(packet, nowMillis);
      // Behind address translation, the other end can be reached only where its packets come from.
      if (arrival == Circuit.Arrival.NEWEST) {
        address = source;
      }
      if (arrival != Circuit.Arrival.IGNORED && nowMillis - toldAtMillis >= TELL_EVERY_MILLIS) {
        toldAtMillis = nowMillis;
        listener.heard();
      }
    } catch (MalformedException e) {
      fail("malformed datagram: " + e.getMessage());
    }
  }

  /** Returns when it is next due. */
  private long poll() {
    if (broken) {
      return Long.MAX_VALUE;
    }
    circuit.poll(Port.nowMillis());
    useful = circuit.isUseful();
    return circuit.dueAtMillis();
  }

  private void fail(String reason) {
    if (!broken) {
      end();
      port.afterReading(() -> listener.broken(reason));
    }
  }

  void end() {
    broken = true;
    port.remove(this);
  }
}
