package muster.lab.timed;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import muster.lab.timed.ShareCluster.Member;
import muster.protocol.share.Attached;
import muster.protocol.share.Keepers;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A saved file whose holders do not hear each other looks like an upload that broke off. */
class SilentHoldersTest {
  private static final List<Integer> HOLDERS = List.of(1, 2);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void oneCutLinkDoesNotEndAHandOver(boolean lossIsKnown) {
    ShareCluster cluster = withTwoSharesLeft(lossIsKnown);
    cluster.cutLinks.add(Set.copyOf(HOLDERS));
    cluster.startAll();
    cluster.changeHubs(2, HOLDERS, 1, 0);

    assertOutlivesTheRetiredHubs(cluster);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aHolderWhoseDiskGivesErrorsIsNotTakenToHaveNoShare(boolean inListings) {
    ShareCluster cluster = withTwoSharesLeft(true);
    cluster.hubs.get(1).disk.setFailing(!inListings, inListings, false);
    cluster.run(5);
    cluster.startAll();
    cluster.run(30);
    Member holder = cluster.hubs.get(2);
    assertThat(holder.node().refillingHubs()).contains(0, 3, 4, 5);

    cluster.hubs.get(1).disk.setFailing(false, false, false);

    assertThat(cluster.runUntil(() -> holder.node().refillingHubs().isEmpty(), 120)).isTrue();
  }

  @Test
  void aHubThatOthersReachIsNotPassedOver() {
    ShareCluster cluster = savedAtTheFewestHubs(new ShareCluster(1, 3, 1, 0));
    loseShares(cluster.hubs.getFirst(), false);
    cluster.cutLinks.add(Set.of(1, 2));
    cluster.startAll();
    cluster.changeHubs(1, List.of(1), 1, 0);
    cluster.hubs.get(1).stalledUntilMillis = cluster.millis + 30_000;

    assertOutlivesTheRetiredHubs(cluster);
  }

  @Test
  void anUploadThatBrokeOffDoesNotHoldUpTheReplacementOfADeadHub() {
    ShareCluster cluster = withTwoSharesLeft(false);
    cluster.hubs.get(1).destroy();
    cluster.startAll();
    cluster.hubs.get(1).crash();
    cluster.changeHubs(2, HOLDERS, 1, 0);

    assertThat(cluster.runUntil(() -> cluster.hubs.get(2).node().hasHandedOver(), 60)).isTrue();
  }

  @ParameterizedTest
  @MethodSource("muster.lab.timed.ShareFaultsTest#seeds")
  void noLossWithinTheBudgetAndNoSilenceEndsAHandOverEarly(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    int liars = random.nextInt(2);
    int crashes = random.nextInt(1, 3);
    int count = 2 * (crashes + liars) + random.nextInt(4, 6);
    ShareCluster cluster = savedAtTheFewestHubs(new ShareCluster(seed, count, crashes, liars));
    List<Member> holders = new ArrayList<>(cluster.hubs);
    holders.removeIf(hub -> hub.disk.shares.isEmpty());
    Collections.shuffle(holders, random);
    for (int lost = 0; lost < crashes + liars; lost++) {
      loseShares(holders.removeLast(), lost < crashes && random.nextBoolean());
    }
    Member apart = holders.removeLast();
    holders.forEach(hub -> cluster.cutLinks.add(Set.of(hub.id, apart.id)));
    cluster.startAll();
    // A hub that is down counts as lost, so only known losses can keep it from being passed over.
    if (cluster.hubs.stream().filter(hub -> hub.diskLosses > 0).count() == crashes
        && random.nextBoolean()) {
      apart.crash();
    }
    List<Integer> retired =
        cluster.hubs.stream()
            .filter(hub -> hub.equals(apart) || random.nextBoolean())
            .map(hub -> hub.id)
            .toList();
    cluster.changeHubs(retired.size(), retired, crashes, liars);

    assertOutlivesTheRetiredHubs(cluster);
  }

  @ParameterizedTest
  @MethodSource("muster.lab.timed.ShareFaultsTest#seeds")
  void afterADeclaredLossOnlyTheChangeThatRetiresAHolderWaitsForAShortFile(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    int liars = random.nextInt(2);
    ShareCluster cluster =
        savedAtTheFewestHubs(new ShareCluster(seed, random.nextInt(8, 13), 2, liars));
    int needed = Keepers.of(cluster.roster, 0).needed();
    List<Member> holders = List.copyOf(cluster.hubs.subList(0, needed));
    int emptied = random.nextInt(4);
    cluster.hubs.stream().skip(needed).forEach(hub -> loseShares(hub, hub.id < needed + emptied));
    holders.getFirst().crash();
    cluster.hubs.stream().skip(needed).forEach(Member::start);

    for (int change = random.nextInt(1, 4); change > 0; change--) {
      List<Member> others = new ArrayList<>(cluster.serving());
      others.removeAll(holders);
      Member retired = others.get(random.nextInt(others.size()));
      // An ordinary change does without f + b hubs, the emptied and the one that is down together.
      boolean forced = cluster.roster.lastForcedEpoch() == 0 || emptied + 1 > 2 + liars;
      cluster.changeHubs(1, List.of(retired.id), 2, liars, forced);
      assertThat(cluster.runUntil(() -> isCalledDone(cluster), 120)).as("it ends").isTrue();
      retired.destroy();
      cluster.serving().stream()
          .filter(hub -> hub.node != null && random.nextBoolean())
          .forEach(Member::start);
      cluster.run(random.nextInt(10));
    }
    cluster.changeHubs(1, List.of(holders.get(random.nextInt(needed)).id), 2, liars);

    assertOutlivesTheRetiredHubs(cluster);
  }

  /** With 3 hubs no other has a share. With 8 one has, which may lie, or be down as well. */
  @ParameterizedTest
  @CsvSource({"3, 0, true", "8, 1, true", "8, 1, false"})
  void aStoppedHolderOfAShortFileIsAwaitedWhoeverSpeaksForIt(
      int count, int liars, boolean othersRun) {
    ShareCluster cluster = withTheFirstHolderDownAfterALoss(count, liars);
    if (!othersRun) {
      cluster.hubs.get(1).crash();
    }
    cluster.changeHubs(1, List.of(0), 1, liars);

    assertThat(cluster.runUntil(() -> isCalledDone(cluster), 60)).isFalse();
    assertThat(cluster.hubs.getLast().node().awaitedHubs()).containsExactly(0);
    assertOutlivesTheRetiredHubs(cluster);
  }

  @Test
  void norDoHoldersThatRanInTurnEndTheCaution() {
    ShareCluster cluster = withTheFirstHolderDownAfterALoss(8, 1);
    cluster.hubs.get(1).crash();
    cluster.hubs.getFirst().start();
    cluster.run(30);
    cluster.hubs.getFirst().crash();
    cluster.hubs.get(1).start();
    cluster.changeHubs(1, List.of(0), 1, 1);

    assertOutlivesTheRetiredHubs(cluster);
  }

  @Test
  void theOtherHolderNamesTheFileAndTheAuthorityCanGiveItUp() {
    ShareCluster cluster = withTheFirstHolderDownAfterALoss(8, 1);
    cluster.changeHubs(1, List.of(0), 1, 1);
    cluster.run(30);
    assertThat(cluster.hubs.get(1).warnings)
        .singleElement()
        .asString()
        .contains(cluster.saved.getFirst().file().hash().hex(), "h1");

    cluster.changeHubs(0, List.of(), 1, 1, true);

    assertThat(cluster.runUntil(() -> isCalledDone(cluster), 60)).isTrue();
  }

  @Test
  void aLiarThatNeverAnswersCostsOnlyAForcedChange() {
    ShareCluster cluster = savedAtTheFewestHubs(new ShareCluster(1, 8, 1, 1));
    cluster.startAll();
    cluster.hubs.get(7).lie = _ -> null;
    cluster.changeHubs(0, List.of(), 1, 1, true);
    cluster.run(30);
    cluster.changeHubs(1, List.of(7), 1, 1);
    assertThat(cluster.runUntil(() -> isCalledDone(cluster), 60)).isFalse();

    cluster.changeHubs(0, List.of(), 1, 1, true);

    assertThat(cluster.runUntil(() -> isCalledDone(cluster), 60)).isTrue();
  }

  @Test
  void onceEveryHubHasFoundNoShortFileADeadOneCanBeReplacedByHubsThatAreAllNew() {
    ShareCluster cluster = withTheFirstHolderDownAfterALoss(3, 0);
    cluster.startAll();
    cluster.run(30);
    cluster.hubs.getFirst().destroy();
    cluster.hubs.subList(1, 3).forEach(Member::start);
    cluster.changeHubs(3, List.of(0, 1, 2), 1, 0);

    assertThat(cluster.runUntil(() -> isCalledDone(cluster), 60)).isTrue();
    assertOutlivesTheRetiredHubs(cluster);
  }

  /** The first hubs have just enough shares, and a forced change has ended without one of them. */
  private static ShareCluster withTheFirstHolderDownAfterALoss(int count, int liars) {
    ShareCluster cluster = savedAtTheFewestHubs(new ShareCluster(1, count, 1, liars));
    int needed = Keepers.of(cluster.roster, 0).needed();
    assertThat(needed).isEqualTo(liars + 1);
    cluster.hubs.stream().skip(needed).forEach(hub -> loseShares(hub, false));
    cluster.startAll();
    cluster.hubs.getFirst().crash();
    cluster.changeHubs(0, List.of(), 1, liars, true);
    assertThat(cluster.runUntil(() -> isCalledDone(cluster), 120)).isTrue();
    cluster.run(10);
    return cluster;
  }

  /** Six hubs, of which two rebuild a file. Only the holders run. */
  private static ShareCluster withTwoSharesLeft(boolean lossIsKnown) {
    ShareCluster cluster = savedAtTheFewestHubs(new ShareCluster(1, 6, 1, 0));
    loseShares(cluster.hubs.getFirst(), lossIsKnown);
    return cluster;
  }

  private static ShareCluster savedAtTheFewestHubs(ShareCluster cluster) {
    cluster.hubs.stream().skip(Keepers.of(cluster.roster, 0).receipts()).forEach(Member::crash);
    cluster.attach(3_000);
    cluster.saveAll();
    cluster.run(10);
    return cluster;
  }

  private static void loseShares(Member hub, boolean lossIsKnown) {
    if (lossIsKnown) {
      hub.destroy();
    } else {
      hub.crash();
      hub.disk.shares.clear();
    }
  }

  /** The faults end only if the hand-over waits for that. */
  private static void assertOutlivesTheRetiredHubs(ShareCluster cluster) {
    if (!cluster.runUntil(() -> isCalledDone(cluster), 30)) {
      cluster.cutLinks.clear();
      cluster.startAll();
      assertThat(cluster.runUntil(() -> isCalledDone(cluster), 120)).as("it ends").isTrue();
    }
    cluster.hubs.stream().filter(hub -> !cluster.serving().contains(hub)).forEach(Member::destroy);
    cluster.cutLinks.clear();
    Attached photo = cluster.saved.getFirst();
    assertThat(cluster.fetch(cluster.hubs.getLast(), photo)).isEqualTo(cluster.bytesOf(photo));
  }

  private static boolean isCalledDone(ShareCluster cluster) {
    return cluster.serving().stream()
        .anyMatch(hub -> hub.node != null && hub.node().awaitedHubs().isEmpty());
  }
}
