package muster.hub;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import muster.io.disk.FolderLock;

/**
 * Keeps a second hub out of a folder, and says which process has it.
 *
 * <p>The lock, and not the {@code pid} file, says whether a hub runs: the system drops it when the
 * process dies, whereas a stale pid may have passed to a stranger.
 */
public final class HubLock implements Closeable {
  private static final String PID = "pid";

  /** {@link #isHeld} takes the lock for an instant, which must not turn a starting hub away. */
  private static final int ATTEMPTS = 10;

  private final Path folder;
  private final FolderLock lock;

  private HubLock(Path folder, FolderLock lock) {
    this.folder = folder;
    this.lock = lock;
  }

  /** Locks the folder and writes this process's id in it. */
  static HubLock take(Path folder) throws IOException {
    for (int attempt = 0; attempt < ATTEMPTS; attempt++) {
      FolderLock lock = FolderLock.tryTake(folder);
      if (lock != null) {
        writePid(folder);
        return new HubLock(folder, lock);
      }
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(20));
    }
    throw new IOException(
        "A hub is already running in %s%s. Stop it first."
            .formatted(
                folder, recordedProcess(folder).map(p -> ", as process " + p.pid()).orElse("")));
  }

  /** Whether a hub is running in the folder. */
  public static boolean isHeld(Path folder) throws IOException {
    try (FolderLock lock = FolderLock.tryTake(folder)) {
      return lock == null;
    }
  }

  /** The process that {@code pid} names. It is the hub only if the folder {@link #isHeld}. */
  public static Optional<ProcessHandle> recordedProcess(Path folder) throws IOException {
    try {
      return ProcessHandle.of(
          Long.parseLong(Files.readString(folder.resolve(PID), US_ASCII).strip()));
    } catch (NoSuchFileException | NumberFormatException _) {
      return Optional.empty();
    }
  }

  @Override
  public void close() throws IOException {
    try (lock) {
      Files.deleteIfExists(folder.resolve(PID));
    }
  }

  /** A hub whose disk is full must still start, to answer reads. */
  private static void writePid(Path folder) {
    try {
      Files.writeString(folder.resolve(PID), ProcessHandle.current().pid() + "\n", US_ASCII);
    } catch (IOException e) {
      System.getLogger("muster.hub")
          .log(System.Logger.Level.WARNING, "Cannot write the pid file: " + e.getMessage());
    }
  }
}
