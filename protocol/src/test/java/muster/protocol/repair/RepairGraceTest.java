package muster.protocol.repair;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** A hub that stores a megabyte a second, 100 ms from its peers. */
class RepairGraceTest {
  private static final long USUAL_MILLIS = 280;

  private final RepairGrace grace = new RepairGrace(0);
  private long nowMillis;
  private long pulledBytes;
  private long repeatedBytes;

  @Test
  void lostRecordsArePulledAtOnceHoweverManyThereAre() {
    assertThat(graceAfter(5, 30, 0)).isEqualTo(USUAL_MILLIS);
  }

  @Test
  void lateOnesAreWaitedForUntilPushesAreOnTimeAgain() {
    assertThat(graceAfter(1, 30, 30)).isGreaterThan(2_000);
    assertThat(graceAfter(6, 0, 0)).isLessThan(USUAL_MILLIS + 20);
  }

  @Test
  void aHubThatPushesEverythingTwiceCannotDelayRepairs() {
    assertThat(graceAfter(5, 1, 100)).isLessThan(USUAL_MILLIS + 20);
  }

  @Test
  void noResendIsWaitedForJustAfterAPeerIsLost() {
    grace.lostPeer(nowMillis);

    assertThat(graceAfter(0, 0, 0)).isZero();
    assertThat(graceAfter(1, 0, 0)).isEqualTo(USUAL_MILLIS);
  }

  private long graceAfter(int seconds, int pulledPercent, int repeatedPercent) {
    for (int step = 0; step < 10 * seconds; step++) {
      nowMillis += 100;
      pulledBytes += 1_000L * pulledPercent;
      repeatedBytes += 1_000L * repeatedPercent;
      grace.review(1_000 * nowMillis, pulledBytes, repeatedBytes, nowMillis);
    }
    return grace.millis(100, nowMillis);
  }
}
