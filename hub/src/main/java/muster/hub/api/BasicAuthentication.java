package muster.hub.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.Base64;

/**
 * Takes a token as the password of any user, for programs that know no other scheme. Later handlers
 * see it as a bearer token.
 */
final class BasicAuthentication extends ChannelDuplexHandler {
  private static final String BASIC = "Basic ";
  private static final String CHALLENGE = "Basic realm=\"Muster\"";

  /** Not to one who sent a bearer token, or a browser would ask for a password over the console. */
  private boolean offered;

  /** Only for a GET: a browser sends a password that it knows also with another site's POST. */
  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    if (message instanceof HttpRequest request) {
      String given = request.headers().get(HttpHeaderNames.AUTHORIZATION);
      offered =
          request.method().equals(HttpMethod.GET)
              && (given == null || given.regionMatches(true, 0, BASIC, 0, BASIC.length()));
      if (offered && given != null) {
        request.headers().set(HttpHeaderNames.AUTHORIZATION, "Bearer " + password(given));
      }
    }
    context.fireChannelRead(message);
  }

  @Override
  public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
    if (offered
        && message instanceof HttpResponse response
        && response.status().equals(HttpResponseStatus.UNAUTHORIZED)) {
      response.headers().add(HttpHeaderNames.WWW_AUTHENTICATE, CHALLENGE);
    }
    var _ = context.write(message, promise);
  }

  /** Empty unless it could be a token. */
  private static String password(String header) {
    try {
      String pair =
          new String(Base64.getDecoder().decode(header.substring(BASIC.length()).strip()), UTF_8);
      String password = pair.substring(pair.indexOf(':') + 1).strip();
      return password.chars().allMatch(c -> c > ' ' && c < 0x7f) ? password : "";
    } catch (IllegalArgumentException _) {
      return "";
    }
  }
}
