package muster.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import muster.hub.read.StopAdvice;
import muster.proof.log.FieldRecord;
import muster.protocol.view.SyncStatus;
import org.junit.jupiter.api.Test;

/** Of three hubs, two save and prove. So the first may stop only if the others can go on alone. */
class SafeToStopTest {
  private final ScriptedCluster stage = new ScriptedCluster(3, 1, 0);

  @Test
  void notWhileTheyReachEachOtherOnlyThroughIt() {
    stage.until(this::isSafe);

    stage.world.network.separate(stage.hub(1), stage.hub(2));
    stage.until(() -> !isSafe());

    stage.throughout(() -> !isSafe());
    assertThat(objection()).contains("through this one");
    stage.world.network.join(stage.hub(1), stage.hub(2));
    stage.until(this::isSafe);
  }

  @Test
  void notWhileOneThatHasJustComeBackHasYetToFindItsWayThroughIt() {
    stage.world.network.separate(stage.hub(1), stage.hub(2));
    stage.hub(2).cutPower();
    stage.run(20_000);

    stage.hub(2).start();

    for (int step = 0; step < 200; step++) {
      assertThat(isSafe()).as("at step %d", step).isFalse();
      stage.run(50);
    }
  }

  @Test
  void aRelayMayStopIfAnotherHubCanTakeItsPlace() {
    ScriptedCluster five = new ScriptedCluster(5, 1, 1);
    five.world.network.separate(five.hub(3), five.hub(4));
    five.run(30_000);

    for (SimHub hub : five.world.hubs) {
      assertThat(StopAdvice.objection(hub.view(), _ -> false, hub.now())).as("%s", hub).isNull();
    }
  }

  @Test
  void aDiskThatHangsIsSaidToTakeNoWritesUntilItMovesAgain() {
    stage.hub(2).setSyncMicros(120_000_000);
    stage.add(stage.unit(0), 7);
    stage.run(20_000);

    assertThat(stage.view(2).writable()).isFalse();
    assertThat(stage.view(0).sync().peers())
        .extracting(SyncStatus.Peer::writable)
        .containsExactly(true, false);

    stage.hub(2).setSyncMicros(1_000);
    stage.until(() -> stage.view(0).sync().peers().stream().allMatch(SyncStatus.Peer::writable));
    stage.throughout(() -> stage.view(2).writable());
  }

  @Test
  void notWhileOneOfThemHasDamagedRecords() {
    SimUnit unit = stage.unit(2);
    stage.add(unit, 7);
    stage.settle();
    stage.until(this::isSafe);
    stage.isolate(unit, 2);
    List<FieldRecord> onlyCopy = stage.add(unit, 100);
    stage.awaitAccepted(unit, 2);
    unit.cutPower();
    stage.world.harm(stage.hub(2));
    stage.hub(2).restart();
    stage.run(100);
    stage.hub(2).rot(onlyCopy.getFirst());
    stage.hub(2).scrub();
    stage.until(() -> stage.view(2).damaged());

    stage.world.network.heal();
    stage.until(() -> !stage.view(0).witnesses().get(2).newest().standing().damaged().isEmpty());
    // A hub sums its peers up once a second.
    stage.run(1_500);

    assertThat(stage.view(0).sync().peers()).allMatch(SyncStatus.Peer::keepsUp);
    assertThat(stage.view(2).damaged()).isTrue();
    assertThat(objection()).contains("1 working hub would be left");
  }

  private boolean isSafe() {
    return objection() == null;
  }

  private String objection() {
    return StopAdvice.objection(stage.view(0), _ -> false, stage.hub(0).now());
  }
}
