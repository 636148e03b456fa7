package muster.lab.timed;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

/** A hub must hear of the shares that it takes, to keep room back for them in a partition. */
class ShareRoomTest {
  @Test
  void sharesThatARefillOrANewCodingBringsAreNotReported() {
    ShareCluster cluster = new ShareCluster(1, 3, 1, 0);
    cluster.attach(1_000);
    cluster.saveAll();
    cluster.run(5);
    cluster.hubs.forEach(hub -> hub.newShareBytes = 0);

    cluster.hubs.getLast().destroy();
    cluster.startAll();
    cluster.run(60);
    cluster.changeHubs(4, List.of(), 3, 0);
    cluster.run(60);

    assertThat(cluster.hubs).allMatch(hub -> !hub.disk.shares.isEmpty() && hub.newShareBytes == 0);
  }

  @Test
  void everyKeeperReportsEachNewShareOnce() {
    ShareCluster cluster = new ShareCluster(1, 3, 1, 0);
    cluster.hubs.getLast().crash();
    cluster.attach(1_000);
    cluster.attach(300_000);
    cluster.saveAll();
    cluster.run(120);

    // Each share is a whole file here, with a header and an allowance for the file system.
    assertThat(cluster.hubs.subList(0, 2))
        .allSatisfy(hub -> assertThat(hub.newShareBytes).isBetween(309_000L, 310_000L));
  }
}
