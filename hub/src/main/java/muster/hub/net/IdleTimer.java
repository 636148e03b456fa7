package muster.hub.net;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;

/**
 * Times a socket's silences. It sits below TLS, so a large frame that crawls over a slow link is
 * not taken for silence.
 *
 * <p>Time passes only by {@link #age}, and not by a clock, so a hub that was itself paused or
 * starved does not blame its peers.
 */
final class IdleTimer extends ChannelDuplexHandler {
  private long sinceReadMillis;
  private long sinceWriteMillis;

  void age(int millis) {
    sinceReadMillis += millis;
    sinceWriteMillis += millis;
  }

  long sinceReadMillis() {
    return sinceReadMillis;
  }

  long sinceWriteMillis() {
    return sinceWriteMillis;
  }

  /** The answer to a dial is something heard. */
  @Override
  public void channelActive(ChannelHandlerContext context) {
    sinceReadMillis = 0;
    context.fireChannelActive();
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object bytes) {
    sinceReadMillis = 0;
    context.fireChannelRead(bytes);
  }

  @Override
  @SuppressWarnings("FutureReturnValueIgnored") // The future is the caller's own promise.
  public void write(ChannelHandlerContext context, Object bytes, ChannelPromise promise) {
    if (((ByteBuf) bytes).isReadable()) {
      sinceWriteMillis = 0;
    }
    context.write(bytes, promise);
  }
}
