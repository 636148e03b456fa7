package muster.client.unit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class SyncTurnsTest {
  private final List<String> synced = new ArrayList<>();

  @Test
  void aSyncWaitsForItsTurnWhichEvenAFailedOneGivesBack() throws InterruptedException {
    SyncTurns turns = new SyncTurns(1, Duration.ofDays(1));
    Thread second = Thread.ofPlatform().unstarted(() -> turns.run(() -> synced.add("second")));

    assertThatIllegalStateException()
        .isThrownBy(() ->
            turns.run(() -> {
              second.start();
              while (second.isAlive() && second.getState() != Thread.State.TIMED_WAITING) {
                Thread.onSpinWait();
              }
              synced.add("first");
              throw new IllegalStateException();
            }));
    second.join();

    assertThat(synced).containsExactly("first", "second");
  }

  @Test
  void aDiskThatHangsStopsNoOtherUnit() {
    SyncTurns turns = new SyncTurns(1, Duration.ofMillis(1));

    turns.run(() -> turns.run(() -> synced.add("other")));

    assertThat(synced).containsExactly("other");
  }
}
