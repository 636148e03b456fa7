package muster.lab.timed;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import muster.protocol.share.Attached;
import muster.protocol.share.Keepers;
import muster.protocol.share.ShareName;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Random faults while files are sent. {@code -Dmuster.seeds=A..B} tries other seeds. */
class ShareFaultsTest {
  static LongStream seeds() {
    String[] ends = System.getProperty("muster.seeds", "1..12").split("\\.\\.", 2);
    return LongStream.rangeClosed(Long.parseLong(ends[0]), Long.parseLong(ends[1]));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void everyFileIsSavedInTheEndAndThenSurvivesTheWorstLoss(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    int crashes = random.nextInt(1, 4);
    ShareCluster cluster = new ShareCluster(seed, 2 * crashes + random.nextInt(3, 9), crashes, 1);
    ShareCluster.Member liar = cluster.hubs.get(random.nextInt(3));
    liar.lieAtRandom(random.split(), random.nextDouble());
    Set<ShareCluster.Member> emptied = new HashSet<>();
    cluster.onSaved =
        attached ->
            assertThat(IntStream.rangeClosed(0, cluster.roster.quorum().epoch()))
                .as("enough shares when it is called saved")
                .anyMatch(epoch ->
                    cluster.serving().stream()
                            .filter(hub ->
                                emptied.contains(hub)
                                    || hub.disk.shares.containsKey(
                                        attached.name(
                                            epoch, ShareName.lineageOf(cluster.roster, epoch))))
                            .count()
                        >= Keepers.of(cluster.roster, epoch).needed() + crashes + 1);

    for (int step = 0; step < 40; step++) {
      ShareCluster.Member hub = cluster.serving().get(random.nextInt(cluster.serving().size()));
      switch (random.nextInt(10)) {
        case 0, 1, 2 -> cluster.attach(random.nextInt(1, 1 << random.nextInt(8, 21)));
        case 3 -> hub.crash();
        case 4 -> cluster.hubs.get(cluster.home).crash();
        case 5 -> cluster.cutUnitsLink();
        case 6 -> {
          if (emptied.size() < crashes && emptied.add(hub)) {
            hub.destroy();
          }
        }
        case 7 ->
            cluster.changeHubs(
                cluster.serving().size() > 2 * crashes + 3 ? random.nextInt(3) : 1,
                List.of(hub.id),
                crashes,
                1);
        default -> cluster.startAll();
      }
      long until = cluster.millis + random.nextInt(1_500);
      boolean _ = cluster.runUntil(() -> cluster.millis >= until, 2);
    }
    cluster.startAll();
    cluster.saveAll();
    cluster.run(240);

    List<ShareCluster.Member> honest = new ArrayList<>(cluster.serving());
    honest.remove(liar);
    Collections.shuffle(honest, random);
    cluster.hubs.stream()
        .filter(hub -> !hub.equals(liar) && honest.indexOf(hub) < crashes)
        .forEach(ShareCluster.Member::destroy);
    liar.lie = _ -> null;
    for (Attached attached : cluster.saved) {
      assertThat(
              Arrays.equals(cluster.fetch(honest.getLast(), attached), cluster.bytesOf(attached)))
          .as("%s is read back", attached)
          .isTrue();
    }
  }
}
