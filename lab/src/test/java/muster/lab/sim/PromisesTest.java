package muster.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import muster.lab.lie.Lies;
import muster.lab.scenario.LieMode;
import muster.proof.log.Op;
import muster.proof.merge.Keys;
import muster.proof.merge.Page;
import muster.proof.merge.Query;
import muster.proof.merge.Report;
import muster.protocol.prove.Claim;
import muster.protocol.prove.Prover;
import muster.protocol.prove.Reasons;
import muster.protocol.wire.HubMessage;
import muster.protocol.wire.Wire;
import org.junit.jupiter.api.Test;

/** The five promises of spec/guarantees.md, in order. */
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
  void noHubIsCompleteWithoutASavedRecordEvenWhenALiarHidesIt() {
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
}
