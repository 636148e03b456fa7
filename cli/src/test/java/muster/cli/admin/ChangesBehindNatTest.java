package muster.cli.admin;

import static muster.cli.read.RunningCluster.eventually;
import static muster.cli.read.RunningCluster.muster;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import muster.cli.cluster.FreePorts;
import muster.cli.read.RunningCluster.Ran;
import muster.client.read.HubClient;
import muster.hub.Hub;
import muster.hub.HubFolder;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Hubs h0 and h1 are public, h2 to h4 are behind NAT, and any three save and prove. */
class ChangesBehindNatTest {
  @TempDir Path root;
  private final Map<Integer, Hub> hubs = new HashMap<>();
  private int port;

  @BeforeEach
  void install() throws IOException {
    port = FreePorts.consecutive(7);
    sign("create", table(0, 1, 2, 3, 4), "--crashes=2", "--liars=0").exitedWith(0);
    install(0, 1, 2, 3, 4);
    Stream.of(0, 1, 2, 3, 4).forEach(this::assertComplete);
  }

  @AfterEach
  void stop() {
    hubs.values().forEach(Hub::close);
  }

  @Test
  void theLastWorkingPublicHubIsNeitherRetiredNorHidden() throws Exception {
    hubs.remove(1).close();
    // Four hubs in reach may also be h1, not yet missed, in place of one not yet heard.
    eventually(
        () -> Set.copyOf(HubClient.open(dir(2)).status().writableHubs()),
        Set.of("h0", "h2", "h3", "h4")::equals);

    assertThat(sign("retire-hub", "h0", "--hub", dir(2)).exitedWith(1).err())
        .contains("no public hub");
    sign("set", "h0", "--address=none").exitedWith(0);
    assertThat(submit(2, "0s").exitedWith(1).err()).contains("no public hub");
    assertComplete(2);
  }

  @Test
  void lostPublicHubsAreReplacedWithNoForceAndAnEmptiedHubFindsTheNewOnes() throws Exception {
    Stream.of(0, 1).forEach(hub -> hubs.remove(hub).close());
    for (int hub = 2; hub <= 4; hub++) {
      awaitReach(hub, 1);
    }

    sign("add", table(5, 6), "--retire=h0,h1", "--hub", dir(2)).exitedWith(0);
    install(5, 6);
    Stream.of(2, 3).forEach(hub -> submit(hub, "0s").exitedWith(3));
    eventually(() -> submit(4, "60s").exitCode(), code -> code == 0);
    Stream.of(2, 3, 4, 5, 6).forEach(this::assertComplete);
    assertThat(hubs.get(5).view().roster().lastForcedEpoch()).isZero();

    hubs.remove(3).close();
    Files.move(dir(3).resolve("data"), root.resolve("lost"));
    hubs.put(3, Hub.start(HubFolder.open(dir(3))));
    assertComplete(3);
  }

  @Test
  void aCopyOfAKeysFileThatIsUsedAgainMakesALostHub() throws IOException {
    hubs.remove(2).close();

    Ran again =
        muster("join", root.resolve("again"), "--invite", root.resolve("h2.copy"), "--json");
    assertThat(again.exitedWith(0).json().path("start").asText()).isEqualTo("lost");
  }

  @Test
  void theFileItselfDoesSoIfNoOtherHubIsInReachAndTheBudgetHasGrown() throws Exception {
    assertThat(exitOfAQueryAtHubsSetUpAgainFrom(".hubkey")).isEqualTo(3);
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/hubs-reinstalled-from-hubkey-prove-empty.md",
      withExceptions = AssertionError.class)
  void soDoesACopyFromBeforeItsUse() throws Exception {
    assertThat(exitOfAQueryAtHubsSetUpAgainFrom(".copy")).isEqualTo(3);
  }

  private int exitOfAQueryAtHubsSetUpAgainFrom(String suffix) throws Exception {
    sign("add", table(5, 6), "--crashes=3");
    install(5, 6);
    eventually(() -> submit(0, "60s").exitCode(), code -> code == 0);
    stop();
    hubs.clear();
    for (int hub = 0; hub < 3; hub++) {
      Files.move(dir(hub), root.resolve("lost" + hub));
      muster("join", dir(hub), "--invite", root.resolve("h" + hub + suffix));
    }
    for (int hub = 0; hub < 3; hub++) {
      hubs.put(hub, Hub.start(HubFolder.open(dir(hub))));
    }
    return muster("query", dir(0), "--kind=road", "--fresh=10s").exitCode();
  }

  private Path table(int... numbers) throws IOException {
    List<String> rows = new ArrayList<>(List.of("role,name,address"));
    for (int hub : numbers) {
      rows.add(
          "hub,h%d,%s".formatted(hub, hub < 2 || hub > 4 ? "127.0.0.1:" + (port + hub) : "none"));
    }
    return Files.write(root.resolve("hubs.csv"), rows);
  }

  private void install(int... numbers) throws IOException {
    for (int hub : numbers) {
      Files.copy(root.resolve("h" + hub + ".hubkey"), root.resolve("h" + hub + ".copy"));
      muster("join", dir(hub), "--invite", root.resolve("h" + hub + ".hubkey")).exitedWith(0);
      hubs.put(hub, Hub.start(HubFolder.open(dir(hub))));
    }
  }

  private Path dir(int hub) {
    return root.resolve("h" + hub);
  }

  private Ran sign(String command, Object... options) {
    Stream<Object> start =
        Stream.of("roster", command, root.resolve("auth"), "-o", root.resolve("change"));
    return muster(Stream.concat(start, Stream.of(options)).toArray());
  }

  private Ran submit(int hub, String wait) {
    return muster("roster", "submit", dir(hub), root.resolve("change"), "--wait", wait);
  }

  private void awaitReach(int hub, long count) throws Exception {
    eventually(() -> HubClient.open(dir(hub)).status().hubsInReach(), reach -> reach == count);
  }

  private void assertComplete(int hub) {
    muster("query", dir(hub), "--kind=road", "--fresh=60s").exitedWith(0);
  }
}
