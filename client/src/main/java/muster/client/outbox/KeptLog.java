package muster.client.outbox;

import java.io.IOException;
import muster.io.disk.Disk;
import muster.proof.log.FieldRecord;
import muster.proof.tree.Peaks;
import muster.protocol.unit.UnitLog.Stretch;

/** The part of a unit's queued log that its outbox keeps. It asks no hub. */
public interface KeptLog {
  /** Takes records in order, each with the log before and after it. */
  interface Visitor {
    void record(Peaks before, FieldRecord record, Peaks after) throws IOException;
  }

  /** Gives those in {@code [from, to)} that are kept, and returns the size of the queued log. */
  long read(long from, long to, Visitor visitor) throws IOException;

  static KeptLog of(Outbox outbox) {
    return (from, to, visitor) -> {
      long size = outbox.queued().size();
      for (long next = outbox.keptFrom(from); next < Math.min(to, size); ) {
        Stretch stretch = outbox.read(next, Math.min(to, size), Segment.FULL_BYTES);
        if (stretch == null && outbox.keptFrom(next) == next) {
          throw new IOException("The outbox cannot be read at record " + next + ".");
        } else if (stretch != null) {
          Peaks log = stretch.before();
          for (FieldRecord record : stretch.records()) {
            Peaks before = log;
            log = log.append(record.leafHash());
            visitor.record(before, record, log);
          }
          next = stretch.after().size();
        }
        next = outbox.keptFrom(next);
      }
      return size;
    };
  }

  /** Of an outbox that another program may have open. It changes nothing, and takes no lock. */
  static KeptLog on(Disk disk, long unit) {
    return (from, to, visitor) -> {
      long size = OutboxInspector.peek(disk, unit).queued();
      KeptRecords.visit(disk, unit, from, Math.min(to, size), visitor);
      return size;
    };
  }
}
