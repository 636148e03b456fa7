package muster.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import muster.proof.log.Op;
import muster.proof.roster.ReleaseLevel;
import org.junit.jupiter.api.Test;

/** Many units each leave a photo at hub 0, which has no peer. Their sum is not what it holds. */
class UnsentMemoryTest {
  private static final int UNITS = 100;
  private static final int PHOTO_BYTES = 1_000_000;
  private static final long MAX_NODE_BYTES = 60_000_000;

  private final ScriptedCluster stage = new ScriptedCluster(3, 1, 0, 1, ReleaseLevel.NEWEST, UNITS);

  @Test
  void whileItCanSendNothing() {
    leavePhotos();
    assertThat(heldBytes()).isLessThan(MAX_NODE_BYTES);

    stage.world.units.forEach(SimUnit::cutPower);
    stage.run(120_000);
    assertThat(heldBytes()).as("once their units have gone").isLessThan(5 * PHOTO_BYTES);
  }

  @Test
  void whileItPassesThemOnAfterARestart() {
    leavePhotos();
    stage.world.units.forEach(SimUnit::cutPower);
    stage.hub(0).restart();
    stage.hub(1).start();

    AtomicLong mostBytes = new AtomicLong();
    stage.until(() -> {
      mostBytes.accumulateAndGet(heldBytes(), Math::max);
      return stage.world.units.stream().allMatch(unit -> stage.held(1, unit) == 1);
    });
    assertThat(mostBytes.get()).isLessThan(MAX_NODE_BYTES);
  }

  private void leavePhotos() {
    stage.hub(1).cutPower();
    stage.hub(2).cutPower();
    stage.run(30_000);
    for (SimUnit unit : stage.world.units) {
      unit.move(List.of(0));
      unit.append(List.of(stage.record(unit, Op.LOG, "1", "", PHOTO_BYTES)));
      stage.awaitAccepted(unit, 1);
    }
  }

  private long heldBytes() {
    AtomicLong bytes = new AtomicLong();
    stage.hub(0).guard(live -> bytes.set(Footprint.bytesOf(live.node())));
    return bytes.get();
  }
}
