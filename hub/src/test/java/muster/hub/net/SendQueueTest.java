package muster.hub.net;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import muster.protocol.wire.PeerMessage;
import org.junit.jupiter.api.Test;

class SendQueueTest {
  private final SendQueue queue = new SendQueue();

  @Test
  void controlOvertakesRecordsAndEachKeepsItsOrder() {
    Frame records1 = new Frame(new PeerMessage.Pulled(1, List.of()));
    Frame records2 = new Frame(new PeerMessage.Pulled(2, List.of()));
    Frame control1 = new Frame(new PeerMessage.Resync(true));
    Frame control2 = new Frame(new PeerMessage.Resync(false));
    List.of(records1, control1, records2, control2).forEach(queue::offer);

    for (Frame expected : List.of(control1, control2, records1, records2)) {
      assertThat(queue.remove()).isSameAs(expected);
    }
    assertThat(queue.isEmpty()).isTrue();
  }

  @Test
  void aBurstOfRecordsGetsMoreRoomButNotWithoutBound() {
    Frame records = new Frame(new PeerMessage.Pulled(1, List.of()));
    long queuedBytes = 0;
    while (queue.offer(records)) {
      queuedBytes += records.size();
    }
    assertThat(queuedBytes - SendQueue.MAX_BURST_BYTES).isBetween(0L, records.size() - 1L);
  }

  @Test
  void recordsThatFillTheirLineLeaveRoomForControl() {
    Frame records = new Frame(new PeerMessage.Pulled(1, List.of()));
    queue.offer(records);
    queue.age(2_000);
    long queuedBytes = records.size();
    while (queue.offer(records)) {
      queuedBytes += records.size();
    }

    assertThat(queuedBytes).isLessThan(SendQueue.MAX_LINE_BYTES + records.size());
    assertThat(queue.offer(Frame.PING)).isTrue();
  }
}
