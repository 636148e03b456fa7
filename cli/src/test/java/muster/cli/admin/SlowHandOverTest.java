package muster.cli.admin;

import static muster.cli.read.RunningCluster.eventually;
import static muster.cli.read.RunningCluster.muster;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import muster.cli.read.RunningCluster.Ran;
import muster.client.read.HubClient;
import muster.hub.HubOptions;
import org.junit.jupiter.api.Test;

/** {@code roster submit} waits for a hand-over that running hubs are still at. */
class SlowHandOverTest extends OnAFreshCluster {
  /** Longer than the command waits for hubs that have yet to join. */
  private static final Duration DELAY = Duration.ofSeconds(7);

  @Test
  void submitWaitsUntilTheNewHubsHaveRoomForTheirShares() throws Exception {
    Path photo = Files.write(root.resolve("bridge.jpg"), new byte[1_000_000]);
    site.start("h0", "h1", "h2");
    site.append(
            "u0",
            "60s",
            "{'kind':'road','key':'R1','op':'set','value':'closed','attach':['" + photo + "']}")
        .exitedWith(0);
    List<String> newHubs = List.of("h3", "h4");
    site.sign("add", site.csv(newHubs), "--retire=h0,h1").exitedWith(0);
    // Room for records, and not for shares.
    AtomicLong freeBytes = new AtomicLong((40 << 20) + 500_000);
    for (String hub : newHubs) {
      muster("join", site.dir(hub), "--trust", site.trust, "--roster", site.change).exitedWith(0);
      site.startOnDiskWhose("freeBytes", freeBytes::get, hub, HubOptions.DEFAULT);
    }
    eventually(() -> submit("0s"), ran -> ran.exitCode() == 3);
    eventually(() -> HubClient.open(site.dir("h2")).status().hubsSaving(), hubs -> hubs == 3);

    CompletableFuture<Ran> submitted = CompletableFuture.supplyAsync(() -> submit("10m"));
    Thread.sleep(DELAY);
    assertThat(submitted).isNotDone();
    freeBytes.set(1L << 40);

    submitted.get().exitedWith(0);
  }

  private Ran submit(String wait) {
    return muster("roster", "submit", site.dir("h2"), site.change, "--wait", wait);
  }
}
