package muster.client.outbox;

import java.io.IOException;
import muster.io.disk.Disk;
import muster.io.disk.DiskFile;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.codec.MalformedException;
import muster.proof.log.Entry;
import muster.proof.tree.Peaks;
import org.jspecify.annotations.Nullable;

/**
 * How much of the log a hub has accepted, or an export has taken. Replacing any of that would fork
 * the log.
 */
public final class GivenOut {
  private static final String FILE_NAME = "given-out";

  /**
   * Holds a block for the note and one for its next draft, since a full unit needs a pouch most.
   */
  private static final String SPARE_NAME = "given-out.spare";

  private static final int BLOCK_BYTES = 4 << 10;

  private GivenOut() {}

  /** Sets room aside for a later note, if there is any. */
  public static void reserveRoom(Disk disk) {
    try (DiskFile spare = disk.open(SPARE_NAME)) {
      for (long at = spare.size(); at < 2 * BLOCK_BYTES; at += BLOCK_BYTES) {
        spare.write(at, new byte[BLOCK_BYTES]);
      }
    } catch (IOException _) {
      // The next start or note tries again.
    }
  }

  /** That number of records, which is at least those that are saved. */
  public static long size(Disk disk, Outbox outbox) throws IOException {
    Entry noted = noted(disk);
    return noted != null && noted.size() > outbox.saved() && !outbox.place(noted).isLost()
        ? noted.size()
        : outbox.saved();
  }

  /** The last note, which may be of a log that the unit has since given up. */
  public static @Nullable Entry noted(Disk disk) throws IOException {
    try {
      return disk.list().contains(FILE_NAME)
          ? Decoder.whole(disk.readAll(FILE_NAME), Entry::read)
          : null;
    } catch (MalformedException _) {
      return null;
    }
  }

  /** It may fail unseen, since a unit with a full disk must go on sending. */
  public static void raise(Disk disk, Outbox outbox, long unit, long size) {
    try {
      if (size > outbox.saved() && size > size(disk, outbox)) {
        require(disk, outbox, unit, size);
      }
    } catch (IOException _) {
      // A hub that has those records still shows them at its welcome.
    }
  }

  /**
   * For records that no hub could tell of. An earlier note may not have been synced, so it writes
   * anyway.
   */
  public static void require(Disk disk, Outbox outbox, long unit, long size) throws IOException {
    if (size > outbox.saved()) {
      Peaks log = outbox.peaksAt(size);
      if (log == null) {
        throw new IOException("The outbox cannot be read at record " + size + ".");
      }
      Encoder out = new Encoder();
      Entry.of(unit, log).write(out);
      if (disk.freeBytes() < BLOCK_BYTES) {
        disk.delete(SPARE_NAME);
      }
      disk.replace(FILE_NAME, out.toByteArray());
      reserveRoom(disk);
    }
  }
}
