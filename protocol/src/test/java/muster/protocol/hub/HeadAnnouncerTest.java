package muster.protocol.hub;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import muster.proof.crypto.Hash;
import muster.proof.crypto.SigningKey;
import muster.proof.log.Entry;
import muster.proof.log.Head;
import muster.protocol.Moment;
import muster.protocol.link.Greetings;
import muster.protocol.link.LinkMonitor;
import muster.protocol.link.Peer;
import muster.protocol.link.Peers;
import muster.protocol.node.Effect;
import muster.protocol.node.Turn;
import muster.protocol.view.Heard;
import muster.protocol.wire.PeerMessage.Bundle;
import muster.protocol.wire.PeerMessage.Greeting;
import muster.protocol.wire.Wire;
import muster.transport.flow.Feeding;
import muster.transport.flow.HubLoad;
import muster.transport.flow.LinkState;
import org.junit.jupiter.api.Test;

class HeadAnnouncerTest {
  private final Turn turn = new Turn(at(0));
  private final Peers peers = new Peers(0, turn);

  @Test
  void onlyAPeerThatIsFarBehindIsToldAgainAndOnlyOfUnitsHeardLately() {
    Heard quiet = new Heard(head(1), at(0));
    LinkMonitor monitor = new LinkMonitor(peers, turn);
    HeadAnnouncer headAnnouncer =
        new HeadAnnouncer(
            peers, monitor, () -> Stream.of(quiet, new Heard(head(2), turn.now())), turn);
    greet(List.of(1, 2));
    HubLoad behind = new HubLoad(Feeding.CATCHING_UP, 0, 0, 0, 0);
    monitor.measured(new LinkState(1e6, LinkState.UNMEASURED.own(), Map.of(2, behind)));
    headAnnouncer.tick();
    assertThat(turn.end()).containsExactly(told(1, head(1), head(2)), told(2, head(1), head(2)));

    for (long millis = 500; millis < 60_000; millis += 500) {
      turn.begin(at(millis));
      headAnnouncer.tick();
    }

    assertThat(turn.end()).containsExactly(told(2, head(2)));
  }

  @Test
  void moreHeadsThanABundleTakesGoInSeveral() {
    Heard heard = new Heard(head(1), at(0));
    greet(List.of(1));

    new HeadAnnouncer(
            peers,
            new LinkMonitor(peers, turn),
            () -> Stream.generate(() -> heard).limit(2_500),
            turn)
        .tick();

    assertThat(turn.end())
        .map(sent -> (Bundle) Wire.decode(Wire.encode(((Effect.ToPeer) sent).message())))
        .map(bundle -> bundle.heartbeats().size())
        .containsExactly(1_024, 1_024, 452);
  }

  private void greet(List<Integer> hubs) {
    peers.enrol(hubs, hubs);
    for (Peer peer : peers.all()) {
      peers.linked(peer.hub(), true);
      new Greetings(
              new Greetings.Self(
                  Hash.ZERO, SigningKey.fromSeed(new byte[SigningKey.SEED_BYTES]), 0),
              peers,
              turn,
              _ -> null)
          .greeted(peer, new Greeting(null, false));
    }
  }

  private static Effect told(int hub, Head... heads) {
    return new Effect.ToPeer(hub, new Bundle(0, 0, List.of(), List.of(), List.of(heads)));
  }

  private static Head head(long unit) {
    return Head.sign(Hash.ZERO, SigningKey.fromSeed(new byte[32]), Entry.empty(unit), 0);
  }

  private static Moment at(long millis) {
    return new Moment(millis * 1_000_000, millis);
  }
}
