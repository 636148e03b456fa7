package muster.cli.admin;

import static muster.cli.read.RunningCluster.muster;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import muster.cli.cluster.ClusterFolder;
import muster.cli.cluster.FreePorts;
import muster.cli.read.RunningCluster;
import muster.cli.read.RunningCluster.Ran;
import muster.hub.Hub;
import muster.hub.HubFolder;
import muster.io.folder.ClusterPlan;
import muster.proof.roster.ReleaseLevel;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What the tools sign for a cluster that began at 0.3. Of its three hubs, two save. */
class TurningOnALevelTest {
  private final List<Hub> running = new ArrayList<>();
  @TempDir Path root;
  private ClusterFolder folder;

  @BeforeEach
  void startTwoHubsOfThree() throws Exception {
    var addresses = ClusterPlan.loopback(3, FreePorts.consecutive(3));
    folder =
        ClusterFolder.create(
            root.resolve("c"), ClusterPlan.of(addresses, 1, 1, 0).withRelease(ReleaseLevel.V0_3));
    for (int i = 0; i < 2; i++) {
      running.add(Hub.start(HubFolder.open(folder.hub(i))));
    }
  }

  @AfterEach
  void stop() {
    running.forEach(Hub::close);
  }

  @Test
  void everyLevelUpToTheOneThatIsAskedForIsTurnedOn() throws Exception {
    String hub = "--hub=" + folder.hub(0);
    assertThat(sign("kind", "casualty", "--erasable").exitedWith(2).err()).contains("release 0.4");

    RunningCluster.eventually(
        () -> sign("set", "--release=0.5.1", hub), ran -> ran.exitCode() == 0);
    muster("roster", "submit", folder.hub(0), root.resolve("change"), "--wait=60s").exitedWith(0);

    assertThat(muster("status", folder.hub(0), "--json").out()).contains("\"release\":\"0.5.1\"");
    sign("kind", "casualty", "--erasable").exitedWith(0);
    assertThat(sign("set", "--release=0.4").exitedWith(2).err()).contains("never goes back");
  }

  @Test
  void statusNamesAHubWhoseReleaseIsUnknownUntilItIsHeard() throws Exception {
    RunningCluster.eventually(
        () -> muster("status", folder.hub(0)).out(),
        text ->
            text.contains(
                "Upgrade   h2: not heard since this hub started, so perhaps still on 0.5"));

    running.add(Hub.start(HubFolder.open(folder.hub(2))));

    RunningCluster.eventually(
        () -> muster("status", folder.hub(0)).out(), text -> !text.contains("Upgrade"));
  }

  private Ran sign(String command, String... options) {
    return muster(
        Stream.concat(
                Stream.of(
                    "roster",
                    command,
                    folder.path().resolve("authority"),
                    "-o",
                    root.resolve("change")),
                Stream.of(options))
            .toArray());
  }
}
