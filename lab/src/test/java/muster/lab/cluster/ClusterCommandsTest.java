package muster.lab.cluster;

import static muster.lab.cluster.Typed.muster;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import muster.cli.cluster.ClusterFolder;
import muster.cli.cluster.FreePorts;
import muster.cli.shell.Exit;
import muster.hub.HubLock;
import muster.io.folder.NodeFolder;
import muster.proof.roster.HubInfo;
import muster.testkit.DiskCopies;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClusterCommandsTest {
  @TempDir Path temp;
  private ClusterFolder cluster;

  @BeforeEach
  void nameFolder() {
    cluster = new ClusterFolder(temp.resolve("cluster"));
  }

  @Test
  void initStatesTheFaultBudgetAndKeepsKeysPrivate() throws IOException {
    JsonNode made = muster("init", cluster.path(), "--hubs=60", "--units=2", "--json").json();

    assertThat(made.path("receipts").asInt()).isEqualTo(24);
    assertThat(made.path("witnesses").asInt()).isEqualTo(38);
    assertThat(made.path("down_before_saving_stops").asInt()).isEqualTo(36);
    assertThat(made.path("down_before_proving_stops").asInt()).isEqualTo(22);
    assertThat(NodeFolder.open(cluster.unit(1)).roster().cluster().hex())
        .isEqualTo(made.path("cluster").asText());
    assertThat(Files.getPosixFilePermissions(cluster.authority().resolve("key")))
        .isEqualTo(PosixFilePermissions.fromString("rw-------"));
  }

  @Test
  void initRefusesABudgetThatTheHubsCannotCarry() {
    Typed refused = muster("init", cluster.path(), "--hubs=4", "--units=1");

    assertThat(refused.exitCode()).isEqualTo(Exit.BAD_INPUT);
    assertThat(refused.err()).contains("15 hubs", "--crashes 1 --liars 0");
    assertThat(cluster.path()).doesNotExist();
  }

  @Test
  void initNeverOverwritesACluster() throws IOException {
    init(7400);
    String key = Files.readString(cluster.hub(0).resolve("key"));

    assertThat(init(7400).exitCode()).isEqualTo(Exit.BAD_INPUT);
    assertThat(cluster.hub(0).resolve("key")).hasContent(key);
  }

  @Test
  void initDealsHubsToHostsAndNamesABadLine() throws IOException {
    Path hosts = Files.writeString(temp.resolve("hosts"), "north\n\nsouth:80\n");
    Object[] command = {"init", cluster.path(), "--hubs=15", "--units=0", "--hosts", hosts};
    assertThat(muster(command).err()).contains("Line 3");

    Files.writeString(hosts, "north\r\n\r\nsouth\r\n");
    assertThat(muster(command).exitCode()).isEqualTo(Exit.DONE);
    assertThat(NodeFolder.open(cluster.hub(0)).roster().hubs())
        .extracting(HubInfo::host)
        .startsWith("north", "south", "north");
  }

  @Test
  void aHubRefusesAFolderThatIsNotItsOwn() throws IOException {
    init(7400);
    assertThat(muster("hub", temp.resolve("nowhere")).err()).contains("does not exist");
    assertThat(muster("hub", cluster.hub(0), "--api-listen=0.0.0.0:0").err()).contains("TLS");

    Files.copy(
        cluster.unit(0).resolve("key"),
        cluster.hub(0).resolve("key"),
        StandardCopyOption.REPLACE_EXISTING);
    Typed wrongKey = muster("hub", cluster.hub(0));
    assertThat(wrongKey.exitCode()).isEqualTo(Exit.BAD_INPUT);
    assertThat(wrongKey.err()).contains("not that of a hub on the roster");

    Files.write(cluster.hub(1).resolve("roster"), new byte[] {1, 0, 0});
    assertThat(muster("hub", cluster.hub(1)).err()).contains("roster is damaged");
  }

  @Test
  void upStartsOnlyWhatIsMissingAndASavedRecordSurvivesAKill() throws IOException {
    int port = FreePorts.consecutive(3);
    init(port);
    DiskCopies.delete(cluster.hub(2));
    Path record = Files.writeString(temp.resolve("record"), RunningHubsTest.ROAD_CLOSED);
    try {
      try (ServerSocket _ = new ServerSocket(port + 1, 1, InetAddress.getLoopbackAddress())) {
        Typed taken = muster("up", cluster.path());
        assertThat(taken.exitCode()).isEqualTo(Exit.FAILED);
        assertThat(taken.err()).contains("h1", "Cannot listen on 127.0.0.1:" + (port + 1));
      }
      assertThat(muster("up", cluster.path(), "--json").out())
          .isEqualToIgnoringNewLines("{\"started\":[\"h1\"],\"already_running\":[\"h0\"]}");
      assertThat(muster("append", cluster.unit(0), record, "--wait=60s").exitCode())
          .isEqualTo(Exit.DONE);

      ProcessHandle h1 = HubLock.recordedProcess(cluster.hub(1)).orElseThrow();
      h1.destroyForcibly();
      h1.onExit().join();
      assertThat(muster("up", cluster.path()).out()).startsWith("Started 1 hub");
      Typed read = muster("query", cluster.hub(1), "--kind=road", "--fresh=60s");
      assertThat(read.out()).contains("R12 closed", "complete");
    } finally {
      assertThat(muster("down", cluster.path()).exitCode()).isEqualTo(Exit.DONE);
    }
    assertThat(cluster.hub(0).resolve("pid")).doesNotExist();
    assertThat(HubLock.isHeld(cluster.hub(1))).isFalse();
  }

  @Test
  void downLeavesAloneAProcessThatAStalePidNames() throws IOException {
    init(7400);
    Process stranger = new ProcessBuilder("sleep", "300").start();
    try {
      Files.writeString(cluster.hub(0).resolve("pid"), stranger.pid() + "\n");

      assertThat(muster("down", cluster.path()).out()).startsWith("Stopped 0 hubs");
      assertThat(stranger.isAlive()).isTrue();
    } finally {
      stranger.destroy();
    }
  }

  @Test
  void theDemoTellsItsWholeStory() {
    Typed demo = muster("demo", "--hubs=3", "--units=5", "--seconds=0");

    assertThat(demo.exitCode()).as(demo.toString()).isEqualTo(Exit.DONE);
    assertThat(demo.out())
        .containsSubsequence(
            "saved",
            "copy complete",
            "Valid",
            "NOT SAVED",
            "PROVISIONAL",
            "R12 closed",
            "image/png",
            "#token=");
  }

  private Typed init(int basePort) {
    return muster(
        "init",
        cluster.path(),
        "--hubs=3",
        "--units=1",
        "--crashes=1",
        "--liars=0",
        "--base-port",
        basePort);
  }
}
