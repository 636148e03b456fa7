package muster.proof.roster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import muster.proof.TestCluster;
import muster.proof.crypto.Hash;
import muster.proof.roster.RosterChange.Genesis;
import muster.proof.roster.RosterChange.SetRelease;
import org.junit.jupiter.api.Test;

class ReleaseLevelTest {
  private static final Genesis GENESIS =
      new Genesis(
          TestCluster.key("authority").verifyingKey(),
          Hash.ZERO,
          30_000,
          List.of(TestCluster.newHub(0)),
          0,
          0);
  private static final SetRelease TURN_ON = new SetRelease(ReleaseLevel.V0_4);

  private final Roster old = Roster.of(List.of(GENESIS.toRecord(0, ReleaseLevel.V0_3)));

  @Test
  void aNewClusterStartsAtTheNewestLevelWithABlobThatOldUnitsRead() {
    Roster fresh = Roster.of(List.of(GENESIS.toRecord(0)));

    assertThat(fresh.release()).isEqualTo(ReleaseLevel.NEWEST);
    assertThat(fresh.records().getFirst().blob()).isEqualTo(old.records().getFirst().blob());
  }

  @Test
  void anOldClusterGainsTheLevelAtItsRecordAndInTheSameEpoch() {
    Roster upgraded = old.apply(TURN_ON.toRecord(1));

    assertThat(old.records().getFirst().valueText()).isEqualTo("null");
    assertThat(old.allows(ReleaseLevel.V0_4)).isFalse();
    assertThat(upgraded.allows(ReleaseLevel.V0_4)).isTrue();
    assertThat(upgraded.at(1).release()).isEqualTo(ReleaseLevel.V0_3);
    assertThat(upgraded.quorum()).isEqualTo(old.quorum());
  }

  /** A program of 0.4 knows only that level, and without it would pass over every grant. */
  @Test
  void noRosterHasALaterLevelWithoutSayingThatOfThePreviousRelease() {
    SetRelease newest = new SetRelease(ReleaseLevel.V0_5);

    assertThat(GENESIS.toRecord(0).valueText()).isEqualTo("0.4");
    assertThat(GENESIS.toRecord(0).key()).isEqualTo("0.5");
    assertThat(Roster.of(List.of(GENESIS.toRecord(0, ReleaseLevel.V0_5))).release())
        .isEqualTo(ReleaseLevel.V0_5);
    assertThat(old.objection(newest)).contains("come first");
    assertThat(old.apply(TURN_ON.toRecord(1)).apply(newest.toRecord(2)).release())
        .isEqualTo(ReleaseLevel.V0_5);
    assertThat(Roster.of(List.of(GENESIS.toRecord(0, ReleaseLevel.V0_4))).release())
        .isEqualTo(ReleaseLevel.V0_4);
  }

  @Test
  void theLevelNeverGoesBack() {
    Roster upgraded = old.apply(TURN_ON.toRecord(1));
    SetRelease back = new SetRelease(ReleaseLevel.V0_3);

    assertThat(upgraded.objection(back)).contains("never goes back");
    assertThat(upgraded.apply(back.toRecord(2)).release()).isEqualTo(ReleaseLevel.V0_4);
    assertThat(ReleaseLevel.highestOf(List.of(old, upgraded))).isEqualTo(ReleaseLevel.V0_4);
  }
}
