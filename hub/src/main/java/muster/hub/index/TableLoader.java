package muster.hub.index;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import muster.proof.codec.Decoder;
import muster.proof.log.FieldRecord;
import muster.proof.log.Op;
import muster.proof.merge.Spelling;
import muster.protocol.replica.DamagedException;
import org.jspecify.annotations.Nullable;

/**
 * Makes a {@link KindTable}'s rows, a few milliseconds at a time: first from the postings that the
 * index had, and then from those that it has gained. One thread at a time.
 */
final class TableLoader {
  private static final int ROWS_IN_A_STEP = 2048;
  private static final int READ_BYTES = 256 << 10;

  /** The rows of a {@code set} series with more stay together, since they are read together. */
  private static final int FEW_ROWS = 8;

  private static final int MAX_ROWS = 1 << 27;

  /** A {@code set} record. Its time is the lowest unless it can overtake earlier ones. */
  private record SetReport(Group group, Slot slot, long timeMillis) {}

  private final KindTable table;
  private final BufferedStore store;
  private final String fold;
  private final Map<Integer, Strand> strands;
  private final Map<Group, Integer> origins = new HashMap<>();
  private final Map<Long, Long> lastPositions = new HashMap<>();
  private @Nullable KindSeries stored;
  private final SortedTableRows sorted;
  private long work;
  private int filled;

  /** The strands are as they were when the index began to note new entries for this table. */
  TableLoader(KindTable table, BufferedStore store, String fold, Map<Integer, Strand> strands) {
    this.table = table;
    this.store = store;
    this.fold = fold;
    this.strands = strands;
    sorted = new SortedTableRows(table);
  }

  /** Returns false once it has loaded all that the index had. */
  boolean loadStored() {
    KindSeries all =
        stored == null
            ? new KindSeries(
                store,
                KindScan.first(
                    store, null, one -> Spelling.fold(one).equals(fold), Integer.MAX_VALUE))
            : stored;
    stored = all;
    if (all.isDone()) {
      return false;
    }
    try (StoreView view = store.view();
        Relations relations = new Relations(store)) {
      byte[] series;
      for (work = 0; work < ROWS_IN_A_STEP && (series = all.next(view)) != null; work++) {
        if (hasRows(series)) {
          load(series, view, relations);
        }
      }
    }
    if (all.isDone()) {
      sorted.flush();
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
            add(next.series(), number, group, next.slot(), relations, false);
          }
        }
      }
    }
    KindTable.Extent all = new KindTable.Extent(table.added(), 0, 0);
    marks.forEach((number, slots) -> {
      table.markSeries(number);
      mark(
          IntStream.iterate(
              table.last(number, all), row -> row != KindTable.NO_ROW, table::previous),
          slots);
    });
    mark(IntStream.range(0, marksOfAnySeries.isEmpty() ? 0 : all.rows()), marksOfAnySeries);
  }

  /** Reads the records of some rows. Returns false if all were filled. */
  boolean fill() {
    int start = filled;
    while (filled < Math.min(start + ROWS_IN_A_STEP, table.added())) {
      fillNeighbours(Math.min(ROWS_IN_A_STEP, table.added() - filled));
    }
    return filled > start;
  }

  private void mark(IntStream rows, Set<Slot> slots) {
    rows.filter(row -> slots.contains(new Slot(table.origin(row).unit(), table.position(row))))
        .forEach(table::mark);
  }

  private void fillNeighbours(int most) {
    Spot start = table.spot(filled);
    int count = 1;
    while (count < most
        && table.spot(filled + count).equals(new Spot(start.strand(), start.position() + count))) {
      count++;
    }
    try {
      for (FieldRecord record :
          table.carrier(filled).read(start.position(), start.position() + count, READ_BYTES)) {
        table.fill(filled++, record);
      }
    } catch (DamagedException _) {
      table.makeOpaque(table.seriesOf(filled++));
    }
  }

  /** Of a long {@code set} series, it leaves out what is plainly overtaken. */
  private void load(byte[] series, StoreView view, Relations relations) {
    int number = table.numberOf(series);
    List<SetReport> reports = new ArrayList<>();
    Map<Integer, SetReport> lasts = new HashMap<>();
    Set<SetReport> overtaking = Collections.newSetFromMap(new IdentityHashMap<>(0));
    if (relations.hasMarks(series)) {
      table.markSeries(number);
    }
    store
        .read(view, series)
        .visitAll(posting -> {
          Strand strand = strands.get(posting.strand());
          work++;
          if (strand == null || posting.position() >= strand.end()) {
            return;
          }
          Slot slot = new Slot(strand.unit(), posting.position());
          if (IndexKeys.opOf(series) == Op.LOG) {
            add(series, number, posting.group(), slot, relations, true);
            return;
          }
          boolean plain =
              !posting.repeat()
                  && posting.batch() == Group.NO_BATCH
                  && !Trait.OF_DEVICE.in(posting.traits());
          long millis = plain ? posting.body().i64() : Long.MIN_VALUE;
          SetReport last = lasts.get(strand.id());
          if (plain
              && last != null
              && millis < last.timeMillis
              && reports.size() >= store.tuning().postingsPerBlock()) {
            overtaking.add(last);
          } else {
            reports.add(new SetReport(posting.group(), slot, millis));
            lasts.putIfAbsent(strand.id(), reports.getLast());
          }
        });
    for (SetReport one : reports) {
      add(
          series,
          number,
          one.group,
          one.slot,
          relations,
          reports.size() <= FEW_ROWS && overtaking.isEmpty());
      if (overtaking.contains(one)) {
        table.noteEarlier(table.added() - 1);
      }
    }
  }

  /** Any other series it notes as opaque. */
  private boolean hasRows(byte[] series) {
    Op op = IndexKeys.opOf(series);
    if (op == Op.ADD || op == Op.SHEET) {
      table.makeOpaque(table.numberOf(series));
    }
    return op == Op.SET || op == Op.LOG;
  }

  private void add(
      byte[] series, int number, Group group, Slot slot, Relations relations, boolean mayWait) {
    if (table.added() >= MAX_ROWS) {
      throw new UncheckedIOException(new IOException("a kind has over " + MAX_ROWS + " records"));
    }
    int origin =
        origins.computeIfAbsent(
            group,
            _ -> table.add(new KindTable.Origin(slot.unit(), group, ImportBatch.of(group, store))));
    Op op = IndexKeys.opOf(series);
    lastPositions.merge(slot.unit(), slot.position(), Math::max);
    if (relations.mayBeMarked(series, slot.unit(), slot.position(), slot.position())) {
      table.mark(table.add(number, op, origin, slot.position()));
    } else if (mayWait) {
      sorted.add(number, op, origin, new Spot(group.strand(), slot.position()));
    } else {
      table.add(number, op, origin, slot.position());
    }
  }
}
