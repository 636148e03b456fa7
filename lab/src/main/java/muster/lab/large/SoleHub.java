package muster.lab.large;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import muster.cli.Main;
import muster.cli.cluster.BackgroundHubs;
import muster.cli.cluster.HubProcess;
import muster.client.read.ApiAccess;
import muster.client.read.HubClient;
import muster.client.read.HubStatus;
import muster.hub.HubFolder;
import org.jspecify.annotations.Nullable;

/** The product's own hub process, with its default flags, through all of its lives. */
final class SoleHub implements AutoCloseable {
  private static final Duration TIMEOUT = Duration.ofMinutes(10);
  private static final Duration POLL = Duration.ofMillis(50);

  private record Life(Process process, HubClient client) {}

  private final HubFolder folder;
  private final Thread onExit = new Thread(this::kill);
  private volatile @Nullable Life life;

  SoleHub(HubFolder folder) {
    this.folder = folder;
    Runtime.getRuntime().addShutdownHook(onExit);
  }

  HubFolder folder() {
    return folder;
  }

  HubClient client() {
    Life now = life;
    if (now == null) {
      throw new IllegalStateException("the hub is not running");
    }
    return now.client();
  }

  /** Returns once the hub says that it serves. */
  void start() throws IOException {
    Path log = folder.path().resolve(BackgroundHubs.LOG);
    Process process =
        HubProcess.builder(Main.class, "hub", folder.path().toAbsolutePath().toString())
            .redirectError(Redirect.appendTo(log.toFile()))
            .start();
    if (process.inputReader().readLine() == null) {
      throw new IOException("The hub did not start. Its log says: " + Files.readString(log));
    }
    life = new Life(process, new HubClient(ApiAccess.read(folder.path()), TIMEOUT));
  }

  /** Sends SIGKILL, and returns once the process is gone. */
  void kill() {
    Life ending = life;
    life = null;
    if (ending != null) {
      ending.process().destroyForcibly().onExit().join();
    }
  }

  /** Waits until the index lacks at most that many records. */
  HubStatus awaitIndex(long backlogRecords) throws IOException, InterruptedException {
    HubStatus status = client().status();
    for (; status.unindexedRecords() > backlogRecords; status = client().status()) {
      Thread.sleep(POLL);
    }
    return status;
  }

  /** Takes this hub's files, and no others, out of the page cache. */
  void dropCachedFiles() throws IOException, InterruptedException {
    List<String> command =
        List.of(
            "find",
            folder.data().toString(),
            "-ignore_readdir_race",
            "-type",
            "f",
            "-exec",
            "dd",
            "if={}",
            "iflag=nocache",
            "count=0",
            "status=none",
            ";");
    // The index deletes files meanwhile, and dd would complain of each.
    if (new ProcessBuilder(command).redirectError(Redirect.DISCARD).start().waitFor() != 0) {
      throw new IOException("Cannot drop the hub's files from the page cache.");
    }
  }

  /** The size of the files below a folder, while the hub may be deleting some. */
  static long bytesIn(Path folder) {
    if (!Files.isDirectory(folder)) {
      return folder.toFile().length();
    }
    try (Stream<Path> entries = Files.list(folder)) {
      return entries.mapToLong(SoleHub::bytesIn).sum();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() {
    kill();
    Runtime.getRuntime().removeShutdownHook(onExit);
  }
}
