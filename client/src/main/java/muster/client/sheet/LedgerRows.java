package muster.client.sheet;

import static muster.client.sheet.EarlierRows.IN_FILE;
import static muster.client.sheet.EarlierRows.IN_OLDER_VERSION;
import static muster.client.sheet.SortedRows.nextOf;

import java.io.IOException;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.Comparator;
import java.util.Iterator;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.stream.StreamSupport;
import muster.proof.codec.Encoder;
import muster.proof.crypto.Hash;

/**
 * Names the added rows of a file that has neither names nor times. A count takes rows in by name,
 * so a row must keep its name from one version to the next, and no other row may get it.
 *
 * <p>A row that the last version has keeps that name. Any other is named by the rows above it, so
 * units agree on a ledger that grows at its end without seeing each other's versions.
 */
final class LedgerRows {
  private static final MathContext ONE_DIGIT = new MathContext(1, RoundingMode.DOWN);

  private final CheckedRows rows;
  private final String seed;
  private final RowSorts sorts;

  LedgerRows(CheckedRows rows, String seed, RowSorts sorts) {
    this.rows = rows;
    this.seed = seed;
    this.sorts = sorts;
  }

  /**
   * Gives each row with its name, its time and its place.
   *
   * @param keepsPlaces whether records of the last version may be listed again
   */
  void forEach(
      EarlierRows earlier, SavingMarks marks, boolean keepsPlaces, Consumer<TableRow> action)
      throws IOException {
    if (!isComparable(earlier)) {
      dateUnseen(earlier, marks, action);
    } else if (keepsPlaces) {
      SortedRows byLine = sorts.by(TableRow.BY_LINE);
      compare(earlier, marks).forEach(byLine::add);
      placeBetween(byLine, action);
      byLine.close();
    } else {
      compare(earlier, marks)
          .forEach(row -> action.accept(row.at(BigDecimal.valueOf(row.number()))));
    }
  }

  /** Whether the last version shows that some row of the file is none of its own. */
  boolean hasFreshRow(EarlierRows earlier) throws IOException {
    boolean[] found = {false};
    if (isComparable(earlier)) {
      compare(earlier, new SavingMarks(sorts))
          .forEach(row -> found[0] |= row.tag() == LedgerChange.FRESH);
    }
    return found[0];
  }

  /** A name covers the amounts of its key so far, and the row just above. */
  void nameByRowsAbove(Consumer<TableRow> action) throws IOException {
    SortedRows byLine = sorts.by(TableRow.BY_LINE);
    rows.forEach(byLine::add);
    SortedRows byKey = sorts.by(Comparator.comparing(TableRow::key));
    String above = "";
    for (TableRow row : byLine) {
      byKey.add(row.named(above));
      above = row.value() + " " + row.key();
    }
    byLine.close();
    String key = null;
    Hash amounts = Hash.ZERO;
    for (TableRow row : byKey) {
      Hash earlier = row.key().equals(key) ? amounts : Hash.ZERO;
      amounts = Hash.of(new Encoder().hash(earlier).text(row.value()));
      key = row.key();
      action.accept(row.namedByHash(new Encoder().text(seed).hash(amounts).text(row.name())));
    }
    byKey.close();
  }

  private static boolean isComparable(EarlierRows earlier) {
    return !earlier.last().about().byName() && earlier.hasLastWhole();
  }

  private LedgerChange compare(EarlierRows earlier, SavingMarks marks) throws IOException {
    SortedRows byOldHash =
        sorts.by(
            Comparator.comparingInt(TableRow::otherCellsWithKey).thenComparingInt(TableRow::tag));
    earlier.forEach(row -> {
      if (row.place() != null) {
        byOldHash.add(row);
      }
    });
    avoidTakenNames(earlier, (_, _) -> true, byOldHash::add);
    SortedRows all = sorts.by(LedgerChange.BY_CONTENT);
    TableRow inFile = null;
    for (TableRow row : byOldHash) {
      inFile = row.tag() == IN_FILE ? row : inFile;
      // A row of release 0.4.0 takes today's hash from its copy in the file.
      int cells =
          inFile != null && inFile.otherCellsWithKey() == row.otherCellsWithKey()
              ? inFile.otherCells()
              : row.otherCells();
      all.add(row.withOtherCells(_ -> cells));
    }
    byOldHash.close();
    return new LedgerChange(all, earlier, sorts, marks);
  }

  /** Without the last version's rows, only its hash can show that the file starts with them. */
  private void dateUnseen(EarlierRows earlier, SavingMarks marks, Consumer<TableRow> action)
      throws IOException {
    SortedRows byLine = sorts.by(TableRow.BY_LINE);
    avoidTakenNames(
        earlier,
        (holder, row) ->
            holder.tag() == IN_OLDER_VERSION
                && holder.place() != null
                && holder.otherCells() != row.otherCells()
                && holder.otherCells() != row.otherCellsWithKey(),
        byLine::add);
    LastVersion last = earlier.last();
    long oldRows = last.about().rows();
    boolean appended =
        rows.isVersionOf(
            last.version(), StreamSupport.stream(byLine.spliterator(), false).limit(oldRows));
    for (TableRow row : byLine) {
      if (appended) {
        action.accept(oldRows-- > 0 ? row.dated(last.about().lastMillis()) : row);
      } else {
        action.accept(marks.backdate(row, last.oldestMillis()));
      }
    }
    byLine.close();
  }

  /**
   * Gives the file's rows, each with another name if it clashes with an earlier row that has its
   * own.
   */
  private void avoidTakenNames(
      EarlierRows earlier, BiPredicate<TableRow, TableRow> clashes, Consumer<TableRow> action)
      throws IOException {
    SortedRows byName =
        sorts.by(
            TableRow.BY_FACT
                .thenComparing(row -> row.tag() == IN_FILE)
                .thenComparingInt(TableRow::tag));
    earlier.forEach(byName::add);
    nameByRowsAbove(row -> byName.add(row.tagged(IN_FILE)));
    TableRow holder = null;
    for (TableRow row : byName) {
      holder = holder == null || TableRow.BY_FACT.compare(holder, row) != 0 ? row : holder;
      if (row.tag() == IN_FILE) {
        boolean taken = holder.tag() != IN_FILE && clashes.test(holder, row);
        action.accept(
            taken
                ? row.namedByHash(new Encoder().text(row.name()).text(earlier.last().identity()))
                : row);
      }
    }
    byName.close();
  }

  /** Spreads the new and the moved rows between their neighbours that are in place. */
  private static void placeBetween(SortedRows byLine, Consumer<TableRow> action) {
    Iterator<TableRow> behind = byLine.iterator();
    Iterator<TableRow> ahead = byLine.iterator();
    BigDecimal low = null;
    while (behind.hasNext()) {
      long steps = 1;
      TableRow fixed = nextOf(ahead);
      for (; fixed != null && fixed.tag() != LedgerChange.IN_PLACE; fixed = nextOf(ahead)) {
        steps++;
      }
      BigDecimal span = BigDecimal.valueOf(steps);
      if (low == null) {
        low = fixed == null ? BigDecimal.ZERO : fixed.order().subtract(span);
      }
      BigDecimal step =
          fixed == null ? BigDecimal.ONE : fixed.order().subtract(low).divide(span, ONE_DIGIT);
      for (; steps > 1; steps--) {
        low = low.add(step);
        action.accept(behind.next().at(low));
      }
      if (fixed != null) {
        low = fixed.order();
        action.accept(behind.next());
      }
    }
  }
}
