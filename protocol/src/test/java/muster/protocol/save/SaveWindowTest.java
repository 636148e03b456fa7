package muster.protocol.save;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One hub that always has more to send, through one link with a queue. */
class SaveWindowTest {
  private static final int RUN_BYTES = 2_000;
  private static final int FIRST_BYTES = 64 << 10;
  private static final int STEP_MILLIS = 5;

  private record Sent(long atMillis, double savedAtMillis) {}

  private final SaveWindow window = new SaveWindow(0);
  private final Deque<Sent> underWay = new ArrayDeque<>();
  private long nowMillis;
  private double linkFreeAtMillis;
  private double bytesPerMilli = 1_000;
  private int wayMillis = 100;
  private boolean queueIsTold = true;

  @Test
  void itGrowsByNoMoreThanHasArrivedWhateverIsMeasured() {
    SplittableRandom random = new SplittableRandom(1);
    long allowedBytes = FIRST_BYTES;
    for (int step = 0; step < 100_000; step++) {
      window.sent(RUN_BYTES, 25L * step);
      if (step % 2_000 < 100) {
        window.arrived(RUN_BYTES);
        window.timed(random.nextInt(2_000));
        allowedBytes = Math.max(allowedBytes, window.bytes()) + RUN_BYTES;
      } else {
        window.givenUp(RUN_BYTES);
      }
      long before = window.bytes();
      window.review(
          new SaveWindow.Measures(
              random.nextInt(100),
              random.nextInt(100),
              FIRST_BYTES,
              random.nextInt(1 << 24),
              0,
              random.nextDouble(0.5, 3),
              false),
          25L * step);
      assertThat(window.bytes())
          .isLessThanOrEqualTo(step % 2_000 < 400 ? allowedBytes + 1 : before);
    }
  }

  @ParameterizedTest
  @CsvSource({"65536, 100000000", "100000000, 0"})
  void noMeasureTakesItPastItsLimit(long firstBytes, long floorBytes) {
    var measures = new SaveWindow.Measures(0, 100, firstBytes, floorBytes, 0, 1, false);
    window.review(measures, 0);
    window.review(measures, 1_000);

    assertThat(window.bytes()).isLessThanOrEqualTo(32 << 20);
  }

  @ParameterizedTest
  @CsvSource({"20, 100", "1000, 100", "30000, 100", "1000, 1300"})
  void itFillsALinkAndKeepsItsQueueShort(int kilobytesPerSecond, int way) {
    bytesPerMilli = kilobytesPerSecond;
    wayMillis = way;
    play(20L * way + 10_000);

    assertThat(play(20_000)).isGreaterThan(0.9 * 20_000 * bytesPerMilli);
    assertThat(queueMillis()).isLessThan(350);
  }

  @Test
  void savesAloneBoundAQueueThatNobodyMeasures() {
    queueIsTold = false;
    play(10_000);

    assertThat(play(10_000)).isGreaterThan(0.95 * 10_000 * bytesPerMilli);
    assertThat(queueMillis()).isLessThan(1_000);
  }

  @Test
  void itForgetsALinkThatHasNarrowed() {
    queueIsTold = false;
    bytesPerMilli = 10_000;
    play(5_000);

    bytesPerMilli = 500;
    play(40_000);

    assertThat(window.bytes()).isLessThan(1 << 20);
  }

  @Test
  void itFillsALinkAgainSoonAfterAFade() {
    bytesPerMilli = 15;
    play(30_000);

    bytesPerMilli = 2_000;
    play(3_000);

    assertThat(play(1_000)).isGreaterThan(0.8 * 1_000 * bytesPerMilli);
  }

  @Test
  void savesThatAFadeHasSlowedDoNotMakeALostOneDueLater() {
    queueIsTold = false;
    play(5_000);

    bytesPerMilli = 20;
    play(8_000);

    assertThat(window.usualMillis()).isGreaterThan(2_000);
    assertThat(window.dueMillis()).isLessThan(500);
  }

  @Test
  void aRecordFarLargerThanTheWindowHoldsUpTheNextOnlyUntilItHasArrived() {
    window.sent(1_000_000, 0);
    nowMillis = 1_000;
    window.arrived(1_000_000);

    assertThat(play(200)).isPositive();
  }

  @Test
  void itFillsALinkAgainSoonAfterAnOutage() {
    play(5_000);
    linkFreeAtMillis = nowMillis + 6_000;
    play(7_500);

    assertThat(play(1_000)).isGreaterThan(0.8 * 1_000 * bytesPerMilli);
  }

  private long queueMillis() {
    return (long) Math.max(0, linkFreeAtMillis - nowMillis);
  }

  /** Returns how much was saved. */
  private double play(long millis) {
    double savedBytes = 0;
    for (long end = nowMillis + millis; nowMillis < end; nowMillis += STEP_MILLIS) {
      while (!underWay.isEmpty() && underWay.getFirst().savedAtMillis <= nowMillis) {
        window.arrived(RUN_BYTES);
        window.timed(nowMillis - underWay.removeFirst().atMillis);
        savedBytes += RUN_BYTES;
      }
      window.review(
          new SaveWindow.Measures(
              queueIsTold ? queueMillis() : 0, 0, FIRST_BYTES, 0, wayMillis, 1, false),
          nowMillis);
      while (window.flyingBytes() < window.bytes() && nowMillis >= window.pacedUntilMillis()) {
        window.sent(RUN_BYTES, nowMillis);
        linkFreeAtMillis =
            Math.max(linkFreeAtMillis, (double) nowMillis) + RUN_BYTES / bytesPerMilli;
        underWay.add(new Sent(nowMillis, linkFreeAtMillis + wayMillis));
      }
    }
    return savedBytes;
  }
}
