package muster.lab.unit;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import muster.protocol.unit.UnitEvent;
import muster.protocol.wire.UnitMessage.Flushing;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** How a unit works off a backlog at its hub's pace. Times are simulated. */
class BacklogTest {
  private UnitRig rig;

  @BeforeEach
  void connect() throws IOException {
    rig = new UnitRig();
    rig.saveOne();
    rig.scripts.getFirst().paceBytesPerSecond = 20_000;
  }

  @Test
  void anOldBacklogGoesAtThePaceWithNoChangeOfHub() {
    queueOutOfReach(400);
    assertThat(rig.runUntilSaved()).isBetween(18_000L, 24_000L);
    assertThat(rig.dials).containsOnly(0);
  }

  @Test
  void newRecordsAreSentOnTopOfThePace() {
    queueOutOfReach(100);
    for (int i = 0; i < 140; i++) {
      rig.append(Records.of("new" + i, 10, 1_000));
      rig.runFor(50);
    }
    assertThat(rig.runUntilSaved()).isLessThan(200);
  }

  @Test
  void aFreshBurstIsNotPaced() {
    rig.append(Records.of("burst", 400, 1_000));
    assertThat(rig.runUntilSaved()).isLessThan(500);
    assertThat(rig.sent).noneMatch(sent -> sent.message() instanceof Flushing);
  }

  @Test
  void aHubCannotStopABacklogWithAPaceOfNothing() {
    rig.scripts.getFirst().paceBytesPerSecond = 0;
    queueOutOfReach(100);
    assertThat(rig.runUntilSaved()).isLessThan(20_000);
  }

  @Test
  void aUnitThatReturnsWithABacklogSendsNoneOfItBeforeItHasAskedForThePace() {
    queueOutOfReach(100);
    rig.sent.clear();
    rig.runUntilSaved();
    assertThat(rig.sent.stream().map(sent -> sent.message()))
        .filteredOn(message -> message instanceof Flushing || message.carriesRecords())
        .first()
        .isInstanceOf(Flushing.class);
  }

  private void queueOutOfReach(int records) {
    rig.handle(new UnitEvent.UseHubs(List.of()));
    rig.append(Records.of("first", 1, 0));
    rig.runFor(5_000);
    rig.append(Records.of("old", records, 1_000));
    rig.runFor(5_000);
    rig.handle(new UnitEvent.UseHubs(List.of(0, 1)));
  }
}
