package muster.hub.index.answer;

import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import muster.hub.index.format.ImportBatch;
import muster.hub.index.format.IndexKeys;
import muster.hub.index.format.Slot;
import muster.hub.index.format.Trait;
import muster.hub.index.judge.QuerySource;
import muster.hub.index.judge.SheetReader;
import muster.hub.index.scope.Scope;
import muster.hub.index.table.KindTable;
import muster.hub.index.table.RowCandidates;
import muster.proof.log.Op;
import muster.proof.log.SheetRow;
import muster.proof.merge.Keys;
import muster.proof.merge.Series;
import muster.proof.merge.SheetChoice;
import org.jspecify.annotations.Nullable;

/**
 * What the merge makes of a {@link KindTable}'s rows at one frontier, wherever that is plain. For
 * all else it says that the index must be asked.
 */
final class RowStates implements RowCandidates {
  enum State {
    /** Beyond the frontier. */
    ABSENT,
    /** It does not count, and is behind no doubt. */
    UNCOUNTED,
    /** It counts, is not superseded, and is behind no doubt unless a wrong clock hides it. */
    COUNTED,
    UNSURE
  }

  private final KindTable table;
  private final KindTable.Extent extent;
  private final QuerySource source;
  private final String kind;
  private final List<KindTable.Origin> origins;
  private final Map<String, Optional<SheetChoice>> plainSheets = new HashMap<>();

  // By origin.
  private final long[] ends;
  private final long[] standingEnds;

  /** Below these, no row is denied, whatever its key. */
  private final long[] allowedEnds;

  private final State[] ifStanding;
  private final State[] ifExcluded;

  /**
   * Whether a unit's last record on a key is its only last report: it has no fork, and this is no
   * phone's.
   */
  private final boolean[] oneVoice;

  private final BitSet opaque;

  /** The series with a row that is unsure for its origin's sake. */
  private final BitSet unsure = new BitSet();

  /** By segment, the last row of the series in hand, plus one, and its highest time. */
  private final int[] lastPlusOne;

  private final long[] newest;

  RowStates(KindTable table, String kind, QuerySource source) {
    this.table = table;
    this.kind = kind;
    this.source = source;
    extent = table.extent();
    opaque = table.opaque(extent, false);
    origins = table.origins();
    ends = new long[origins.size()];
    standingEnds = new long[ends.length];
    allowedEnds = new long[ends.length];
    byte[] anyKey = IndexKeys.series(new Series(kind, "", Op.SET));
    ifStanding = new State[ends.length];
    ifExcluded = new State[ends.length];
    oneVoice = new boolean[ends.length];
    boolean anyUnsure = false;
    int segments = 0;
    for (int i = 0; i < ends.length; i++) {
      KindTable.Origin origin = origins.get(i);
      int segment = origin.group().segment();
      ends[i] = source.scope().end(segment);
      standingEnds[i] = source.scope().standingEnd(segment);
      allowedEnds[i] = source.scope().allowedEnd(anyKey, origin.group());
      ifStanding[i] = ends[i] == 0 ? State.ABSENT : ifStanding(origin);
      ifExcluded[i] = origin.batch() == null ? State.UNCOUNTED : State.UNSURE;
      oneVoice[i] =
          ends[i] > 0 && source.scope().isAlone(segment) && !origin.group().has(Trait.OF_DEVICE);
      anyUnsure |=
          ifStanding[i] == State.UNSURE
              || (Math.min(standingEnds[i], allowedEnds[i]) < ends[i]
                  && ifExcluded[i] == State.UNSURE);
      segments = Math.max(segments, segment + 1);
    }
    lastPlusOne = new int[segments];
    newest = new long[segments];
    IntStream.range(0, anyUnsure ? extent.rows() : 0)
        .filter(row -> of(row) == State.UNSURE)
        .map(table::seriesOf)
        .forEach(unsure::set);
  }

  int rows() {
    return extent.rows();
  }

  /** See {@link KindTable#opaque}. */
  BitSet opaque(boolean history) {
    return history ? table.opaque(extent, true) : opaque;
  }

  /** See {@link KindTable#withLookAlikes}. */
  IntStream withLookAlikes() {
    return table.withLookAlikes(extent);
  }

  IntStream rowsOf(int series) {
    return IntStream.iterate(
        table.last(series, extent), row -> row != KindTable.NO_ROW, table::previous);
  }

  boolean isOnlyRow(int row, int series) {
    return table.previous(row) == KindTable.NO_ROW
        && table.last(series, extent) == row
        && !table.hasEarlier(row);
  }

  State of(int row) {
    int origin = table.originNumber(row);
    long position = table.position(row);
    if (position >= ends[origin]) {
      return State.ABSENT;
    }
    if (position >= allowedEnds[origin]
        && position
            >= source
                .scope()
                .allowedEnd(table.name(table.seriesOf(row)), origins.get(origin).group())) {
      return ifExcluded[origin];
    }
    return table.isFlagged(row)
        ? State.UNSURE
        : position < standingEnds[origin] ? ifStanding[origin] : ifExcluded[origin];
  }

  /** False if only a wrong clock can put the series' key in doubt. */
  boolean mayBeInDoubt(int series) {
    return table.isSeriesFlagged(series) || unsure.get(series);
  }

  /** Whether the row surely overtakes the older {@code set} records before it in its segment. */
  boolean overtakesEarlier(int row) {
    return of(row) == State.COUNTED && oneVoice[table.originNumber(row)];
  }

  @Override
  public int @Nullable [] candidatesAfter(int past, int series) {
    int[] segments = new int[4];
    int count = 0;
    boolean sure = !opaque.get(series);
    for (int row = table.last(series, extent); sure && row > past; row = table.previous(row)) {
      if (!overtakesEarlier(row)) {
        sure = (of(row) == State.ABSENT || of(row) == State.UNCOUNTED) && !table.hasEarlier(row);
        continue;
      }
      int segment = origins.get(table.originNumber(row)).group().segment();
      int last = lastPlusOne[segment] - 1;
      if (last == KindTable.NO_ROW) {
        segments = count < segments.length ? segments : Arrays.copyOf(segments, 4 * count);
        segments[count++] = segment;
        newest[segment] = Long.MIN_VALUE;
      }
      if (last == KindTable.NO_ROW || table.position(last) < table.position(row)) {
        lastPlusOne[segment] = row + 1;
      }
      newest[segment] = Math.max(newest[segment], table.timeMillis(row));
    }
    int[] lasts = new int[count];
    for (int i = 0; i < count; i++) {
      lasts[i] = lastPlusOne[segments[i]] - 1;
      lastPlusOne[segments[i]] = 0;
      sure &= table.timeMillis(lasts[i]) == newest[segments[i]];
    }
    return sure ? lasts : null;
  }

  @Override
  public int last(int series) {
    return table.last(series, extent);
  }

  @Override
  public long[] plainEnds() {
    return IntStream.range(0, ends.length)
        .mapToLong(i ->
            oneVoice[i] && ifStanding[i] == State.COUNTED
                ? Math.min(ends[i], Math.min(standingEnds[i], allowedEnds[i]))
                : 0)
        .toArray();
  }

  @Override
  public int higher(int one, int other) {
    int order =
        one == KindTable.NO_ROW ? -1 : Long.compare(table.timeMillis(one), table.timeMillis(other));
    return (order == 0 ? slotOf(one).compareTo(slotOf(other)) : order) > 0 ? one : other;
  }

  Slot slotOf(int row) {
    return new Slot(origins.get(table.originNumber(row)).unit(), table.position(row));
  }

  private State ifStanding(KindTable.Origin origin) {
    Scope scope = source.scope();
    if (origin.batch() == null
        ? scope.lacksCutOff(origin.group().segment())
        : !scope.lackingCutOff().isEmpty()) {
      return State.UNSURE;
    }
    Optional<Boolean> listed =
        switch (origin.batch()) {
          case null -> Optional.of(true);
          case ImportBatch.Part(SheetRow row) ->
              plainSheets
                  .computeIfAbsent(row.sheet(), _ -> unlessInDoubt(SheetReader.seriesOf(kind, row)))
                  .map(sheet -> sheet.counts(row));
          case ImportBatch.Old _ ->
              Optional.of(
                  !source.verdicts().isLeftOut(IndexKeys.prefix(Keys.all(kind)), origin.group()));
        };
    return listed
        .map(
            counts -> counts && !origin.group().has(Trait.REPEAT) ? State.COUNTED : State.UNCOUNTED)
        .orElse(State.UNSURE);
  }

  private Optional<SheetChoice> unlessInDoubt(Series sheet) {
    return Optional.of(sheet).filter(source.sheets()::isPlain).map(source.sheets()::choice);
  }
}
