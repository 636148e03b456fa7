package muster.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import muster.proof.log.FieldRecord;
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
