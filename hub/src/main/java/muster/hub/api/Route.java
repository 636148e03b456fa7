package muster.hub.api;

import java.io.IOException;
import java.util.Set;

/**
 * One operation of the API. A test holds the routes to {@code openapi.json}.
 *
 * @param path exact, or ending in one {@code {name}} that stands for the last segment
 * @param parameters the query parameters that it takes; any other is refused, since a misspelt
 *     {@code max_age_ms} must not pass for none
 */
public record Route(
    String method,
    String path,
    Role role,
    Disclosure disclosure,
    Set<String> parameters,
    Handler handler) {

  /** Runs on a virtual thread of its own, and may block. Refuses with an {@code ApiException}. */
  public interface Handler {
    Reply handle(Request request) throws IOException, InterruptedException;
  }

  public static Route get(String path, Role role, Set<String> parameters, Handler handler) {
    return new Route("GET", path, role, Disclosure.EVERY_KIND, parameters, handler);
  }

  public static Route post(String path, Role role, Set<String> parameters, Handler handler) {
    return new Route("POST", path, role, Disclosure.EVERY_KIND, parameters, handler);
  }

  /** Opens the route to tokens that read only some kinds. */
  public Route disclosing(Disclosure less) {
    return new Route(method, path, role, less, parameters, handler);
  }

  boolean matches(String requested) {
    int variable = path.indexOf('{');
    return variable < 0
        ? path.equals(requested)
        : requested.regionMatches(0, path, 0, variable) && requested.indexOf('/', variable) < 0;
  }
}
