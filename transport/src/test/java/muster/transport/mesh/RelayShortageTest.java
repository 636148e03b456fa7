package muster.transport.mesh;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import muster.transport.circuit.TrafficClass;
import muster.transport.flow.Feeding;
import org.junit.jupiter.api.Test;

/** Six wide hubs and ten thin ones. Four of the wide ones have fallen behind, and pull. */
class RelayShortageTest {
  private static final int PERIOD_MILLIS = 40;

  /** From twelve hubs to eleven, that is 6.6 MB/s. Their own uplinks have 6 in all. */
  private static final int HEAVY_BYTES = 2_000;

  private final Cluster cluster = new Cluster(16);
  private final List<Cluster.Hub> pulling = cluster.hubs.subList(0, 4);
  private final List<Cluster.Hub> pushed = cluster.hubs.subList(4, 16);

  RelayShortageTest() {
    cluster.hubs.forEach(hub -> hub.upBytesPerSecond = hub.id < 6 ? 2e6 : 0.2e6);
  }

  @Test
  void hubsThatPullMakeUpForWhatTheOthersLackAndKeepNothing() {
    advise(cluster.hubs);
    load(12_000, HEAVY_BYTES);
    pushed.forEach(hub -> hub.arrivals.clear());

    load(4_000, HEAVY_BYTES);

    int sent = 4_000 / PERIOD_MILLIS * (pushed.size() - 1);
    assertThat(pushed).allMatch(hub -> hub.arrivals.size() > 0.97 * sent);
    assertThat(pushed).allMatch(hub -> hub.mesh.state().own().sendWaitMillis() < 300);
    assertThat(pulling).allMatch(hub -> hub.arrivals.isEmpty());
  }

  @Test
  void theyAreSparedWhileTheOthersHaveRoom() {
    advise(cluster.hubs);
    load(6_000, HEAVY_BYTES / 8);
    long before = liveBytesOfThoseThatPull();

    load(3_000, HEAVY_BYTES / 8);

    assertThat(liveBytesOfThoseThatPull()).isEqualTo(before);
  }

  @Test
  void hubsThatMayNotHaveRecordsAreGivenNoneToPassOn() {
    advise(pushed);

    load(6_000, HEAVY_BYTES);

    assertThat(liveBytesOfThoseThatPull()).isZero();
  }

  private void advise(List<Cluster.Hub> partners) {
    Set<Integer> ids = partners.stream().map(hub -> hub.id).collect(Collectors.toSet());
    for (Cluster.Hub hub : cluster.hubs) {
      Feeding feeding = pulling.contains(hub) ? Feeding.OUTRUN : Feeding.PUSHED;
      hub.mesh.advise(new Mesh.Advice(feeding, 0, ids, Set.of(), 8));
    }
  }

  private long liveBytesOfThoseThatPull() {
    return pulling.stream().mapToLong(hub -> hub.tally.bytesSent(TrafficClass.LIVE)).sum();
  }

  private void load(long millis, int bytes) {
    cluster.run(millis, PERIOD_MILLIS, () -> pushed.forEach(hub -> broadcast(hub, bytes)));
  }

  private void broadcast(Cluster.Hub origin, int bytes) {
    List<Integer> others =
        pushed.stream().map(hub -> hub.id).filter(id -> id != origin.id).toList();
    origin.mesh.broadcast(origin.id, others, others.size(), cluster.bytes(bytes), origin.now());
  }
}
