package muster.hub.net;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.nio.ByteBuffer;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Predicate;
import muster.protocol.wire.Wire;
import muster.transport.circuit.Carrier;
import muster.transport.circuit.Circuit;
import muster.transport.circuit.Protection;
import muster.transport.circuit.TrafficClass;
import muster.transport.mesh.Mesh;
import org.jspecify.annotations.Nullable;

/** A circuit on a port, for other threads. No method blocks. */
public final class CircuitHandle {
  /** The way to and from one address of the other end, through the port's hooks. */
  private final class Address implements Carrier {
    final SocketAddress address;
    final Predicate<ByteBuffer> socket;
    final Consumer<ByteBuffer> leave = this::leave;
    final Consumer<ByteBuffer> arrive = this::arrive;

    Address(SocketAddress address) {
      this.address = address;
      this.socket = packet -> port.send(packet, source, address);
    }

    @Override
    public void carry(ByteBuffer packet) {
      port.hooks.leaving(remote, packet, leave);
    }

    @Override
    public boolean equals(@Nullable Object other) {
      return this == other || (other instanceof Address that && address.equals(that.address));
    }

    @Override
    public int hashCode() {
      return address.hashCode();
    }

    private void leave(ByteBuffer packet) {
      if (port.isItsThread()) {
        port.unsent.send(packet, socket);
      } else {
        var _ = socket.test(packet);
      }
    }

    private void arrive(ByteBuffer packet) {
      if (port.isItsThread()) {
        receive(packet, this);
      } else {
        port.run(() -> receive(packet, this));
      }
    }
  }

  final Remote remote;
  final int id;
  private final Port port;
  private final Carrier stream;
  private @Nullable Circuit circuit;
  private volatile @Nullable InetAddress source;
  private @Nullable Address latest;
  private volatile long heardAtMicros;

  CircuitHandle(Port port, Remote remote, int id, Consumer<byte[]> tunnel) {
    this.port = port;
    this.remote = remote;
    this.id = id;
    this.stream = packet -> tunnel.accept(Carrier.copyOf(packet));
  }

  /**
   * Queues a message. Any thread may call it.
   *
   * @param guarded whether it is worth parity, which mends a loss with no round trip
   */
  public void send(TrafficClass trafficClass, byte[] message, boolean guarded) {
    port.run(() -> circuit().send(trafficClass, message, guarded, Port.nowMicros()));
  }

  /** Takes a packet that came inside the TLS connection. One that is dropped is sent again. */
  public void tunnelled(byte[] packet) {
    if (port.isBehind()) {
      return;
    }
    port.hold(packet.length);
    port.run(() -> {
      port.release(packet.length);
      receive(ByteBuffer.wrap(packet), stream);
    });
  }

  /** Runs a task on the port's thread, once fewer bytes of that class than this wait to be sent. */
  public void whenUnder(int bytes, TrafficClass trafficClass, Runnable task) {
    port.runWhen(() -> circuit().isClosed() || circuit().queuedBytes(trafficClass) < bytes, task);
  }

  /** It changes whenever a true packet comes. */
  public long heardAtMicros() {
    return heardAtMicros;
  }

  public void close() {
    port.run(() -> {
      circuit().close();
      port.remove(this);
    });
  }

  void open(
      Mesh mesh, Protection protection, @Nullable SocketAddress first, Circuit.Listener listener) {
    Circuit.Setup setup =
        new Circuit.Setup(
            protection,
            stream,
            first == null ? null : at(first),
            remote instanceof Remote.Hub,
            Wire.MAX_FRAME_BYTES);
    circuit =
        remote instanceof Remote.Hub(int hub)
            ? mesh.open(hub, setup, listener, Port.nowMicros())
            : mesh.endpoint().open(setup, listener, Port.nowMicros());
  }

  /** Has its packets leave from the address at which the caller reached this hub. */
  void answerFrom(InetAddress local, InetSocketAddress caller) {
    port.run(() -> source = port.sourceFor(local, caller));
  }

  /** Takes a datagram that names this circuit, on the port's thread. */
  void arriving(ByteBuffer packet, SocketAddress sender) {
    port.hooks.arriving(remote, packet, at(sender).arrive);
  }

  private Address at(SocketAddress address) {
    if (latest == null || !latest.address.equals(address)) {
      latest = new Address(address);
    }
    return latest;
  }

  private void receive(ByteBuffer packet, Carrier from) {
    if (!port.isFull()) {
      port.endpoint().receive(circuit(), packet, from, Port.nowMicros());
      heardAtMicros = circuit().heardAtMicros();
    }
  }

  /** Opening it was the port's first task for this line. */
  private Circuit circuit() {
    return Objects.requireNonNull(circuit);
  }
}
