package muster.transport.mesh;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.function.LongSupplier;
import muster.transport.circuit.TrafficClass;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Five hubs send to one, which measures the queue on its way in. */
class DownlinkTest {
  private static final long PERIOD_MILLIS = 10;

  private final Cluster cluster = new Cluster(6);
  private final Cluster.Hub receiver = cluster.hub(0);
  private final List<Cluster.Hub> senders = cluster.hubs.subList(1, 6);

  @ParameterizedTest
  @ValueSource(longs = {0, 30_000})
  void aLinkWithRoomShowsNoQueue(long jitterMicros) {
    receiver.downBytesPerSecond = 2e6;
    senders.forEach(hub -> hub.jitterMicros = jitterMicros);

    assertThat(queueMillis(8_000, 1e6).getMax()).isLessThan(25);
  }

  @Test
  void aFullLinkIsAQueueForAsLongAsItIsFull() {
    receiver.downBytesPerSecond = 1e6;
    queueMillis(2_000, 500e3);
    queueMillis(2_000, 1.2e6);

    assertThat(queueMillis(6_000, 1e6).getMin()).isGreaterThan(60);

    queueMillis(8_000, 300e3);
    assertThat(queueMillis(2_000, 300e3).getMax()).isLessThan(25);
  }

  @Test
  void aLongerPathIsNoQueueOnceLessArrivesAndTheDelayStays() {
    queueMillis(3_000, 1e6);
    senders.forEach(hub -> hub.delayMicros += 200_000);
    assertThat(queueMillis(2_000, 1e6).getMax()).isGreaterThan(150);

    queueMillis(2_000, 400e3);

    assertThat(queueMillis(4_000, 1e6).getMax()).isLessThan(25);
  }

  @Test
  void sendersWithTwiceWhatTheLinkCarriesDoNotKeepOverflowingIt() {
    receiver.downBytesPerSecond = 500e3;
    queueMillis(8_000, 1e6);
    long resent = resentBytes();
    long received = receiver.tally.bytesReceived();
    queueMillis(8_000, 1e6);

    assertThat(receiver.tally.bytesReceived() - received).isGreaterThan((long) (0.9 * 8 * 500e3));
    assertThat(resentBytes() - resent).isLessThan((long) (0.3 * 8 * 500e3));
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 19})
  void sendersThatAlwaysHaveMoreLoseLittleOfItToTheLink(int count) {
    assertThat(resentShare(count, 1.25e6)).isLessThan(0.13);
  }

  @Test
  @ExpectedToFail("journal/bugs/j32-many-senders-overflow-a-downlink.md")
  void norToOneThatHoldsLessThanTheirLeastWindows() {
    assertThat(resentShare(19, 64e3)).isLessThan(0.13);
  }

  @Test
  void catchingUpGivesWayOnALinkThatHoldsThreePackets() {
    assertThat(resentShare(4, 19e3)).isLessThan(1 / 3.0);
  }

  @Test
  void oneSlowPeerIsNoQueueHere() {
    queueMillis(2_000, 1e6);
    senders.getFirst().delayMicros += 200_000;

    assertThat(queueMillis(4_000, 1e6).getMax()).isLessThan(25);
  }

  private static double resentShare(int count, double downBytesPerSecond) {
    Cluster crowd = new Cluster(count + 1);
    crowd.hub(0).downBytesPerSecond = downBytesPerSecond;
    List<Cluster.Hub> donors = crowd.hubs.subList(1, count + 1);
    byte[] block = crowd.bytes(8_000);
    Runnable load =
        () -> {
          for (Cluster.Hub donor : donors) {
            while (donor.circuits.get(0).queuedBytes(TrafficClass.BULK) < 2 * block.length) {
              donor.send(0, TrafficClass.BULK, block, false);
            }
            for (int next = 0; next < 3; next++) {
              donor.send(
                  (donor.id + next) % count + 1, TrafficClass.CONTROL, crowd.bytes(20), false);
            }
          }
        };
    LongSupplier resent = () -> donors.stream().mapToLong(hub -> hub.tally.bytesResent()).sum();
    LongSupplier sent =
        () ->
            resent.getAsLong()
                + donors.stream().mapToLong(hub -> hub.tally.bytesSent(TrafficClass.BULK)).sum();
    crowd.run(20_000, 20, load);
    long resentBefore = resent.getAsLong();
    long sentBefore = sent.getAsLong();
    crowd.run(40_000, 20, load);
    return (double) (resent.getAsLong() - resentBefore) / (sent.getAsLong() - sentBefore);
  }

  private long resentBytes() {
    return senders.stream().mapToLong(hub -> hub.tally.bytesResent()).sum();
  }

  /** A sender with one busy path could not tell the receiver's queue from its own. */
  private void chatter(Cluster.Hub hub) {
    senders.stream()
        .filter(other -> other.id != hub.id)
        .forEach(other -> hub.send(other.id, TrafficClass.CONTROL, cluster.bytes(20), false));
  }

  /** What the receiver reports while the others send that much in all. */
  private IntSummaryStatistics queueMillis(long millis, double bytesPerSecond) {
    byte[] block = cluster.bytes((int) (bytesPerSecond * PERIOD_MILLIS / 1000 / senders.size()));
    IntSummaryStatistics reported = new IntSummaryStatistics();
    cluster.run(
        millis,
        PERIOD_MILLIS,
        () -> {
          senders.forEach(hub -> hub.send(receiver.id, TrafficClass.BULK, block, false));
          senders.forEach(this::chatter);
          reported.accept(receiver.mesh.state().own().downlinkMillis());
        });
    return reported;
  }
}
