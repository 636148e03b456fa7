package muster.client.sheet;

import static muster.client.sheet.RowAlignment.CELLS_IN_BOTH;
import static muster.client.sheet.RowAlignment.UNCHANGED;

import java.io.Closeable;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import muster.proof.codec.Encoder;
import muster.proof.crypto.Hash;
import org.jspecify.annotations.Nullable;

/**
 * Names the added rows of a file that has neither names nor times. A count takes rows in by name,
 * so a row must keep its name from one version to the next, and no other row may get it.
 *
 * <p>A row that the last version has keeps that name. Any other is named by the rows above it, so
 * units agree on a ledger that grows at its end without seeing each other's versions.
 */
final class LedgerRows implements Closeable {
  /** The tags of rows, until they get those of {@link RowAlignment}. */
  private static final int IN_LAST_VERSION = 0;

  private static final int IN_OLDER_VERSION = 1;
  private static final int IN_FILE = 2;

  /** The tag of a row that has not moved, after the alignment. */
  private static final int IN_PLACE = 4;

  private static final MathContext ONE_DIGIT = new MathContext(1, RoundingMode.DOWN);
  private static final Comparator<TableRow> BY_KEY = Comparator.comparing(TableRow::key);
  private static final Comparator<TableRow> BY_LINE = Comparator.comparingLong(TableRow::number);
  private static final Comparator<TableRow> BY_NAME = BY_KEY.thenComparing(TableRow::name);
  private static final Comparator<TableRow> BY_AMOUNT = BY_KEY.thenComparing(TableRow::value);
  private static final Comparator<TableRow> BY_CELLS =
      BY_KEY.thenComparingInt(TableRow::otherCells);

  private final OwnRecords own;

  /** Each step closes what it has read, to free its memory. */
  private final List<SortedRows> opened = new ArrayList<>();

  LedgerRows(OwnRecords own) {
    this.own = own;
  }

  /**
   * Gives each row with its name and its place.
   *
   * @param keepsPlaces whether records of the last version may be listed again
   */
  void forEach(
      CheckedRows rows,
      String seed,
      @Nullable LastVersion last,
      boolean keepsPlaces,
      Consumer<TableRow> action)
      throws IOException {
    if (last == null) {
      nameByRowsAbove(rows, seed, action);
      return;
    }
    SortedRows byName = sorted(BY_NAME.thenComparingInt(TableRow::tag));
    boolean whole = readEarlierRows(last, byName);
    nameByRowsAbove(rows, seed, row -> byName.add(row.tagged(IN_FILE)));
    SortedRows byCells = sorted(BY_CELLS);
    avoidTakenNames(byName, whole, last.identity(), byCells::add);
    SortedRows olds = sorted(Comparator.comparing(TableRow::order));
    SortedRows news = sorted(BY_LINE);
    compareCells(byCells, olds, news);
    SortedRows named = inheritNames(olds, news, keepsPlaces);
    if (keepsPlaces) {
      placeBetween(named, action);
    } else {
      named.forEach(action);
    }
    named.close();
  }

  @Override
  public void close() throws IOException {
    for (SortedRows rows : opened) {
      rows.close();
    }
  }

  /** A name covers the amounts of its key so far, and the row just above. */
  private void nameByRowsAbove(CheckedRows rows, String seed, Consumer<TableRow> action)
      throws IOException {
    SortedRows byLine = sorted(BY_LINE);
    rows.forEach(byLine::add);
    SortedRows byKey = sorted(BY_KEY);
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

  /** Returns whether it found all those of the last version. */
  private boolean readEarlierRows(LastVersion last, SortedRows byName) throws IOException {
    LastVersion.Visitor add =
        (row, listed) -> {
          if (row.place() != null) {
            byName.add(row.tagged(listed ? IN_LAST_VERSION : IN_OLDER_VERSION));
          }
        };
    last.visitKept(own, add);
    if (!last.shared() && countLastVersion(byName) == last.rows()) {
      return true;
    }
    last.visitSaved(add);
    return countLastVersion(byName) == last.rows();
  }

  /** A row may have come several times, and as a copy. */
  private static long countLastVersion(SortedRows byName) {
    long count = 0;
    TableRow before = null;
    for (TableRow row : byName) {
      if (row.tag() == IN_LAST_VERSION && (before == null || BY_NAME.compare(before, row) != 0)) {
        count++;
      }
      before = row;
    }
    return count;
  }

  /**
   * Gives the last version's rows if it is whole, and the file's. Those get no name of that version
   * but by inheriting it, and one of an older version only if all their cells are the same.
   */
  private static void avoidTakenNames(
      SortedRows byName, boolean whole, String salt, Consumer<TableRow> action) throws IOException {
    TableRow holder = null;
    for (TableRow row : byName) {
      if (holder == null || BY_NAME.compare(holder, row) != 0) {
        holder = row;
        if (row.tag() == IN_FILE || (whole && row.tag() == IN_LAST_VERSION)) {
          action.accept(row);
        }
      } else if (row.tag() == IN_FILE) {
        boolean taken =
            holder.tag() == IN_LAST_VERSION ? whole : holder.otherCells() != row.otherCells();
        action.accept(taken ? row.namedByHash(new Encoder().text(row.name()).text(salt)) : row);
      }
    }
    byName.close();
  }

  /** Parts the two versions, and tags their rows for the alignment. */
  private static void compareCells(SortedRows byCells, SortedRows olds, SortedRows news)
      throws IOException {
    Iterator<TableRow> behind = byCells.iterator();
    Iterator<TableRow> ahead = byCells.iterator();
    for (TableRow next = nextOf(ahead); next != null; ) {
      TableRow first = next;
      long rows = 0;
      long inFile = 0;
      long difference = 0;
      for (; next != null && BY_CELLS.compare(first, next) == 0; next = nextOf(ahead)) {
        rows++;
        inFile += next.tag() == IN_FILE ? 1 : 0;
        difference += (next.tag() == IN_FILE ? 1 : -1) * CheckedRows.fingerprintOf(next);
      }
      int tag =
          (inFile > 0 && inFile < rows ? CELLS_IN_BOTH : 0) | (difference == 0 ? UNCHANGED : 0);
      for (; rows > 0; rows--) {
        TableRow row = behind.next();
        (row.tag() == IN_FILE ? news : olds).add(row.tagged(tag));
      }
    }
    byCells.close();
  }

  private SortedRows inheritNames(SortedRows olds, SortedRows news, boolean keepsPlaces)
      throws IOException {
    SortedRows named = sorted(BY_LINE);
    SortedRows movedFrom = sorted(BY_AMOUNT);
    SortedRows movedTo = sorted(BY_AMOUNT);
    RowAlignment.align(
        olds,
        news,
        (old, row) -> {
          if (old != null && row != null && old.addsTheSameAs(row)) {
            named.add((keepsPlaces ? row.at(old.order()) : row).succeeding(old).tagged(IN_PLACE));
          } else if (old != null && row != null) {
            named.add(row.succeeding(old));
          } else if (row != null) {
            ((row.tag() & UNCHANGED) != 0 ? movedTo : named).add(row);
          } else if (old != null && (old.tag() & UNCHANGED) != 0) {
            movedFrom.add(old);
          }
        });
    olds.close();
    news.close();
    Iterator<TableRow> sources = movedFrom.iterator();
    TableRow source = nextOf(sources);
    for (TableRow row : movedTo) {
      while (source != null && BY_AMOUNT.compare(source, row) < 0) {
        source = nextOf(sources);
      }
      if (source != null && source.addsTheSameAs(row)) {
        named.add(row.succeeding(source));
        source = nextOf(sources);
      } else {
        named.add(row);
      }
    }
    movedFrom.close();
    movedTo.close();
    return named;
  }

  /** Spreads the new and the moved rows between their neighbours that are in place. */
  private static void placeBetween(SortedRows byLine, Consumer<TableRow> action) {
    Iterator<TableRow> behind = byLine.iterator();
    Iterator<TableRow> ahead = byLine.iterator();
    BigDecimal low = null;
    while (behind.hasNext()) {
      long steps = 1;
      TableRow fixed = nextOf(ahead);
      for (; fixed != null && fixed.tag() != IN_PLACE; fixed = nextOf(ahead)) {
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

  private SortedRows sorted(Comparator<TableRow> order) {
    opened.add(new SortedRows(own.unit().path(), order));
    return opened.getLast();
  }

  private static @Nullable TableRow nextOf(Iterator<TableRow> rows) {
    return rows.hasNext() ? rows.next() : null;
  }
}
