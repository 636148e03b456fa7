package muster.hub.api;

import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import muster.client.read.ClusterHubs;
import muster.proof.crypto.VerifyingKey;

/**
 * For a reader that came to the hub's port in the roster, and proved a key in the handshake. Only a
 * cluster token for that key counts there, and it needs no secret.
 */
final class ProvedKey extends ChannelDuplexHandler {
  private final VerifyingKey key;
  private final ClusterTokens tokens;

  ProvedKey(VerifyingKey key, ClusterTokens tokens) {
    this.key = key;
    this.tokens = tokens;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    if (message instanceof HttpRequest request) {
      String shown = request.headers().get(HttpHeaderNames.AUTHORIZATION, "");
      String token = tokens.completed(shown.substring(shown.indexOf(' ') + 1), key);
      request.headers().set(HttpHeaderNames.AUTHORIZATION, "Bearer " + token);
    }
    context.fireChannelRead(message);
  }

  @Override
  public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
    if (message instanceof HttpResponse response
        && response.status().equals(HttpResponseStatus.OK)) {
      response.headers().set(ClusterHubs.HEADER, tokens.hubsDigest());
    }
    var _ = context.write(message, promise);
  }
}
