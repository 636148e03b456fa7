package muster.cli.write;

import java.io.IOException;
import java.nio.file.Path;
import muster.cli.source.Hubs;
import muster.client.decision.Dispatcher;
import muster.client.read.HubClient;
import muster.client.unit.UnitFolder;
import org.jspecify.annotations.Nullable;

/** The hub that a command reads before it writes, if it was given one. Thread-safe. */
public final class AskedHub implements Dispatcher.HubOpener {
  private final @Nullable Path path;
  private final UnitFolder unit;
  private @Nullable HubClient client;

  public AskedHub(@Nullable Path path, UnitFolder unit) {
    this.path = path;
    this.unit = unit;
  }

  @Override
  public synchronized HubClient open() throws IOException {
    if (path == null) {
      throw new IOException("No hub was asked.");
    }
    if (client == null) {
      client = Hubs.open(path, unit.siteHub());
    }
    return client;
  }

  public <T> T use(Hubs.Use<T> use) throws IOException {
    return Hubs.use(open(), use);
  }

  synchronized boolean saidItCannotSave() {
    return client != null && client.saidItCannotSave();
  }
}
