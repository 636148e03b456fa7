package muster.hub.api;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.util.List;
import java.util.TreeSet;
import muster.client.read.ApiException;
import muster.proof.codec.MalformedException;
import muster.protocol.replica.DamagedException;
import org.jspecify.annotations.Nullable;

/** Finds a request's route, checks its token and parameters, and turns failures into replies. */
final class Router {
  private static final System.Logger LOG = System.getLogger(Router.class.getName());
  private static final String BEARER = "Bearer ";

  private final List<Route> routes;
  private final Tokens tokens;
  private final KindGuard guard = new KindGuard(new ReadLog());

  Router(List<Route> routes, Tokens tokens) {
    this.routes = List.copyOf(routes);
    this.tokens = tokens;
  }

  boolean hasToken(HttpRequest request) {
    try {
      return grantOf(request.headers().get(HttpHeaderNames.AUTHORIZATION))
          .role()
          .includes(Role.COURIER);
    } catch (ApiException _) {
      return false;
    }
  }

  /** Null if the token has that role now. */
  Reply.@Nullable Whole refusalOfToken(@Nullable String authorization, Role role) {
    try {
      return grantOf(authorization).role().includes(role) ? null : replyTo(noToken());
    } catch (ApiException e) {
      return replyTo(e);
    }
  }

  private static Reply.Whole replyTo(ApiException refusal) {
    return Reply.error(refusal.httpStatus(), String.valueOf(refusal.getMessage()));
  }

  private Grant grantOf(@Nullable String authorization) throws ApiException {
    return authorization != null && authorization.regionMatches(true, 0, BEARER, 0, BEARER.length())
        ? tokens.grantOf(authorization.substring(BEARER.length()).strip())
        : Grant.NOTHING;
  }

  private static ApiException noToken() {
    return new ApiException(
        401,
        "The token is missing, wrong, expired or revoked. Send `Authorization: Bearer TOKEN`, with the token"
            + " in the hub's api.json or one from `muster token add`.");
  }

  Reply answer(
      String method,
      String uri,
      @Nullable String authorization,
      @Nullable String lastEventId,
      byte[] body,
      ApiMemory.Lease lease) {
    try {
      QueryStringDecoder target = decode(uri);
      Grant grant = grantOf(authorization);
      Route route = find(method, target.path(), grant.role());
      for (String name : target.parameters().keySet()) {
        if (!route.parameters().contains(name)) {
          throw ApiException.badRequest(
              "Unknown parameter %s. %s takes %s."
                  .formatted(name, route.path(), new TreeSet<>(route.parameters())));
        }
      }
      var request =
          new Request(
              target.path(),
              target.parameters(),
              lastEventId,
              body,
              lease,
              grant,
              again -> admit(grantOf(authorization), route, again));
      admit(grant, route, request);
      Reply reply = route.handler().handle(request);
      // A read may have waited a minute. A change has been made by now, so its reply must say so.
      Reply refusal =
          route.role() == Role.ADMIN ? null : refusalOfToken(authorization, route.role());
      if (refusal != null) {
        reply.discard();
        return refusal;
      }
      return reply instanceof Reply.Streamed(String type, String name, Reply.Writer writer)
          ? new Reply.Streamed(type, name, out -> writer.writeTo(new WhileAllowed(out, request)))
          : reply;
    } catch (ApiException e) {
      return replyTo(e);
    } catch (InterruptedException e) {
      return Reply.error(503, "The hub is stopping. Ask another hub.");
    } catch (IOException | RuntimeException e) {
      if (e instanceof DamagedException || e.getCause() instanceof DamagedException) {
        return Reply.error(503, "This hub cannot read its disk just now. Ask another hub.");
      }
      LOG.log(Level.ERROR, "An API request failed", e);
      return Reply.error(500, "The hub failed to answer; its log says why. Ask another hub.");
    }
  }

  private void admit(Grant grant, Route route, Request request) throws ApiException {
    if (!grant.role().includes(route.role())) {
      throw noToken();
    }
    guard.admit(grant, route.disclosure(), request);
  }

  private Route find(String method, String path, Role role) throws ApiException {
    boolean otherMethod = false;
    for (Route route : routes) {
      if (!route.matches(path)) {
        continue;
      }
      // Monitors ask for a health check with HEAD, and the codec leaves its body out.
      if (!route.method().equals(method)
          && !(method.equals("HEAD") && route.role() == Role.ANYONE)) {
        otherMethod = true;
      } else if (role.includes(route.role())) {
        return route;
      } else if (role != Role.ANYONE) {
        throw new ApiException(
            403,
            "This needs a token with the role %s. Make one with `muster token add --role %<s`."
                .formatted(route.role().word()));
      }
    }
    if (role == Role.ANYONE) {
      throw noToken();
    }
    throw otherMethod
        ? new ApiException(405, "This path does not take " + method + ". See /v1/openapi.json.")
        : new ApiException(404, "No such path. /v1/openapi.json lists them.");
  }

  private static QueryStringDecoder decode(String uri) throws ApiException {
    try {
      return RequestTarget.decode(uri);
    } catch (MalformedException e) {
      throw ApiException.badRequest(String.valueOf(e.getMessage()));
    }
  }
}
