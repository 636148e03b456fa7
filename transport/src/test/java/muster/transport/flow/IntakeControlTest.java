package muster.transport.flow;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A hub among ten, whose units always have more to send. */
class IntakeControlTest {
  private static final int RUN_BYTES = 1_000;

  private final IntakeControl control = new IntakeControl(0);
  private long nowMillis;
  private int slowHubs;

  @Test
  void backlogsGiveWayToAQueueAtOverThreeTenthsOfTheHubs() {
    slowHubs = 4;
    long free = backlogBytesInLastSecond(2, 0);

    assertThat(backlogBytesInLastSecond(10, 100)).isLessThan(free / 4);
  }

  @Test
  void theSlowestThreeTenthsDoNotSetThePaceOfBacklogs() {
    slowHubs = 3;
    long free = backlogBytesInLastSecond(2, 0);

    assertThat(backlogBytesInLastSecond(10, 100)).isGreaterThanOrEqualTo(free);
  }

  @Test
  void aQueueThatNoBacklogCausedDoesNotSlowTheNextOne() {
    slowHubs = 9;
    for (int step = 0; step < 200; step++) {
      review(0, step < 40 ? 0 : 200);
    }

    assertThat(backlogBytesInLastSecond(2, 0)).isGreaterThan(50_000);
  }

  @Test
  void busyUnitsDoNotPayAfterAQueueForWhatLightOnesSentDuringIt() {
    slowHubs = 9;
    for (int step = 0; step < 2_400; step++) {
      review(0, 200);
      control.took(5 * RUN_BYTES, false, nowMillis);
    }
    for (int step = 0; step < 20; step++) {
      review(0, 0);
    }

    assertThat(control.allowsLive(1e5, 100, nowMillis)).isTrue();
  }

  @Test
  void nothingIsTakenWhileRecordsWaitLongForTheHubsOwnUplink() {
    review(0, 0);
    assertThat(control.allowsLive(0, 100, nowMillis)).isTrue();

    review(300, 0);

    assertThat(control.allowsLive(0, 100, nowMillis)).isFalse();
    assertThat(control.allowsBacklog(nowMillis)).isFalse();
  }

  @Test
  void aShortWaitForTheUplinkHoldsBackOnlyBacklogs() {
    review(100, 0);

    assertThat(control.allowsLive(0, 100, nowMillis)).isTrue();
    assertThat(control.allowsBacklog(nowMillis)).isFalse();
  }

  private long backlogBytesInLastSecond(int seconds, int queueMillis) {
    long bytes = 0;
    for (int step = 0; step < 40 * seconds; step++) {
      review(0, queueMillis);
      bytes = step % 40 == 0 ? 0 : bytes;
      for (; control.allowsBacklog(nowMillis); bytes += RUN_BYTES) {
        control.took(RUN_BYTES, true, nowMillis);
      }
    }
    return bytes;
  }

  private void review(int sendWaitMillis, int slowQueueMillis) {
    Map<Integer, HubLoad> peers = new HashMap<>();
    for (int hub = 1; hub < 10; hub++) {
      peers.put(hub, new HubLoad(Feeding.PUSHED, 1e6, 0, hub <= slowHubs ? slowQueueMillis : 0, 0));
    }
    HubLoad own = new HubLoad(Feeding.PUSHED, 1e6, sendWaitMillis, 0, 0);
    nowMillis += 25;
    control.review(new LinkState(1e6, own, peers), 0, 80, 1e5, 0, nowMillis);
  }
}
