package muster.cli.source;

import java.io.IOException;
import java.net.HttpURLConnection;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import muster.cli.shell.CommandFailure;
import muster.client.read.ApiException;
import muster.client.read.BrokenReplyException;
import muster.client.read.Evidence;
import muster.client.read.HubClient;
import muster.client.read.ReadOptions;
import muster.client.read.Reading;
import muster.proof.log.Frontier;
import org.jspecify.annotations.Nullable;

/** Opens the hub that a command names, and sorts its refusals into bad input and failure. */
public final class Hubs {
  public static final String DESCRIPTION =
      "A hub's folder, a file like its api.json, or a cluster token's file.";

  public interface Use<T> {
    T with(HubClient hub) throws IOException;
  }

  private Hubs() {}

  public static <T> T use(Path hub, Use<T> use) throws IOException {
    return use(open(hub), use);
  }

  /** For work that can start again, as it does at another hub if a reply breaks off. */
  public static <T> T useUntilWhole(Path hub, Use<T> use) throws IOException {
    HubClient client = open(hub);
    for (int retries = 0; ; retries++) {
      try {
        return use(client, use);
      } catch (BrokenReplyException | CommandFailure e) {
        boolean brokeOff =
            e instanceof BrokenReplyException || e.getCause() instanceof BrokenReplyException;
        if (!brokeOff || !client.moves() || retries == BrokenReplyException.MAX_RETRIES) {
          throw e;
        }
      }
    }
  }

  public static <T> T use(HubClient hub, Use<T> use) throws IOException {
    try {
      return use.with(hub);
    } catch (ApiException e) {
      throw unlessBadInput(e);
    }
  }

  static ApiException unlessBadInput(ApiException refusal) {
    if (refusal.httpStatus() == HttpURLConnection.HTTP_BAD_REQUEST) {
      throw CommandFailure.badInput(String.valueOf(refusal.getMessage()), "");
    }
    return refusal;
  }

  /**
   * A frontier with all that was saved before now, if the hub proves one within a few seconds. The
   * hub may lose its disk before the next request, so compare what that gives with this.
   */
  public static @Nullable Frontier currentFrontier(HubClient hub) throws IOException {
    Reading proved = hub.prove(ReadOptions.RECENT.withFresh(Duration.ofSeconds(5)));
    Evidence evidence = proved.evidence();
    return proved.complete() && evidence != null
        ? Evidence.toFile(List.of(evidence)).proof().frontier()
        : null;
  }

  public static HubClient open(Path hub) throws IOException {
    return open(hub, null);
  }

  /** {@code home} stands in if a cluster token's file names none. */
  public static HubClient open(Path hub, @Nullable String home) throws IOException {
    if (!ExportListing.of(hub).exports().isEmpty()) {
      throw CommandFailure.badInput(
          hub + " holds an export, and this needs a running hub.",
          "An export will do for query, kinds, fetch, verify and audit.");
    }
    try {
      return HubClient.open(hub, home, false);
    } catch (IOException e) {
      // A hub that has never been started is down, not misnamed.
      if (hub.resolve("key").toFile().isFile()) {
        throw e;
      }
      throw CommandFailure.badInput(String.valueOf(e.getMessage()), "");
    }
  }
}
