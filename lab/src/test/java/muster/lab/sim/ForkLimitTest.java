package muster.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import muster.proof.crypto.SignatureMemo;
import muster.proof.log.Entry;
import muster.proof.log.FieldRecord;
import muster.proof.log.Run;
import muster.proof.roster.RosterChange;
import muster.proof.tree.Peaks;
import muster.protocol.node.Event;
import muster.protocol.prove.Prover;
import muster.protocol.wire.Message;
import muster.protocol.wire.PeerMessage.Bundle;
import muster.protocol.wire.UnitMessage.Append;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** How far a log can fork, what that does to proofs, and what a revocation leaves of it. */
class ForkLimitTest {
  private static final int HUBS = 5;
  private static final int LIMIT = 8;
  private static final int MANY = 120;

  private final ScriptedCluster stage = SignatureMemo.during(() -> new ScriptedCluster(HUBS, 1, 1));
  private final StolenUnit thief = new StolenUnit(stage.world, stage.unit(1));

  @Test
  void branchesThatWaitBeyondAGapCountLikeAnyOthers() {
    int usualBytes = usualProofBytes();
    List<Run> comb = thief.comb(MANY);
    List<FieldRecord> trunk = comb.getFirst().records();
    Run first = thief.run(Peaks.EMPTY, trunk.subList(0, 1));
    List<Message> sent = new ArrayList<>();
    sent.add(new Append(thief.run(StolenUnit.after(first), trunk.subList(1, trunk.size())), true));
    comb.stream().skip(1).forEach(run -> sent.add(new Append(run, true)));
    sent.add(new Append(first, true));

    thief.send(stage.hub(0), sent);
    stage.run(3_000);
    stage.settle();

    assertThat(listed(3)).hasSize(LIMIT);
    assertThat(proofBytes(3)).isLessThan(2 * usualBytes);
  }

  @Test
  void hubsThatAreEachToldOtherBranchesEndAlikeAndThenTakeNoMore() {
    for (SimHub hub : stage.world.hubs) {
      thief.append(hub, thief.comb(2 * LIMIT));
    }
    stage.settle();
    List<Entry> settled = listed(0);
    assertThat(settled).hasSize(HUBS * LIMIT);

    for (SimHub hub : stage.world.hubs) {
      thief.append(hub, List.of(thief.run(peaksOf(settled.getFirst()), 1)));
    }
    stage.run(1_000);
    stage.settle();

    assertThat(listed(0)).isEqualTo(settled);
  }

  @Test
  void everySavedRecordOfClonesSurvivesAndOneTooManyIsToldWhatToDo() {
    List<SimUnit> clones = clonesThatEachWrote(LIMIT + 1);

    assertThat(clones.subList(0, LIMIT)).allMatch(clone -> clone.unsaved() == 0);
    assertThat(clones.getLast().unsaved()).isEqualTo(1);
    assertThat(clones.getLast().trouble()).contains("muster export");
    stage.settle();
    assertThat(stage.total(4)).isEqualTo(LIMIT);
    stage.add(clones.getFirst(), 1);
    stage.awaitSaved(clones.getFirst());
  }

  @Test
  void aProofGrowsOnlyInProportionToBranchesThatWereStoredBeforeTheLimit() {
    int usualBytes = usualProofBytes();

    storeEverywhere(thief.comb(MANY));

    assertThat(listed(3)).hasSize(MANY);
    assertThat(proofBytes(3)).isLessThan(usualBytes + 130 * MANY);
  }

  @Test
  void revokingEndsTheHarmAndTheCutOffCanStillMoveToAnyBranch() {
    int usualBytes = usualProofBytes();
    List<Run> comb = thief.comb(MANY);
    storeEverywhere(comb);
    var before = stage.view(3).holdings().frontier();

    stage.world.authority.change(new RosterChange.Revoke(Entry.empty(thief.id)));
    stage.settle();

    assertThat(listed(3)).hasSize(LIMIT);
    assertThat(proofBytes(3)).isLessThan(2 * usualBytes);
    assertThat(Prover.proveAt(stage.view(3), before, stage.hub(3).now()).proof().frontier())
        .isEqualTo(before);

    Entry shortest = comb.get(1).head().entry();
    assertThat(listed(3)).doesNotContain(shortest);
    stage.world.authority.change(new RosterChange.Revoke(shortest));
    stage.settle();
    assertThat(listed(3)).hasSize(LIMIT).contains(shortest);
  }

  @Test
  void hubsThatStoredDifferentBranchesEndAlikeOnceTheUnitIsRevoked() {
    for (SimHub hub : stage.world.hubs) {
      store(hub, thief.comb(30 + hub.id));
    }
    stage.run(5_000);

    stage.world.authority.change(new RosterChange.Revoke(Entry.empty(thief.id)));
    stage.settle();

    assertThat(listed(0)).hasSize(LIMIT);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLyingHubWithTheUnitsKeyAddsOnlyAFewBranchesAtEachHub(boolean pushed) {
    SimHub liar = stage.hub(HUBS - 1);
    assertThat(stage.world.mayBeDishonest(liar)).isTrue();
    List<Run> comb = thief.comb(MANY);
    if (pushed) {
      Bundle bundle = new Bundle(liar.id, 7, comb, List.of(), List.of());
      IntStream.range(0, liar.id)
          .forEach(hub -> stage.hub(hub).handle(new Event.FromPeer(liar.id, bundle)));
    } else {
      store(liar, comb);
    }

    stage.run(30_000);
    stage.world.destroy(liar);
    stage.settle();

    assertThat(listed(0).size()).isBetween(LIMIT, 2 * LIMIT * HUBS);
  }

  @ParameterizedTest
  @ValueSource(ints = {2 * LIMIT, 5 * LIMIT})
  void readsAreCompleteAfterALiarHasGivenEachHubOtherBranches(int branchesAtEach) {
    LiarsBranches attack = new LiarsBranches(branchesAtEach);

    attack.stage.run(branchesAtEach == 2 * LIMIT ? 30_000 : 90_000);

    assertThat(attack.stage.isComplete(0)).isTrue();
    assertThat(attack.held(0)).isEqualTo(2 * branchesAtEach);
  }

  @Test
  void aLiarThatGoesOnAddsBranchesEverMoreSlowly() {
    LiarsBranches attack = new LiarsBranches(2 * LIMIT);

    attack.goOnFor(120_000);

    // Quotas are renewed after 5, 10, 20, 40 and 80 s, for the liar and for the honest peer.
    assertThat(attack.held(0)).isBetween(4 * LIMIT, (3 + 2 * 5) * LIMIT);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRestoreAtOneHubEndsHoweverManyBranchesItExpects(boolean revoked) {
    SimAuthority authority = stage.world.authority;
    List<Run> backup = thief.comb(MANY);
    if (revoked) {
      authority.change(new RosterChange.Revoke(Entry.empty(thief.id)));
    }
    authority.change(
        new RosterChange.Expect(backup.stream().map(run -> run.head().entry()).toList(), false));
    authority.changeHubs(new RosterChange.ChangeHubs(List.of(), List.of(), 1, 1, true));
    stage.until(() -> !stage.view(3).awaited().isEmpty());

    store(stage.hub(0), backup);
    stage.settle();

    assertThat(listed(3)).hasSize(revoked ? LIMIT : MANY);
  }

  private List<SimUnit> clonesThatEachWrote(int count) {
    List<SimUnit> clones = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      clones.add(stage.unit(2).cloned(List.of(i % HUBS)));
    }
    for (SimUnit clone : clones) {
      clone.start();
      stage.add(clone, 1);
      stage.run(3_000);
    }
    return clones;
  }

  private int usualProofBytes() {
    stage.add(stage.unit(0), 1);
    stage.add(stage.unit(2), 1);
    stage.awaitSaved(stage.unit(0));
    stage.awaitSaved(stage.unit(2));
    return proofBytes(3);
  }

  private int proofBytes(int hub) {
    stage.run(ScriptedCluster.MAX_AGE_MILLIS);
    return stage.proofBytes(hub);
  }

  private void storeEverywhere(List<Run> runs) {
    stage.world.hubs.forEach(hub -> store(hub, runs));
    stage.settle();
  }

  /** What is brought by hand is not limited, so it gives a disk like one from before the limit. */
  private void store(SimHub hub, List<Run> runs) {
    runs.forEach(run -> hub.handle(new Event.Ingest(stage.world.nextNumber(), run)));
  }

  private List<Entry> listed(int hub) {
    return stage.view(hub).holdings().frontier().entriesOf(thief.id);
  }

  private Peaks peaksOf(Entry entry) {
    return Peaks.EMPTY.appendAll(FieldRecord.leafHashes(stage.world.truth.records(entry)));
  }
}
