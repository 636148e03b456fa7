package muster.depot.http;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpServerExpectContinueHandler;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.net.BindException;
import java.net.HttpURLConnection;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Consumer;
import muster.api.serve.UnauthenticatedConnections;

/** Serves HTTP, with a virtual thread for each connection. */
public final class UnitServer implements Closeable {
  /**
   * Of those that have shown the token. Those past it get a 503. Past twice as many, they are
   * closed unanswered.
   */
  private static final int MAX_CONNECTIONS = 1024;

  private final EventLoopGroup loop =
      new MultiThreadIoEventLoopGroup(
          1, new DefaultThreadFactory("unit-api", true), NioIoHandler.newFactory());
  private final AtomicInteger connections = new AtomicInteger();
  private final ReadWriteLock answering = new ReentrantReadWriteLock();
  private final Routes routes;
  private final UnauthenticatedConnections strangers;
  private final Channel listener;
  private volatile boolean isClosed;

  /** What a server does with its requests. */
  public interface Routes {
    boolean hasToken(HttpRequest request);

    void answer(HttpRequest request, LocalConnection app) throws IOException;

    void refuse(LocalConnection app, int status, String reason) throws IOException;

    void fail(LocalConnection app, Exception cause) throws IOException;
  }

  /** Serves on loopback, with no TLS. */
  public UnitServer(Routes routes, int port) throws BindException {
    this(routes, new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), port), _ -> {});
  }

  /** {@code belowHttp} adds a new connection's first handlers, such as that of TLS. */
  public UnitServer(Routes routes, InetSocketAddress address, Consumer<Channel> belowHttp)
      throws BindException {
    this.routes = routes;
    // Netty logs a lack of file handles. A first log line opens the file of time zones, and failing
    // to would end the server's one thread.
    var _ = ZonedDateTime.now(ZoneId.systemDefault());
    this.strangers = new UnauthenticatedConnections(routes::hasToken);
    ChannelFuture bound =
        new ServerBootstrap()
            .group(loop)
            .channel(NioServerSocketChannel.class)
            .childOption(ChannelOption.ALLOW_HALF_CLOSURE, true)
            .childHandler(
                new ChannelInitializer<SocketChannel>() {
                  @Override
                  protected void initChannel(SocketChannel channel) {
                    belowHttp.accept(channel);
                    accept(channel);
                  }
                })
            .bind(address)
            .awaitUninterruptibly();
    listener = bound.channel();
    if (!bound.isSuccess()) {
      close();
      throw new BindException(bound.cause().getMessage());
    }
    var _ = loop.terminationFuture().addListener(_ -> endProcessUnlessClosed());
  }

  /** It would otherwise listen and never answer, and no supervisor would start it again. */
  private void endProcessUnlessClosed() {
    if (!isClosed) {
      System.err.println("error: The thread of the unit's server has ended.");
      System.exit(1);
    }
  }

  /** That of a server on loopback. */
  public String url() {
    return "http://127.0.0.1:" + port();
  }

  public int port() {
    return ((InetSocketAddress) listener.localAddress()).getPort();
  }

  /** Gives requests under way a second to finish. */
  @Override
  public void close() {
    isClosed = true;
    try {
      if (answering.writeLock().tryLock(1, TimeUnit.SECONDS)) {
        answering.writeLock().unlock();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    loop.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
  }

  private void accept(Channel channel) {
    LocalConnection app = new LocalConnection(channel);
    if (connections.get() - strangers.count() >= 2 * MAX_CONNECTIONS) {
      app.close();
      return;
    }
    strangers.admit(channel);
    channel.pipeline().addLast(new HttpServerExpectContinueHandler(), app);
    connections.incrementAndGet();
    Thread.ofVirtual().name("unit-app").start(() -> serve(app));
  }

  private void serve(LocalConnection app) {
    try {
      for (HttpRequest request; (request = app.nextRequest()) != null; ) {
        if (request.decoderResult().isFailure()) {
          routes.refuse(
              app,
              HttpURLConnection.HTTP_BAD_REQUEST,
              "This is not HTTP, or its URL or headers are over 16 KiB, or it has over 128 headers.");
          app.awaitHangUp();
          return;
        }
        answer(request, app);
        // Closing with input unread resets the connection, and the app would never see the reply.
        app.body().transferTo(OutputStream.nullOutputStream());
        if (!HttpUtil.isKeepAlive(request)) {
          return;
        }
      }
    } catch (IOException | RejectedExecutionException gone) {
      // The app has hung up, or the unit is stopping.
    } finally {
      connections.decrementAndGet();
      app.close();
    }
  }

  private void answer(HttpRequest request, LocalConnection app) throws IOException {
    answering.readLock().lock();
    try {
      if (connections.get() - strangers.count() > MAX_CONNECTIONS) {
        routes.fail(app, new IOException("Over 1,024 connections are open. Nothing was written."));
      } else {
        routes.answer(request, app);
      }
    } finally {
      answering.readLock().unlock();
    }
  }
}
