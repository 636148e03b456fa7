package muster.client.sheet;

import static java.math.BigInteger.ZERO;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** A file beside the earlier versions of its sheet, and the list of what it would change. */
record SheetComparison(
    ImportRequest request,
    CheckedRows rows,
    EarlierRows earlier,
    VersionCheck check,
    ChangeList changes,
    RowSorts sorts) {
  @Nullable KnownImport last() {
    return earlier.versions.last();
  }

  /** Gives the file's row or null, and the earlier ones, of each key and name in their order. */
  void forEachFact(
      Iterable<TableRow> file, BiConsumer<@Nullable TableRow, List<TableRow>> visitor) {
    RowCursor news = new RowCursor(file);
    RowCursor olds = new RowCursor(earlier);
    while (news.peek() != null || olds.peek() != null) {
      TableRow old = olds.peek();
      TableRow row = news.takeIf(next -> old == null || TableRow.BY_FACT.compare(next, old) <= 0);
      TableRow fact = Objects.requireNonNullElse(row, old);
      List<TableRow> namesakes = new ArrayList<>();
      olds.takeWhile(next -> TableRow.BY_FACT.compare(next, fact) == 0, namesakes::add);
      namesakes.removeIf(one -> one.has(EarlierRows.IN_ENDED));
      if (row != null || !namesakes.isEmpty()) {
        visitor.accept(row, namesakes);
      }
    }
  }

  /** Lists what each sum of the sheet's rows is, and would be. */
  void listSums() {
    SortedRows amounts = rows.sortedBy(Comparator.comparing(TableRow::key));
    for (TableRow old : earlier) {
      if (old.has(EarlierRows.IN_LAST) && !old.value().isEmpty() && !earlier.versions.undone()) {
        amounts.add(old);
      }
    }
    RowCursor unread = new RowCursor(amounts);
    for (TableRow first = unread.peek(); first != null; first = unread.peek()) {
      String key = first.key();
      Map<Boolean, BigInteger> byIsOld = new HashMap<>();
      unread.takeWhile(
          row -> row.key().equals(key),
          row ->
              byIsOld.merge(
                  row.has(EarlierRows.IN_LAST), new BigInteger(row.value()), BigInteger::add));
      changes.addSum(key, byIsOld.getOrDefault(true, ZERO), byIsOld.getOrDefault(false, ZERO));
    }
  }
}
