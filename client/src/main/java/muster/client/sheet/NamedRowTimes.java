package muster.client.sheet;

import java.io.IOException;
import java.util.Comparator;
import java.util.Iterator;
import java.util.function.Consumer;

/**
 * Dates added rows that have names and no times. Each is as old as it was in the last version, also
 * if its key was mended. Or else it would pass for a delivery that came after a count of that key.
 */
final class NamedRowTimes {
  private static final int EARLIER = 0;
  private static final int IN_FILE = 1;
  private static final Comparator<TableRow> BY_NAME = Comparator.comparing(TableRow::name);
  private static final Comparator<TableRow> BY_FACT = BY_NAME.thenComparing(TableRow::key);

  private NamedRowTimes() {}

  static void forEach(CheckedRows rows, LastVersion last, OwnRecords own, Consumer<TableRow> action)
      throws IOException {
    try (SortedRows both = new SortedRows(own.unit().path(), BY_FACT);
        SortedRows unpaired =
            new SortedRows(own.unit().path(), BY_NAME.thenComparingInt(TableRow::tag))) {
      long[] found = {0};
      LastVersion.Visitor add =
          (row, listed) -> {
            if (listed) {
              both.add(row.tagged(EARLIER));
              found[0]++;
            }
          };
      last.visitKept(own, add);
      if (found[0] < last.rows()) {
        last.visitSaved(add);
      }
      rows.forEach(row -> both.add(row.tagged(IN_FILE)));
      pair(both.iterator(), action, unpaired::add);
      TableRow gone = null;
      for (TableRow row : unpaired) {
        if (row.tag() == EARLIER) {
          gone = row;
        } else {
          action.accept(
              gone != null && gone.name().equals(row.name()) ? row.dated(gone.timeMillis()) : row);
        }
      }
    }
  }

  private static void pair(
      Iterator<TableRow> byFact, Consumer<TableRow> paired, Consumer<TableRow> unpaired) {
    TableRow old = null;
    while (byFact.hasNext()) {
      TableRow row = byFact.next();
      if (old != null && BY_FACT.compare(old, row) != 0) {
        unpaired.accept(old);
        old = null;
      }
      if (row.tag() == EARLIER) {
        old = row;
      } else if (old == null) {
        unpaired.accept(row);
      } else {
        paired.accept(row.dated(old.timeMillis()));
        old = null;
      }
    }
    if (old != null) {
      unpaired.accept(old);
    }
  }
}
