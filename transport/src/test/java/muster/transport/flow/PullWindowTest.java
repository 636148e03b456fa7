package muster.transport.flow;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.Deque;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Pulls from quick donors, through one downlink and then one processor. */
class PullWindowTest {
  private static final int TICK_MILLIS = 25;

  private record Answer(int bytes, long askedAtMillis, double dueMillis) {}

  private final PullWindow window = new PullWindow(0);
  private final Deque<Answer> onTheWay = new ArrayDeque<>();
  private final Deque<Answer> inTheLink = new ArrayDeque<>();
  private final Deque<Answer> inMemory = new ArrayDeque<>();
  private double linkBytesPerSecond = 10e6;
  private double processorBytesPerSecond = 1e12;
  private double othersBytesPerSecond;
  private long roundTripMillis = 160;

  /** What would wait longer is dropped and sent again, so no longer queue is ever measured. */
  private int bufferMillis = Integer.MAX_VALUE;

  private boolean queuePasses;
  private long nowMillis;
  private double linkFreeAtMillis;
  private double processorFreeAtMillis;
  private double mostQueueMillis;
  private double mostLagMillis;

  @ParameterizedTest
  @CsvSource({"1e5, 40", "1e6, 160", "5e6, 700", "40e6, 160", "120e6, 10"})
  void itFillsAnyLinkAndKeepsItsQueueShort(double bytesPerSecond, long millis) {
    linkBytesPerSecond = bytesPerSecond;
    roundTripMillis = millis;

    assertThat(settledBytesPerSecond()).isGreaterThan(0.95 * bytesPerSecond);
    assertThat(mostQueueMillis).isLessThan(200);
  }

  @Test
  void aBufferThatIsShorterThanItsTargetDoesNotLetItGrow() {
    linkBytesPerSecond = 37e6;
    bufferMillis = 45;

    assertThat(settledBytesPerSecond()).isGreaterThan(0.95 * linkBytesPerSecond);
    assertThat(mostQueueMillis).isLessThan(100);
  }

  @Test
  void itLeavesRoomForWhatElseIsArriving() {
    othersBytesPerSecond = 6e6;

    assertThat(settledBytesPerSecond()).isBetween(3.7e6, 4.1e6);
    assertThat(mostQueueMillis).isLessThan(100);
  }

  @Test
  void aQueueThatPassesInEachRoundDoesNotSlowIt() {
    queuePasses = true;

    assertThat(settledBytesPerSecond()).isGreaterThan(0.9 * linkBytesPerSecond);
  }

  @Test
  void itFollowsALinkThatWidens() {
    linkBytesPerSecond = 1e5;
    settledBytesPerSecond();
    linkBytesPerSecond = 10e6;
    bytesPerSecondIn(5_000);

    assertThat(bytesPerSecondIn(1_000)).isGreaterThan(9e6);
  }

  @Test
  void aSlowProcessorIsKeptBusyAndNotFarBehind() {
    processorBytesPerSecond = 3e6;

    assertThat(settledBytesPerSecond()).isGreaterThan(2.9e6);
    assertThat(mostLagMillis).isLessThan(400);
  }

  @Test
  void withNoMeasureOfTheQueueItAsksForNoMoreThanArrivesInAFewSeconds() {
    bufferMillis = 0;
    linkBytesPerSecond = 1e5;

    assertThat(settledBytesPerSecond()).isGreaterThan(0.95e5);
    assertThat(mostQueueMillis).isLessThan(5_000);
  }

  @Test
  void itTakesOverFromPushesAtOnce() {
    window.takeOver(3 << 20);

    assertThat(bytesPerSecondIn(500)).isGreaterThan(5e6);
  }

  private double settledBytesPerSecond() {
    bytesPerSecondIn(10_000);
    mostQueueMillis = 0;
    mostLagMillis = 0;
    return bytesPerSecondIn(20_000);
  }

  private double bytesPerSecondIn(long millis) {
    long bytes = 0;
    for (long endMillis = nowMillis + millis; nowMillis < endMillis; nowMillis += TICK_MILLIS) {
      bytes += carry();
      double queueMillis = Math.max(0, linkFreeAtMillis - nowMillis - TICK_MILLIS);
      if (queuePasses && nowMillis % roundTripMillis < 2 * roundTripMillis / 3) {
        queueMillis += 100;
      }
      double lagMillis = Math.max(0, processorFreeAtMillis - nowMillis);
      mostQueueMillis = Math.max(mostQueueMillis, queueMillis);
      mostLagMillis = Math.max(mostLagMillis, lagMillis);
      window.review(
          new PullWindow.Measures(
              roundTripMillis, Math.min(bufferMillis, (int) queueMillis), (int) lagMillis, 0),
          nowMillis);
      while (window.isOpen()) {
        int size = window.pullBytes(null);
        window.asked(size);
        onTheWay.add(new Answer(size, nowMillis, (double) nowMillis + roundTripMillis));
      }
    }
    return 1000.0 * bytes / millis;
  }

  /** Moves answers on by one tick, and returns how many bytes the processor has finished. */
  private long carry() {
    linkFreeAtMillis =
        Math.max(linkFreeAtMillis, (double) nowMillis)
            + TICK_MILLIS * othersBytesPerSecond / linkBytesPerSecond;
    while (isDue(onTheWay)) {
      Answer answer = onTheWay.remove();
      linkFreeAtMillis += 1000.0 * answer.bytes / linkBytesPerSecond;
      inTheLink.add(new Answer(answer.bytes, answer.askedAtMillis, linkFreeAtMillis));
    }
    while (isDue(inTheLink)) {
      Answer answer = inTheLink.remove();
      processorFreeAtMillis =
          Math.max(processorFreeAtMillis, answer.dueMillis)
              + 1000.0 * answer.bytes / processorBytesPerSecond;
      inMemory.add(new Answer(answer.bytes, answer.askedAtMillis, processorFreeAtMillis));
    }
    long bytes = 0;
    while (isDue(inMemory)) {
      Answer answer = inMemory.remove();
      window.answered(answer.bytes, answer.bytes, nowMillis - answer.askedAtMillis);
      bytes += answer.bytes;
    }
    return bytes;
  }

  private boolean isDue(Deque<Answer> answers) {
    return !answers.isEmpty() && answers.getFirst().dueMillis <= nowMillis;
  }
}
