package muster.client.sheet;

import static muster.client.sheet.EarlierRows.IN_LAST;

import java.util.Comparator;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Pairs the rows that their names tell apart with their earlier versions: log entries, and adds
 * with a name or a time from a column.
 */
final class NamedRows {
  private static final Comparator<TableRow> BY_CONTENT =
      Comparator.comparing(TableRow::key)
          .thenComparingLong(TableRow::timeMillis)
          .thenComparing(TableRow::value);

  private final SheetComparison with;
  private final @Nullable AbsentRows absent;
  private final Consumer<TableRow> action;

  /** Adds of one key, time and amount whose other cells are not those of their namesakes. */
  private final SortedRows relabelled;

  /** Only adds with no times have {@code absent} rows, from which they take them. */
  NamedRows(SheetComparison with, @Nullable AbsentRows absent, Consumer<TableRow> action) {
    this.with = with;
    this.absent = absent;
    this.action = action;
    relabelled =
        with.sorts()
            .by(BY_CONTENT.thenComparingInt(TableRow::otherCells).thenComparingInt(TableRow::tag));
  }

  /** Passes on each of the file's rows, which come in the order of their keys and names. */
  void compare(SortedRows file) {
    with.forEachFact(
        file,
        (row, earlier) -> {
          RowHistory past = new RowHistory(row, false);
          earlier.forEach(past::add);
          with.check().compare(past);
          TableRow gone = past.last != null ? past.last : past.rival;
          if (row != null) {
            take(row, past);
          } else if (gone != null && absent != null) {
            absent.add(gone, AbsentRows.Source.GONE);
          }
        });
    listRelabelled();
    if (absent != null) {
      absent.date(action);
    }
  }

  private void take(TableRow row, RowHistory past) {
    TableRow last = past.last;
    if (row.place() != null
        && (last == null || (last.place() != null && last.otherCells() != row.otherCells()))) {
      relabelled.add(row.tagged(0));
      Stream.ofNullable(last).forEach(relabelled::add);
    }
    KnownImport version = with.last();
    if (absent == null) {
      action.accept(row);
    } else if (version != null && row.number() <= with.check().lastLine) {
      action.accept(row.dated(version.about().lastMillis()));
    } else if (past.newest == null) {
      absent.addNew(row);
    } else {
      absent.addNamed(row);
      action.accept(row.dated(past.oldestMillis));
    }
  }

  /** Equal rows of one day are named by their order, so one may have taken another's place. */
  private void listRelabelled() {
    TableRow spare = null;
    long spares = 0;
    for (TableRow row : relabelled) {
      boolean isCopy =
          spare != null
              && BY_CONTENT.compare(spare, row) == 0
              && spare.otherCells() == row.otherCells();
      if (!row.has(IN_LAST)) {
        spares = isCopy ? spares + 1 : 1;
        spare = row;
      } else if (!isCopy || spares-- <= 0) {
        with.changes().addEdited("A row", row);
      }
    }
  }
}
