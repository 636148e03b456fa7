package muster.lab.run;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Instant;
import java.util.HashSet;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import muster.cli.cluster.ClusterFolder;
import muster.cli.shell.CommandFailure;
import muster.cli.shell.Output;
import muster.io.disk.Disk;
import muster.io.disk.FolderDisk;
import muster.lab.rig.RunFolder;
import muster.lab.rig.RunPlan;
import muster.proof.codec.Encoder;
import muster.proof.crypto.Hash;
import muster.testkit.DiskCopies;
import org.jspecify.annotations.Nullable;

/**
 * Makes one machine's folders for a run, or takes them up again after the machine has lost power.
 * It never overwrites the output or the data of another run.
 */
final class Workspace implements Closeable {
  /** Names the run whose set-up was finished here. It is empty until then. */
  private static final String MARK = "run-id";

  private static final String LOCK = "run-lock";
  private static final int MAX_LOG_BYTES = 128 << 10;

  private final RunPlan plan;
  private final RunFolder folder;
  private final Path out;
  private final FileChannel lock;
  private boolean keep;

  private Workspace(RunPlan plan, RunFolder folder, Path out, FileChannel lock) {
    this.plan = plan;
    this.folder = folder;
    this.out = out;

    this.lock = lock;
  }

  static Workspace open(
      RunPlan plan,
      String scenarioText,
      @Nullable Instant startAt,
      Path out,
      @Nullable Path data,
      Output output)
      throws IOException {
    Path parent = Objects.requireNonNullElse(data, out);
    RunFolder folder = new RunFolder(parent.resolve("data-" + plan.machine()).toAbsolutePath());
    String runId = runId(plan, scenarioText, startAt);
    Path mark = folder.path().resolve(MARK);
    String marked = Files.exists(mark) ? Files.readString(mark) : null;
    boolean resuming = startAt != null && runId.equals(marked);
    if (!resuming) {
      requireUnused(plan, out, folder, marked);
    } else if (plan.staging().lean() && !plan.localUnits().isEmpty()) {
      throw CommandFailure.badInput(
          "This machine's lean units were lost with their process, so it cannot rejoin the run.",
          "Give units machines that keep their power.");
    }
    Workspace workspace = new Workspace(plan, folder, out, lock(folder));
    if (resuming) {
      output.progress("Taking up the run in " + folder.path() + " again.");
    } else {
      workspace.setUpOrLeaveNothing(scenarioText, runId, output);
    }
    Files.createDirectories(out);
    Files.copy(
        folder.scenario(), out.resolve(RunFolder.SCENARIO), StandardCopyOption.REPLACE_EXISTING);
    return workspace;
  }

  RunFolder folder() {
    return folder;
  }

  void keepData(boolean wanted) {
    keep = wanted;
  }

  /** Saves the end of each hub's log, and deletes the data unless it is to be kept. */
  @Override
  public void close() throws IOException {
    try (lock) {
      for (int hub : plan.localHubs()) {
        saveTail(folder.log(hub), out.resolve("logs"));
      }
      if (!keep) {
        DiskCopies.delete(folder.path());
      }
    }
  }

  private static String runId(RunPlan plan, String scenarioText, @Nullable Instant startAt) {
    String options =
        startAt
            + " "
            + plan.quorum()
            + " "
            + plan.placement()
            + " "
            + plan.basePort()
            + " "
            + plan.staging();
    return Hash.of(new Encoder().text(scenarioText).text(options)).hex();
  }

  private static void requireUnused(
      RunPlan plan, Path out, RunFolder folder, @Nullable String marked) throws IOException {
    if (holds(out, name -> name.startsWith("history-" + plan.machine() + "-"))) {
      throw CommandFailure.badInput(
          out + " holds an earlier run.", "Name another --out folder, or delete that one.");
    }
    boolean setUpWasCutShort = "".equals(marked);
    if (!setUpWasCutShort && holds(folder.path(), name -> !name.equals(LOCK))) {
      throw CommandFailure.badInput(
          folder.path() + " holds data of an earlier run.",
          "Name another folder with --data, or delete that one.");
    }
  }

  private static boolean holds(Path folder, Predicate<String> name) throws IOException {
    if (!Files.exists(folder)) {
      return false;
    }
    try (Stream<Path> files = Files.list(folder)) {
      return files.map(file -> file.getFileName().toString()).anyMatch(name);
    }
  }

  private static FileChannel lock(RunFolder folder) throws IOException {
    Files.createDirectories(folder.path());
    FileChannel lock = FileChannel.open(folder.path().resolve(LOCK), CREATE, WRITE);
    if (lock.tryLock() == null) {
      lock.close();
      throw CommandFailure.badInput(
          "Another runner is using " + folder.path() + ".", "Stop it, or name other folders.");
    }
    return lock;
  }

  private void setUpOrLeaveNothing(String scenarioText, String runId, Output output)
      throws IOException {
    try {
      setUp(scenarioText, runId, output);
    } catch (IOException | RuntimeException e) {
      close();
      throw e;
    }
  }

  private void setUp(String scenarioText, String runId, Output output) throws IOException {
    Disk disk = FolderDisk.at(folder.path());
    requireRoom(disk);
    disk.replace(MARK, new byte[0]);
    disk.replace(RunFolder.SCENARIO, scenarioText.getBytes(UTF_8));
    Set<String> local = new HashSet<>();
    plan.localHubs().forEach(hub -> local.add("h" + hub));
    plan.wholeUnits().forEach(unit -> local.add("u" + unit));
    DiskCopies.delete(folder.cluster().path());
    ClusterFolder.create(folder.cluster().path(), plan.cluster(), local::contains);
    Preloader.write(plan, folder, output);
    disk.replace(MARK, runId.getBytes(UTF_8));
  }

  /** Payloads do not compress, so with less room the disk is sure to fill. */
  private void requireRoom(Disk disk) throws IOException {
    double bytes = plan.localHubs().size() * plan.scenario().payloadBytes();
    if (bytes > disk.freeBytes()) {
      throw CommandFailure.badInput(
          "This machine's hubs would store over %.0f GB, and %s has room for %.0f."
              .formatted(bytes / 1e9, folder.path(), disk.freeBytes() / 1e9),
          "Play only the start with --until, or give --data a larger disk.");
    }
  }

  private static void saveTail(Path log, Path into) throws IOException {
    if (Files.exists(log)) {
      Files.createDirectories(into);
      try (InputStream in = Files.newInputStream(log)) {
        in.skipNBytes(Math.max(0, Files.size(log) - MAX_LOG_BYTES));
        Files.copy(in, into.resolve(log.getFileName()), StandardCopyOption.REPLACE_EXISTING);
      }
    }
  }
}
