package muster.hub.net;

import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.ssl.SslHandler;
import java.net.InetSocketAddress;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import javax.net.ssl.SSLEngine;
import muster.io.tls.Tls;
import muster.proof.roster.HubInfo;

/** Opens connections in either direction. */
@SuppressWarnings("FutureReturnValueIgnored") // Listeners have no result.
final class Sockets {

  private static final int HANDSHAKE_MILLIS = 30_000;

  private final Threads threads;
  private final Tls tls;
  private final LinkHooks hooks;
  private final SocketTuning tuning = new SocketTuning();

  final Handshakes handshakes;
  private final SocketLoop nodeLoop;

  Sockets(Threads threads, Tls tls, LinkHooks hooks) {
    this.threads = threads;
    this.tls = tls;
    this.hooks = hooks;
    this.handshakes =
        new Handshakes(
            threads.handshakes,
            (millis, task) ->
                CompletableFuture.delayedExecutor(millis, TimeUnit.MILLISECONDS, Runnable::run)
                    .execute(task));
    this.nodeLoop = new SocketLoop(threads.loop(), threads::onLoop);
  }

  /** Each accepted connection goes to {@code accepted}, and then reports to the owner. */
  ChannelFuture listen(
      InetSocketAddress address, TlsConnection.Owner owner, Consumer<TlsConnection> accepted) {
    return new ServerBootstrap()
        .group(threads.loop())
        .channel(
            Epoll.isAvailable() ? EpollServerSocketChannel.class : NioServerSocketChannel.class)
        .option(ChannelOption.SO_REUSEADDR, true)
        .handler(initializer(tuning::useBbr))
        .childHandler(
            initializer(
                channel -> accepted.accept(open(channel, tls.listening(Purpose.PROTOCOLS), owner))))
        .bind(address);
  }

  /** The connection goes to {@code dialled} before it connects, and then reports to the owner. */
  ChannelFuture dial(
      HubInfo hub,
      InetSocketAddress address,
      int connectMillis,
      TlsConnection.Owner owner,
      Consumer<TlsConnection> dialled) {
    return new Bootstrap()
        .group(threads.loop())
        .channel(Epoll.isAvailable() ? EpollSocketChannel.class : NioSocketChannel.class)
        .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, connectMillis)
        // Or else a dialled socket could hold the port that a hub on this machine is about to bind.
        .option(ChannelOption.SO_REUSEADDR, true)
        .handler(
            initializer(channel -> {
              dialled.accept(open(channel, tls.dialling(hub.key(), Purpose.HUB_PROTOCOLS), owner));
              hooks.identified(channel, new Remote.Hub(hub.id()));
            }))
        .connect(address);
  }

  private TlsConnection open(Channel channel, SSLEngine engine, TlsConnection.Owner owner) {
    tuning.tune(channel);
    Handshakes.Handshake handshake = handshakes.open(engine.getUseClientMode());
    channel.closeFuture().addListener(_ -> handshake.abandon());
    if (!engine.getUseClientMode()) {
      channel.pipeline().addLast(new HubClaim(handshake::claimedByHub));
    }
    SslHandler handler = new SslHandler(engine, handshake);
    handler.setHandshakeTimeoutMillis(HANDSHAKE_MILLIS);
    // The connection has its own limit on saying goodbye, and does not log a warning at it.
    handler.setCloseNotifyFlushTimeoutMillis(0);
    TlsConnection connection = new TlsConnection(channel, handler, nodeLoop::flushSoon, owner);
    nodeLoop.keep(connection);
    hooks.opened(channel, connection::holdReads);
    return connection;
  }

  private static ChannelInitializer<Channel> initializer(Consumer<Channel> setUp) {
    return new ChannelInitializer<>() {
      @Override
      protected void initChannel(Channel channel) {
        setUp.accept(channel);
      }
    };
  }
}
