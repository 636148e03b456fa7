package muster.client.sheet;

import static muster.client.sheet.EarlierRows.IN_FILE;

import java.util.function.Consumer;

/**
 * Dates added rows that have names and no times. One that an earlier version had keeps its time.
 * Any other may be what has become of a row that went, so it takes the oldest time of those.
 */
final class NamedRowTimes {
  private NamedRowTimes() {}

  static void forEach(
      CheckedRows rows,
      EarlierRows earlier,
      RowSorts sorts,
      SavingMarks marks,
      Consumer<TableRow> action) {
    SortedRows all = sorts.by(TableRow.BY_FACT);
    earlier.forEach(all::add);
    rows.forEach(row -> all.add(row.tagged(IN_FILE)));
    GoneRows gone = goneFrom(all);
    var facts = new LedgerRowGroup.Reader(all, TableRow.BY_FACT);
    for (TableRow row : all) {
      LedgerRowGroup fact = facts.of(row);
      if (row.tag() == IN_FILE) {
        action.accept(
            fact.byPart().isEmpty()
                ? marks.backdate(row, gone.oldestMillisFor(row))
                : row.dated(fact.oldestMillis()));
      }
    }
  }

  private static GoneRows goneFrom(SortedRows all) {
    GoneRows gone = new GoneRows();
    var facts = new LedgerRowGroup.Reader(all, TableRow.BY_FACT);
    for (TableRow row : all) {
      LedgerRowGroup fact = facts.of(row);
      if (fact.inLast() > 0 && fact.inFile() == 0) {
        gone.add(row, true);
      }
    }
    return gone;
  }
}
