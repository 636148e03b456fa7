package muster.transport.mesh;

import static org.assertj.core.api.Assertions.assertThat;

import muster.transport.circuit.Circuit;
import muster.transport.circuit.TrafficClass;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A hub has 200 kB a second for each of two peers, and sends it the way that carries more. */
class ThrottledUdpTest {
  private static final int MESSAGE_BYTES = 4_000;
  private static final int PERIOD_MILLIS = 20;
  private static final double OFFERED_BYTES_PER_SECOND = 2 * 1000.0 * MESSAGE_BYTES / PERIOD_MILLIS;

  private final Cluster cluster = new Cluster(3);
  private final Cluster.Hub sender = cluster.hub(0);
  private long tunnelledMillis;

  @ParameterizedTest
  @ValueSource(ints = {5, 40, 150})
  void throttledDatagramsGiveWayToTheConnection(int oneWayMillis) {
    cluster.hubs.forEach(hub -> {
      hub.datagramsPerSecond = 50;
      hub.delayMicros = 1000L * oneWayMillis;
    });
    deliveredPerSecond(15);

    assertThat(deliveredPerSecond(15)).isGreaterThan(0.95 * OFFERED_BYTES_PER_SECOND);
    assertThat(deliveredPerSecond(300)).isGreaterThan(0.9 * OFFERED_BYTES_PER_SECOND);
  }

  @Test
  void theyComeBackOnceTheyCarryEnough() {
    sender.datagramsPerSecond = 50;
    deliveredPerSecond(15);
    assertThat(sender.circuits.values()).allMatch(Circuit::isTunnelled);

    sender.datagramsPerSecond = 1e9;
    deliveredPerSecond(30);

    assertThat(deliveredPerSecond(60)).isGreaterThan(0.95 * OFFERED_BYTES_PER_SECOND);
    assertThat(tunnelledMillis).isZero();
  }

  @ParameterizedTest
  @ValueSource(doubles = {1e12, 10e3})
  void aFullLinkLosesLittleToTrialsOfAConnectionThatIsNoBetter(double streamBytesPerSecond) {
    sender.upBytesPerSecond = 100e3;
    sender.streamBytesPerSecond = streamBytesPerSecond;

    assertThat(deliveredPerSecond(300)).isGreaterThan(0.75 * sender.upBytesPerSecond);
    assertThat(tunnelledMillis).isLessThan(30_000);
  }

  @Test
  void aConnectionThatIsStuckIsLeftAfterOneSpell() {
    sender.upBytesPerSecond = 100e3;
    deliveredPerSecond(1);
    sender.streamsStuck = true;
    deliveredPerSecond(30);

    assertThat(tunnelledMillis).isBetween(1L, 6_000L);
  }

  /** Also counts the time in which either circuit was tunnelled. */
  private double deliveredPerSecond(int seconds) {
    byte[] message = cluster.bytes(MESSAGE_BYTES);
    cluster.hubs.forEach(hub -> hub.arrivals.clear());
    tunnelledMillis = 0;
    cluster.run(
        1000L * seconds,
        PERIOD_MILLIS,
        () -> {
          sender.circuits.forEach((hub, circuit) -> {
            if (circuit.queuedBytes(TrafficClass.REPAIR) < 20 * MESSAGE_BYTES) {
              sender.send(hub, TrafficClass.REPAIR, message, false);
            }
          });
          boolean tunnelled = sender.circuits.values().stream().anyMatch(Circuit::isTunnelled);
          tunnelledMillis += tunnelled ? PERIOD_MILLIS : 0;
        });
    long messages = cluster.hubs.stream().mapToLong(hub -> hub.arrivals.size()).sum();
    return (double) MESSAGE_BYTES * messages / seconds;
  }
}
