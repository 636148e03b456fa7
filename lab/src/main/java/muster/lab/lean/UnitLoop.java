package muster.lab.lean;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.FixedRecvByteBufAllocator;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.DatagramPacket;
import io.netty.channel.socket.nio.NioDatagramChannel;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import muster.lab.load.Alarm;
import muster.transport.circuit.Packet;

/** One thread, and the UDP socket that all its units share. Use it only on that thread. */
final class UnitLoop implements Alarm.Clock {
  private static final int BUFFER_BYTES = 4 << 20;
  private static final int MAX_READS_IN_A_ROUND = 256;

  /** Hubs tell circuits apart by their ids, and not by their addresses. So does this. */
  record Route(InetSocketAddress hub, int circuitId) {}

  final EventLoop thread;
  final Map<Route, Consumer<ByteBuffer>> routes = new HashMap<>();
  private final Channel socket;

  UnitLoop(EventLoop thread) {
    this.thread = thread;
    this.socket =
        new Bootstrap()
            .group(thread)
            .channel(NioDatagramChannel.class)
            .option(ChannelOption.SO_RCVBUF, BUFFER_BYTES)
            .option(ChannelOption.SO_SNDBUF, BUFFER_BYTES)
            .option(
                ChannelOption.RECVBUF_ALLOCATOR,
                new FixedRecvByteBufAllocator(Packet.MAX_BYTES)
                    .maxMessagesPerRead(MAX_READS_IN_A_ROUND))
            .handler(new Arrivals())
            .bind(0)
            .syncUninterruptibly()
            .channel();
  }

  @Override
  public long nanos() {
    return System.nanoTime();
  }

  @Override
  public void later(long nanos, Runnable action) {
    var _ = thread.schedule(action, nanos - nanos(), TimeUnit.NANOSECONDS);
  }

  /** Sends the packet or loses it. The buffer may be used again afterwards. */
  void transmit(ByteBuffer packet, InetSocketAddress hub) {
    var copy = socket.alloc().directBuffer(packet.limit()).writeBytes(packet.duplicate().rewind());
    var _ = socket.writeAndFlush(new DatagramPacket(copy, hub));
  }

  private final class Arrivals extends SimpleChannelInboundHandler<DatagramPacket> {
    @Override
    protected void channelRead0(ChannelHandlerContext context, DatagramPacket datagram) {
      ByteBuffer packet = ByteBuffer.wrap(ByteBufUtil.getBytes(datagram.content()));
      Consumer<ByteBuffer> link =
          routes.get(new Route(datagram.sender(), Packet.circuitId(packet)));
      if (link != null) {
        link.accept(packet);
      }
    }
  }
}
