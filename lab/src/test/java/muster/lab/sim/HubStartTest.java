package muster.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

/** What a hub accepts in the first moments after its start. */
class HubStartTest {
  private static final int BACKLOG_RECORDS = 2_000;

  private final ScriptedCluster stage = new ScriptedCluster(3, 1, 0);
  private final SimUnit unit = stage.unit(0);

  @Test
  void aBacklogWaitsForAPeerThatIsDownButNotForLong() {
    stage.hub(2).cutPower();
    restartWith(BACKLOG_RECORDS);
    stage.run(700);
    assertThat(unit.progress().accepted()).isZero();
    stage.run(400);
    assertThat(unit.progress().accepted()).isPositive();
  }

  @Test
  void aBacklogWaitsNoLongerThanItTakesToHearFromEveryPeer() {
    restartWith(BACKLOG_RECORDS);
    stage.run(700);
    assertThat(unit.progress().accepted()).isPositive();
  }

  @Test
  void aSingleRecordWaitsForNoPeer() {
    stage.hub(2).cutPower();
    restartWith(1);
    stage.run(700);
    assertThat(unit.progress().accepted()).isOne();
  }

  private void restartWith(int records) {
    unit.move(List.of(0));
    stage.hub(0).cutPower();
    stage.add(unit, new int[records]);
    stage.run(1_000);
    unit.cutPower();
    stage.hub(0).start();
    unit.start();
  }
}
