package muster.transport.mesh;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import muster.transport.circuit.TrafficClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Whatever a hub's link has been through, the hub sends what it has soon after it is whole. */
class RecoveryTest {
  enum Fault {
    LOSSY,
    MUTE,
    FROZEN,
    FAR,
    THIN,
    UNLINKED
  }

  private static final long DELAY_MICROS = 2_000;

  private final Cluster cluster = new Cluster(20);
  private final Cluster.Hub hub = cluster.hub(0);
  private final List<Cluster.Hub> peers = cluster.hubs.subList(1, 20);
  private final byte[] report = cluster.bytes(100);

  @ParameterizedTest
  @EnumSource
  void aRateThatWasCutForLossIsBackWithinFifteenSeconds(Fault next) {
    cluster.hubs.forEach(each -> each.delayMicros = DELAY_MICROS);
    chat(2_000);
    suffer(Fault.THIN);
    suffer(next);

    chat(15_000);

    assertThat(hub.mesh.state().own().sendWaitMillis()).isLessThan(200);
  }

  private void suffer(Fault fault) {
    switch (fault) {
      case LOSSY -> hub.loss = 0.6;
      case MUTE -> {
        hub.loss = 1;
        hub.streamsStuck = true;
      }
      case FROZEN -> hub.frozen = true;
      case FAR -> hub.delayMicros = 500_000;
      case THIN -> {
        hub.upBytesPerSecond = 2_000;
        hub.maxQueueMicros = 10_000;
      }
      case UNLINKED ->
          peers.forEach(peer -> {
            hub.circuits.get(peer.id).close();
            peer.circuits.get(hub.id).close();
          });
    }
    chat(5_000);
    hub.loss = 0;
    hub.streamsStuck = false;
    hub.frozen = false;
    hub.delayMicros = DELAY_MICROS;
    hub.upBytesPerSecond = 1e9;
    hub.maxQueueMicros = 250_000;
    if (fault == Fault.UNLINKED) {
      peers.forEach(peer -> cluster.link(hub, peer));
    }
  }

  private void chat(long millis) {
    cluster.run(
        millis,
        100,
        () ->
            peers.forEach(peer -> {
              hub.send(peer.id, TrafficClass.CONTROL, report, false);
              peer.send(hub.id, TrafficClass.CONTROL, report, false);
            }));
  }
}
