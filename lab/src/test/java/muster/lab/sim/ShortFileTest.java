package muster.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import muster.proof.roster.RosterChange.ChangeHubs;
import muster.protocol.share.ShareName;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * When the simulator's administrator may give a file up. Two shares rebuild it, and after a
 * declared loss an ordinary change retires a running holder and a destroyed one.
 */
class ShortFileTest {
  private static final int RUNNING = 0;
  private static final int DESTROYED = 1;

  private final ScriptedCluster cluster = new ScriptedCluster(6, 2, 0);
  private final SimWorld world = cluster.world;

  @BeforeEach
  void saveAFileAndDestroyAHolder() {
    world.attachments.turnOn();
    world.attachments.attachAny();
    cluster.until(() -> world.hubs.stream().allMatch(ShortFileTest::hasAShare));
    // Until the sender has heard that it is saved, it would send the file again.
    cluster.run(5_000);
    world.destroy(cluster.hub(DESTROYED));
  }

  @Test
  void aChangeIsForcedIfTheRunningHubHasTheLastShare() {
    for (SimHub hub : world.hubs.subList(2, 6)) {
      hub.cutPower();
      hub.shares.emptyDisk();
    }
    declareALossAndRetireBoth();

    new Convergence(world).finish();

    assertThat(world.rarePaths.counts())
        .containsKey("a destroyed hub held up the hand-over of shares");
  }

  @Test
  void butNotIfItIsAwaitedForAFileThatCanBeRebuilt() {
    world.hubs.subList(2, 6).forEach(hub -> hub.shares.disk().setFailing(true, false, true));
    declareALossAndRetireBoth();

    assertThat(world.attachments.awaitOnlyDestroyedHubs()).isFalse();
  }

  private void declareALossAndRetireBoth() {
    world.authority.declareLoss(cluster.hub(RUNNING));
    cluster.settle();
    cluster.run(10_000);
    world.authority.changeHubs(
        new ChangeHubs(world.authority.newHubs(2), List.of(RUNNING, DESTROYED), 2, 0, false));
    cluster.settle();
    cluster.run(10_000);
    assertThat(world.hubs.getLast().shares.awaitedHubs()).contains(RUNNING, DESTROYED);
  }

  private static boolean hasAShare(SimHub hub) {
    return !hub.shares.disk().shares(ShareName.LEAST, 1).names().isEmpty();
  }
}
