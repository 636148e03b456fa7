package muster.cli.table;

import java.io.IOException;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import muster.cli.CommandFailure;
import muster.cli.Output;
import muster.cli.write.Spool;
import muster.proof.codec.Encoder;
import muster.proof.crypto.Hash;
import muster.proof.log.FieldRecord;
import muster.proof.log.Op;

/**
 * Refuses rows that may be another version of an earlier import's, whatever their file is called.
 * An edited file would count twice under {@code add} and {@code log}. It keeps 8 to 32 bytes in
 * memory for each row.
 */
final class Repeats {
  private static final int MINUTES_A_DAY = 24 * 60;

  private final CheckedRows rows;
  private final ImportEntry fresh;
  private final Imports imports;
  private final Map<Likeness, long[]> marks = new EnumMap<>(Likeness.class);

  /** What an edit, or a spreadsheet's own spelling, is likely to leave alone in some row. */
  private enum Likeness {
    KEY,
    KEY_AND_AMOUNT,
    /** Spreadsheets drop seconds. */
    KEY_AND_MINUTE,
    /** Another zone moves a time by less than a day. The next day's equal row is a whole day on. */
    KEY_AND_VALUE_WITHIN_A_DAY;

    long mark(FieldRecord record) {
      long minute = Math.floorDiv(record.timeMillis(), 60_000);
      Encoder mark = new Encoder().text(record.key());
      switch (this) {
        case KEY -> {}
        case KEY_AND_AMOUNT, KEY_AND_VALUE_WITHIN_A_DAY -> mark.bytes(record.value());
        case KEY_AND_MINUTE -> mark.i64(minute);
      }
      return Hash.of(mark).w0() + (this == KEY_AND_VALUE_WITHIN_A_DAY ? minute : 0);
    }

    boolean isAmong(long[] sortedMarks, FieldRecord record) {
      long slack = this == KEY_AND_VALUE_WITHIN_A_DAY ? MINUTES_A_DAY - 1 : 0;
      long mark = mark(record);
      int found = Arrays.binarySearch(sortedMarks, mark - slack);
      int next = found < 0 ? -found - 1 : found;
      return next < sortedMarks.length && sortedMarks[next] <= mark + slack;
    }
  }

  Repeats(CheckedRows rows, ImportEntry fresh, Imports imports) {
    this.rows = rows;
    this.fresh = fresh;
    this.imports = imports;
  }

  /** Throws unless the rows are plainly not a version of that import's. */
  void requireApartFrom(ImportEntry earlier) throws IOException {
    if (!earlier.isLike(fresh)) {
      return;
    }
    if (earlier.file().equals(fresh.file())) {
      throw repeat(earlier, "it has the same name");
    } else if (earlier.cells().equals(fresh.cells())) {
      throw repeat(earlier, "it has the same cells");
    }
    // The log does not show whether rows that all have one time took it from a column.
    if (fresh.timed() && (earlier.timed() || earlier.content().isEmpty())) {
      requireUnlike(earlier, Likeness.KEY_AND_MINUTE, " at one time");
    }
    if (fresh.timed() && earlier.timed()) {
      requireNoRowReadOtherwise(earlier);
    } else if (fresh.op() == Op.ADD) {
      requireUnlike(earlier, Likeness.KEY_AND_AMOUNT, " with one amount");
    } else {
      requireUnlike(earlier, Likeness.KEY, "");
    }
  }

  /** Other options may have read another time from the same cell. */
  private void requireNoRowReadOtherwise(ImportEntry earlier) throws IOException {
    if (earlier.someRows().isEmpty()) {
      requireUnlike(earlier, Likeness.KEY_AND_VALUE_WITHIN_A_DAY, " with one value within a day");
    } else if (earlier.someRows().stream()
        .anyMatch(row -> Arrays.binarySearch(rows.timedRows(), row) >= 0)) {
      throw repeat(earlier, "a row of each has the same cells");
    }
  }

  private void requireUnlike(ImportEntry earlier, Likeness likeness, String how)
      throws IOException {
    long[] own = marks(likeness);
    AtomicLong seen = new AtomicLong();
    Consumer<FieldRecord> compare =
        record -> {
          seen.incrementAndGet();
          if (likeness.isAmong(own, record)) {
            throw repeat(earlier, "both have \"" + Output.plain(record.key()) + "\"" + how);
          }
        };
    if (!imports.book().forEachRecord(earlier, compare)) {
      throw repeat(earlier, "the unit's copy of that is gone or damaged");
    }
    if (seen.get() < earlier.rows()) {
      new InheritedRows(imports, earlier).visit(row -> compare.accept(row.toRecord()));
    }
    // The rows that an edit left alone may be those that are out of sight.
    if (seen.get() < earlier.rows() && likeness != Likeness.KEY) {
      String unseen = imports.history().hasHub() ? "are not at hand" : "are not seen without --hub";
      requireUnlike(earlier, Likeness.KEY, ", and the first rows of that import " + unseen);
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
