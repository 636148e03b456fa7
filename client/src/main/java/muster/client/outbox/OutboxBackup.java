package muster.client.outbox;

import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.List;
import muster.io.disk.Disk;
import muster.io.disk.DiskFile;
import muster.proof.log.Entry;
import muster.protocol.unit.UnitLog.Stretch;

/**
 * Copies an outbox while any program writes to it, and checks the copy. It takes no lock, so
 * appends never wait for it.
 */
public final class OutboxBackup {
  private static final int MAX_ATTEMPTS = 4;
  private static final int CHUNK_BYTES = 256 << 10;

  private OutboxBackup() {}

  /**
   * Fills {@code target} with an outbox that has all that was queued when the call began.
   *
   * @return the sizes of the copy
   */
  public static OutboxInspector.Sizes copy(Disk source, Disk target, long unit) throws IOException {
    OutboxInspector.Sizes wanted = OutboxInspector.peek(source, unit);
    for (int attempt = 1; ; attempt++) {
      try {
        copyFiles(source, target);
        return check(target, new Entry(unit, wanted.queued(), wanted.root()));
      } catch (IOException e) {
        // The writer may have deleted or cut a file under this reader. Real damage stays.
        if (attempt == MAX_ATTEMPTS) {
          throw e;
        }
        for (String name : target.list()) {
          target.delete(name);
        }
      }
    }
  }

  /**
   * The ids come before the records, from which an opening fills in later ones. Segments go from
   * the newest back, since the writer deletes the oldest, and the copy must have no hole.
   */
  private static void copyFiles(Disk source, Disk target) throws IOException {
    for (String name : source.list()) {
      if (!Segment.isNamed(name)) {
        boolean _ = copyFile(source, target, name);
      }
    }
    if (target.list().contains(UsedIds.FILE_NAME)) {
      try (UsedIds ids = new UsedIds(target)) {
        ids.markChanged();
      }
    }
    List<Long> starts = Segment.starts(source);
    for (long start : starts.reversed()) {
      if (!copyFile(source, target, Segment.name(start))) {
        break;
      }
    }
    target.syncFolder();
  }

  /**
   * False if the file is gone. Its size is taken again after each read, so that the watermarks at
   * its start never speak of records that the copy lacks.
   */
  private static boolean copyFile(Disk source, Disk target, String name) throws IOException {
    try (DiskFile from = source.openToRead(name);
        DiskFile to = target.open(name)) {
      for (long at = 0, size = from.size(); at < size; size = from.size()) {
        byte[] chunk = from.read(at, (int) Math.min(CHUNK_BYTES, size - at));
        to.write(at, chunk);
        at += chunk.length;
      }
      to.sync();
      return true;
    } catch (NoSuchFileException deletedMeanwhile) {
      return false;
    }
  }

  private static OutboxInspector.Sizes check(Disk copy, Entry wanted) throws IOException {
    try (Outbox outbox = Outbox.open(copy, wanted.unit(), Long.MAX_VALUE)) {
      if (outbox.place(wanted).isLost()) {
        throw new IOException("The copy in " + copy + " lacks records that the outbox had.");
      }
      long queued = outbox.queued().size();
      for (long at = outbox.saved(); at < queued; ) {
        Stretch unsaved = outbox.read(at, queued, CHUNK_BYTES);
        if (unsaved == null) {
          throw OutboxRecovery.damaged(copy, at, queued - outbox.saved());
        }
        at += unsaved.records().size();
      }
      return new OutboxInspector.Sizes(queued, outbox.saved(), outbox.queued().root());
    }
  }
}
