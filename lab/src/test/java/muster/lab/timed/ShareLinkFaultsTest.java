package muster.lab.timed;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import muster.proof.roster.ReleaseLevel;
import muster.proof.roster.RosterChange;
import muster.protocol.share.Attached;
import muster.protocol.share.Keepers;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Each kind of transfer through one hub's link, of a random rate, which may break at random. It
 * must end, and put little more on that link than it needs. {@code -Dmuster.seeds=A..B} tries other
 * seeds.
 */
class ShareLinkFaultsTest {
  /** What may cross the link, as a multiple of what must. */
  private static final double MAX_COST = 2;

  private static final int SMALL_MESSAGES_BYTES = 100_000;

  static LongStream seeds() {
    return ShareFaultsTest.seeds();
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void filesLeave(long seed) {
    Site site = new Site(seed);
    site.cluster.unitStays = true;
    site.attachFiles();
    Keepers keepers = site.keepers();
    site.awaitThrough(
        site.bytes + site.bytes * (keepers.receipts() - 1) / keepers.needed(),
        site.cluster.unsaved::isEmpty);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aFileIsFetched(long seed) {
    Site site = new Site(seed);
    site.saveFilesElsewhere();
    Attached file = site.cluster.saved.getFirst();
    ShareCluster.Reading[] reading = {new ShareCluster.Reading(site.hub, file)};
    site.awaitThrough(
        file.file().size(),
        () -> {
          if (reading[0].hasFailed()) {
            reading[0] = new ShareCluster.Reading(site.hub, file);
          }
          return Arrays.equals(reading[0].poll(), site.cluster.bytesOf(file));
        });
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aHubThatWasAwayGetsItsShares(long seed) {
    Site site = new Site(seed);
    site.hub.crash();
    site.saveFilesElsewhere();
    site.hub.start();
    site.awaitThrough(
        site.bytes / site.keepers().needed(),
        () -> site.hub.disk.shares.size() == site.cluster.saved.size());
  }

  /** All other earlier hubs but one are gone, so the rest depends on this one's shares. */
  @ParameterizedTest
  @MethodSource("seeds")
  void aRetiredHubHandsItsSharesOver(long seed) {
    Site site = new Site(seed, 5);
    ShareCluster cluster = site.cluster;
    site.saveFilesElsewhere();
    cluster.hubs.subList(1, 5).forEach(ShareCluster.Member::destroy);
    cluster.changeHubs(4, List.of(0, 1, 2, 3, 4), 1, 0, true);
    site.awaitThrough(site.bytes * 3, () -> site.hub.node().hasHandedOver());
    site.hub.destroy();
    for (Attached file : cluster.saved) {
      assertThat(cluster.fetch(cluster.hubs.getLast(), file)).isEqualTo(cluster.bytesOf(file));
    }
  }

  /** A cluster, and the link of its first hub. */
  private static final class Site {
    final SplittableRandom random;
    final ShareCluster cluster;
    final ShareCluster.Member hub;
    long bytes;

    Site(long seed) {
      this(seed, new SplittableRandom(~seed).nextInt(5, 14));
    }

    Site(long seed, int hubs) {
      random = new SplittableRandom(seed);
      cluster = new ShareCluster(seed, hubs, 1, 1);
      cluster.change(new RosterChange.SetRelease(ReleaseLevel.V0_5));
      cluster.change(new RosterChange.SetRelease(ReleaseLevel.V0_5_1));
      hub = cluster.hubs.getFirst();
    }

    Keepers keepers() {
      return Keepers.of(cluster.roster, 0);
    }

    void attachFiles() {
      bytes =
          IntStream.range(0, random.nextInt(1, 5))
              .mapToLong(_ -> cluster.attach(random.nextInt(50_000, 700_000)).file().size())
              .sum();
    }

    void saveFilesElsewhere() {
      cluster.home = 1;
      attachFiles();
      cluster.saveAll();
      cluster.run(20);
    }

    /** Makes the link poor, and runs until that is done. */
    void awaitThrough(long neededBytes, BooleanSupplier isDone) {
      int kilobits = 8 << random.nextInt(7);
      int callSeconds = random.nextInt(3) == 0 ? Integer.MAX_VALUE : random.nextInt(8, 40);
      int outageSeconds = random.nextBoolean() ? 1 : random.nextInt(2, 120);
      String link =
          "%d kbit/s, up for %d s and down for %d".formatted(kilobits, callSeconds, outageSeconds);
      ThinLink up = new ThinLink(kilobits);
      ThinLink down = new ThinLink(kilobits);
      hub.uplink = up;
      hub.downlink = down;
      long leftSeconds = 120 + 4 * neededBytes * 8 / (1_000L * kilobits);
      while (leftSeconds > 0 && !cluster.runUntil(isDone, Math.min(callSeconds, leftSeconds))) {
        leftSeconds -= callSeconds;
        hub.hangUp();
        cluster.run(outageSeconds);
        hub.redial();
      }
      assertThat(isDone.getAsBoolean()).as("it ends at " + link).isTrue();
      assertThat(Math.max(up.largeBytes, down.largeBytes))
          .as("the bytes for %,d at %s", neededBytes, link)
          .isLessThan((long) (MAX_COST * neededBytes) + SMALL_MESSAGES_BYTES);
    }
  }
}
