package muster.lab.sim;

import static java.util.function.Predicate.not;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import muster.lab.lie.Lies;
import muster.lab.scenario.LieMode;
import muster.proof.codec.Bytes;
import muster.proof.file.Answers;
import muster.proof.log.Frontier;
import muster.proof.log.Op;
import muster.proof.log.UnitId;
import muster.proof.merge.Answer;
import muster.proof.merge.Keys;
import muster.proof.merge.Page;
import muster.proof.merge.Query;
import muster.proof.merge.Report;
import muster.protocol.node.Event;
import muster.protocol.node.Wanted;
import muster.protocol.prove.Claim;
import muster.protocol.prove.Prover;
import muster.protocol.prove.Reasons;
import muster.protocol.view.Holdings;
import muster.protocol.wire.ConfirmMessage;
import muster.protocol.wire.HubMessage;
import muster.protocol.wire.PeerMessage;
import muster.protocol.wire.Wire;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The five promises of spec/guarantees.md, in order, and then other sentences of that page. */
class PromisesTest {
  @Test
  void aSavedRecordSurvivesTheLossOfItsUnitAndOfTwelveHubsThatHeldIt() {
    ScriptedCluster stage = new ScriptedCluster(20, 12, 1);
    SimUnit unit = stage.unit(0);
    stage.isolate(unit, IntStream.range(0, 14).toArray());
    stage.add(unit, 7);
    stage.until(() -> unit.progress().accepted() == 1 && unit.progress().copies() == 14);
    assertThat(unit.unsaved()).isOne();

    stage.isolate(unit, IntStream.range(0, 15).toArray());
    stage.awaitSaved(unit);
    assertThat(stage.held(15, unit)).isZero();
    unit.cutPower();
    IntStream.range(0, 12).forEach(id -> stage.world.destroy(stage.hub(id)));
    stage.world.network.heal();
    stage.run(ScriptedCluster.MAX_AGE_MILLIS);

    for (int hub : IntStream.range(12, 20).toArray()) {
      stage.until(() -> stage.isComplete(hub));
      assertThat(stage.total(hub)).isEqualTo(7);
    }
  }

  @Test
  void aCompleteFrontierIncludesEverySavedRecordEvenWhenALiarHidesOne() {
    ScriptedCluster stage = new ScriptedCluster(6, 1, 1);
    SimUnit unit = stage.unit(0);
    SimHub liar = stage.hub(3);
    assertThat(stage.world.mayBeDishonest(liar)).isTrue();
    liar.liar.tell(new Lies(Set.of(LieMode.STALE, LieMode.WITHHOLD), Set.of()));
    List<Machine> savers = List.of(unit, stage.hub(0), stage.hub(1), stage.hub(2));
    List<Machine> others = List.of(stage.hub(4), stage.hub(5));
    stage.world.network.cutAll(savers, others);
    stage.world.network.cutAll(others, savers);

    stage.add(unit, 7);
    stage.awaitSaved(unit);
    stage.run(ScriptedCluster.MAX_AGE_MILLIS);

    stage.throughout(() -> !stage.isComplete(5) && stage.held(5, unit) == 0);
    stage.world.network.heal();
    stage.until(() -> stage.isComplete(5));
    assertThat(stage.total(5)).isEqualTo(7);
  }

  @Test
  void hubsThatGotTheSameRecordsInOppositeOrdersGiveOneRootAndOneAnswer() {
    ScriptedCluster stage = new ScriptedCluster(4, 1, 0);
    SimUnit unit = stage.unit(0);
    SimUnit clone = unit.cloned(List.of(3));
    stage.world.units.add(clone);
    clone.start();
    stage.isolate(unit, 0, 1);
    unit.append(
        List.of(
            stage.record(unit, Op.ADD, "5", "retried", 0),
            stage.record(unit, Op.SET, "\"open\"", "", 0)));
    clone.append(
        List.of(
            stage.record(clone, Op.ADD, "6", "retried", 0),
            stage.record(clone, Op.SET, "\"closed\"", "", 0)));
    stage.awaitSaved(unit);
    stage.awaitSaved(clone);
    assertThat(stage.values(0)).isNotEqualTo(stage.values(3));

    stage.settle();

    assertThat(stage.view(0).holdings().frontier().root())
        .isEqualTo(stage.view(3).holdings().frontier().root());
    assertThat(stage.view(0).holdings().branches(unit.id)).hasSize(2);
    Query history = new Query.History(Keys.one("kind", "key"), Page.FIRST);
    assertThat(stage.results(0, history)).hasSize(4).isEqualTo(stage.results(3, history));
    assertThat(stage.values(0)).hasSize(2).isEqualTo(stage.values(3));
  }

  @Test
  void aUnitsRecordsAppearInItsOrderThoughTheLaterOnesArriveFirst() {
    ScriptedCluster stage = new ScriptedCluster(4, 1, 0);
    SimUnit unit = stage.unit(0);
    stage.isolate(unit, 0, 1);
    stage.add(unit, 1, 2, 3);
    stage.awaitSaved(unit);
    // The hub is kept from asking the unit to fill the gap.
    stage.isolate(unit, 3);
    stage.world.network.tamper((from, frame) ->
        Wire.decode(frame) instanceof HubMessage.Fill ? List.of() : List.of(frame));
    stage.add(unit, 4, 5);
    stage.awaitAccepted(unit, 5);
    Query all = new Query.Unit(unit.id, 0, Page.FIRST);
    assertThat(stage.results(3, all)).isEmpty();

    unit.cutPower();
    stage.world.network.heal();
    stage.until(() -> stage.held(3, unit) == 5);

    assertThat(stage.results(3, all))
        .extracting(result -> ((Report) result).content().valueText())
        .containsExactly("1", "2", "3", "4", "5");
  }

  @Test
  void aHubThatIsCutOffAcceptsWritesAndLabelsItsReadsProvisional() {
    ScriptedCluster stage = new ScriptedCluster(5, 1, 0);
    SimUnit unit = stage.unit(0);
    stage.isolate(unit, 0);
    stage.add(unit, 7);
    stage.awaitAccepted(unit, 1);
    stage.run(ScriptedCluster.MAX_AGE_MILLIS);

    stage.throughout(() -> !stage.isComplete(0) && unit.unsaved() == 1);
    Claim claim = Prover.prove(stage.view(0), stage.hub(0).now(), ScriptedCluster.MAX_AGE_MILLIS);
    Reasons reasons = claim.reasons();
    assertThat(claim.asOf()).isNull();
    assertThat(reasons.unheardHubs()).containsExactly(1, 2, 3, 4);
    assertThat(stage.total(0)).isEqualTo(7);

    stage.settle();
    assertThat(stage.total(4)).isEqualTo(7);
  }

  /** The faults know no budget. The checker of promises judges each read, and each save. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void killingPausingCuttingOffOrRestartingCostsTimeNeverARightAnswer(long seed) {
    ScriptedCluster stage = new ScriptedCluster(5, 2, 0, seed);
    SimWorld world = stage.world;
    int completeReads = 0;
    int rounds = 60;
    for (int round = 0; round < rounds; round++) {
      SimUnit writer = world.anyUnit();
      writer.resume();
      writer.start();
      stage.add(writer, 1);
      stage.run(100);
      SimHub hub = world.anyHub();
      switch (world.random.nextInt(7)) {
        case 0 -> hub.cutPower();
        case 1 -> hub.pause();
        case 2 -> hub.restart();
        case 3 -> world.anyUnit().cutPower();
        case 4 -> stage.isolate(writer, hub.id, (hub.id + 1) % 5, (hub.id + 2) % 5);
        default -> mend(world);
      }
      for (int read = 0; read < 5; read++) {
        stage.run(world.random.nextInt(1_000));
        completeReads += stage.isComplete(read) ? 1 : 0;
      }
    }
    mend(world);
    stage.settle();

    assertThat(completeReads).isStrictlyBetween(0, 5 * rounds);
    assertThat(IntStream.range(0, 5).mapToLong(stage::total)).containsOnly((long) rounds);
  }

  @Test
  void aHubHoldsEveryRecordOfItsFrontierOnItsOwnDisk() {
    ScriptedCluster stage = new ScriptedCluster(4, 1, 0);
    SimHub slow = stage.hub(0);
    slow.setSyncMicros(900_000);
    for (int step = 0; step < 100; step++) {
      stage.add(stage.unit(step % 3), 1);
      stage.run(50);
      Claim claim = Prover.prove(stage.view(0), slow.now(), ScriptedCluster.MAX_AGE_MILLIS);

      assertThat(claim.proof().frontier().entries())
          .filteredOn(entry -> entry.unit() != UnitId.ROSTER && entry.size() > 0)
          .allMatch(slow::hasEverSynced);
    }
    assertThat(stage.total(0)).isPositive();
  }

  @Test
  void completeNeverWaitsForAConfirmation() {
    ScriptedCluster stage = new ScriptedCluster(5, 1, 1);
    stage.world.network.tamper(
        (_, frame) -> Wire.decode(frame) instanceof ConfirmMessage ? List.of() : List.of(frame));
    stage.add(stage.unit(0), 7);
    stage.settle();
    Holdings held = stage.view(0).holdings();
    Query query = new Query.Values(Keys.all("kind"), Page.FIRST);
    Answer answer =
        Objects.requireNonNull(stage.hub(0).answer(query, held.frontier(), held.roster()));
    var answers = new Answers(List.of(Bytes.of(query.encode())), List.of(answer.hash()));

    stage
        .hub(0)
        .handle(
            new Event.ConfirmationsWanted(
                1, new Wanted(held.roster(), held.frontier(), answers, 1, 60_000)));

    stage.throughout(() -> stage.isComplete(0));
    assertThat(stage.hub(0).gathered(1)).isNull();
  }

  @Test
  void aLostHubCountsAgainOnlyOnceItHoldsEverythingThatTheOthersList() {
    ScriptedCluster stage = new ScriptedCluster(4, 1, 0);
    SimUnit unit = stage.unit(0);
    stage.add(unit, 7);
    stage.settle();
    unit.cutPower();
    stage.world.network.tamper((_, frame) ->
        (Wire.decode(frame) instanceof PeerMessage.Routed routed
                    ? routed.message()
                    : Wire.decode(frame))
                instanceof PeerMessage.Pulled
            ? List.of()
            : List.of(frame));
    stage.wipe(3);
    stage.run(ScriptedCluster.MAX_AGE_MILLIS);

    stage.throughout(() -> stage.view(3).standing().lost() && stage.held(3, unit) == 0);

    stage.world.network.tamper((_, frame) -> List.of(frame));
    stage.until(() -> !stage.view(3).standing().lost());
    assertThat(stage.total(3)).isEqualTo(7);
  }

  @Test
  void hubsKeepEveryBranchAsItsOwnEntrySoHidingOneChangesTheRoot() {
    ScriptedCluster stage = new ScriptedCluster(4, 1, 0);
    SimUnit unit = stage.unit(0);
    List<SimUnit> copies = List.of(unit, unit.cloned(List.of(1)), unit.cloned(List.of(2)));
    stage.world.units.addAll(copies.subList(1, 3));
    for (int i = 0; i < copies.size(); i++) {
      copies.get(i).start();
      stage.isolate(copies.get(i), i);
    }
    for (int i = 0; i < copies.size(); i++) {
      stage.add(copies.get(i), 1 << i);
      stage.awaitAccepted(copies.get(i), 1);
    }

    stage.settle();

    for (int hub = 0; hub < 4; hub++) {
      Frontier whole = stage.view(hub).holdings().frontier();
      assertThat(stage.total(hub)).isEqualTo(7);
      assertThat(Frontier.of(whole.entries()).root()).isEqualTo(whole.root());
      assertThat(whole.entriesOf(unit.id))
          .hasSize(3)
          .allSatisfy(hidden ->
              assertThat(
                      Frontier.of(whole.entries().stream().filter(not(hidden::equals)).toList())
                          .root())
                  .isNotEqualTo(whole.root()));
    }
  }

  private static void mend(SimWorld world) {
    world.network.heal();
    world.machines().forEach(Machine::resume);
    world.hubs.forEach(SimHub::start);
  }
}
