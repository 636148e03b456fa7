package muster.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import muster.proof.log.FieldRecord;
import muster.proof.roster.RosterChange.ChangeHubs;
import muster.proof.roster.RosterChange.Expect;
import muster.testkit.MemoryDisk;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Every copy of a saved record rots, so no quorum can show that it may be given up. */
class LastCopyTest {
  @ParameterizedTest
  @CsvSource({"1, 0", "2, 0", "3, 0", "2, 1"})
  void hubsWaitUntilTheAuthorityGivesItUpAndThenGoOn(int left, int crashes) {
    ScriptedCluster stage = whoseUnitKeepsItsRecords();
    SimAuthority authority = stage.world.authority;
    List<SimHub> hubs = stage.world.hubs.subList(0, left);
    List<FieldRecord> records = stage.add(stage.unit(0), 1, 20, 300);
    stage.add(stage.unit(1), 4_000);
    stage.settle();
    stage.world.hubs.subList(left, 3).forEach(stage.world::switchOff);
    force(stage, List.of(0, 1, 2).subList(left, 3), crashes);
    // Until a hub has followed that change, which expects nothing, it may give up any damage.
    stage.until(() -> hubs.stream().allMatch(hub -> hub.view().standing().settledEpoch() == 1));
    stage.until(() -> stage.isComplete(0));
    Expect all = new Expect(stage.view(0).holdings().frontier().entriesOf(stage.unit(0).id), false);
    stage.unit(0).cutPower();

    for (SimHub hub : hubs) {
      stage.world.harm(hub);
      hub.cutPower();
      hub.rot(records.get(1));
      hub.start();
      hub.scrub();
    }
    stage.throughout(() -> stage.view(0).damaged());
    authority.change(all);
    force(stage, List.of(), crashes);
    stage.throughout(() -> stage.view(0).damaged());

    authority.change(new Expect(List.of(), true));
    force(stage, List.of(), crashes);

    stage.until(() -> hubs.stream().allMatch(hub -> stage.isComplete(hub.id)));
    assertThat(stage.total(0)).isEqualTo(4_001);
    stage.unit(0).start();
    stage.add(stage.unit(0), 50_000);
    stage.awaitSaved(stage.unit(0));
    stage.until(() -> stage.total(0) == 54_321);
  }

  @Test
  void aDeclaredLossCoversWhatRotsBeforeAHubHasFollowedIt() {
    ScriptedCluster stage = whoseUnitKeepsItsRecords();
    List<SimHub> hubs = stage.world.hubs.subList(0, 2);
    List<FieldRecord> records = stage.add(stage.unit(0), 1, 20, 300);
    stage.settle();
    stage.unit(0).cutPower();
    stage.world.switchOff(stage.hub(2));
    stage.hub(1).cutPower();
    force(stage, List.of(2), 1);
    stage.until(() -> stage.isComplete(0));

    for (SimHub hub : hubs) {
      stage.world.harm(hub);
      hub.cutPower();
      hub.rot(records.get(1));
      hub.start();
      hub.scrub();
    }

    stage.until(() -> hubs.stream().allMatch(hub -> stage.isComplete(hub.id)));
    assertThat(stage.total(0)).isEqualTo(1);
    stage.unit(0).start();
    stage.until(() -> stage.total(0) == 321);
  }

  @Test
  void hubsThatHaveLostTheirDisksFollowTheSurvivorOnceItHasGivenItUp() {
    ScriptedCluster stage = new ScriptedCluster(3, 1, 0);
    List<FieldRecord> records = stage.add(stage.unit(0), 1, 20, 300);
    stage.settle();
    stage.unit(0).cutPower();
    for (SimHub hub : stage.world.hubs) {
      stage.world.harm(hub);
      hub.cutPower();
    }
    stage.hub(0).rot(records.get(1));
    stage.hub(1).replaceDisk(new SimHub.Copy(new MemoryDisk(1), false), false);
    stage.hub(2).replaceDisk(new SimHub.Copy(new MemoryDisk(2), false), false);
    stage.world.hubs.forEach(SimHub::start);
    stage.hub(0).scrub();
    stage.run(1_000);
    stage.throughout(() -> stage.view(0).damaged());

    stage.world.authority.change(new Expect(List.of(), true));
    force(stage, List.of(), 1);

    stage.add(stage.unit(1), 4_000);
    stage.awaitSaved(stage.unit(1));
    stage.until(() -> stage.world.hubs.stream().allMatch(stage.world.promises::read));
    assertThat(stage.total(2)).isEqualTo(4_001);
  }

  @Test
  void aHubThatIsDownHoldsUpNoneOfTheOthers() {
    ScriptedCluster stage = new ScriptedCluster(3, 1, 0);
    List<FieldRecord> records = stage.add(stage.unit(0), 1, 20, 300);
    stage.settle();
    stage.unit(0).cutPower();
    stage.hub(2).cutPower();
    for (SimHub hub : stage.world.hubs.subList(0, 2)) {
      stage.world.harm(hub);
      hub.cutPower();
      hub.rot(records.get(1));
      hub.start();
      hub.scrub();
    }
    stage.throughout(() -> stage.view(0).damaged());

    stage.world.authority.change(new Expect(List.of(), true));
    force(stage, List.of(), 1);

    stage.until(() -> stage.isComplete(0) && stage.isComplete(1));
    assertThat(stage.total(0)).isEqualTo(1);
    stage.hub(2).start();
    stage.until(() -> stage.total(0) == 321);
  }

  /** Otherwise its log has a gap, and it must write its newer records again. */
  private static ScriptedCluster whoseUnitKeepsItsRecords() {
    ScriptedCluster stage = new ScriptedCluster(3, 1, 0);
    stage.unit(0).cutPower();
    stage.unit(0).setKeptBytes(1 << 20);
    stage.unit(0).start();
    return stage;
  }

  private static void force(ScriptedCluster stage, List<Integer> retired, int crashes) {
    SimAuthority authority = stage.world.authority;
    authority.changeHubs(new ChangeHubs(List.of(), retired, crashes, 0, true));
    authority.submit(authority.roster(), stage.hub(0));
    stage.until(() -> stage.view(0).roster().equals(authority.roster()));
  }
}
