package muster.cli.rehearsal;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import muster.cli.cluster.ClusterFolder;
import muster.client.read.HubClient;
import muster.client.read.ReadOptions;
import muster.client.unit.Unit;
import muster.hub.Hub;
import muster.hub.HubFolder;

/**
 * Empty hubs that fetch from full ones. Large frames take other paths through the transport and the
 * store than live ones do, and a catch-up is over before the JVM would find them for itself.
 */
final class RehearsedCatchUp {
  private static final int UNITS = 12;
  private static final int RECORDS_FOR_EACH_UNIT = 6_000;
  private static final Duration WAIT = Duration.ofSeconds(60);

  private RehearsedCatchUp() {}

  /** Fills the hubs that run, and then has hub 0 fetch from them. */
  static RecordedHub ofRecordedHub(ClusterFolder cluster, Path archive)
      throws IOException, InterruptedException {
    fill(cluster);
    return RecordedHub.start(cluster.hub(0), archive);
  }

  /** Starts one more hub once hub 0 has all, so that it is among the donors. */
  static Hub fromRecordedHub(ClusterFolder cluster) throws IOException {
    HubClient.open(cluster.hub(0)).prove(ReadOptions.RECENT.withFresh(WAIT));
    return Hub.start(HubFolder.open(cluster.hub(5)));
  }

  private static void fill(ClusterFolder cluster) throws IOException {
    SplittableRandom random = new SplittableRandom();
    for (int i = 0; i < UNITS; i++) {
      try (Unit unit = Unit.open(cluster.unit(2 + i))) {
        unit.useHubs(List.of(1 + i % 4));
        unit.submit(
            Stream.generate(() -> RehearsedLoad.record(random))
                .limit(RECORDS_FOR_EACH_UNIT)
                .toList());
        unit.flush(WAIT);
      }
    }
  }
}
