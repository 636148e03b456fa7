package muster.hub.index.table;

import java.lang.invoke.VarHandle;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import muster.hub.index.column.ColumnFile;
import muster.hub.index.column.ColumnRows;
import muster.hub.index.column.ColumnSpace;
import muster.hub.index.column.FieldColumns;
import muster.hub.index.column.IntColumn;
import muster.hub.index.column.LongColumn;
import muster.hub.index.column.RowCells;
import muster.hub.index.column.SeriesNumbers;
import muster.hub.index.format.Group;
import muster.hub.index.format.ImportBatch;
import muster.hub.index.format.IndexKeys;
import muster.hub.index.format.IndexedLog;
import muster.hub.index.format.RecordAddress;
import muster.proof.codec.Encoder;
import muster.proof.crypto.Hash;
import muster.proof.log.FieldRecord;
import muster.proof.log.Op;
import muster.proof.merge.Candidate;
import muster.proof.merge.Content;
import muster.proof.merge.FileCarriers;
import muster.proof.merge.Keys;
import muster.proof.merge.RowReport;
import muster.proof.merge.Series;
import muster.proof.merge.Spelling;
import muster.protocol.replica.Branch;
import org.jspecify.annotations.Nullable;

/**
 * The {@code set} and {@code log} records of a kind and of those that look like it, a row for each.
 * It holds only what is true at every frontier. One thread at a time adds rows and flags, and any
 * may read the rows below its {@link #extent}.
 */
public final class KindTable implements ColumnRows {
  public static final int NO_ROW = -1;

  /** The rows whose highest time is kept. */
  public static final int ZONE_ROWS = 128;

  /**
   * Of a row: others may bear on its record. Of a series: on some record, or it has a look-alike.
   */
  private static final int FLAGGED = 1;

  /** Of a row: see {@link #hasEarlier}. Of a series: see {@link #opaque}. */
  private static final int INCOMPLETE = 2;

  private static final int IS_SET = 4;

  /** Another series has its key, or one like it. */
  private static final int ALIKE = 8;

  /** Of the first series of a fold: another is spelt otherwise, and not just of another op. */
  private static final int SPELT_OTHERWISE = 16;

  /** Of a row: its time and fields are in the columns. */
  private static final int FILLED = 32;

  /** Of a series: see {@link #abridge}. */
  private static final int ABRIDGED = 64;

  /** Of a row: it is one of the {@link FileCarriers}. */
  private static final int ONLY_FILES = 128;

  /** What many rows share. */
  public record Origin(long unit, Group group, @Nullable ImportBatch batch) {}

  /** What a row takes from its record. */
  record Filling(RowCells cells, long digest, boolean onlyFiles) {}

  private final Map<Long, IndexedLog> logs;
  private final SeriesNumbers numbers;
  private final FieldColumns fields;
  private final List<Origin> origins = Collections.synchronizedList(new ArrayList<>());

  // By row.
  private final IntColumn series;
  private final IntColumn originNumbers;
  private final IntColumn flags;
  private final IntColumn previousPlusOne;
  private final LongColumn positions;
  private final LongColumn times;
  private final LongColumn digests;

  // By series.
  private final IntColumn lastPlusOne;
  private final IntColumn seriesFlags;
  private final IntColumn firstOfFold;

  /** By zone, with the sign bit turned, so that 0 stands for no time yet. */
  private final LongColumn newest;

  /** Units must not be able to make two reports that differ and have one digest. */
  private long digestKey = new SplittableRandom().nextLong();

  private final IntColumn opaque;
  private int opaqueCount;
  private final IntColumn alike;
  private int alikeCount;
  private int added;
  private volatile byte @Nullable [] onlyKind;
  private volatile Extent extent = new Extent(0, 0, 0, 0);

  /** How many rows, series, opaque series and series that share a fold may be read. */
  public record Extent(int rows, int series, int opaque, int alike) {}

  KindTable(ColumnSpace space, Map<Long, IndexedLog> logs) {
    this.logs = logs;
    seriesFlags = new IntColumn(space);
    numbers =
        new SeriesNumbers(
            space, name -> Spelling.stemOfKey(IndexKeys.parse(name).key()), this::noteAlike);
    fields = new FieldColumns(space);
    series = new IntColumn(space);
    originNumbers = new IntColumn(space);
    flags = new IntColumn(space);
    previousPlusOne = new IntColumn(space);
    positions = new LongColumn(space);
    times = new LongColumn(space);
    digests = new LongColumn(space);
    lastPlusOne = new IntColumn(space);
    newest = new LongColumn(space);
    opaque = new IntColumn(space);
    alike = new IntColumn(space);
    firstOfFold = new IntColumn(space);
  }

  private void noteAlike(int first, int other) {
    if (seriesFlags.has(other, ALIKE)) {
      return;
    }
    for (int number : new int[] {first, other}) {
      if (!seriesFlags.has(number, ALIKE)) {
        seriesFlags.flag(number, FLAGGED | ALIKE);
        firstOfFold.set(number, first);
        alike.set(alikeCount++, number);
      }
    }
    Series one = IndexKeys.parse(name(first));
    if (!Keys.one(one.kind(), one.key()).contains(IndexKeys.parse(name(other)))) {
      seriesFlags.flag(first, SPELT_OTHERWISE);
    }
  }

  /** The series that may match a filter by a look-alike's report, whatever their own rows say. */
  public IntStream withLookAlikes(Extent within) {
    return IntStream.range(0, within.alike)
        .map(alike::get)
        .filter(number -> seriesFlags.has(firstOfFold.get(number), SPELT_OTHERWISE));
  }

  /** The number of a series, by its key in the index. Only for the thread that adds. */
  int numberOf(byte[] name) {
    if (onlyKind == null) {
      onlyKind = IndexKeys.prefix(Keys.all(IndexKeys.kindOf(name)));
    } else if (!IndexKeys.startsWith(name, onlyKind)) {
      onlyKind = new byte[0];
    }
    return numbers.numberOf(name);
  }

  /** Whether all series are of the kind with this {@link IndexKeys#prefix}. */
  public boolean hasOnly(byte[] kind) {
    return Arrays.equals(kind, onlyKind);
  }

  int add(Origin origin) {
    origins.add(origin);
    return origins.size() - 1;
  }

  /** The row must then be {@linkplain #fill filled}, or its series made opaque. */
  int add(int number, Op op, int origin, long position) {
    int row = added++;
    series.set(row, number);
    originNumbers.set(row, origin);
    flags.set(row, op == Op.SET ? IS_SET : 0);
    positions.set(row, position);
    previousPlusOne.set(row, lastPlusOne.get(number));
    VarHandle.releaseFence();
    lastPlusOne.set(number, row + 1);
    return row;
  }

  /** Any thread may call it. */
  Filling filling(FieldRecord record) {
    return new Filling(
        RowCells.of(RowReport.of(record)),
        record.op() == Op.SET ? digestOf(Content.of(record, false)) : 0,
        record.op() == Op.LOG && FileCarriers.hasId(record.requestId()));
  }

  /** The same for a {@code set} record, from its posting. */
  Filling filling(Series series, Candidate report) {
    return new Filling(
        RowCells.of(RowReport.of(series, report.timeMillis(), report.content())),
        digestOf(report.content()),
        false);
  }

  private long digestOf(Content content) {
    return Hash.of(content.writeWhatItSays(new Encoder().i64(digestKey))).w0();
  }

  void fill(int row, Filling with) {
    int zone = row / ZONE_ROWS;
    long timeMillis = with.cells.timeMillis();
    times.set(row, timeMillis);
    newest.set(zone, Math.max(newestIn(zone), timeMillis) ^ Long.MIN_VALUE);
    fields.put(row, with.cells);
    digests.set(row, with.digest);
    flags.flag(row, FILLED | (with.onlyFiles ? ONLY_FILES : 0));
  }

  boolean isFilled(int row) {
    return flags.has(row, FILLED);
  }

  void flag(int row) {
    flags.flag(row, FLAGGED);
    flagSeries(series.get(row));
  }

  void flagSeries(int number) {
    seriesFlags.flag(number, FLAGGED);
  }

  void noteEarlier(int row) {
    flags.flag(row, INCOMPLETE);
  }

  void makeOpaque(int number) {
    listAsOpaque(number, INCOMPLETE);
  }

  /** Notes that a series may have repeats with no rows, which only a history lists. */
  void abridge(int number) {
    listAsOpaque(number, ABRIDGED);
  }

  private void listAsOpaque(int number, int why) {
    if (!seriesFlags.has(number, INCOMPLETE | ABRIDGED)) {
      opaque.set(opaqueCount++, number);
    }
    seriesFlags.flag(number, why);
  }

  /** All rows must be filled. */
  void save(ColumnFile.Saving out) {
    out.head()
        .i64(digestKey)
        .varint(added)
        .varint(opaqueCount)
        .varint(alikeCount)
        .optional(onlyKind, (kind, to) -> to.bytes(kind));
    numbers.save(out);
    fields.save(out);
    intColumns().forEach(column -> column.save(out));
    longColumns().forEach(column -> column.save(out));
  }

  /** Into a table that has nothing but the saved one's origins. */
  void load(ColumnFile.Loading in) {
    digestKey = in.head().i64();
    added = in.head().count(Integer.MAX_VALUE);
    opaqueCount = in.head().count(Integer.MAX_VALUE);
    alikeCount = in.head().count(Integer.MAX_VALUE);
    onlyKind = in.head().optional(from -> from.bytes(from.remaining()));
    numbers.load(in);
    fields.load(in);
    intColumns().forEach(column -> column.load(in));
    longColumns().forEach(column -> column.load(in));
  }

  private List<IntColumn> intColumns() {
    return List.of(
        series,
        originNumbers,
        flags,
        previousPlusOne,
        lastPlusOne,
        seriesFlags,
        firstOfFold,
        opaque,
        alike);
  }

  private List<LongColumn> longColumns() {
    return List.of(positions, times, digests, newest);
  }

  int added() {
    return added;
  }

  /** Lets readers see all rows, which must be filled. */
  void publish() {
    extent = new Extent(added, numbers.count(), opaqueCount, alikeCount);
  }

  public Extent extent() {
    return extent;
  }

  /**
   * The series whose rows say nothing: sums, sheets, and those with a record that could not be
   * read. For a history, also the abridged ones.
   */
  public BitSet opaque(Extent within, boolean history) {
    BitSet numbered = new BitSet();
    IntStream.range(0, within.opaque)
        .map(opaque::get)
        .filter(number -> history || seriesFlags.has(number, INCOMPLETE))
        .forEach(numbered::set);
    return numbered;
  }

  /** The series that may have a record whose fields are in no column. */
  public BitSet incomplete() {
    Extent within = extent;
    BitSet numbered = opaque(within, true);
    IntStream.range(0, within.rows)
        .filter(this::hasEarlier)
        .map(series::get)
        .forEach(numbered::set);
    return numbered;
  }

  public List<Origin> origins() {
    return List.copyOf(origins);
  }

  public int originNumber(int row) {
    return originNumbers.get(row);
  }

  public Origin origin(int row) {
    return origins.get(originNumber(row));
  }

  public long position(int row) {
    return positions.get(row);
  }

  public RecordAddress address(int row) {
    return new RecordAddress(origin(row).group.segment(), position(row));
  }

  Branch carrier(int row) {
    Origin origin = origin(row);
    return Objects.requireNonNull(logs.get(origin.unit)).carrier(origin.group.segment());
  }

  public boolean isSet(int row) {
    return flags.has(row, IS_SET);
  }

  public boolean hasOnlyFiles(int row) {
    return flags.has(row, ONLY_FILES);
  }

  public boolean isFlagged(int row) {
    return flags.has(row, FLAGGED);
  }

  /** Whether older {@code set} records before it in its segment and series have no rows. */
  public boolean hasEarlier(int row) {
    return flags.has(row, INCOMPLETE);
  }

  /** The same for {@code set} records that agree. */
  public long digest(int row) {
    return digests.get(row);
  }

  public int seriesOf(int row) {
    return series.get(row);
  }

  public byte[] name(int number) {
    return numbers.name(number);
  }

  public DoubtSearch doubtSearch(int number) {
    return seriesFlags.has(number, ALIKE) ? DoubtSearch.ALL_SPELLINGS : DoubtSearch.OWN_SERIES;
  }

  public boolean isSeriesFlagged(int number) {
    return seriesFlags.has(number, FLAGGED);
  }

  /** With {@link #previous}, it gives the rows of a series, in no order of their records. */
  public int last(int number, Extent within) {
    int row = lastPlusOne.get(number) - 1;
    VarHandle.acquireFence();
    while (row >= within.rows) {
      row = previous(row);
    }
    return row;
  }

  public int previous(int row) {
    return previousPlusOne.get(row) - 1;
  }

  public long newestIn(int zone) {
    return newest.get(zone) ^ Long.MIN_VALUE;
  }

  @Override
  public FieldColumns fields() {
    return fields;
  }

  @Override
  public long timeMillis(int row) {
    return times.get(row);
  }

  @Override
  public String key(int row) {
    return IndexKeys.parse(name(seriesOf(row))).key();
  }

  @Override
  public RowReport read(int row) {
    return RowReport.of(carrier(row).read(position(row), position(row) + 1, 1).getFirst());
  }
}
