package muster.cli.table;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import muster.cli.write.Spool;
import muster.proof.crypto.Hash;
import muster.proof.log.FieldRecord;
import muster.proof.log.Op;

/**
 * A file that is being imported.
 *
 * @param fileMillis when it says that it was last saved
 * @param savedMillis that, or now if that is earlier; it is the time of rows that have none
 */
record Sheet(CheckedRows rows, String path, long fileMillis, long savedMillis) {
  /** A file with one name and one time, beside an import of the same rows. */
  enum Saving {
    /** The one that was imported. */
    SAME,
    /** A later one, which was not written since it said nothing new. */
    PASSED_OVER,
    LATER_REPORT,
    /** Files that were copied together have one time, and only their names tell them apart. */
    SIBLING_REPORT,
    OTHER
  }

  static Sheet of(CheckedRows rows, Path file) throws IOException {
    long millis = Files.getLastModifiedTime(file).toMillis();
    return new Sheet(
        rows, file.toRealPath().toString(), millis, Math.min(millis, System.currentTimeMillis()));
  }

  Hash content() {
    return rows.fingerprint().rows();
  }

  long timeOf(FieldRecord row) {
    return rows.hasTimes() ? row.timeMillis() : savedMillis;
  }

  /** Whether it says how things stand as it is saved, so that the same rows can be news. */
  boolean isReport() {
    return rows.op() == Op.SET && !rows.hasTimes();
  }

  /** A suffix for an id, which tells this saving of the rows from any other. */
  String occasion() {
    return ImportEntry.suffixOf(fileMillis + " " + Path.of(path).getFileName());
  }

  /** A file keeps its name when its folder is moved or copied. */
  boolean hasNameOf(ImportEntry entry) {
    return Path.of(entry.file()).endsWith(Path.of(path).getFileName());
  }

  /** How the file, as it is saved now, stands to an import of the same rows. */
  Saving savingBeside(ImportEntry entry, ImportBook book) throws IOException {
    boolean named = hasNameOf(entry);
    if (entry.id().endsWith(occasion()) || (named && fileMillis == entry.fileMillis())) {
      return Saving.SAME;
    }
    if (named && fileMillis == entry.lastFileMillis()) {
      return Saving.PASSED_OVER;
    }
    if (isReport() && fileMillis == entry.fileMillis()) {
      return Saving.SIBLING_REPORT;
    }
    if (isReport() && isNewerThan(entry, book)) {
      return Saving.LATER_REPORT;
    }
    return named && entry.fileMillis() == 0 && book.isAsImported(entry, Path.of(path))
        ? Saving.SAME
        : Saving.OTHER;
  }

  /** Whether that import may be of this file, untouched or fetched again, but read otherwise. */
  boolean mayBeFileOf(ImportEntry entry, ImportBook book) throws IOException {
    if (!entry.kind().equals(rows.kind()) || entry.op() != rows.op() || !hasNameOf(entry)) {
      return false;
    }
    boolean untouched = book.isAsImported(entry, Path.of(path));
    if (entry.cells().equals(rows.fingerprint().cells().hex())) {
      return untouched || !isReport();
    }
    // Other rows may have been left out as totals. A new file may have an old time.
    FieldRecord first = Objects.requireNonNull(rows.records().next());
    boolean samePath = entry.file().equals(path);
    AtomicBoolean hasFirst = new AtomicBoolean();
    book.forEachRecord(
        entry,
        row -> {
          if (row.key().equals(first.key())
              && (samePath || Arrays.equals(row.value(), first.value()))) {
            hasFirst.set(true);
          }
        });
    return untouched && hasFirst.get();
  }

  private boolean isNewerThan(ImportEntry entry, ImportBook book) throws IOException {
    AtomicLong latest = new AtomicLong(Long.MIN_VALUE);
    book.forEachRecord(entry, row -> latest.accumulateAndGet(row.timeMillis(), Math::max));
    // An entry that has no note of its file's time may be of this very file, if that is ahead.
    return savedMillis > latest.get() && (entry.fileMillis() != 0 || fileMillis == savedMillis);
  }

  /** The records to append. */
  Spool.Source recordsOf(ImportEntry entry) {
    Spool.Source source = rows.records();
    byte[] blob = rows.blob();
    AtomicInteger index = new AtomicInteger();
    return () -> {
      FieldRecord row = source.next();
      return row == null
          ? null
          : FieldRecord.of(
              row.kind(),
              row.key(),
              row.op(),
              timeOf(row),
              new RowId(entry.id(), false, index.getAndIncrement()).text(),
              List.of(),
              row.value(),
              blob);
    };
  }

  /** Whether the book's copy has just these rows, in any order, and each under its own id. */
  boolean isCopiedBy(ImportEntry entry, ImportBook book) throws IOException {
    AtomicLong balance = new AtomicLong();
    Spool.Source source = rows.records();
    for (FieldRecord row; (row = source.next()) != null; ) {
      balance.addAndGet(markOf(row));
    }
    AtomicInteger index = new AtomicInteger();
    boolean whole =
        book.forEachRecord(
            entry,
            row -> {
              if (new RowId(entry.id(), false, index.getAndIncrement()).equals(RowId.of(row))) {
                balance.addAndGet(-markOf(row));
              }
            });
    return whole && balance.get() == 0;
  }

  private long markOf(FieldRecord row) {
    long time = rows.hasTimes() ? row.timeMillis() : 0;
    return FieldRecord.of(
            row.kind(), row.key(), row.op(), time, "", row.supersedes(), row.value(), new byte[0])
        .leafHash()
        .w0();
  }
}
