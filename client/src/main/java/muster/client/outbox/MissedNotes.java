package muster.client.outbox;

import java.io.IOException;
import muster.io.disk.Disk;

/** An outbox's notes of what other copies of its unit wrote. None changes once it has closed. */
final class MissedNotes {
  private final Disk disk;
  private final StoredLog stored;
  private volatile MissedRecords missed;

  MissedNotes(Disk disk, StoredLog stored) throws IOException {
    this.disk = disk;
    this.stored = stored;
    this.missed = MissedRecords.read(disk);
  }

  MissedRecords records() {
    return missed;
  }

  void noteMissed(MissedRecords now) throws IOException {
    synchronized (stored) {
      stored.requireUsable();
      now.write(disk);
      missed = now;
    }
  }

  void noteOtherCopy(long size) {
    synchronized (stored) {
      try {
        stored.requireUsable();
        if (size > OtherCopies.end(disk)) {
          // Without this file, all of the log up to that size would pass for missed.
          noteMissed(missed);
        }
        OtherCopies.raise(disk, size);
      } catch (IOException diskFull) {
        // A hub shows a branch again at each welcome, and the outbox shows a hole while it keeps
        // it.
      }
    }
  }
}
