package muster.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import muster.testkit.MemoryDisk;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a hub makes of losses, and of runs with its key, that its disk does not know. */
class LossTest {
  /** With R = 1, hub 2 recovers from its second loss with a hub that never heard of the first. */
  @Test
  void lateWordOfAnEarlierLossDoesNotCostTheLastSoundHub() {
    ScriptedCluster stage = new ScriptedCluster(3, 2, 0);
    SimUnit unit = stage.unit(0);
    stage.add(unit, 7);
    stage.settle();
    stage.wipe(1);
    stage.wipe(2);
    stage.isolate(unit, 0);
    stage.until(() -> notices(stage.hub(1), 2) == 1);
    stage.wipe(2);
    stage.isolate(unit, 1);
    stage.until(() -> stage.isComplete(2));
    stage.world.forgive(stage.hub(2));
    stage.hub(2).cutPower();
    stage.hub(2).start();
    stage.wipe(0);

    stage.settle();

    assertThat(stage.total(0)).isEqualTo(7);
    assertThat(notices(stage.hub(0), 2)).isEqualTo(2);
  }

  /** The later run recovers with hub 1 alone, which may never have heard of the earlier loss. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void anOldDiskThatRemembersALossIsExposedAfterAnother(boolean peerKnowsTheFirst) {
    ScriptedCluster stage = new ScriptedCluster(3, 2, 0);
    SimUnit unit = stage.unit(0);
    if (!peerKnowsTheFirst) {
      stage.isolate(unit, 1);
    }
    stage.wipe(2);
    stage.until(() -> stage.isComplete(2));
    stage.run(2_000);
    SimHub.Copy old = stage.hub(2).copy();
    stage.isolate(unit, 1, 2);
    stage.wipe(2);
    stage.until(() -> stage.isComplete(2));
    stage.run(2_000);

    stage.hub(2).replaceDisk(old, false);
    stage.hub(2).start();

    stage.until(() -> notices(stage.hub(1), 2) == 3);
  }

  @ParameterizedTest
  @CsvSource({"true, 1", "false, 1", "true, 2", "false, 2", "true, 3", "false, 3"})
  void aSecondCopyOfAHubStandsDownAndTheFirstGoesOn(boolean withData, long seed) {
    ScriptedCluster stage = new ScriptedCluster(4, 1, 0, seed);
    SimHub first = stage.hub(0);
    stage.add(stage.unit(1), 7);
    stage.settle();
    stage.run(1_000);
    assertThat(stage.world.mayBeHarmed(first)).isTrue();
    SimAuthority authority = stage.world.authority;
    SimHub second = new SimHub(stage.world, 0, first.key(), authority.signed(authority.roster()));
    second.replaceDisk(withData ? first.copy() : new SimHub.Copy(new MemoryDisk(0), false), false);
    second.start();

    for (int round = 0; round < 300; round++) {
      List.of(1, 2, 3).forEach(peer -> second.links.linkWith(stage.hub(peer)));
      stage.run(200);
    }

    assertThat(notices(stage.hub(1), 0)).isBetween(2L, 3L);
    assertThat(Stream.of(first, second).map(copy -> copy.view().standing().lost()))
        .containsExactly(false, true);
    second.cutPower();
    first.cutPower();
    stage.settle();
    assertThat(stage.total(0)).isEqualTo(7);
  }

  /** Each copy is lost from its start and has its own peer, so each names the other at once. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
  void twoCopiesThatStartTogetherDoNotBothStandDown(long seed) {
    ScriptedCluster stage = new ScriptedCluster(4, 1, 0, seed);
    SimHub first = stage.hub(0);
    assertThat(stage.world.mayBeHarmed(first)).isTrue();
    SimAuthority authority = stage.world.authority;
    SimHub second = new SimHub(stage.world, 0, first.key(), authority.signed(authority.roster()));
    SimHub.Copy disk = first.copy();
    for (SimHub copy : List.of(first, second)) {
      copy.replaceDisk(disk, true);
      copy.start();
    }
    stage.world.network.separate(first, stage.hub(1));
    for (int round = 0; round < 20; round++) {
      second.links.linkWith(stage.hub(1));
      stage.run(200);
    }

    stage.world.network.join(first, stage.hub(1));
    stage.world.network.separate(first, stage.hub(2));
    stage.world.network.resetAll(first);
    stage.world.network.resetAll(second);
    for (int round = 0; round < 300; round++) {
      second.links.linkWith(stage.hub(2));
      if (round == 20) {
        stage.world.network.join(first, stage.hub(2));
      } else if (round > 20) {
        List.of(1, 3).forEach(peer -> second.links.linkWith(stage.hub(peer)));
      }
      stage.run(200);
    }

    assertThat(Stream.of(first, second).map(copy -> copy.view().standing().lost()))
        .containsExactlyInAnyOrder(true, false);
    assertThat(notices(stage.hub(1), 0)).isLessThan(8);
  }

  /** Hub 2 cannot tell which of its losses came first, and by then both the others are lost. */
  @Test
  void aHubInDoubtRecoversOnceItHoldsAllThatEveryOtherHubHas() {
    ScriptedCluster stage = new ScriptedCluster(3, 2, 0);
    SimUnit unit = stage.unit(0);
    stage.add(unit, 7);
    stage.settle();
    for (int away : List.of(0, 1)) {
      stage.wipe(2);
      stage.isolate(unit, away);
      stage.until(() -> stage.isComplete(2));
      stage.run(10_000);
    }
    stage.world.forgive(stage.hub(2));

    stage.wipe(0);
    assertThat(stage.world.mayBeHarmed(stage.hub(1))).isTrue();
    stage.hub(1).replaceDisk(stage.hub(1).copy(), true);
    stage.hub(1).start();
    stage.settle();

    assertThat(notices(stage.hub(0), 2)).isEqualTo(3);
    assertThat(stage.total(0)).isEqualTo(7);
  }

  private static long notices(SimHub at, int of) {
    return at.view() == null
        ? 0
        : at.view().standing().notices().stream().filter(notice -> notice.hub() == of).count();
  }
}
