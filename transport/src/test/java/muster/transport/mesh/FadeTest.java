package muster.transport.mesh;

import static org.assertj.core.api.Assertions.assertThat;

import muster.transport.circuit.TrafficClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A hub with more to send than its link carries fills that link soon after a fade has ended. */
class FadeTest {
  private static final double LINK_BYTES_PER_SECOND = 500e3;
  private static final int MESSAGE_BYTES = 4_000;

  enum Faded {
    UPLINK,
    PEERS_DOWNLINKS
  }

  @ParameterizedTest
  @CsvSource({
    "UPLINK, 3, 20, 3, 4e3",
    "UPLINK, 3, 20, 20, 4e3",
    "UPLINK, 6, 40, 6, 19e3",
    "UPLINK, 6, 120, 20, 19e3",
    "UPLINK, 6, 300, 20, 19e3",
    "PEERS_DOWNLINKS, 3, 20, 6, 4e3",
    "PEERS_DOWNLINKS, 3, 40, 20, 4e3",
    "PEERS_DOWNLINKS, 6, 40, 6, 19e3",
    "PEERS_DOWNLINKS, 6, 120, 20, 4e3"
  })
  void littleOfTheLinkGoesUnusedAfterwards(
      Faded faded, int hubs, int oneWayMillis, int seconds, double fadedBytesPerSecond) {
    Cluster cluster = new Cluster(hubs);
    Cluster.Hub sender = cluster.hub(0);
    cluster.hubs.forEach(hub -> hub.delayMicros = 1000L * oneWayMillis);
    sender.upBytesPerSecond = LINK_BYTES_PER_SECOND;
    flood(cluster, 15_000);
    double usualBytesPerMilli = flood(cluster, 10_000) / 10_000.0;

    switch (faded) {
      case UPLINK -> sender.upBytesPerSecond = fadedBytesPerSecond;
      case PEERS_DOWNLINKS ->
          cluster.hubs.stream()
              .skip(1)
              .forEach(hub -> hub.downBytesPerSecond = fadedBytesPerSecond);
    }
    flood(cluster, 1000L * seconds);
    sender.upBytesPerSecond = LINK_BYTES_PER_SECOND;
    cluster.hubs.forEach(hub -> hub.downBytesPerSecond = 1e9);

    double unusedMillis = 30_000 - flood(cluster, 30_000) / usualBytesPerMilli;
    assertThat(unusedMillis).isLessThan(4_000 + 16 * 2 * oneWayMillis);
  }

  /** Returns the bytes that arrived. */
  private static long flood(Cluster cluster, long millis) {
    Cluster.Hub sender = cluster.hub(0);
    byte[] message = cluster.bytes(MESSAGE_BYTES);
    cluster.hubs.forEach(hub -> hub.arrivals.clear());
    cluster.run(
        millis,
        2,
        () ->
            sender.circuits.forEach((hub, circuit) -> {
              if (circuit.queuedBytes(TrafficClass.BULK) < MESSAGE_BYTES) {
                sender.send(hub, TrafficClass.BULK, message, false);
              }
            }));
    return MESSAGE_BYTES * cluster.hubs.stream().mapToLong(hub -> hub.arrivals.size()).sum();
  }
}
