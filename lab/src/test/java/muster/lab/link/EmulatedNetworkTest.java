package muster.lab.link;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import muster.lab.scenario.NodeId;
import muster.lab.scenario.Scenarios;
import muster.lab.scenario.Timeline;
import muster.lab.scenario.World;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Hub h0, which echoes all that it hears, and unit u0, over a real socket. */
class EmulatedNetworkTest {
  private final EventLoopGroup loop = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
  private final CompletableFuture<Void> readsHeld = new CompletableFuture<>();
  private EmulatedNetwork network;
  private Channel hub;
  private Socket unit;

  private void connect(World world) throws Exception {
    network = new EmulatedNetwork(0, world, 1);
    try (ServerSocket server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      Bootstrap bootstrap = new Bootstrap().group(loop).channel(NioSocketChannel.class);
      hub =
          bootstrap.handler(new Echoing()).connect(server.getLocalSocketAddress()).sync().channel();
      unit = server.accept();
    }
  }

  private final class Echoing extends ChannelInitializer<Channel> {
    @Override
    protected void initChannel(Channel channel) {
      channel
          .pipeline()
          .addLast(
              new SimpleChannelInboundHandler<ByteBuf>() {
                @Override
                protected void channelRead0(ChannelHandlerContext context, ByteBuf bytes) {
                  var _ = context.writeAndFlush(bytes.retain());
                }
              });
      network.attach(
          channel,
          held -> {
            channel.config().setAutoRead(!held);
            readsHeld.complete(null);
          });
      network.identify(channel, NodeId.unit(0));
    }
  }

  @AfterEach
  void close() throws Exception {
    unit.close();
    loop.shutdownGracefully(0, 5, SECONDS).sync();
  }

  private static byte[] noise(int size) {
    byte[] bytes = new byte[size];
    new SplittableRandom(size).nextBytes(bytes);
    return bytes;
  }

  @Test
  void aDamagedLinkPushesBackAndDeliversEveryByteInOrder() throws Exception {
    connect(
        Scenarios.withEvents(
                """
                {'at_s': 0, 'do': 'link', 'on': 'h0,u0', 'delay_ms': 2, 'jitter_ms': 3,
                 'loss_pct': 5, 'up_mbit': 20}
                """)
            .at(0));
    byte[] sent = noise(1 << 20);
    Thread sender = Thread.startVirtualThread(() -> send(sent));
    assertThat(unit.getInputStream().readNBytes(sent.length)).isEqualTo(sent);
    sender.join();
    assertThat(readsHeld).isDone();
    assertThat(network.wireBytesIn()).isGreaterThan(sent.length);
  }

  @Test
  void aPartitionHoldsWritesBackUntilItHeals() throws Exception {
    Timeline timeline =
        Scenarios.withEvents("{'at_s': 0, 'do': 'partition', 'sides': ['h0', 'u0'], 'for_s': 1}");
    connect(timeline.at(0));
    byte[] sent = noise(200_000);
    ChannelFuture written = hub.writeAndFlush(Unpooled.wrappedBuffer(sent));
    assertThat(hub.eventLoop().submit(hub::isWritable).get()).isFalse();
    assertThat(written.isDone()).isFalse();
    assertThat(unit.getInputStream().available()).isZero();

    network.change(timeline.at(1000));
    assertThat(unit.getInputStream().readNBytes(sent.length)).isEqualTo(sent);
    assertThat(written.sync().isSuccess()).isTrue();
  }

  @Test
  void aCloseFollowsTheDataAcrossTheLink() throws Exception {
    connect(Scenarios.withEvents("{'at_s': 0, 'do': 'link', 'on': 'h0', 'delay_ms': 50}").at(0));
    hub.writeAndFlush(Unpooled.wrappedBuffer(noise(100))).sync();
    hub.close().sync();
    assertThat(unit.getInputStream().readAllBytes()).isEqualTo(noise(100));
  }

  private void send(byte[] bytes) {
    try {
      unit.getOutputStream().write(bytes);
    } catch (IOException e) {
      throw new AssertionError(e);
    }
  }
}
