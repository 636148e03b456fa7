package muster.protocol.sample;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import org.junit.jupiter.api.Test;

class OddsTest {
  @Test
  void oneCellFromEachOfFortyTwoHubsMeetsTheDefaultBound() {
    assertThat(Odds.chance(42, 42, 20, 1)).isCloseTo(0x1p-23, withinPercentage(1e-6));
    assertThat(Odds.DEFAULT.isMet(42, 42, 20, 1)).isTrue();
  }

  @Test
  void hubsThatWereAskedAndFailedCountAgainstTheRest() {
    assertThat(Odds.chance(42, 41, 20, 1)).isCloseTo(24 * 0x1p-23, withinPercentage(1e-6));
    assertThat(Odds.DEFAULT.isMet(42, 41, 20, 1)).isFalse();
    assertThat(Odds.DEFAULT.isMet(60, 42, 20, 2)).isFalse();
  }

  @Test
  void oneStageIsEnoughWhenEveryHubPasses() {
    for (int hubs = 3; hubs <= 256; hubs++) {
      for (int asked = hubs / 3; asked <= hubs; asked++) {
        assertThat(Odds.DEFAULT.isMet(asked, asked, hubs / 3, 1)).isTrue();
      }
    }
  }

  @Test
  void exactlyEnoughHubsMeetTheBoundByTheLastStageAndOneFewerNeverDo() {
    for (int hubs = 3; hubs <= 256; hubs++) {
      assertThat(Odds.DEFAULT.isMet(hubs, hubs / 3, hubs / 3, Odds.STAGES)).isTrue();
      assertThat(Odds.DEFAULT.isMet(hubs, hubs / 3 - 1, hubs / 3, Odds.STAGES)).isFalse();
    }
  }
}
