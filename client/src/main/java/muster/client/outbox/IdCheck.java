package muster.client.outbox;

import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import muster.client.input.RecordVersions;
import muster.io.disk.Disk;
import muster.proof.log.FieldRecord;
import muster.proof.merge.Retries;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a record whose request id a different record of the log has. It keeps {@link UsedIds} in
 * step with the outbox, and a unit that gives no ids pays nothing for it.
 */
final class IdCheck implements Closeable {
  private final Disk disk;
  private @Nullable UsedIds used;

  IdCheck(Disk disk) {
    this.disk = disk;
  }

  /** Must come before the log grows, since a crash may have dropped records whose ids are noted. */
  synchronized void resume(long logSize) throws IOException {
    if (disk.list().contains(UsedIds.FILE_NAME)) {
      try {
        used(logSize);
      } catch (IOException diskFull) {
        // What is queued can still be sent. The first record with an id tries again.
      }
    }
  }

  /**
   * Takes the records from {@code position} on, in an append that began at {@code start}.
   *
   * @param strict whether to refuse a reused id, or only to note first uses
   */
  synchronized void admit(List<FieldRecord> records, long position, long start, boolean strict)
      throws IOException {
    for (int i = 0; i < records.size(); i++) {
      FieldRecord record = records.get(i);
      long first = isChecked(record) ? used(start).note(record, position + i) : -1;
      if (first >= 0 && strict && !(first < start && isRetryOf(first, record))) {
        throw new IdInUseException(
            record.requestId(),
            position + i - start,
            first >= start ? "record " + (first - start + 1) : "this unit's seq " + first);
      }
    }
  }

  /** Takes earlier records of a log of that size, from which no opening could note them again. */
  synchronized void noteDurably(List<FieldRecord> records, long position, long logSize)
      throws IOException {
    admit(records, position, logSize, false);
    if (used != null) {
      used.sync();
    }
  }

  synchronized OutboxInspector.@Nullable FirstUse firstUse(String requestId) throws IOException {
    return used == null ? null : used.find(requestId);
  }

  /** Frees the ids of an append that was undone. */
  synchronized void forgetFrom(long logSize) throws IOException {
    if (used != null) {
      used.forgetFrom(logSize);
    }
  }

  /** Must come before records are replaced, so that any opening notes their new digests. */
  synchronized void uncoverFrom(long position, long logSize) throws IOException {
    if (disk.list().contains(UsedIds.FILE_NAME)) {
      used(logSize).uncoverFrom(position);
    }
  }

  /** Notes those digests now. */
  synchronized void reopen(long logSize) throws IOException {
    try (UsedIds _ = used) {
      used = null;
    }
    resume(logSize);
  }

  /** Must come before records are deleted, since their ids could not be noted again. */
  synchronized void sync() {
    try {
      if (used != null) {
        used.sync();
      }
    } catch (IOException diskFull) {
      // Deleting them is what makes room.
    }
  }

  /** Spares the next opening from reading the log up to here. */
  synchronized void finish(long logSize) {
    try {
      if (used != null) {
        used.finish(logSize);
      }
    } catch (IOException diskFull) {
      // The next opening notes these records again.
    }
  }

  @Override
  public synchronized void close() throws IOException {
    if (used != null) {
      used.close();
    }
  }

  /**
   * An imported row's id is a hash of its file, so it needs no place among the ids that apps give.
   */
  static boolean isChecked(FieldRecord record) {
    return !record.requestId().isEmpty() && !RecordVersions.isOfOldImport(record);
  }

  /** The table has no checksums, and a retry that was refused might be sent under a new id. */
  private boolean isRetryOf(long position, FieldRecord record) throws IOException {
    List<FieldRecord> kept = new ArrayList<>();
    KeptRecords.visit(disk, position, position + 1, (first, _) -> kept.add(first));
    return kept.stream().anyMatch(first -> Retries.digest(first) == Retries.digest(record));
  }

  private UsedIds used(long logSize) throws IOException {
    if (used != null) {
      return used;
    }
    UsedIds opened = new UsedIds(disk);
    try {
      if (opened.covered() == 0) {
        // An opening that finds no table takes it that no record has an id.
        disk.syncFolder();
      }
      opened.forgetFrom(logSize);
      KeptRecords.visit(
          disk,
          opened.covered(),
          logSize,
          (record, position) -> {
            if (isChecked(record)) {
              opened.note(record, position);
            }
          });
    } catch (IOException e) {
      opened.close();
      throw e;
    }
    used = opened;
    return opened;
  }
}
