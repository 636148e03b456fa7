package muster.hub.index;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import muster.hub.index.kv.OrderedStore.Pair;
import muster.proof.codec.Bytes;
import muster.proof.codec.Encoder;
import muster.proof.log.FieldRecord;
import muster.proof.merge.BatchName;
import muster.proof.merge.BatchStart;
import org.jspecify.annotations.Nullable;

/**
 * Notes, for {@link SumDoubts}, where each {@link BatchName} starts in a series on a strand, and
 * marks the series in which that may come to a doubt.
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

  void note(FieldRecord record, byte[] series, long position, boolean repeat) {
    BatchName batch = BatchName.of(record.op(), record.requestId());
    if (batch == null) {
      return;
    }
    byte[] unit = new Encoder().i64(strand.unit()).toByteArray();
    String name = strand.id() + " " + batch.role() + " " + batch.name();
    if (putIfAbsent(IndexKeys.batch(name, series), unit) != null) {
      return;
    }
    BatchStart start = Objects.requireNonNull(BatchStart.of(strand.unit(), position, record));
    byte[] key = IndexKeys.spot(IndexKeys.batchStarts(series), strand.id(), position);
    entries.pairs().add(new Pair(key, new NotedStart(strand.id(), start, repeat).encode()));
    boolean doubtful =
        switch (batch.role()) {
          case IMPORT -> {
            byte[] first = putIfAbsent(IndexKeys.batch(batch.content(), series), unit);
            yield first != null && !Arrays.equals(first, unit);
          }
          case UNDO -> start.isBareUndo();
          case CORRECTION, TAKE -> true;
        };
    if (doubtful) {
      byte[] spot = IndexKeys.spot(IndexKeys.doubts(series), strand.id(), position);
      entries.pairs().add(new Pair(IndexKeys.rival(spot, Strand.NONE), new byte[0]));
    }
  }

  /** Returns the value that the key had, if any. */
  private byte @Nullable [] putIfAbsent(byte[] key, byte[] value) {
    byte[] before = inRun.computeIfAbsent(Bytes.of(key), _ -> store.uses(key));
    if (before == null) {
      inRun.put(Bytes.of(key), value);
      entries.postings().add(new Pair(key, value));
    }
    return before;
  }
}
