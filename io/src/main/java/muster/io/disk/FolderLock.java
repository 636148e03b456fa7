package muster.io.disk;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.Closeable;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** The sole use of a node's folder. The system releases it when its process ends. */
public final class FolderLock implements Closeable {
  /** The native call is written for these platforms alone. */
  private static final boolean HAS_HANDLE_LOCKS =
      System.getProperty("os.name").equals("Linux")
          && Set.of("amd64", "aarch64").contains(System.getProperty("os.arch"));

  /** Elsewhere, closing any channel to a file may drop the lock, so a second is never opened. */
  private static final Set<Path> HELD_HERE = ConcurrentHashMap.newKeySet();

  private final Path file;
  private @Nullable Closeable handle;
  private boolean released;

  private FolderLock(Path file) {
    this.file = file;
  }

  /** Links the native calls, which is slow in a new JVM. */
  public static void prepare() {
    if (HAS_HANDLE_LOCKS) {
      HandleLock.prepare();
    }
  }

  /** Null if the folder is already locked, by this process or another. */
  public static @Nullable FolderLock tryTake(Path folder) throws IOException {
    return tryTake(folder, "lock");
  }

  private static @Nullable FolderLock tryTake(Path folder, String name) throws IOException {
    Path file = folder.toRealPath().resolve(name);
    if (!HELD_HERE.add(file)) {
      return null;
    }
    FolderLock lock = new FolderLock(file);
    boolean taken = false;
    try {
      taken = lock.take();
      return taken ? lock : null;
    } finally {
      if (!taken) {
        lock.close();
      }
    }
  }

  /**
   * Takes a lock of another name, which others hold only briefly. It throws once the time is up.
   */
  public static FolderLock await(Path folder, String name, Duration wait) throws IOException {
    for (long start = System.nanoTime(); System.nanoTime() - start < wait.toNanos(); ) {
      FolderLock lock = tryTake(folder, name);
      if (lock != null) {
        return lock;
      }
      LockSupport.parkNanos(10_000_000);
      if (Thread.currentThread().isInterrupted()) {
        throw new InterruptedIOException("Interrupted while waiting for " + folder + ".");
      }
    }
    throw new IOException("Another program is using " + folder + ". Try again once it has ended.");
  }

  private boolean take() throws IOException {
    FileChannel channel = FileChannel.open(NodeOwner.createFile(file), CREATE, WRITE);
    if (!HAS_HANDLE_LOCKS) {
      handle = channel;
      return channel.tryLock() != null;
    }
    channel.close();
    handle = HandleLock.tryTake(file);
    return handle != null;
  }

  /** A second call does nothing, since by then the folder may have another holder. */
  @Override
  public synchronized void close() throws IOException {
    if (released) {
      return;
    }
    released = true;
    try {
      if (handle != null) {
        handle.close();
      }
    } finally {
      HELD_HERE.remove(file);
    }
  }
}
