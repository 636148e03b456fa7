package muster.client.read;

import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * A running unit's client, which remembers its last proof and the hub that it has moved to. It is
 * made again when its file changes, as when a hub restarts at a new address.
 */
public final class KeptClient {
  private @Nullable ApiAccess access;
  private @Nullable HubClient client;

  /** {@code home} stands in if a cluster token's file names none. */
  public synchronized HubClient of(Path hub, @Nullable String home) throws IOException {
    ApiAccess now = ApiAccess.read(hub).orHome(home);
    if (client == null || access == null || !access.isLike(now)) {
      client = HubClient.open(hub, home, true);
      access = now;
    }
    return client;
  }

  /** See {@link HubClient#saidItCannotSave}. */
  public synchronized boolean saidItCannotSave() {
    return client != null && client.saidItCannotSave();
  }
}
