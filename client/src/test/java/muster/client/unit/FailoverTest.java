package muster.client.unit;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import muster.protocol.unit.UnitEvent;
import muster.protocol.wire.HubMessage;
import muster.protocol.wire.HubMessage.Credit;
import muster.protocol.wire.UnitMessage;
import muster.protocol.wire.UnitMessage.Append;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** When a unit changes hubs, and when it must not. Times are simulated. */
class FailoverTest {
  private UnitRig rig;

  @BeforeEach
  void learnTheUsualTimes() throws IOException {
    rig = new UnitRig();
    for (int i = 0; i < 5; i++) {
      rig.saveOne();
    }
    rig.runFor(15_000);
    rig.sent.clear();
  }

  @Test
  void noQuotesAreAskedWhileAllHubsAreStrained() {
    rig.saveOne();
    rig.deliver(new Credit(Credit.FIRST_BYTES, 600, 0, 400));
    for (int record = 0; record < 10; record++) {
      rig.saveOne();
    }
    assertThat(rig.dials).containsExactly(0);

    rig.deliver(new Credit(Credit.FIRST_BYTES, 600, 0, 2_000));
    rig.saveOne();
    assertThat(rig.dials).hasSizeGreaterThan(1);
  }

  @Test
  void aClosedLinkIsReplacedAtOnce() {
    rig.scripts.get(0).down = true;
    rig.cutLinks();
    assertThat(rig.saveOne()).isLessThan(200);
    assertThat(rig.node.hub().id()).isEqualTo(1);
  }

  @Test
  void aPausedHubIsLeftWellWithinASecond() {
    rig.scripts.get(0).paused = true;
    assertThat(rig.saveOne()).isLessThan(600);
  }

  @Test
  void aHubThatAcceptsAndNeverSavesIsLeft() {
    rig.scripts.get(0).signers = List.of();
    assertThat(rig.saveOne()).isLessThan(1_000);
  }

  @Test
  void aGoodQuoteDoesNotDrawTheUnitBackToAHubThatNeverSaves() {
    rig.scripts.get(0).signers = List.of();
    rig.scripts.subList(1, 5).forEach(script -> script.crowded = true);
    rig.saveOne();
    rig.sent.clear();

    writeFor(9_500);

    assertThat(rig.sent)
        .noneMatch(sent -> sent.hub() == 0 && sent.message() instanceof UnitMessage.Append);
  }

  @Test
  void aSecondHubThatNeverSavesIsTriedLessAndLessOften() {
    rig.handle(new UnitEvent.UseHubs(List.of(0, 1)));
    rig.scripts.get(0).crowded = true;
    rig.scripts.get(1).signers = List.of();
    rig.deliver(UnitRig.CROWDED);
    int delayed = 0;
    while (rig.nowMillis < 600_000) {
      delayed += rig.saveOne() > 200 ? 1 : 0;
      rig.runFor(1_000);
    }
    assertThat(delayed).isBetween(2, 5);
  }

  @Test
  void aPartitionIsHeldAgainstNoHub() {
    rig.scripts.forEach(script -> script.signers = List.of());
    writeFor(200_000);
    rig.scripts.forEach(script -> script.signers = List.of(0, 1, 2, 3));
    rig.runUntilSaved();
    int hub = rig.node.hub().id();

    rig.scripts.get(hub).crowded = true;
    rig.deliver(UnitRig.CROWDED);
    writeFor(2_000);

    assertThat(rig.node.hub().id()).isNotEqualTo(hub);
  }

  @Test
  void theSlowerAHubGetsTheSoonerItIsLeft() {
    rig.deliver(new HubMessage.Credit(Credit.FIRST_BYTES, 0, 0, 1_500));
    writeFor(400);
    assertThat(rig.node.hub().id()).isNotZero();
  }

  @Test
  void aNewHubIsToldHowFastTheUnitWrites() {
    while (rig.nowMillis < 20_000) {
      rig.append(Records.of("at" + rig.nowMillis, 10, 1_000));
      rig.runFor(20);
    }
    rig.sent.clear();
    rig.cutLinks();

    assertThat(rig.sent.getFirst().message())
        .isInstanceOfSatisfying(
            UnitMessage.Hello.class,
            hello -> assertThat(hello.bytesPerSecond()).isBetween(450_000L, 600_000L));
  }

  @Test
  void aHubThatDripsReceiptsCannotHoldTheUnit() {
    rig.scripts.get(0).dripMillis = 500;
    while (rig.node.hub().id() == 0 && rig.nowMillis < 200_000) {
      rig.append(Records.of("at" + rig.nowMillis, 1, 0));
      rig.runFor(250);
    }
    assertThat(rig.node.hub().id()).isEqualTo(1);
    assertThat(rig.runUntilSaved()).isLessThan(1_000);
  }

  @Test
  void aBacklogMayBeOfAnyAgeWhileItsSavesGoOn() {
    rig.scripts.get(0).savedBytesPerMilli = 250;
    rig.deliver(new Credit(Credit.MAX_BYTES, 0, 0, 60));
    rig.append(Records.of("old", 10_000, 1_000));

    assertThat(rig.runUntilSaved()).isGreaterThan(30_000);
    assertThat(rig.sent)
        .filteredOn(sent -> sent.message() instanceof Append)
        .allMatch(sent -> sent.hub() == 0);
  }

  @Test
  void aHubThatIsSlowToAnswerDoesNotPassForSilentHoweverMuchItHasBeenSent() {
    rig.append(Records.of("old", 20_000, 100));
    rig.runUntilSaved();
    rig.sent.clear();
    rig.scripts.get(0).lateMillis = 420;
    rig.gatherMillis = 0;

    rig.saveOne();

    assertThat(rig.sent)
        .filteredOn(sent -> sent.message() instanceof Append)
        .allMatch(sent -> sent.hub() == 0);
  }

  @Test
  void aHubThatSavesATrickleOfABacklogIsLeft() {
    rig.scripts.get(0).savedBytesPerMilli = 30;
    rig.append(Records.of("old", 10_000, 1_000));

    assertThat(rig.runUntil(() -> rig.node.hub().id() != 0)).isLessThan(2_000);
  }

  @ParameterizedTest
  @ValueSource(ints = {5_000, 60_000, 61_300})
  void hubsThatStartAgainSaveWithinASecond(int downMillis) {
    rig.scripts.forEach(script -> script.down = true);
    rig.cutLinks();
    writeFor(downMillis);

    rig.scripts.forEach(script -> script.down = false);

    assertThat(rig.runUntilSaved()).isLessThan(1_000);
  }

  @ParameterizedTest
  @ValueSource(ints = {5_000, 60_000, 61_300})
  void soDoThoseWhoseMachinesAnsweredNothingMeanwhile(int downMillis) {
    rig.scripts.forEach(script -> script.unreachable = script.paused = true);
    writeFor(downMillis);
    assertThat(rig.openLinks()).isOne();

    rig.scripts.forEach(script -> script.unreachable = script.paused = false);

    assertThat(rig.runUntilSaved()).isLessThan(1_000);
  }

  @Test
  void aUnitThatReturnsGivesABusyHubTimeForItsHandshake() {
    rig.handle(new UnitEvent.UseHubs(List.of()));
    writeFor(20_000);
    rig.dials.clear();
    rig.scripts.forEach(script -> script.lateMillis = 400);

    rig.handle(new UnitEvent.UseHubs(List.of(0, 1, 2)));
    rig.runUntil(() -> rig.node.hub() != null);

    assertThat(rig.dials).containsExactly(0);
  }

  @Test
  void withItsHomesGoneOrRefusingItUsesAnyOtherHub() {
    rig.scripts.get(0).refuses = true;
    rig.scripts.get(1).down = true;
    rig.scripts.get(2).paused = true;
    assertThat(rig.saveOne()).isLessThan(1_500);
    assertThat(rig.node.hub().id()).isGreaterThan(2);
  }

  @Test
  void anIdleUnitNoticesThatItsHeartbeatsGoNowhere() {
    rig.scripts.get(0).paused = true;
    rig.runFor(40_000);
    assertThat(rig.node.hub().id()).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {200, 400, 800})
  void aCrowdedHubIsLeftForOneThatIsNotWithNoRecordDelayed(int records) {
    rig.scripts.get(0).crowded = true;
    rig.scripts.get(1).crowded = true;
    rig.deliver(UnitRig.CROWDED);
    for (int i = 0; i < records; i++) {
      assertThat(rig.saveOne()).isLessThan(200);
    }
    assertThat(rig.node.hub().id()).isEqualTo(2);

    rig.scripts.get(0).crowded = false;
    assertThat(rig.runUntil(() -> rig.node.hub().id() == 0)).isLessThan(20_000);
  }

  @Test
  void whenEveryHubIsCrowdedAnIdleUnitDoesNotLook() {
    rig.scripts.forEach(script -> script.crowded = true);
    rig.deliver(UnitRig.CROWDED);
    rig.runFor(300_000);
    assertThat(rig.dials).containsExactly(0);
  }

  @Test
  void whenEveryHubIsCrowdedTheUnitLooksLessAndLessOften() {
    rig.scripts.forEach(script -> script.crowded = true);
    rig.deliver(UnitRig.CROWDED);
    writeFor(60_000);
    assertThat(rig.dials).containsExactly(0, 1, 2);
    writeFor(240_000);
    assertThat(rig.dials).hasSize(1 + 3 * 2);
    assertThat(rig.node.hub().id()).isZero();
  }

  @Test
  void aCrowdedHubIsBetterThanNone() {
    rig.scripts.forEach(script -> script.crowded = true);
    rig.scripts.get(0).paused = true;
    assertThat(rig.saveOne()).isLessThan(600);
  }

  @Test
  void aHubThatAnswersLateIsLeftForAPromptOneOnly() {
    rig.scripts.get(0).lateMillis = 150;
    rig.scripts.get(1).lateMillis = 150;
    writeFor(4_000);
    assertThat(rig.node.hub().id()).isEqualTo(2);

    writeFor(60_000);
    assertThat(rig.sent)
        .filteredOn(sent -> sent.message() instanceof Append)
        .noneMatch(sent -> sent.hub() == 1);
    assertThat(rig.node.hub().id()).isEqualTo(2);
  }

  @Test
  void whenItsOwnLinkSlowsDownTheUnitStays() {
    rig.oneWayMillis = 90;
    writeFor(30_000);
    assertThat(rig.sent)
        .filteredOn(sent -> sent.message() instanceof Append)
        .allMatch(sent -> sent.hub() == 0);
    assertThat(rig.dials).hasSizeLessThan(10);
  }

  @Test
  void itDoesNotReturnToAHomeThatIsCatchingUp() {
    rig.scripts.get(0).behind = true;
    rig.cutLinks();
    writeFor(30_000);
    assertThat(rig.node.hub().id()).isEqualTo(1);

    rig.scripts.get(0).behind = false;
    assertThat(rig.runUntil(() -> rig.node.hub().id() == 0)).isLessThan(20_000);
  }

  @Test
  void itReturnsHomeLater() {
    rig.scripts.get(0).paused = true;
    rig.saveOne();
    rig.scripts.get(0).paused = false;
    assertThat(rig.runUntil(() -> rig.node.hub().id() == 0)).isBetween(5_000L, 20_000L);
  }

  @Test
  void aUnitThatWritesNothingDoesNotLookForItsHome() throws IOException {
    rig = new UnitRig();
    rig.scripts.get(0).down = true;
    rig.runFor(1_000);
    rig.dials.clear();

    rig.runFor(300_000);

    assertThat(rig.dials).isEmpty();
  }

  @Test
  void hubsThatAreTooFarBehindToAnswerADialPromptlyAreSeldomDialledOrAskedAgain() {
    rig.scripts.forEach(script -> script.signers = List.of());
    rig.scripts.subList(1, 5).forEach(script -> script.lateMillis = 3_000);
    rig.append(Records.of("a", 1, 0));
    rig.runFor(20_000);
    rig.dials.clear();
    rig.sent.clear();

    rig.runFor(600_000);

    assertThat(rig.dials).isEmpty();
    assertThat(rig.sent).hasSizeLessThanOrEqualTo(60);
  }

  @Test
  void aLyingHomeIsVisitedLessAndLessOften() {
    rig.scripts.get(0).signers = List.of();
    int delayed = 0;
    while (rig.nowMillis < 600_000) {
      delayed += rig.saveOne() > 200 ? 1 : 0;
      rig.runFor(1_000);
    }
    assertThat(delayed).isBetween(2, 7);
  }

  @Test
  void aHomeThatOnlyCollectsReceiptsForWhatOthersSpreadTeachesNoPatience() {
    rig.scripts.get(0).collects = true;
    long longestMillis = 0;
    while (rig.nowMillis < 300_000) {
      longestMillis = Math.max(longestMillis, rig.saveOne());
      rig.runFor(1_000);
    }
    assertThat(longestMillis).isLessThan(1_000);
  }

  @Test
  void patienceThatSlowSavesTaughtDoesNotKeepItAtAHubThatSavesNothing() {
    long usualMillis = rig.gatherMillis;
    rig.gatherMillis = 7_000;
    for (int record = 0; record < 5; record++) {
      rig.saveOne();
    }
    rig.gatherMillis = usualMillis;
    rig.runFor(10_000);

    rig.scripts.get(rig.node.hub().id()).signers = List.of();

    assertThat(rig.saveOne()).isLessThan(5_000);
  }

  @Test
  void aHubThatWasDownIsSoonFoundThoughTheOthersAskForPatience() {
    rig.handle(new UnitEvent.UseHubs(List.of(0, 1, 2)));
    rig.scripts.get(1).down = true;
    for (int liar : List.of(0, 2)) {
      rig.scripts.get(liar).signers = List.of();
      rig.scripts.get(liar).patienceMillis = 25_000;
      rig.scripts.get(liar).candid = true;
    }
    writeFor(10_000);

    rig.scripts.get(1).down = false;

    assertThat(rig.runUntilSaved()).isLessThan(5_000);
  }

  @Test
  void aPartitionCausesNoThrashingAndEndsInASave() {
    rig.scripts.forEach(script -> script.signers = List.of(0, 1));
    for (int second = 0; second < 300; second++) {
      rig.append(Records.of("s" + second, 1, 0));
      rig.runFor(1_000);
    }
    assertThat(rig.node.progress().accepted()).isEqualTo(305);
    assertThat(rig.dials).hasSizeLessThan(30);
    assertThat(rig.recordsSent()).isLessThan(320);

    rig.scripts.forEach(script -> script.signers = List.of(0, 1, 2, 3));
    assertThat(rig.runUntilSaved()).isLessThan(4_000);
  }

  @Test
  void receiptsFromTwoSidesOfAPartitionAddUp() {
    rig.scripts.get(0).signers = List.of(0, 3);
    rig.scripts.get(1).signers = List.of(1, 4);
    rig.saveOne();
    assertThat(rig.dials).containsExactly(0, 1);
  }

  @Test
  void withEveryHubDownItDialsSlowlyAndSaysWhy() {
    rig.scripts.forEach(script -> script.down = true);
    rig.cutLinks();
    rig.append(Records.of("a", 1, 0));
    rig.runFor(60_000);
    assertThat(rig.dials).hasSizeLessThan(160);
    assertThat(rig.node.trouble()).endsWith(" is down");

    rig.scripts.get(3).down = false;
    assertThat(rig.runUntilSaved()).isLessThan(4_000);
  }

  @Test
  void aBacklogFillsASlowLinkWithoutLookingLikeAStall() throws IOException {
    rig = slowRig();
    rig.append(Records.of("a", 2_000, 1_000));
    rig.append(Records.of("large", 1, 1_000_000));
    long leastMillis = 3_050_000 / rig.uplinkBytesPerMilli;

    assertThat(rig.runUntilSaved()).isLessThan(leastMillis * 11 / 10);
    assertThat(rig.dials).containsExactly(0);
  }

  @Test
  void aSlowLinkThatDropsEveryTwentySecondsStillFinishes() throws IOException {
    rig = slowRig();
    rig.append(Records.of("a", 4_000, 1_000));
    int drops = 0;
    for (; rig.node.progress().unsaved() > 0 && drops < 10; drops++) {
      rig.runFor(20_000);
      rig.cutLinks();
    }
    assertThat(drops).isEqualTo(4);
  }

  @Test
  void chosenHubsReplaceTheHomesAtOnce() {
    rig.handle(new UnitEvent.UseHubs(List.of()));
    rig.append(Records.of("a", 1, 0));
    rig.runFor(60_000);
    assertThat(rig.sent).isEmpty();

    rig.handle(new UnitEvent.UseHubs(List.of(4)));
    rig.runUntilSaved();
    assertThat(rig.sent).extracting(UnitRig.Sent::hub).containsOnly(4);
  }

  private void writeFor(long millis) {
    for (long endMillis = rig.nowMillis + millis; rig.nowMillis < endMillis; rig.runFor(100)) {
      rig.append(Records.of("at" + rig.nowMillis, 1, 0));
    }
  }

  /** Half a megabit a second, with a round trip of 140 ms. */
  private static UnitRig slowRig() throws IOException {
    UnitRig slow = new UnitRig();
    slow.oneWayMillis = 70;
    slow.gatherMillis = 500;
    slow.uplinkBytesPerMilli = 62;
    return slow;
  }
}
