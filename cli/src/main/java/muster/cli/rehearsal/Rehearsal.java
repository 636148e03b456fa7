package muster.cli.rehearsal;

import java.io.IOException;
import java.nio.file.Path;
import muster.cli.cluster.ClusterFolder;
import muster.cli.cluster.FreePorts;
import muster.hub.Hub;
import muster.hub.HubFolder;

/**
 * Runs a small cluster, with a {@link RecordedHub} and {@link RehearsedCommands}. Each records
 * which classes it needs and which methods are hot, in an archive from which later JVMs start
 * several times sooner.
 */
public final class Rehearsal {
  static final int UNITS = 120;
  private static final int HUBS = 6;

  private Rehearsal() {}

  /** The arguments are a new folder, and where to write the hubs' and the commands' archives. */
  public static void main(String[] arguments) throws IOException, InterruptedException {
    Path work = Path.of(arguments[0]);
    ClusterFolder cluster = init(work);
    try (Hub _ = Hub.start(HubFolder.open(cluster.hub(1)));
        Hub _ = Hub.start(HubFolder.open(cluster.hub(2)));
        Hub _ = Hub.start(HubFolder.open(cluster.hub(3)));
        Hub _ = Hub.start(HubFolder.open(cluster.hub(4)));
        RecordedHub _ = RehearsedCatchUp.ofRecordedHub(cluster, Path.of(arguments[1]));
        Hub _ = RehearsedCatchUp.fromRecordedHub(cluster)) {
      RehearsedCommands.record(work, Path.of(arguments[2]));
    }
  }

  private static ClusterFolder init(Path folder) throws IOException {
    int port = FreePorts.consecutive(HUBS);
    RehearsedCommands.run(
        "init",
        folder,
        "--hubs=" + HUBS,
        "--units=" + UNITS,
        "--crashes=1",
        "--liars=1",
        "--base-port=" + port);
    return new ClusterFolder(folder);
  }
}
