package muster.protocol.link;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import muster.protocol.Moment;
import muster.protocol.node.Turn;
import muster.protocol.view.Echo;
import muster.protocol.wire.PeerMessage.RouteOffer;
import org.junit.jupiter.api.Test;

/** Hub 0 has links with hubs 1 and 2, and hub 1 always offers a way to hub 2. */
class RoutesTest {
  private final Turn turn = new Turn(new Moment(0, 0));
  private final Peers peers = new Peers(0, turn);
  private final Routes routes = new Routes(peers, turn);
  private final Peer relay = link(1);
  private final Peer far = link(2);
  private boolean silent;
  private boolean relayIsSilent;
  private boolean relayEchoes = true;

  @Test
  void aRouteOutlastsTheEndOfTheLinkThatItReplaced() {
    run(20, false);
    long session = far.session();

    peers.linked(2, false);

    assertThat(far.reachable()).isTrue();
    assertThat(far.session()).isEqualTo(session);
  }

  @Test
  void routesAreSpreadOverTheNeighboursWhicheverOffersFirst() {
    List<Integer> hubs = IntStream.rangeClosed(1, 42).boxed().toList();
    peers.enrol(hubs, hubs);
    List<Integer> hidden = hubs.subList(2, hubs.size());
    RouteOffer offer = new RouteOffer(hidden.stream().map(List::of).toList());

    routes.offered(relay, offer);
    routes.offered(far, offer);

    assertThat(hidden)
        .filteredOn(hub -> requireNonNull(peers.get(hub)).route.getFirst() == 1)
        .hasSizeBetween(12, 28);
  }

  @Test
  void aLinkThatWasOnlyCloggedIsBackInHalfAMinute() {
    run(20, false);
    assertThat(far.direct()).isFalse();

    run(30, true);

    assertThat(far.direct()).isTrue();
  }

  @Test
  void oneThatStaysUselessIsThenTriedOnlyEveryTwoMinutes() {
    run(60, false);

    assertThat(run(250, false)).isBetween(5, 12);
  }

  @Test
  void aPauseOfThisHubIsNotHeldAgainstTheLinkThatIsEchoedLast() {
    run(5, true);
    turn.begin(new Moment(22_000_000_000L, 22_000));

    assertThat(run(3, false)).isEqualTo(3);
  }

  @Test
  void itJoinsATrialThatTheOtherEndBegins() {
    run(125, false);
    assertThat(far.direct()).isFalse();

    routes.greetedOverLink(far);

    assertThat(run(20, true)).isEqualTo(20);
  }

  @Test
  void lateGreetingsOnAUselessLinkDoNotKeepItOnTrial() {
    run(60, false);
    int directSeconds = 0;
    for (int greeting = 0; greeting < 12; greeting++) {
      routes.greetedOverLink(far);
      directSeconds += run(10, false);
    }

    assertThat(directSeconds).isLessThanOrEqualTo(10);
  }

  @Test
  void aFreshEchoOnALinkThatWasJustPassedOverBringsItBack() {
    run(16, false);
    far.echoedAtMillis = 1_000;
    routes.updatedOverLink(far);
    assertThat(far.direct()).isFalse();

    far.echoedAtMillis = 15_000;
    routes.updatedOverLink(far);

    assertThat(far.direct()).isTrue();
  }

  @Test
  void aLinkThatFallsSilentIsRoutedAroundAtOnceAndOnlyUntilItAnswers() {
    run(5, true);

    silent = true;
    assertThat(run(10, true)).isZero();

    silent = false;
    assertThat(run(10, true)).isEqualTo(10);
  }

  @Test
  void afterThisHubsOwnOutageALinkHasTimeToFollowTheFirstThatAnswers() {
    run(5, true);
    silent = true;
    relayIsSilent = true;
    run(5, true);

    relayIsSilent = false;

    assertThat(run(10, true)).isEqualTo(1);
  }

  @Test
  void aSilenceThatEndsIsNoTrialOfTheLink() {
    run(5, true);
    silent = true;
    run(2, true);
    routes.greetedOverLink(far);
    silent = false;

    assertThat(run(12, false)).isEqualTo(12);
  }

  /** The other end may have given the link up, and hears nothing on it but a greeting. */
  @Test
  void aHubThatNobodyHasEchoedGreetsItsPeersAgainOnceOneDoes() {
    far.measure(new Echo(1, List.of(), 0, true), 0, 0);
    far.greeted = true;
    relay.greeted = true;
    relayEchoes = false;
    run(20, false);

    relayEchoes = true;
    run(1, false);

    assertThat(far.direct()).isTrue();
    assertThat(far.greeted()).isFalse();
    assertThat(relay.greeted()).isTrue();
  }

  /** Returns for how many of those seconds the link with hub 2 was in use. */
  private int run(int seconds, boolean linkWorks) {
    int directSeconds = 0;
    for (int second = 0; second < seconds; second++) {
      long millis = turn.millis() + 1_000;
      turn.begin(new Moment(millis * 1_000_000, millis));
      relay.echoedAtMillis = relayEchoes ? millis : relay.echoedAtMillis;
      far.echoedAtMillis = linkWorks || !far.direct() ? millis : far.echoedAtMillis;
      routes.tick(0, peer -> peer.equals(far) ? silent : relayIsSilent);
      routes.offered(relay, new RouteOffer(List.of(List.of(2))));
      directSeconds += far.direct() ? 1 : 0;
    }
    return directSeconds;
  }

  private Peer link(int hub) {
    peers.enrol(List.of(1, 2), List.of(1, 2));
    peers.linked(hub, true);
    return requireNonNull(peers.get(hub));
  }
}
