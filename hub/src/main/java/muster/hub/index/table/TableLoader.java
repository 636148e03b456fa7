package muster.hub.index.table;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import muster.hub.index.column.ColumnFile;
import muster.hub.index.column.KeptResults;
import muster.hub.index.format.BranchSegment;
import muster.hub.index.format.Group;
import muster.hub.index.format.IndexKeys;
import muster.hub.index.format.Postings;
import muster.hub.index.format.RecordAddress;
import muster.hub.index.format.Slot;
import muster.hub.index.format.TableUpdate;
import muster.hub.index.format.Trait;
import muster.hub.index.store.BufferedStore;
import muster.hub.index.store.KindScan;
import muster.hub.index.store.KindSeries;
import muster.hub.index.store.Prefetch;
import muster.hub.index.store.Relations;
import muster.hub.index.store.SeriesReader;
import muster.hub.index.store.StoreView;
import muster.proof.codec.Decoder;
import muster.proof.log.FieldRecord;
import muster.proof.log.Op;
import muster.proof.log.RecordId;
import muster.proof.merge.Candidate;
import muster.proof.merge.Content;
import muster.proof.merge.Result;
import muster.proof.merge.Series;
import muster.proof.merge.Spelling;
import muster.protocol.replica.Branch;
import muster.protocol.replica.DamagedException;
import org.jspecify.annotations.Nullable;

/**
 * Makes a {@link KindTable}'s rows, a few milliseconds at a time: first from the postings that the
 * index had, and then from those that it has gained. One thread at a time.
 */
final class TableLoader {
  private static final int ROWS_IN_A_STEP = 2048;
  private static final int READ_BYTES = 512 << 10;
  private static final int SLICE_RECORDS = 64;

  /** Only reads that wait for the disk are worth threads of the usual priority. */
  private static final long SLOW_READ_NANOS = 100_000;

  /** The rows of a {@code set} series with more stay together, since they are read together. */
  private static final int FEW_ROWS = 8;

  private static final int MAX_ROWS = 1 << 27;

  /** A {@code set} record. Its time is the lowest unless it can overtake earlier ones. */
  private record SetReport(Group group, Slot slot, long timeMillis, @Nullable Candidate whole) {}

  private final KindTable table;
  private final BufferedStore store;
  private final KeptResults sides;
  private final @Nullable Executor prefetchers;
  private final Executor parsers;
  private final String fold;
  private final Map<Integer, BranchSegment> segments;
  private final Map<Group, Integer> origins = new HashMap<>();
  private final Map<Long, Long> lastPositions = new HashMap<>();

  /**
   * By segment, how far its records have been taken in. Until the index has been read, by a saved
   * table.
   */
  private final Map<Integer, Long> ends = new HashMap<>();

  /** A saved table has all that was indexed before this. */
  private long firstEpoch;

  private int savedRows;
  private @Nullable KindSeries stored;
  private final SortedTableRows sorted;
  private long work;
  private int filled;

  /** The segments are as they were when the index began to note new entries for this table. */
  TableLoader(
      KindTable table,
      KeptResults sides,
      TableSources sources,
      String fold,
      Map<Integer, BranchSegment> segments) {
    this.table = table;
    this.sides = sides;
    store = sources.store();
    prefetchers = sources.prefetchers();
    parsers = sources.parsers();
    this.fold = fold;
    this.segments = segments;
    sorted = new SortedTableRows(table);
  }

  /** No entry that the table has yet to take may be of an epoch before {@code epoch}. */
  void save(ColumnFile.Saving out, long epoch) {
    out.head()
        .varint(epoch)
        .list(
            List.copyOf(ends.entrySet()),
            (end, to) -> to.varint(end.getKey()).varint(end.getValue()))
        .list(table.origins(), (origin, to) -> origin.group().write(to.i64(origin.unit())));
    table.save(out);
  }

  /** Goes on from a saved table. It must come before any other call. */
  void load(ColumnFile.Loading in) {
    Decoder head = in.head();
    firstEpoch = head.varint();
    for (long left = head.varint(); left > 0; left--) {
      ends.put(head.count(Integer.MAX_VALUE), head.varint());
    }
    for (long left = head.varint(); left > 0; left--) {
      long unit = head.i64();
      Group group = Group.read(head);
      var _ = originOf(unit, group);
      lastPositions.merge(unit, ends.getOrDefault(group.segment(), 0L), Math::max);
    }
    table.load(in);
    savedRows = table.added();
    filled = savedRows;
  }

  /** Returns false once it has loaded all that the index had. */
  boolean loadStored() {
    if (stored == null) {
      flagSavedRows();
    }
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
        if ((all.newestEpoch() >= firstEpoch || relations.hasFlags(series)) && hasRows(series)) {
          loadSeries(series, view, relations);
        }
      }
    }
    if (all.isDone()) {
      sorted.flush();
      segments.forEach((id, segment) -> ends.put(id, segment.end()));
    }
    return true;
  }

  /** Takes some of what {@link TableUpdate} has written. */
  void loadNews(Decoder news) {
    Map<Integer, Set<Slot>> flags = new HashMap<>();
    Set<Slot> flagsOfAnySeries = new HashSet<>();
    try (Relations relations = new Relations(store)) {
      for (int i = 0; i < ROWS_IN_A_STEP && news.remaining() > 0; i++) {
        TableUpdate next = TableUpdate.read(news);
        Group group = next.group();
        if (next.series().length == 0) {
          if (next.slot().position() <= lastPositions.getOrDefault(next.slot().unit(), -1L)) {
            flagsOfAnySeries.add(next.slot());
          }
        } else if (hasRows(next.series())) {
          int number = table.numberOf(next.series());
          if (group == null) {
            flags.computeIfAbsent(number, _ -> new HashSet<>()).add(next.slot());
          } else {
            ends.merge(group.segment(), next.slot().position() + 1, Math::max);
            add(next.series(), number, group, next.slot(), relations, false);
          }
        }
      }
    }
    KindTable.Extent all = new KindTable.Extent(table.added(), 0, 0, 0);
    flags.forEach((number, slots) -> {
      table.flagSeries(number);
      flag(
          IntStream.iterate(
              table.last(number, all), row -> row != KindTable.NO_ROW, table::previous),
          slots);
    });
    flag(IntStream.range(0, flagsOfAnySeries.isEmpty() ? 0 : all.rows()), flagsOfAnySeries);
  }

  /** Reads the records of some rows. Returns false if all were filled. */
  boolean fill() {
    int start = filled;
    int end = Math.min(start + ROWS_IN_A_STEP, table.added());
    try (Prefetch prefetch = new Prefetch(() -> unfilledUpTo(end), SLOW_READ_NANOS, prefetchers)) {
      while (filled < end) {
        if (table.isFilled(filled)) {
          filled++;
        } else {
          fillNeighbours(end - filled, prefetch);
        }
      }
    }
    return filled > start;
  }

  private Stream<Prefetch.Likely> unfilledUpTo(int end) {
    return IntStream.range(filled, end)
        .filter(row -> !table.isFilled(row))
        .mapToObj(row -> new Prefetch.Likely(table.address(row), table.carrier(row)));
  }

  private void flagSavedRows() {
    try (Relations relations = new Relations(store)) {
      for (int row = 0; row < savedRows && relations.hasFlagsOfUnknownSeries(); row++) {
        flagAgain(row, IndexKeys.unknownSeries(), relations);
      }
    }
  }

  /** A saved row may have been flagged since. */
  private void flagAgain(int row, byte[] series, Relations relations) {
    if (relations.isFlagged(
        series, table.origin(row).unit(), table.position(row), table.position(row))) {
      table.flag(row);
    }
  }

  private void flag(IntStream rows, Set<Slot> slots) {
    rows.filter(row -> slots.contains(new Slot(table.origin(row).unit(), table.position(row))))
        .forEach(table::flag);
  }

  private void fillNeighbours(int most, Prefetch prefetch) {
    RecordAddress start = table.address(filled);
    int count = 1;
    while (count < most
        && table
            .address(filled + count)
            .equals(new RecordAddress(start.segment(), start.position() + count))) {
      count++;
    }
    try {
      Branch branch = table.carrier(filled);
      List<FieldRecord> records =
          count == 1
              ? List.of(prefetch.read(start, branch))
              : branch.read(start.position(), start.position() + count, READ_BYTES);
      fill(records);
    } catch (DamagedException _) {
      table.makeOpaque(table.seriesOf(filled++));
    }
  }

  /** Other threads parse all but the first few, while this one writes the columns. */
  private void fill(List<FieldRecord> records) {
    List<CompletableFuture<List<KindTable.Filling>>> later = new ArrayList<>();
    for (int from = SLICE_RECORDS; from < records.size(); from += SLICE_RECORDS) {
      List<FieldRecord> slice =
          records.subList(from, Math.min(from + SLICE_RECORDS, records.size()));
      later.add(
          CompletableFuture.supplyAsync(
              () -> slice.stream().map(table::filling).toList(), parsers));
    }
    records.stream()
        .limit(SLICE_RECORDS)
        .forEach(record -> table.fill(filled++, table.filling(record)));
    later.forEach(slice -> slice.join().forEach(filling -> table.fill(filled++, filling)));
  }

  private void loadSeries(byte[] series, StoreView view, Relations relations) {
    int number = table.numberOf(series);
    if (relations.hasFlags(series)) {
      table.flagSeries(number);
      for (int row = table.last(number, new KindTable.Extent(savedRows, 0, 0, 0));
          row != KindTable.NO_ROW;
          row = table.previous(row)) {
        flagAgain(row, series, relations);
      }
    }
    SeriesReader reader = store.read(view, series);
    if (IndexKeys.opOf(series) == Op.SET) {
      loadSet(series, number, reader, relations);
    } else {
      reader.visitFrom(
          firstEpoch,
          ifLacked((posting, slot) -> add(series, number, posting.group(), slot, relations, true)));
    }
  }

  /** Passes on the postings that are in no saved table, and that will not come as updates. */
  private Consumer<Postings> ifLacked(BiConsumer<Postings, Slot> visitor) {
    return posting -> {
      BranchSegment segment = segments.get(posting.segment());
      work++;
      if (segment != null
          && posting.position() < segment.end()
          && posting.position() >= ends.getOrDefault(segment.id(), 0L)) {
        visitor.accept(posting, new Slot(segment.unit(), posting.position()));
      }
    };
  }

  /** Of a long series, it leaves out what is plainly overtaken. */
  private void loadSet(byte[] series, int number, SeriesReader reader, Relations relations) {
    List<SetReport> reports = new ArrayList<>();
    Map<Integer, SetReport> lasts = new HashMap<>();
    Set<SetReport> overtaking = Collections.newSetFromMap(new IdentityHashMap<>(0));
    Consumer<Postings> gather =
        ifLacked((posting, slot) -> {
          boolean plain = isPlain(posting);
          long millis = plain ? posting.body().i64() : Long.MIN_VALUE;
          SetReport last = lasts.get(posting.segment());
          if (plain
              && last != null
              && millis < last.timeMillis
              && reports.size() >= store.tuning().postingsPerBlock()) {
            overtaking.add(last);
          } else {
            reports.add(
                new SetReport(
                    posting.group(), slot, millis, plain ? candidateIn(posting, slot) : null));
            lasts.putIfAbsent(posting.segment(), reports.getLast());
          }
        });
    if (savedRows > 0 || relations.hasKeys(IndexKeys.doubtful(series))) {
      reader.visitFrom(firstEpoch, gather);
    } else if (reader.visitFolding(this::mayStandIn, gather)) {
      table.abridge(number);
      overtaking.addAll(reports);
    }
    boolean few = reports.size() <= FEW_ROWS && overtaking.isEmpty();
    Series name = IndexKeys.parse(series);
    Map<Candidate, Integer> lastRows = new HashMap<>();
    for (SetReport one : reports) {
      add(series, number, one.group, one.slot, relations, few);
      int row = table.added() - 1;
      if (overtaking.contains(one)) {
        table.noteEarlier(row);
      }
      if (!few && one.whole != null) {
        table.fill(row, table.filling(name, one.whole));
        if (lasts.remove(one.group.segment()) != null) {
          lastRows.put(one.whole, row);
        }
      }
    }
    if (lastRows.size() > KnownSides.FEW_CANDIDATES) {
      keepSides(name, number, lastRows);
    }
  }

  /**
   * Spares the first list of contested keys the records of the rows that are likely to be its
   * sides.
   */
  private void keepSides(Series name, int number, Map<Candidate, Integer> rows) {
    Comparator<Candidate> byTime = Comparator.comparingLong(Candidate::timeMillis);
    Candidate winner = Collections.max(rows.keySet(), byTime);
    Optional<Candidate> rival =
        rows.keySet().stream()
            .filter(one -> !one.content().agreesWith(winner.content()))
            .max(byTime);
    List<Candidate> both =
        Stream.concat(Stream.of(winner), rival.stream())
            .sorted(Comparator.comparing(Candidate::id))
            .toList();
    sides.offer(
        number,
        Objects.requireNonNull(rows.get(winner)),
        rival.map(rows::get).orElse(KindTable.NO_ROW),
        new Result.Latest(name, both));
  }

  /** Null if the posting lacks its record's content. */
  private static @Nullable Candidate candidateIn(Postings posting, Slot slot) {
    Postings.Assigned body = Postings.Assigned.read(posting.body());
    Content content = body.content();
    return content == null
        ? null
        : new Candidate(
            new RecordId(slot.unit(), slot.position(), body.root()), body.timeMillis(), content);
  }

  /** Whether a posting of a fold can stand for the earlier ones of its segment. */
  private boolean mayStandIn(Postings posting) {
    BranchSegment segment = segments.get(posting.segment());
    return isPlain(posting) && (segment == null || posting.position() < segment.end());
  }

  private static boolean isPlain(Postings posting) {
    return !posting.repeat()
        && posting.batch() == Group.NO_BATCH
        && !Trait.OF_DEVICE.in(posting.traits());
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
    int origin = originOf(slot.unit(), group);
    Op op = IndexKeys.opOf(series);
    lastPositions.merge(slot.unit(), slot.position(), Math::max);
    if (relations.mayBeFlagged(series, slot.unit(), slot.position(), slot.position())) {
      table.flag(table.add(number, op, origin, slot.position()));
    } else if (mayWait) {
      sorted.add(number, op, origin, new RecordAddress(group.segment(), slot.position()));
    } else {
      table.add(number, op, origin, slot.position());
    }
  }

  private int originOf(long unit, Group group) {
    return origins.computeIfAbsent(
        group, _ -> table.add(new KindTable.Origin(unit, group, store.batchOf(group))));
  }
}
