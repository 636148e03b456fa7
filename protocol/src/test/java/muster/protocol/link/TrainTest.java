package muster.protocol.link;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TrainTest {
  private static final int REPORT_BYTES = 530;
  private static final int PACKET_BYTES = 600;

  private final SplittableRandom random = new SplittableRandom(1);
  private final List<Peer> peers = IntStream.range(1, 60).mapToObj(Peer::new).toList();
  private final long[] clocksMillis = random.longs(60, -1L << 40, 1L << 40).toArray();
  private final Train train = new Train();
  private long counter;

  /** One report in twenty is lost, and comes a round trip late. */
  private void run(int trains, double bytesPerSecond, int jitterMillis) {
    for (int i = 0; i < trains; i++) {
      double waitMillis = 0;
      for (Peer peer : Train.isReversed(++counter) ? peers.reversed() : peers) {
        waitMillis += 1000 * PACKET_BYTES / bytesPerSecond;
        long lateMillis = random.nextInt(jitterMillis) + (random.nextInt(20) == 0 ? 500L : 0);
        peer.swing.sample(counter, clocksMillis[peer.hub()] + (long) waitMillis + lateMillis);
      }
      train.carried(REPORT_BYTES);
      train.measure(peers);
    }
  }

  @ParameterizedTest
  @ValueSource(doubles = {125e3, 625e3})
  void aThinLinkIsMeasuredThroughJitterAndLossAndForgottenOnceItIsWide(double bytesPerSecond) {
    run(8, bytesPerSecond, 40);
    assertThat(train.bytesPerSecond()).isCloseTo(bytesPerSecond, withinPercentage(20));

    run(8, 6e6, 40);
    assertThat(train.bytesPerSecond()).isInfinite();
  }

  @Test
  void jitterAloneNeverPassesForAThinLink() {
    for (int i = 0; i < 1_000; i++) {
      run(1, 1e9, 300);
      assertThat(train.bytesPerSecond()).isInfinite();
    }
  }
}
