package muster.protocol.link;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import java.util.function.LongUnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DelayTest {
  private static final long CLOCKS_APART_MILLIS = -123_456;
  private static final long NEVER = -1;

  @ParameterizedTest
  @CsvSource({"600, 1500", "200, 1500", "100, 3000", "50, 6000", "19, -1"})
  void theSmallerARiseTheLongerItMustHold(long riseMillis, long holdMillis) {
    assertThat(longerAfterMillis(100, _ -> riseMillis)).isEqualTo(holdMillis);
  }

  @Test
  void jitterAndResendingHideNoLongerPath() {
    SplittableRandom random = new SplittableRandom(1);
    LongUnaryOperator rise = _ -> 260 + random.nextInt(40) + (random.nextInt(5) == 0 ? 600 : 0);
    assertThat(longerAfterMillis(100, rise)).isBetween(1_500L, 3_000L);
  }

  @Test
  void aQuietLinkNeedsThreeSamples() {
    assertThat(longerAfterMillis(1_500, _ -> 300)).isEqualTo(3_000);
  }

  @Test
  void aQueueThatDrainsOrGrowsOrSwingsIsNoLongerPath() {
    assertThat(longerAfterMillis(100, at -> Math.max(0, 500 - at / 10))).isEqualTo(NEVER);
    assertThat(longerAfterMillis(100, at -> 50L << (at / 1_200))).isEqualTo(NEVER);
    assertThat(longerAfterMillis(100, at -> at % 1_000 == 0 ? 0 : 250)).isEqualTo(NEVER);
  }

  /** Takes the rise at each time since it began, and watches for 20 s. */
  private static long longerAfterMillis(long everyMillis, LongUnaryOperator rise) {
    Delay delay = new Delay(30_000);
    delay.sample(CLOCKS_APART_MILLIS, -everyMillis);
    for (long at = 0; at < 20_000; at += everyMillis) {
      delay.sample(CLOCKS_APART_MILLIS + rise.applyAsLong(at), at);
      if (delay.seemsLonger()) {
        return at;
      }
    }
    return NEVER;
  }
}
