package muster.transport.mesh;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import muster.transport.circuit.Circuit;
import muster.transport.circuit.Packet;
import muster.transport.circuit.TrafficClass;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Loss, pauses and late answers are not taken for a path that has changed. */
class PathTest {
  private final Cluster cluster = new Cluster(2);
  private final Cluster.Hub sender = cluster.hub(0);
  private final Circuit circuit = sender.circuits.get(1);

  @ParameterizedTest
  @CsvSource({"1000, 8", "8000, 8", "8000, 40"})
  void aBurstOfLossChangesNothing(int messageBytes, int lostPackets) {
    write(3_000, messageBytes);
    int[] count = {0};
    cluster.tamper =
        packet -> packet.length > 700 && count[0]++ < lostPackets ? List.of() : List.of(packet);

    assertThat(write(3_000, messageBytes)).isZero();
  }

  @ParameterizedTest
  @ValueSource(doubles = {0.1, 0.2})
  void randomLossChangesNothing(double loss) {
    write(3_000, 6_000);
    sender.loss = loss;

    assertThat(write(30_000, 50, 60_000)).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {100, 400, 1_500})
  void aNearPeerThatPausesIsNotMovedIntoTheConnection(int pauseMillis) {
    cluster.hubs.forEach(hub -> hub.delayMicros = 500);
    write(3_000, 2_000);

    cluster.hub(1).frozen = true;
    int duringPause = write(pauseMillis, 2_000);
    cluster.hub(1).frozen = false;

    assertThat(duringPause + write(3_000, 2_000)).isZero();
  }

  @Test
  void aLinkMovesToDatagramsThoughItsConnectionIsStuck() {
    cluster.hubs.forEach(hub -> hub.streamsStuck = true);
    write(5_000, 2_000);

    assertThat(circuit.isTunnelled()).isFalse();
    assertThat(cluster.hub(1).arrivals).isNotEmpty();
  }

  @Test
  void anAnswerToAProbeCountsThoughItComesLate() {
    cluster.hubs.forEach(hub -> hub.delayMicros = 500);
    write(500, 2_000);
    sender.mostDatagramBytes = Packet.MAX_BYTES;
    cluster.hub(1).delayMicros = 400_000;

    // With nothing else to send, the timeout stays that of the near path until an answer comes.
    cluster.run(1_400);

    assertThat(circuit.packetBytes()).isGreaterThan(Packet.USUAL_BYTES);
  }

  private int write(int millis, int messageBytes) {
    return write(millis, 5, messageBytes);
  }

  /** Returns the milliseconds that were spent in the connection, or with small packets. */
  private int write(int millis, int periodMillis, int messageBytes) {
    int degradedMillis = 0;
    for (int passed = 0; passed < millis; passed += periodMillis) {
      sender.send(1, TrafficClass.REPAIR, cluster.bytes(messageBytes), false);
      cluster.run(periodMillis);
      if (circuit.isTunnelled() || circuit.packetBytes() < Packet.USUAL_BYTES) {
        degradedMillis += periodMillis;
      }
    }
    return degradedMillis;
  }
}
