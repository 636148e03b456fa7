package muster.protocol.hub;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PeerPaceTest {
  private final PeerPace pace = new PeerPace();

  @Test
  void aPeerThatIsAlwaysASecondBehindKeepsUpUntilItStops() {
    pace.keepsUp(new long[] {100}, new long[] {0}, 0);
    for (long second = 1; second < 20; second++) {
      assertThat(
              pace.keepsUp(
                  new long[] {100 * second + 100}, new long[] {100 * second}, 1000 * second))
          .isTrue();
    }
    assertThat(pace.keepsUp(new long[] {2600}, new long[] {1900}, 25_000)).isFalse();
  }

  @Test
  void aPeerThatReturnsMustFirstCatchUp() {
    assertThat(pace.keepsUp(new long[] {5}, new long[] {5}, 0)).isTrue();
    assertThat(pace.keepsUp(new long[] {5}, null, 500)).isFalse();
    assertThat(pace.keepsUp(new long[] {45}, new long[] {5}, 1_000)).isFalse();
    assertThat(pace.keepsUp(new long[] {45}, new long[] {44}, 1_500)).isFalse();
    assertThat(pace.keepsUp(new long[] {45}, new long[] {45}, 2_000)).isTrue();
  }
}
