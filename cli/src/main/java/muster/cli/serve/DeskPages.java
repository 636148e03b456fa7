package muster.cli.serve;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.URLEncoder;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import muster.hub.api.ConsoleFiles;
import muster.hub.api.ConsoleFiles.File;
import org.jspecify.annotations.Nullable;

/** The desk's pages, which hold no data and so need no token, and which pages may call a unit. */
final class DeskPages {
  static final String ROOT = "/desk";

  /** In a running unit's folder. It opens the desk, signed in. */
  static final String LINK_FILE = "desk.html";

  private static final String DISPATCH = "/dispatch";
  private static final String FOLDER = "/muster/cli/serve/desk/";

  /** At any port, since a tunnel may have another. */
  private static final Pattern LOOPBACK =
      Pattern.compile("(127\\.0\\.0\\.1|localhost|\\[::1])(:[0-9]+)?");

  private static final Map<String, File> FILES =
      Stream.of(
              ConsoleFiles.ALL.stream(),
              Stream.of(new File(DISPATCH, FOLDER + "dispatch.html")),
              Stream.of(File.in(FOLDER, "dispatch.css")),
              Stream.of("cancel", "decisions", "dispatch", "ruling", "terms")
                  .map(name -> File.in(FOLDER, name + ".js")))
          .flatMap(files -> files)
          .collect(Collectors.toUnmodifiableMap(file -> ROOT + file.path(), file -> file));

  private DeskPages() {}

  /**
   * Whether another site's page sent it, or it asks for the desk under a name that such a site
   * could point at this machine. Apps send no origin, and may use any name.
   */
  static boolean isForeign(HttpRequest request, String path) {
    String host = request.headers().get(HttpHeaderNames.HOST, "");
    String origin = request.headers().get(HttpHeaderNames.ORIGIN);
    boolean local = LOOPBACK.matcher(host).matches();
    return origin == null
        ? !local && path.startsWith(ROOT)
        : !local || !origin.equals("http://" + host);
  }

  /** Null unless it asks for one of the desk's files. */
  static @Nullable HttpResponse answer(HttpRequest request, String path) throws IOException {
    if (!request.method().equals(HttpMethod.GET)) {
      return null;
    }
    if (path.equals("/") || path.equals(ROOT)) {
      HttpResponse moved =
          LocalRoutes.whole(HttpURLConnection.HTTP_SEE_OTHER, "text/plain", new byte[0]);
      moved.headers().set(HttpHeaderNames.LOCATION, ROOT + DISPATCH);
      return moved;
    }
    File file = FILES.get(path);
    if (file == null) {
      return null;
    }
    byte[] content =
        file.equals(ConsoleFiles.PAGE) || file.path().equals(DISPATCH) ? page(file) : file.read();
    return LocalRoutes.whole(HttpURLConnection.HTTP_OK, file.type(), content);
  }

  /** Both pages are the console's up to their main element. */
  private static byte[] page(File file) throws IOException {
    String page = new String(ConsoleFiles.PAGE.read(), UTF_8).replace("<html ", "<html data-desk ");
    if (!file.equals(ConsoleFiles.PAGE)) {
      page =
          page.substring(0, page.indexOf("<main")).replace("/main.js", "/dispatch.js")
              + new String(file.read(), UTF_8);
    }
    return page.getBytes(UTF_8);
  }

  /** No reply is stored, framed, taken for another type, or within another page's reach. */
  static HttpResponse guarded(HttpResponse response) {
    response
        .headers()
        .set(HttpHeaderNames.CACHE_CONTROL, "no-store")
        .set(HttpHeaderNames.CONTENT_SECURITY_POLICY, ConsoleFiles.CONTENT_POLICY)
        .set("x-content-type-options", "nosniff")
        .set("cross-origin-opener-policy", "same-origin")
        .set("cross-origin-resource-policy", "same-origin");
    return response;
  }

  static String address(String unitUrl) {
    return unitUrl + ROOT + DISPATCH;
  }

  /** The content of {@link #LINK_FILE}. The token is in the fragment, which is never sent. */
  static byte[] link(String unitUrl, String token) {
    return """
    <!doctype html>
    <title>Muster</title>
    <meta http-equiv="refresh" content="0; url=%1$s">
    <a href="%1$s">Open the desk</a>
    """
        .formatted(address(unitUrl) + "#token=" + URLEncoder.encode(token, UTF_8))
        .getBytes(UTF_8);
  }
}
