package muster.protocol.save;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import muster.proof.log.Entry;
import muster.protocol.Moment;
import muster.protocol.link.Peer;
import muster.protocol.link.Peers;
import muster.protocol.node.Turn;
import muster.protocol.wire.Echo;
import muster.protocol.wire.Leeway;
import muster.protocol.wire.PeerMessage.Bundle;
import muster.transport.flow.Batching;
import muster.transport.flow.Feeding;
import muster.transport.flow.HubLoad;
import muster.transport.flow.LinkState;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class LeewayPlanTest {
  private static final int ORIGIN = 9;
  private static final int RECEIPTS = 3;
  private static final Bundle BUNDLE = new Bundle(ORIGIN, 1, List.of(), List.of(), List.of());
  private static final List<Integer> OTHERS =
      IntStream.range(0, 12).filter(hub -> hub != ORIGIN).boxed().toList();

  private final Peers peers = new Peers(ORIGIN, new Turn(new Moment(0, 0)));
  private final Map<Integer, HubLoad> loads = new HashMap<>();
  private final Map<Integer, Integer> roundTripMillis = new HashMap<>();
  private final LeewayPlan plan = new LeewayPlan();
  private double recordsPerSecond = 20_000;

  @BeforeEach
  void linkEqualHubs() {
    peers.enrol(OTHERS, OTHERS);
    for (int hub : OTHERS) {
      loads.put(hub, calm(Feeding.PUSHED, 1e7));
      roundTripMillis.put(hub, 80 + hub % 5);
    }
  }

  @Test
  void amongEqualHubsThoseAfterTheOriginArePrompt() {
    assertThat(promptHubs()).containsExactly(0, 1, 2, 10, 11);
  }

  @Test
  void hubsThatAreFarThinBehindOrSilentAreNotReliedOn() {
    roundTripMillis.put(10, 600);
    loads.put(11, calm(Feeding.PUSHED, 1e5));
    loads.put(0, calm(Feeding.CATCHING_UP, 1e7));
    loads.remove(1);

    assertThat(promptHubs()).containsExactly(2, 3, 4, 5, 6);
  }

  @Test
  void allArePromptWhenFewAnswer() {
    loads.keySet().removeIf(hub -> hub > 3);

    assertThat(promptHubs()).isEqualTo(OTHERS);
  }

  @Test
  void allArePromptUnderALightLoad() {
    recordsPerSecond = 1_000;

    assertThat(promptHubs()).isEqualTo(OTHERS);
  }

  @Test
  void aPeriodsBundlesFallDueTogetherJustAfterItsLast() {
    List<Integer> millis =
        IntStream.range(0, 7).mapToObj(i -> grant(BUNDLE, 40L * i).millisFor(5)).toList();

    int slack = (int) batching().bundleMillis() / 2;
    assertThat(millis)
        .containsExactly(0, 160 + slack, 120 + slack, 80 + slack, 40 + slack, 0, 160 + slack);
  }

  @Test
  void aBundleThatAsksAgainGivesNoLeeway() {
    grant(BUNDLE, 0);
    Bundle asking = new Bundle(ORIGIN, 2, List.of(), List.of(Entry.empty(1)), List.of());

    assertThat(grant(asking, 40)).isEqualTo(Leeway.NONE);
  }

  private static HubLoad calm(Feeding feeding, double roomBytesPerSecond) {
    return new HubLoad(feeding, roomBytesPerSecond, 0, 0, 0);
  }

  private Batching batching() {
    return new Batching(OTHERS.size(), 80, 0, recordsPerSecond, 1e7);
  }

  private List<Integer> promptHubs() {
    grant(BUNDLE, 0);
    Leeway leeway = grant(BUNDLE, 40);
    return OTHERS.stream().filter(hub -> leeway.millisFor(hub) == 0).toList();
  }

  private Leeway grant(Bundle bundle, long nowMillis) {
    for (Peer peer : peers.all()) {
      peer.measure(new Echo(1, List.of(), 0, true), 0, roundTripMillis.getOrDefault(peer.hub(), 0));
    }
    LinkState links = new LinkState(1e7, LinkState.UNMEASURED.own(), loads);
    return plan.grant(
            bundle, new LeewayPlan.Conditions(peers.all(), links, batching(), RECEIPTS), nowMillis)
        .leeway();
  }
}
