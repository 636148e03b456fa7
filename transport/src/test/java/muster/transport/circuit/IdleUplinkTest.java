package muster.transport.circuit;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** A hub that has sent two megabytes a second, and now sends a hundredth of that. */
class IdleUplinkTest {
  private static final long ROUND_TRIP_MICROS = 80_000;

  private final UplinkRate rate = new UplinkRate(UplinkRate.Start.ofHub(4e6), () -> {}, () -> 0, 0);
  private final UplinkRound.Path path = new UplinkRound.Path();
  private long nowMicros;

  @Test
  void aSlowProcessorsDelayDoesNotShrinkItsLink() {
    leastRateWhileSending(2e6, 0);

    assertThat(leastRateWhileSending(2e4, 30)).isGreaterThan(2e6);
  }

  @Test
  void norDoPeersFullDownlinksWhileItSendsAQuarterAsMuch() {
    leastRateWhileSending(2e6, 0);
    leastRateWhileSending(5e5, 0);

    assertThat(leastRateWhileSending(5e5, 150)).isGreaterThan(2e6);
  }

  @Test
  void aLongQueueDoes() {
    leastRateWhileSending(2e6, 0);

    assertThat(leastRateWhileSending(2e4, 200)).isLessThan(1e5);
  }

  @Test
  void singleBurstsDoNotWidenItsLink() {
    for (int burst = 0; burst < 20; burst++) {
      rate.round.sent(300_000);
      rate.round.delivered(300_000);
      leastRateWhileSending(2e4, 0);
    }

    assertThat(rate.linkBytesPerSecond()).isEqualTo(4e6);
  }

  private double leastRateWhileSending(double bytesPerSecond, int queueMillis) {
    double least = Double.MAX_VALUE;
    for (int step = 0; step < 300; step++) {
      nowMicros += 10_000;
      rate.round.sent((int) (bytesPerSecond / 100));
      rate.round.delivered((int) (bytesPerSecond / 100));
      rate.sample(path, queueMillis, nowMicros - ROUND_TRIP_MICROS, nowMicros);
      least = Math.min(least, rate.linkBytesPerSecond());
    }
    return least;
  }
}
