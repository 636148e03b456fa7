package muster.client.outbox;

import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import muster.client.outbox.Frame.Body;
import muster.client.outbox.Frame.Watermarks;
import muster.client.outbox.Segment.Place;
import muster.io.disk.Disk;
import muster.io.disk.SlotWiper;
import muster.proof.log.Entry;
import muster.proof.log.FieldRecord;
import muster.proof.log.RecordId;
import muster.proof.merge.Retries;
import muster.proof.roster.Erasures;
import muster.proof.tree.Peaks;
import muster.protocol.grant.LogPositions;
import muster.protocol.unit.UnitLog;
import org.jspecify.annotations.Nullable;
import muster.client.outbox.Outbox.Replacer;
import muster.protocol.unit.UnitLog.Stretch;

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
      // A hub shows a branch again at each welcome, and the outbox shows a hole while it keeps it.
    }
}
  }
}
