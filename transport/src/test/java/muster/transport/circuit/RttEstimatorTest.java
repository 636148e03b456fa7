package muster.transport.circuit;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RttEstimatorTest {
  private final RttEstimator rtt = new RttEstimator();

  @Test
  void oneQuickAnswerEndsTheTimeoutOfALongQueue() {
    rtt.sample(1_700_000);
    rtt.sample(2_000_000);
    assertThat(rtt.probeTimeoutMicros()).isGreaterThan(4_000_000);
    rtt.sample(65_000);
    assertThat(rtt.probeTimeoutMicros()).isLessThan(1_500_000);
  }
}
