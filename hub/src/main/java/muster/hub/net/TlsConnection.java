package muster.hub.net;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import io.netty.handler.codec.TooLongFrameException;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.nio.ByteBuffer;
import java.util.function.Consumer;
import javax.net.ssl.SSLHandshakeException;
import javax.net.ssl.SSLPeerUnverifiedException;
import muster.io.tls.Tls;
import muster.proof.codec.MalformedException;
import muster.proof.crypto.VerifyingKey;
import muster.proof.log.Run;
import muster.protocol.wire.HubMessage;
import muster.protocol.wire.HubMessage.Refused;
import muster.protocol.wire.Message;
import muster.protocol.wire.Wire;
import muster.transport.circuit.Circuit;
import muster.transport.circuit.Packet;
import muster.transport.circuit.Protection;
import muster.transport.circuit.TunnelQueue;
import org.jspecify.annotations.Nullable;

/**
 * One TLS socket, from its handshake until it ends. Once it has a circuit, it carries only pings, a
 * refusal, and those packets that cannot go as datagrams.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write or close ends in channelInactive.
final class TlsConnection extends SimpleChannelInboundHandler<ByteBuf> {
  /** Closing a socket with unread input resets it, and the reset could overtake a refusal. */
  private static final int LINGER_MILLIS = 3_000;

  private static final int LENGTH_BYTES = Integer.BYTES;

  /** While the circuit is heard, pings need only keep the connection in being. */
  private static final int KEEP_ALIVE_MILLIS = 20_000;

  /** Whoever a connection reports to. */
  interface Owner {
    /** The other end has proved this key. The version and purpose are null if it named none. */
    default void secured(
        TlsConnection connection,
        VerifyingKey key,
        @Nullable String version,
        @Nullable Purpose purpose) {}

    /** A ping has come. */
    default void pinged(TlsConnection connection) {}

    /** Part of a roster has come. */
    default void rosterCame(TlsConnection connection, Run run) {
      connection.refuseMalformed("that message belongs in a packet");
    }

    /** All that was sent has gone to the socket. */
    default void drained(TlsConnection connection) {}

    /** The last call. {@code refused} says that one end would not have the other. */
    void ended(TlsConnection connection, String reason, boolean refused);
  }

  private final Channel channel;
  private final SslHandler tls;
  private final IdleTimer tap = new IdleTimer();
  private final TunnelQueue tunnelled = new TunnelQueue();
  private final Consumer<TlsConnection> wantsFlush;
  private Owner owner;
  private @Nullable Purpose purpose;
  private @Nullable CircuitHandle line;
  private long lineHeardAtMicros;
  private boolean flushWanted;
  private boolean released;
  private volatile boolean ended;
  private int lingeredMillis;
  private long sinceLineHeardMillis = Integer.MAX_VALUE;

  /** Builds the channel's pipeline. */
  TlsConnection(Channel channel, SslHandler tls, Consumer<TlsConnection> wantsFlush, Owner owner) {
    this.channel = channel;
    this.tls = tls;
    this.wantsFlush = wantsFlush;
    this.owner = owner;
    channel.pipeline().addLast(tap, tls, frames(Packet.MAX_BYTES), this);
  }

  /** From now on a frame may be as large as any message. */
  void allowLargeFrames() {
    channel
        .pipeline()
        .replace(LengthFieldBasedFrameDecoder.class, null, frames(Wire.MAX_FRAME_BYTES));
  }

  private static LengthFieldBasedFrameDecoder frames(int maxBytes) {
    return new LengthFieldBasedFrameDecoder(
        LENGTH_BYTES + maxBytes, 0, LENGTH_BYTES, 0, LENGTH_BYTES);
  }

  Channel channel() {
    return channel;
  }

  /** What the two ends have agreed on; null if that is nothing that this release speaks. */
  @Nullable Purpose agreed() {
    return Purpose.of(tls.engine().getApplicationProtocol());
  }

  /** Hands the connection to the owner that will use it. */
  void adopt(Owner newOwner, Purpose agreed) {
    owner = newOwner;
    purpose = agreed;
  }

  /** Gives up the channel, still open and secured, and has no more to do with it. */
  Channel release() {
    released = true;
    channel.pipeline().remove(this).remove(tap).remove(LengthFieldBasedFrameDecoder.class);
    return channel;
  }

  /** Starts its circuit, which ends when it does. */
  CircuitHandle openLine(
      Port port, Remote remote, @Nullable SocketAddress address, Circuit.Listener listener) {
    Protection protection =
        Tls.protection(tls.engine().getSession(), tls.engine().getUseClientMode());
    line =
        port.open(
            remote,
            address,
            protection,
            packet -> Threads.runOn(channel.eventLoop(), () -> tunnel(packet)),
            listener);
    if (!tls.engine().getUseClientMode()
        && channel.localAddress() instanceof InetSocketAddress local
        && channel.remoteAddress() instanceof InetSocketAddress caller) {
      line.answerFrom(local.getAddress(), caller);
    }
    return line;
  }

  /** Safe on any thread. */
  boolean isOpen() {
    return !ended;
  }

  /** Whether a frame that is sent now would go straight to the socket. */
  boolean hasRoom() {
    return !ended && channel.isWritable();
  }

  void send(Message message) {
    write(Wire.encode(message));
  }

  void flush() {
    flushWanted = false;
    channel.flush();
    writeTunnelled();
    if (hasRoom()) {
      owner.drained(this);
    }
  }

  /** Stops reading on behalf of the link. */
  void holdReads(boolean hold) {
    channel.config().setAutoRead(!hold || ended);
  }

  void refuseMalformed(String problem) {
    refuse(new Refused(Refused.Cause.MALFORMED, "malformed frame: " + problem));
  }

  /** Tells the other end why, and takes no more from it. */
  void refuse(Refused refusal) {
    if (ended) {
      return;
    }
    send(refusal);
    channel.flush();
    tls.closeOutbound();
    end("refused: " + refusal.text(), true);
    channel.pipeline().remove(LengthFieldBasedFrameDecoder.class);
    holdReads(false);
  }

  void close(String reason) {
    close(reason, false);
  }

  void close(String reason, boolean refused) {
    end(reason, refused);
    if (tls.handshakeFuture().isDone()) {
      channel.close();
    } else {
      // TLS would hold the socket for seconds, waiting to say goodbye.
      closeUnderTls();
    }
  }

  /** Lets time pass: pings a quiet link, and closes a dead one. */
  void age(int millis) {
    if (released) {
      return;
    }
    if (ended) {
      lingeredMillis += millis;
      if (lingeredMillis >= LINGER_MILLIS) {
        closeUnderTls();
      }
      return;
    }
    tap.age(millis);
    if (line != null && line.heardAtMicros() != lineHeardAtMicros) {
      lineHeardAtMicros = line.heardAtMicros();
      sinceLineHeardMillis = 0;
    }
    sinceLineHeardMillis += millis;
    long silentMillis = Math.min(tap.sinceReadMillis(), sinceLineHeardMillis);
    if (silentMillis > (purpose == null ? Purpose.HUB : purpose).deadAfterMillis) {
      close("nothing heard for " + silentMillis / 1000 + " s");
    } else if (purpose != null && tap.sinceWriteMillis() >= quietMillis(purpose) && hasRoom()) {
      ping();
    }
  }

  void ping() {
    send(new Message.Ping());
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event)
      throws SSLPeerUnverifiedException {
    if (ended || !(event instanceof SslHandshakeCompletionEvent handshake)) {
      return;
    }
    if (handshake.isSuccess()) {
      owner.secured(
          this,
          Tls.peerKey(tls.engine().getSession()),
          Tls.peerVersion(tls.engine().getSession()),
          agreed());
    } else {
      Throwable cause = handshake.cause();
      // TLS closes the socket itself, once its alert has gone out.
      end("the handshake failed: " + describe(cause), cause instanceof SSLHandshakeException);
    }
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, ByteBuf frame) {
    if (!ended) {
      take(ByteBufUtil.getBytes(frame));
    }
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    if (channel.isWritable()) {
      flushSoon();
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    end("closed by the other end", false);
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable problem) {
    if (problem instanceof TooLongFrameException) {
      refuse(
          new Refused(
              Refused.Cause.MALFORMED,
              "oversized frame: the limit is " + Packet.MAX_BYTES + " bytes"));
    } else {
      close(describe(problem));
    }
  }

  @Override
  public String toString() {
    return String.valueOf(channel.remoteAddress());
  }

  /** A short cause for a log line. Some exceptions quote all the bytes that they did not like. */
  static String describe(Throwable problem) {
    String text = Tls.cause(problem);
    return text.substring(0, Math.min(text.length(), 160));
  }

  private void closeUnderTls() {
    ChannelHandlerContext context = channel.pipeline().context(tls);
    if (context != null) {
      context.close();
    }
  }

  private int quietMillis(Purpose agreed) {
    return sinceLineHeardMillis > agreed.pingAfterMillis
        ? agreed.pingAfterMillis
        : KEEP_ALIVE_MILLIS;
  }

  private void take(byte[] frame) {
    if (Packet.isPacket(frame) && line != null) {
      line.tunnelled(frame);
      return;
    }
    try {
      switch (Wire.decode(frame)) {
        case Message.Ping _ -> owner.pinged(this);
        case HubMessage.RosterUpdate(Run run) -> owner.rosterCame(this, run);
        case Refused refusal -> close("it refused: " + refusal.text(), true);
        default -> refuseMalformed("that message belongs in a packet");
      }
    } catch (MalformedException e) {
      refuseMalformed(describe(e));
    }
  }

  private void tunnel(byte[] packet) {
    tunnelled.add(packet, Port.nowMicros());
    writeTunnelled();
  }

  private void writeTunnelled() {
    byte[] packet;
    while (hasRoom() && (packet = tunnelled.poll(Port.nowMicros())) != null) {
      write(packet);
    }
  }

  private void write(byte[] frame) {
    channel.write(
        Unpooled.wrappedBuffer(
            ByteBuffer.allocate(LENGTH_BYTES).putInt(frame.length).array(), frame));
    flushSoon();
  }

  private void flushSoon() {
    if (!flushWanted) {
      flushWanted = true;
      wantsFlush.accept(this);
    }
  }

  private void end(String reason, boolean refused) {
    if (!ended) {
      ended = true;
      if (line != null) {
        line.close();
      }
      owner.ended(this, reason, refused);
    }
  }
}
