package muster.hub.index;

import java.util.HashSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import muster.proof.log.Op;
import java.io.IOException;
import java.util.HashMap;
import muster.protocol.replica.DamagedException;
import muster.proof.merge.Spelling;
import java.util.Set;
import muster.proof.log.FieldRecord;
import java.io.UncheckedIOException;
import java.util.Map;
import muster.proof.codec.Decoder;
/**
 * Makes a {@link KindTable}'s rows, a few milliseconds at a time: first from the postings that the
 * index had, and then from those that it has gained. One thread at a time.
 */
final class TableLoader {
  private static final int ROWS_IN_A_STEP = 2048;
  private static final int READ_BYTES = 256 << 10;

  /** So many rows are sorted by where their records lie, and read in that order. */
  private static final int ORDER_BITS = 20;

  private static final int POSITION_BITS = 26;
  private static final int MAX_ROWS = 1 << 27;

  private record LastReport(int row, long timeMillis) {}

  private final KindTable table;
  private final BufferedStore store;
  private final String fold;
  private final Map<Integer, Strand> strands;
  private final Map<Group, Integer> origins = new HashMap<>();
  private final Map<Long, Long> lastPositions = new HashMap<>();
  private @Nullable KindSeries stored;
  private long[] order = {};
  private int orderStart;
  private int filled;

  /** The strands are as they were when the index began to note new entries for this table. */
  TableLoader(KindTable table, BufferedStore store, String fold, Map<Integer, Strand> strands) {
    this.table = table;
    this.store = store;
    this.fold = fold;
    this.strands = strands;
  }

  /** Returns false once it has loaded all that the index had. */
  boolean loadStored() {
    KindSeries all = stored == null ? new KindSeries(store, KindScan.first(store, null, one -> Spelling.fold(one).equals(fold), Integer.MAX_VALUE)) : stored;
    stored = all;
    if (all.isDone()) {
      return false;
    }
    try (StoreView view = store.view();
        Relations relations = new Relations(store)) {
      byte[] series;
      for (long work = 0; work < ROWS_IN_A_STEP && (series = all.next(view)) != null; ) {
        work += 1 + load(series, view, relations);
      }
    }
    return true;
  }

  /** Takes some of what {@link TableNews} has written. */
  void loadNews(Decoder news) {
    Map<Integer, Set<Slot>> marks = new HashMap<>();
    Set<Slot> marksOfAnySeries = new HashSet<>();
    try (Relations relations = new Relations(store)) {
      for (int i = 0; i < ROWS_IN_A_STEP && news.remaining() > 0; i++) {
        TableNews next = TableNews.read(news);
        Group group = next.group();
        if (next.series().length == 0) {
          if (next.slot().position() <= lastPositions.getOrDefault(next.slot().unit(), -1L)) {
            marksOfAnySeries.add(next.slot());
          }
        } else if (hasRows(next.series())) {
          int number = table.numberOf(next.series());
          if (group == null) {
            marks.computeIfAbsent(number, _ -> new HashSet<>()).add(next.slot());
          } else {
            add(next.series(), number, group, next.slot(), relations);
          }
        }
      }
    }
    KindTable.Extent all = new KindTable.Extent(table.added(), 0);
    marks.forEach((number, slots) -> {
      table.markSeries(number);
      mark(IntStream.iterate(table.last(number, all), row -> row != KindTable.NO_ROW, table::previous), slots);
    });
    mark(IntStream.range(0, marksOfAnySeries.isEmpty() ? 0 : all.rows()), marksOfAnySeries);
  }

  /** Reads the records of some rows. Returns false if all were filled. */
  boolean fill() {
    if (filled == table.added()) {
      return false;
    }
    if (order.length == 0) {
      orderStart = filled;
      order =
          IntStream.range(0, Math.min(table.added() - filled, 1 << ORDER_BITS))
              .mapToLong(i -> {
                Spot spot = table.spot(orderStart + i);
                return ((long) spot.strand() << POSITION_BITS ^ spot.position()) << ORDER_BITS | i;
              })
              .sorted()
              .toArray();
    }
    int end = Math.min(filled + ROWS_IN_A_STEP, orderStart + order.length);
    while (filled < end) {
      fillNeighbours(end - filled);
    }
    order = filled == orderStart + order.length ? new long[0] : order;
    return true;
  }

  private void mark(IntStream rows, Set<Slot> slots) {
    rows.filter(row -> slots.contains(new Slot(table.origin(row).unit(), table.position(row)))).forEach(table::mark);
  }

  private void fillNeighbours(int most) {
    int first = rowAt(filled);
    Spot start = table.spot(first);
    int count = 1;
    while (count < most && table.spot(rowAt(filled + count)).equals(new Spot(start.strand(), start.position() + count))) {
      count++;
    }
    try {
      for (FieldRecord record : table.carrier(first).read(start.position(), start.position() + count, READ_BYTES)) {
        table.fill(rowAt(filled++), record);
      }
    } catch (DamagedException _) {
      table.makeOpaque(table.seriesOf(rowAt(filled++)));
    }
  }

  private int rowAt(int place) {
    return orderStart + (int) (order[place - orderStart] & ((1 << ORDER_BITS) - 1));
  }

  /** Returns the number of rows. Of a long {@code set} series, it leaves out what is plainly overtaken. */
  private int load(byte[] series, StoreView view, Relations relations) {
    if (!hasRows(series)) {
      return 0;
    }
    int number = table.numberOf(series);
    int before = table.added();
    boolean set = IndexKeys.opOf(series) == Op.SET;
    Map<Integer, LastReport> lasts = new HashMap<>();
    if (relations.hasMarks(series)) {
      table.markSeries(number);
    }
    store.read(view, series).visitAll(posting -> {
      Strand strand = strands.get(posting.strand());
      if (strand == null || posting.position() >= strand.end()) {
        return;
      }
      boolean plain = set && !posting.repeat() && posting.batch() == Group.NO_BATCH && !Trait.OF_DEVICE.in(posting.traits());
      long millis = plain ? posting.body().i64() : Long.MIN_VALUE;
      LastReport last = lasts.get(strand.id());
      if (plain && last != null && millis < last.timeMillis && table.added() - before >= store.tuning().postingsPerBlock()) {
        table.noteEarlier(last.row);
        return;
      }
      int row = add(series, number, posting.group(), new Slot(strand.unit(), posting.position()), relations);
      if (set && last == null) {
        lasts.put(strand.id(), new LastReport(row, millis));
      }
    });
    return table.added() - before;
  }

  /** Any other series it notes as opaque. */
  private boolean hasRows(byte[] series) {
    Op op = IndexKeys.opOf(series);
    if (op == Op.ADD || op == Op.SHEET) {
      table.makeOpaque(table.numberOf(series));
    }
    return op == Op.SET || op == Op.LOG;
  }

  private int add(byte[] series, int number, Group group, Slot slot, Relations relations) {
    if (table.added() == MAX_ROWS) {
      throw new UncheckedIOException(new IOException("a kind has over " + MAX_ROWS + " records"));
    }
    int origin = origins.computeIfAbsent(group, _ -> table.add(new KindTable.Origin(slot.unit(), group, ImportBatch.of(group, store))));
    int row = table.add(number, IndexKeys.opOf(series), origin, slot.position());
    lastPositions.merge(slot.unit(), slot.position(), Math::max);
    if (relations.mayBeMarked(series, slot.unit(), slot.position(), slot.position())) {
      table.mark(row);
    }
    return row;
  }
}
