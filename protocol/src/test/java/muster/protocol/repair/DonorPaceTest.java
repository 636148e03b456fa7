package muster.protocol.repair;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import muster.protocol.Moment;
import muster.protocol.link.Peer;
import muster.protocol.link.Peers;
import muster.protocol.link.Weather;
import muster.protocol.node.Turn;
import muster.protocol.wire.Echo;
import org.junit.jupiter.api.Test;

class DonorPaceTest {
  private static final int ANSWER_BYTES = 500_000;
  private static final long ROUND_MILLIS = 1_000;

  private final Turn turn = new Turn(new Moment(0, 0));
  private final Peers peers = new Peers(0, turn);
  private final Weather weather = new Weather(peers, turn);
  private DonorPace pace = new DonorPace(true, weather, turn);
  private long saveWaitMillis;
  private double liveBytesPerSecond;

  DonorPaceTest() {
    peers.enrol(List.of(1), List.of(1));
    peers.linked(1, true);
    rounds(1, 0, 0);
  }

  @Test
  void answersThatFillTheUplinkAreCutShortUntilItHasLongBeenClear() {
    rounds(2, 200, ANSWER_BYTES);
    assertThat(pace.burstBytes()).isEqualTo(32 << 10);

    rounds(50, 0, 0);
    assertThat(pace.burstBytes()).isStrictlyBetween(32 << 10, ANSWER_BYTES);

    rounds(50, 0, 0);
    assertThat(pace.burstBytes()).isGreaterThan(ANSWER_BYTES);
  }

  @Test
  void neitherAStallNorAQueueOfLiveRecordsCutsRepairsShort() {
    pace = new DonorPace(false, weather, turn);
    rounds(5, 200, 0);
    assertThat(pace.burstBytes()).isGreaterThan(ANSWER_BYTES);

    rounds(1, 0, ANSWER_BYTES);
    rounds(1, 200, ANSWER_BYTES);
    rounds(1, 0, ANSWER_BYTES);
    assertThat(pace.burstBytes()).isGreaterThan(ANSWER_BYTES);
  }

  @Test
  void aDonorThatLagsWhateverItServesKeepsAUsefulPace() {
    for (int timer = 0; timer < 100; timer++) {
      weather.strain().late(50);
    }
    rounds(50, 0, ANSWER_BYTES);

    assertThat(millisToServe(5_000_000)).isBetween(500L, 1_000L);
  }

  @Test
  void twoDonorsThatLagStillOutrunTheLiveRecords() {
    liveBytesPerSecond = 14e6;
    for (int timer = 0; timer < 100; timer++) {
      weather.strain().late(50);
    }
    rounds(50, 0, ANSWER_BYTES);

    assertThat(millisToServe(14_000_000)).isBetween(500L, 1_000L);
  }

  @Test
  void aCatchUpGivesWayToAQueueThatLiveRecordsWouldBear() {
    rounds(40, 0, 0);
    rounds(40, 20, 0);

    assertThat(weather.uplinkCongested()).isFalse();
    assertThat(millisToServe(2_000_000)).isBetween(500L, 1_000L);
  }

  @Test
  void aCatchUpGivesWayWhileTheClustersSavesAreLate() {
    rounds(40, 0, 0);
    assertThat(millisToServe(1_000_000)).isZero();

    saveWaitMillis = 50;
    rounds(40, 0, 0);
    assertThat(millisToServe(2_000_000)).isBetween(500L, 1_000L);
  }

  private long millisToServe(int bytes) {
    pace.spend(bytes);
    return pace.debtMillis();
  }

  /** In each, the uplink has this queue, and the donor serves so much and is asked for more. */
  private void rounds(int count, long queueMillis, int servedBytes) {
    for (int round = 0; round < count; round++) {
      pace.spend(servedBytes);
      pace.noteHeldBack();
      long now = turn.millis() + ROUND_MILLIS;
      turn.begin(new Moment(now * 1_000_000, now));
      for (Peer peer : peers.all()) {
        Echo echo = new Echo(1, List.of(), now - 40, 0, 0, 0, saveWaitMillis, 255, true);
        peer.measure(echo, now - 80 - queueMillis, now);
        peers.heard(peer);
      }
      weather.tick();
      pace.tick(liveBytesPerSecond);
    }
  }
}
