package muster.hub;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import muster.protocol.view.SyncStatus;
import muster.protocol.view.Unsaved;
import org.junit.jupiter.api.Test;

class CatchUpPriorityTest {
  private static final long MISSING = 10_000_000;

  private final CatchUpPriority catchUpPriority = new CatchUpPriority(2);

  @Test
  void aFastCatchUpIsARushUntilItEnds() {
    for (long pulled = 0; pulled < MISSING; pulled += 500_000) {
      assertThat(isOn(pulled, pulled / 500)).isTrue();
    }
    assertThat(isOn(MISSING, 20_000)).isFalse();
  }

  @Test
  void aCatchUpThatTheLinkLimitsIsNone() {
    assertThat(isOn(0, 0)).isTrue();
    for (long millis = 3_000; millis < 100_000; millis += 500) {
      assertThat(isOn(50 * millis, millis)).isFalse();
    }
  }

  @Test
  void aRushEndsWhenTheDonorsStop() {
    isOn(0, 0);
    assertThat(isOn(2_000_000, 3_000)).isTrue();
    assertThat(isOn(2_000_000, 6_000)).isFalse();
  }

  private boolean isOn(long pulled, long millis) {
    return catchUpPriority.isOn(
        new SyncStatus(
            List.of(),
            MISSING - pulled,
            null,
            pulled,
            false,
            0,
            0,
            Unsaved.NONE,
            0,
            SyncStatus.Refusing.NOBODY),
        millis);
  }
}
