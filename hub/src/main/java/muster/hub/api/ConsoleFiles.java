package muster.hub.api;

import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.stream.Stream;

/** The console's files, which a hub serves, and so does a unit's desk. They hold no data. */
public final class ConsoleFiles {
  /** The console loads nothing from elsewhere, and no text can become a script. */
  public static final String CONTENT_POLICY =
      "default-src 'self'; img-src 'self' blob:; base-uri 'none'; form-action 'none'; frame-ancestors 'none'";

  private static final String LEAFLET = "/META-INF/resources/webjars/leaflet/1.9.4/dist/";

  public static final File PAGE = new File("/", "/muster/hub/api/console/index.html");

  public static final List<File> ALL =
      Stream.of(
              Stream.of(PAGE),
              Stream.of("leaflet.js", "leaflet.css").map(name -> File.in(LEAFLET, name)),
              Stream.of(
                      """
                      attachments.js checks.js clock.js console.css counts.js differences.js hints.js
                      hub.js icon.svg label.js main.js map.js mirror.js pages.js plots.js proof.js
                      question.js results.js roll-call.js sample.js search.js sign-in.js status.js
                      text.js value.js\
                      """
                          .split("\\s"))
                  .map(name -> File.in("/muster/hub/api/console/", name)))
          .flatMap(files -> files)
          .toList();

  /** A resource, and the path at which it is served. */
  public record File(String path, String resource) {
    public static File in(String folder, String name) {
      return new File("/console/" + name, folder + name);
    }

    public String type() {
      return switch (resource.substring(resource.lastIndexOf('.'))) {
        case ".html" -> "text/html; charset=utf-8";
        case ".js" -> "text/javascript; charset=utf-8";
        case ".css" -> "text/css; charset=utf-8";
        case ".svg" -> "image/svg+xml";
        default -> Reply.JSON;
      };
    }

    public byte[] read() throws IOException {
      try (InputStream in = ConsoleFiles.class.getResourceAsStream(resource)) {
        if (in == null) {
          throw new FileNotFoundException(resource);
        }
        return in.readAllBytes();
      }
    }
  }

  private ConsoleFiles() {}
}
