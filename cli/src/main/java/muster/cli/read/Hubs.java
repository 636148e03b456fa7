package muster.cli.read;

import java.io.IOException;
import java.net.HttpURLConnection;
import java.nio.file.Path;
import java.time.Duration;
import muster.cli.CommandFailure;
import muster.client.read.ApiAccess;
import muster.client.read.ApiException;
import muster.client.read.HubClient;
import muster.client.read.ReadOptions;

/** Opens the hub that a command names, and sorts its refusals into bad input and failure. */
public final class Hubs {
  public static final String DESCRIPTION = "A hub's folder, or a file like its api.json.";

  public interface Use<T> {
    T with(HubClient hub) throws IOException;
  }

  private Hubs() {}

  public static <T> T use(Path hub, Use<T> use) throws IOException {
    try {
      return use.with(open(hub));
    } catch (ApiException e) {
      if (e.httpStatus() == HttpURLConnection.HTTP_BAD_REQUEST) {
        throw CommandFailure.badInput(String.valueOf(e.getMessage()), "");
      }
      throw e;
    }
  }

  /** Whether the hub shows, within a few seconds, that it has all that was saved before now. */
  public static boolean isCurrent(HubClient hub) throws IOException {
    return hub.prove(ReadOptions.RECENT.withFresh(Duration.ofSeconds(5))).complete();
  }

  private static HubClient open(Path hub) throws IOException {
    try {
      return new HubClient(ApiAccess.read(hub), HubClient.DEFAULT_TIMEOUT);
    } catch (IOException e) {
      // A hub that has never been started is down, not misnamed.
      if (hub.resolve("key").toFile().isFile()) {
        throw e;
      }
      throw CommandFailure.badInput(String.valueOf(e.getMessage()), "");
    }
  }
}
