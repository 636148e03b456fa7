package muster.protocol.link;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import muster.proof.roster.Quorum;
import muster.protocol.Moment;
import muster.protocol.node.Turn;
import muster.transport.flow.Batching;
import muster.transport.flow.Feeding;
import muster.transport.flow.FeedingChoice;
import muster.transport.flow.HubLoad;
import muster.transport.flow.LinkState;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LinkMonitorTest {
  private final Turn turn = new Turn(new Moment(0, 0));
  private final LinkMonitor monitor = new LinkMonitor(new Peers(0, turn), turn);

  @Test
  void aDeepStallOfHalfASecondDelaysNoUnit() {
    assertThat(unitMillisAfter(500, 2_000)).isEqualTo(Batching.UNIT_MILLIS);
  }

  @Test
  void aLagThatLastsMakesUnitsGatherUntilItHasGone() {
    assertThat(unitMillisAfter(8_000, 200)).isEqualTo(600);
    assertThat(unitMillisAfter(4_000, 0)).isEqualTo(Batching.UNIT_MILLIS);
  }

  @ParameterizedTest
  @CsvSource({"2, 2, 0", "2, 3, 600", "1, 2, 600"})
  void slowHubsSetThePaceOnlyIfSavingOrProvingNeedsOne(int crashes, int slow, int paceMillis) {
    Map<Integer, HubLoad> loads = new HashMap<>();
    for (int hub = 1; hub < 5; hub++) {
      loads.put(hub, new HubLoad(Feeding.PUSHED, 1e9, 0, 0, hub <= slow ? 600 : 0));
    }
    monitor.measured(new LinkState(1e9, LinkState.UNMEASURED.own(), loads));

    monitor.tick(
        0,
        0,
        new FeedingChoice.Progress(0, 0, true, 0),
        0,
        new Quorum(0, List.of(0, 1, 2, 3, 4), crashes, 0, false));

    assertThat(monitor.links().paceQueueMillis(monitor.spareHubs())).isEqualTo(paceMillis);
  }

  private long unitMillisAfter(long millis, int lagMillis) {
    monitor.measured(
        new LinkState(1e9, new HubLoad(Feeding.PUSHED, 1e9, 0, 0, lagMillis), Map.of()));
    for (long end = turn.millis() + millis; turn.millis() < end; ) {
      turn.begin(new Moment((turn.millis() + 25) * 1_000_000, 0));
      monitor.tick(
          0,
          0,
          new FeedingChoice.Progress(0, 0, true, turn.millis()),
          0,
          new Quorum(0, List.of(0), 0, 0, false));
    }
    return monitor.batching().unitMillis(0);
  }
}
