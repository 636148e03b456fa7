package muster.cli.cluster;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import muster.cli.shell.CommandFailure;
import picocli.CommandLine.Option;

/** The option of {@code hub} and {@code up} that lets web pages call the API. */
final class OriginOptions {
  private static final String NAME = "--api-origin";

  /** As a browser writes it, since the two are compared exactly. */
  private static final Pattern ORIGIN =
      Pattern.compile(
          "(?!http:.*:80$|https:.*:443$)https?://([a-z0-9._-]+|\\[[0-9a-f:]+])(:[0-9]{1,5})?");

  @Option(
      names = NAME,
      paramLabel = "ORIGIN",
      description = "Let pages from there call the API, with a token (CORS). May be repeated.")
  private List<String> origins = new ArrayList<>();

  List<String> checked() {
    for (String origin : origins) {
      if (!ORIGIN.matcher(origin).matches()) {
        throw CommandFailure.badInput(
            origin + " is not an origin.",
            "Write it like https://desk.example.org: in lower case, with no path, wildcard or default port.");
      }
    }
    return origins;
  }

  /** The same for a hub's command line. */
  List<String> arguments() {
    return checked().stream().map(origin -> NAME + "=" + origin).toList();
  }
}
