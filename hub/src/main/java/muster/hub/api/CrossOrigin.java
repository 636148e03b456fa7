package muster.hub.api;

import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.cors.CorsConfigBuilder;
import io.netty.handler.codec.http.cors.CorsHandler;
import java.util.List;

/** Lets pages from the origins that the operator names call the API. They still need a token. */
final class CrossOrigin extends CorsHandler {
  private static final int PREFLIGHT_SECONDS = 600;

  CrossOrigin(List<String> origins) {
    super(
        CorsConfigBuilder.forOrigins(origins.toArray(String[]::new))
            .allowedRequestMethods(HttpMethod.GET, HttpMethod.POST)
            .allowedRequestHeaders(
                "authorization", "content-type", "last-event-id", "cache-control")
            .maxAge(PREFLIGHT_SECONDS)
            .build());
  }

  /**
   * A preflight is answered at once and needs no token, so a stranger could pile up the replies.
   */
  @Override
  public void channelRead(ChannelHandlerContext context, Object message) throws Exception {
    if (message instanceof HttpRequest request
        && request.method().equals(HttpMethod.OPTIONS)
        && !context.channel().isWritable()) {
      ApiConnection.hangUp(context);
    }
    super.channelRead(context, message);
  }
}
