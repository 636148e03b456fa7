package muster.transport.mesh;

import static org.assertj.core.api.Assertions.assertThat;

import muster.transport.circuit.TrafficClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A hub tells its own waits for a core from a queue on its uplink. */
class ShortOfCpuTest {
  private final Cluster cluster = new Cluster(6);
  private final Cluster.Hub hub = cluster.hub(0);

  @ParameterizedTest
  @CsvSource({"10, 200", "40, 100", "40, 400", "120, 100"})
  void itsPausesDoNotShrinkAWideLink(int wayMillis, int longestPauseMillis) {
    hub.delayMicros = 1000L * wayMillis;
    send(4_000, 100);
    double calm = hub.mesh.state().uplinkBytesPerSecond();

    for (int spell = 0; spell < 30; spell++) {
      hub.roundMillis = 1 + cluster.random.nextInt(longestPauseMillis);
      hub.delayMicros = 1000L * (wayMillis + hub.roundMillis / 2);
      send(1_000, 100);

      assertThat(hub.mesh.state().uplinkBytesPerSecond()).isGreaterThanOrEqualTo(calm);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {80, 250, 2_000})
  void theyDoNotHideAThinOne(int bufferMillis) {
    hub.upBytesPerSecond = 100e3;
    hub.maxQueueMicros = 1000L * bufferMillis;
    send(2_000, 100);
    hub.roundMillis = 80;
    send(15_000, 3_000);
    long sentBytes = hub.tally.bytesSent();

    send(20_000, 3_000);

    assertThat((hub.tally.bytesSent() - sentBytes) / 20.0).isLessThan(1.3 * hub.upBytesPerSecond);
    assertThat(hub.upQueueMicros).isLessThan(400_000);
  }

  /** So many bytes to each peer, twenty times a second. */
  private void send(long millis, int bytes) {
    byte[] message = cluster.bytes(bytes);
    cluster.run(
        millis,
        50,
        () ->
            hub.circuits.keySet().forEach(to -> hub.send(to, TrafficClass.REPAIR, message, false)));
  }
}
