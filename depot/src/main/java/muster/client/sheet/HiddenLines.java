package muster.client.sheet;

import java.io.IOException;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import muster.proof.log.Op;

/**
 * The rows of a workbook that were hidden by hand. People hide old rows to shorten a list, and also
 * rows that do not hold. So such a row passes unasked only if it counts already.
 */
final class HiddenLines {
  private final BitSet lines = new BitSet();

  void add(long line) {
    lines.set(Math.toIntExact(line));
  }

  /** Of several equal rows, the upper ones are taken for those that count already. */
  void listNew(ImportJob job, SheetComparison with) throws IOException {
    if (lines.isEmpty()) {
      return;
    }
    Comparator<TableRow> order = orderOfCopies(with.rows().description());
    SortedRows counted = job.sorts.by(order);
    // A file with no name is a new sheet each time, so any other import may have its rows.
    boolean hasName = job.request.sheet != null;
    List<KnownImport> others = job.standing().filter(one -> !one.old()).toList();
    EarlierRows earlier =
        hasName ? with.earlier() : new EarlierRows(job, with.earlier().versions, others);
    for (TableRow old : earlier) {
      if (!hasName || old.has(EarlierRows.IN_LAST)) {
        counted.add(old);
      }
    }
    RowCursor unpaired = new RowCursor(counted);
    for (TableRow row : with.rows().sortedBy(order.thenComparing(TableRow.BY_LINE))) {
      unpaired.takeWhile(old -> order.compare(old, row) < 0, _ -> {});
      if (unpaired.takeIf(old -> order.compare(old, row) == 0) == null
          && row.number() > with.check().lastLine
          && lines.get(Math.toIntExact(row.number()))) {
        job.changes.addHidden(with.rows().listed(row), row);
      }
    }
  }

  private static Comparator<TableRow> orderOfCopies(Description about) {
    Comparator<TableRow> order = Comparator.comparing(TableRow::key).thenComparing(TableRow::value);
    if (about.timed() && about.op() != Op.COUNT) {
      order = order.thenComparingLong(TableRow::timeMillis);
    }
    return about.byName()
        ? order.thenComparing(TableRow::name)
        : order.thenComparingInt(row -> row.place() == null ? 0 : row.otherCells());
  }
}
