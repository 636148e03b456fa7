package muster.protocol.save;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import muster.proof.crypto.Hash;
import muster.proof.crypto.SigningKey;
import muster.proof.log.Entry;
import muster.protocol.Moment;
import muster.protocol.link.Greetings;
import muster.protocol.link.LinkMonitor;
import muster.protocol.link.Peer;
import muster.protocol.link.Peers;
import muster.protocol.link.Routes;
import muster.protocol.node.Effect;
import muster.protocol.node.Turn;
import muster.protocol.view.Echo;
import muster.protocol.wire.PeerMessage.Bundle;
import muster.protocol.wire.PeerMessage.Greeting;
import muster.protocol.wire.PeerMessage.RouteOffer;
import muster.protocol.wire.PeerMessage.Routed;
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

  @Test
  void ofHubsWithNoLinkOnlyTheQuickestAreAskedToSignWithTwoToSpare() {
    Turn turn = new Turn(new Moment(0, 0));
    Peers peers = new Peers(0, turn);
    List<Integer> others = IntStream.range(1, 10).boxed().toList();
    peers.enrol(others, others);
    peers.linked(1, true);
    Routes routes = new Routes(peers, turn);
    Greetings greetings =
        new Greetings(
            new Greetings.Self(Hash.ZERO, SigningKey.fromSeed(new byte[32]), 0),
            peers,
            turn,
            _ -> null);
    for (Peer hidden : peers.all().subList(1, others.size())) {
      routes.offered(peers.all().getFirst(), new RouteOffer(List.of(List.of(hidden.hub()))));
      greetings.greeted(hidden, new Greeting(null, false));
      hidden.measure(new Echo(0, List.of(), 0, true), 0, 1_000 - 100L * hidden.hub());
    }
    LinkMonitor monitor = new LinkMonitor(peers, turn);
    turn.end();

    new Fanout(() -> 3, peers, monitor, new SignerChoice(peers, monitor, turn), turn).send(PLAIN);

    assertThat(turn.end())
        .containsExactly(
            new Effect.ToPeer(1, new Routed(List.of(0, 1, 7), PLAIN)),
            new Effect.ToPeer(1, new Routed(List.of(0, 1, 8), PLAIN)),
            new Effect.ToPeer(1, new Routed(List.of(0, 1, 9), PLAIN)),
            new Effect.Broadcast(List.of(1), PLAIN));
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
