package muster.protocol.repair;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import muster.protocol.Moment;
import muster.protocol.link.LinkMonitor;
import muster.protocol.link.Peers;
import muster.protocol.node.Effect;
import muster.protocol.node.Turn;
import muster.protocol.wire.Lane;
import muster.protocol.wire.PeerMessage.Pull;
import muster.protocol.wire.Want;
import muster.transport.flow.LinkState;
import org.junit.jupiter.api.Test;

class PullServerTest {
  private static final int PULLS = 1_000;

  private final Turn turn = new Turn(new Moment(0, 0));
  private final Peers peers = new Peers(0, turn);
  private final LinkMonitor monitor = new LinkMonitor(peers, turn);
  private final PullServer donations = new PullServer(monitor, want -> want, turn);

  @Test
  void onePeersRepairsGoAheadOfLiveRecordsOnlyUpToItsShareOfTheUplink() {
    peers.enrol(List.of(1, 2), List.of(1, 2));
    monitor.measured(new LinkState(1e6, LinkState.UNMEASURED.own(), Map.of()));
    for (int id = 0; id < PULLS; id++) {
      ask(0, id);
    }
    assertThat(lanes()).hasSize(PULLS).filteredOn(Lane.LIVE::equals).hasSizeBetween(1, 5);

    ask(1, 0);
    assertThat(lanes()).containsExactly(Lane.LIVE);
    turn.begin(new Moment(5_000_000_000L, 5_000));
    ask(0, PULLS);
    assertThat(lanes()).containsExactly(Lane.LIVE);
  }

  private List<Lane> lanes() {
    return turn.end().stream().map(effect -> ((Effect.Serve) effect).pull().lane()).toList();
  }

  private void ask(int peer, long id) {
    Want want = new Want(1, 0, 10, null, List.of());
    donations.offer(peers.all().get(peer), new Pull(id, Lane.LIVE, 64 << 10, List.of(want)));
  }
}
