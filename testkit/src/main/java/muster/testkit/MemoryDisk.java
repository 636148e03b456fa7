package muster.testkit;

import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import muster.io.disk.Disk;
import muster.io.disk.DiskFile;

/**
 * A disk in memory that promises no more than {@link Disk} does, and fails when told to. One seed
 * and one sequence of calls give one outcome.
 */
public final class MemoryDisk implements Disk {
  private final SplittableRandom random;
  private final Space space = new Space();
  private final Map<String, MemoryFile> files = new TreeMap<>();
  private final Map<String, MemoryFile> durableNames = new TreeMap<>();
  private final List<Consumer<Map<String, MemoryFile>>> unsyncedNames = new ArrayList<>();
  private long calls;
  private List<Long> failingCalls = List.of();
  private long firstDeadCall = Long.MAX_VALUE;
  private boolean syncsFail;
  private double readFailures;
  private int openFiles;

  public MemoryDisk(long seed) {
    this.random = new SplittableRandom(seed);
  }

  /**
   * The disk as it could be found after a power cut now: unsynced writes and names are lost, kept
   * or torn by sector. This disk is unchanged, so the result also serves as an old copy. The result
   * is as full as this disk, keeps its bad sectors, and has no other fault set.
   */
  public synchronized MemoryDisk afterPowerCut() {
    MemoryDisk next = new MemoryDisk(random.nextLong());
    Map<String, MemoryFile> names = new TreeMap<>(durableNames);
    for (Consumer<Map<String, MemoryFile>> change : unsyncedNames) {
      if (random.nextBoolean()) {
        change.accept(names);
      }
    }
    names.forEach((name, file) -> next.files.put(name, file.afterPowerCut(random)));
    next.durableNames.putAll(next.files);
    next.space.setFreeBytes(space.freeBytes());
    return next;
  }

  /** How many calls this disk and its files have had, which is the number of the next. */
  public synchronized long calls() {
    return calls;
  }

  /** How many handles are open. */
  public synchronized int openFiles() {
    return openFiles;
  }

  /** Makes the call with this number fail. A write is then half done, and a sync loses pages. */
  public synchronized void failCall(long number) {
    failCalls(number);
  }

  /** The same for several calls, in place of any named before. */
  public synchronized void failCalls(Long... numbers) {
    failingCalls = List.of(numbers);
  }

  /** Makes every call from this number on fail, as if the power had gone just before it. */
  public synchronized void dieAtCall(long number) {
    firstDeadCall = number;
  }

  /** While set, each sync fails and loses pages for good, although reads still show them. */
  public synchronized void setSyncsFail(boolean fail) {
    syncsFail = fail;
  }

  /** While set, each read fails. */
  public synchronized void setReadsFail(boolean fail) {
    setReadFailures(fail ? 1 : 0);
  }

  /** Sets the chance that a read fails, for each 4 KiB of it. */
  public synchronized void setReadFailures(double chance) {
    readFailures = chance;
  }

  /** Makes the 4 KiB around a byte unreadable until they are written whole, as a bad sector is. */
  public synchronized void spoil(String name, int offset) {
    Objects.requireNonNull(files.get(name)).spoil(offset);
  }

  /** The same in a random file, if any file has content. */
  public synchronized void spoil() {
    atRandom(MemoryFile::spoil);
  }

  /** While full, a write fails if it needs more space than deletions have freed since. */
  public void setFull(boolean full) {
    space.setFull(full);
  }

  /** Leaves exactly this much space. */
  public void setFreeBytes(long bytes) {
    space.setFreeBytes(bytes);
  }

  /** Flips one bit of the byte at {@code offset}. */
  public synchronized void rot(String name, int offset) {
    MemoryFile file = files.get(name);
    if (file == null || offset >= file.visible().size) {
      throw new IllegalArgumentException(name + " has no byte " + offset);
    }
    file.flipBit(offset, random.nextInt(8));
  }

  /** The same on the device alone. Reads show the old byte until it is dropped from the cache. */
  public synchronized void rotUnderCache(String name, int offset) {
    Objects.requireNonNull(files.get(name)).flipDurableBit(offset, random.nextInt(8));
  }

  /** Flips one bit in the middle of each place where a file has these bytes. */
  public synchronized void rot(byte[] sought) {
    for (MemoryFile file : files.values()) {
      byte[] bytes = file.visible().bytes;
      for (int at = 0; at + sought.length <= file.visible().size; at++) {
        if (Arrays.equals(bytes, at, at + sought.length, sought, 0, sought.length)) {
          file.flipBit(at + sought.length / 2, random.nextInt(8));
        }
      }
    }
  }

  /** Flips one bit of a random file, if any file has content. */
  public synchronized void rot() {
    atRandom((file, offset) -> file.flipBit(offset, random.nextInt(8)));
  }

  private void atRandom(ObjIntConsumer<MemoryFile> harm) {
    List<MemoryFile> filled = files.values().stream().filter(f -> f.visible().size > 0).toList();
    if (!filled.isEmpty()) {
      MemoryFile file = filled.get(random.nextInt(filled.size()));
      harm.accept(file, random.nextInt(file.visible().size));
    }
  }

  @Override
  public synchronized DiskFile open(String name) throws IOException {
    call();
    MemoryFile file = files.get(name);
    if (file == null) {
      MemoryFile created = new MemoryFile();
      changeNames(names -> names.put(name, created));
      file = created;
    }
    openFiles++;
    return new Handle(file);
  }

  @Override
  public synchronized List<String> list() throws IOException {
    call();
    return List.copyOf(files.keySet());
  }

  @Override
  public synchronized void rename(String from, String to) throws IOException {
    call();
    MemoryFile file = files.get(from);
    if (file == null) {
      throw new NoSuchFileException(from);
    }
    release(to);
    changeNames(names -> {
      names.remove(from);
      names.put(to, file);
    });
  }

  @Override
  public synchronized void delete(String name) throws IOException {
    call();
    release(name);
    changeNames(names -> names.remove(name));
  }

  @Override
  public synchronized void syncFolder() throws IOException {
    call();
    if (syncsFail) {
      throw new IOException("Input/output error");
    }
    unsyncedNames.forEach(change -> change.accept(durableNames));
    unsyncedNames.clear();
  }

  @Override
  public synchronized long freeBytes() throws IOException {
    call();
    return space.freeBytes();
  }

  private void changeNames(Consumer<Map<String, MemoryFile>> change) {
    change.accept(files);
    unsyncedNames.add(change);
  }

  private void release(String name) throws IOException {
    MemoryFile file = files.get(name);
    if (file != null) {
      space.resize(file.visible().size, 0);
    }
  }

  private boolean failsByChance(int bytes) {
    return readFailures > 0
        && random.nextDouble() >= Math.pow(1 - readFailures, Math.ceilDiv(bytes, 4096));
  }

  private void call() throws IOException {
    long number = calls++;
    if (failingCalls.contains(number) || number >= firstDeadCall) {
      throw new IOException("Input/output error");
    }
  }

  private final class Handle implements DiskFile {
    private final MemoryFile file;
    private boolean closed;

    Handle(MemoryFile file) {
      this.file = file;
    }

    @Override
    public long size() throws IOException {
      synchronized (MemoryDisk.this) {
        callOpen();
        return file.visible().size;
      }
    }

    @Override
    public void read(long offset, ByteBuffer into) throws IOException {
      synchronized (MemoryDisk.this) {
        callOpen();
        if (!into.hasRemaining()) {
          return;
        }
        if (offset + into.remaining() > file.visible().size) {
          throw new EOFException("the file ends before byte " + (offset + into.remaining()));
        }
        if (failsByChance(into.remaining()) || !file.isReadable(offset, into.remaining())) {
          throw new IOException("Input/output error");
        }
        into.put(file.visible().bytes, (int) offset, into.remaining());
      }
    }

    @Override
    public void write(long offset, ByteBuffer from) throws IOException {
      synchronized (MemoryDisk.this) {
        byte[] bytes =
            new byte[failingCalls.contains(calls) ? from.remaining() / 2 : from.remaining()];
        from.get(bytes);
        if (!closed && calls < firstDeadCall && bytes.length > 0) {
          if (!file.prepareWrite(offset, bytes.length)) {
            throw new IOException("Input/output error");
          }
          int size = file.visible().size;
          space.resize(size, Math.max(size, offset + bytes.length));
          file.change(new Change.Write(offset, bytes));
        }
        callOpen();
      }
    }

    @Override
    public void sync() throws IOException {
      synchronized (MemoryDisk.this) {
        if (syncsFail || failingCalls.contains(calls)) {
          calls++;
          file.failSync(random);
          throw new IOException("Input/output error");
        }
        callOpen();
        file.sync();
      }
    }

    @Override
    public void truncate(long size) throws IOException {
      synchronized (MemoryDisk.this) {
        callOpen();
        if (size < file.visible().size) {
          space.resize(file.visible().size, size);
          file.change(new Change.Cut(size));
        }
      }
    }

    @Override
    public void dropCached(long offset, long length) {
      synchronized (MemoryDisk.this) {
        file.dropCached(offset, length);
      }
    }

    @Override
    public void close() {
      synchronized (MemoryDisk.this) {
        if (!closed) {
          closed = true;
          openFiles--;
        }
      }
    }

    private void callOpen() throws IOException {
      call();
      if (closed) {
        throw new ClosedChannelException();
      }
    }
  }
}
