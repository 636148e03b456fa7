package muster.hub.index;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import muster.proof.log.Entry;
import muster.proof.log.FieldRecord;
import muster.proof.log.RecordId;
import muster.proof.merge.Carry;
import muster.proof.merge.Report;
import muster.proof.merge.Report.Status;
import muster.proof.merge.Series;
import muster.protocol.replica.Branch;
import org.jspecify.annotations.Nullable;

/** All that one query reads from: the index at its frontier, and the replica's records. */
record QuerySource(BufferedStore store, Scope scope, Verdicts marks, Map<Long, IndexedLog> logs) {
  /** See {@link Verdicts#withoutSuspects}. */
  QuerySource withoutSuspects() {
    return new QuerySource(store, scope, marks.withoutSuspects(), logs);
  }

  Branch carrier(long unit, int strand) {
    return Objects.requireNonNull(logs.get(unit)).carrier(strand);
  }

  FieldRecord read(long unit, int strand, long position) {
    return carrier(unit, strand).read(position, position + 1, 1).getFirst();
  }

  /** The longest carry that starts a standing branch of a unit, or null. */
  @Nullable Carry carryTo(long unit) {
    UnitScope held = scope.unit(unit);
    return held == null
        ? null
        : Carry.longest(held.branches().stream().map(path -> carryOn(path.getLast().strand())));
  }

  /** The carry with which the branch of a strand starts, or null. */
  @Nullable Carry carryOn(int strand) {
    return Carry.of(read(scope.unitOf(strand), strand, 0));
  }

  /** The id of a record of a strand that has records in the frontier. */
  RecordId idAt(int strand, long position) {
    long unit = scope.unitOf(strand);
    return new RecordId(unit, position, carrier(unit, strand).rootAt(position + 1));
  }

  RecordId idAt(Spot spot) {
    return idAt(spot.strand(), spot.position());
  }

  /** Whether the record is in the frontier, and no revocation excludes it. */
  boolean stands(Spot spot) {
    return spot.position() < scope.standingEnd(spot.strand());
  }

  /** Whether the record of this posting of that series counts at the frontier. */
  boolean counts(byte[] series, Postings posting) {
    return posting.position() < scope.standingEnd(posting.strand())
        && !posting.repeat()
        && !marks.outranked(series, posting.strand(), posting.position());
  }

  boolean anyHasRivals(List<ChangeScan.UnitsId> ids) {
    return ids.stream().anyMatch(id -> RequestIds.hasRivals(store, id.unit(), id.requestId()));
  }

  /** A record of the frontier, with what the merge makes of it there. */
  Report report(HeldRecord held, boolean blobs) {
    RecordId id = held.id();
    IndexedLog log = Objects.requireNonNull(logs.get(id.unit()));
    Strand strand =
        log.strands().size() == 1
            ? log.strands().getFirst()
            : log.strandWith(new Entry(id.unit(), id.position() + 1, id.root()));
    return report(id, Objects.requireNonNull(strand).id(), held.record(), blobs);
  }

  Report report(Spot spot, boolean blobs) {
    RecordId id = idAt(spot);
    return report(id, spot.strand(), read(id.unit(), spot.strand(), spot.position()), blobs);
  }

  Report report(RecordId id, int strand, FieldRecord record, boolean blobs) {
    return Report.of(id, record, blobs, status(id, strand, record), marks.superseded(id));
  }

  private Status status(RecordId id, int strand, FieldRecord record) {
    long position = id.position();
    if (position >= scope.standingEnd(strand)) {
      return Status.EXCLUDED;
    }
    boolean counts =
        record.requestId().isEmpty()
            || (RequestIds.isFirst(store, id.unit(), record.requestId(), strand, position)
                && !marks.outranked(IndexKeys.series(Series.of(record)), strand, position));
    return counts ? Status.COUNTED : Status.REPEAT;
  }
}
