package muster.client.outbox;

import java.io.IOException;
import muster.io.disk.Disk;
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

  private GivenOut() {}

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
      disk.replace(FILE_NAME, out.toByteArray());
    }
  }
}
