package muster.lab.sim;

import static muster.protocol.standing.RosterExchange.CALL_EVERY_MILLIS;
import static muster.protocol.standing.RosterExchange.PAUSE_AFTER_ANSWER_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import muster.proof.roster.HubInfo;
import muster.proof.roster.Roster;
import muster.proof.roster.RosterChange.ChangeHubs;
import muster.protocol.standing.RosterExchange;
import muster.protocol.standing.RosterExchange.Call;
import muster.protocol.standing.RosterExchange.Direction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** How the roster reaches hubs with which the present ones have no link. */
class RosterExchangeTest {
  private static final List<Integer> FIRST_HUBS = List.of(0, 1, 2);

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void oldDisksOfAWholeRetiredClusterAreToldAndThenProveNothing(long seed) {
    ScriptedCluster stage = withRetiredHubsOnOldDisks(seed);

    stage.world.network.heal();
    stage.run(SimRosterCalls.longestWaitMillis(FIRST_HUBS.size()));

    assertThat(FIRST_HUBS).allMatch(hub -> hasTheRoster(stage, hub));
    stage.throughout(() -> FIRST_HUBS.stream().noneMatch(stage::isComplete));
  }

  /** This is a row of docs/reference/limits.md, and shows that the test above could fail. */
  @Test
  void whileNoPresentHubReachesThemTheyProveAStaleCopy() {
    ScriptedCluster stage = withRetiredHubsOnOldDisks(1);

    assertThatThrownBy(() -> stage.until(() -> stage.isComplete(0)))
        .isInstanceOf(BrokenPromise.class)
        .hasMessageContaining("h0 is complete as of");
  }

  @Test
  void aRetiredHubAsksOneThatRefusesItAndNeedNotWaitToBeCalled() {
    ScriptedCluster stage = new ScriptedCluster(3, 1, 0);
    SimHub.Copy image = stage.hub(0).copy();
    replace(stage, List.of(0));
    // Each present hub calls it, is answered, and leaves it alone for a minute.
    stage.run(3 * CALL_EVERY_MILLIS);

    stage.world.harm(stage.hub(0));
    stage.hub(0).replaceDisk(image, false);
    stage.hub(0).start();
    stage.run(2_000);

    assertThat(hasTheRoster(stage, 0)).isTrue();
  }

  /** The hand-over of shares waits for it, and it need not wait for a call. */
  @Test
  void aLinkedHubThatIsSlowerThanTheHandOverFetchesItsRetirementAndNoRecords() {
    ScriptedCluster stage = new ScriptedCluster(4, 1, 0);
    SimAuthority authority = stage.world.authority;
    stage.hub(0).pause();
    authority.sign(new ChangeHubs(List.of(), List.of(0), 1, 0, false));
    authority.submit(authority.roster(), stage.hub(1));
    stage.until(() ->
        stage.world.serving().stream()
            .allMatch(hub -> hub.view().standing().countsIn(authority.roster(), 1)));
    SimUnit unit = stage.unit(1);
    stage.add(unit, 7);
    stage.awaitSaved(unit);
    assertThat(hasTheRoster(stage, 0)).isFalse();

    stage.hub(0).resume();
    stage.run(1_000);

    assertThat(hasTheRoster(stage, 0)).isTrue();
    stage.throughout(() -> !stage.hub(0).hasWritten(unit.id));
  }

  @Test
  void aHubThatWasAwayWhileAllOthersWereReplacedIsToldByOneThatItRefuses() {
    ScriptedCluster stage = new ScriptedCluster(3, 1, 0);
    stage.hub(2).cutPower();
    replace(stage, List.of(0, 1));
    saveAtANewHub(stage);
    stage.world.retired().forEach(stage.world::switchOff);
    stage.world.units.forEach(SimUnit::cutPower);

    stage.hub(2).start();
    stage.until(() -> stage.isComplete(2));

    assertThat(stage.total(2)).isEqualTo(7);
  }

  @Test
  void presentHubsCallEveryRetiredHubInTurnForGood() {
    ScriptedCluster stage = new ScriptedCluster(3, 1, 0);
    replace(stage, FIRST_HUBS);
    RosterExchange exchange = new RosterExchange(new SplittableRandom(1), 0);

    long nowMillis = 0;
    for (int round = 0; round < 20; round++) {
      List<Integer> called = new ArrayList<>();
      for (long end = nowMillis + FIRST_HUBS.size() * CALL_EVERY_MILLIS; nowMillis < end; ) {
        nowMillis += 1_000;
        for (Call call : exchange.tick(stage.view(3), nowMillis)) {
          called.add(call.hub().id());
          exchange.ended(call, false, nowMillis);
        }
      }
      assertThat(called).containsExactlyInAnyOrderElementsOf(FIRST_HUBS);
    }
  }

  @Test
  void aCallIsNotRepeatedWhileItLastsNorSoonAfterAnAnswer() {
    ScriptedCluster stage = new ScriptedCluster(3, 1, 0);
    HubInfo peer = stage.view(0).roster().hubs().get(1);
    Call ask = new Call(Direction.ASK, peer);
    Call offer = new Call(Direction.OFFER, peer);
    RosterExchange exchange = new RosterExchange(new SplittableRandom(1), 0);

    assertThat(exchange.refusedBy(peer, stage.view(0), 0)).containsExactly(ask, offer);
    assertThat(exchange.refusedBy(peer, stage.view(0), 0)).isEmpty();
    exchange.ended(ask, true, 0);
    exchange.ended(offer, false, 0);

    assertThat(exchange.refusedBy(peer, stage.view(0), PAUSE_AFTER_ANSWER_MILLIS - 1))
        .containsExactly(offer);
    assertThat(exchange.refusedBy(peer, stage.view(0), PAUSE_AFTER_ANSWER_MILLIS))
        .containsExactly(ask);
  }

  /** They are cut off from all else, and lack a record that the new hubs have saved. */
  private static ScriptedCluster withRetiredHubsOnOldDisks(long seed) {
    ScriptedCluster stage = new ScriptedCluster(3, 1, 0, seed);
    List<SimHub> old = List.copyOf(stage.world.hubs);
    List<SimHub.Copy> images = old.stream().map(SimHub::copy).toList();
    replace(stage, FIRST_HUBS);
    saveAtANewHub(stage);
    stage.world.network.isolate(List.copyOf(old), stage.world.machines());
    for (SimHub hub : old) {
      stage.world.harm(hub);
      hub.replaceDisk(images.get(hub.id), false);
    }
    old.forEach(SimHub::start);
    return stage;
  }

  private static void replace(ScriptedCluster stage, List<Integer> hubs) {
    SimAuthority authority = stage.world.authority;
    authority.changeHubs(new ChangeHubs(authority.newHubs(hubs.size()), hubs, 1, 0, false));
    Roster roster = authority.roster();
    authority.submit(roster, stage.hub(0));
    stage.until(() ->
        stage.world.serving().stream()
            .filter(SimHub::running)
            .allMatch(hub -> hub.view() != null && hub.view().standing().countsIn(roster, 1)));
  }

  private static void saveAtANewHub(ScriptedCluster stage) {
    SimUnit unit = stage.unit(0);
    unit.rejoin(stage.world.authority.roster());
    unit.start();
    unit.move(List.of(3));
    stage.add(unit, 7);
    stage.awaitSaved(unit);
  }

  private static boolean hasTheRoster(ScriptedCluster stage, int hub) {
    return stage.view(hub).roster().equals(stage.world.authority.roster());
  }
}
