package muster.transport.mesh;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import muster.transport.circuit.TrafficClass;
import muster.transport.flow.Feeding;
import org.junit.jupiter.api.Test;

/** Hub 0 writes 100 kB a second, to hub 1 and to hub 2, whose downlink carries a fifth of that. */
class SlowPeerTest {
  private final Cluster cluster = new Cluster(3);
  private final Cluster.Hub origin = cluster.hub(0);
  private int sent;

  @Test
  void aHubThatSavesCanDoWithoutGetsAllUpToOnePoint() {
    writeUntilItIsCutOff(1);
    cluster.run(60_000);

    assertThat(got(2)).isEqualTo(upTo(got(2).size())).hasSizeLessThan(sent / 2);
    assertThat(got(1)).isEqualTo(upTo(sent));
    assertThat(slowHubsFeeding()).isEqualTo(Feeding.PUSHED);
  }

  @Test
  void oneThatTheyNeedLosesNothing() {
    writeUntilItIsCutOff(2);
    cluster.run(120_000);

    assertThat(sent).isEqualTo(500);
    assertThat(got(2)).isEqualTo(upTo(sent));
  }

  @Test
  void aHubThatSaysItIsOutrunIsSentNothingMoreUntilItTakesPushesAgain() {
    origin.mesh.advise(new Mesh.Advice(Feeding.PUSHED, 0, Set.of(), Set.of(), 1));
    cluster.run(1_000);
    cluster.hub(2).downBytesPerSecond = 20e3;
    write(1_000);
    cluster.hub(2).mesh.advise(new Mesh.Advice(Feeding.OUTRUN, 0, Set.of(), Set.of(), 1));
    cluster.run(1_000);
    int atFirst = got(2).size();
    cluster.run(10_000);
    assertThat(got(2)).hasSize(atFirst);

    cluster.hub(2).downBytesPerSecond = 1e9;
    cluster.hub(2).mesh.advise(new Mesh.Advice(Feeding.PUSHED, 0, Set.of(), Set.of(), 1));
    int resumedAt = sent;
    write(5_000);
    cluster.run(1_000);

    assertThat(got(2)).containsAll(upTo(sent).subList(resumedAt, sent));
    List<Integer> begun = got(2).stream().filter(number -> number < resumedAt).toList();
    assertThat(begun).hasSizeGreaterThan(atFirst).isEqualTo(upTo(begun.size()));
  }

  private void write(long millis) {
    cluster.run(
        millis, 20, () -> origin.broadcast(ByteBuffer.allocate(2_000).putInt(sent++).array()));
  }

  private void writeUntilItIsCutOff(int savers) {
    cluster.hub(2).downBytesPerSecond = 20e3;
    cluster.hubs.forEach(
        hub -> hub.mesh.advise(new Mesh.Advice(Feeding.PUSHED, 0, Set.of(), Set.of(), savers)));
    cluster.run(1_000);
    while (sent < 500 && slowHubsFeeding() == Feeding.PUSHED) {
      origin.broadcast(ByteBuffer.allocate(2_000).putInt(sent++).array());
      cluster.run(20);
    }
  }

  private Feeding slowHubsFeeding() {
    return requireNonNull(origin.mesh.state().paths().get(2)).feeding();
  }

  private List<Integer> got(int hub) {
    return cluster.hub(hub).arrivals.stream()
        .filter(arrival -> arrival.trafficClass() == TrafficClass.LIVE)
        .map(arrival -> arrival.message().getInt(0))
        .sorted()
        .toList();
  }

  private static List<Integer> upTo(int count) {
    return IntStream.range(0, count).boxed().toList();
  }
}
