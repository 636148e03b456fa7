package muster.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import muster.proof.log.FieldRecord;
import muster.proof.roster.Roster;
import muster.proof.roster.RosterChange.ChangeHubs;
import muster.protocol.prove.Reasons;
import org.junit.jupiter.api.Test;

/** What a hub does while its disk refuses records. */
class DiskFaultsTest {
  private final ScriptedCluster stage = new ScriptedCluster(4, 1, 0);
  private final SimHub hub = stage.hub(3);

  @Test
  void aHubWhoseDiskIsFullMendsRotAndProvesAgain() {
    FieldRecord record = savedEverywhere();
    hub.disk().setFull(true);
    stage.until(() -> !stage.view(3).writable());

    rot(record);

    stage.until(() -> stage.isComplete(3));
    assertThat(stage.total(3)).isEqualTo(7);
    assertThat(stage.view(3).writable()).isFalse();
  }

  @Test
  void aGoodCopyThatTheDiskHasNotTakenMendsNothing() {
    FieldRecord record = savedEverywhere();
    hub.disk().setSyncsFail(true);

    rot(record);

    stage.throughout(() -> stage.view(3).damaged());
    hub.disk().setSyncsFail(false);
    stage.until(() -> stage.isComplete(3));
  }

  @Test
  void fullHubsPassOnAForcedChangeAndStillKnowItAfterARestart() {
    savedEverywhere();
    List<SimHub> old = List.copyOf(stage.world.hubs);
    old.forEach(each -> each.disk().setFull(true));
    stage.until(() -> old.stream().noneMatch(each -> each.view().writable()));

    Roster forced = forceAllOutAt(hub);

    stage.until(() -> old.stream().allMatch(each -> each.view().roster().equals(forced)));
    old.forEach(SimHub::restart);
    stage.run(1_000);
    stage.throughout(() -> old.stream().noneMatch(stage.world.promises::read));
  }

  @Test
  void aHubWhoseDiskCannotStoreAForcedChangeNeitherProvesNorCounts() {
    savedEverywhere();
    hub.disk().setSyncsFail(true);

    Roster forced = forceAllOutAt(hub);
    stage.run(1_000);

    stage.throughout(() -> !stage.isComplete(3));
    assertThat(Reasons.faultsOf(hub.view())).containsExactly(Reasons.Fault.ROSTER_UNSTORED);
    stage.hub(2).cutPower();
    stage.run(2 * ScriptedCluster.MAX_AGE_MILLIS);
    stage.throughout(() -> !stage.isComplete(0));
    hub.disk().setSyncsFail(false);
    stage.until(() -> stage.view(0).roster().equals(forced));
  }

  @Test
  void aHubWhoseDiskCannotStoreAnotherChangeIsStillAWitness() {
    savedEverywhere();
    stage.hub(2).cutPower();
    hub.disk().setSyncsFail(true);

    stage.world.authority.editAt(hub);

    stage.throughout(() -> stage.isComplete(0));
  }

  private Roster forceAllOutAt(SimHub told) {
    SimAuthority authority = stage.world.authority;
    var swap = new ChangeHubs(authority.newHubs(4), List.of(0, 1, 2, 3), 1, 0, true);
    Roster forced = authority.roster().apply(swap.toRecord(SimWorld.EPOCH_MILLIS));
    authority.submit(forced, told);
    return forced;
  }

  private FieldRecord savedEverywhere() {
    FieldRecord record = stage.add(stage.unit(0), 7).getFirst();
    stage.settle();
    stage.run(2_000);
    return record;
  }

  private void rot(FieldRecord record) {
    hub.rot(record);
    hub.scrub();
    stage.until(() -> stage.view(3).damaged());
  }
}
