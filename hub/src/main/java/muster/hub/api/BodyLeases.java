package muster.hub.api;

import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.util.ReferenceCountUtil;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Leases the memory of each request's body before it is read, or turns the request away. */
final class BodyLeases extends ChannelInboundHandlerAdapter {
  /** The bytes as they came, a copy, and the objects that they decode to. */
  private static final int HELD_PER_BYTE = 4;

  private final ApiMemory memory;

  /** That of the request which is being read. */
  private ApiMemory.@Nullable Lease lease;

  private boolean chunked;
  private boolean refused;

  BodyLeases(ApiMemory memory) {
    this.memory = memory;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    if (!refused && !hasRoomFor(message)) {
      refused = true;
      Responses.send(context, ApiMemory.refusal(), false, false)
          .addListener(ChannelFutureListener.CLOSE);
    }
    if (refused) {
      ReferenceCountUtil.release(message);
    } else {
      context.fireChannelRead(message);
    }
  }

  /** Hands over the lease of the request that has just been read whole. */
  ApiMemory.Lease take() {
    ApiMemory.Lease taken = Objects.requireNonNull(lease);
    lease = null;
    return taken;
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    free();
    context.fireChannelInactive();
  }

  /** A body in chunks has no known length, so its lease grows as they come. */
  private boolean hasRoomFor(Object message) {
    if (message instanceof HttpRequest request) {
      chunked = HttpUtil.isTransferEncodingChunked(request);
      long length = chunked ? 0 : HttpUtil.getContentLength(request, 0L);
      free();
      lease =
          memory.lease(
              request.headers().get(HttpHeaderNames.AUTHORIZATION), HELD_PER_BYTE * length);
      return lease != null;
    }
    return !(chunked && lease != null && message instanceof HttpContent chunk)
        || lease.grow((long) HELD_PER_BYTE * chunk.content().readableBytes());
  }

  private void free() {
    if (lease != null) {
      lease.close();
    }
  }
}
