package muster.hub.read;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class BuildPaceTest {
  private static final long COST_NANOS = 10_000_000;

  private final BuildPace pace = new BuildPace();
  private long nowNanos = System.nanoTime();

  @Test
  void aFewBuildsInARowNeedNoRest() {
    for (int second = 0; second < 5; second++) {
      nowNanos += 1_000_000_000;
      assertThat(buildAndRest() + buildAndRest() + buildAndRest()).isZero();
    }
  }

  @Test
  void endlessBuildsTakeHalfOfTheTime() {
    long restedNanos = 0;
    for (int build = 0; build < 1_000; build++) {
      restedNanos += buildAndRest();
    }
    assertThat(restedNanos).isBetween(980 * COST_NANOS, 1_000 * COST_NANOS);
  }

  private long buildAndRest() {
    nowNanos += COST_NANOS;
    pace.built(COST_NANOS);
    long restNanos = Math.max(0, pace.takeRestNanos(nowNanos));
    nowNanos += restNanos;
    return restNanos;
  }
}
