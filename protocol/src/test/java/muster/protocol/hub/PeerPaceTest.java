package muster.protocol.hub;

import static org.assertj.core.api.Assertions.assertThat;

import muster.proof.log.Sizes;
import org.junit.jupiter.api.Test;

class PeerPaceTest {
  private final PeerPace pace = new PeerPace();

  @Test
  void aPeerThatIsAlwaysASecondBehindKeepsUpUntilItStops() {
    pace.keepsUp(Sizes.of(100), Sizes.of(0), 0);
    for (long second = 1; second < 20; second++) {
      assertThat(pace.keepsUp(Sizes.of(100 * second + 100), Sizes.of(100 * second), 1000 * second))
          .isTrue();
    }
    assertThat(pace.keepsUp(Sizes.of(2600), Sizes.of(1900), 25_000)).isFalse();
  }

  @Test
  void aPeerThatReturnsMustFirstCatchUp() {
    assertThat(pace.keepsUp(Sizes.of(5), Sizes.of(5), 0)).isTrue();
    assertThat(pace.keepsUp(Sizes.of(5), null, 500)).isFalse();
    assertThat(pace.keepsUp(Sizes.of(45), Sizes.of(5), 1_000)).isFalse();
    assertThat(pace.keepsUp(Sizes.of(45), Sizes.of(44), 1_500)).isFalse();
    assertThat(pace.keepsUp(Sizes.of(45), Sizes.of(45), 2_000)).isTrue();
  }
}
