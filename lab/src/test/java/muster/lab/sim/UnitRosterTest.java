package muster.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import muster.proof.roster.RosterChange.RevokeTokens;
import muster.testkit.MemoryDisk;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** How a unit comes to the roster that its hubs have. */
class UnitRosterTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 4})
  void aUnitLeavesAnAbandonedBranchThatNoHubHolds(int records) {
    ScriptedCluster stage = new ScriptedCluster(4, 1, 0);
    SimAuthority authority = stage.world.authority;
    SimUnit unit = stage.unit(0);
    long shared = authority.roster().size();
    stage.isolate(unit, 0);
    for (int i = 0; i < records; i++) {
      authority.editAt(stage.hub(0));
    }
    stage.until(() -> unit.roster().equals(authority.roster()));
    stage.hub(0).replaceDisk(new SimHub.Copy(new MemoryDisk(0), false), false);

    authority.forkAt(shared);
    authority.resolveBlindly(authority.roster());
    authority.submit(authority.roster(), stage.hub(1));
    stage.world.network.heal();
    unit.move(List.of(1));
    stage.add(unit, 1);

    stage.awaitSaved(unit);
    assertThat(unit.roster()).isEqualTo(authority.roster());
  }

  @Test
  void quietUnitsGetALargeChangeInTurnAndOneThatWritesGetsItAtOnce() {
    ScriptedCluster stage = new ScriptedCluster(4, 1, 0);
    SimAuthority authority = stage.world.authority;
    List<SimUnit> units = List.of(stage.unit(0), stage.unit(1), stage.unit(2));
    for (SimUnit unit : units) {
      unit.move(List.of(0));
      stage.add(unit, 1);
      stage.awaitSaved(unit);
    }
    Supplier<List<SimUnit>> behind =
        () -> units.stream().filter(unit -> !unit.roster().equals(authority.roster())).toList();

    authority.change(
        new RevokeTokens(LongStream.range(0, RevokeTokens.MAX_IDS).boxed().toList(), 0));
    stage.until(() -> behind.get().size() < 3);
    stage.run(200);
    assertThat(behind.get()).hasSize(2);

    SimUnit writer = behind.get().getLast();
    stage.add(writer, 1);
    stage.awaitSaved(writer);
    assertThat(behind.get()).hasSize(1);
    stage.run(5_000);
    assertThat(behind.get()).isEmpty();
  }

  @Test
  void aUnitLeavesPartOfAnAbandonedBranchThatNoHubHolds() {
    ScriptedCluster stage = new ScriptedCluster(4, 1, 0);
    SimAuthority authority = stage.world.authority;
    SimUnit unit = stage.unit(0);
    long shared = authority.roster().size();
    stage.isolate(unit, 0);
    authority.editAt(stage.hub(0));
    stage.until(() -> unit.roster().equals(authority.roster()));
    unit.move(List.of());
    authority.editAt(stage.hub(0));
    stage.run(1_000);
    stage.hub(0).replaceDisk(new SimHub.Copy(new MemoryDisk(0), false), false);

    authority.forkAt(shared);
    authority.resolveBlindly(authority.roster());
    authority.submit(authority.roster(), stage.hub(1));
    stage.world.network.heal();
    unit.move(List.of(1));
    stage.run(20_000);

    assertThat(unit.roster()).isEqualTo(authority.roster());
  }
}
