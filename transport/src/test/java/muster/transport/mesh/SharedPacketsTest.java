package muster.transport.mesh;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.List;
import muster.transport.circuit.TrafficClass;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Copies for which no save waits share packets. One way takes 40 ms. */
class SharedPacketsTest {
  private final Cluster pair = new Cluster(2);
  private final Cluster.Hub origin = pair.hub(0);

  @BeforeEach
  void learnThePath() {
    pair.run(2_000, 20, () -> broadcast(1_600, 1));
    pair.run(2_000);
    pair.hub(1).arrivals.clear();
  }

  @Test
  void awaitedCopiesLeaveAtOnce() {
    assertThat(packetsForAHundred(1)).isGreaterThanOrEqualTo(200);
    assertThat(delaysMillis()).hasSize(100).allMatch(millis -> millis <= 45);
  }

  @Test
  void othersFillTheirPackets() {
    assertThat(packetsForAHundred(0)).isLessThan(125);
    assertThat(delaysMillis()).hasSize(100).allMatch(millis -> millis < 80);
  }

  @Test
  void aLoneCopyStillComesBeforeAnyReportOfIt() {
    broadcast(200, 0);
    pair.run(1_000);

    assertThat(delaysMillis()).singleElement().matches(millis -> millis < 80);
  }

  @Test
  void controlNeverWaitsAndTakesTheCopyAlong() {
    long packets = origin.tally.packetsSent();
    broadcast(200, 0);
    pair.run(5);
    assertThat(origin.tally.packetsSent()).isEqualTo(packets);
    origin.send(1, TrafficClass.CONTROL, stamped(100), false);
    pair.run(60);

    assertThat(delaysMillis()).hasSize(2).allMatch(millis -> millis <= 47);
    assertThat(origin.tally.packetsSent()).isEqualTo(packets + 1);
  }

  @Test
  void everyCopyArrivesOverALossyPath() {
    pair.hubs.forEach(hub -> hub.loss = 0.1);
    packetsForAHundred(0);
    pair.run(3_000);

    assertThat(delaysMillis()).hasSize(100);
  }

  private long packetsForAHundred(int awaited) {
    long before = origin.tally.packetsSent();
    pair.run(2_000, 20, () -> broadcast(1_600, awaited));
    pair.run(200);
    return origin.tally.packetsSent() - before;
  }

  private void broadcast(int bytes, int awaited) {
    origin.mesh.broadcast(origin.id, List.of(1), awaited, stamped(bytes), origin.now());
  }

  private byte[] stamped(int bytes) {
    return ByteBuffer.wrap(pair.bytes(bytes)).putLong(pair.nowMicros).array();
  }

  private List<Long> delaysMillis() {
    return pair.hub(1).arrivals.stream()
        .map(arrival -> (arrival.atMicros() - arrival.message().getLong(0)) / 1000)
        .toList();
  }
}
