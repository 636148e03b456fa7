package muster.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import muster.proof.log.FieldRecord;
import muster.proof.log.Run;
import muster.proof.roster.RosterChange.ChangeHubs;
import muster.proof.tree.Peaks;
import muster.protocol.node.Event;
import org.junit.jupiter.api.Test;

/** A unit writes on after a forced change has left behind the only hubs that had its log. */
class DeclaredLossTest {
  private final ScriptedCluster stage = new ScriptedCluster(5, 1, 0);
  private final SimUnit unit = stage.unit(0);

  @Test
  void aUnitThatKeepsItsRecordsGivesThemBack() {
    writeAfterTheLoss(1 << 20);

    assertThat(unit.unsaved()).isZero();
    assertThat(stage.held(2, unit)).isEqualTo(4);
  }

  @Test
  void oneThatHasDroppedThemIsToldToCarry() {
    writeAfterTheLoss(0);

    assertThat(unit.progress().accepted()).isEqualTo(4);
    assertThat(unit.trouble()).contains("muster carry");
  }

  @Test
  void aRecordThatIsWrittenAgainAsNoCopyCountsTwiceOnceTheGapIsFilled() {
    SimUnit fromTheGap = unit.cloned(List.of(2, 3, 4));
    List<FieldRecord> lost = writeAfterTheLoss(0);
    unit.cutPower();
    fromTheGap.start();
    stage.add(fromTheGap, 4);
    stage.awaitSaved(fromTheGap);
    stage.run(5_000);
    assertThat(stage.total(2)).isEqualTo(4);

    Run backup = new StolenUnit(stage.world, unit).run(Peaks.EMPTY, lost);
    stage.hub(2).handle(new Event.Ingest(stage.world.nextNumber(), backup));
    stage.run(30_000);
    assertThat(stage.total(2)).isEqualTo(1 + 2 + 3 + 4 + 4);
  }

  @Test
  void hubsTakeOverOnceTheirDamageEndsThoughEarlierInventoriesNameIt() {
    List<FieldRecord> rotten = stage.add(unit, 7);
    stage.settle();
    unit.cutPower();
    List<SimHub> hubs = stage.world.hubs;
    hubs.forEach(stage.world::harm);
    hubs.forEach(SimHub::cutPower);
    hubs.forEach(SimHub::start);
    stage.run(100);
    hubs.forEach(hub -> hub.rot(rotten.getFirst()));
    hubs.forEach(SimHub::scrub);

    SimAuthority authority = stage.world.authority;
    authority.changeHubs(new ChangeHubs(List.of(), List.of(), 1, 0, true));
    authority.submit(authority.roster(), stage.hub(0));
    stage.run(2_000);
    assertThat(hubs).allMatch(hub -> hub.view().damaged());
    Run backup = new StolenUnit(stage.world, unit).run(Peaks.EMPTY, rotten);
    hubs.forEach(hub -> hub.handle(new Event.Ingest(stage.world.nextNumber(), backup)));
    stage.until(() -> hubs.stream().noneMatch(hub -> hub.view().damaged()));
    stage.run(1_500);

    assertThat(hubs).allMatch(hub -> hub.view().standing().settledEpoch() == 1);
  }

  /** Returns the records that were left behind. */
  private List<FieldRecord> writeAfterTheLoss(long keptBytes) {
    unit.cutPower();
    unit.setKeptBytes(keptBytes);
    unit.start();
    stage.isolate(unit, 0, 1);
    List<FieldRecord> lost = stage.add(unit, 1, 2, 3);
    stage.awaitSaved(unit);
    List.of(stage.hub(0), stage.hub(1)).forEach(stage.world::switchOff);
    stage.isolate(unit, 2, 3, 4);

    SimAuthority authority = stage.world.authority;
    authority.changeHubs(new ChangeHubs(List.of(), List.of(0, 1), 1, 0, true));
    authority.submit(authority.roster(), stage.hub(2));
    stage.add(unit, 4);
    stage.run(30_000);
    return lost;
  }
}
