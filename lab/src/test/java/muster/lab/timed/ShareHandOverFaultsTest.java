package muster.lab.timed;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import muster.lab.timed.ShareCluster.Member;
import muster.proof.roster.Quorum;
import muster.protocol.share.Attached;
import muster.protocol.share.Keepers;
import muster.protocol.share.ShareName;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Hubs and budgets change while hubs restart, stall, lie and have failing disks. Retired hubs are
 * destroyed the moment that any honest hub says they may go. Seeds are as in {@link
 * ShareFaultsTest}.
 */
class ShareHandOverFaultsTest {
  @ParameterizedTest
  @MethodSource("muster.lab.timed.ShareFaultsTest#seeds")
  void onceAHandOverIsCalledDoneEveryFileSurvivesTheNewBudget(long seed) {
    Story story = new Story(seed);
    for (int round = 0; round < 3; round++) {
      story.saveFiles(round == 0 && seed % 12 == 0 ? 1_500 : 6);
      story.changeHubs();
      story.awaitHandOver();
    }
    story.readAfterTheWorstLoss();
  }

  private static final class Story {
    final SplittableRandom random;
    final ShareCluster cluster;
    final int liars;
    final List<Member> lying = new ArrayList<>();
    final List<Member> gone = new ArrayList<>();

    Story(long seed) {
      random = new SplittableRandom(seed);
      liars = random.nextInt(2);
      int crashes = random.nextInt(1, 3);
      cluster = new ShareCluster(seed, hubsFor(crashes), crashes, liars);
    }

    int hubsFor(int crashes) {
      return 2 * crashes + 3 * liars + 1 + random.nextInt(5);
    }

    /** Some hubs miss the files, and one upload may break off for good. */
    void saveFiles(int count) {
      if (liars > 0 && Collections.disjoint(lying, cluster.serving())) {
        lying.add(shuffled(cluster.serving()).getFirst());
        lying.getLast().lieAtRandom(random.split(), random.nextDouble());
      }
      shuffled(honest()).stream().limit(random.nextInt(crashes() + 1)).forEach(Member::crash);
      for (int i = 0; i < count; i++) {
        cluster.attach(random.nextInt(1, i == 0 ? 400_000 : 2_000));
      }
      // A unit whose own hub lies is promised progress, and no rate.
      while (!cluster.unsaved.isEmpty()) {
        int left = cluster.unsaved.size();
        assertThat(cluster.runUntil(() -> cluster.unsaved.size() <= Math.max(0, left - 100), 3_600))
            .isTrue();
      }
      cluster.attach(1_000);
      pass(random.nextInt(800));
      cluster.cutUnitsLink();
      cluster.unsaved.clear();
    }

    /** Up to {@code f} hubs are lost first. Records may have taken all room for new files. */
    void changeHubs() {
      List<Member> lost = shuffled(honest()).subList(0, random.nextInt(crashes() + 1));
      lost.forEach(Member::destroy);
      lost.stream().filter(_ -> random.nextBoolean()).forEach(gone::add);
      do {
        double retiring = random.nextInt(3) / 2.0;
        List<Integer> retired =
            cluster.serving().stream()
                .filter(hub -> gone.contains(hub) || random.nextDouble() < retiring)
                .map(hub -> hub.id)
                .toList();
        int crashes = random.nextInt(1, 4);
        int added = hubsFor(crashes) - cluster.serving().size() + retired.size();
        cluster.changeHubs(Math.max(retired.isEmpty() ? 1 : 0, added), retired, crashes, liars);
      } while (random.nextInt(5) == 0);
      cluster.hubs.forEach(
          hub -> hub.recordBytes = random.nextBoolean() ? 0 : hub.capacityBytes - (100 << 20));
    }

    void awaitHandOver() {
      for (int step = random.nextInt(30); step > 0 && !isCalledDone(); step--) {
        Member hub = shuffled(cluster.hubs).getFirst();
        switch (random.nextInt(8)) {
          case 0 -> hub.crash();
          case 1 -> cluster.serving().forEach(Member::crash);
          case 2 -> retired().forEach(Member::crash);
          case 3 -> hub.disk.readsFail = true;
          case 4 -> hub.disk.listingsFail = true;
          case 5 -> hub.disk.writesFail = true;
          case 6 -> hub.stalledUntilMillis = cluster.millis + random.nextInt(10_000);
          default -> restart();
        }
        boolean _ =
            cluster.runUntil(this::isCalledDone, (long) random.nextInt(3) * random.nextInt(4));
      }
      if (!isCalledDone()) {
        heal();
        assertThat(cluster.runUntil(this::isCalledDone, 3_600)).as("the hand-over ends").isTrue();
      }
      retired().forEach(Member::destroy);
      gone.addAll(retired());
      assertThat(cluster.saved).allMatch(this::survivesTheBudget);
      heal();
      cluster.hubs.forEach(hub -> hub.recordBytes = 0);
    }

    void readAfterTheWorstLoss() {
      List<Member> honest = shuffled(honest());
      honest.subList(0, crashes()).forEach(Member::destroy);
      lying.forEach(Member::destroy);
      for (Attached attached : shuffled(cluster.saved).subList(0, 18)) {
        assertThat(cluster.fetch(honest.getLast(), attached)).isEqualTo(cluster.bytesOf(attached));
      }
    }

    boolean isCalledDone() {
      Quorum present = cluster.roster.quorum();
      return cluster.hubs.stream()
          .filter(hub -> hub.node != null && !lying.contains(hub))
          .anyMatch(hub ->
              present.contains(hub.id)
                  ? hub.node().awaitedHubs().isEmpty()
                  : hub.node().hasHandedOver());
    }

    boolean survivesTheBudget(Attached attached) {
      return IntStream.rangeClosed(0, cluster.roster.quorum().epoch())
          .anyMatch(epoch -> {
            ShareName name = attached.name(epoch, ShareName.lineageOf(cluster.roster, epoch));
            return honest().stream().filter(hub -> hub.disk.shares.containsKey(name)).count()
                >= Keepers.of(cluster.roster, epoch).needed() + crashes();
          });
    }

    void heal() {
      for (Member hub : cluster.hubs) {
        hub.disk.readsFail = false;
        hub.disk.listingsFail = false;
        hub.disk.writesFail = false;
      }
      restart();
    }

    void restart() {
      cluster.hubs.stream()
          .filter(hub -> hub.node == null && !gone.contains(hub))
          .forEach(Member::start);
    }

    void pass(int millis) {
      long until = cluster.millis + millis;
      boolean _ = cluster.runUntil(() -> cluster.millis >= until, 1);
    }

    int crashes() {
      return cluster.roster.quorum().crashes();
    }

    List<Member> honest() {
      return cluster.serving().stream().filter(hub -> !lying.contains(hub)).toList();
    }

    List<Member> retired() {
      return cluster.hubs.stream()
          .filter(hub -> !cluster.roster.quorum().contains(hub.id))
          .toList();
    }

    <T> List<T> shuffled(List<T> items) {
      List<T> copy = new ArrayList<>(items);
      Collections.shuffle(copy, random);
      return copy;
    }
  }
}
