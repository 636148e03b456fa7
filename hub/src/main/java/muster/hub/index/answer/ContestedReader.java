package muster.hub.index.answer;

import java.util.Comparator;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import muster.hub.index.format.IndexKeys;
import muster.hub.index.format.RecordAddress;
import muster.hub.index.judge.OpenSeries;
import muster.hub.index.judge.QuerySource;
import muster.hub.index.store.StoreView;
import muster.hub.index.table.KindTable;
import muster.hub.index.table.KnownSides;
import muster.hub.index.table.LiveTable;
import muster.hub.index.value.SetReader;
import muster.proof.log.FieldRecord;
import muster.proof.merge.Answer;
import muster.proof.merge.Candidate;
import muster.proof.merge.Content;
import muster.proof.merge.PageBuilder;
import muster.proof.merge.Query;
import muster.proof.merge.Result;
import muster.proof.merge.Series;
import org.jspecify.annotations.Nullable;

/**
 * Answers a {@link Query.Contested}. Once it meets keys that many units have set, it takes the two
 * sides of each from the kind's table, and reads no other candidate.
 */
final class ContestedReader {

  private interface Sides {
    /** Null if no record of the series counts. */
    Result.@Nullable Latest of(Series series, StoreView view);
  }

  private final Query.Contested query;
  private final QuerySource source;
  private long extraCandidates;

  ContestedReader(Query.Contested query, QuerySource source) {
    this.query = query;
    this.source = source;
  }

  Answer answer() {
    String kind = query.keys().kind();
    // Even a table that is at hand may have far to go, and be of no use.
    int allowed =
        source.tables().hasAtHand(kind) ? 0 : source.store().tuning().postingsPerListing();
    Answer answer = read(allowed, this::fromIndex);
    return answer != null
        ? answer
        : source.withTable(kind, this::fromTable).orElseGet(() -> readAll(this::fromIndex));
  }

  private Answer readAll(Sides sides) {
    return Objects.requireNonNull(read(Long.MAX_VALUE, sides));
  }

  /** Null if the index has had to give more candidates than are allowed. */
  private @Nullable Answer read(long allowed, Sides sides) {
    PageBuilder page = new PageBuilder(query);
    new Lookup(query, source)
        .open(
            query.keys(),
            (series, view) -> {
              source.pace();
              Result.Latest row = sides.of(series, view);
              if (row != null) {
                page.add(row);
              }
              return !page.closed() && extraCandidates <= allowed;
            });
    return extraCandidates <= allowed ? page.build() : null;
  }

  private Result.@Nullable Latest fromIndex(Series series, StoreView view) {
    SetReader set = new SetReader(new OpenSeries(source, view, series));
    // The table does not know the sides of a key that phones have set.
    if (set.series().fold().segmentsWithDevices().isEmpty()) {
      extraCandidates += Math.max(0, set.tips().size() - KnownSides.FEW_CANDIDATES);
    }
    return set.tips().isEmpty() ? null : set.row(set.candidates(), query);
  }

  private Answer fromTable(LiveTable live) {
    KindTable table = live.caughtUp(source::pace);
    RowStates states = new RowStates(table, query.keys().kind(), source);
    KnownSides.Finder finder = live.sidesAt(states, source.scope().records());
    return readAll((series, view) -> {
      int number = live.numberOf(IndexKeys.series(series));
      KnownSides.Sides found = live.alone(() -> finder.of(number));
      if (found == null) {
        return fromIndex(series, view);
      }
      Supplier<Result> make =
          () ->
              found.few()
                  ? Objects.requireNonNull(fromIndex(series, view))
                  : new Result.Latest(
                      series,
                      IntStream.of(found.winner(), found.rival())
                          .filter(row -> row != KindTable.NO_ROW)
                          .mapToObj(row -> candidateAt(table.address(row)))
                          .sorted(Comparator.comparing(Candidate::id))
                          .toList());
      return (Result.Latest) (query.page().blobs() ? make.get() : live.sides(number, found, make));
    });
  }

  private Candidate candidateAt(RecordAddress address) {
    FieldRecord record = source.read(address);
    return new Candidate(
        source.idAt(address), record.timeMillis(), Content.of(record, query.page().blobs()));
  }
}
