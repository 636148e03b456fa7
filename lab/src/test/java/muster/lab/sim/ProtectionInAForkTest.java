package muster.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import muster.proof.roster.RosterChange.ProtectKind;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ProtectionInAForkTest {
  private final ScriptedCluster cluster = new ScriptedCluster(5, 1, 1);
  private final SimAuthority authority = cluster.world.authority;

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aUnitThatReturnsDuringAForkHearsOfAProtection(boolean onBothBranches) {
    SimUnit unit = cluster.unit(0);
    cluster.world.network.isolate(List.of(unit), cluster.world.machines());
    cluster.run(60_000);
    authority.change(ProtectKind.erasable("casualty", List.of()));
    long shared = authority.roster().size() - (onBothBranches ? 0 : 1);
    authority.edit();
    cluster.until(() -> cluster.view(0).roster().equals(authority.roster()));
    authority.forkAt(shared);
    authority.submit(authority.roster(), cluster.hub(0));
    cluster.until(() -> cluster.view(0).holdings().rosterForked());
    assertThat(unit.roster().protection("casualty")).isNull();

    cluster.world.network.heal();
    cluster.isolate(unit, 0);
    cluster.run(60_000);

    assertThat(unit.roster().protection("casualty")).isNotNull();
  }
}
