package muster.protocol.link;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LargeArrivalTest {
  private final LargeArrival arrival = new LargeArrival();
  private long pushedBytes;

  @Test
  void pullsWaitForEachLargeRecordThatIsThenStored() {
    for (int record = 0; record < 10; record++) {
      assertThat(waitAfterArriving(20)).isEqualTo(20_000);
      pushedBytes += 1_000_000;
    }
  }

  @Test
  void chunksThatBringNothingDelayThemOnlyOnce() {
    assertThat(waitAfterArriving(20)).isPositive();

    assertThat(waitAfterArriving(20)).isZero();
    assertThat(waitAfterArriving(1)).isZero();
  }

  private long waitAfterArriving(int seconds) {
    for (int millis = 100; millis <= 1_000 * seconds; millis += 100) {
      pushedBytes += 5_000;
      arrival.review(millis, pushedBytes, 100e3, 100);
    }
    return arrival.waitMillis();
  }
}
