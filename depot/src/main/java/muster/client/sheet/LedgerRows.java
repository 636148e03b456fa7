package muster.client.sheet;

import static muster.client.sheet.EarlierRows.IN_LAST;
import static muster.client.sheet.EarlierRows.IN_RIVAL;

import java.io.IOException;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Predicate;
import muster.proof.codec.Encoder;
import muster.proof.crypto.Hash;

/**
 * Compares and names added rows that have neither names nor times. A count takes rows in by name,
 * so a row must keep its name from one version to the next, and no other row may get it.
 *
 * <p>A row that the last version has keeps that name. Any other is named by the rows above it, so
 * units agree on a ledger that grows at its end without seeing each other's versions.
 */
final class LedgerRows {
  /** The tag of an old row that has kept its place among the others. */
  private static final int IN_PLACE = 64;

  /** The tag of a row of which the file has more exact copies than the last version. */
  private static final int SURPLUS = 128;

  /** The tag of a row of which the file has fewer exact copies than the last version. */
  private static final int THINNED = 256;

  private static final MathContext ONE_DIGIT = new MathContext(1, RoundingMode.DOWN);
  private static final Comparator<TableRow> BY_ORDER = Comparator.comparing(TableRow::order);
  private static final Comparator<TableRow> BY_AMOUNT =
      Comparator.comparingInt(TableRow::otherCells).thenComparing(TableRow::value);
  private static final Comparator<TableRow> BY_CONTENT = BY_AMOUNT.thenComparing(TableRow::key);

  private final SheetComparison with;
  private final AbsentRows absent;
  private final RowSorts sorts;
  private final String seed;
  private final SortedRows result;

  LedgerRows(SheetComparison with, AbsentRows absent, String seed) {
    this.with = with;
    this.absent = absent;
    this.sorts = with.sorts();
    this.seed = seed;
    result = sorts.by(TableRow.BY_LINE);
  }

  /**
   * Gives each row with its name, its time and its place.
   *
   * @param keepsPlaces whether records of the last version may be listed again
   */
  void forEach(boolean keepsPlaces, Consumer<TableRow> action) throws IOException {
    if (with.last() == null && absent.isEmpty()) {
      nameByRowsAbove(action);
      return;
    }
    SortedRows news = withFreeNames();
    KnownImport last = with.last();
    if (last != null && !with.earlier().hasWhole(last)) {

      for (TableRow row : news) {
        if (row.number() <= with.check().lastLine) {
          result.add(row.dated(last.about().lastMillis()));
        } else {
          absent.addNew(row);
        }
      }
    } else {
      compare(lastRows(), news);
    }
    news.close();
    absent.date(row -> result.add(row.timeMillis() == 0 ? row : renamed(row)));
    if (keepsPlaces) {
      placeBetween(action);
    } else {
      result.forEach(row -> action.accept(row.at(BigDecimal.valueOf(row.number()))));
    }
  }

  private void compare(SortedRows lastRows, SortedRows file) throws IOException {
    // Among equal rows, it matters to a later edit which are the old ones.
    long lastOnTop = file.lineAt(lastRows.size() - 1);
    if (follow(lastRows, file, (old, row) -> row.number() <= lastOnTop && old.isCopiedBy(row))) {
      return;
    }
    long firstBelow = file.lineAt(file.size() - lastRows.size());
    if (follow(lastRows, file, (old, row) -> row.number() >= firstBelow && old.isCopiedBy(row))
        || follow(lastRows, file, TableRow::isCopiedBy)) {
      return;
    }
    SortedRows olds = sorts.by(BY_ORDER);
    SortedRows news = sorts.by(TableRow.BY_LINE);
    tagCopies(lastRows, file, olds, news);
    // Under another waybill, it is another delivery.
    BiPredicate<TableRow, TableRow> isEdited =
        (old, row) ->
            old.addsTheSameAs(row)
                && old.has(THINNED)
                && row.has(SURPLUS)
                && row.cited().containsAll(Objects.requireNonNull(old.place()).waybills());
    if (!with.request().separate && follow(olds, news, isEdited.or(TableRow::isCopiedBy))) {
      return;
    }
    // Nothing shows which of several equal rows went, so none of them keeps its name.
    SortedRows remaining = sorts.by(BY_ORDER);
    for (TableRow old : olds) {
      if (old.has(THINNED)) {
        absent.add(old, AbsentRows.Source.GONE);
      } else {
        remaining.add(old);
      }
    }
    if (!follow(remaining, news, TableRow::isCopiedBy)) {
      pairSorted(remaining, news);
    }
  }

  /** Whether the file has a row that is the same as each old one, in their order. */
  private static boolean fits(
      SortedRows olds, SortedRows news, BiPredicate<TableRow, TableRow> isSame) {
    RowCursor unmet = new RowCursor(olds);
    news.forEach(row -> unmet.takeIf(old -> isSame.test(old, row)));
    return unmet.peek() == null;
  }

  /** Pairs the rows if they fit, and returns whether they do. */
  private boolean follow(SortedRows olds, SortedRows news, BiPredicate<TableRow, TableRow> isSame) {
    if (!fits(olds, news, isSame)) {
      return false;
    }
    RowCursor unpaired = new RowCursor(olds);
    for (TableRow row : news) {
      TableRow old = unpaired.takeIf(next -> isSame.test(next, row));
      if (old == null) {
        absent.addNew(row);
        continue;
      }
      if (!old.isCopiedBy(row)) {
        with.changes().addEdited(with.rows().listed(row), old);
      }
      keep(old, row.at(old.order()).tagged(IN_PLACE));
    }
    return true;
  }

  /**
   * Pairs exact copies wherever they are. If a new row has the other cells of an old one, the file
   * may not have been sorted at all: the old row may have been mended where it stood, and what
   * looks like its copy may be the new row.
   */
  private void pairSorted(SortedRows olds, SortedRows news) {
    Set<Integer> gainedCells = new HashSet<>();
    Set<List<Object>> gainedAmounts = new HashSet<>();
    for (TableRow row : news) {
      if (row.has(SURPLUS)) {
        gainedCells.add(row.otherCells());
        gainedAmounts.add(List.of(row.otherCells(), row.value()));
      }
    }
    boolean mayHideMend =
        !with.request().separate
            && fits(
                olds,
                news,
                (old, row) ->
                    old.isCopiedBy(row)
                        || (row.has(SURPLUS) && old.otherCells() == row.otherCells()))
            && !eachKeyGrewAtItsEnd(olds, news);
    if (mayHideMend) {
      with.changes()
          .add(
              "Its rows have another order, and some are new. An old row may have been mended, with a new one saying what it used to say.",
              "A key that was counted since may be in doubt. If the file was only sorted, give --separate.");
      olds.stream()
          .filter(old -> gainedCells.contains(old.otherCells()))
          .forEach(old -> absent.addUnseen(old.timeMillis()));
    }
    RowCursor unpaired = new RowCursor(sorts.sorted(olds, BY_CONTENT));
    for (TableRow row : sorts.sorted(news, BY_CONTENT)) {
      TableRow old = unpaired.takeIf(next -> BY_CONTENT.compare(next, row) == 0);
      if (old == null
          || (mayHideMend && gainedAmounts.contains(List.of(row.otherCells(), row.value())))) {
        absent.addNew(row);
      } else {
        keep(old, row.tagged(0));
      }
    }
  }

  private boolean eachKeyGrewAtItsEnd(SortedRows olds, SortedRows news) {
    Comparator<TableRow> byKey = Comparator.comparing(TableRow::key);
    RowCursor unpaired = new RowCursor(sorts.sorted(olds, byKey));
    for (TableRow row : sorts.sorted(news, byKey)) {
      TableRow old = unpaired.takeIf(next -> next.key().equals(row.key()));
      if (old != null && !old.isCopiedBy(row)) {
        return false;
      }
    }
    return true;
  }

  /** Tags the rows of both versions by how many exact copies the other has. */
  private void tagCopies(SortedRows lastRows, SortedRows file, SortedRows olds, SortedRows news)
      throws IOException {
    SortedRows both = sorts.sorted(lastRows, BY_CONTENT);
    file.forEach(both::add);
    RowCursor ahead = new RowCursor(both);
    RowCursor behind = new RowCursor(both);
    for (TableRow first = ahead.peek(); first != null; first = ahead.peek()) {
      TableRow content = first;
      Predicate<TableRow> isCopy = row -> BY_CONTENT.compare(row, content) == 0;
      long[] gained = {0};
      ahead.takeWhile(isCopy, row -> gained[0] += row.has(IN_LAST) ? -1 : 1);
      int tag = gained[0] < 0 ? THINNED : gained[0] > 0 ? SURPLUS : 0;
      behind.takeWhile(
          isCopy, row -> (row.has(IN_LAST) ? olds : news).add(row.tagged(row.tag() | tag)));
    }
    both.close();
  }

  private void keep(TableRow old, TableRow row) {
    with.check().noteKept(row, old);
    result.add(row.named(old.name()).dated(Math.min(old.timeMillis(), absent.addKept(row))));
  }

  /** Those of the last version in their order. The rest of the earlier rows may be absent. */
  private SortedRows lastRows() {
    SortedRows olds = sorts.by(BY_ORDER);
    KnownImport last = with.last();
    boolean isLedger = last != null && last.about().addsWithoutTimes() && !last.about().byName();
    with.forEachFact(
        List.of(),
        (_, earlier) -> {
          for (TableRow row : earlier) {
            if (row.has(IN_LAST) && isLedger && row.place() != null) {
              olds.add(row);
            } else if (row.has(IN_LAST) || (row.has(IN_RIVAL) && !hasCopyInLast(row, earlier))) {
              absent.add(row, AbsentRows.Source.GONE);
            }
          }
          // Releases before 0.5 did not say what they dropped.
          if (last != null
              && last.about().absent() == null
              && earlier.stream().allMatch(row -> row.has(EarlierRows.IN_OLDER))) {
            absent.add(earlier.getFirst(), AbsentRows.Source.DROPPED);
          }
        });
    return olds;
  }

  private static boolean hasCopyInLast(TableRow rival, List<TableRow> namesakes) {
    return namesakes.stream()
        .anyMatch(row ->
            row.has(IN_LAST)
                && row.place() != null
                && rival.place() != null
                && rival.isCopiedBy(row));
  }

  /** The file's rows by their lines, each with a name that no earlier row in sight has. */
  private SortedRows withFreeNames() throws IOException {
    SortedRows byName = sorts.by(TableRow.BY_FACT);
    nameByRowsAbove(byName::add);
    SortedRows byLine = sorts.by(TableRow.BY_LINE);
    with.forEachFact(
        byName,
        (row, earlier) -> {
          if (row != null) {
            byLine.add(earlier.isEmpty() ? row : renamed(row));
          }
        });
    byName.close();
    return byLine;
  }

  private TableRow renamed(TableRow row) {
    KnownImport last = with.last();
    return row.namedByHash(
        new Encoder().text(row.name()).text(last == null ? "" : last.identity()));
  }

  /** A name covers the amounts of its key so far, and the row just above. */
  private void nameByRowsAbove(Consumer<TableRow> action) throws IOException {
    SortedRows byLine = with.rows().sortedBy(TableRow.BY_LINE);
    SortedRows byKey = sorts.by(Comparator.comparing(TableRow::key));
    String above = "";
    for (TableRow row : byLine) {
      byKey.add(row.named(above).tagged(0));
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

  /** Spreads the new and the moved rows between their neighbours that are in place. */
  private void placeBetween(Consumer<TableRow> action) {
    Iterator<TableRow> behind = result.iterator();
    RowCursor ahead = new RowCursor(result);
    BigDecimal low = null;
    while (behind.hasNext()) {
      long steps = 1 + ahead.takeWhile(row -> !row.has(IN_PLACE), _ -> {});
      TableRow fixed = ahead.takeIf(_ -> true);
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
