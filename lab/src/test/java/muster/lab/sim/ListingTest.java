package muster.lab.sim;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import muster.lab.lie.Lies;
import muster.lab.scenario.LieMode;
import muster.proof.log.UnitId;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A hub that holds records which it cannot pass on is still a witness. */
class ListingTest {
  /** R is 4, and W is 5. */
  private final ScriptedCluster stage = new ScriptedCluster(7, 2, 1);

  private final SimUnit unit = stage.unit(0);

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void exactlyRHubsGoOnProvingThoughSomeCannotPassOnWhatTheyAccepted(int holders) {
    IntStream.range(4, 7).forEach(hub -> stage.hub(hub).cutPower());
    strandAt(holders);

    stage.throughout(() -> IntStream.range(0, 4).allMatch(stage::isComplete));
    assertThat(stage.total(0)).isEqualTo(3);
    assertThat(stage.total(3)).isZero();
    assertThat(stage.view(0).sync().peers().get(2).lagRecords()).isEqualTo(2);
  }

  @Test
  void theyArePushedAgainUntilTheyArriveThoughTheUnitIsGone() {
    strandAt(1);
    stage.throughout(() -> listed(0) == 0);

    stage.hub(0).liar.tell(Lies.NONE);

    stage.until(() -> IntStream.range(0, 7).allMatch(hub -> listed(hub) == 2));
  }

  @Test
  void exactlyWHubsSaveWhatEachOfThemGotFromTheUnit() {
    stage.hub(5).cutPower();
    stage.hub(6).cutPower();
    strandAt(5);

    IntStream.range(0, 5).forEach(hub -> stage.hub(hub).liar.tell(Lies.NONE));
    unit.start();

    stage.awaitSaved(unit);
  }

  @Test
  void aHubThatRecoversListsWhatItHolds() {
    stage.add(unit, 1);
    stage.settle();
    stage.isolate(unit, 0);
    stage.wipe(0);
    stage.add(unit, 1);
    stage.awaitAccepted(unit, 2);
    stage.hub(0).liar.tell(new Lies(Set.of(LieMode.WITHHOLD), Set.of()));
    stage.world.network.heal();

    stage.until(() -> !stage.view(0).standing().lost() && listed(0) == 2);
  }

  @Test
  void aCutOffHubAnswersWithWhatItDoesNotList() {
    stage.isolate(unit, 0);
    stage.run(3 * ScriptedCluster.MAX_AGE_MILLIS);
    stage.add(unit, 1, 2);
    stage.awaitAccepted(unit, 2);

    stage.throughout(() -> listed(0) == 0 && stage.total(0) == 3);
  }

  @Test
  void aUnitGathersReceiptsFromHubsThatReachNoOther() {
    ScriptedCluster apart = new ScriptedCluster(3, 1, 0);
    SimUnit roamer = apart.unit(0);
    for (int hub = 0; hub < 3; hub++) {
      apart.world.network.separate(apart.hub(hub), apart.hub((hub + 1) % 3));
    }
    apart.run(3 * ScriptedCluster.MAX_AGE_MILLIS);
    roamer.move(List.of(0, 1));

    apart.add(roamer, 1);

    apart.awaitSaved(roamer);
    assertThat(apart.held(2, roamer)).isZero();
  }

  @Test
  void soDoesOneThatIsCarriedAmongThemAndNeverHearsTwoAtOnce() {
    ScriptedCluster apart = new ScriptedCluster(3, 1, 0);
    SimUnit roamer = apart.unit(0);
    for (int hub = 0; hub < 3; hub++) {
      apart.world.network.separate(apart.hub(hub), apart.hub((hub + 1) % 3));
    }
    apart.run(3 * ScriptedCluster.MAX_AGE_MILLIS);
    apart.add(roamer, 1);

    for (int hub = 0; hub < 3; hub++) {
      apart.world.network.isolate(List.of(roamer), apart.world.machines());
      apart.run(30_000);
      apart.isolate(roamer, hub);
      apart.run(30_000);
    }

    assertThat(roamer.unsaved()).isZero();
  }

  @Test
  void whereOneReceiptSavesAHubWaitsForNoPeer() {
    ScriptedCluster lone = new ScriptedCluster(3, 0, 0);
    lone.isolate(lone.unit(0), 0);

    lone.add(lone.unit(0), 1);

    lone.awaitSaved(lone.unit(0));
  }

  /** Has so many withholding hubs accept two records from the unit, and turns the unit off. */
  private void strandAt(int holders) {
    for (int hub = 0; hub < holders; hub++) {
      stage.hub(hub).liar.tell(new Lies(Set.of(LieMode.WITHHOLD), Set.of()));
    }
    unit.move(List.of(0));
    stage.add(unit, 1, 2);
    for (int hub = 0; hub < holders; hub++) {
      int holder = hub;
      unit.move(List.of(holder));
      stage.until(() -> stage.held(holder, unit) == 2);
      stage.run(1_000);
    }
    unit.cutPower();
  }

  private long listed(int hub) {
    return requireNonNull(stage.view(hub).witnesses().get(hub).newest())
        .sizeAt(UnitId.ordinal(unit.id));
  }
}
