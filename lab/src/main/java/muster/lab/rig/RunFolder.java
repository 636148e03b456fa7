package muster.lab.rig;

import java.io.IOException;
import java.nio.file.Path;
import muster.cli.cluster.ClusterFolder;

/** Where one machine keeps a run's cluster, and what the runner knows of each of its hubs. */
public record RunFolder(Path path) {
  public static final String SCENARIO = "scenario.json";

  public ClusterFolder cluster() {
    return new ClusterFolder(path.resolve("cluster"));
  }

  public Path hubData(int hub) {
    return cluster().hub(hub).resolve("data");
  }

  public Path scenario() {
    return path.resolve(SCENARIO);
  }

  public Path log(int hub) {
    return path.resolve("h" + hub + ".log");
  }

  public Path diskCopy(int hub, long atMillis) {
    return path.resolve("h" + hub + "-at-" + atMillis + "ms");
  }

  public Meters meters(int hub) throws IOException {
    return new Meters(path.resolve("h" + hub + ".meters"));
  }
}
