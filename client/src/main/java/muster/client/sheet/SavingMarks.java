package muster.client.sheet;

import java.util.Comparator;
import java.util.function.Consumer;

/**
 * Rows of 0 that say when a key's rows last changed. A changed row takes an old time, so without
 * them a sheet of running figures would never look fresh.
 */
final class SavingMarks {
  /** The tags, in the order in which the rows of one key are read. */
  private static final int KEY_IN_FILE = 0;

  private static final int NEW = 1;
  private static final int EARLIER = 2;

  private final SortedRows marks;

  SavingMarks(RowSorts sorts) {
    marks = sorts.by(Comparator.comparing(TableRow::key).thenComparingInt(TableRow::tag));
  }

  /** Every added row of a file has a name. */
  static boolean isMark(TableRow row) {
    return row.name().isEmpty() && row.value().equals("0");
  }

  /**
   * Gives a row of the file an earlier row's time, and marks its key. {@code Long.MAX_VALUE} is no
   * time.
   */
  TableRow backdate(TableRow row, long millis) {
    if (millis == Long.MAX_VALUE) {
      return row;
    }
    marks.add(markOf(row.key(), NEW));
    return row.dated(millis);
  }

  /** Gives the newest mark of each key that the file has. */
  void forEach(CheckedRows file, EarlierRows earlier, Consumer<TableRow> action) {
    earlier.forEachMark(mark -> marks.add(mark.tagged(EARLIER)));
    forEach(file, action);
  }

  /** The same for a first version. */
  void forEach(CheckedRows file, Consumer<TableRow> action) {
    file.forEachKey(key -> marks.add(markOf(key, KEY_IN_FILE)));
    String unmarked = null;
    for (TableRow mark : marks) {
      if (mark.key().equals(unmarked)) {
        action.accept(mark.numbered(Integer.MAX_VALUE));
      }
      unmarked = mark.tag() == KEY_IN_FILE ? mark.key() : null;
    }
  }

  private static TableRow markOf(String key, int tag) {
    return new TableRow(key, "0", 0, "", 0, 0, tag);
  }
}
