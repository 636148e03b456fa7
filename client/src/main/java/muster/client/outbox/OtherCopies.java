package muster.client.outbox;

import java.io.IOException;
import java.nio.ByteBuffer;
import muster.io.disk.Disk;

/**
 * How far other copies of a unit are known to have written: the records that a restore skipped, or
 * another branch. Any request id may have had its first use there. The outbox's own files do not
 * show a branch at all, nor a restore once they are trimmed.
 */
public final class OtherCopies {
  private static final String FILE_NAME = "other-copies";

  private OtherCopies() {}

  /** The position after their last record, or 0 if none is known. */
  public static long end(Disk disk) throws IOException {
    byte[] stored = disk.list().contains(FILE_NAME) ? disk.readAll(FILE_NAME) : new byte[0];
    return stored.length == Long.BYTES ? Math.max(0, ByteBuffer.wrap(stored).getLong()) : 0;
  }

  static void raise(Disk disk, long end) throws IOException {
    if (end > end(disk)) {
      disk.replace(FILE_NAME, ByteBuffer.allocate(Long.BYTES).putLong(end).array());
    } else {
      // The last try may have failed just before this.
      disk.syncFolder();
    }
  }
}
