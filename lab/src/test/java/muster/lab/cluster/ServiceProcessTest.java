package muster.lab.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static muster.lab.cluster.Typed.muster;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import muster.cli.Main;
import muster.cli.cluster.ClusterFolder;
import muster.cli.cluster.FreePorts;
import muster.cli.cluster.HubProcess;
import muster.cli.shell.Exit;
import muster.hub.FirstStart;
import muster.hub.Hub;
import muster.hub.HubFolder;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Hubs and units in the surroundings that operators give them. */
class ServiceProcessTest {
  @TempDir Path temp;
  private final List<Process> started = new ArrayList<>();
  private ClusterFolder cluster;
  private Path record;

  @BeforeEach
  void makeClusterOfOneHub() throws IOException {
    cluster = new ClusterFolder(temp.resolve("cluster"));
    String port = "--base-port=" + FreePorts.consecutive(1);
    muster("init", cluster.path(), "--hubs=1", "--units=1", "--crashes=0", "--liars=0", port);
    record = Files.writeString(temp.resolve("record"), RunningHubsTest.ROAD_CLOSED);
  }

  @AfterEach
  void stop() {
    started.forEach(process -> process.destroyForcibly().onExit().join());
  }

  @Test
  void withFullLogPipesTheySaveReadAndStop() throws Exception {
    startWithFullPipe("hub", cluster.hub(0));
    startWithFullPipe("unit", cluster.unit(0));

    assertThat(muster("append", cluster.unit(0), record, "--wait=60s").exitCode()).isZero();
    assertThat(muster("query", cluster.hub(0), "--kind=road", "--fresh=30s").out())
        .contains("closed");
    Process hub = started.getFirst();
    hub.toHandle().destroy();
    assertThat(hub.waitFor()).isEqualTo(Exit.DONE);
  }

  @Test
  void runningOutOfMemoryIsSaidOnStandardError() throws Exception {
    Process process = HubProcess.builder(TooLarge.class).start();
    assertThat(new String(process.getErrorStream().readAllBytes(), UTF_8))
        .contains("OutOfMemoryError");
  }

  @Test
  void anEmptyDiskIsNewAtTheFirstStartAndLostAtAnyOther() throws Exception {
    HubFolder folder = HubFolder.open(cluster.hub(0));
    Files.move(folder.data(), temp.resolve("hidden"));
    Files.createDirectory(folder.data());
    try (Hub _ = Hub.start(folder)) {
      assertThat(muster("append", cluster.unit(0), record, "--wait=60s").exitCode()).isZero();
    }
    assertThat(folder.path().resolve(FirstStart.NAME)).doesNotExist();

    Files.move(folder.data(), temp.resolve("unmounted"));
    Files.move(temp.resolve("hidden"), folder.data());
    Files.delete(folder.path().resolve("last-write"));
    try (Hub hub = Hub.start(folder)) {
      assertThat(hub.view().standing().lost()).isTrue();
    }
  }

  private void startWithFullPipe(String command, Path folder) throws Exception {
    ProcessBuilder builder = HubProcess.builder(Main.class, command, folder.toString());
    String fill = "head -c 65536 /dev/zero; exec \"$@\"";
    builder.command().addAll(0, List.of("sh", "-c", fill, "sh"));
    started.add(builder.redirectErrorStream(true).start());
    while (!Files.exists(folder.resolve("api.json"))) {
      Thread.sleep(50);
    }
  }

  static final class TooLarge {
    public static void main(String[] arguments) {
      System.out.println(new long[1 << 30].length);
    }
  }
}
