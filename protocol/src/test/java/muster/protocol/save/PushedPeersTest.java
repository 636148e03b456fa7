package muster.protocol.save;

import static muster.transport.flow.Feeding.OUTRUN;
import static muster.transport.flow.Feeding.PUSHED;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import muster.protocol.Moment;
import muster.protocol.link.LinkMonitor;
import muster.protocol.link.Peers;
import muster.protocol.node.Turn;
import muster.transport.flow.Feeding;
import muster.transport.flow.HubLoad;
import muster.transport.flow.LinkState;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A save needs one of two peers. */
class PushedPeersTest {
  private final Turn turn = new Turn(new Moment(0, 0));
  private final Peers peers = new Peers(0, turn);
  private final LinkMonitor monitor = new LinkMonitor(peers, turn);
  private final PushedPeers pushed = new PushedPeers(peers, monitor);

  @BeforeEach
  void link() {
    peers.enrol(List.of(1, 2), List.of(1, 2));
    peers.linked(1, true);
    peers.linked(2, true);
    review(0, PUSHED, PUSHED);
  }

  @Test
  void nothingIsLostWhileOneHasHadAll() {
    review(100, PUSHED, OUTRUN);
    review(200, PUSHED, PUSHED);

    assertThat(pushed.sinceMillis()).isZero();
  }

  @Test
  void whatWentOnlyToAPeerThatIsThenCutOffIsLost() {
    review(100, PUSHED, OUTRUN);
    review(200, OUTRUN, PUSHED);

    assertThat(pushed.sinceMillis()).isEqualTo(100);
  }

  @Test
  void peersThatASaveNeedsGetAllThoughTheyAreOutrun() {
    review(100, OUTRUN, OUTRUN);

    assertThat(pushed.sinceMillis()).isZero();
  }

  private void review(long nowMillis, Feeding first, Feeding second) {
    monitor.measured(new LinkState(1e6, load(PUSHED), Map.of(1, load(first), 2, load(second))));
    pushed.review(1, nowMillis);
  }

  private static HubLoad load(Feeding feeding) {
    return new HubLoad(feeding, 1e6, 0, 0, 0);
  }
}
