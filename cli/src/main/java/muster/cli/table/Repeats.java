package muster.cli.table;

import java.io.IOException;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.Map;
import muster.cli.CommandFailure;
import muster.cli.Output;
import muster.cli.write.Spool;
import muster.proof.codec.Encoder;
import muster.proof.crypto.Hash;
import muster.proof.log.FieldRecord;
import muster.proof.log.Op;

/**
 * Refuses rows that may be another version of an earlier import's, whatever their file is called.
 * An edited file would count twice under {@code add} and {@code log}. It keeps 8 to 24 bytes in
 * memory for each row.
 */
final class Repeats {
  private final CheckedRows rows;
  private final ImportEntry fresh;
  private final ImportBook book;
  private final Map<Likeness, long[]> marks = new EnumMap<>(Likeness.class);

  /** What an edit, or a spreadsheet's own spelling, is likely to leave alone in some row. */
  private enum Likeness {
    KEY,
    KEY_AND_AMOUNT,
    /** Spreadsheets drop seconds. */
    KEY_AND_MINUTE;

    long mark(FieldRecord record) {
      Encoder mark = new Encoder().text(record.key());
      switch (this) {
        case KEY -> {}
        case KEY_AND_AMOUNT -> mark.bytes(record.value());
        case KEY_AND_MINUTE -> mark.i64(Math.floorDiv(record.timeMillis(), 60_000));
      }
      return Hash.of(mark).w0();
    }
  }

  Repeats(CheckedRows rows, ImportEntry fresh, ImportBook book) {
    this.rows = rows;
    this.fresh = fresh;
    this.book = book;
  }

  /** Throws unless the rows are plainly not a version of that import's. */
  void requireApartFrom(ImportEntry earlier) throws IOException {
    if (!earlier.isLike(fresh)) {
      return;
    }
    boolean timed = earlier.timed() && fresh.timed();
    if (earlier.file().equals(fresh.file())) {
      throw repeat(earlier, "it has the same name");
    } else if (earlier.cells().equals(fresh.cells())) {
      throw repeat(earlier, "it has the same cells");
    } else if (timed) {
      requireUnlike(earlier, Likeness.KEY_AND_MINUTE, " at one time");
      // Other options may have read another time from the same cell.
      if (earlier.someRows().stream()
          .anyMatch(row -> Arrays.binarySearch(rows.timedRows(), row) >= 0)) {
        throw repeat(earlier, "a row of each has the same cells");
      }
    } else if (fresh.op() == Op.ADD) {
      requireUnlike(earlier, Likeness.KEY_AND_AMOUNT, " with one amount");
    } else {
      requireUnlike(earlier, Likeness.KEY, "");
    }
  }

  private void requireUnlike(ImportEntry earlier, Likeness likeness, String how)
      throws IOException {
    long[] own = marks(likeness);
    boolean whole =
        book.forEachRecord(
            earlier,
            record -> {
              if (Arrays.binarySearch(own, likeness.mark(record)) >= 0) {
                throw repeat(earlier, "both have \"" + Output.plain(record.key()) + "\"" + how);
              }
            });
    if (!whole) {
      throw repeat(earlier, "the unit's copy of that is gone or damaged");
    }
  }

  private long[] marks(Likeness likeness) throws IOException {
    long[] sorted = marks.get(likeness);
    if (sorted == null) {
      sorted = new long[Math.toIntExact(rows.count())];
      Spool.Source own = rows.records();
      int filled = 0;
      for (FieldRecord row; (row = own.next()) != null; ) {
        sorted[filled++] = likeness.mark(row);
      }
      Arrays.sort(sorted);
      marks.put(likeness, sorted);
    }
    return sorted;
  }

  private CommandFailure repeat(ImportEntry earlier, String cause) {
    return CommandFailure.badInput(
        "%s may be a version of import %s (%s), since %s. Both would count."
            .formatted(fresh.file(), earlier.id(), earlier.file(), cause),
        "If it is a newer version, give --replaces %s. If all its rows are new, give --separate."
            .formatted(earlier.id()));
  }
}
