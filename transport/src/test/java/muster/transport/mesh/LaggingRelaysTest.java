package muster.transport.mesh;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import muster.transport.circuit.TrafficClass;
import muster.transport.flow.Feeding;
import org.junit.jupiter.api.Test;

/** Ten wide hubs and ten thin ones send 100 kB/s each. A thin uplink carries ten copies of that. */
class LaggingRelaysTest {
  private final Cluster cluster = new Cluster(20);
  private final List<Cluster.Hub> wide = cluster.hubs.subList(0, 10);
  private final List<Cluster.Hub> thin = cluster.hubs.subList(10, 20);

  @Test
  void thinHubsSendNoMoreWhenEveryWideOneLags() {
    warmUp();
    long usualBytes = liveBytesInThreeSeconds(thin);

    lag(wide, 60);
    assertThat(liveBytesInThreeSeconds(thin)).isLessThan(usualBytes * 5 / 4);
  }

  @Test
  void aHubThatLagsMoreThanTheOtherWideOnesIsStillSpared() {
    warmUp();
    lag(wide, 20);
    long usualBytes = liveBytesInThreeSeconds(wide.subList(0, 1));

    lag(wide.subList(0, 1), 60);
    assertThat(liveBytesInThreeSeconds(wide.subList(0, 1))).isLessThan(usualBytes / 5);
  }

  private void warmUp() {
    wide.forEach(hub -> hub.upBytesPerSecond = 50e6);
    thin.forEach(hub -> hub.upBytesPerSecond = 1e6);
    lag(cluster.hubs, 0);
  }

  private void lag(List<Cluster.Hub> hubs, int millis) {
    hubs.forEach(
        hub -> hub.mesh.advise(new Mesh.Advice(Feeding.PUSHED, millis, Set.of(), Set.of(), 8)));
    load(5_000);
  }

  private long liveBytesInThreeSeconds(List<Cluster.Hub> hubs) {
    long before = liveBytes(hubs);
    load(3_000);
    return liveBytes(hubs) - before;
  }

  private static long liveBytes(List<Cluster.Hub> hubs) {
    return hubs.stream().mapToLong(hub -> hub.tally.bytesSent(TrafficClass.LIVE)).sum();
  }

  private void load(long millis) {
    cluster.run(millis, 40, () -> cluster.hubs.forEach(hub -> hub.broadcast(cluster.bytes(4_000))));
    cluster.hubs.forEach(hub -> hub.arrivals.clear());
  }
}
