package muster.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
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
