package muster.client.outbox;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import muster.io.disk.Disk;
import muster.proof.log.FieldRecord;
import muster.proof.log.RecordId;
import muster.proof.tree.Peaks;

/**
 * Records in files of 0.1 and 0.2 that pass for saved only because a later file says so, and that
 * do not lead to that file. Either a restore moved the unit up past them, or the later file came
 * from another copy of the unit and no hub has them. The folder cannot tell which, so they are sent
 * again as copies, which count only if the originals do not.
 */
public final class UnprovenRecords {
  private static final String CHECKED = "old-files-checked";

  private UnprovenRecords() {}

  /** Whether there are such files, and {@link #noteChecked} has yet to come. */
  public static boolean mayExist(Disk disk) throws IOException {
    List<Long> starts = Segment.filledStarts(disk);
    if (starts.size() < 2 || disk.list().contains(CHECKED)) {
      return false;
    }
    try (Segment second = Segment.open(disk, starts.get(1))) {
      Frame.Header header = second.header();
      return header != null && header.follows() == null;
    }
  }

  /** It reads every old file. */
  public static List<FieldRecord> copies(Disk disk, long unit) throws IOException {
    List<FieldRecord> copies = new ArrayList<>();
    List<CarriedLog.Original> unsaved = new ArrayList<>();
    Copier copier = new Copier();
    Peaks end = Peaks.EMPTY;
    for (long start : Segment.filledStarts(disk)) {
      try (Segment segment = Segment.open(disk, start)) {
        Segment.Place first = segment.first(unit);
        Frame.Header header = segment.header();
        if (first == null || header == null) {
          continue;
        }
        if (header.follows() != null) {
          break;
        }
        if (!first.log().equals(end)) {
          unsaved.forEach(original -> copies.add(copier.copy(original)));
          unsaved.clear();
        }
        end = replay(segment, first, unit, unsaved);
        long saved = segment.watermarks().saved();
        unsaved.removeIf(original -> original.id().position() < saved);
      }
    }
    return copies;
  }

  /** Must follow the sync of the copies. */
  public static void noteChecked(Disk disk) throws IOException {
    disk.replace(CHECKED, new byte[0]);
  }

  /** Returns the log at the file's end. */
  private static Peaks replay(
      Segment segment, Segment.Place first, long unit, List<CarriedLog.Original> into)
      throws IOException {
    Peaks[] log = {first.log()};
    segment.replay(
        first,
        (body, _) -> {
          for (FieldRecord record : body.records()) {
            log[0] = log[0].append(record.leafHash());
            into.add(
                new CarriedLog.Original(
                    new RecordId(unit, log[0].size() - 1, log[0].root()), record));
          }
        });
    return log[0];
  }
}
