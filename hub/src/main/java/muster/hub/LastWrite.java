package muster.hub;

import java.io.Closeable;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.lang.System.Logger.Level;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import muster.protocol.node.Event;
import org.jspecify.annotations.Nullable;

/**
 * The number of the store's last durable write, kept outside {@code data/} so that an old copy of
 * that shows. It is never synced: a number that is too low, or none, only leaves that to the peers.
 */
final class LastWrite implements Closeable {
  private static final String FILE_NAME = "last-write";

  /** The number, and its complement as a check. */
  private static final int BYTES = 2 * Long.BYTES;

  private final Path path;
  private final long openedMark;
  private @Nullable RandomAccessFile file;
  private boolean warned;

  /** {@code openedMark} is that of the store as it was opened. */
  LastWrite(Path hubFolder, long openedMark) {
    this.path = hubFolder.resolve(FILE_NAME);
    this.openedMark = openedMark;
  }

  /** Whether the store once had later writes than it has now. */
  boolean isPastTheStore() {
    try (RandomAccessFile in = new RandomAccessFile(path.toFile(), "r")) {
      long mark = in.readLong();
      return in.readLong() == ~mark && mark > openedMark;
    } catch (IOException _) {
      return false;
    }
  }

  /** The number stands until this run's first write is durable, which says if the hub is lost. */
  synchronized void observe(Event event) {
    if (event instanceof Event.Synced(long mark) && mark > openedMark) {
      try {
        RandomAccessFile out = opened();
        out.seek(0);
        out.write(ByteBuffer.allocate(BYTES).putLong(mark).putLong(~mark).array());
      } catch (IOException e) {
        Hub.LOG.log(
            warned ? Level.DEBUG : Level.WARNING, "Cannot write " + path + ": " + e.getMessage());
        warned = true;
      }
    }
  }

  @Override
  public synchronized void close() throws IOException {
    if (file != null) {
      file.close();
    }
  }

  /** A new file leaves any bad sector behind. */
  private RandomAccessFile opened() throws IOException {
    if (file == null) {
      Files.deleteIfExists(path);
      file = new RandomAccessFile(path.toFile(), "rw");
    }
    return file;
  }
}
