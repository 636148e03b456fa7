package muster.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import muster.lab.lie.Lies;
import muster.lab.scenario.LieMode;
import muster.proof.log.FieldRecord;
import muster.proof.roster.RosterChange;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Orders that reach some nodes before others, and nodes that withhold keys. */
class OrdersToEraseTest {
  private final ScriptedCluster cluster = new ScriptedCluster(5, 1, 1);
  private final SimWorld world = cluster.world;

  @BeforeEach
  void protectRecords() {
    world.erasures.turnOn();
  }

  @Test
  void aUnitSavesOnThoughTheOnlyHubThatHadTheOrderIsGone() {
    SimUnit unit = cluster.unit(0);
    cluster.isolate(unit, 0);
    // Until its links have ended, what hub 0 sends on them would arrive after the heal.
    cluster.run(60_000);
    unit.append(List.of(report("gone"), report("stays")));
    world.authority.changeAt(cluster.hub(0), SimErasures.orderFor("gone"));
    cluster.until(() -> !unit.roster().orders().isEmpty() && unit.hasWiped());
    world.destroy(cluster.hub(0));
    world.network.heal();
    unit.move(List.of(1));

    cluster.awaitSaved(unit);
    cluster.until(() -> !cluster.view(4).roster().orders().isEmpty());
    new Convergence(world).finish();
  }

  @Test
  void butItDoesNotPublishAChangeOfHubsThatCameBeforeTheOrder() {
    SimUnit unit = cluster.unit(0);
    cluster.isolate(unit, 0);
    cluster.run(60_000);
    unit.append(List.of(report("gone")));
    world.authority.changeAt(
        cluster.hub(0), new RosterChange.ChangeHubs(List.of(), List.of(), 2, 0, false));
    world.authority.changeAt(cluster.hub(0), SimErasures.orderFor("gone"));
    cluster.until(() -> !unit.roster().orders().isEmpty() && unit.hasWiped());
    world.destroy(cluster.hub(0));
    world.network.heal();
    unit.move(List.of(1));

    cluster.throughout(() -> cluster.view(1).roster().quorum().epoch() == 0);

    world.authority.submit(world.authority.roster(), cluster.hub(1));
    cluster.awaitSaved(unit);
  }

  @Test
  void keysDoNotComeBackWithAHubAndAUnitThatWereAway() {
    SimUnit away = cluster.unit(0);
    cluster.isolate(away, 0);
    away.append(List.of(report("gone")));
    cluster.awaitAccepted(away, 1);
    world.authority.changeAt(cluster.hub(1), SimErasures.orderFor("gone"));
    cluster.until(() -> !cluster.view(4).roster().orders().isEmpty() && cluster.hub(4).hasWiped());

    world.network.heal();
    new Convergence(world).finish();
    assertThat(firstAt(0, away).recordKey()).isNull();
  }

  @Test
  void aUnitThatWithholdsAKeyStopsOnlyItself() {
    SimUnit liar = cluster.unit(0);
    cluster.unit(1).move(List.of(0));
    liar.append(List.of(report("p1").withRecordKey(null)));
    cluster.unit(1).append(List.of(report("p2")));

    cluster.awaitSaved(cluster.unit(1));
    cluster.throughout(() -> cluster.held(0, liar) == 0 && cluster.isComplete(0));
  }

  @Test
  void aHubThatStripsKeysCostsOnlyTime() {
    assertThat(world.mayBeDishonest(cluster.hub(0))).isTrue();
    cluster.hub(0).liar.tell(new Lies(Set.of(LieMode.CORRUPT), Set.of()));
    SimUnit unit = cluster.unit(0);
    unit.move(List.of(0, 1));
    FieldRecord record = report("p1");
    unit.append(List.of(record));

    cluster.awaitSaved(unit);
    cluster.until(() -> cluster.held(4, unit) == 1 && cluster.isComplete(4));
    assertThat(firstAt(4, unit).recordKey()).isEqualTo(record.recordKey());
  }

  @Test
  void anOrderOnAnAbandonedBranchIsSignedAgain() {
    cluster.unit(0).append(List.of(report("gone")));
    cluster.awaitSaved(cluster.unit(0));
    long shared = world.authority.roster().size();
    world.authority.change(SimErasures.orderFor("gone"));
    cluster.settle();
    world.authority.forkAt(shared);
    world.authority.resolve(world.authority.roster());

    assertThat(world.authority.roster().orders()).containsExactly(SimErasures.orderFor("gone"));
    cluster.wipe(2);
    new Convergence(world).finish();
    assertThat(firstAt(2, cluster.unit(0)).recordKey()).isNull();
  }

  private FieldRecord report(String person) {
    return world.erasures.report(person, SimWorld.EPOCH_MILLIS, 40);
  }

  private FieldRecord firstAt(int hub, SimUnit unit) {
    return cluster.view(hub).holdings().branches(unit.id).getFirst().read(0, 1, 1).getFirst();
  }
}
