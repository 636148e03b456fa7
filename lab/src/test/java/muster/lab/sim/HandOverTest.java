package muster.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import muster.client.authority.ForkResolution;
import muster.proof.log.Entry;
import muster.proof.log.Op;
import muster.proof.roster.Roster;
import muster.proof.roster.RosterChange.ChangeHubs;
import muster.proof.roster.RosterChange.Revoke;
import muster.protocol.prove.Prover;
import muster.protocol.prove.Reasons;
import muster.protocol.view.WitnessLog;
import muster.testkit.MemoryDisk;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Changes of hubs that follow each other, or meet a cut-off or a fork of the roster. */
class HandOverTest {
  private final ScriptedCluster stage = new ScriptedCluster(4, 1, 0);
  private final SimWorld world = stage.world;
  private final SimAuthority authority = world.authority;
  private final SimUnit unit = stage.unit(0);

  @Test
  void hubsAreReplacedAgainAndAgainWithTheRetiredOnesOff() {
    stage.add(unit, 7);
    stage.settle();

    for (int round = 0; round < 3; round++) {
      List<SimHub> old = world.serving();
      replaceAll();
      stage.settle();
      old.forEach(world::switchOff);
    }

    assertThat(stage.total(12)).isEqualTo(7);
  }

  @Test
  void retiredHubsHearThatTheHandOverIsDone() {
    replaceAll();

    stage.until(() -> stage.view(0).roster().quorum().epoch() == 1);

    stage.until(() ->
        stage.view(0).witnesses().subList(4, 8).stream()
            .map(WitnessLog::newest)
            .allMatch(newest -> newest != null && newest.standing().settledEpoch() == 1));

    stage.until(() -> stage.view(4).sync().peers().size() == 3);
  }

  @Test
  void aHandOverFetchesEverythingInTheInventoriesEvenPastACutOff() {
    unit.append(
        IntStream.range(0, 100)
            .mapToObj(_ -> stage.record(unit, Op.ADD, "1", "", 20_000))
            .toList());
    stage.settle();
    Entry all = stage.view(0).holdings().branches(unit.id).getFirst().entry();
    authority.change(new Revoke(Entry.empty(unit.id)));
    stage.run(2_000);
    replaceAll();
    world.serving().forEach(hub -> world.network.throttle(hub, 100_000));
    stage.until(() -> allSettledIn(1));
    world.hubs.subList(0, 4).forEach(world::switchOff);

    authority.change(new Revoke(all));
    stage.settle();

    assertThat(stage.total(4)).isEqualTo(100);
  }

  @Test
  void undoingAnEditDoesNotUndoTheHandOverBeforeIt() {
    List<SimHub> old = world.serving();
    replaceAll();
    authority.edit();
    stage.settle();
    old.forEach(world::switchOff);
    world.serving().forEach(SimHub::restart);

    authority.forkAt(authority.roster().size() - 1);
    authority.resolve(authority.roster());
    stage.add(unit, 7);
    stage.settle();

    assertThat(authority.roster().lastForcedEpoch()).isZero();
  }

  @Test
  void noHubIsCompleteAfterAChangeOfHubsIsUndoneUntilTheLossIsDeclared() {
    saveAtTwoAddedHubsAndFork();

    authority.resolveBlindly(authority.roster());
    world.serving().forEach(hub -> authority.submit(authority.roster(), hub));
    stage.run(ScriptedCluster.MAX_AGE_MILLIS);

    stage.throughout(() -> !stage.isComplete(0));
    assertThat(Reasons.faultsOf(stage.view(0))).containsExactly(Reasons.Fault.ROSTER_UNDONE);
    stage.settle();
    assertThat(stage.view(0).roster().lastForcedEpoch()).isPositive();
  }

  @Test
  void hubsWhoseEnrolmentIsUndoneAreToldAndTheirRecordsFetched() {
    saveAtTwoAddedHubsAndFork();
    world.network.heal();
    List.of(stage.hub(4), stage.hub(5)).forEach(SimHub::cutPower);
    authority.resolve(authority.roster());
    authority.submit(authority.roster(), stage.hub(0));
    stage.until(() -> stage.view(0).roster().equals(authority.roster()));

    List.of(stage.hub(4), stage.hub(5)).forEach(SimHub::start);

    stage.until(() -> stage.held(0, unit) == 1);
    stage.until(() -> stage.view(5).roster().equals(authority.roster()));
  }

  @Test
  void aHubOfAnAbandonedBranchSaysSoAndStillGivesUpItsRecords() {
    saveAtTwoAddedHubsAndFork();

    authority.resolveBlindly(authority.roster());
    authority.submit(authority.roster(), stage.hub(5));
    stage.run(1_000);
    stage.hub(5).restart();
    stage.run(1_000);

    assertThat(Reasons.faultsOf(stage.view(5))).containsExactly(Reasons.Fault.NOT_ENROLLED);
    stage.hub(0).ingest(stage.hub(5).export());
    stage.settle();
    assertThat(stage.total(0)).isEqualTo(7);
  }

  @Test
  void aUnitThatAForkHasDroppedIsNotAwaited() {
    long shared = authority.roster().size();
    authority.enrolUnit();
    stage.add(stage.unit(3), 7);
    stage.settle();
    stage.unit(3).cutPower();

    authority.forkAt(shared);
    authority.resolveBlindly(authority.roster());
    authority.declareLoss();
    stage.run(20_000);

    assertThat(stage.view(0).roster().unit(stage.unit(3).id)).isNull();
    assertThat(Prover.reasons(stage.view(0), stage.hub(0).now(), 30_000).unoffered()).isEmpty();
  }

  @Test
  void aUnitThatTheAbandonedBranchEnrolledKeepsItsRecordsAndARevocationStands() {
    long shared = authority.roster().size();
    authority.enrolUnit();
    authority.change(new Revoke(Entry.empty(unit.id)));
    stage.add(stage.unit(3), 7);
    stage.settle();

    authority.forkAt(shared);
    authority.resolve(authority.roster());
    stage.settle();

    Roster roster = stage.view(0).roster();
    assertThat(stage.total(0)).isEqualTo(7);
    assertThat(roster.unit(unit.id).revoked()).isTrue();
    assertThat(roster.lastForcedEpoch()).isZero();
  }

  @Test
  void aChangeThatWasForcedBeforeDoesNotSpeakForWhatAForkUndoes() {
    saveAtTwoAddedHubsAndFork();
    authority.changeHubs(new ChangeHubs(List.of(), List.of(), 1, 0, true));

    assertThat(new ForkResolution(authority.roster(), authority.tips()).losesRecords()).isTrue();
    authority.resolve(authority.roster());
    assertThat(new ForkResolution(authority.roster(), authority.tips()).losesRecords()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aHubThatGetsTheIdOfAnAbandonedOneCounts(boolean firstWasLost) {
    long shared = authority.roster().size();
    authority.addHubs(1, stage.hub(0));
    stage.settle();
    if (firstWasLost) {
      stage.wipe(4);
    }
    stage.hub(4).restart();
    stage.settle();
    authority.forkAt(shared);
    authority.resolveBlindly(authority.roster());
    authority.declareLoss();
    stage.settle();
    world.switchOff(stage.hub(4));

    authority.addHubs(1, stage.hub(0));
    stage.settle();

    assertThat(stage.hub(5).id).isEqualTo(4);
    assertThat(stage.view(0).standing().notices()).isEmpty();
    assertThat(stage.view(5).standing().lost()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void aForcedChangeEndsTheWaitOfHubsThatAreLost(int lost) {
    stage.add(unit, 7);
    stage.settle();
    loseDisks(lost);
    stage.throughout(() -> stage.view(0).standing().lost() && !stage.isComplete(3));

    authority.declareLoss();
    stage.add(unit, 2);
    stage.settle();

    assertThat(stage.total(0)).isEqualTo(9);
  }

  @Test
  void aChangeThatWasForcedBeforeDoesNotSpeakForDisksThatAreLostLater() {
    authority.declareLoss();
    stage.add(unit, 7);
    stage.settle();

    loseDisks(2);

    stage.throughout(() -> stage.view(0).standing().lost() && !stage.isComplete(3));
  }

  @Test
  void aHubThatRestartsInASecondForkDoesNotGoBackToTheAbandonedBranch() {
    long shared = authority.roster().size();
    IntStream.range(0, 8).forEach(_ -> authority.edit());
    stage.settle();
    authority.forkAt(shared);
    authority.resolve(authority.roster());
    authority.enrolUnit();
    stage.add(stage.unit(3), 7);
    authority.edit();
    stage.settle();
    authority.forkAt(authority.roster().size() - 1);
    authority.submit(authority.roster(), stage.hub(0));
    stage.until(() -> stage.view(0).holdings().rosterForked());

    stage.hub(0).restart();
    stage.run(1_000);

    assertThat(stage.isComplete(0)).isFalse();
    assertThat(stage.total(0)).isEqualTo(7);
  }

  @Test
  void aRetiredHubDoesNotAskForWhatAForcedChangeExpects() {
    authority.changeHubs(new ChangeHubs(List.of(), List.of(3), 1, 0, false));
    stage.settle();
    stage.run(20_000);
    unit.move(List.of(0));
    stage.add(unit, 7);
    stage.awaitSaved(unit);

    authority.declareLoss(stage.hub(0));
    authority.submit(authority.roster(), stage.hub(3));
    stage.until(() -> stage.view(3).roster().equals(authority.roster()));

    assertThat(stage.held(3, unit)).isZero();
    assertThat(Reasons.faultsOf(stage.view(3))).isEmpty();
  }

  /** More than the budget allows. */
  private void loseDisks(int count) {
    for (SimHub hub : world.hubs.subList(0, count)) {
      world.harm(hub);
      hub.replaceDisk(new SimHub.Copy(new MemoryDisk(hub.id), false), false);
    }
    world.hubs.forEach(SimHub::start);
    stage.run(2 * ScriptedCluster.MAX_AGE_MILLIS);
  }

  private void replaceAll() {
    List<Integer> all = authority.roster().quorum().hubs();
    authority.changeHubs(new ChangeHubs(authority.newHubs(4), all, 1, 0, false));
  }

  private boolean allSettledIn(int epoch) {
    return world.serving().stream().allMatch(hub -> hub.view().standing().settledEpoch() == epoch);
  }

  private void saveAtTwoAddedHubsAndFork() {
    long shared = authority.roster().size();
    authority.addHubs(2, stage.hub(0));
    stage.settle();
    stage.isolate(unit, 4, 5);
    stage.add(unit, 7);
    stage.awaitSaved(unit);
    unit.cutPower();
    authority.forkAt(shared);
  }
}
