package muster.hub.net;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;

/**
 * Notices a caller whose first bytes offer a hub's protocol. TLS sends that name in the clear, and
 * itself reads it only in the slow step that {@link Handshakes} has to order. It proves nothing.
 */
final class HubClaim extends ChannelInboundHandlerAdapter {
  private final Runnable claimed;

  HubClaim(Runnable claimed) {
    this.claimed = claimed;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object bytes) {
    if (bytes instanceof ByteBuf hello
        && Purpose.HUB_PROTOCOLS.stream().anyMatch(hello.toString(ISO_8859_1)::contains)) {
      claimed.run();
    }
    context.fireChannelRead(bytes);
    if (!context.isRemoved()) {
      context.pipeline().remove(this);
    }
  }
}
