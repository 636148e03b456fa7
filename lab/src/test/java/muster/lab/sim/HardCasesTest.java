package muster.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import muster.proof.log.FieldRecord;
import muster.proof.log.Op;
import muster.proof.merge.Keys;
import muster.proof.merge.Page;
import muster.proof.merge.Query;
import muster.proof.merge.Result;
import muster.protocol.view.Holdings;
import muster.testkit.MemoryDisk;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Cases that have hurt users of similar systems, with real units and hubs together. */
class HardCasesTest {
  private static final long YEARS_AHEAD_MILLIS = Duration.ofDays(8 * 365).toMillis();

  private final ScriptedCluster stage = new ScriptedCluster(4, 1, 0);
  private final SimUnit unit = stage.unit(0);

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aUnitRestoredToRecord100After150WereSavedLosesAndDoublesNothing(boolean reachesAHubFirst) {
    List<FieldRecord> ones =
        IntStream.range(0, 150).mapToObj(i -> stage.record(unit, Op.ADD, "1", "r" + i, 0)).toList();
    unit.append(ones.subList(0, 100));
    stage.awaitSaved(unit);
    MemoryDisk backup = unit.disk().afterPowerCut();
    unit.append(ones.subList(100, 150));
    stage.awaitSaved(unit);

    unit.restore(backup);
    unit.start();
    if (reachesAHubFirst) {
      stage.until(() -> unit.progress().saved() == 150);
    }
    FieldRecord retry = stage.record(unit, Op.ADD, "1", "r149", 0);
    unit.append(List.of(retry, stage.record(unit, Op.ADD, "1000", "new", 0)));
    stage.settle();

    assertThat(stage.total(3)).isEqualTo(1150);
    assertThat(stage.view(3).holdings().branches(unit.id)).hasSize(reachesAHubFirst ? 1 : 2);
  }

  @Test
  void aUnitThatLosesPowerAtEachStepOfAnAppendResumesAndNeverForks() {
    long queued = 0;
    for (int call = 0; call < 6; call++) {
      for (int millis : new int[] {0, 10, 40, 100, 200}) {
        unit.losePowerAtCall(call);
        stage.add(unit, 1);
        stage.run(millis);
        unit.cutPower();
        unit.start();
        queued = unit.progress().queued();
      }
    }
    stage.settle();

    assertThat(queued).isBetween(1L, 29L);
    assertThat(stage.total(3)).isEqualTo(queued);
    assertThat(stage.view(3).holdings().branches(unit.id)).hasSize(1);
  }

  @Test
  void aHubThatLosesPowerBetweenReceivingAndSyncingHasPromisedNothing() {
    SimHub slow = stage.hub(1);
    stage.isolate(unit, 0, 1);
    stage.run(2_000);
    slow.setSyncMicros(60_000_000);
    stage.add(unit, 7);
    stage.until(() -> slow.hasWritten(unit.id));

    stage.throughout(() -> stage.held(1, unit) == 0 && unit.unsaved() == 1);
    assertThat(stage.view(0).witnesses().get(1).newest().sizeAt(1)).isZero();
    slow.cutPower();
    slow.setSyncMicros(2_000);
    slow.start();
    assertThat(stage.held(1, unit)).isZero();

    stage.awaitSaved(unit);
    assertThat(stage.total(1)).isEqualTo(7);
    assertThat(stage.view(1).standing().notices()).isEmpty();
  }

  @Test
  void recordsThatAreSyncedButNotIndexedAreNeverLeftOutOfAnAnswer() {
    stage.add(unit, 7);
    stage.until(() -> stage.total(0) == 7);
    stage.add(unit, 3);
    stage.until(() -> stage.held(0, unit) == 2);
    Holdings held = stage.view(0).holdings();
    Query query = new Query.Values(Keys.one("kind", "key"), Page.FIRST);

    stage
        .hub(0)
        .guard(live ->
            assertThat(live.index().answer(query, held.frontier(), held.roster())).isNull());
    assertThat(stage.total(0)).isEqualTo(10);
  }

  @Test
  void aUnitDated2035ThatCorrectsItsClockReopensTheRoad() {
    unit.setClockOff(YEARS_AHEAD_MILLIS);
    unit.append(List.of(stage.record(unit, Op.SET, "\"closed\"", "", 0)));
    stage.awaitSaved(unit);
    unit.setClockOff(0);
    unit.append(List.of(stage.record(unit, Op.SET, "\"open\"", "", 0)));
    stage.settle();

    Result.Latest road = (Result.Latest) stage.values(3).getFirst();
    assertThat(road.winner().content().valueText()).isEqualTo("\"open\"");
    assertThat(road.contested()).isFalse();
  }

  @Test
  void noClockMakesAProofLookFresh() {
    stage.world.machines().forEach(machine -> machine.setClockOff(YEARS_AHEAD_MILLIS));
    stage.hub(0).setClockOff(0);
    stage.run(2 * ScriptedCluster.MAX_AGE_MILLIS);
    assertThat(stage.isComplete(0)).isTrue();

    stage.isolate(unit, 0);
    stage.hub(0).setClockOff(-ScriptedCluster.MAX_AGE_MILLIS);
    stage.run(ScriptedCluster.MAX_AGE_MILLIS);

    stage.throughout(() -> !stage.isComplete(0));
  }

  @Test
  void aHubWithAFullDiskRestartsGoesOnReadingAndResumesWhenThereIsSpace() {
    SimHub full = stage.hub(0);
    stage.add(unit, 7);
    stage.settle();
    full.disk().setFull(true);
    stage.until(() -> !stage.view(0).writable());
    stage.until(() -> stage.view(1).sync().peers().stream().anyMatch(peer -> !peer.writable()));
    unit.append(List.of(stage.record(unit, Op.ADD, "3", "", 100_000)));
    stage.awaitSaved(unit);

    for (int restart = 0; restart < 3; restart++) {
      full.cutPower();
      full.start();
      stage.run(ScriptedCluster.MAX_AGE_MILLIS);
      assertThat(full.running()).isTrue();
      assertThat(stage.total(0)).isEqualTo(7);
      assertThat(stage.isComplete(0)).isFalse();
    }
    full.disk().setFull(false);

    stage.until(() -> stage.isComplete(0));
    assertThat(stage.total(0)).isEqualTo(10);
    assertThat(stage.view(0).standing().notices()).isEmpty();
  }

  @Test
  void aHubOnASlowLinkThatDropsEveryTwentySecondsStillCatchesUp() {
    SimHub behind = stage.hub(3);
    behind.cutPower();
    unit.append(
        IntStream.range(0, 600).mapToObj(_ -> stage.record(unit, Op.ADD, "1", "", 2_000)).toList());
    stage.awaitSaved(unit);
    stage.world.network.throttle(behind, 16_000);
    stage.world.scheduler.every(20_000, () -> stage.world.network.resetAll(behind));
    long startMillis = stage.world.scheduler.millis();
    behind.start();

    stage.until(() -> stage.held(3, unit) == 600);

    assertThat(stage.world.scheduler.millis() - startMillis)
        .as("so it dropped")
        .isGreaterThan(60_000);
    stage.until(() -> stage.isComplete(3));
    assertThat(stage.total(3)).isEqualTo(600);
  }
}
