package muster.lab.timed;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import muster.proof.roster.ReleaseLevel;
import muster.proof.roster.RosterChange;
import muster.protocol.share.Attached;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Attachments at a hub with a poor link to its six peers, in virtual time. */
class ThinShareLinksTest {
  private static final int PHOTO_BYTES = 260_000;
  private static final int THIN_KBIT = 64;
  private static final int AMPLE_KBIT = 512;

  @Test
  void allOfItWorksOnASteadyLinkThatIsWider() {
    assertThat(leaves(AMPLE_KBIT)).isTrue();
    assertThat(isFetched(AMPLE_KBIT)).isTrue();
    assertThat(returnsAndGetsAShare(AMPLE_KBIT)).isTrue();
    assertThat(leavesThroughAModem(false)).isTrue();
  }

  @Test
  void aPhotoLeavesThroughAThinUplink() {
    assertThat(leaves(THIN_KBIT)).as("a peer has a share").isTrue();
  }

  @Test
  void aPhotoIsFetchedThroughAThinDownlink() {
    assertThat(isFetched(THIN_KBIT)).as("one of two fetches gives the photo").isTrue();
  }

  @Test
  void aReturningHubGetsAShareThroughAThinDownlink() {
    assertThat(returnsAndGetsAShare(THIN_KBIT)).as("the hub has a share").isTrue();
  }

  @Test
  void aPhotoLeavesThroughALinkThatKeepsBreaking() {
    assertThat(leavesThroughAModem(true)).as("a peer has a share").isTrue();
  }

  @ParameterizedTest
  @CsvSource({"1, 12000", "1, 600000", "3, 12000", "3, 600000"})
  void hubsThatCatchUpOnThinLinksHoldUpNoNewPhoto(int thinHubs, int missedBytes) {
    ShareCluster cluster = sevenHubs();
    cluster.change(new RosterChange.SetRelease(ReleaseLevel.V0_5));
    cluster.change(new RosterChange.SetRelease(ReleaseLevel.V0_5_1));
    List<ShareCluster.Member> thin = cluster.hubs.subList(7 - thinHubs, 7);
    thin.forEach(ShareCluster.Member::crash);
    IntStream.range(0, 3_600_000 / missedBytes).forEach(_ -> cluster.attach(missedBytes));
    cluster.saveAll();
    thin.forEach(hub -> hub.downlink = new ThinLink(THIN_KBIT));
    cluster.startAll();
    for (int photo = 0; photo < 4; photo++) {
      cluster.run(40);
      cluster.attach(1_500_000);
      assertThat(cluster.runUntil(cluster.unsaved::isEmpty, 15)).as("photo " + photo).isTrue();
    }
  }

  /** The thin link has time for six copies of the photo. */
  private static boolean leaves(int kilobitsPerSecond) {
    ShareCluster cluster = sevenHubs();
    cluster.unitStays = true;
    cluster.hubs.getFirst().uplink = new ThinLink(kilobitsPerSecond);
    cluster.attach(PHOTO_BYTES);
    return cluster.runUntil(() -> aPeerHasAShare(cluster), 200);
  }

  private static boolean isFetched(int kilobitsPerSecond) {
    ShareCluster cluster = sevenHubs();
    ShareCluster.Member reader = cluster.hubs.getLast();
    Attached photo = cluster.attach(PHOTO_BYTES);
    cluster.saveAll();
    cluster.run(10);
    reader.downlink = new ThinLink(kilobitsPerSecond);
    return IntStream.range(0, 2)
        .anyMatch(_ -> Arrays.equals(cluster.fetch(reader, photo), cluster.bytesOf(photo)));
  }

  /** The thin link has time for all twelve shares, and half as much again. */
  private static boolean returnsAndGetsAShare(int kilobitsPerSecond) {
    ShareCluster cluster = sevenHubs();
    ShareCluster.Member away = cluster.hubs.getLast();
    away.crash();
    for (int photo = 0; photo < 12; photo++) {
      cluster.attach(PHOTO_BYTES);
    }
    cluster.saveAll();
    away.downlink = new ThinLink(kilobitsPerSecond);
    away.start();
    return cluster.runUntil(() -> !away.disk.shares.isEmpty(), 300);
  }

  /** The photo takes 16 s to cross, and there is time for nine copies. */
  private static boolean leavesThroughAModem(boolean hangsUp) {
    ShareCluster cluster = sevenHubs();
    ShareCluster.Member site = cluster.hubs.getFirst();
    cluster.unitStays = true;
    site.uplink = new ThinLink(AMPLE_KBIT);
    cluster.attach(1_000_000);
    for (int call = 0; call < 12; call++) {
      if (cluster.runUntil(() -> aPeerHasAShare(cluster), 12)) {
        return true;
      }
      if (hangsUp) {
        site.redial();
      }
    }
    return false;
  }

  private static ShareCluster sevenHubs() {
    return new ShareCluster(1, 7, 1, 1);
  }

  private static boolean aPeerHasAShare(ShareCluster cluster) {
    return cluster.hubs.stream().skip(1).anyMatch(hub -> !hub.disk.shares.isEmpty());
  }
}
