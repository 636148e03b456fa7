package muster.lab.demo;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import muster.cli.cluster.BackgroundHubs;
import muster.cli.cluster.ClusterFolder;
import muster.cli.cluster.FreePorts;
import muster.cli.cluster.HubProcess;
import muster.io.folder.ClusterPlan;
import muster.proof.roster.Quorum;
import muster.testkit.DiskCopies;

/**
 * A cluster in a temporary folder, with a process for each hub. Closing it leaves nothing behind.
 */
final class DemoCluster implements Closeable {
  /** Shorter than the default, so that nobody waits half a minute for a label to change. */
  static final Duration MAX_AGE = Duration.ofSeconds(8);

  private final ClusterFolder folder;
  private final List<Process> hubs = new ArrayList<>();
  private boolean closed;

  DemoCluster() throws IOException {
    folder = new ClusterFolder(Files.createTempDirectory("muster-demo-"));
  }

  ClusterFolder folder() {
    return folder;
  }

  /** Returns when every hub serves. */
  void start(Quorum quorum, int units) throws IOException {
    for (Process hub : launch(quorum, units)) {
      if (hub.inputReader(UTF_8).readLine() == null) {
        Path log = folder.hub(hubs.indexOf(hub)).resolve(BackgroundHubs.LOG);
        throw new IOException("A hub did not start. Its log says:\n" + Files.readString(log));
      }
    }
  }

  /** Cuts a hub off from all the others, or lets it back, and returns once it has obeyed. */
  void setCut(int hub, boolean cut) throws IOException {
    OutputStream orders = hubs.get(hub).getOutputStream();
    orders.write((cut + "\n").getBytes(UTF_8));
    orders.flush();
    if (hubs.get(hub).inputReader(UTF_8).readLine() == null) {
      throw new IOException("Hub h" + hub + " has stopped.");
    }
  }

  @Override
  public synchronized void close() throws IOException {
    if (!closed) {
      closed = true;
      hubs.forEach(Process::destroyForcibly);
      hubs.forEach(hub -> hub.onExit().join());
      DiskCopies.delete(folder.path());
    }
  }

  private synchronized List<Process> launch(Quorum quorum, int units) throws IOException {
    if (closed) {
      throw new IOException("The demo was stopped.");
    }
    int count = quorum.hubs().size();
    ClusterFolder.createSealing(
        folder.path(),
        ClusterPlan.of(
                ClusterPlan.loopback(count, FreePorts.consecutive(count)),
                units,
                quorum.crashes(),
                quorum.liars())
            .withMaxAgeMillis(MAX_AGE.toMillis()),
        List.of("casualty"));
    for (int hub = 0; hub < count; hub++) {
      ProcessBuilder builder = HubProcess.builder(DemoHub.class, folder.hub(hub).toString());
      // Under so light a load, the optimising compiler costs more CPU than it saves.
      builder.command().add(1, "-XX:TieredStopAtLevel=1");
      builder.command().add(builder.command().indexOf("-cp"), "-XX:-AOTCompileEagerly");
      hubs.add(builder.redirectError(folder.hub(hub).resolve(BackgroundHubs.LOG).toFile()).start());
    }
    return List.copyOf(hubs);
  }
}
