package muster.protocol.save;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import muster.proof.crypto.Hash;
import muster.proof.log.Entry;
import muster.protocol.Moment;
import muster.protocol.link.LinkMonitor;
import muster.protocol.link.Peers;
import muster.protocol.node.Effect;
import muster.protocol.node.Turn;
import muster.protocol.wire.PeerMessage.Bundle;
import muster.transport.flow.Feeding;
import muster.transport.flow.HubLoad;
import muster.transport.flow.LinkState;
import org.junit.jupiter.api.Test;

/** Hub 1 takes pushes, hub 2 is catching up, and hub 3 has been outrun. */
class FanoutTest {
  private static final Bundle PLAIN = new Bundle(0, 1, List.of(), List.of(), List.of());

  @Test
  void aHubThatPullsIsPushedNothingWhileTheOthersCanSave() {
    assertThat(send(PLAIN, 2)).containsExactly(new Effect.Broadcast(List.of(1), PLAIN));
  }

  @Test
  void aHubThatIsCatchingUpIsPushedToWhenSavingNeedsIt() {
    assertThat(send(PLAIN, 3)).containsExactly(new Effect.Broadcast(List.of(1, 2), PLAIN));
  }

  @Test
  void soIsOneThatWasOutrunWhenSavingNeedsItToo() {
    assertThat(send(PLAIN, 4)).containsExactly(new Effect.Broadcast(List.of(1, 2, 3), PLAIN));
  }

  @Test
  void everyHubIsAskedForAReceiptThatIsOverdue() {
    Bundle ask = new Bundle(0, 1, List.of(), List.of(new Entry(1, 1, Hash.ZERO)), List.of());

    assertThat(send(ask, 2))
        .containsExactly(
            new Effect.ToPeer(2, ask),
            new Effect.ToPeer(3, ask),
            new Effect.Broadcast(List.of(1), ask));
  }

  private static List<Effect> send(Bundle bundle, int receipts) {
    Turn turn = new Turn(new Moment(0, 0));
    Peers peers = new Peers(0, turn);
    peers.enrol(List.of(1, 2, 3), List.of(1, 2, 3));
    peers.all().forEach(peer -> peers.linked(peer.hub(), true));
    LinkMonitor monitor = new LinkMonitor(peers, turn);
    monitor.measured(
        new LinkState(
            1e6,
            load(Feeding.PUSHED),
            Map.of(
                1, load(Feeding.PUSHED), 2, load(Feeding.CATCHING_UP), 3, load(Feeding.OUTRUN))));
    new Fanout(() -> receipts, peers, monitor, new SignerChoice(peers, monitor, turn), turn)
        .send(bundle);
    return turn.end();
  }

  private static HubLoad load(Feeding feeding) {
    return new HubLoad(feeding, 1e6, 0, 0, 0);
  }
}
