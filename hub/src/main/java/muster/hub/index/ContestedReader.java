package muster.hub.index;

import muster.proof.merge.Series;
import java.util.Comparator;
import muster.proof.merge.Content;
import muster.proof.merge.Result;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import muster.proof.merge.Query;
import muster.proof.merge.PageBuilder;
import java.util.Arrays;
import java.util.stream.IntStream;
import muster.proof.merge.Candidate;
import muster.proof.merge.Answer;
import muster.proof.log.FieldRecord;
import org.jspecify.annotations.Nullable;
import java.util.Optional;
/**
 * Answers a {@link Query.Contested}. Once it meets keys that many units have set, it takes the two
 * sides of each from the kind's table, and reads no other candidate.
 */
final class ContestedReader {
  /** A key with fewer candidates is as quickly read from the index. */
  private static final int FEW_CANDIDATES = 2;

  private final Query.Contested query;
  private final QuerySource source;

  ContestedReader(Query.Contested query, QuerySource source) {
    this.query = query;
    this.source = source;
  }

  Answer answer() {
    String kind = query.keys().kind();
    long allowed = source.tables().has(kind) ? 0 : source.store().tuning().postingsPerListing();
    return read(allowed, _ -> null)
        .or(() -> source.withTable(kind, this::read))
        .or(() -> read(Long.MAX_VALUE, _ -> null))
        .orElseThrow();
  }

  private Answer read(LiveTable live) {
    KindTable table = live.caughtUp(source::pace);
    RowStates states = new RowStates(table, query.keys().kind(), source);
    return read(
            Long.MAX_VALUE,
            series -> {
              int[] rows = states.candidates(live.numberOf(IndexKeys.series(series)));
              if (rows == null || rows.length <= FEW_CANDIDATES) {
                return null;
              }
              int winner = Arrays.stream(rows).reduce(KindTable.NO_ROW, states::higher);
              long said = table.digest(winner);
              int rival = Arrays.stream(rows).filter(row -> table.digest(row) != said).reduce(KindTable.NO_ROW, states::higher);
              return new Result.Latest(
                  series,
                  IntStream.of(winner, rival)
                      .filter(row -> row != KindTable.NO_ROW)
                      .mapToObj(row -> candidateAt(table.spot(row)))
                      .sorted(Comparator.comparing(Candidate::id))
                      .toList());
            })
        .orElseThrow();
  }

  /** Empty if the index would have to give more candidates than are allowed. */
  private Optional<Answer> read(long allowed, Function<Series, Result.@Nullable Latest> known) {
    PageBuilder page = new PageBuilder(query);
    AtomicLong left = new AtomicLong(allowed);
    new Lookup(query, source)
        .open(
            query.keys(),
            (series, view) -> {
              source.pace();
              Result.Latest sides = known.apply(series);
              if (sides == null) {
                SetReader set = new SetReader(new OpenSeries(source, view, series));
                left.addAndGet(-Math.max(0, set.tips().size() - FEW_CANDIDATES));
                sides = set.tips().isEmpty() ? null : set.row(set.candidates(), query);
              }
              if (sides != null) {
                page.add(sides);
              }
              return !page.closed() && left.get() >= 0;
            });
    return left.get() < 0 ? Optional.empty() : Optional.of(page.build());
  }

  private Candidate candidateAt(Spot spot) {
    FieldRecord record = source.read(spot);
    return new Candidate(source.idAt(spot), record.timeMillis(), Content.of(record, query.page().blobs()));
  }
}
