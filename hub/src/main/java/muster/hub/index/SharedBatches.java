package muster.hub.index;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import muster.hub.index.kv.OrderedStore.Pair;
import muster.proof.codec.Bytes;
import muster.proof.codec.Encoder;
import muster.proof.log.FieldRecord;
import muster.proof.merge.BatchEnd;
import muster.proof.merge.BatchName;
import muster.proof.merge.BatchStart;
import muster.proof.merge.Carry;
import muster.proof.merge.SheetSample;
import muster.proof.merge.Subtraction;
import org.jspecify.annotations.Nullable;

/**
 * Notes, for {@link SumDoubts}, where each {@link BatchName} starts and goes on in a series on a
 * strand, and marks the series in which that may come to a doubt.
 */
final class SharedBatches {
  private final BufferedStore store;
  private final Strand strand;
  private final Entries entries;

  /** What {@link #putIfAbsent} has met in this run. */
  private final Map<Bytes, byte[]> inRun = new HashMap<>();

  SharedBatches(BufferedStore store, Strand strand, Entries entries) {
    this.store = store;
    this.strand = strand;
    this.entries = entries;
  }

  void note(
      FieldRecord record,
      byte[] series,
      long position,
      boolean repeat,
      @Nullable String oldTakeId) {
    BatchName batch =
        oldTakeId != null ? BatchName.OLD_TAKES : BatchName.of(record.op(), record.requestId());
    if (position == 0 && Carry.of(record) != null) {
      putIfAbsent(carryKey(), unitBytes());
    }
    if (batch == null) {
      return;
    }
    Subtraction taken = Subtraction.of(strand.unit(), record.op(), record.requestId(), oldTakeId);
    if (taken != null && !repeat) {
      noteIfRetaken(new NotedSubtraction(new Spot(strand.id(), position), taken), series);
    }
    byte[] unit = unitBytes();
    long row = batch.hasRows() ? BatchEnd.at(position, record.requestId()).row() : 0;
    if (putIfAbsent(keyOf(batch.role(), batch, series), unit) != null) {
      if (batch.hasRows() && !repeat) {
        byte[] later = IndexKeys.spot(IndexKeys.laterRows(series, batch), strand.id(), position);
        entries.pairs().add(new Pair(later, new Encoder(10).varint(row).toByteArray()));
      }
      return;
    }
    BatchStart start = BatchStart.of(strand.unit(), position, record, batch);
    byte[] key = IndexKeys.spot(IndexKeys.batchStarts(series), strand.id(), position);
    entries.pairs().add(new Pair(key, new NotedStart(strand.id(), start, repeat).encode()));
    boolean doubtful =
        switch (batch.role()) {
          case IMPORT -> hasOtherStrand(start, series) || mayBeCarriedReplacement(batch);
          case UNDO -> start.isBareUndo() || !followsItsRows(start, series);
          case CORRECTION, TAKE -> true;
        };
    if (doubtful) {
      byte[] spot = IndexKeys.spot(IndexKeys.doubts(series), strand.id(), position);
      entries.pairs().add(new Pair(IndexKeys.rival(spot, Strand.NONE), new byte[0]));
    }
  }

  private void noteIfRetaken(NotedSubtraction own, byte[] series) {
    byte[] first = putIfAbsent(IndexKeys.batch("ref " + own.taken().ref(), series), own.encode());
    if (first != null) {
      for (NotedSubtraction one : List.of(NotedSubtraction.decode(first), own)) {
        Spot spot = one.spot();
        byte[] key = IndexKeys.spot(IndexKeys.retakes(series), spot.strand(), spot.position());
        entries.pairs().add(new Pair(key, one.encode()));
      }
    }
  }

  /** The marks of a sample are noted for all series at once, so a sheet has only a few entries. */
  private boolean hasOtherStrand(BatchStart rows, byte[] series) {
    boolean found = isOthers(IndexKeys.batch(rows.batch().content(), series));
    SheetSample sample = rows.sample();
    for (int mark : sample == null ? Set.<Integer>of() : sample.marks()) {
      found |= isOthers(IndexKeys.batch("row " + mark, new byte[0]));
    }
    return found;
  }

  /** Notes the key for this strand, unless one has come first. */
  private boolean isOthers(byte[] key) {
    byte[] own = new Encoder().varint(strand.id()).toByteArray();
    byte[] first = putIfAbsent(key, own);
    return first != null && !Arrays.equals(first, own);
  }

  private boolean mayBeCarriedReplacement(BatchName batch) {
    return !batch.suffix().isEmpty() && valueOf(carryKey()) != null;
  }

  private byte[] carryKey() {
    return IndexKeys.batch("carry", unitBytes());
  }

  private byte[] unitBytes() {
    return new Encoder().i64(strand.unit()).toByteArray();
  }

  /** No cut-off keeps such an undo without its rows. */
  private boolean followsItsRows(BatchStart undo, byte[] series) {
    return valueOf(keyOf(BatchName.Role.IMPORT, undo.batch(), series)) != null
        && undo.supersedes().stream()
            .allMatch(row -> row.unit() == undo.unit() && row.position() < undo.position());
  }

  private byte[] keyOf(BatchName.Role role, BatchName batch, byte[] series) {
    return IndexKeys.batch(strand.id() + " " + role + " " + batch.name(), series);
  }

  private byte @Nullable [] valueOf(byte[] key) {
    return inRun.computeIfAbsent(Bytes.of(key), _ -> store.uses(key));
  }

  /** Returns the value that the key had, if any. */
  private byte @Nullable [] putIfAbsent(byte[] key, byte[] value) {
    byte[] before = valueOf(key);
    if (before == null) {
      inRun.put(Bytes.of(key), value);
      entries.postings().add(new Pair(key, value));
    }
    return before;
  }
}
