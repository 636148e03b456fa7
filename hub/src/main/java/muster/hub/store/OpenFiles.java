package muster.hub.store;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.ClosedChannelException;
import java.nio.file.NoSuchFileException;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import muster.io.disk.Disk;
import muster.io.disk.DiskFile;
import org.jspecify.annotations.Nullable;

/** Keeps the most recently used files open, and never closes one that is in use. */
final class OpenFiles implements Closeable {
  private final Disk disk;
  private final int maxOpen;
  private final Map<String, Lease> leases = new LinkedHashMap<>(16, 0.75f, true);
  private boolean closed;

  OpenFiles(Disk disk, int maxOpen) {
    this.disk = disk;
    this.maxOpen = maxOpen;
  }

  synchronized Lease lease(String name) throws IOException {
    if (closed) {
      throw new ClosedChannelException();
    }
    Lease lease = leases.get(name);
    if (lease == null) {
      makeRoom();
      lease = new Lease(disk.open(name), true);
      leases.put(name, lease);
    }
    lease.users++;
    return lease;
  }

  /** A file system that has turned read-only opens nothing for writing, and can still be read. */
  Lease leaseToRead(String name) throws IOException {
    try {
      return lease(name);
    } catch (ClosedChannelException stopped) {
      throw stopped;
    } catch (IOException _) {
      return new Lease(disk.openToRead(name), false);
    }
  }

  /** One of the open files that the folder no longer has, if there is any. */
  @Nullable String deleted() {
    List<String> open;
    synchronized (this) {
      open = List.copyOf(leases.keySet());
    }
    return open.stream().filter(this::isDeleted).findFirst().orElse(null);
  }

  private boolean isDeleted(String name) {
    try {
      disk.openToRead(name).close();
      return false;
    } catch (IOException failure) {
      return failure instanceof NoSuchFileException;
    }
  }

  /** Closes a file that nobody is using, so that another may take its name. */
  synchronized void forget(String name) throws IOException {
    Lease lease = leases.remove(name);
    if (lease != null) {
      lease.file.close();
    }
  }

  private void makeRoom() throws IOException {
    Iterator<Lease> oldestFirst = leases.values().iterator();
    while (leases.size() >= maxOpen && oldestFirst.hasNext()) {
      Lease lease = oldestFirst.next();
      if (lease.users == 0) {
        oldestFirst.remove();
        lease.file.close();
      }
    }
  }

  @Override
  public synchronized void close() throws IOException {
    closed = true;
    for (Lease lease : leases.values()) {
      lease.file.close();
    }
    leases.clear();
  }

  /** An open file, until this is closed. */
  final class Lease implements AutoCloseable {
    final DiskFile file;
    private final boolean kept;
    private int users;

    private Lease(DiskFile file, boolean kept) {
      this.kept = kept;
      this.file = file;
    }

    @Override
    public void close() throws IOException {
      if (!kept) {
        file.close();
      }
      synchronized (OpenFiles.this) {
        users--;
      }
    }
  }
}
