package muster.protocol.unit;

import static org.assertj.core.api.Assertions.assertThat;

import muster.protocol.wire.HubMessage.Credit;
import org.junit.jupiter.api.Test;

class SendWindowTest {
  private final SendWindow window = new SendWindow(new ReplyTimeout());

  @Test
  void aUnitSendsNoMoreThanItsCreditUntilItIsAnswered() {
    window.credit(new Credit(100_000, 0, 0, 0), 0);
    int batches = 0;
    while (window.hasRoom()) {
      window.sent(++batches, window.batchBytes(), 0);
    }
    assertThat(batches * window.batchBytes()).isEqualTo(100_000);

    window.answered(1, 50);
    assertThat(window.hasRoom()).isTrue();
  }

  @Test
  void aHubThatAsksForPatienceGetsItButNotForEver() {
    window.sent(1, 100, 0);
    long unaskedMillis = window.answerDueMillis();
    window.credit(new Credit(0, 0, 1_000, 0), unaskedMillis);
    assertThat(window.answerDueMillis()).isEqualTo(unaskedMillis + 1_000);

    window.credit(new Credit(0, 0, Long.MAX_VALUE, 0), 60_000);
    assertThat(window.answerDueMillis()).isEqualTo(unaskedMillis + 15_000);
  }

  @Test
  void theLargestRecordIsNeverOverdueWhileItCrossesTheThinnestLink() {
    window.sent(1, 1 << 20, 0);
    for (long millis = 1_000; millis <= 8_000L * (1 << 20) / 9_600; millis += 1_000) {
      assertThat(window.answerDueMillis()).isGreaterThan(millis);
      window.moved(1_200, millis);
    }
  }

  @Test
  void aHubThatTakesAByteNowAndThenGainsNoTime() {
    window.sent(1, 1 << 20, 0);
    for (long millis = 1_000; millis <= 60_000; millis += 1_000) {
      window.moved(1, millis);
    }
    assertThat(window.answerDueMillis()).isLessThan(2_000);
  }

  @Test
  void laterBatchesThatMoveDoNotExcuseTheAnswerToTheFirst() {
    window.sent(1, 1_000, 0);
    window.sent(2, 1 << 20, 0);
    for (long millis = 100; millis <= 60_000; millis += 100) {
      window.moved(1_000, millis);
    }
    assertThat(window.answerDueMillis()).isLessThan(2_000);
  }
}
