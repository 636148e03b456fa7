package muster.hub.index;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BinaryOperator;
import muster.proof.merge.BatchName;
import muster.proof.merge.BatchStart;
import muster.proof.merge.DoubleCounts;

/** The counted starts of batches in one sum, and the doubts that follow from them. */
final class SumDoubts {
  private record UnitBatch(long unit, BatchName batch) {}

  private final QuerySource source;
  private final byte[] series;
  private final StoreView view;
  private final Map<Long, List<Long>> forkedPositions = new HashMap<>();
  private final Map<BatchStart, Spot> starts = new HashMap<>();

  SumDoubts(QuerySource source, Seeker notes, byte[] series, StoreView view) {
    this.series = series;
    this.view = view;
    this.source = source;
    Comparator<NotedStart> idOrder =
        Comparator.comparingLong((NotedStart noted) -> noted.start().position())
            .thenComparing(noted -> source.idAt(noted.spot()));
    Map<UnitBatch, NotedStart> firsts = new HashMap<>();
    byte[] prefix = IndexKeys.batchStarts(series);
    for (byte[] key = notes.moveTo(prefix);
        key != null && IndexKeys.startsWith(key, prefix);
        key = notes.step()) {
      NotedStart noted = NotedStart.decode(notes.value());
      if (source.stands(noted.spot())) {
        UnitBatch batch = new UnitBatch(noted.start().unit(), noted.start().batch());
        firsts.merge(batch, noted, BinaryOperator.minBy(idOrder));
      }
    }
    for (NotedStart first : firsts.values()) {
      if (!first.repeat()
          && !source.marks().outranked(series, first.strand(), first.start().position())) {
        starts.put(first.start(), first.spot());
      }
    }
  }

  boolean hasTake() {
    return starts.keySet().stream().anyMatch(start -> start.batch().role() == BatchName.Role.TAKE);
  }

  /** Some may be superseded. */
  List<Spot> doubleCounts() {
    return DoubleCounts.among(
            starts.keySet(),
            start -> source.marks().superseded(source.idAt(spotOf(start))),
            unit -> forkedPositions.computeIfAbsent(unit, this::positionsIfForkedOrRevoked),
            source.scope()::isRevoked)
        .stream()
        .map(this::spotOf)
        .toList();
  }

  private List<Long> positionsIfForkedOrRevoked(long unit) {
    List<Long> positions = new ArrayList<>();
    UnitScope scope = source.scope().unit(unit);
    if (scope != null && (scope.branches().size() > 1 || source.scope().isRevoked(unit))) {
      source
          .store()
          .read(view, series)
          .visitAll(posting -> {
            if (source.counts(series, posting) && source.scope().unitOf(posting.strand()) == unit) {
              positions.add(posting.position());
            }
          });
    }
    return positions;
  }

  private Spot spotOf(BatchStart start) {
    return Objects.requireNonNull(starts.get(start));
  }
}
