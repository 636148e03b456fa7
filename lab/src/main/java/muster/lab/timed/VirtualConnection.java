package muster.lab.timed;

import java.nio.ByteBuffer;
import java.util.Objects;
import java.util.function.BiConsumer;
import muster.hub.net.Handshakes;
import muster.lab.scenario.Link;
import muster.protocol.wire.Wire;
import muster.transport.circuit.Carrier;
import muster.transport.circuit.Circuit;
import muster.transport.circuit.Endpoint;
import muster.transport.circuit.Protection;
import muster.transport.circuit.TrafficClass;
import org.jspecify.annotations.Nullable;

/**
 * One end of a connection, and its real circuit. The handshake takes CPU and link time, and pings
 * take neither. Packets that a real node would send inside TLS, before its datagrams are proved, go
 * as datagrams too.
 */
final class VirtualConnection {
  static final long DIAL_LIMIT_NANOS = 10 * Computer.SECOND;

  static final int HUB_DEAD_AFTER_MILLIS = 7_000;
  private static final int HANDSHAKE_BYTES = 1_400;

  /** A closed port ends the call at its first packet. */
  private static final int REFUSED_BYTES = 60;

  private static final int MAX_DATAGRAM_BYTES = 1_472;
  private static final int TAG_BYTES = 16;

  /** Takes the room of the real cipher's tag, and none of its time. */
  private record Unencrypted(int circuitId) implements Protection {
    @Override
    public void seal(ByteBuffer packet, long number) {
      packet.limit(packet.limit() + TAG_BYTES);
    }

    @Override
    public boolean open(ByteBuffer packet, long number) {
      packet.limit(packet.limit() - TAG_BYTES);
      return true;
    }
  }

  final Computer peer;
  final boolean dialled;
  private final VirtualPort port;
  private final Computer computer;
  private final int id;
  private final Carrier datagrams = this::carry;
  private @Nullable VirtualConnection other;
  private @Nullable Circuit circuit;
  private @Nullable Endpoint endpoint;

  /** Of a connection that was dialled. Only the other end's computer uses it. */
  private Handshakes.@Nullable Handshake theirHandshake;

  private long pingedNanos;
  private boolean closed;

  private VirtualConnection(VirtualPort port, Computer peer, boolean dialled, int id) {
    this.port = port;
    this.computer = port.computer;
    this.peer = peer;
    this.dialled = dialled;
    this.id = id;
    port.conduits.put(id, this);
  }

  /** Connects in two round trips and a half, or tells the owner that it is closed. */
  static VirtualConnection dial(VirtualPort port, Computer peer, long connectMillis) {
    Computer computer = port.computer;
    VirtualConnection conduit =
        new VirtualConnection(port, peer, true, computer.random.nextInt() | Integer.MIN_VALUE);
    long byNanos = computer.nanos() + connectMillis * Computer.MILLI;
    computer.later(computer.nanos() + 2 * conduit.roundTripNanos(), () -> conduit.call(byNanos));
    computer.later(
        computer.nanos() + Math.max(DIAL_LIMIT_NANOS, 4 * conduit.roundTripNanos()),
        () -> {
          if (conduit.other == null) {
            conduit.lose();
          }
        });
    return conduit;
  }

  /** Runs that a round trip after a dial, if the other machine would take the connection. */
  void whenReached(Runnable reached) {
    if (carriesBothWays() && computer.world().of(peer.id).running()) {
      computer.later(computer.nanos() + roundTripNanos(), reached);
    }
  }

  private boolean carriesBothWays() {
    return computer.world().carries(computer.id, peer.id)
        && computer.world().carries(peer.id, computer.id);
  }

  boolean isOpen() {
    return circuit != null && !closed;
  }

  /** Makes the listener for its circuit, which is about to be opened on that endpoint. */
  Circuit.Listener listener(Endpoint on, BiConsumer<TrafficClass, byte[]> received) {
    endpoint = on;
    return new Circuit.Listener() {
      @Override
      public void received(TrafficClass trafficClass, byte[] message) {
        received.accept(trafficClass, message);
      }

      @Override
      public void broken(String reason) {
        reset();
      }
    };
  }

  void send(TrafficClass trafficClass, byte[] frame, boolean guarded) {
    Objects.requireNonNull(circuit).send(trafficClass, frame, guarded, port.micros());
    port.stir();
  }

  int queuedBytes(TrafficClass trafficClass) {
    return Objects.requireNonNull(circuit).queuedBytes(trafficClass);
  }

  /** Ends it, with no word to the owner. */
  void close() {
    if (!closed) {
      closed = true;
      port.conduits.remove(id);
      if (circuit != null) {
        circuit.close();
      }
      if (computer.world().carries(computer.id, peer.id)) {
        computer.card.signal(peer, other != null ? other::reset : this::abandonTheirHandshake);
      }
    }
  }

  private void abandonTheirHandshake() {
    if (theirHandshake != null) {
      theirHandshake.abandon();
    }
  }

  void receive(ByteBuffer packet) {
    if (endpoint != null) {
      endpoint.receive(packet, datagrams, port.micros());
    }
  }

  private void carry(ByteBuffer packet) {
    if (packet.limit() <= MAX_DATAGRAM_BYTES) {
      computer.card.send(peer, Carrier.copyOf(packet));
    }
  }

  private void call(long byNanos) {
    if (closed) {
      return;
    }
    if (!carriesBothWays()) {
      long againNanos = computer.nanos() + Computer.SECOND;
      computer.later(againNanos, againNanos < byNanos ? () -> call(byNanos) : this::lose);
      return;
    }
    computer.card.stream(
        peer,
        computer.world().of(peer.id).running() ? HANDSHAKE_BYTES : REFUSED_BYTES,
        () -> {
          if (peer.card.socket() instanceof VirtualPort theirs) {
            theirHandshake =
                theirs.shakeHands(
                    computer,
                    false,
                    () -> new VirtualConnection(theirs, computer, false, id).answer(this));
          } else {
            peer.card.signal(computer, this::reset);
          }
        });
  }

  private void answer(VirtualConnection caller) {
    other = caller;
    if (!port.owner.admits(this)) {
      close();
      return;
    }
    computer.card.stream(
        peer, HANDSHAKE_BYTES, () -> peer.later(peer.nanos(), () -> caller.answered(this)));
    open();
  }

  private void answered(VirtualConnection answerer) {
    other = answerer;
    if (closed) {
      computer.card.signal(peer, answerer::reset);
    } else if (port.owner.admits(this)) {
      port.shakeHands(peer, true, () -> {});
      open();
    } else {
      lose();
    }
  }

  private void open() {
    boolean betweenHubs = computer.id.isHub() && peer.id.isHub();
    Carrier stream = packet -> carry(packet);
    Circuit.Setup setup =
        new Circuit.Setup(
            new Unencrypted(id),
            stream,
            dialled || betweenHubs ? datagrams : null,
            betweenHubs,
            Wire.MAX_FRAME_BYTES);
    circuit = port.owner.open(this, setup);
    pingedNanos = computer.nanos();
    port.owner.opened(this);
    port.stir();
    keepAlive(betweenHubs ? HUB_DEAD_AFTER_MILLIS * Computer.MILLI : 100 * Computer.SECOND);
  }

  private void reset() {
    if (!closed) {
      computer.later(computer.nanos(), this::lose);
    }
  }

  private void lose() {
    if (!closed) {
      close();
      port.owner.closed(this);
    }
  }

  private void keepAlive(long deadAfterNanos) {
    if (computer.nanos() - pingedNanos > deadAfterNanos) {
      lose();
    } else if (!closed) {
      VirtualConnection theirs = Objects.requireNonNull(other);
      if (computer.world().carries(computer.id, peer.id)) {
        computer.card.signal(peer, () -> theirs.pingedNanos = peer.nanos());
      }
      computer.later(computer.nanos() + deadAfterNanos / 7, () -> keepAlive(deadAfterNanos));
    }
  }

  private long roundTripNanos() {
    Link own = computer.state().link();
    Link theirs = computer.world().of(peer.id).link();
    double jitterMillis = (own.jitterMillis() + theirs.jitterMillis()) / 2;
    return (long) ((own.delayMillis() + theirs.delayMillis() + jitterMillis) * Computer.MILLI);
  }
}
