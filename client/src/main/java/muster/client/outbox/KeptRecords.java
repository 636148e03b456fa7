package muster.client.outbox;

import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.List;
import muster.io.disk.Disk;
import muster.proof.log.FieldRecord;
import muster.proof.log.RecordId;
import muster.proof.tree.Peaks;
import org.jspecify.annotations.Nullable;

/** Reads the records that an outbox still has, even while another process has it open. */
public final class KeptRecords {
  /** Takes records in the log's order. */
  public interface Visitor {
    void visit(FieldRecord record, long position) throws IOException;
  }

  /** Takes records in the log's order, and what is missing between them. */
  public interface Walker {
    void record(FieldRecord record, RecordId id) throws IOException;

    /** The records just before {@code to} are missing: trimmed, or else skipped or damaged. */
    default void gap(long to, boolean trimmed) {}
  }

  private KeptRecords() {}

  /** Goes through the first {@code size} positions of a unit's log. */
  public static void walk(Disk disk, long unit, long size, Walker walker) throws IOException {
    List<Long> starts = Segment.filledStarts(disk);
    Peaks[] log = {Peaks.EMPTY};
    for (int i = 0; i < starts.size() && starts.get(i) <= size; i++) {
      long end = i + 1 < starts.size() ? Math.min(size, starts.get(i + 1)) : size;
      try (Segment segment = Segment.open(disk, starts.get(i))) {
        Segment.Place first = segment.first(unit);
        Frame.Header header = segment.header();
        if (first == null || header == null) {
          continue;
        }
        long followed = header.follows() == null ? segment.start() : header.follows().log().size();
        if (i == 0 && followed > 0) {
          walker.gap(followed, true);
        }
        if (i == 0 ? followed < segment.start() : !first.log().equals(log[0])) {
          walker.gap(segment.start(), false);
        }
        log[0] = first.log();
        visit(
            segment,
            0,
            end,
            (record, position) -> {
              log[0] = log[0].append(record.leafHash());
              walker.record(record, new RecordId(unit, position, log[0].root()));
            });
      } catch (NoSuchFileException trimmedMeanwhile) {
        // The gap before the next file names its records.
      }
    }
    if (log[0].size() < size) {
      walker.gap(size, false);
    }
  }

  /** Visits those in {@code [from, to)}. What has been deleted or is damaged is passed over. */
  public static void visit(Disk disk, long from, long to, Visitor visitor) throws IOException {
    eachFile(disk, from, to, (segment, end) -> visit(segment, from, end, visitor));
  }

  /** The same with the log around each. It hashes the records before them in their file. */
  static void visit(Disk disk, long unit, long from, long to, KeptLog.Visitor visitor)
      throws IOException {
    eachFile(
        disk,
        from,
        to,
        (segment, end) -> {
          Segment.Place first = segment.first(unit);
          if (first != null) {
            Peaks[] log = {first.log()};
            visit(
                segment,
                0,
                end,
                (record, position) -> {
                  Peaks before = log[0];
                  log[0] = before.append(record.leafHash());
                  if (position >= from) {
                    visitor.record(before, record, log[0]);
                  }
                });
          }
        });
  }

  private interface FileVisitor {
    void visit(Segment segment, long end) throws IOException;
  }

  private static void eachFile(Disk disk, long from, long to, FileVisitor visitor)
      throws IOException {
    List<Long> starts = Segment.filledStarts(disk);
    for (int i = 0; i < starts.size(); i++) {
      long end = i + 1 < starts.size() ? Math.min(to, starts.get(i + 1)) : to;
      if (Math.max(from, starts.get(i)) < end) {
        try (Segment segment = Segment.open(disk, starts.get(i))) {
          visitor.visit(segment, end);
        } catch (NoSuchFileException deletedMeanwhile) {
          // By the program that has the outbox open.
        }
      }
    }
  }

  /** The id of a record, or null if it is not kept. It hashes the records before it in its file. */
  public static @Nullable RecordId idAt(Disk disk, long unit, long position) throws IOException {
    List<RecordId> found = new ArrayList<>();
    visit(
        disk,
        unit,
        position,
        position + 1,
        (_, _, log) -> found.add(new RecordId(unit, position, log.root())));
    return found.isEmpty() ? null : found.getFirst();
  }

  /** Visits the newest records, of which there are up to 2 MiB. */
  public static void visitLastFile(Disk disk, Visitor visitor) throws IOException {
    List<Long> starts = Segment.filledStarts(disk);
    visit(disk, starts.isEmpty() ? 0 : starts.getLast(), Long.MAX_VALUE, visitor);
  }

  private static void visit(Segment segment, long from, long to, Visitor visitor)
      throws IOException {
    long position = segment.start();
    ReadAhead pass = segment.upTo(segment.file().size());
    for (Segment.Found found = segment.read(0, pass);
        found != null && found.frame() != null && position < to;
        found = segment.read(found.end(), pass)) {
      if (found.frame() instanceof Frame.Body body) {
        for (FieldRecord record : body.records()) {
          if (position >= from && position < to) {
            visitor.visit(record, position);
          }
          position++;
        }
      }
    }
  }
}
