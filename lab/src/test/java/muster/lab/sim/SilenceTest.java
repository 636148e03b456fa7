package muster.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import muster.proof.log.Head;
import muster.proof.tree.Peaks;
import muster.protocol.node.Event;
import muster.protocol.prove.Reasons;
import muster.protocol.wire.PeerMessage.Bundle;
import org.junit.jupiter.api.Test;

/** A hub that misses bundles still knows which units are silent. Here only unit 2 is. */
class SilenceTest {
  private final ScriptedCluster stage = new ScriptedCluster(5, 1, 0);

  @Test
  void anIdleUnitWhoseClockIsResetAgainAndAgainIsNotSilent() {
    stage.run(40_000);
    for (int reset = 1; reset <= 8; reset++) {
      stage.unit(2).setClockOff(reset * -1_000_003L);
      for (int round = 0; round < 12; round++) {
        stage.run(10_000);
        assertThat(silentAt(0)).isEmpty();
      }
    }
  }

  @Test
  void aHubThatCannotTakeWhatItIsPushed() {
    stage.hub(0).disk().setFull(true);

    assertOnlyTheCutOffUnitFallsSilent();
  }

  @Test
  void aHubWithNoLinkToTheHubOfAUnit() {
    stage.world.network.separate(stage.hub(0), stage.hub(1));

    assertOnlyTheCutOffUnitFallsSilent();
  }

  @Test
  void aHubThatHasJustStartedDoesNotWaitForHeartbeats() {
    stage.hub(4).cutPower();
    stage.run(10_000);
    stage.world.units.forEach(unit -> stage.add(unit, 1));
    stage.world.units.forEach(stage::awaitSaved);

    stage.hub(4).start();
    stage.run(3_000);

    assertThat(silentAt(4)).isEmpty();
  }

  @Test
  void aLiarCannotKeepADeadUnitOffTheListByReplayingItsHeads() {
    StolenUnit dead = new StolenUnit(stage.world, stage.unit(2));
    List<Head> old = List.of(dead.head(Peaks.EMPTY, 1), dead.head(Peaks.EMPTY, 2));

    for (int round = 0; round < 24; round++) {
      Bundle replay =
          new Bundle(4, Bundle.UNNUMBERED, List.of(), List.of(), List.of(old.get(round % 2)));
      stage.hub(0).handle(new Event.FromPeer(4, replay));
      stage.run(30_000);
    }

    assertThat(silentAt(0)).containsExactly(dead.id);
  }

  @Test
  void anIdleUnitWhoseClockIsSetBackIsNotSilent() {
    stage.run(40_000);
    stage.unit(2).setClockOff(-86_400_000);

    for (int round = 0; round < 15; round++) {
      stage.run(10_000);
      assertThat(silentAt(0)).isEmpty();
    }
  }

  /** To a hub, that is just what a pouch looks like. */
  @Test
  void headsThatAreDaysOldEndNoSilenceUntilTheyKeepTime() {
    SimUnit unit = stage.unit(2);
    stage.world.network.isolate(List.of(unit), stage.world.machines());
    stage.run(100_000);
    unit.setClockOff(-3 * 86_400_000L);
    stage.add(unit, 1);
    stage.world.network.heal();

    stage.awaitSaved(unit);
    stage.run(2_000);
    assertThat(List.of(silentAt(0), silentAt(4))).containsOnly(List.of(unit.id));

    stage.run(40_000);
    assertThat(List.of(silentAt(0), silentAt(4))).containsOnly(List.of());
  }

  /** Unit 0 is idle, and unit 1 writes too often to send heartbeats. */
  private void assertOnlyTheCutOffUnitFallsSilent() {
    stage.unit(0).move(List.of(3));
    stage.world.network.isolate(List.of(stage.unit(2)), stage.world.machines());
    for (int i = 0; i < 30; i++) {
      stage.add(stage.unit(1), 1);
      stage.run(5_000);
    }

    assertThat(silentAt(0)).containsExactly(stage.unit(2).id);
  }

  private List<Long> silentAt(int hub) {
    return Reasons.silentIn(stage.view(hub), stage.hub(hub).now()).stream()
        .map(Reasons.Silence::unit)
        .toList();
  }
}
