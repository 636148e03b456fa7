package muster.hub.api;

import java.io.FileNotFoundException;
import java.io.InputStream;
import java.util.List;
import java.util.Set;

/** The console's files, which hold no data and so need no token, and the API's description. */
final class StaticRoutes {
  private static final String SCRIPT = "text/javascript; charset=utf-8";
  private static final String STYLE = "text/css; charset=utf-8";
  private static final String LEAFLET = "/META-INF/resources/webjars/leaflet/1.9.4/dist/";

  private StaticRoutes() {}

  static List<Route> routes() {
    return List.of(
        file("/", Role.ANYONE, "console/index.html", "text/html; charset=utf-8"),
        consoleFile("console.css", STYLE),
        consoleFile("icon.svg", "image/svg+xml"),
        consoleFile("main.js", SCRIPT),
        consoleFile("hub.js", SCRIPT),
        consoleFile("attachments.js", SCRIPT),
        consoleFile("text.js", SCRIPT),
        consoleFile("status.js", SCRIPT),
        consoleFile("plots.js", SCRIPT),
        consoleFile("search.js", SCRIPT),
        consoleFile("sample.js", SCRIPT),
        consoleFile("checks.js", SCRIPT),
        consoleFile("clock.js", SCRIPT),
        consoleFile("differences.js", SCRIPT),
        consoleFile("hints.js", SCRIPT),
        consoleFile("label.js", SCRIPT),
        consoleFile("proof.js", SCRIPT),
        consoleFile("results.js", SCRIPT),
        consoleFile("roll-call.js", SCRIPT),
        consoleFile("value.js", SCRIPT),
        consoleFile("question.js", SCRIPT),
        consoleFile("counts.js", SCRIPT),
        consoleFile("map.js", SCRIPT),
        file("/console/leaflet.js", Role.ANYONE, LEAFLET + "leaflet.js", SCRIPT),
        file("/console/leaflet.css", Role.ANYONE, LEAFLET + "leaflet.css", STYLE),
        file("/v1/openapi.json", Role.READ, "openapi.json", Reply.JSON));
  }

  private static Route consoleFile(String name, String type) {
    return file("/console/" + name, Role.ANYONE, "console/" + name, type);
  }

  private static Route file(String path, Role role, String resource, String type) {
    return Route.get(
            path,
            role,
            Set.of(),
            _ -> {
              try (InputStream in = StaticRoutes.class.getResourceAsStream(resource)) {
                if (in == null) {
                  throw new FileNotFoundException(resource);
                }
                return new Reply.Whole(200, type, in.readAllBytes());
              }
            })
        .disclosing(Disclosure.NO_RECORDS);
  }
}
