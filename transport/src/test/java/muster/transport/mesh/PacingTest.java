package muster.transport.mesh;

import static org.assertj.core.api.Assertions.assertThat;

import muster.transport.circuit.TrafficClass;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One hub fills its uplink with bulk for five others. */
class PacingTest {
  private final Cluster cluster = new Cluster(6);
  private final Cluster.Hub sender = cluster.hub(0);
  private final byte[] block = cluster.bytes(30_000);
  private long worstQueueMicros;

  @ParameterizedTest
  @CsvSource({"400e3, 0, 0", "2e6, 0.05, 30000", "20e6, 0.01, 0"})
  void itFindsTheLinksSizeAndKeepsItsQueueShort(
      double bytesPerSecond, double loss, long jitterMicros) {
    sender.upBytesPerSecond = bytesPerSecond;
    sender.loss = loss;
    sender.jitterMicros = jitterMicros;
    flood(3_000);

    assertThat(flood(8_000)).isGreaterThan(0.75 * (1 - loss) * bytesPerSecond);
    assertThat(worstQueueMicros).isLessThan(120_000);
    assertThat(sender.mesh.state().uplinkBytesPerSecond())
        .isBetween(0.7 * bytesPerSecond, 1.3 * bytesPerSecond);
  }

  @ParameterizedTest
  @ValueSource(doubles = {0.1, 8})
  void itFollowsALinkThatChangesSize(double factor) {
    sender.upBytesPerSecond = 2e6;
    flood(5_000);
    sender.upBytesPerSecond *= factor;
    flood(5_000);

    assertThat(flood(4_000)).isGreaterThan(0.7 * sender.upBytesPerSecond);
    assertThat(worstQueueMicros).isLessThan(150_000);
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 8, 20})
  void aThreadThatRunsLateStillFillsTheLink(int roundMillis) {
    sender.upBytesPerSecond = 5e6;
    sender.roundMillis = roundMillis;
    flood(4_000);

    assertThat(flood(6_000)).isGreaterThan(0.8 * sender.upBytesPerSecond);
  }

  @ParameterizedTest
  @CsvSource({"1e6, 0, 1.2", "10e6, 0, 1.15", "10e6, 0.05, 1.15"})
  void aLinkWithNoRoomForAQueueIsFoundByItsLoss(
      double bytesPerSecond, double loss, double mostSent) {
    sender.upBytesPerSecond = bytesPerSecond;
    sender.maxQueueMicros = 10_000;
    sender.loss = loss;
    flood(8_000);
    long sentBytes = sender.tally.bytesSent();

    double arrived = flood(10_000);

    assertThat(arrived).isGreaterThan(0.75 * (1 - loss) * bytesPerSecond);
    assertThat((sender.tally.bytesSent() - sentBytes) / 10.0).isLessThan(mostSent * bytesPerSecond);
  }

  @Test
  void aDamagedLinksLossIsNoSignOfItsSizeEvenAfterASpellWithNone() {
    Runnable steady =
        () ->
            sender
                .circuits
                .keySet()
                .forEach(hub -> sender.send(hub, TrafficClass.BULK, block, false));
    cluster.run(5_000, 20, steady);
    double calm = sender.mesh.state().uplinkBytesPerSecond();
    sender.loss = 0.07;

    cluster.run(
        5_000,
        20,
        () -> {
          steady.run();
          assertThat(sender.mesh.state().uplinkBytesPerSecond()).isGreaterThanOrEqualTo(calm);
        });
  }

  @Test
  void aLossThatSendingLessDoesNotCureLeavesTheRate() {
    sender.upBytesPerSecond = 2e6;
    flood(5_000);
    sender.loss = 0.15;
    flood(4_000);

    assertThat(flood(5_000)).isGreaterThan(0.7 * (1 - sender.loss) * sender.upBytesPerSecond);
  }

  @ParameterizedTest
  @ValueSource(ints = {40, 80})
  void aPassingDelayLeavesALinkThatIsNotFullItsRoom(int delayMillis) {
    Runnable steady =
        () ->
            sender
                .circuits
                .keySet()
                .forEach(hub -> sender.send(hub, TrafficClass.BULK, block, false));
    cluster.run(5_000, 20, steady);

    sender.delayMicros += 1000L * delayMillis;
    cluster.run(400, 20, steady);
    sender.delayMicros -= 1000L * delayMillis;
    cluster.run(1_000, 20, steady);

    double used = 50.0 * block.length * sender.circuits.size();
    assertThat(sender.mesh.state().uplinkBytesPerSecond()).isGreaterThan(2.5 * used);
  }

  /** As while a time service slews them. On the longest path that takes 30 s to show. */
  @ParameterizedTest
  @CsvSource({"0.92, 1, 500", "0.98, 1, 300000", "1, 1.08, 40000", "0.92, 1.08, 40000"})
  void clocksThatRunApartAreNoQueue(double rate, double peersRate, long delayMicros) {
    for (Cluster.Hub hub : cluster.hubs) {
      hub.clockRate = hub.equals(sender) ? rate : peersRate;
      hub.delayMicros = delayMicros;
    }
    sender.upBytesPerSecond = 1e6;
    flood(45_000);

    assertThat(flood(30_000)).isGreaterThan(0.85 * sender.upBytesPerSecond);
    assertThat(cluster.hub(1).circuits.get(sender.id).queueMillis()).isLessThan(300);
  }

  @Test
  void aLongerPathIsNotTakenForAQueue() {
    sender.upBytesPerSecond = 2e6;
    flood(5_000);
    sender.delayMicros += 270_000;
    flood(3_000);

    assertThat(flood(5_000)).isGreaterThan(0.75 * sender.upBytesPerSecond);
  }

  @Test
  void aHubThatMostlyAcknowledgesIsStillHeardWhenItsPathGrowsLonger() {
    Runnable listening =
        () ->
            cluster.hubs.stream()
                .skip(1)
                .forEach(hub -> hub.send(0, TrafficClass.BULK, block, false));
    Runnable chatting =
        () -> {
          listening.run();
          sender
              .circuits
              .keySet()
              .forEach(hub -> sender.send(hub, TrafficClass.CONTROL, cluster.bytes(20), false));
        };
    cluster.run(3_000, 100, chatting);
    sender.delayMicros += 60_000;
    cluster.run(1_000, 100, chatting);
    cluster.run(3_000, 10, listening);

    sender.send(3, TrafficClass.CONTROL, cluster.bytes(500), false);
    cluster.run(1_000, 10, listening);

    assertThat(cluster.hub(3).arrivals).anyMatch(arrival -> arrival.message().remaining() == 500);
  }

  @Test
  void controlPassesAFullQueueOfBulk() {
    sender.upBytesPerSecond = 500e3;
    flood(4_000);
    long sentAtMicros = cluster.nowMicros;
    sender.send(3, TrafficClass.CONTROL, cluster.bytes(500), false);
    cluster.run(200);

    assertThat(cluster.hub(3).arrivals)
        .anyMatch(arrival ->
            arrival.trafficClass() == TrafficClass.CONTROL
                && arrival.atMicros() - sentAtMicros < 130_000);
  }

  @Test
  void bulkKeepsItsShareBesideAnEndlessStreamOfRepairs() {
    sender.upBytesPerSecond = 1e6;
    cluster.run(
        8_000,
        5,
        () -> {
          topUp(TrafficClass.REPAIR);
          topUp(TrafficClass.BULK);
        });

    assertThat((double) sender.tally.bytesSent(TrafficClass.BULK) / sender.tally.bytesSent())
        .isBetween(0.1, 0.25);
  }

  @Test
  void oneThinPeerSlowsNoOtherAndIsNotFlooded() {
    sender.upBytesPerSecond = 10e6;
    cluster.hub(1).downBytesPerSecond = 200e3;
    flood(6_000);
    long lost = sender.tally.packetsLost();

    assertThat(flood(5_000)).isGreaterThan(0.75 * sender.upBytesPerSecond);
    assertThat(sender.tally.packetsLost() - lost).isLessThan(300);
  }

  /** Returns the bytes that arrived in each second. */
  private double flood(long millis) {
    cluster.hubs.forEach(hub -> hub.arrivals.clear());
    worstQueueMicros = 0;
    cluster.run(
        millis,
        2,
        () -> {
          topUp(TrafficClass.BULK);
          worstQueueMicros = Math.max(worstQueueMicros, sender.upQueueMicros);
        });
    return 1000.0
        * block.length
        * cluster.hubs.stream().mapToInt(hub -> hub.arrivals.size()).sum()
        / millis;
  }

  private void topUp(TrafficClass trafficClass) {
    sender.circuits.forEach((hub, circuit) -> {
      if (circuit.queuedBytes(trafficClass) < block.length) {
        sender.send(hub, trafficClass, block, false);
      }
    });
  }
}
