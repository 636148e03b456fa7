package muster.cli.admin;

import static muster.cli.read.RunningCluster.muster;
import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import muster.cli.cluster.FreePorts;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** On a cluster's first day, {@code join} waits for hubs that are not installed yet. */
class InterruptedJoinTest {
  @ParameterizedTest
  @ValueSource(strings = {"first", "another"})
  void theHubIsStillNewAtTheNextTry(String folder, @TempDir Path root) throws Exception {
    Path file = root.resolve("h0.hubkey");
    int port = FreePorts.consecutive(2);
    Path table =
        Files.write(
            root.resolve("hubs.csv"),
            List.of(
                "role,name,address", "hub,h0,127.0.0.1:" + port, "hub,h1,127.0.0.1:" + (port + 1)));
    Path change = root.resolve("change");
    muster(
            "roster",
            "create",
            root.resolve("auth"),
            table,
            "--crashes=0",
            "--liars=0",
            "-o",
            change)
        .exitedWith(0);

    try (ServerSocket silentHub = new ServerSocket(port + 1, 1, InetAddress.getLoopbackAddress())) {
      Thread join =
          Thread.ofPlatform().start(() -> muster("join", root.resolve("first"), "--invite", file));
      try (Socket _ = silentHub.accept()) {
        join.interrupt();
        join.join();
      }
    }

    var again = muster("join", root.resolve(folder), "--invite", file, "--json").exitedWith(0);
    assertThat(again.json().path("start").asText()).isEqualTo("new");
  }
}
