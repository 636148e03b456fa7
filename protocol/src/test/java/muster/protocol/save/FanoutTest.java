package muster.protocol.save;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import muster.proof.log.Entry;
import muster.protocol.Moment;
import muster.protocol.link.Peer;
import muster.protocol.link.Peers;
import muster.protocol.link.Uplink;
import muster.protocol.link.Weather;
import muster.protocol.node.Effect;
import muster.protocol.node.Turn;
import muster.protocol.wire.Echo;
import muster.protocol.wire.PeerMessage.Bundle;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class FanoutTest {
  private static final List<Integer> OTHERS = IntStream.range(1, 12).boxed().toList();
  private static final int ROUND_TRIP_MILLIS = 80;

  /** About 250 kB a second. */
  private static final int THIN_WIDTH = 64;

  /** Too large to send to every hub. */
  private static final Bundle LARGE =
      new Bundle(0, 1, List.of(), List.of(), Collections.nCopies(2_000, Entry.empty(1)), List.of());

  private final Turn turn = new Turn(new Moment(0, 0));
  private final Peers peers = new Peers(0, turn);
  private final Weather weather = new Weather(peers, turn);
  private final Fanout fanout =
      new Fanout(peers, new Uplink(weather, turn), weather, new SplittableRandom(1), turn);
  private int slowHub = -1;
  private int width = 255;

  @BeforeEach
  void link() {
    peers.enrol(OTHERS, OTHERS);
    OTHERS.forEach(hub -> peers.linked(hub, true));
    pass(200, -1);
  }

  @Test
  void aRelayedBundleReachesEachHubOnce() {
    fanout.send(LARGE, 0);
    List<Effect.ToPeers> sent = sent();
    pass(1_000, -1);

    assertThat(sent).hasSize(2);
    assertThat(reachedBy(sent)).containsExactlyInAnyOrderElementsOf(OTHERS);
    assertThat(sent()).isEmpty();
  }

  @Test
  void theHubsBehindARelayThatGoesQuietGetTheBundleByAnother() {
    fanout.send(LARGE, 0);
    Effect.ToPeers stranded = sent().getFirst();
    pass(1_000, stranded.hubs().getFirst());

    assertThat(reachedBy(sent()))
        .containsExactlyInAnyOrderElementsOf(((Bundle) stranded.message()).forwardTo());
  }

  @Test
  void whereMostUplinksAreThinOnlyALostLinkMakesASecondCopy() {
    width = THIN_WIDTH;
    pass(25, -1);
    fanout.send(LARGE, 0);
    Effect.ToPeers stranded = sent().getFirst();
    int relay = stranded.hubs().getFirst();
    pass(1_000, relay);
    assertThat(sent()).isEmpty();

    peers.linked(relay, false);
    pass(25, relay);
    assertThat(reachedBy(sent()))
        .containsExactlyInAnyOrderElementsOf(((Bundle) stranded.message()).forwardTo());
  }

  @Test
  void aQuietHubIsNoRelay() {
    pass(400, 5);
    IntStream.range(0, 100).forEach(_ -> fanout.send(LARGE, 0));

    assertThat(sent()).hasSize(200).noneMatch(send -> send.hubs().contains(5));
  }

  @Test
  void aHubThatUsuallyRunsLateSeldomRelaysUntilItKeepsUpAgain() {
    slowHub = 5;
    pass(25, -1);
    assertThat(relayingsBy(5)).as("after one late report").isGreaterThan(100);

    pass(10_000, -1);
    assertThat(relayingsBy(5)).isLessThan(10);

    slowHub = -1;
    pass(10_000, -1);
    assertThat(relayingsBy(5)).isGreaterThan(100);
  }

  /** Of a thousand bundles with two relays each, so an even share is 182. */
  private long relayingsBy(int hub) {
    IntStream.range(0, 1_000).forEach(_ -> fanout.send(LARGE, 0));
    return sent().stream().filter(send -> send.hubs().contains(hub)).count();
  }

  @Test
  void aHubThatKeepsRecordsBackIsNoRelayUntilItGivesSome() {
    Peer stingy = Objects.requireNonNull(peers.get(5));
    stingy.noteGiving(false, turn.millis());
    stingy.noteGiving(false, turn.millis());
    IntStream.range(0, 100).forEach(_ -> fanout.send(LARGE, 0));
    assertThat(sent()).hasSize(200).noneMatch(send -> send.hubs().contains(5));

    stingy.noteGiving(true, turn.millis());
    IntStream.range(0, 100).forEach(_ -> fanout.send(LARGE, 0));
    assertThat(sent()).anyMatch(send -> send.hubs().contains(5));
  }

  private void pass(long millis, int quietHub) {
    for (long end = turn.millis() + millis; turn.millis() < end; ) {
      long now = turn.millis() + 25;
      turn.begin(new Moment(now * 1_000_000, now));
      for (Peer peer : peers.all()) {
        if (peer.hub() != quietHub) {
          int lagMillis = peer.hub() == slowHub ? 5 : 0;
          Echo echo =
              new Echo(
                  1, List.of(), now - ROUND_TRIP_MILLIS / 2, 0, 100, lagMillis, 0, width, true);
          peer.measure(echo, now - ROUND_TRIP_MILLIS, now);
          peers.heard(peer);
        }
      }
      weather.tick();
      fanout.tick();
    }
  }

  private List<Effect.ToPeers> sent() {
    return turn.end().stream().map(Effect.ToPeers.class::cast).toList();
  }

  private static List<Integer> reachedBy(List<Effect.ToPeers> sent) {
    List<Integer> reached = new ArrayList<>();
    for (Effect.ToPeers send : sent) {
      reached.addAll(send.hubs());
      reached.addAll(((Bundle) send.message()).forwardTo());
    }
    return reached;
  }
}
