package muster.lab.link;

import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import muster.lab.scenario.NodeId;
import muster.proof.roster.HubInfo;

/**
 * Puts a reader's connections to one hub on a unit's link. A hub cannot do that, as it does for the
 * unit's own, since it does not know where a reader sits.
 */
public final class ReaderRelay extends ChannelInitializer<Channel> {
  private final EmulatedNetwork network;
  private final HubInfo hub;

  private ReaderRelay(EmulatedNetwork network, HubInfo hub) {
    this.network = network;
    this.hub = hub;
  }

  /** Listens on loopback until the loops are shut down. {@code network} is the unit's. */
  public static InetSocketAddress start(
      EventLoopGroup loops, EmulatedNetwork network, HubInfo hub) {
    Channel listener =
        new ServerBootstrap()
            .group(loops)
            .channel(NioServerSocketChannel.class)
            .childOption(ChannelOption.AUTO_READ, false)
            .childHandler(new ReaderRelay(network, hub))
            .bind(InetAddress.getLoopbackAddress(), 0)
            .syncUninterruptibly()
            .channel();
    return (InetSocketAddress) listener.localAddress();
  }

  @Override
  protected void initChannel(Channel reader) {
    var dial =
        new Bootstrap()
            .group(reader.eventLoop())
            .channel(NioSocketChannel.class)
            .handler(new Forwarder(reader))
            .connect(hub.host(), hub.port());
    Channel onward = dial.channel();
    dial.addListener(dialled -> {
      if (!dialled.isSuccess()) {
        var _ = reader.close();
        return;
      }
      network.attach(onward, hold -> onward.config().setAutoRead(!hold));
      network.identify(onward, NodeId.hub(hub.id()));
      reader.pipeline().addLast(new Forwarder(onward));
      reader.config().setAutoRead(true);
    });
  }

  private static final class Forwarder extends ChannelInboundHandlerAdapter {
    private final Channel to;

    Forwarder(Channel to) {
      this.to = to;
    }

    @Override
    public void channelRead(ChannelHandlerContext from, Object bytes) {
      var _ = to.writeAndFlush(bytes);
    }

    @Override
    public void channelInactive(ChannelHandlerContext from) {
      var _ = to.close();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext from, Throwable cause) {
      var _ = from.close();
    }
  }
}
