package muster.depot.http;

import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.LastHttpContent;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One app's connection to a unit, as a blocking thread sees it: requests in order, each with a
 * stream for its body. The socket is read all the while, so it shows when the app has gone.
 */
public final class LocalConnection extends SimpleChannelInboundHandler<HttpObject> {
  /** The socket is not read while this many parts, of up to 8 KiB each, wait for the thread. */
  private static final int MAX_WAITING_PARTS = 32;

  private static final long IDLE_SECONDS = 30;
  private static final long LINGER_SECONDS = 2;

  private sealed interface Inbound {}

  private record RequestHead(HttpRequest request) implements Inbound {}

  private record BodyPart(ByteArrayInputStream bytes, boolean last) implements Inbound {}

  private record InputEnd() implements Inbound {}

  private final Channel channel;
  private final BlockingQueue<Inbound> parts = new LinkedBlockingQueue<>();
  private volatile boolean gone;

  // Used by the serving thread alone.
  private BodyPart current = new BodyPart(new ByteArrayInputStream(new byte[0]), true);

  public LocalConnection(Channel channel) {
    this.channel = channel;
  }

  /** Whether the app has hung up, or at least will send no more. */
  public boolean gone() {
    return gone;
  }

  /** The next request, or null if the app has gone or is idle. The last body must be read first. */
  public @Nullable HttpRequest nextRequest() throws IOException {
    if (!(take(IDLE_SECONDS) instanceof RequestHead(HttpRequest request))) {
      return null;
    }
    current = new BodyPart(new ByteArrayInputStream(new byte[0]), false);
    return request;
  }

  /** The body of the present request. It throws if the app goes before the body is whole. */
  public InputStream body() {
    return new InputStream() {
      @Override
      public int read() throws IOException {
        return filled().read();
      }

      @Override
      public int read(byte[] into, int offset, int length) throws IOException {
        return filled().read(into, offset, length);
      }
    };
  }

  /** Returns once the socket has taken it, so a slow app slows the thread and fills no memory. */
  public void send(HttpObject message) throws IOException {
    if (!channel.writeAndFlush(message).awaitUninterruptibly().isSuccess()) {
      throw new AppGoneException();
    }
  }

  /**
   * For a request that could not be read, whose rest is thrown away. To close while that still
   * comes would reset the connection, and the app would never see the reply.
   */
  void awaitHangUp() throws IOException {
    var _ = take(LINGER_SECONDS);
  }

  public boolean isClosed() {
    return !channel.isOpen();
  }

  public void close() {
    var _ = channel.close();
  }

  /** The app hung up in the middle of a request or a reply. */
  public static final class AppGoneException extends IOException {}

  @Override
  protected void channelRead0(ChannelHandlerContext context, HttpObject message) {
    boolean isSound = message.decoderResult().isSuccess();
    if (message instanceof HttpRequest request) {
      parts.add(new RequestHead(request));
    } else if (!isSound) {
      endInput();
    }
    if (isSound && message instanceof HttpContent content) {
      var bytes = new ByteArrayInputStream(ByteBufUtil.getBytes(content.content()));
      parts.add(new BodyPart(bytes, content instanceof LastHttpContent));
    }
    regulate();
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof ChannelInputShutdownEvent) {
      endInput();
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    endInput();
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    close();
  }

  private void endInput() {
    gone = true;
    parts.add(new InputEnd());
  }

  private void regulate() {
    channel.config().setAutoRead(parts.size() < MAX_WAITING_PARTS);
  }

  private InputStream filled() throws IOException {
    while (current.bytes().available() == 0 && !current.last()) {
      if (!(take(Long.MAX_VALUE) instanceof BodyPart next)) {
        throw new AppGoneException();
      }
      current = next;
    }
    return current.bytes();
  }

  private @Nullable Inbound take(long timeoutSeconds) throws IOException {
    if (parts.isEmpty() || parts.size() == MAX_WAITING_PARTS / 2) {
      channel.eventLoop().execute(this::regulate);
    }
    try {
      return parts.poll(timeoutSeconds, TimeUnit.SECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("Interrupted while waiting for an app.");
    }
  }
}
