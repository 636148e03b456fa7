package muster.io.os;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class RunningClockTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  private long realNanos = Long.MAX_VALUE - 1;
  private final RunningClock clock = new RunningClock(() -> realNanos);
  private final List<Duration> turns = new ArrayList<>();

  @Test
  void aWaitThatAStallHasUsedUpGoesOn() {
    boolean came =
        clock.await(
            TIMEOUT,
            left -> {
              turns.add(left);
              run(Duration.ofSeconds(1));
              realNanos += Duration.ofHours(1).toNanos();
              return turns.size() == 3;
            });

    assertThat(came).isTrue();
    assertThat(turns).containsExactly(TIMEOUT, Duration.ofMillis(3_500), Duration.ofMillis(2_250));
  }

  @Test
  void withNoStallAWaitRunsOutOnce() {
    assertThat(clock.await(TIMEOUT, left -> inVain(left, left))).isFalse();
    assertThat(turns).containsExactly(TIMEOUT);
  }

  @Test
  void aWaitThatGivesUpEarlyIsNotRepeated() {
    assertThat(clock.await(TIMEOUT, left -> inVain(left, Duration.ZERO))).isFalse();
    assertThat(turns).containsExactly(TIMEOUT);
  }

  private boolean inVain(Duration left, Duration taken) {
    turns.add(left);
    run(taken);
    return false;
  }

  private void run(Duration time) {
    for (long ran = 0; ran < time.toNanos(); ran += RunningClock.TICK_NANOS) {
      realNanos += RunningClock.TICK_NANOS;
      clock.tick();
    }
  }
}
