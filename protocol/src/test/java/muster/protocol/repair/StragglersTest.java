package muster.protocol.repair;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import muster.protocol.Moment;
import muster.protocol.link.Peer;
import muster.protocol.link.Peers;
import muster.protocol.node.Turn;
import muster.protocol.view.SyncStatus;
import muster.protocol.view.SyncStatus.Reach;
import org.junit.jupiter.api.Test;

class StragglersTest {
  private static final List<Integer> HUBS = List.of(0, 1, 2);

  private final Peers peers = new Peers(3, new Turn(new Moment(0, 0)));

  StragglersTest() {
    peers.enrol(HUBS, HUBS);
  }

  @Test
  void aHubFarBehindIsLeftOutUntilItIsNear() {
    assertThat(farBehind(0, 0, 50_000)).isEmpty();
    assertThat(farBehind(0, 0, 200_000)).containsExactly(2);
    assertThat(farBehind(0, 0, 50_000)).containsExactly(2);
    assertThat(farBehind(0, 0, 10_000)).isEmpty();
  }

  @Test
  void aHubThatIsAheadOfAllLeavesNobodyOut() {
    assertThat(farBehind(300_000, 310_000, 400_000)).isEmpty();
  }

  private List<Integer> farBehind(long... lags) {
    Stragglers.mark(
        peers,
        HUBS.stream()
            .map(hub ->
                new SyncStatus.Peer(hub, Reach.DIRECT, null, 0, lags[hub], false, true, null))
            .toList());
    return peers.all().stream().filter(Peer::farBehind).map(Peer::hub).toList();
  }
}
