package muster.hub.index;

import java.util.List;
import muster.hub.index.kv.OrderedStore.Pair;
import muster.proof.codec.Encoder;
import muster.proof.log.FieldRecord;
import muster.proof.log.RecordId;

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
      batches.note(record, series, position, repeat, oldTakeId != null);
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
      position++;
    }
    return entries;
  }
}
