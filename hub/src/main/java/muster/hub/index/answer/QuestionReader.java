package muster.hub.index.answer;

import java.util.Arrays;
import java.util.Collections;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import muster.hub.index.format.IndexKeys;
import muster.hub.index.format.Slot;
import muster.hub.index.judge.FirstSlots;
import muster.hub.index.judge.QuerySource;
import muster.hub.index.store.StoreView;
import muster.hub.index.table.DoubtSearch;
import muster.hub.index.table.KindTable;
import muster.hub.index.table.LiveTable;
import muster.proof.log.Op;
import muster.proof.merge.Answer;
import muster.proof.merge.Keys;
import muster.proof.merge.Page;
import muster.proof.merge.Place;
import muster.proof.merge.Query;
import muster.proof.merge.RowCounter;
import muster.proof.merge.RowSource;
import muster.proof.merge.SelectedRows;
import muster.proof.merge.Series;
import org.jspecify.annotations.Nullable;

/**
 * Answers a {@link Query.Select}. A few series are read from the index. For more, it scans their
 * kind's table, and reads from the index only what that leaves open.
 */
final class QuestionReader implements RowSource {
  /** To walk to a series costs about as much as to scan so many rows. */
  private static final int ROWS_FOR_A_SERIES = 8;

  /** Where fewer of a long series' records match, the table finds them sooner than the index. */
  private static final int READ_FOR_A_MATCH = 8;

  /** To read a row from the index costs up to as much as to scan so many in a table. */
  private static final int SCANNED_FOR_A_READ = 500;

  private final QuerySource source;
  private final IndexedRows index;
  private final LiveTable live;
  private final KindTable table;
  private final RowStates states;
  private final TableScan scan;

  private QuestionReader(
      Query.Select query, LiveTable live, QuerySource source, RowCounter counter) {
    this.source = source;
    this.live = live;
    table = live.caughtUp(source::pace);
    index = new IndexedRows(source);
    states = new RowStates(table, query.keys().kind(), source);
    scan = new TableScan(query, table, states, source, counter);
  }

  static Answer answer(Query.Select query, QuerySource source) {
    Keys keys = query.keys();
    long rows = rowsToTry(query, source);
    if (rows > 0) {
      try {
        return SelectedRows.answer(query, new IndexedRows(source, rows));
      } catch (IndexedRows.TooManyRows _) {
        // They are worth a table.
      }
    }
    return source
        .withTable(keys.kind(), table -> answer(query, table, source))
        .orElseGet(() -> SelectedRows.answer(query, new IndexedRows(source)));
  }

  /** How many rows to read from the index, before it is known that the table is quicker. */
  private static long rowsToTry(Query.Select query, QuerySource source) {
    Keys keys = query.keys();
    int few = source.store().tuning().postingsPerBlock();
    if (resumesInALongSeries(query, source)) {
      return (long) READ_FOR_A_MATCH * Math.max(query.page().limit(), Page.FIRST.limit());
    }
    if (keys.exact() || !keys.text().isEmpty()) {
      // A table has all of its kind, and a kind with none yet may be most of the store.
      long tableRows = source.tables().rowsOf(keys.kind());
      return few + (tableRows > 0 ? tableRows : source.scope().records() / 4) / SCANNED_FOR_A_READ;
    }
    return query.filter().contested() || !source.tables().hasAtHand(keys.kind()) ? few : 0;
  }

  /** The table would go through all of that series' rows again for each page. */
  private static boolean resumesInALongSeries(Query.Select query, QuerySource source) {
    Series series = Place.seriesOf(query.page().after());
    if (series == null || (series.op() != Op.LOG && !query.history())) {
      return false;
    }
    try (StoreView view = source.store().view()) {
      return source.store().read(view, IndexKeys.series(series)).visitUnlisted(_ -> {}) > 0;
    }
  }

  private static Answer answer(Query.Select query, LiveTable table, QuerySource source) {
    RowCounter counter = new RowCounter(query);
    QuestionReader reader = new QuestionReader(query, table, source, counter);
    if (query.page().after() == null) {
      reader.scan.run();
      SelectedRows.count(query, reader, counter);
    }
    return SelectedRows.answer(query, reader, counter);
  }

  /**
   * A later page needs no counts. It takes the series in the index's order, and scans the table
   * only if matches turn out to be rare. Or else a long answer would cost its square.
   */
  @Override
  public void visit(Query.Select query, BiPredicate<Series, Rows> visitor) {
    Place after = query.page().after();
    byte[] from =
        after == null || after.series() == null ? new byte[0] : IndexKeys.series(after.series());
    if (after != null) {
      from = walk(query, from, visitor);
      if (from == null) {
        return;
      }
      scan.run();
    }
    open(query, sorted(from, query.page()), visitor);
  }

  /** Returns the series at which it has given up, or null if the page is complete. */
  private byte @Nullable [] walk(
      Query.Select query, byte[] from, BiPredicate<Series, Rows> visitor) {
    byte[] prefix = IndexKeys.prefix(query.keys());
    byte[] first = Arrays.compareUnsigned(from, prefix) > 0 ? from : prefix;
    long left = scan.rowsToScan() / ROWS_FOR_A_SERIES;
    try (SeriesScan names = new SeriesScan(source, prefix, first, query.filter().contested())) {
      for (byte[] name; (name = names.next()) != null; left--) {
        if (left <= 0) {
          return name;
        }
        if (!open(query, live.numberOf(name), names.view(), visitor)) {
          break;
        }
      }
    }
    return null;
  }

  /** Only those that the scan has not counted. */
  @Override
  public void visitAll(Query.Select query, BiConsumer<Series, Rows> visitor) {
    open(
        query,
        scan.undecided().stream(),
        (series, rows) -> {
          visitor.accept(series, rows);
          return true;
        });
  }

  @Override
  public boolean test(Query.Select query, Series series, Predicate<Rows> test) {
    return index.test(query, series, test);
  }

  private void open(Query.Select query, IntStream numbers, BiPredicate<Series, Rows> visitor) {
    try (StoreView view = source.store().view()) {
      var _ = numbers.allMatch(number -> open(query, number, view, visitor));
    }
  }

  /** Returns whether the visitor wants more. */
  private boolean open(
      Query.Select query, int number, StoreView view, BiPredicate<Series, Rows> visitor) {
    source.pace();
    if (!scan.settle(number, view)) {
      return true;
    }
    Series series = IndexKeys.parse(table.name(number));
    boolean undecided = scan.undecided().get(number);
    DoubtSearch search =
        undecided || states.mayBeInDoubt(number) ? table.doubtSearch(number) : DoubtSearch.NOWHERE;
    return visitor.test(
        series,
        index.rowsOf(
            query, series, view, search, undecided ? null : first -> offerListed(number, first)));
  }

  private void offerListed(int series, FirstSlots first) {
    states
        .rowsOf(series)
        .forEach(row -> {
          Slot slot = states.slotOf(row);
          if (first.mayTake(slot.unit(), slot.position(), slot.position()) && scan.isListed(row)) {
            first.add(slot, table.address(row).segment());
          }
        });
  }

  /** It sorts about a page of them at a time. */
  private IntStream sorted(byte[] from, Page page) {
    int count = Math.max(page.limit(), Page.FIRST.limit()) + 2;
    return Stream.iterate(
            lowest(from, count),
            some -> !some.isEmpty(),
            some ->
                some.size() < count
                    ? Collections.emptyNavigableMap()
                    : lowest(IndexKeys.pastSeries(some.lastKey()), count))
        .flatMap(some -> some.values().stream())
        .mapToInt(Integer::intValue);
  }

  private NavigableMap<byte[], Integer> lowest(byte[] from, int count) {
    NavigableMap<byte[], Integer> lowest = new TreeMap<>(Arrays::compareUnsigned);
    scan.matching().stream()
        .forEach(number -> {
          byte[] name = table.name(number);
          if (Arrays.compareUnsigned(name, from) >= 0
              && (lowest.size() < count || Arrays.compareUnsigned(name, lowest.lastKey()) < 0)) {
            lowest.put(name, number);
            if (lowest.size() > count) {
              lowest.pollLastEntry();
            }
          }
        });
    return lowest;
  }
}
