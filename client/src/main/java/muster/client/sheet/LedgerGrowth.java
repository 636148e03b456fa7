package muster.client.sheet;

import java.util.Iterator;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The ways in which a file can plainly be its last version with more rows. Each needs all the old
 * keys and amounts, in their order. They differ in whose other cells may have been edited.
 */
enum LedgerGrowth {
  /** All the new rows are at the end. Only cells that label a row must be the same. */
  APPENDED,

  /** The same, with all the new rows on top. */
  PREPENDED,

  /** Cells that the file has as often as before must be the same too. */
  INSERTED,

  /** A column numbers the lines, so rows that moved down took each other's cells. */
  RENUMBERED;

  /**
   * The tag of a row whose other cells are those of no other row, or only of rows that have all
   * stayed.
   */
  static final int LABELLED = 1;

  /** The tag of a row whose other cells the file has at least as often as the last version. */
  static final int CELLS_REMAIN = 2;

  /** The tag of a row whose other cells are on one row in each version, and those two differ. */
  static final int RELABELLED = 4;

  /** Null if the file has changed in any other way. */
  static @Nullable LedgerGrowth of(SortedRows olds, SortedRows news) {
    for (LedgerGrowth growth : values()) {
      long[] shifted = {0};
      boolean fits =
          growth.pair(
              olds, news, (old, row) -> shifted[0] += old != null && row.has(RELABELLED) ? 1 : 0);
      if (fits && (growth != RENUMBERED || shifted[0] > 1)) {
        return growth;
      }
    }
    return null;
  }

  boolean fits(SortedRows olds, SortedRows news) {
    return pair(olds, news, (_, _) -> {});
  }

  /**
   * Gives each row of the file, after the old row that it is, or null. Returns whether no old row
   * is left.
   */
  boolean pair(SortedRows olds, SortedRows news, BiConsumer<@Nullable TableRow, TableRow> action) {
    Iterator<TableRow> unpaired = olds.iterator();
    TableRow old = SortedRows.nextOf(unpaired);
    long onTop = this == PREPENDED ? news.size() - olds.size() : 0;
    for (TableRow row : news) {
      if (onTop-- > 0) {
        action.accept(null, row);
      } else if (old != null && isSame(old, row)) {
        action.accept(old, row);
        old = SortedRows.nextOf(unpaired);
      } else if (old != null && (this == APPENDED || this == PREPENDED)) {
        return false;
      } else {
        action.accept(null, row);
      }
    }
    return old == null;
  }

  private boolean isSame(TableRow old, TableRow row) {
    boolean mayBeEdited =
        switch (this) {
          case APPENDED, PREPENDED -> !old.has(LABELLED);
          case INSERTED -> !old.has(LABELLED | CELLS_REMAIN);
          case RENUMBERED -> true;
        };
    return old.addsTheSameAs(row) && (mayBeEdited || old.otherCells() == row.otherCells());
  }
}
