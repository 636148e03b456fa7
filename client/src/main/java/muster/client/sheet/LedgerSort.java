package muster.client.sheet;

import java.io.IOException;
import java.util.Comparator;
import java.util.Iterator;

/**
 * Tells a ledger that was sorted from one in which a row only seems to have moved, because it was
 * mended where it stood and a new row says what it used to say.
 */
final class LedgerSort {
  /** The tag of a row of which the file has more exact copies than the last version. */
  static final int GAINED = 8;

  private LedgerSort() {}

  /** The file must have an exact copy of each old row. Both come in the order of their lines. */
  static boolean explains(SortedRows olds, SortedRows news, RowSorts sorts) throws IOException {
    return !mendsExplain(olds, news) || eachKeyGrewAtItsEnd(olds, news, sorts);
  }

  /** Whether the old rows may all be in their order still, some with another key or amount. */
  private static boolean mendsExplain(SortedRows olds, SortedRows news) {
    Iterator<TableRow> unpaired = olds.iterator();
    TableRow old = SortedRows.nextOf(unpaired);
    for (TableRow row : news) {
      if (old != null
          && old.otherCells() == row.otherCells()
          && (old.addsTheSameAs(row) || row.has(GAINED))) {
        old = SortedRows.nextOf(unpaired);
      }
    }
    return old == null;
  }

  private static boolean eachKeyGrewAtItsEnd(SortedRows olds, SortedRows news, RowSorts sorts)
      throws IOException {
    try (SortedRows oldsByKey = sorts.by(Comparator.comparing(TableRow::key));
        SortedRows newsByKey = sorts.by(Comparator.comparing(TableRow::key))) {
      olds.forEach(oldsByKey::add);
      news.forEach(newsByKey::add);
      Iterator<TableRow> unpaired = oldsByKey.iterator();
      TableRow old = SortedRows.nextOf(unpaired);
      for (TableRow row : newsByKey) {
        if (old != null && old.key().equals(row.key())) {
          if (LedgerChange.BY_CONTENT.compare(old, row) != 0) {
            return false;
          }
          old = SortedRows.nextOf(unpaired);
        }
      }
      return true;
    }
  }
}
