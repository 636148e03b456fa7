package muster.hub.index;

import java.util.List;
import muster.hub.index.kv.OrderedStore.Pair;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.log.FieldRecord;
import muster.proof.log.RecordId;
import muster.proof.merge.Restatement;

/**
 * Turns the next records of one strand into entries. Only request ids and takes make it read the
 * index.
 */
final class RunIndexer {
  private final IndexedLog.Gap gap;
  private final RequestIds requestIds;
  private final SharedBatches batches;
  private final Entries entries = new Entries();

  RunIndexer(BufferedStore store, IndexedLog log, IndexedLog.Gap gap) {
    this.gap = gap;
    this.requestIds = new RequestIds(store, log, gap, entries);
    this.batches = new SharedBatches(store, gap.strand(), entries);
  }

  Entries index(List<ReadRun.Item> items) {
    int strand = gap.strand().id();
    long position = gap.strand().end();
    for (ReadRun.Item item : items) {
      FieldRecord record = item.record();
      byte[] series = item.series();
      boolean repeat = !requestIds.firstOnBranch(record, position);
      String oldTakeId = item.oldTakeId();
      batches.note(record, series, position, repeat, oldTakeId);
      if (oldTakeId != null) {
        byte[] prefix = IndexKeys.oldTakes(gap.strand().unit(), oldTakeId);
        entries.pairs().add(new Pair(IndexKeys.spot(prefix, strand, position), new byte[0]));
      }
      byte[] body = repeat ? Postings.NO_BODY : item.body();
      Encoder posting =
          Postings.write(new Encoder(24 + body.length), strand, position, repeat, body);
      entries.postings().add(new Pair(series, posting.toByteArray()));
      if (!repeat) {
        for (RecordId target : record.supersedes()) {
          byte[] key = IndexKeys.spot(IndexKeys.superseded(target), strand, position);
          entries.pairs().add(new Pair(key, series));
        }
      }
      noteOriginal(item, position);
      position++;
    }
    return entries;
  }

  /** It lies among the record's superseders, so that a lookup needs no second seek. */
  private void noteOriginal(ReadRun.Item item, long position) {
    RecordId original = Restatement.originalOf(item.record());
    if (original != null) {
      RecordId id =
          new RecordId(
              gap.strand().unit(),
              position,
              Postings.Assigned.read(new Decoder(item.body())).root());
      byte[] key = IndexKeys.spot(IndexKeys.superseded(id), gap.strand().id(), position);
      entries.pairs().add(new Pair(key, IndexKeys.superseded(original)));
    }
  }
}
