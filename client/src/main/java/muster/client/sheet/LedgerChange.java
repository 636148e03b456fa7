package muster.client.sheet;

import static muster.client.sheet.EarlierRows.IN_FILE;
import static muster.client.sheet.EarlierRows.IN_LAST_VERSION;

import java.io.IOException;
import java.util.Comparator;
import java.util.Iterator;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Compares a ledger's file with its last version, and does not guess which row became which.
 *
 * <p>If the ledger has {@linkplain LedgerGrowth only grown}, its old rows keep their names and
 * times. Otherwise a row keeps them only if the file has as many exact copies of it, or {@linkplain
 * LedgerEdits its neighbours show} that it stayed. Every other row may be what has become of a
 * {@linkplain GoneRows row that went}, so it takes the oldest time that it could have had. A later
 * count then finds it late, and is in doubt.
 */
final class LedgerChange {
  /** The tags of the rows that it gives. */
  static final int FRESH = 0;

  static final int MOVED = 1;
  static final int IN_PLACE = 2;

  /** The tag of a row of which the file has fewer exact copies than the last version. */
  static final int FEWER_COPIES = 16;

  /** The tag of a row whose key and other cells the file has as often as the last version. */
  static final int KEY_REMAINS = 32;

  private static final Comparator<TableRow> BY_CELLS =
      Comparator.comparingInt(TableRow::otherCells);
  static final Comparator<TableRow> BY_CELLS_AND_KEY = BY_CELLS.thenComparing(TableRow::key);
  private static final Comparator<TableRow> BY_CELLS_AND_AMOUNT =
      BY_CELLS.thenComparing(TableRow::value);
  static final Comparator<TableRow> BY_CONTENT = BY_CELLS_AND_KEY.thenComparing(TableRow::value);

  private final RowSorts sorts;
  private final SavingMarks marks;
  private final SortedRows olds;

  /** The old rows of which the file has as many exact copies. */
  private final SortedRows copied;

  /** Each has the time that it takes if it has returned from an older version. */
  private final SortedRows news;

  private final GoneRows gone = new GoneRows();

  /** The time of dropped rows that cannot be read, or {@code Long.MAX_VALUE}. */
  private final long unreadMillis;

  /** Takes the rows of the file and of the earlier versions, sorted {@link #BY_CONTENT}. */
  LedgerChange(SortedRows all, EarlierRows earlier, RowSorts sorts, SavingMarks marks)
      throws IOException {
    this.sorts = sorts;
    this.marks = marks;
    olds = sorts.by(Comparator.comparing(TableRow::order));
    copied = sorts.by(Comparator.comparing(TableRow::order));
    news = sorts.by(TableRow.BY_LINE);
    unreadMillis = earlier.lacksDroppedRows() ? earlier.last().oldestMillis() : Long.MAX_VALUE;
    part(all, earlier);
    all.close();
  }

  /** Gives each row of the file. One that is {@link #IN_PLACE} has its old order. */
  void forEach(Consumer<TableRow> action) throws IOException {
    LedgerGrowth growth = LedgerGrowth.of(olds, news);
    GoneRows edited = growth == null ? new LedgerEdits(olds, news).pair((_, _) -> {}) : null;
    if (growth != null) {
      boolean _ = growth.pair(olds, news, inPlace(new GoneRows(), action));
    } else if (edited != null) {
      var _ = new LedgerEdits(olds, news).pair(inPlace(edited, action));
    } else if (LedgerGrowth.INSERTED.fits(copied, news)) {
      boolean _ = LedgerGrowth.INSERTED.pair(copied, news, inPlace(gone, action));
    } else {
      pairMoved(action);
    }
    olds.close();
    copied.close();
    news.close();
  }

  private void part(SortedRows all, EarlierRows earlier) {
    var byCells = new LedgerRowGroup.Reader(all, BY_CELLS);
    var byKey = new LedgerRowGroup.Reader(all, BY_CELLS_AND_KEY);
    var byContent = new LedgerRowGroup.Reader(all, BY_CONTENT);
    for (TableRow row : all) {
      LedgerRowGroup ofKey = byKey.of(row);
      LedgerRowGroup copies = byContent.of(row);
      LedgerRowGroup cells = byCells.of(row);
      int tag = tagOf(cells, copies) | (ofKey.inFile() >= ofKey.inLast() ? KEY_REMAINS : 0);
      if (row.tag() == IN_FILE) {
        boolean mayReturn =
            copies.gained() > 0 && earlier.hadMoreOf(copies) && earlier.hadMoreOf(ofKey);

        // Cells that only a dropped row has had, such as its waybill, show it even if it was
        // mended.
        boolean returnsMended = cells.inLast() == 0 && earlier.mostOf(cells) == 1;
        long millis =
            returnsMended ? cells.oldestMillis() : mayReturn ? copies.oldestMillis() : unreadMillis;
        news.add(row.tagged(tag).dated(millis));
      } else if (row.tag() == IN_LAST_VERSION) {
        olds.add(row.tagged(tag));
        if (copies.gone() == 0) {
          copied.add(row.tagged(LedgerGrowth.LABELLED));
        } else {
          gone.add(row, (tag & KEY_REMAINS) != 0);
        }
      }
    }
  }

  private static int tagOf(LedgerRowGroup cells, LedgerRowGroup copies) {
    boolean alone = cells.inFile() == 1 && cells.inLast() == copies.inLast();
    boolean relabelled = cells.inFile() == 1 && cells.inLast() == 1 && cells.gone() == 1;
    return (alone || cells.gone() == 0 ? LedgerGrowth.LABELLED : 0)
        | (cells.inFile() >= cells.inLast() ? LedgerGrowth.CELLS_REMAIN : 0)
        | (relabelled ? LedgerGrowth.RELABELLED : 0)
        | (copies.gone() > 0 ? FEWER_COPIES : 0)
        | (copies.gained() > 0 ? LedgerSort.GAINED : 0);
  }

  private BiConsumer<@Nullable TableRow, TableRow> inPlace(
      GoneRows lost, Consumer<TableRow> action) {
    return (old, row) ->
        action.accept(
            old == null
                ? fresh(row, lost.oldestMillisFor(row))
                : sameAs(old, row).at(old.order()).tagged(IN_PLACE));
  }

  /**
   * Unless the ledger was only sorted, a row that seems to have moved may be a new one, whose twin
   * was mended. So a fresh row is as old as any with its other cells, and those that differ from it
   * only in their key lose their names.
   */
  private void pairMoved(Consumer<TableRow> action) throws IOException {
    boolean sorted = copied.size() == olds.size() && LedgerSort.explains(olds, news, sorts);
    boolean mayHideMend = !sorted && !LedgerGrowth.RENUMBERED.fits(olds, news);
    Comparator<TableRow> byContent = BY_CELLS_AND_AMOUNT.thenComparing(TableRow::key);
    SortedRows both = sorts.by(byContent);
    olds.forEach(old -> both.add(old.tagged(IN_LAST_VERSION)));
    news.forEach(row -> both.add(row.tagged(IN_FILE)));
    SortedRows sources = sorts.by(byContent);
    copied.forEach(sources::add);
    var byCells = new LedgerRowGroup.Reader(both, BY_CELLS);
    var byAmount = new LedgerRowGroup.Reader(both, BY_CELLS_AND_AMOUNT);
    Iterator<TableRow> unused = sources.iterator();
    TableRow source = SortedRows.nextOf(unused);
    for (TableRow row : both) {
      long twinMillis = byCells.of(row).oldestMillis();
      boolean mayMask = byAmount.of(row).gained() > 0 && mayHideMend;
      if (row.tag() != IN_FILE) {
        continue;
      }
      while (source != null && byContent.compare(source, row) < 0) {
        source = SortedRows.nextOf(unused);
      }
      if (source != null && byContent.compare(source, row) == 0 && !mayMask) {
        action.accept(sameAs(source, row).tagged(MOVED));
        source = SortedRows.nextOf(unused);
      } else {
        action.accept(
            fresh(
                row,
                Math.min(gone.oldestMillisFor(row), mayHideMend ? twinMillis : Long.MAX_VALUE)));
      }
    }
    both.close();
    sources.close();
  }

  private TableRow fresh(TableRow row, long millis) {
    return marks.backdate(row.tagged(FRESH).dated(0), Math.min(millis, row.timeMillis()));
  }

  private static TableRow sameAs(TableRow old, TableRow row) {
    return row.named(old.name()).dated(old.timeMillis());
  }
}
