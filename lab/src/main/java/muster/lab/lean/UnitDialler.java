package muster.lab.lean;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.socket.nio.NioSocketChannel;
import java.net.InetSocketAddress;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/** Opens units' TCP connections, and never more at once than it was allowed. Thread-safe. */
final class UnitDialler implements AutoCloseable {
  /** Does the slow steps of handshakes, so that a returning crowd delays no connected unit. */
  final ExecutorService handshakes;

  final LongAdder delayed = new LongAdder();
  private final Semaphore sockets;

  UnitDialler(int maxSockets, int handshakeThreads) {
    this.sockets = new Semaphore(maxSockets);
    this.handshakes =
        Executors.newFixedThreadPool(
            handshakeThreads, Thread.ofPlatform().name("unit-handshake-", 0).daemon().factory());
  }

  /** Null while all the sockets are in use. */
  @Nullable ChannelFuture connect(EventLoop thread, InetSocketAddress hub) {
    if (!sockets.tryAcquire()) {
      return null;
    }
    ChannelFuture connecting =
        new Bootstrap()
            .group(thread)
            .channel(NioSocketChannel.class)
            .option(ChannelOption.TCP_NODELAY, true)
            .handler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {}
                })
            .connect(hub);
    connecting.addListener(done -> {
      if (done.isSuccess()) {
        connecting.channel().closeFuture().addListener(_ -> sockets.release());
      } else {
        sockets.release();
      }
    });
    return connecting;
  }

  @Override
  public void close() {
    handshakes.shutdownNow();
  }
}
