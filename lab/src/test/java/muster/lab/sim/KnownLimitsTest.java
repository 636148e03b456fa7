package muster.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import muster.proof.log.Entry;
import muster.proof.log.Run;
import muster.proof.roster.RosterChange;
import muster.protocol.view.Holdings;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What the guarantees leave out, since no hub can know or afford it. Each has its argument. */
class KnownLimitsTest {
  @Test
  @ExpectedToFail("journal/bugs/j11-rollback-that-no-peer-notices.md")
  void anOldDiskThatMeetsOnlyHubsThatMissedItsLaterLifeProvesNothing() {
    ScriptedCluster stage = new ScriptedCluster(3, 1, 0);
    stage.hub(2).cutPower();
    stage.run(1_000);
    SimHub.Copy old = stage.hub(0).copy();
    save(stage);

    stage.hub(1).cutPower();
    putBack(stage, 0, old);
    stage.hub(2).start();

    stage.run(2 * ScriptedCluster.MAX_AGE_MILLIS);
    assertThat(stage.isComplete(2)).isFalse();
  }

  @Test
  @ExpectedToFail("journal/bugs/j39-retired-keys.md")
  void theImageOfARetiredHubThatNoPresentHubReachesProvesNothing() {
    ScriptedCluster stage = new ScriptedCluster(3, 2, 0);
    SimHub.Copy image = stage.hub(0).copy();
    replaceAllHubs(stage);
    save(stage);

    stage.isolate(stage.unit(1), 0);
    stage.hub(0).cutPower();
    putBack(stage, 0, image);

    stage.run(2 * ScriptedCluster.MAX_AGE_MILLIS);
    assertThat(stage.isComplete(0)).isFalse();
  }

  @Test
  void aHandOverCarriesEightBranchesOfARevokedLogAndAnExportTheRest() {
    ScriptedCluster stage = new ScriptedCluster(3, 1, 0);
    StolenUnit thief = new StolenUnit(stage.world, stage.unit(1));
    List<Run> comb = thief.comb(12);
    stage.world.hubs.forEach(hub -> hub.ingest(comb));
    stage.world.authority.change(new RosterChange.Revoke(Entry.empty(thief.id)));
    stage.settle();

    replaceAllHubs(stage);

    assertThat(stage.view(3).holdings().branches(thief.id)).hasSize(Holdings.MAX_BRANCHES);
    stage.hub(3).ingest(stage.hub(0).export());
    stage.until(() -> stage.view(3).holdings().branches(thief.id).size() == 12);
  }

  @Test
  void aLiarThatSpendsEachRenewedQuotaKeepsReadsProvisionalUntilItsUnitIsRevoked() {
    LiarsBranches attack = new LiarsBranches(16);

    assertThat(attack.goOnFor(90_000)).isLessThanOrEqualTo(ScriptedCluster.MAX_AGE_MILLIS);
    // After 5, 10, 20, 40 and 80 s.
    assertThat(attack.renewals).isBetween(4, 5);

    SimAuthority authority = attack.stage.world.authority;
    authority.change(new RosterChange.Revoke(Entry.empty(attack.stage.unit(1).id)));
    authority.submit(authority.roster(), attack.stage.hub(0));
    attack.goOnFor(90_000);

    assertThat(attack.stage.isComplete(0)).isTrue();
  }

  private static void save(ScriptedCluster stage) {
    stage.add(stage.unit(0), 7);
    stage.awaitSaved(stage.unit(0));
  }

  private static void replaceAllHubs(ScriptedCluster stage) {
    SimAuthority authority = stage.world.authority;
    authority.changeHubs(
        new RosterChange.ChangeHubs(
            authority.newHubs(3), List.of(0, 1, 2), authority.crashes(), 0, false));
    stage.settle();
  }

  private static void putBack(ScriptedCluster stage, int hub, SimHub.Copy copy) {
    stage.world.mayBeHarmed(stage.hub(hub));
    stage.hub(hub).replaceDisk(copy, false);
    stage.hub(hub).start();
  }
}
