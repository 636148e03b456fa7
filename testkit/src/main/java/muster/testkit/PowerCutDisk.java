package muster.testkit;

import java.io.EOFException;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import muster.io.disk.Disk;
import muster.io.disk.DiskFile;

/**
 * A disk on which killing the process is a power cut. Writes stay in this object's memory until
 * they are synced, and only then reach the disk below, so they die with the process. Dropping the
 * object has the same effect. Creations, renames and deletions go straight through.
 */
public final class PowerCutDisk implements Disk {
  private final Disk below;
  private final Space space = new Space();
  private final Map<String, Unsynced> files = new HashMap<>();
  private volatile Duration syncDelay = Duration.ZERO;

  public PowerCutDisk(Disk below) {
    this.below = below;
  }

  /** While full, a write fails if it needs more space than deletions have freed since. */
  public void setFull(boolean full) {
    space.setFull(full);
  }

  /** From now on, each sync waits so long before it makes anything durable. */
  public void setSyncDelay(Duration delay) {
    syncDelay = delay;
  }

  private void delaySync() throws InterruptedIOException {
    try {
      if (syncDelay.isPositive()) {
        Thread.sleep(syncDelay);
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("a slow sync was interrupted");
    }
  }

  @Override
  public synchronized DiskFile open(String name) throws IOException {
    DiskFile file = below.open(name);
    long size = file.size();
    return new Handle(file, files.computeIfAbsent(name, _ -> new Unsynced(size)));
  }

  @Override
  public List<String> list() throws IOException {
    return below.list();
  }

  @Override
  public synchronized void rename(String from, String to) throws IOException {
    below.rename(from, to);
    forget(to);
    Unsynced moved = files.remove(from);
    if (moved != null) {
      files.put(to, moved);
    }
  }

  @Override
  public synchronized void delete(String name) throws IOException {
    below.delete(name);
    forget(name);
  }

  private void forget(String name) throws IOException {
    Unsynced gone = files.remove(name);
    if (gone != null) {
      space.resize(gone.size, 0);
    }
  }

  @Override
  public void syncFolder() throws IOException {
    delaySync();
    below.syncFolder();
  }

  @Override
  public long freeBytes() throws IOException {
    return Math.min(space.freeBytes(), below.freeBytes());
  }

  /** What a file has beyond the disk below. Shared by its handles, and guarded by itself. */
  private static final class Unsynced {
    final List<Change> changes = new ArrayList<>();
    volatile long size;
    long syncedSize;

    Unsynced(long size) {
      this.size = size;
      this.syncedSize = size;
    }
  }

  private final class Handle implements DiskFile {
    private final DiskFile file;
    private final Unsynced unsynced;

    Handle(DiskFile file, Unsynced unsynced) {
      this.file = file;
      this.unsynced = unsynced;
    }

    @Override
    public long size() {
      return unsynced.size;
    }

    @Override
    public void read(long offset, ByteBuffer into) throws IOException {
      byte[] bytes = new byte[into.remaining()];
      synchronized (unsynced) {
        if (offset + bytes.length > unsynced.size) {
          throw new EOFException("the file ends before byte " + (offset + bytes.length));
        }
        int synced = Math.clamp(unsynced.syncedSize - offset, 0, bytes.length);
        file.read(offset, ByteBuffer.wrap(bytes, 0, synced));
        for (Change change : unsynced.changes) {
          overlay(change, offset, bytes);
        }
      }
      into.put(bytes);
    }

    private static void overlay(Change change, long offset, byte[] bytes) {
      switch (change) {
        case Change.Cut cut ->
            Arrays.fill(
                bytes, Math.clamp(cut.size() - offset, 0, bytes.length), bytes.length, (byte) 0);
        case Change.Write write -> {
          long from = Math.max(offset, write.offset);
          long to = Math.min(offset + bytes.length, write.end());
          if (from < to) {
            int source = (int) (from - write.offset);
            System.arraycopy(write.bytes, source, bytes, (int) (from - offset), (int) (to - from));
          }
        }
      }
    }

    @Override
    public void write(long offset, ByteBuffer from) throws IOException {
      Change.Write write = new Change.Write(offset, new byte[from.remaining()]);
      from.get(write.bytes);
      synchronized (unsynced) {
        resize(Math.max(unsynced.size, write.end()));
        unsynced.changes.add(write);
      }
    }

    @Override
    public void truncate(long size) throws IOException {
      synchronized (unsynced) {
        if (size < unsynced.size) {
          resize(size);
          unsynced.changes.add(new Change.Cut(size));
        }
      }
    }

    @Override
    public void dropCached(long offset, long length) throws IOException {
      file.dropCached(offset, length);
    }

    private void resize(long size) throws IOException {
      space.resize(unsynced.size, size);
      unsynced.size = size;
    }

    @Override
    public void sync() throws IOException {
      delaySync();
      synchronized (unsynced) {
        for (Change change : unsynced.changes) {
          switch (change) {
            case Change.Cut cut -> file.truncate(cut.size());
            case Change.Write write -> file.write(write.offset, write.bytes);
          }
        }
        unsynced.changes.clear();
        unsynced.syncedSize = unsynced.size;
      }
      file.sync();
    }

    @Override
    public void close() throws IOException {
      file.close();
    }
  }
}
