package muster.hub.index;

import java.math.BigInteger;
import java.util.List;
import muster.hub.index.kv.OrderedStore.Pair;
import muster.proof.codec.Encoder;
import muster.proof.log.FieldRecord;
import muster.proof.log.RecordId;
import muster.proof.merge.Content;
import muster.proof.merge.Series;

/** Turns the next records of one strand into entries. Only request ids make it read the index. */
final class RunIndexer {
  private static final int MAX_INLINE_VALUE_BYTES = 256;
  private static final byte[] NO_BODY = {};

  private final IndexedLog.Gap gap;
  private final RequestIds requestIds;
  private final SharedBatches batches;
  private final Entries entries = new Entries();

  RunIndexer(BufferedStore store, IndexedLog log, IndexedLog.Gap gap) {
    this.gap = gap;
    this.requestIds = new RequestIds(store, log, gap, entries);
    this.batches = new SharedBatches(store, gap.strand(), entries);
  }

  Entries index(List<FieldRecord> records) {
    int strand = gap.strand().id();
    long position = gap.strand().end();
    for (FieldRecord record : records) {
      byte[] series = Layout.series(Series.of(record));
      batches.note(record, series, position);
      boolean repeat = !requestIds.firstOnBranch(record, position);
      byte[] body = repeat ? NO_BODY : body(record, position);
      Encoder posting =
          Postings.write(new Encoder(24 + body.length), strand, position, repeat, body);
      entries.postings().add(new Pair(series, posting.toByteArray()));
      if (!repeat) {
        for (RecordId target : record.supersedes()) {
          byte[] key = Layout.spot(Layout.superseded(target), strand, position);
          entries.pairs().add(new Pair(key, series));
        }
      }
      position++;
    }
    return entries;
  }

  private byte[] body(FieldRecord record, long position) {
    return switch (record.op()) {
      case LOG -> NO_BODY;
      case ADD ->
          new Postings.Added(record.timeMillis(), new BigInteger(record.valueText()), 1).encode();
      case SET -> {
        Content content = Content.of(record, false);
        yield new Postings.Assigned(
                record.timeMillis(),
                gap.branch().rootAt(position + 1),
                content.value().length() <= MAX_INLINE_VALUE_BYTES ? content : null)
            .encode();
      }
    };
  }
}
