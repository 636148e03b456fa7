package muster.client.outbox;

import java.io.IOException;
import java.util.List;
import muster.io.disk.Disk;

/** Moves a log between two disks of one unit. No outbox may be open on the one that is changed. */
public final class OutboxFiles {
  private OutboxFiles() {}

  /** Copies what a unit knows besides its log, such as the addresses of hubs. */
  public static void copyAllOthers(Disk from, Disk to) throws IOException {
    List<String> ofLog = Segment.starts(from).stream().map(Segment::name).toList();
    for (String name : from.list()) {
      if (!ofLog.contains(name)
          && !UnsentRewrite.owns(name)
          && !name.equals(UsedIds.FILE_NAME)
          && !name.equals(MissedRecords.FILE_NAME)) {
        to.replace(name, from.readAll(name));
      }
    }
  }

  /**
   * Gives a disk the log of another, which has that size and must all be saved. A kill leaves the
   * start of one log or of the other, as a restore would.
   */
  public static void replaceLog(Disk disk, Disk source, long size) throws IOException {
    OtherCopies.raise(disk, OtherCopies.end(source));
    // The ids are noted again from the whole of the new log, even if its records are trimmed first.
    MissedRecords.allBefore(size).write(disk);
    disk.delete(UsedIds.FILE_NAME);
    for (long start : Segment.starts(disk).reversed()) {
      disk.delete(Segment.name(start));
      disk.syncFolder();
    }
    for (long start : Segment.filledStarts(source)) {
      disk.replace(Segment.name(start), source.readAll(Segment.name(start)));
    }
  }
}
