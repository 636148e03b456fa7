package muster.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import muster.proof.log.Op;
import muster.proof.roster.RosterChange.ChangeHubs;
import muster.proof.roster.RosterChange.Expect;
import muster.protocol.view.SyncStatus;
import org.junit.jupiter.api.Test;

/** What retired hubs are still needed for, and what they no longer get. */
class RetirementTest {
  @Test
  void recordsThatAForcedChangeLeftBehindAreFetchedSoThatTheirUnitCanGoOn() {
    ScriptedCluster stage = new ScriptedCluster(4, 1, 0);
    SimUnit unit = leaveRecordsBehind(stage);

    stage.world.network.heal();
    stage.awaitSaved(unit);

    stage.settle();
    assertThat(stage.total(2)).isEqualTo(10);
    stage.until(() -> stage.view(2).sync().peers().size() == 1);
  }

  @Test
  void aUnitSaysWhatItWaitsForWhileTheOnlyHoldersAreAway() {
    ScriptedCluster stage = new ScriptedCluster(4, 1, 0);
    SimUnit unit = leaveRecordsBehind(stage);

    stage.throughout(() -> unit.unsaved() == 1);

    assertThat(unit.trouble()).contains("no longer keeps", "start a retired hub");
  }

  @Test
  void aRetiredHubThatIsFetchedFromGetsNoRecords() {
    ScriptedCluster stage = new ScriptedCluster(4, 1, 0);
    SimUnit stuck = leaveRecordsBehind(stage);
    // The old links must lapse, or pushes that wait in them would close the gap after all.
    stage.run(3 * ScriptedCluster.MAX_AGE_MILLIS);
    stage.wipe(0);
    stage.world.destroy(stage.hub(1));
    stage.world.network.heal();
    stage.run(3 * ScriptedCluster.MAX_AGE_MILLIS);
    SimUnit other = stage.unit(2);

    stage.add(other, 5);
    stage.awaitSaved(other);

    assertThat(stuck.unsaved()).isEqualTo(1);
    stage.throughout(() -> isLinked(stage, 2, 0) && !stage.hub(0).hasWritten(other.id));
  }

  @Test
  void aForcedChangeMayLoseWhatOnlyTheOldHubsHeld() {
    ScriptedCluster stage = new ScriptedCluster(4, 1, 0);
    SimUnit unit = stage.unit(0);
    stage.isolate(unit, 0, 1);
    stage.add(unit, 7);
    stage.awaitSaved(unit);
    forceOutHubsZeroAndOne(stage);
    stage.until(() -> stage.isComplete(2));

    stage.world.promises.suspendClaimTwo(false);

    stage.throughout(() -> stage.isComplete(2) && stage.total(2) == 0);
  }

  @Test
  void aUnitWithNothingNewGivesBackWhatAForcedChangeLost() {
    ScriptedCluster stage = new ScriptedCluster(4, 1, 0);
    SimUnit unit = stage.unit(0);
    unit.cutPower();
    unit.setKeptBytes(1 << 20);
    unit.start();
    stage.isolate(unit, 0, 1);
    stage.add(unit, 7);
    stage.awaitSaved(unit);
    forceOutHubsZeroAndOne(stage);

    stage.isolate(unit, 2, 3);

    stage.until(() -> stage.held(3, unit) == 1);
  }

  @Test
  void hubsThatAreForcedInWaitForWhatTheAuthorityExpects() {
    ScriptedCluster stage = new ScriptedCluster(3, 1, 0);
    SimUnit unit = stage.unit(0);
    stage.add(unit, 7);
    stage.settle();
    SimAuthority authority = stage.world.authority;
    authority.change(new Expect(stage.view(0).holdings().frontier().entriesOf(unit.id), false));
    authority.changeHubs(new ChangeHubs(authority.newHubs(3), List.of(0, 1), 1, 0, true));
    stage.isolate(unit, 0, 1, 2);
    stage.run(100);

    stage.throughout(() -> !stage.isComplete(3) && !stage.view(3).awaited().isEmpty());

    stage.settle();
    assertThat(stage.total(3)).isEqualTo(7);
  }

  /** The simulator's own promise: hub 6 began with links to hubs 4 and 5 alone. */
  @Test
  void aChainOfHubsStillSurvivesALossAfterSomeAreRetired() {
    ScriptedCluster stage = new ScriptedCluster(7, 1, 1);
    stage.world.keepOnlyAChain();
    stage.world.authority.changeHubs(new ChangeHubs(List.of(), List.of(2, 5), 1, 1, false));
    stage.world.destroy(stage.hub(4));
    stage.add(stage.unit(0), 7);

    stage.settle();

    assertThat(stage.total(6)).isEqualTo(7);
    assertThat(stage.world.network.carries(stage.hub(6), stage.hub(1))).isFalse();
  }

  private static boolean isLinked(ScriptedCluster stage, int hub, int peer) {
    return stage.view(hub).sync().peers().stream()
        .anyMatch(line -> line.hub() == peer && line.reach() == SyncStatus.Reach.DIRECT);
  }

  /** Hubs 0 and 1 save records and are forced out, and the unit then writes one more at hub 2. */
  private static SimUnit leaveRecordsBehind(ScriptedCluster stage) {
    SimUnit unit = stage.unit(0);
    stage.isolate(unit, 0, 1);
    // More than any simulated outbox keeps once it is saved.
    for (int i = 0; i < 9; i++) {
      unit.append(List.of(stage.record(unit, Op.ADD, "1", "", 400_000)));
      stage.awaitSaved(unit);
    }
    forceOutHubsZeroAndOne(stage);
    stage.isolate(unit, 2, 3);
    stage.add(unit, 1);
    stage.awaitAccepted(unit, 10);
    return unit;
  }

  private static void forceOutHubsZeroAndOne(ScriptedCluster stage) {
    stage.world.promises.suspendClaimTwo(true);
    stage.world.authority.changeHubs(new ChangeHubs(List.of(), List.of(0, 1), 1, 0, true));
    stage.until(() -> {
      stage.world.authority.resubmit();
      return stage.view(2).standing().settledEpoch() == 1
          && stage.view(3).standing().settledEpoch() == 1;
    });
  }
}
