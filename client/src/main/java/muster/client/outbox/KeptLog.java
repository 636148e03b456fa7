package muster.client.outbox;

import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.Objects;
import java.util.TreeSet;
import muster.io.disk.Disk;
import muster.proof.log.FieldRecord;
import muster.proof.log.RecordId;
import muster.proof.tree.Peaks;
import muster.protocol.unit.UnitLog.Stretch;

/** The part of a unit's queued log that its outbox keeps. It asks no hub. */
public interface KeptLog {
  /** Takes records in order. */
  interface Visitor {
    void record(FieldRecord record, RecordId id);
  }

  /** Gives those in {@code [from, to)} that are kept, and returns the size of the queued log. */
  long read(long from, long to, Visitor visitor) throws IOException;

  static KeptLog of(Outbox outbox, long unit) {
    return (from, to, visitor) -> {
      long size = outbox.queued().size();
      for (long next = outbox.keptFrom(from); next < Math.min(to, size); ) {
        Stretch stretch = outbox.read(next, Math.min(to, size), Segment.FULL_BYTES);
        if (stretch == null && outbox.keptFrom(next) == next) {
          throw new IOException("The outbox cannot be read at record " + next + ".");
        } else if (stretch != null) {
          visit(unit, stretch.before(), stretch.records(), visitor);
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
      Visitor within =
          (record, id) -> {
            if (id.position() >= from && id.position() < Math.min(to, size)) {
              visitor.record(record, id);
            }
          };
      TreeSet<Long> starts = new TreeSet<>(Segment.filledStarts(disk));
      for (long start : starts.subSet(Objects.requireNonNullElse(starts.floor(from), 0L), to)) {
        try (Segment segment = Segment.open(disk, start)) {
          Segment.Place first = segment.first(unit);
          if (first != null) {
            Peaks[] log = {first.log()};
            segment.replay(
                first, (body, _) -> log[0] = visit(unit, log[0], body.records(), within));
          }
        } catch (NoSuchFileException _) {
          // Its records are saved, and the unit has just let them go.
        }
      }
      return size;
    };
  }

  private static Peaks visit(long unit, Peaks before, List<FieldRecord> records, Visitor visitor) {
    Peaks log = before;
    for (FieldRecord record : records) {
      log = log.append(record.leafHash());
      visitor.record(record, new RecordId(unit, log.size() - 1, log.root()));
    }
    return log;
  }
}
