package muster.client.sheet;

import java.io.IOException;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.stream.Stream;
import muster.proof.log.FieldRecord;
import muster.proof.log.Op;
import muster.proof.merge.Keys;
import muster.proof.merge.Report;
import org.jspecify.annotations.Nullable;

/** Lists the added rows that may bring a balance forward, whose goods would count twice. */
final class Balances {
  /** A sheet opens with its balances. */
  private static final int TOP_LINES = 10_000;

  /**
   * Of a key in other imports, beside its first row here. It is mixed if its loads differ, or it
   * was counted.
   */
  private record Sum(TableRow first, BigInteger amount, BigInteger load, boolean isMixed) {
    Sum plus(Sum next) {
      return new Sum(first, amount.add(next.amount), load, isMixed || !load.equals(next.load));
    }

    boolean isFirstRow() {
      return amount.signum() != 0 && amount.toString().equals(first.value());
    }

    /** A sum that is one load looks like the next equal load. */
    boolean isOfSeveral() {
      return isMixed || !amount.equals(load);
    }
  }

  private final SheetComparison with;
  private final SortedRows worded;
  private final Map<String, TableRow> firstRows = new HashMap<>();

  /** The lines of first rows that are listed, or that another record has under the same name. */
  private final Set<Long> settled = new HashSet<>();

  Balances(SheetComparison with) {
    this.with = with;
    worded = with.sorts().by(TableRow.BY_FACT);
  }

  /** Takes each row once it has its name. */
  void add(TableRow row) {
    if (with.rows().isBalance(row)) {
      worded.add(row);
    }
    // An undated row that has been given a time may be an old one, which no count takes for new.
    boolean isNew = with.request().time != null || row.timeMillis() == 0;
    if (with.request().op == Op.ADD && with.last() == null && isNew && row.number() <= TOP_LINES) {
      firstRows.merge(row.key(), row, BinaryOperator.minBy(TableRow.BY_LINE));
    }
  }

  /** The others are the imports of its kind whose rows will still count. */
  void list(OwnRecords own, @Nullable SavedRecords hub, List<KnownImport> others)
      throws IOException {
    Map<Integer, Map<String, Sum>> sums = new TreeMap<>();
    Map<String, Sum> totals = new TreeMap<>();
    Map<String, Integer> lastOwners = new HashMap<>();
    RowOwners owners = new RowOwners(others);
    if (!firstRows.isEmpty()) {
      own.visitKept((record, _) -> {
        int owner = owners.indexOf(record);
        TableRow first = owner < 0 && RowOwners.isRow(record) ? null : firstRowOn(record);
        if (first != null) {
          BigInteger amount = new BigInteger(record.valueText());
          Sum load = new Sum(first, amount, amount, record.op() == Op.COUNT);
          totals.merge(first.key(), load, record.op() == Op.COUNT ? (_, _) -> load : Sum::plus);
          if (owner >= 0 && record.op() == Op.ADD) {
            sums.computeIfAbsent(owner, _ -> new TreeMap<>()).merge(first.key(), load, Sum::plus);
            lastOwners.put(first.key(), owner);
          }
        }
      });
    }
    sums.forEach((owner, its) -> {
      boolean opensWithMost = opensWithMost(its.values());
      its.forEach((key, sum) -> {
        if (opensWithMost || (sum.isOfSeveral() && owner.equals(lastOwners.get(key)))) {
          listIfFirstRow(sum, "import " + others.get(owner).text());
        }
      });
    });
    totals.values().stream()
        .filter(Sum::isOfSeveral)
        .forEach(total -> listIfFirstRow(total, "all that this unit has written"));
    if (hub != null && !firstRows.isEmpty()) {
      listStock(hub);
    }
    KnownImport last = with.last();
    long unseenMillis =
        last == null || with.earlier().hasWhole(last) ? Long.MIN_VALUE : last.about().lastMillis();
    if (worded.size() > 0) {
      with.forEachFact(
          worded,
          (row, olds) -> {
            if (row != null
                && olds.isEmpty()
                && !settled.contains(row.number())
                && with.rows().timeOf(row) > unseenMillis) {
              list(row, "by its words or the rows above it");
            }
          });
    }
  }

  /** Only a hub has what other units have imported, counted or taken. */
  private void listStock(SavedRecords hub) throws IOException {
    List<Sum> stock = new ArrayList<>();
    hub.visitSums(
        with.request().kind,
        sum ->
            Stream.ofNullable(firstRows.get(sum.series().key()))
                .forEach(first -> stock.add(new Sum(first, sum.total(), sum.total(), true))));
    for (Sum sum : stock.stream().filter(Sum::isFirstRow).toList()) {
      List<Op> ops = new ArrayList<>();
      hub.visitHistory(
          Keys.one(with.request().kind, sum.first.key()),
          report -> {
            if (firstRowOn(report.toRecord()) != null && report.status() == Report.Status.COUNTED) {
              ops.add(report.op());
            }
          });
      if (!ops.equals(List.of(Op.ADD))) {
        listIfFirstRow(sum, "all that is on record");
      }
    }
  }

  /** The first row of an amount's key. It is settled if the amount has its name. */
  private @Nullable TableRow firstRowOn(FieldRecord record) {
    boolean isAmount = record.op().series() == Op.ADD && record.kind().equals(with.request().kind);
    TableRow first = isAmount ? firstRows.get(record.key()) : null;
    if (first != null && first.name().equals(record.details().name())) {
      settled.add(first.number());
    }
    return first;
  }

  /** Among many earlier imports, one key or a sum of equal loads matches by chance too often. */
  private static boolean opensWithMost(Collection<Sum> sums) {
    List<Sum> equal = sums.stream().filter(Sum::isFirstRow).toList();
    return 2L * equal.size() > sums.stream().filter(sum -> sum.amount.signum() != 0).count()
        && equal.stream().filter(Sum::isMixed).count() > 1;
  }

  private void listIfFirstRow(Sum sum, String source) {
    if (sum.isFirstRow() && !with.rows().isBalance(sum.first) && settled.add(sum.first.number())) {
      list(sum.first, "as the sum of " + source);
    }
  }

  private void list(TableRow row, String how) {
    with.changes()
        .add(
            "%s looks like a balance, %s. It would add %s to \"%s\", as a delivery does."
                .formatted(with.rows().listed(row), how, row.value(), row.key()),
            "If a balance is on record already, in any sheet or row, leave its line out with --totals-at.");
  }
}
