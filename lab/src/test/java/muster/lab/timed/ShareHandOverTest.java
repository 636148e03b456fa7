package muster.lab.timed;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import muster.lab.timed.ShareCluster.Member;
import muster.protocol.share.Attached;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** When a change of hubs is called done, with three hubs of which any one rebuilds a file. */
class ShareHandOverTest {
  private static final List<Integer> FIRST = List.of(0, 1, 2);

  private final ShareCluster cluster = new ShareCluster(1, 3, 1, 0);
  private final List<Member> first = List.copyOf(cluster.hubs);
  private final Attached photo = cluster.attach(1_000);

  @BeforeEach
  void save() {
    cluster.saveAll();
    cluster.run(5);
  }

  @Test
  void retiredHubsAreAwaitedAndCalledAgainAfterEveryHubHasRestarted() {
    cluster.changeHubs(3, FIRST, 1, 0);
    setCapacity(0);
    cluster.run(5);
    assertThat(awaited()).isEqualTo(FIRST);

    cluster.hubs.forEach(Member::crash);
    cluster.serving().forEach(Member::start);
    setCapacity(1L << 40);
    cluster.run(120);
    assertThat(awaited()).isEqualTo(FIRST);
    assertThat(cluster.serving()).allMatch(hub -> hub.wantsRetiredUntilMillis > cluster.millis);

    cluster.startAll();
    assertOutlivesTheFirstHubs();
  }

  @Test
  void aHandOverStaysDoneForHubsThatRestartOrComeLater() {
    cluster.changeHubs(3, FIRST, 1, 0);
    assertOutlivesTheFirstHubs();
    cluster.serving().getFirst().destroy();
    cluster.serving().forEach(Member::start);
    cluster.changeHubs(3, List.of(3, 4, 5), 1, 0);
    assertOutlivesTheFirstHubs();
  }

  @Test
  void aHandOverStaysDoneAfterEveryHubHasFailedToReadItsNote() {
    cluster.changeHubs(3, FIRST, 1, 0);
    assertOutlivesTheFirstHubs();
    cluster.serving().forEach(hub -> hub.disk.setFailing(true, false, false));
    cluster.serving().forEach(Member::start);
    cluster.run(10);
    cluster.serving().forEach(hub -> hub.disk.setFailing(false, false, false));

    assertOutlivesTheFirstHubs();
  }

  @Test
  void aNoteThatCanNeverBeReadIsReplacedOnceItsHubHasLearntAllAgain() {
    cluster.changeHubs(2, FIRST, 1, 0);
    Member hub = cluster.serving().getFirst();
    hub.disk.note = new byte[0];
    hub.disk.noteIsUnreadable = true;
    hub.start();

    assertOutlivesTheFirstHubs();
    assertThat(hub.disk.noteIsUnreadable).isFalse();
  }

  @Test
  void hubsThatHaveAllLostTheirDisksAskForTheRetiredOnesWhichStillHaveTheFiles() {
    cluster.changeHubs(2, FIRST, 1, 0);
    assertThat(cluster.runUntil(() -> awaited().isEmpty(), 120)).isTrue();
    first.forEach(Member::crash);
    cluster.serving().forEach(Member::destroy);
    cluster.serving().forEach(Member::start);
    cluster.run(60);
    assertThat(awaited()).isEqualTo(FIRST);

    cluster.startAll();
    assertOutlivesTheFirstHubs();
  }

  @Test
  void hubsWithNoNoteDoNotWaitForThoseRetiredBeforeTheirUpgrade() {
    cluster.changeHubs(3, FIRST, 1, 0);
    assertOutlivesTheFirstHubs();
    for (Member hub : cluster.serving()) {
      hub.disk.note = null;
      hub.epochAtStart = 1;
      hub.start();
    }
    assertOutlivesTheFirstHubs();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anEmptiedHubsWordDoesNotMakeUpForASilentOne(boolean keepsItsRecords) {
    first.get(2).disk.shares.clear();
    first.get(0).destroy();
    if (keepsItsRecords) {
      first.get(0).diskLosses = 0;
      first.get(0).disk.note = new byte[0];
    }
    first.get(1).crash();
    first.get(0).start();
    cluster.changeHubs(1, List.of(1), 1, 0);
    cluster.run(30);
    cluster.serving().forEach(Member::start);
    cluster.run(30);
    assertThat(awaited()).containsExactly(1);

    cluster.startAll();
    assertThat(cluster.runUntil(() -> awaited().isEmpty(), 60)).isTrue();
    first.get(1).destroy();
    assertThat(cluster.fetch(cluster.hubs.getLast(), photo)).isEqualTo(cluster.bytesOf(photo));
  }

  @Test
  void itDoesOnceThatHubHasItsSharesBack() {
    first.get(0).destroy();
    cluster.startAll();
    cluster.run(30);
    first.get(1).destroy();
    first.get(0).start();
    cluster.changeHubs(1, List.of(1), 1, 0);

    assertThat(cluster.runUntil(() -> awaited().isEmpty(), 60)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aHubWhoseSharesAreDeletedWhileItRunsCountsAsEmptiedAcrossARestart(boolean noteIsUnreadable) {
    first.get(2).disk.shares.clear();
    first.get(1).crash();
    first.get(0).disk.deleteSharesFromOutside();
    cluster.run(5);
    first.get(0).disk.noteIsUnreadable = noteIsUnreadable;
    first.get(0).start();
    cluster.changeHubs(1, List.of(1), 1, 0);
    cluster.run(30);
    assertThat(awaited()).containsExactly(1);

    cluster.startAll();
    cluster.run(60);
    assertOutlivesTheFirstHubs();
  }

  @Test
  void peersThatSawNoLinkEndDoNotClearItUntilItHasThemBack() {
    cluster.run(30);
    setCapacity(0);
    first.get(2).disk.shares.clear();
    first.get(0).disk.deleteSharesFromOutside();
    cluster.run(30);
    assertThat(first.get(1).node().refillingHubs()).contains(0);

    setCapacity(1L << 40);
    cluster.run(60);
    first.get(1).destroy();
    cluster.changeHubs(1, List.of(1), 1, 0);
    assertThat(cluster.runUntil(() -> awaited().isEmpty(), 60)).isTrue();
  }

  @Test
  void aHubThatWasPassedOverIsAwaitedIfItReturnsWithTheOnlyShare() {
    first.get(0).disk.shares.clear();
    first.get(2).disk.shares.clear();
    first.get(1).crash();
    cluster.changeHubs(1, List.of(1), 1, 0);
    setCapacity(0);
    assertThat(cluster.runUntil(() -> awaited().isEmpty(), 20)).isTrue();

    cluster.startAll();
    cluster.run(5);

    assertThat(awaited()).containsExactly(1);
  }

  @Test
  void aRaisedBudgetWaitsUntilFilesAreCodedAgain() {
    cluster.changeHubs(4, List.of(), 3, 0);
    assertOutlivesTheFirstHubs();
  }

  @Test
  void aFileIsCodedAgainAlthoughItsFirstRecordIsLost() {
    cluster.records.clear();
    cluster.changeHubs(6, List.of(0, 1), 2, 1);
    assertThat(cluster.runUntil(() -> awaited().isEmpty(), 120)).isTrue();
  }

  @Test
  void aKeeperThatIsDownDoesNotHoldUpAHandOverThatOthersCanFinish() {
    first.getLast().destroy();
    cluster.changeHubs(3, List.of(), 2, 0);
    assertOutlivesTheFirstHubs();
  }

  @Test
  void norOneThatACodingWithFewerColumnsCanFinish() {
    ShareCluster shrinking = new ShareCluster(1, 6, 1, 0);
    shrinking.attach(1_000);
    shrinking.saveAll();
    shrinking.run(5);
    shrinking.hubs.get(2).destroy();
    shrinking.changeHubs(0, List.of(3, 4, 5), 1, 0);
    assertThat(shrinking.runUntil(() -> shrinking.hubs.getLast().node().hasHandedOver(), 120))
        .isTrue();
  }

  @Test
  void norARetiredHubThatReturnsAfterTheHandOver() {
    ShareCluster six = new ShareCluster(1, 6, 2, 0);
    Attached file = six.attach(1_000);
    Member returned = returnAfterAKeeperIsLost(six, 1L << 40);
    Member last = six.hubs.getLast();

    assertThat(six.runUntil(() -> last.node().awaitedHubs().isEmpty(), 120)).isTrue();
    returned.destroy();
    six.serving().subList(1, 3).forEach(Member::destroy);
    assertThat(six.fetch(last, file)).isEqualTo(six.bytesOf(file));
  }

  @Test
  void thatHubIsAwaitedAndKeepsItsShareUntilTheNewCodingIsSaved() {
    ShareCluster six = new ShareCluster(1, 6, 2, 0);
    six.attach(1_000);
    Member returned = returnAfterAKeeperIsLost(six, 0);

    assertThat(six.runUntil(() -> six.hubs.getLast().node().awaitedHubs().isEmpty(), 120))
        .isFalse();
    assertThat(returned.disk.shares).isNotEmpty();
  }

  /** Of the four hubs that take over, the old coding needs all, and a new one needs three. */
  private static Member returnAfterAKeeperIsLost(ShareCluster six, long capacityOfOneKeeper) {
    six.saveAll();
    six.run(5);
    six.changeHubs(4, List.of(0, 1, 2, 3, 4, 5), 2, 0);
    assertThat(
            six.runUntil(() -> six.hubs.stream().allMatch(hub -> hub.node().hasHandedOver()), 120))
        .isTrue();
    six.hubs.subList(0, 6).forEach(Member::crash);
    six.serving().forEach(Member::start);
    six.run(5);
    six.serving().getFirst().destroy();
    six.serving().get(1).capacityBytes = capacityOfOneKeeper;
    six.serving().forEach(Member::callRetiredHubs);
    Member returned = six.hubs.getFirst();
    returned.start();
    assertThat(six.runUntil(() -> six.hubs.getLast().node().awaitedHubs().contains(0), 30))
        .as("the hub that returns is awaited")
        .isTrue();
    return returned;
  }

  @Test
  void aStalledOrUnlistableDiskHasHandedNothingOver() {
    cluster.changeHubs(3, FIRST, 1, 0, true);
    setCapacity(0);
    first.subList(1, 3).forEach(Member::destroy);
    Member last = first.getFirst();
    for (int step = 0; step < 200; step++) {
      last.stalledUntilMillis = Long.MAX_VALUE;
      last.disk.listingsFail = step > 100;
      long _ = last.node().work();
      cluster.run(5);
      assertThat(last.node().hasHandedOver()).isFalse();
      assertThat(awaited()).contains(0);
    }
    last.stalledUntilMillis = 0;
    last.disk.listingsFail = false;
    setCapacity(1L << 40);
    assertOutlivesTheFirstHubs();
  }

  @Test
  void aForcedChangeWaitsForAHubThatWasSeenToOweUntilItIsForcedAgain() {
    first.subList(1, 3).forEach(Member::destroy);
    cluster.changeHubs(3, FIRST, 1, 0, true);
    setCapacity(0);
    cluster.run(10);
    cluster.hubs.forEach(Member::crash);
    cluster.serving().forEach(Member::start);
    cluster.run(60);
    assertThat(awaited()).containsExactly(0);

    cluster.changeHubs(0, List.of(), 1, 0, true);
    cluster.run(10);
    assertThat(awaited()).isEmpty();
  }

  /** As {@code resolve-fork --force} recalls the hubs of the other branch. */
  @Test
  void aHubThatAForcedChangeEnrolsAndRetiresIsCalledBeforeItIsGivenUp() {
    cluster.changeHubs(1, List.of(), 1, 0, true);
    cluster.changeHubs(0, List.of(3), 1, 0, true);
    Member recalled = cluster.hubs.getLast();
    recalled.disk.shares.putAll(first.getFirst().disk.shares);
    recalled.crash();
    first.forEach(hub -> hub.disk.shares.clear());
    cluster.run(2);
    assertThat(awaited()).contains(3);

    recalled.start();
    assertThat(cluster.runUntil(() -> awaited().isEmpty(), 60)).isTrue();
    recalled.destroy();
    assertThat(cluster.fetch(first.getFirst(), photo)).isEqualTo(cluster.bytesOf(photo));
  }

  @Test
  void aForcedChangeDoesWithoutAHubThatStaysAndIsDownWithinTheBudget() {
    first.subList(1, 3).forEach(Member::destroy);
    cluster.changeHubs(1, List.of(2), 1, 0, true);
    assertOutlivesTheFirstHubs();
  }

  @Test
  void norDoesItWaitForThatHubOverAFileOfWhichOnlyHubsThatStayHaveShares() {
    ShareCluster six = withOneShareOfTwoAtTheFirstHub();
    six.hubs.get(1).destroy();
    six.changeHubs(1, List.of(5), 2, 0, true);

    assertThat(six.runUntil(() -> six.hubs.getLast().node().awaitedHubs().isEmpty(), 120)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 5})
  void aFileThatNeedsThatHubIsSavedAgainOnceItReturns(int retired) {
    ShareCluster six = withOneShareOfTwoAtTheFirstHub();
    six.hubs.get(1).crash();
    six.changeHubs(1, List.of(retired), 2, 0, true);
    six.run(120);
    if (retired == 0) {
      assertThat(six.hubs.getLast().node().awaitedHubs()).contains(0);
    }

    six.startAll();
    six.run(120);
    assertThat(six.hubs.getLast().node().awaitedHubs()).isEmpty();
    assertThat(six.serving()).allMatch(hub -> !hub.disk.shares.isEmpty());
  }

  @Test
  void theNextChangeFreesNoHubWithAShareOfThatFile() {
    ShareCluster six = withOneShareOfTwoAtTheFirstHub();
    six.hubs.get(1).crash();
    six.changeHubs(1, List.of(5), 2, 0, true);
    six.run(120);
    six.changeHubs(1, List.of(0), 2, 0, false);
    six.run(120);

    assertThat(six.hubs.getLast().node().awaitedHubs()).contains(0);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void norDoesALaterOneWhateverRestartsCameBetween(int retired) {
    ShareCluster six = withOneShareOfTwoAtTheFirstHub();
    six.hubs.get(1).crash();
    six.changeHubs(1, List.of(5), 2, 0, true);
    six.run(30);
    six.hubs.get(5).destroy();
    six.changeHubs(1, List.of(4), 2, 0, false);
    assertThat(six.runUntil(() -> six.hubs.getLast().node().awaitedHubs().isEmpty(), 120))
        .as("a change that retires neither holder ends")
        .isTrue();
    six.hubs.get(4).destroy();
    six.serving().stream().filter(hub -> hub.id != 1).forEach(Member::start);

    assertWaitsForTheSecondShare(six, retired);
  }

  @Test
  void aHolderThatWasDownDuringTheForcedChangeIsNotFreedEither() {
    ShareCluster six = withOneShareOfTwoAtTheFirstHub();
    six.hubs.subList(0, 2).forEach(Member::crash);
    six.changeHubs(1, List.of(5), 2, 0, true);
    assertThat(six.runUntil(() -> six.hubs.getLast().node().awaitedHubs().isEmpty(), 120)).isTrue();
    six.hubs.getFirst().start();
    six.run(30);

    assertWaitsForTheSecondShare(six, 0);
  }

  @Test
  void aShareThatWasShownToBeLeftOverHoldsUpNoLaterChange() {
    ShareCluster six = withOneShareOfTwoAtTheFirstHub();
    six.hubs.get(1).destroy();
    six.changeHubs(1, List.of(5), 2, 0, true);
    six.run(30);
    six.startAll();
    six.run(30);
    six.hubs.getFirst().start();
    six.hubs.get(2).destroy();
    six.changeHubs(2, List.of(0, 2), 2, 0, false);

    assertThat(six.runUntil(() -> six.hubs.getFirst().node().hasHandedOver(), 120)).isTrue();
  }

  private static void assertWaitsForTheSecondShare(ShareCluster six, int retired) {
    six.changeHubs(1, List.of(retired), 2, 0, false);
    Member last = six.hubs.getLast();
    assertThat(six.runUntil(() -> last.node().awaitedHubs().isEmpty(), 120)).isFalse();

    six.hubs.get(1).start();
    assertThat(six.runUntil(() -> last.node().awaitedHubs().isEmpty(), 120)).isTrue();
    six.hubs.subList(0, 2).forEach(Member::destroy);
    Attached file = six.saved.getFirst();
    assertThat(six.fetch(last, file)).isEqualTo(six.bytesOf(file));
  }

  /** The second hub has the only other share. */
  private static ShareCluster withOneShareOfTwoAtTheFirstHub() {
    ShareCluster six = new ShareCluster(1, 6, 2, 0);
    six.attach(1_000);
    six.saveAll();
    six.run(5);
    six.hubs.subList(2, 6).forEach(hub -> hub.disk.shares.clear());
    six.hubs.forEach(Member::start);
    return six;
  }

  @Test
  void aHubWithFewOfManyFilesCanRetire() {
    IntStream.range(0, 1_300).forEach(_ -> cluster.attach(40));
    cluster.saveAll();
    cluster.changeHubs(1, List.of(), 1, 0);
    IntStream.range(0, 20).forEach(_ -> cluster.attach(40));
    cluster.saveAll();
    cluster.run(5);
    cluster.changeHubs(0, List.of(3), 1, 0);
    assertThat(cluster.runUntil(() -> cluster.hubs.get(3).node().hasHandedOver(), 60)).isTrue();
  }

  @Test
  void hubsThatHaveNoLinksWithEachOtherHearOfItThroughTheirNeighbours() {
    ShareCluster chain = new ShareCluster(1, 9, 3, 0);
    chain.reach = 1;
    chain.changeHubs(1, List.of(0), 3, 0);
    assertThat(
            chain.runUntil(
                () -> chain.hubs.stream().allMatch(hub -> hub.node().hasHandedOver()), 60))
        .isTrue();
  }

  private List<Integer> awaited() {
    return cluster.serving().getLast().node().awaitedHubs();
  }

  private void setCapacity(long bytes) {
    cluster.serving().forEach(hub -> hub.capacityBytes = bytes);
  }

  private void assertOutlivesTheFirstHubs() {
    assertThat(cluster.runUntil(() -> awaited().isEmpty(), 120)).isTrue();
    first.forEach(Member::destroy);
    assertThat(cluster.fetch(cluster.hubs.getLast(), photo)).isEqualTo(cluster.bytesOf(photo));
  }
}
