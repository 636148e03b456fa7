package muster.hub.net;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import io.netty.handler.codec.TooLongFrameException;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import java.util.Objects;
import java.util.function.Consumer;
import javax.net.ssl.ExtendedSSLSession;
import javax.net.ssl.SSLHandshakeException;
import javax.net.ssl.SSLPeerUnverifiedException;
import muster.client.datagram.Secrets;
import muster.client.tls.Tls;
import muster.proof.codec.MalformedException;
import muster.proof.crypto.VerifyingKey;
import muster.protocol.wire.HubMessage.Refused;
import muster.protocol.wire.Message;
import muster.protocol.wire.Wire;
import org.jspecify.annotations.Nullable;

/** One TLS socket that carries frames, from its handshake until it ends. */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write or close ends in channelInactive.
final class Connection extends SimpleChannelInboundHandler<ByteBuf> {
  /** Closing a socket with unread input resets it, and the reset could overtake a refusal. */
  private static final int LINGER_MILLIS = 3_000;

  /** Whoever a connection reports to. */
  interface Owner {
    /** The other end has proved this key. The purpose is null if it named none. */
    default void secured(Connection connection, VerifyingKey key, @Nullable Purpose purpose) {}

    /** A frame has come, without its length. */
    default void received(Connection connection, byte[] frame) {}

    /** All that was sent has gone to the socket. */
    default void drained(Connection connection) {}

    /** The last call. {@code refused} says that one end would not have the other. */
    void ended(Connection connection, String reason, boolean refused);
  }

  private final Channel channel;
  private final SslHandler tls;
  private final LengthFieldBasedFrameDecoder frames;
  private final WireTap tap;
  private Consumer<Connection> wantsFlush;
  private SendQueue queue = new SendQueue();
  private Owner owner;
  private @Nullable Purpose purpose;
  private boolean reading = true;
  private boolean held;
  private boolean flushWanted;
  private boolean ended;
  private int lingeredMillis;
  private long sinceBypassedMillis = Integer.MAX_VALUE;

  /** Builds the channel's pipeline. */
  Connection(
      Channel channel,
      SslHandler tls,
      Traffic traffic,
      Consumer<Connection> wantsFlush,
      Owner owner) {
    this.channel = channel;
    this.tls = tls;
    this.tap = new WireTap(traffic);
    this.wantsFlush = wantsFlush;
    this.owner = owner;
    int header = Frame.LENGTH_BYTES;
    this.frames =
        new LengthFieldBasedFrameDecoder(header + Wire.MAX_FRAME_BYTES, 0, header, 0, header);
    channel.pipeline().addLast(tap, tls, frames, this);
  }

  Channel channel() {
    return channel;
  }

  /** Hands the connection to the owner that will use it. */
  void adopt(Owner newOwner, Purpose agreed, Traffic traffic) {
    owner = newOwner;
    purpose = agreed;
    tap.countIn(traffic);
    if (agreed == Purpose.BULK) {
      tls.setCumulator(BulkCumulators::forTls);
      frames.setCumulator(BulkCumulators::forFrames);
    }
  }

  /** Names who flushes it, after a move to another event loop. */
  void flushWith(Consumer<Connection> flusher) {
    wantsFlush = flusher;
  }

  boolean isOpen() {
    return !ended;
  }

  /** Whether a frame that is sent now would go straight to the socket. */
  boolean hasRoom() {
    return !ended && queue.isEmpty() && channel.isWritable();
  }

  /** Whether frames wait that have not yet been given to the socket. */
  boolean hasBacklog() {
    return !queue.isEmpty();
  }

  /** With a full queue, a frame of records is dropped, and any other ends the connection. */
  void send(Frame frame) {
    if (ended) {
      return;
    }
    if (hasRoom()) {
      write(frame);
    } else if (queue.offer(frame)) {
      flushSoon();
    } else if (frame.carriesRecords()) {
      tap.traffic().messagesDropped.increment();
    } else {
      close("it is not reading what it is sent");
    }
  }

  void flush() {
    while (!ended && channel.isWritable() && !queue.isEmpty()) {
      write(queue.remove());
    }
    flushWanted = false;
    channel.flush();
    if (hasRoom()) {
      owner.drained(this);
    }
  }

  void setReading(boolean wanted) {
    reading = wanted;
    channel.config().setAutoRead((reading && !held) || ended);
  }

  /** Stops reading on behalf of the link, so that the time still counts as silence. */
  void holdReads(boolean hold) {
    held = hold;
    setReading(reading);
  }

  /** The other end has been heard by datagram, so this connection's silence means nothing. */
  void heardElsewhere() {
    tap.heard();
  }

  /** The other end will hear of us by datagram, so pings need only keep the connection in being. */
  void spokeElsewhere() {
    sinceBypassedMillis = 0;
  }

  Secrets secrets() {
    return Secrets.of(
        (ExtendedSSLSession) tls.engine().getSession(), tls.engine().getUseClientMode());
  }

  /** Null for a ping, and for a malformed frame, which ends the connection. */
  @Nullable Message decode(byte[] frame) {
    try {
      Message message = Frame.decode(frame);
      if (message instanceof Message.Ping) {
        return null;
      }
      tap.traffic().messagesIn.increment();
      return message;
    } catch (MalformedException e) {
      refuseMalformed(e);
      return null;
    }
  }

  void refuseMalformed(MalformedException problem) {
    refuse(new Refused(Refused.Cause.MALFORMED, "malformed frame: " + problem.getMessage()));
  }

  /** Tells the other end why, and takes no more from it. */
  void refuse(Refused refusal) {
    if (ended) {
      return;
    }
    channel.writeAndFlush(new Frame(refusal).toBuffer());
    tls.closeOutbound();
    end("refused: " + refusal.text(), true);
    channel.pipeline().remove(LengthFieldBasedFrameDecoder.class);
    setReading(true);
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
    if (ended) {
      lingeredMillis += millis;
      if (lingeredMillis >= LINGER_MILLIS) {
        closeUnderTls();
      }
      return;
    }
    tap.age(millis, reading);
    queue.age(millis);
    sinceBypassedMillis += millis;
    if (tap.sinceReadMillis() > (purpose == null ? Purpose.LIVE : purpose).deadAfterMillis) {
      close("nothing heard for " + tap.sinceReadMillis() / 1000 + " s");
    } else if (purpose != null && tap.sinceWriteMillis() >= quietMillis(purpose) && hasRoom()) {
      ping();
    }
  }

  void ping() {
    channel.write(Frame.PING.toBuffer());
    flushSoon();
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
          Purpose.of(tls.engine().getApplicationProtocol()));
    } else {
      Throwable cause = handshake.cause();
      // TLS closes the socket itself, once its alert has gone out.
      end("the handshake failed: " + describe(cause), cause instanceof SSLHandshakeException);
    }
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, ByteBuf frame) {
    if (!ended) {
      owner.received(this, ByteBufUtil.getBytes(frame));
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
              "oversized frame: the limit is " + Wire.MAX_FRAME_BYTES + " bytes"));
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
    String text =
        Objects.requireNonNullElse(problem.getMessage(), problem.getClass().getSimpleName());
    return text.substring(0, Math.min(text.length(), 160));
  }

  private void closeUnderTls() {
    ChannelHandlerContext context = channel.pipeline().context(tls);
    if (context != null) {
      context.close();
    }
  }

  private int quietMillis(Purpose agreed) {
    return (sinceBypassedMillis > agreed.pingAfterMillis ? agreed : Purpose.BULK).pingAfterMillis;
  }

  private void write(Frame frame) {
    tap.traffic().messagesOut.increment();
    channel.write(frame.toBuffer());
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
      queue = new SendQueue();
      owner.ended(this, reason, refused);
    }
  }
}
