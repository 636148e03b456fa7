package muster.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import muster.proof.claim.Inventory;
import muster.proof.crypto.Hash;
import muster.proof.roster.ReleaseLevel;
import muster.proof.roster.RosterChange.SetRelease;
import muster.protocol.wire.PeerMessage.InventoryUpdate;
import muster.protocol.wire.PreviousRelease;
import muster.protocol.wire.Wire;
import org.junit.jupiter.api.Test;

/** A hub can date only what echoes it, so one that nobody echoes is never complete. */
class ReleaseFenceTest {
  private final ScriptedCluster stage = new ScriptedCluster(2, 0, 0, 1, PreviousRelease.LEVEL);

  @Test
  void anOldHubIsEchoedUntilTheLevelIsOnAndThenNever() {
    hubOneCountsWithout(1L << 33);
    stage.throughout(this::hubZeroEchoesHubOne);

    turnTheLevelOn();

    stage.until(() -> !hubZeroEchoesHubOne());
    long counter = newestOfHubOne().counter();
    stage.throughout(() -> !hubZeroEchoesHubOne());
    assertThat(newestOfHubOne().counter()).isGreaterThan(counter);
  }

  @Test
  void aHubOfAnEarlierReleaseIsNeverEchoed() {
    hubOneCountsWithout(1L << 33 | 1L << 34);

    stage.until(() -> !hubZeroEchoesHubOne());
    stage.throughout(() -> !hubZeroEchoesHubOne());
  }

  @Test
  void hubsOfThisReleaseSaveAndProveThroughout() {
    turnTheLevelOn();

    stage.throughout(() -> stage.isComplete(0) && stage.isComplete(1) && hubZeroEchoesHubOne());
    stage.add(stage.unit(0), 5);
    stage.awaitSaved(stage.unit(0));
    assertThat(stage.view(1).roster().release()).isEqualTo(ReleaseLevel.NEWEST);
  }

  private void hubOneCountsWithout(long marks) {
    stage.world.network.tamper((from, frame) ->
        List.of(
            from.equals(stage.hub(1)) && Wire.decode(frame) instanceof InventoryUpdate report
                ? Wire.encode(without(marks, report))
                : frame));
    stage.hub(1).restart();
    stage.until(() -> PreviousRelease.made(newestOfHubOne()));
  }

  private void turnTheLevelOn() {
    assertThat(stage.world.authority.change(new SetRelease(ReleaseLevel.NEWEST))).isTrue();
  }

  private Inventory newestOfHubOne() {
    return stage.view(0).witnesses().get(1).inventories().getLast().inventory();
  }

  /** By the signed root, which is all that a relay cannot change. */
  private boolean hubZeroEchoesHubOne() {
    Inventory own = stage.view(0).own().getLast().inventory();
    return !own.echoRoot().equals(Inventory.echoTree(List.of(own.previous(), Hash.ZERO)).root());
  }

  private InventoryUpdate without(long marks, InventoryUpdate report) {
    Inventory real = report.inventory();
    Inventory.Fields fields =
        new Inventory.Fields(
            real.hub(),
            real.counter() & ~marks,
            real.boot(),
            real.diskMark(),
            real.nonce(),
            real.timeMillis(),
            real.standing(),
            real.stateRoot(),
            real.previous(),
            real.echoCount(),
            real.echoRoot());
    return new InventoryUpdate(
        Inventory.sign(stage.world.cluster, stage.hub(1).key(), fields),
        report.base() & ~marks,
        report.growth(),
        report.spelled(),
        report.echo());
  }
}
