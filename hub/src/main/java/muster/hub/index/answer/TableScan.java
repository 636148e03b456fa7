package muster.hub.index.answer;

import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import muster.hub.index.column.ColumnCounter;
import muster.hub.index.column.ColumnFilter;
import muster.hub.index.format.IndexKeys;
import muster.hub.index.judge.ByStatus;
import muster.hub.index.judge.QuerySource;
import muster.hub.index.store.StoreView;
import muster.hub.index.table.KindTable;
import muster.proof.log.Op;
import muster.proof.merge.DoubtedKey;
import muster.proof.merge.FileCarriers;
import muster.proof.merge.Filter;
import muster.proof.merge.Query;
import muster.proof.merge.RowCounter;
import muster.proof.merge.RowSource;
import muster.proof.merge.Series;

/**
 * One pass of a question over a {@link KindTable}. It counts the plain rows itself, and finds the
 * series that have a match, or that only the index can judge and that may have one.
 */
final class TableScan {
  private final Query.Select query;
  private final KindTable table;
  private final RowStates states;
  private final QuerySource source;
  private final ColumnFilter filter;
  private final RowCounter counter;
  private final ColumnCounter columns;
  private final byte[] prefix;
  private final boolean wantsAll;
  private final long afterMillis;

  private boolean hasRun;

  private final BitSet matching = new BitSet();

  /** Those that must be judged as a whole, and of those, the ones that are left to the index. */
  private final BitSet whole = new BitSet();

  private final BitSet undecided = new BitSet();

  TableScan(
      Query.Select query,
      KindTable table,
      RowStates states,
      QuerySource source,
      RowCounter counter) {
    this.query = query;
    this.table = table;
    this.states = states;
    this.source = source;
    this.counter = counter;
    filter = new ColumnFilter(query, table);
    columns = new ColumnCounter(counter, table);
    byte[] start = IndexKeys.prefix(query.keys());
    prefix = query.keys().exact() ? Arrays.copyOf(start, start.length + 1) : start;
    wantsAll = table.hasOnly(prefix);
    afterMillis = Objects.requireNonNullElse(query.filter().afterMillis(), Long.MIN_VALUE);
    BitSet opaque = states.opaque(query.history());
    IntStream.concat(opaque.stream(), query.history() ? IntStream.empty() : states.withLookAlikes())
        .filter(this::isWanted)
        .filter(series -> query.reads(IndexKeys.opOf(table.name(series))))
        .forEach(series ->
            (IndexKeys.opOf(table.name(series)) == Op.LOG && !opaque.get(series)
                    ? whole
                    : undecided)
                .set(series));
  }

  /** About how many rows {@link #run} would look at. */
  long rowsToScan() {
    return KindTable.ZONE_ROWS
        * IntStream.range(0, Math.ceilDiv(states.rows(), KindTable.ZONE_ROWS))
            .filter(zone -> table.newestIn(zone) >= afterMillis)
            .count();
  }

  /** Judges every series. The counts are right only if none was judged before. */
  void run() {
    hasRun = true;
    for (int start = 0; start < states.rows(); start += KindTable.ZONE_ROWS) {
      if (table.newestIn(start / KindTable.ZONE_ROWS) >= afterMillis) {
        source.pace();
        scan(start, Math.min(start + KindTable.ZONE_ROWS, states.rows()));
      }
    }
    try (StoreView view = source.store().view()) {
      whole.stream().forEach(series -> judgeWhole(series, view));
    }
    matching.or(undecided);
  }

  /** The series that may have a matching row. */
  BitSet matching() {
    return matching;
  }

  /** Judges one series, unless all have been. False if it has no match. */
  boolean settle(int series, StoreView view) {
    if (hasRun) {
      return true;
    }
    states.rowsOf(series).forEach(row -> scan(row, row + 1));
    if (whole.get(series)) {
      judgeWhole(series, view);
    }
    return matching.get(series) || undecided.get(series);
  }

  /** Those of them that it has not counted. */
  BitSet undecided() {
    return undecided;
  }

  /**
   * Whether a log entry, or a record of a history, is in the answer. Its series must be decided.
   */
  boolean isListed(int row) {
    return filter.lacked(row) == 0 && isRow(row);
  }

  private void scan(int start, int end) {
    for (int row = start; row < end; row++) {
      int lacked = filter.lacked(row);
      if (lacked != Filter.FAILS || table.hasEarlier(row)) {
        judge(row, lacked);
      }
    }
  }

  private void judge(int row, int lacked) {
    boolean hides =
        table.hasEarlier(row)
            && (query.history() || !states.overtakesEarlier(row))
            && table.timeMillis(row) >= afterMillis;
    if ((lacked == Filter.FAILS && !hides) || (query.filter().contested() && !table.isSet(row))) {
      return;
    }
    int series = table.seriesOf(row);
    if (whole.get(series) || undecided.get(series) || !isWanted(series)) {
      return;
    }
    if (table.isSet(row) ? states.isOnlyRow(row, series) && isPlain(series) : isPlain(series)) {
      count(row, lacked, false);
    } else {
      whole.set(series);
    }
  }

  private boolean isPlain(int series) {
    return query.history() || !states.mayBeInDoubt(series);
  }

  private void judgeWhole(int series, StoreView view) {
    source.pace();
    Series name = IndexKeys.parse(table.name(series));
    undecided.set(
        series,
        !(query.history()
            ? countHistory(series)
            : name.op() == Op.SET ? countSet(series) : countLog(series, name, view)));
  }

  /** This and its like return false if they leave the series to the index. */
  private boolean countHistory(int series) {
    if (states
        .rowsOf(series)
        .anyMatch(row -> table.hasEarlier(row) && table.timeMillis(row) >= afterMillis)) {
      return false;
    }
    states.rowsOf(series).forEach(row -> count(row, filter.lacked(row), false));
    return true;
  }

  private boolean countLog(int series, Series name, StoreView view) {
    IndexedRows index = new IndexedRows(source);
    RowSource.Rows rows = index.rowsOf(query, name, view, table.doubtSearch(series), null);
    DoubtedKey doubts = new DoubtedKey(query, name, rows, index);
    if (doubts.hasMatchForAnEntry()) {
      return false;
    }
    states.rowsOf(series).forEach(row -> count(row, filter.lacked(row), doubts.inDoubt()));
    if (doubts.inDoubt() && (matching.get(series) || doubts.hasMatchBehind(name, rows))) {
      counter.noteDoubted(name.key());
    }
    return true;
  }

  private boolean countSet(int series) {
    int[] candidates = states.mayBeInDoubt(series) ? null : states.candidates(series);
    if (candidates == null) {
      return false;
    }
    int best = KindTable.NO_ROW;
    int lackedByAny = 0;
    boolean contested = false;
    for (int i = 1; i < candidates.length && !contested; i++) {
      contested = table.digest(candidates[i]) != table.digest(candidates[0]);
    }
    if (query.filter().contested() && !contested) {
      return true;
    }
    Set<RowCounter.Figures> reported = new HashSet<>();
    for (int row : candidates) {
      int lacked = filter.lacked(row);
      if (lacked == 0) {
        best = states.higher(best, row);
        reported.add(columns.groupOf(row));
      } else if (lacked != Filter.FAILS) {
        lackedByAny |= lacked;
      }
    }
    if (best == KindTable.NO_ROW) {
      counter.leaveOut(lackedByAny);
    } else {
      columns.add(best, contested, false).noteRivals(reported);
      matching.set(series);
    }
    return true;
  }

  private void count(int row, int lacked, boolean inDoubt) {
    if (lacked == Filter.FAILS || query.filter().contested() || !isRow(row)) {
      return;
    }
    if (lacked == 0) {
      columns.add(row, false, inDoubt);
      matching.set(table.seriesOf(row));
    } else {
      counter.leaveOut(lacked);
    }
  }

  private boolean isRow(int row) {
    if (table.hasOnlyFiles(row) && !FileCarriers.areRowsOf(query)) {
      return false;
    }
    return switch (states.of(row)) {
      case ABSENT -> false;
      case COUNTED -> true;
      case UNCOUNTED -> query.history();
      case UNSURE -> {
        source.pace();
        yield query.history()
            || ByStatus.COUNTED_AND_NOT_SUPERSEDED.includes(
                source.postingAt(table.address(row)), source.verdicts());
      }
    };
  }

  private boolean isWanted(int series) {
    return wantsAll || IndexKeys.startsWith(table.name(series), prefix);
  }
}
