package muster.protocol.unit;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SendWindowTest {
  private final SendWindow window = new SendWindow(new Patience(350), new Patience(650));
  private long nowMillis;
  private long end;

  @Test
  void lateAnswersShrinkTheWindow() {
    int grown = grow();
    roundTrip(2_000);
    assertThat(window.batchBytes()).isLessThan(grown);
  }

  @Test
  void lateAnswersFromAHubThatSaysItIsSlowDoNot() {
    int grown = grow();
    window.bearWith(0, nowMillis);
    roundTrip(2_000);
    assertThat(window.batchBytes()).isGreaterThanOrEqualTo(grown);
  }

  @Test
  void aFullWindowGrowsAgainOnALongerPath() {
    int grown = grow();
    for (int i = 0; i < 12; i++) {
      roundTrip(700);
    }
    assertThat(window.roundTripMillis()).isEqualTo(700);
    assertThat(window.batchBytes()).isGreaterThanOrEqualTo(grown);
  }

  @Test
  void aHubThatSaysItIsSlowIsNoFurtherAway() {
    grow();
    for (int i = 0; i < 12; i++) {
      window.bearWith(0, nowMillis);
      window.sent(++end, 100, nowMillis);
      nowMillis += 700;
      window.answered(end, nowMillis);
    }
    assertThat(window.roundTripMillis()).isEqualTo(10);
  }

  @Test
  void theDelayLeavesOutTheRoundTrip() {
    roundTrip(300);
    roundTrip(300);
    assertThat(window.delayMillis()).isZero();
    roundTrip(400);
    assertThat(window.delayMillis()).isBetween(50L, 100L);
  }

  @Test
  void theLargestRecordGetsTimeEnoughOnAThinLinkInTheEnd() {
    long sendingMillis = 8_000L * (1 << 20) / 9_600;
    Patience shared = new Patience(350);
    long dueMillis = 0;
    for (int tries = 0; tries < 5; tries++) {
      SendWindow attempt = new SendWindow(shared, new Patience(650));
      attempt.sent(1, 1 << 20, 0);
      dueMillis = attempt.answerDueMillis();
      attempt.abandon(dueMillis);
    }
    assertThat(dueMillis).isGreaterThan(sendingMillis);
  }

  private int grow() {
    roundTrip(10);
    roundTrip(10);
    return window.batchBytes();
  }

  /** Fills the window, and has all of it answered after this long. */
  private void roundTrip(long millis) {
    while (window.hasRoom()) {
      window.sent(++end, window.batchBytes(), nowMillis);
    }
    nowMillis += millis;
    window.answered(end, nowMillis);
  }
}
