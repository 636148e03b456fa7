package muster.lab.timed;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** A hub must hear of the shares that it takes, to keep room back for them in a partition. */
class ShareRoomTest {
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
