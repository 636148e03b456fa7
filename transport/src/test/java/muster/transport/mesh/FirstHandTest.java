package muster.transport.mesh;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import muster.transport.flow.Feeding;
import org.junit.jupiter.api.Test;

/** A hub has 24 peers, of which ten save a record, and may send 12 MB/s of its own. */
class FirstHandTest {
  private static final int SAVERS = 10;

  private final Cluster cluster = new Cluster(25);
  private final Cluster.Hub origin = cluster.hub(24);
  private int lagMillis;

  @Test
  void aLightHubReachesEveryPeerItself() {
    assertThat(alwaysFirstHand(4_000)).hasSize(24);
  }

  @Test
  void aBusyHubKeepsToTheFirstOfItsListAndThoseSufficeToSave() {
    List<Integer> hubs = alwaysFirstHand(16_000);

    assertThat(hubs.size()).isBetween(SAVERS + 1, 16);
    assertThat(hubs).isEqualTo(IntStream.range(0, hubs.size()).boxed().toList());
  }

  @Test
  void aHubThatCannotSaveInOneHopSpreadsTheRelaying() {
    assertThat(alwaysFirstHand(30_000)).isEmpty();
  }

  @Test
  void aHubAtItsLimitStaysWithOneHop() {
    alwaysFirstHand(19_000);

    assertThat(alwaysFirstHand(22_500)).hasSize(SAVERS + 1);
  }

  @Test
  void aHubThatLagsAloneLeavesCopiesToTheOthers() {
    lagMillis = 8;

    assertThat(alwaysFirstHand(4_000)).isEmpty();
  }

  @Test
  void aLagThatAllShareLeavesItSavingInOneHop() {
    lagMillis = 8;
    cluster.hubs.forEach(hub ->
        hub.mesh.advise(new Mesh.Advice(Feeding.PUSHED, lagMillis, Set.of(), Set.of(), SAVERS)));

    assertThat(alwaysFirstHand(4_000)).hasSizeGreaterThan(SAVERS);
  }

  @Test
  void evenABusyHubSavesInOneHopUnderALongLagThatAllShare() {
    lagMillis = 30;
    cluster.hubs.forEach(hub ->
        hub.mesh.advise(new Mesh.Advice(Feeding.PUSHED, lagMillis, Set.of(), Set.of(), SAVERS)));

    assertThat(alwaysFirstHand(16_000)).hasSizeGreaterThan(SAVERS);
  }

  /** The hubs to which every message came from its origin, once that had found its pace. */
  private List<Integer> alwaysFirstHand(int messageBytes) {
    List<Integer> peers = IntStream.range(0, origin.id).boxed().toList();
    cluster.hubs.forEach(hub -> hub.upBytesPerSecond = 100e6);
    origin.mesh.advise(new Mesh.Advice(Feeding.PUSHED, lagMillis, Set.of(), Set.of(), SAVERS));
    Map<ByteBuffer, Long> sentAtMicros = new HashMap<>();
    Runnable send =
        () -> {
          byte[] message = cluster.bytes(messageBytes);
          sentAtMicros.put(ByteBuffer.wrap(message), cluster.nowMicros);
          origin.mesh.broadcast(origin.id, peers, peers.size(), message, origin.now());
        };
    cluster.run(4_000, 20, send);
    sentAtMicros.clear();
    cluster.run(1_000, 20, send);
    cluster.run(1_000);
    List<Integer> firstHand = new ArrayList<>();
    for (int hub : peers) {
      List<Long> micros =
          cluster.hub(hub).arrivals.stream()
              .filter(arrival -> sentAtMicros.containsKey(arrival.message()))
              .map(arrival -> arrival.atMicros() - sentAtMicros.get(arrival.message()))
              .toList();
      assertThat(micros).hasSize(sentAtMicros.size());
      if (Collections.max(micros) < 2 * origin.delayMicros) {
        firstHand.add(hub);
      }
    }
    return firstHand;
  }
}
