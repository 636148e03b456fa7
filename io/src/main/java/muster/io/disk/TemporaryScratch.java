package muster.io.disk;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import muster.proof.scratch.Scratch;

/** Scratch memory in unnamed files of a folder, but for small pieces, which are in the heap. */
public record TemporaryScratch(Path folder) implements Scratch {
  private static final int HEAP_BYTES = 1 << 20;

  public static TemporaryScratch inTemporaryFolder() {
    return new TemporaryScratch(Path.of(System.getProperty("java.io.tmpdir")));
  }

  /**
   * @throws UncheckedIOException if the folder has no room, or cannot be written
   */
  @Override
  public MemorySegment allocate(long bytes) {
    return bytes <= HEAP_BYTES ? HEAP.allocate(bytes) : map(bytes, Arena.ofAuto());
  }

  /** The same in a file of any size, which goes when the arena is closed. */
  public MemorySegment map(long bytes, Arena arena) {
    try (FileChannel file =
        FileChannel.open(
            Files.createTempFile(folder, "muster-", ""), READ, WRITE, DELETE_ON_CLOSE)) {
      // In a sparse file, a full disk would show only as a fault in the midst of other work.
      ByteBuffer zeros = ByteBuffer.allocate(HEAP_BYTES);
      for (long written = 0; written < bytes; ) {
        written += file.write(zeros.clear());
      }
      return file.map(FileChannel.MapMode.READ_WRITE, 0, bytes, arena);
    } catch (IOException e) {
      throw new UncheckedIOException(
          new IOException("cannot keep working files in " + folder + ", so set TMPDIR: " + e, e));
    }
  }
}
