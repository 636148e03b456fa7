package muster.transport.mesh;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;
import muster.transport.circuit.TrafficClass;
import muster.transport.flow.Feeding;
import org.junit.jupiter.api.Test;

/** A thin hub's records reach eleven others, of which three have wide uplinks. */
class BroadcastTest {
  private static final int WIDE_HUBS = 3;
  private static final int MESSAGE_BYTES = 12_000;

  private final Cluster cluster = new Cluster(12);
  private final Cluster.Hub origin = cluster.hub(11);
  private final Map<ByteBuffer, Long> sentAtMicros = new HashMap<>();

  private void warmUp(int wideHubs) {
    cluster.hubs.forEach(hub -> hub.upBytesPerSecond = hub.id < wideHubs ? 6e6 : 600e3);
    write(8_000);
    cluster.run(1_000);
    cluster.hubs.forEach(hub -> hub.arrivals.clear());
    sentAtMicros.clear();
  }

  @Test
  void theOriginSendsEachByteAboutOnceAndTheWideHubsDoMostOfTheRest() {
    warmUp(WIDE_HUBS);
    long[] before =
        cluster.hubs.stream().mapToLong(hub -> hub.tally.bytesSent(TrafficClass.LIVE)).toArray();
    write(4_000);
    cluster.run(1_000);

    double[] copies = new double[before.length];
    Arrays.setAll(
        copies,
        id ->
            (double) (cluster.hub(id).tally.bytesSent(TrafficClass.LIVE) - before[id])
                / MESSAGE_BYTES
                / sentAtMicros.size());
    assertThat(copies[origin.id]).isBetween(1.0, 1.3);
    assertThat(Arrays.stream(copies, 0, WIDE_HUBS).sum()).isGreaterThan(7);
    assertThat(Arrays.stream(copies).sum()).isBetween(11.0, 11.3);
    assertThat(lateShare(400_000)).isLessThan(0.02);
  }

  @Test
  void thinHubsBesideWideOnesHardlyRelay() {
    warmUp(WIDE_HUBS);
    List<Cluster.Hub> thin = cluster.hubs.subList(WIDE_HUBS, origin.id);
    LongSupplier relayed =
        () -> thin.stream().mapToLong(hub -> hub.tally.bytesSent(TrafficClass.LIVE)).sum();
    long before = relayed.getAsLong();
    write(10_000);

    assertThat(relayed.getAsLong() - before).isLessThan((long) MESSAGE_BYTES * sentAtMicros.size());
  }

  @Test
  void aRelayThatWithholdsIsSoonLeftOutAndWhatItKeptIsSentAgain() {
    warmUp(WIDE_HUBS);
    cluster.hub(0).withholds = true;
    write(12_000);
    cluster.run(2_000);

    assertThat(lateShare(2_000_000)).isZero();
    assertThat(lateShare(400_000)).isLessThan(0.15);
  }

  @Test
  void relaysAreNotBlamedForConfirmationsThatAStarvedHubHoldsUp() {
    Cluster three = new Cluster(3);
    three.hub(0).upBytesPerSecond = 400e3;
    Cluster.Hub starved = three.hub(2);
    starved.mesh.advise(new Mesh.Advice(Feeding.PUSHED, 400, Set.of(), Set.of(), 1));
    Runnable write = () -> three.hub(0).broadcast(three.bytes(MESSAGE_BYTES));
    three.run(5_000, 50, write);
    long before = starved.tally.bytesSent(TrafficClass.LIVE);

    starved.roundMillis = 400;
    three.run(10_000, 50, write);

    assertThat(starved.tally.bytesSent(TrafficClass.LIVE) - before).isLessThan(10L * MESSAGE_BYTES);
  }

  @Test
  void whatAFrozenRelayWasGivenGoesToAnother() {
    warmUp(WIDE_HUBS);
    cluster.hub(0).frozen = true;
    write(3_000);
    cluster.run(2_000);

    assertThat(lateShare(1_500_000)).isZero();
  }

  @Test
  void aRelayThatFallsSilentIsReplacedBeforeItHasTimedOutTwice() {
    cluster.hubs.forEach(hub -> hub.upBytesPerSecond = hub.id < origin.id ? 6e6 : 600e3);
    write(12_000);
    cluster.run(500, 50, this::chatter);
    cluster.hubs.forEach(hub -> hub.arrivals.clear());
    sentAtMicros.clear();
    // Relays are drawn by lot, so the first message's is frozen once it has been chosen.
    byte[] first = cluster.bytes(MESSAGE_BYTES);
    sentAtMicros.put(ByteBuffer.wrap(first), cluster.nowMicros);
    origin.broadcast(first);
    origin.circuits.forEach(
        (hub, circuit) -> cluster.hub(hub).frozen = circuit.queuedBytes(TrafficClass.LIVE) > 0);
    write(1_000);
    cluster.run(1_000);

    assertThat(lateShare(200_000)).isPositive();
    assertThat(lateShare(350_000)).isZero();
  }

  @Test
  void aMessageCrossesAFullLinkBetweenTwoRegionsOnce() {
    cluster.regionHubs = 6;
    cluster.bottleneckBytesPerSecond = 600e3;
    warmUp(cluster.hubs.size());
    cluster.run(3_000, 50, this::chatter);
    cluster.hubs.forEach(hub -> hub.arrivals.clear());
    cluster.bottleneckBytes = 0;
    write(5_000);
    cluster.run(1_000);

    assertThat(lateShare(400_000)).isLessThan(0.02);
    // One copy of each message is half of that, and the chatter most of the rest.
    assertThat(cluster.bottleneckBytes).isLessThan(3L * MESSAGE_BYTES * sentAtMicros.size());
  }

  private void write(long millis) {
    cluster.run(
        millis,
        50,
        () -> {
          byte[] message = cluster.bytes(MESSAGE_BYTES);
          sentAtMicros.put(ByteBuffer.wrap(message), cluster.nowMicros);
          origin.broadcast(message);
          chatter();
        });
  }

  /** Stands for inventories. */
  private void chatter() {
    for (Cluster.Hub hub : cluster.hubs) {
      if (!hub.frozen) {
        hub.circuits
            .keySet()
            .forEach(other -> hub.send(other, TrafficClass.CONTROL, new byte[100], false));
      }
    }
  }

  /** Of all messages at all working hubs, those that came later than this or never. */
  private double lateShare(long micros) {
    List<Cluster.Hub> working =
        cluster.hubs.stream().filter(hub -> !hub.frozen && hub.id != origin.id).toList();
    long prompt = 0;
    for (Cluster.Hub hub : working) {
      prompt +=
          hub.arrivals.stream()
              .filter(arrival -> arrival.trafficClass() == TrafficClass.LIVE)
              // Nothing is dropped for a hub that is needed, so the warm-up's may still arrive.
              .filter(arrival -> sentAtMicros.containsKey(arrival.message()))
              .filter(arrival -> arrival.atMicros() - sentAtMicros.get(arrival.message()) <= micros)
              .map(Cluster.Arrival::message)
              .distinct()
              .count();
    }
    return 1 - (double) prompt / (working.size() * sentAtMicros.size());
  }
}
