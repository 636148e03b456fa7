package muster.client.sheet;

import java.util.Comparator;
import java.util.Iterator;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Reads rows with a look at the next one, for passes over two sorted lists at once. */
final class RowCursor {
  private final Iterator<TableRow> rows;
  private @Nullable TableRow next;

  RowCursor(Iterable<TableRow> sorted) {
    rows = sorted.iterator();
    next = rows.hasNext() ? rows.next() : null;
  }

  /** Null at the end. */
  @Nullable TableRow peek() {
    return next;
  }

  /** Moves past the next row, and returns it, if there is one and it passes the test. */
  @Nullable TableRow takeIf(Predicate<TableRow> test) {
    TableRow row = next;
    if (row == null || !test.test(row)) {
      return null;
    }
    next = rows.hasNext() ? rows.next() : null;
    return row;
  }

  /** Moves past the rows before that one, and gives those that are equal to it in their order. */
  long takeEqual(Comparator<TableRow> order, TableRow row, Consumer<TableRow> action) {
    takeWhile(next -> order.compare(next, row) < 0, _ -> {});
    return takeWhile(next -> order.compare(next, row) == 0, action);
  }

  /** Gives the next rows while they pass the test, and returns how many did. */
  long takeWhile(Predicate<TableRow> test, Consumer<TableRow> action) {
    long taken = 0;
    for (TableRow row = takeIf(test); row != null; row = takeIf(test)) {
      action.accept(row);
      taken++;
    }
    return taken;
  }
}
