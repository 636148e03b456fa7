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
 * How much of the log a hub has accepted, or an export or a pouch has taken. Replacing any of that
 * would fork the log. Thread-safe.
 */
public final class GivenOut {
  private static final String FILE_NAME = "given-out";

  /**
   * Holds a block for the note and one for its next draft, since a full unit needs a pouch most.
   */
  private static final String SPARE_NAME = "given-out.spare";

  private static final int BLOCK_BYTES = 4 << 10;

  private final Disk disk;
  private final Outbox outbox;
  private final long unit;
  private volatile long size;

  public GivenOut(Disk disk, Outbox outbox, long unit) throws IOException {
    this.disk = disk;
    this.outbox = outbox;
    this.unit = unit;
    this.size = size(disk, outbox);
    reserveRoom();
  }

  /** Sets room aside for a later note, if there is any. */
  private void reserveRoom() {
    try (DiskFile spare = disk.open(SPARE_NAME)) {
      for (long at = spare.size(); at < 2 * BLOCK_BYTES; at += BLOCK_BYTES) {
        spare.write(at, new byte[BLOCK_BYTES]);
      }
    } catch (IOException _) {
      // The next start or note tries again.
    }
  }

  /** That number of records, which is at least those that are saved. */
  public long size() {
    return Math.max(size, outbox.saved());
  }

  /** The same, for those who only read. */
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
  public void raise(long accepted) {
    if (accepted > size()) {
      synchronized (this) {
        try {
          if (accepted > size()) {
            require(accepted);
          }
        } catch (IOException _) {
          // A hub that has those records still shows them at its welcome.
          size = accepted;
        }
      }
    }
  }

  /**
   * For records that no hub could tell of. An earlier note may not have been synced, so it writes
   * anyway.
   */
  public synchronized void require(long atLeast) throws IOException {
    long given = Math.max(size, atLeast);
    if (given > outbox.saved()) {
      Peaks log = outbox.failure() == null ? outbox.peaksAt(given) : null;
      if (log == null) {
        throw new IOException("The outbox cannot be read at record " + given + ".");
      }
      Encoder out = new Encoder();
      Entry.of(unit, log).write(out);
      if (disk.freeBytes() < BLOCK_BYTES) {
        disk.delete(SPARE_NAME);
      }
      disk.replace(FILE_NAME, out.toByteArray());
      size = given;
      reserveRoom();
    }
  }
}
