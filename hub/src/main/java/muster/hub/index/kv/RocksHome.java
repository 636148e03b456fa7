package muster.hub.index.kv;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import muster.io.disk.TemporaryScratch;

/** A folder that holds one RocksDB store and nothing else. */
public record RocksHome(Path folder) implements StoreHome {
  /** Enough to flush every write buffer, so that reopening is not wasted. */
  private static final long ROOM_BYTES = 64 << 20;

  private static final long ROOM_FOR_RECORDS_BYTES = 1 << 30;

  /** Opening for writes takes room, so on a full disk the store opens but refuses all writes. */
  @Override
  public OrderedStore open() {
    try {
      Files.createDirectories(folder);
      return RocksStore.open(folder, true);
    } catch (IOException e) {
      throw new StoreException("cannot make " + folder + ": " + e.getMessage(), false, e);
    } catch (StoreException e) {
      if (e.corrupt()) {
        throw e;
      }
      return RocksStore.open(folder, false);
    }
  }

  @Override
  public void erase() {
    if (!Files.isDirectory(folder)) {
      return;
    }
    try (Stream<Path> files = Files.list(folder)) {
      for (Path file : files.toList()) {
        Files.delete(file);
      }
    } catch (IOException e) {
      throw new StoreException("cannot empty " + folder + ": " + e.getMessage(), false, e);
    }
  }

  @Override
  public MemorySegment scratch(long bytes, Arena arena) {
    if (!canSpare(bytes)) {
      throw new UncheckedIOException(new IOException("the disk has under 1 GiB free"));
    }
    return new TemporaryScratch(folder).map(bytes, arena);
  }

  @Override
  public boolean canSpare(long bytes) {
    return folder.toFile().getUsableSpace() - bytes >= ROOM_FOR_RECORDS_BYTES;
  }

  @Override
  public boolean hasRoom() {
    return folder.toFile().getUsableSpace() >= ROOM_BYTES;
  }
}
