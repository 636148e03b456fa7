package muster.hub.read;

import static org.assertj.core.api.Assertions.assertThat;

import muster.hub.pace.LastingLag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BuildPaceTest {
  private static final long COST_NANOS = 10_000_000;

  private final LastingLag lag = new LastingLag();
  private final BuildPace pace = new BuildPace(lag);
  private long nowNanos = System.nanoTime();

  @Test
  void aFewBuildsInARowNeedNoRest() {
    for (int second = 0; second < 5; second++) {
      nowNanos += 1_000_000_000;
      assertThat(buildAndRest() + buildAndRest() + buildAndRest()).isZero();
    }
  }

  @Test
  void aHubThatLagsRestsAfterEachLookUntilItHasCaughtUp() {
    lag.follow(400, 20_000, 0);
    assertThat(pace.takeRestNanos(nowNanos)).isEqualTo(100_000_000);
    lag.follow(0, 220_000, 10_000);
    assertThat(pace.takeRestNanos(nowNanos)).isZero();
  }

  @Test
  void endlessBuildsTakeHalfOfTheTime() {
    long restedNanos = 0;
    for (int build = 0; build < 1_000; build++) {
      restedNanos += buildAndRest();
    }
    assertThat(restedNanos).isBetween(980 * COST_NANOS, 1_000 * COST_NANOS);
  }

  @ParameterizedTest
  @CsvSource({"40, 300, 1000", "40, 2100, 3000", "200, 9000, 4250", "2, 2100, 200"})
  void onlyAProofThatIsBothLargeAndCostlyIsSharedForOverASecond(
      long costMillis, int kilobytes, long intervalMillis) {
    for (int build = 0; build < 4; build++) {
      pace.built(costMillis * 1_000_000, kilobytes * 1_000);
    }
    assertThat(pace.intervalMillis()).isEqualTo(intervalMillis);
  }

  @ParameterizedTest
  @CsvSource({"500000", "3000000", "15000000"})
  void theSharedProofsOfAnyFiveSecondsFitTheRoomForCitedOnes(long addedBytes) {
    nowNanos += 60_000_000_000L;
    long bytes = 0;
    for (int millis = 0; millis < 5_000; millis++, nowNanos += 1_000_000) {
      if (pace.mayShare(nowNanos)) {
        pace.shared(addedBytes, nowNanos);
        bytes += addedBytes;
      }
    }
    assertThat(bytes).isBetween(ProofPicker.CITED_BYTES / 2, ProofPicker.CITED_BYTES);
  }

  private long buildAndRest() {
    nowNanos += COST_NANOS;
    pace.built(COST_NANOS, 300_000);
    long restNanos = Math.max(0, pace.takeRestNanos(nowNanos));
    nowNanos += restNanos;
    return restNanos;
  }
}
