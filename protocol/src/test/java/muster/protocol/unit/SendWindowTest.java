package muster.protocol.unit;

import static org.assertj.core.api.Assertions.assertThat;

import muster.protocol.unit.SendWindow.Kind;
import muster.protocol.wire.HubMessage.Credit;
import muster.transport.rate.RateMeter;
import org.junit.jupiter.api.Test;

class SendWindowTest {
  private final SendWindow window = new SendWindow(new RateMeter(300, 0), (_, _, _) -> {});
  private long records;

  @Test
  void aUnitSendsNoMoreThanItsCreditUntilItIsAnswered() {
    window.credit(new Credit(100_000, 0, 0, 0));
    while (window.hasRoom(0)) {
      send(10_000, 0);
      window.moved(10_000, 20, 0);
    }
    assertThat(records).isEqualTo(10);

    window.answered(1, 50);
    assertThat(window.hasRoom(50)).isTrue();
  }

  @Test
  void aWideCreditPutsNoLongQueueOnALinkThatHasCarriedNothing() {
    window.credit(new Credit(Credit.MAX_BYTES, 0, 0, 0));
    while (window.hasRoom(0)) {
      send(window.batchBytes(0), 0);
    }

    assertThat(records * window.batchBytes(0)).isEqualTo(Credit.FIRST_BYTES);
  }

  @Test
  void theLargestRecordIsNeverOverdueWhileItCrossesTheThinnestLink() {
    send(1 << 20, 0);
    for (long millis = 1_000; millis <= 8_000L * (1 << 20) / 9_600; millis += 1_000) {
      for (Awaited awaited : Awaited.ALL) {
        assertThat(window.sinceMillis(awaited) + awaited.leastMillis(1_000)).isGreaterThan(millis);
      }
      window.moved(1_200, 1_000, millis);
    }
  }

  @Test
  void aHubThatTakesAByteNowAndThenGainsNoTime() {
    send(1 << 20, 0);
    for (long millis = 1_000; millis <= 60_000; millis += 1_000) {
      window.moved(1, 20, millis);
    }
    assertThat(window.sinceMillis(Awaited.DELIVERY)).isLessThan(1_000);
  }

  @Test
  void laterBatchesThatMoveDoNotExcuseTheAnswerToTheFirst() {
    send(1_000, 0);
    send(1 << 20, 0);
    for (long millis = 100; millis <= 60_000; millis += 100) {
      window.moved(1_000, 20, millis);
    }
    assertThat(window.sinceMillis(Awaited.ANSWER)).isLessThan(1_000);
  }

  @Test
  void onAThinLinkNoAnswerIsOwedWhileLaterBytesMayHaveOvertakenALostPacket() {
    window.credit(new Credit(Credit.MAX_BYTES, 0, 0, 0));
    long millis = 0;
    for (int packets = 0; packets < 30; packets++) {
      while (window.hasRoom(millis)) {
        send(8_000, millis);
      }
      millis += 1_000;
      window.moved(1_200, 600, millis);
    }
    assertThat(window.sinceMillis(Awaited.ANSWER)).isGreaterThan(millis);

    window.moved(30_000, 600, millis);

    assertThat(window.sinceMillis(Awaited.ANSWER)).isLessThan(millis + 10_000);
  }

  @Test
  void theAnswerToNewRecordsSaysNothingOfOlderOnesThatFollowThem() {
    window.sent(Kind.AHEAD, 90, 100, 1_000, 0);
    window.sent(Kind.NEXT, 0, 10, 1_000, 0);

    window.answered(100, 20);

    assertThat(window.awaitsAnswerTo(10)).isTrue();
  }

  private void send(int bytes, long nowMillis) {
    window.sent(Kind.NEXT, records, ++records, bytes, nowMillis);
  }
}
