package muster.hub.index;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BinaryOperator;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import muster.proof.codec.Decoder;
import muster.proof.log.Entry;
import muster.proof.merge.BatchEnd;
import muster.proof.merge.BatchName;
import muster.proof.merge.BatchStart;
import muster.proof.merge.DoubleCounts;
import muster.proof.merge.Part;
import muster.proof.merge.Subtraction;
import muster.proof.merge.Succession;
import muster.proof.merge.SumPieces;

/** The counted starts of batches in one sum, and the doubts that follow from them. */
final class SumDoubts {
  private record UnitBatch(long unit, BatchName batch) {}

  private final QuerySource source;
  private final Seeker notes;
  private final byte[] series;
  private final StoreView view;
  private final Succession succession;
  private final Map<BatchStart, Spot> starts = new HashMap<>();
  private final Map<UnitBatch, NotedStart> evenExcluded = new HashMap<>();
  private final Map<UnitBatch, BatchEnd> lastStarts = new HashMap<>();
  private final Map<BatchStart, BatchEnd> ends = new HashMap<>();

  SumDoubts(
      QuerySource source, Succession succession, Seeker notes, byte[] series, StoreView view) {
    this.series = series;
    this.notes = notes;
    this.view = view;
    this.succession = succession;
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
      UnitBatch batch = new UnitBatch(noted.start().unit(), noted.start().batch());
      if (noted.start().position() < source.scope().end(noted.strand())) {
        evenExcluded.merge(batch, noted, BinaryOperator.minBy(idOrder));
      }
      if (source.stands(noted.spot())) {
        firsts.merge(batch, noted, BinaryOperator.minBy(idOrder));
        if (counts(noted)) {
          lastStarts.merge(
              batch, new BatchEnd(noted.start().position(), noted.start().row()), BatchEnd::max);
        }
      }
    }
    for (NotedStart first : firsts.values()) {
      if (counts(first)) {
        starts.put(first.start(), first.spot());
      }
    }
  }

  boolean hasTake() {
    return starts.keySet().stream().anyMatch(start -> start.batch().role() == BatchName.Role.TAKE);
  }

  boolean hasOldTake() {
    return starts.keySet().stream().anyMatch(start -> start.batch().equals(BatchName.OLD_TAKES));
  }

  /** Some may be superseded. */
  List<Spot> doubleCounts() {
    return DoubleCounts.among(
            starts.keySet(),
            evenExcluded.values().stream().map(NotedStart::start).toList(),
            start -> source.marks().superseded(source.idAt(spotOf(start))),
            start ->
                source.scope().isAlone(spotOf(start).strand())
                    || source.carryOn(spotOf(start).strand()) != null,
            start -> branchesOf(spotOf(start)),
            start -> ends.computeIfAbsent(start, this::readEnd),
            this::addRecords,
            succession)
        .stream()
        .map(this::spotOf)
        .toList();
  }

  /** Some may be superseded. */
  List<Spot> retakes() {
    Map<Spot, Subtraction> counted = new HashMap<>();
    byte[] prefix = IndexKeys.retakes(series);
    for (byte[] key = notes.seek(prefix);
        key != null && IndexKeys.startsWith(key, prefix);
        key = notes.step()) {
      NotedSubtraction noted = NotedSubtraction.decode(notes.value());
      Spot spot = noted.spot();
      if (source.stands(spot)
          && !source.marks().outranked(series, spot.strand(), spot.position())) {
        counted.put(spot, noted.taken());
      }
    }
    return Subtraction.doubledAmong(counted);
  }

  private List<Integer> branchesOf(Spot spot) {
    return branches(spot.strand(), path -> Span.include(path, spot.strand(), spot.position()));
  }

  private List<Integer> branchesWith(int strand, Entry entry) {
    return branches(
        strand,
        path ->
            entry.size() <= path.getFirst().end()
                && source
                    .carrier(entry.unit(), path.getFirst().strand())
                    .holds(entry.size(), entry.root()));
  }

  /** The indexes of such standing branches of a strand's unit. */
  private List<Integer> branches(int strand, Predicate<List<Span>> wanted) {
    List<List<Span>> branches = source.scope().ownerOf(strand).branches();
    return IntStream.range(0, branches.size())
        .filter(branch -> wanted.test(branches.get(branch)))
        .boxed()
        .toList();
  }

  private boolean counts(NotedStart noted) {
    return !noted.repeat()
        && !source.marks().outranked(series, noted.strand(), noted.start().position());
  }

  private BatchEnd readEnd(BatchStart start) {
    BatchEnd end =
        Objects.requireNonNull(lastStarts.get(new UnitBatch(start.unit(), start.batch())));
    byte[] prefix = IndexKeys.laterRows(series, start.batch());
    for (Span span : source.scope().ownerOf(spotOf(start).strand()).standing()) {
      for (byte[] key = notes.seek(IndexKeys.spot(prefix, span.strand(), span.end() - 1));
          key != null
              && IndexKeys.startsWith(key, prefix)
              && IndexKeys.strandAfter(prefix, key) == span.strand();
          key = notes.step()) {
        long position = IndexKeys.positionAfter(prefix, key);
        if (!source.marks().outranked(series, span.strand(), position)) {
          end = end.max(new BatchEnd(position, new Decoder(notes.value()).varint()));
          break;
        }
      }
    }
    return end;
  }

  private void addRecords(SumPieces pieces) {
    Scope scope = source.scope();
    source
        .store()
        .read(view, series)
        .visitAll(posting -> {
          Spot spot = new Spot(posting.strand(), posting.position());
          if (source.stands(spot) && !posting.repeat()) {
            Postings.Added added = Postings.Added.read(posting.body());
            long unit = scope.unitOf(posting.strand());
            Part record = new Part(unit, added.sum(), 1, posting.position(), added.timeMillis());
            if (!source.counts(series, posting)) {
              pieces.addOutranked(record, branchesOf(spot));
            } else if (scope.forked(posting.strand())) {
              pieces.add(record, entry -> branchesWith(spot.strand(), entry), branchesOf(spot));
            } else {
              pieces.add(record);
            }
          } else if (posting.position() >= scope.standingEnd(posting.strand())
              && posting.position() < scope.end(posting.strand())) {
            pieces.addExcluded();
          }
        });
  }

  private Spot spotOf(BatchStart start) {
    return Objects.requireNonNull(starts.get(start));
  }
}
