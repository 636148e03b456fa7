package muster.hub.api;

import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.timeout.ReadTimeoutHandler;
import io.netty.util.ReferenceCountUtil;
import org.jspecify.annotations.Nullable;

/** Turns a request away by its head alone, so that a stranger's body is never held in memory. */
final class RequestFilter extends ChannelInboundHandlerAdapter {
  private static final int TOO_LARGE = 413;
  private static final int LINGER_SECONDS = 2;

  private final Router router;
  private final boolean crowded;
  private boolean refused;

  /** {@code crowded} says that this connection is one more than the server takes. */
  RequestFilter(Router router, boolean crowded) {
    this.router = router;
    this.crowded = crowded;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    if (!refused && message instanceof HttpRequest request) {
      Reply.Whole refusal = refusal(request, context.pipeline().get(ProvedKey.class) != null);
      if (refusal != null) {
        refused = true;
        ChannelFuture sent = Responses.send(context, refusal, false, false);
        if (refusal.status() == TOO_LARGE) {
          // Closing with input unread resets the connection, and the sender would never see why.
          context.pipeline().addFirst(new ReadTimeoutHandler(LINGER_SECONDS));
        } else {
          sent.addListener(ChannelFutureListener.CLOSE);
        }
      }
    }
    if (refused) {
      ReferenceCountUtil.release(message);
    } else {
      context.fireChannelRead(message);
    }
  }

  /** At the hub's port in the roster, which anyone can reach, every request needs a token. */
  private Reply.@Nullable Whole refusal(HttpRequest request, boolean needsToken) {
    if (crowded) {
      return Reply.error(503, "The hub has too many readers. Try again, or ask another hub.");
    }
    if (request.decoderResult().isFailure()) {
      return Reply.error(
          400,
          "This is not HTTP, or its URL or headers are over 16 KiB, or it has over 128 headers.");
    }
    if (request.headers().contains(HttpHeaderNames.EXPECT)
        && !HttpUtil.is100ContinueExpected(request)) {
      return Reply.error(417, "The only Expect header that the hub knows is 100-continue.");
    }
    long length = HttpUtil.getContentLength(request, 0L);
    if (needsToken || length > 0 || HttpUtil.isTransferEncodingChunked(request)) {
      Reply.Whole refusal =
          router.refusalOfToken(request.headers().get(HttpHeaderNames.AUTHORIZATION), Role.COURIER);
      if (refusal != null) {
        return refusal;
      }
    }
    if (length > ApiServer.MAX_BODY_BYTES) {
      return Reply.error(
          TOO_LARGE, "A request's body is at most " + ApiServer.MAX_BODY_BYTES + " bytes.");
    }
    return null;
  }
}
