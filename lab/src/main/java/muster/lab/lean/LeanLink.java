package muster.lab.lean;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import io.netty.handler.codec.LengthFieldPrepender;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;
import muster.io.tls.Tls;
import muster.lab.load.Alarm;
import muster.proof.codec.MalformedException;
import muster.protocol.runner.UnitHost;
import muster.protocol.unit.UnitEffect.Dial;
import muster.protocol.unit.UnitEvent;
import muster.protocol.wire.Message;
import muster.protocol.wire.Wire;
import muster.transport.circuit.Carrier;
import muster.transport.circuit.Circuit;
import muster.transport.circuit.Endpoint;
import muster.transport.circuit.Packet;
import muster.transport.circuit.ProgressWatch;
import muster.transport.circuit.Protection;
import muster.transport.circuit.Tally;
import muster.transport.circuit.TrafficClass;
import org.jspecify.annotations.Nullable;

/** A lean unit's link to one hub: a TLS connection, and the circuit that takes its keys from it. */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write or close ends in channelInactive.
final class LeanLink implements UnitHost.Connection {
  private static final long REDIAL_NANOS = 50_000_000;

  private record Open(
      Endpoint endpoint, Circuit circuit, ProgressWatch watch, UnitLoop.Route route) {}

  private final Dial dial;
  private final InetSocketAddress address;
  private final LeanUnit unit;
  private final UnitLoop loop;
  private final UnitDialler dials;
  private final Alarm timer;
  private final Carrier stream = this::tunnel;
  private final Carrier datagrams = this::transmit;
  private final List<byte[]> early = new ArrayList<>();
  private final Queue<byte[]> received = new ArrayDeque<>();
  private @Nullable Channel channel;
  private @Nullable Open open;
  private @Nullable String brokenBy;
  private boolean delayed;
  private boolean closed;

  LeanLink(Dial dial, LeanUnit unit, UnitLoop loop, UnitDialler dials) {
    this.dial = dial;
    this.address = new InetSocketAddress(dial.hub().host(), dial.hub().port());
    this.unit = unit;
    this.loop = loop;
    this.dials = dials;
    this.timer = new Alarm(loop, () -> run(open == null ? this::connect : this::poll));
    timer.set(loop.nanos());
  }

  @Override
  public void send(Message message) {
    send(Wire.encode(message));
  }

  private void send(byte[] frame) {
    if (open == null) {
      early.add(frame);
    } else if (!closed) {
      open.circuit().send(TrafficClass.CONTROL, frame, true, nowMicros());
      poll();
    }
  }

  /** Closes the socket under TLS, as a whole unit does. */
  @Override
  public void close() {
    closed = true;

    if (open != null) {
      loop.routes.remove(open.route());
    }
    if (channel != null) {
      ChannelHandlerContext tls = channel.pipeline().context(SslHandler.class);
      var _ = tls == null ? channel.close() : tls.close();
    }
  }

  private void run(Runnable task) {
    unit.run(() -> {
      if (!closed) {
        task.run();
      }
    });
  }

  private void connect() {
    ChannelFuture connecting = dials.connect(loop.thread, address);
    if (connecting == null) {
      dials.delayed.add(delayed ? 0 : 1);
      delayed = true;
      timer.set(loop.nanos() + REDIAL_NANOS);
      return;
    }
    channel = connecting.channel();
    connecting.addListener(done ->
        run(done.isSuccess() ? this::reached : () -> end("cannot be reached at " + address)));
  }

  private void reached() {
    dials.handshakes.execute(() -> {
      SSLEngine engine = unit.tls().dialling(dial.hub().key(), List.of(Tls.UNIT_PROTOCOL));
      try {
        // It makes the key to exchange, which would hold up all the units of the loop.
        engine.beginHandshake();
      } catch (SSLException e) {
        throw new IllegalStateException(e);
      }
      loop.thread.execute(() -> run(() -> shakeHands(engine)));
    });
    unit.handle(new UnitEvent.Reached(dial.link()));
  }

  private void shakeHands(SSLEngine engine) {
    Channel connected = requireNonNull(channel);
    if (!connected.isActive()) {
      end("closed the connection");
      return;
    }
    SslHandler tls = new SslHandler(engine, dials.handshakes);
    // The unit's own rules say when to give up.
    tls.setHandshakeTimeoutMillis(0);
    connected
        .pipeline()
        .addLast(
            tls,
            new LengthFieldBasedFrameDecoder(
                Integer.BYTES + Wire.MAX_FRAME_BYTES, 0, Integer.BYTES, 0, Integer.BYTES),
            new LengthFieldPrepender(Integer.BYTES),
            new Frames(engine))
        .flush();
  }

  private void openCircuit(Protection protection) {
    Endpoint endpoint = Endpoint.forUnit(new Tally(), ThreadLocalRandom.current(), nowMicros());
    Circuit circuit =
        endpoint.open(
            new Circuit.Setup(protection, stream, datagrams, false, Wire.MAX_FRAME_BYTES),
            new Messages(),
            nowMicros());
    var route = new UnitLoop.Route(address, protection.circuitId());
    open = new Open(endpoint, circuit, new ProgressWatch(circuit), route);
    loop.routes.put(
        route,
        packet -> {
          if (!unit.isFull()) {
            run(() -> take(packet, datagrams));
          }
        });
    early.forEach(this::send);
    early.clear();
    poll();
  }

  private void take(ByteBuffer packet, Carrier from) {
    Open link = requireNonNull(open);
    link.endpoint().receive(packet, from, nowMicros());
    poll();
    ProgressWatch.Totals totals = link.watch().poll(nowMicros());
    while (!received.isEmpty()) {
      deliver(received.remove());
    }
    if (totals != null) {
      unit.handle(new UnitEvent.Moved(dial.link(), totals));
    }
    if (brokenBy != null) {
      end("sent a malformed message (" + brokenBy + ")");
    }
  }

  private void deliver(byte[] frame) {
    try {
      unit.handle(new UnitEvent.Received(dial.link(), Wire.decode(frame)));
    } catch (MalformedException e) {
      end("sent a malformed message (" + e.getMessage() + ")");
    }
  }

  private void poll() {
    timer.set(TimeUnit.MICROSECONDS.toNanos(requireNonNull(open).endpoint().poll(nowMicros())));
  }

  private long nowMicros() {
    return loop.nanos() / 1_000;
  }

  private void transmit(ByteBuffer packet) {
    loop.transmit(packet, address);
  }

  private void tunnel(ByteBuffer packet) {
    if (requireNonNull(channel).isWritable()) {
      channel.writeAndFlush(Unpooled.wrappedBuffer(Carrier.copyOf(packet)));
    }
  }

  private void end(String reason) {
    close();
    unit.handle(new UnitEvent.Closed(dial.link(), reason));
  }

  /** Keeps what the circuit completes until it has returned, since the unit will send on it. */
  private final class Messages implements Circuit.Listener {
    @Override
    public void received(TrafficClass trafficClass, byte[] message) {
      received.add(message);
    }

    @Override
    public void broken(String reason) {
      brokenBy = reason;
    }
  }

  private final class Frames extends SimpleChannelInboundHandler<ByteBuf> {
    private final SSLEngine engine;

    Frames(SSLEngine engine) {
      this.engine = engine;
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
      if (event instanceof SslHandshakeCompletionEvent handshake && handshake.isSuccess()) {
        run(() -> openCircuit(Tls.protection(engine.getSession(), true)));
      }
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf bytes) {
      byte[] frame = ByteBufUtil.getBytes(bytes);
      run(
          Packet.isPacket(frame)
              ? () -> take(ByteBuffer.wrap(frame), stream)
              : () -> deliver(frame));
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      run(() -> end("closed the connection"));
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable problem) {
      run(() -> end("closed the connection (" + Tls.cause(problem) + ")"));
    }
  }
}
