package muster.hub.pace;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LastingLagTest {
  private final LastingLag lag = new LastingLag();
  private long nowMillis;
  private long millisForEachRecord = 1;

  @Test
  void aCollectionsPausePutsNothingOff() {
    for (int second = 0; second < 10; second++) {
      assertThat(putOffMillis(3, 900) + putOffMillis(100, 100)).isZero();
    }
  }

  @Test
  void aLagThatLastsPutsWorkOffWithinASecond() {
    putOffMillis(0, 1_000);
    assertThat(putOffMillis(60, 10_000)).isBetween(9_000L, 10_000L);
    assertThat(lag.millis()).isBetween(59L, 60L);
  }

  @Test
  void workResumesSoonAfterEvenTheLongestLag() {
    putOffMillis(4_000, 20_000);
    assertThat(putOffMillis(0, 10_000)).isBetween(1L, 2_500L);
    assertThat(lag.millis()).isZero();
  }

  @Test
  void aHubThatAlwaysLagsStillWorksInEachMinute() {
    for (int minute = 0; minute < 5; minute++) {
      assertThat(putOffMillis(200, 60_000)).isEqualTo(50_000);
    }
  }

  @Test
  void aQuietHubWithASlowDiskPutsNothingOff() {
    millisForEachRecord = 100;
    putOffMillis(600, 5_000);
    assertThat(putOffMillis(600, 60_000)).isZero();
  }

  private long putOffMillis(long lagMillis, long forMillis) {
    long putOffMillis = 0;
    for (long end = nowMillis + forMillis; nowMillis < end; nowMillis++) {
      lag.follow(lagMillis, 1_000 + nowMillis / millisForEachRecord, nowMillis);
      putOffMillis += lag.putsOff() ? 1 : 0;
    }
    return putOffMillis;
  }
}
