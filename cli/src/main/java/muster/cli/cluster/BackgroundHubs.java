package muster.cli.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import muster.hub.HubLock;
import muster.io.disk.NodeOwner;

/** Starts and stops hubs as processes that outlive this one. */
public final class BackgroundHubs {
  public static final String LOG = "hub.log";

  private static final long ROTATE_LOG_BYTES = 16 << 20;
  private static final Duration STOP_WAIT = Duration.ofSeconds(60);
  private static final int POLL_MILLIS = 20;

  private BackgroundHubs() {}

  /** Starts the hubs, and returns when each serves or has failed. It returns the failures. */
  public static List<String> start(Class<?> main, List<Path> hubs, List<String> options)
      throws IOException, InterruptedException {
    // Starting more than the cores can carry only makes each slower.
    int atOnce = Runtime.getRuntime().availableProcessors();
    List<Callable<Optional<String>>> starts =
        hubs.stream()
            .<Callable<Optional<String>>>map(hub -> () -> start(main, hub, options))
            .toList();
    List<String> failures = new ArrayList<>();
    try (ExecutorService starters = Executors.newFixedThreadPool(atOnce)) {
      for (Future<Optional<String>> outcome : starters.invokeAll(starts)) {
        outcome.get().ifPresent(failures::add);
      }
    } catch (ExecutionException e) {
      throw new IOException("Cannot start a hub: " + e.getCause(), e);
    }
    return failures;
  }

  /**
   * Asks each running hub to stop, kills any that will not, and returns those that were running.
   */
  public static List<Path> stop(List<Path> hubs) throws IOException, InterruptedException {
    List<Path> running = new ArrayList<>();
    for (Path hub : hubs) {
      if (HubLock.isHeld(hub)) {
        running.add(hub);
        HubLock.recordedProcess(hub).ifPresent(ProcessHandle::destroy);
      }
    }
    for (Path hub : stillRunningAfterWait(running)) {
      HubLock.recordedProcess(hub).ifPresent(ProcessHandle::destroyForcibly);
    }
    List<Path> stuck = stillRunningAfterWait(running);
    if (!stuck.isEmpty()) {
      throw new IOException(
          "These hubs would not stop: " + stuck + ". End their processes by hand.");
    }
    return running;
  }

  /** A hub prints one line on standard output, once it serves. */
  private static Optional<String> start(Class<?> main, Path hub, List<String> options)
      throws IOException, InterruptedException {
    Path log = hub.resolve(LOG);
    if (Files.exists(log) && Files.size(log) > ROTATE_LOG_BYTES) {
      Files.move(log, hub.resolve(LOG + ".1"), StandardCopyOption.REPLACE_EXISTING);
    }
    ProcessBuilder builder = HubProcess.builder(main, "hub", hub.toAbsolutePath().toString());
    builder.command().addAll(options);
    // So that closing the terminal does not stop the hub.
    builder.command().addFirst("nohup");
    Process process =
        builder.redirectError(Redirect.appendTo(NodeOwner.createFile(log).toFile())).start();
    process.getOutputStream().close();
    try (BufferedReader out = process.inputReader(UTF_8)) {
      if (out.readLine() != null) {
        return Optional.empty();
      }
    }
    int exitCode = process.waitFor();
    return Optional.of(
        "%s stopped with exit code %d: %s".formatted(hub.getFileName(), exitCode, lastError(log)));
  }

  private static String lastError(Path log) throws IOException {
    List<String> lines = new String(Files.readAllBytes(log), UTF_8).lines().toList();
    return lines.reversed().stream()
        .limit(2)
        .filter(line -> line.startsWith("error: "))
        .map(line -> line.substring("error: ".length()))
        .findFirst()
        .orElse("see " + log);
  }

  private static List<Path> stillRunningAfterWait(List<Path> hubs)
      throws IOException, InterruptedException {
    long deadline = System.nanoTime() + STOP_WAIT.toNanos();
    List<Path> running = new ArrayList<>();
    for (Path hub : hubs) {
      while (HubLock.isHeld(hub) && deadline - System.nanoTime() > 0) {
        Thread.sleep(POLL_MILLIS);
      }
      if (HubLock.isHeld(hub)) {
        running.add(hub);
      }
    }
    return running;
  }
}
