package muster.transport.mesh;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import muster.transport.circuit.TrafficClass;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** How many messages wait for a resend on a lossy path, and what it costs to spare them that. */
class ParityTest {
  /** A message takes 40 ms, and one that is sent again 120. */
  private static final long LATE_MICROS = 100_000;

  private record Outcome(double lateShare, double extraBytesShare) {}

  @Test
  void aBusyUnitsBatchesSeldomWaitForAResend() {
    Cluster line = new Cluster(2, false);
    Outcome outcome = play(line, 0.01, () -> send(line, TrafficClass.CONTROL, 20_000, true));

    assertThat(outcome.lateShare()).isLessThan(0.005);
    assertThat(outcome.extraBytesShare()).isLessThan(0.13);
  }

  @Test
  void aLostMessageThatIsNotGuardedHoldsUpNoneThatIs() {
    Cluster line = new Cluster(2, false);
    boolean[] guarded = {false};
    Outcome outcome =
        play(
            line,
            0.02,
            () -> {
              guarded[0] = !guarded[0];
              send(line, TrafficClass.CONTROL, guarded[0] ? 1_600 : 50, guarded[0]);
            });

    assertThat(outcome.lateShare()).isLessThan(0.008);
  }

  @Test
  void theParityOfReceiptsThatJustNeedTwoPacketsIsHalfTheirSize() {
    Cluster line = new Cluster(2, false);
    Outcome outcome = play(line, 0.01, () -> send(line, TrafficClass.CONTROL, 1_550, true));

    assertThat(outcome.lateShare()).isLessThan(0.005);
    assertThat(outcome.extraBytesShare()).isLessThan(1 / 3.0);
  }

  @Test
  void aUnitsBulkDoesNotLengthenTheParityOfItsSmallBatches() {
    Cluster line = new Cluster(2, false);
    Outcome outcome =
        play(
            line,
            0.01,
            () -> {
              send(line, TrafficClass.CONTROL, 100, true);
              send(line, TrafficClass.BULK, 5_000, false);
            });

    assertThat(outcome.extraBytesShare()).isLessThan(0.05);
  }

  @ParameterizedTest
  @CsvSource({"7000", "20000"})
  void liveRecordsOnABusyPathSeldomWaitForAResend(int bytes) {
    Cluster pair = widePair();
    Outcome outcome = play(pair, 0.01, () -> pair.hub(0).broadcast(stamped(pair, bytes)));

    assertThat(outcome.lateShare()).isLessThan(0.02);
    assertThat(outcome.extraBytesShare()).isLessThan(0.09);
  }

  @Test
  void liveRecordsOnAQuietPathGetNoParity() {
    Cluster pair = widePair();
    Outcome outcome = play(pair, 0.01, () -> pair.hub(0).broadcast(stamped(pair, 2_000)));

    assertThat(outcome.extraBytesShare()).isLessThan(0.03);
  }

  @Test
  void liveRecordsOnACleanPathGetNoParity() {
    Cluster pair = widePair();
    Outcome outcome = play(pair, 0, () -> pair.hub(0).broadcast(stamped(pair, 20_000)));

    assertThat(outcome.extraBytesShare()).isZero();
  }

  @Test
  void liveRecordsOnAThinUplinkGetNoParity() {
    Cluster pair = new Cluster(2);
    pair.hub(0).upBytesPerSecond = 250e3;
    int[] turns = {0};
    Outcome outcome =
        play(
            pair,
            0.01,
            () -> {
              if (turns[0]++ % 25 == 0) {
                pair.hub(0).broadcast(stamped(pair, 20_000));
              }
            });

    assertThat(outcome.extraBytesShare()).isLessThan(0.03);
  }

  /** Its uplink has carried 64 Mbit/s. */
  private static Cluster widePair() {
    Cluster pair = new Cluster(2);
    pair.run(4_000, 5, () -> send(pair, TrafficClass.BULK, 40_000, false));
    return pair;
  }

  private static Outcome play(Cluster cluster, double loss, Runnable load) {
    cluster.hubs.forEach(hub -> hub.loss = loss);
    cluster.run(5_000, 20, load);
    var tally = cluster.hub(0).tally;
    var arrivals = cluster.hub(1).arrivals;
    arrivals.clear();
    long sentBytes = tally.bytesSent();
    long resentBytes = tally.bytesResent();
    cluster.run(100_000, 20, load);
    long late =
        arrivals.stream()
            .filter(each -> each.atMicros() - each.message().getLong(0) > LATE_MICROS)
            .count();
    return new Outcome(
        (double) late / arrivals.size(),
        (double) (tally.bytesResent() - resentBytes) / (tally.bytesSent() - sentBytes));
  }

  private static void send(Cluster cluster, TrafficClass trafficClass, int bytes, boolean guarded) {
    cluster.hub(0).send(1, trafficClass, stamped(cluster, bytes), guarded);
  }

  private static byte[] stamped(Cluster cluster, int bytes) {
    return ByteBuffer.wrap(cluster.bytes(bytes)).putLong(cluster.nowMicros).array();
  }
}
