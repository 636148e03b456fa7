package muster.hub.index.write;

import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import muster.hub.index.format.ImportBatch;
import muster.hub.index.format.IndexKeys;
import muster.hub.index.format.IndexedLog;
import muster.hub.index.format.Posting;
import muster.hub.index.format.Postings;
import muster.hub.index.format.Trait;
import muster.proof.codec.Encoder;
import muster.proof.crypto.Hash;
import muster.proof.log.FieldRecord;
import muster.proof.merge.Content;
import muster.proof.merge.OldTakes;
import muster.proof.roster.WriteGrant;
import muster.protocol.replica.Branch;
import muster.protocol.replica.DamagedException;
import org.jspecify.annotations.Nullable;

/**
 * The first records of a gap, with all that can be worked out of them without the index. That is
 * most of the work of indexing, and any thread may do it.
 *
 * @param count as many as the items, unless they are {@link OmittedRecords}
 * @param root the branch's root after the last of them
 */
record ReadRun(
    IndexedLog.Gap gap, List<Item> items, long count, Hash root, long bytes, long quotaBytes) {
  private static final int MAX_BYTES = 1 << 20;
  private static final int MAX_INLINE_VALUE_BYTES = 256;

  /**
   * A record, the key of its series, the body of its posting unless it is a repeat, its {@link
   * Trait}s and batch, and what {@link OldTakes#next} gave for it.
   */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  record Item(
      FieldRecord record,
      byte[] series,
      byte[] body,
      int traits,
      @Nullable ImportBatch batch,
      @Nullable String oldTakeId) {}

  /**
   * Reads one record at least, or throws {@link DamagedException}. The records may lie in {@code
   * scratch}, so nothing may keep them once the run is indexed.
   */
  static ReadRun of(
      IndexedLog.Gap gap, int maxRecords, OmittedRecords omitted, ByteBuffer scratch, Encoder out) {
    Branch branch = gap.branch();
    long position = gap.segment().end();
    OmittedRecords.Stretch next = omitted.from(branch.unit(), position);
    if (next != null && next.start() == position) {
      return new ReadRun(
          gap, List.of(), next.end() - position, branch.rootAt(next.end()), 0, next.quotaBytes());
    }
    long end = Math.min(position + maxRecords, next == null ? Long.MAX_VALUE : next.start());
    List<FieldRecord> records = branch.read(position, end, MAX_BYTES, scratch);
    List<Item> items = new ArrayList<>(records.size());
    OldTakes oldTakes =
        OldTakes.from(
            records.getFirst(),
            position,
            earlier -> branch.read(earlier, earlier + 1, 1).getFirst());
    long bytes = 0;
    long quotaBytes = 0;
    for (FieldRecord record : records) {
      String oldTakeId = oldTakes.next(record);
      items.add(
          new Item(
              record,
              IndexKeys.series(record, out),
              body(record, branch, position++, out),
              Trait.of(branch.unit(), record, oldTakeId != null),
              ImportBatch.of(branch.unit(), record),
              oldTakeId));
      bytes += record.encodedSize();
      quotaBytes += WriteGrant.bytesOf(record);
    }
    Hash root = position == branch.size() ? branch.root() : branch.rootAt(position);
    return new ReadRun(gap, items, items.size(), root, bytes, quotaBytes);
  }

  private static byte[] body(FieldRecord record, Branch branch, long position, Encoder out) {
    return switch (record.op()) {
      case LOG, SHEET -> Postings.NO_BODY;
      case COUNT -> new Postings.Added(record.timeMillis(), BigInteger.ZERO, 1).write(out).take();
      case ADD ->
          new Postings.Added(record.timeMillis(), new BigInteger(record.valueText()), 1)
              .write(out)
              .take();
      case SET -> {
        Content content = Content.of(record, false);
        yield new Postings.Assigned(
                Posting.timeOf(record),
                branch.rootAt(position + 1),
                content.value().length() <= MAX_INLINE_VALUE_BYTES
                        && content.attachments().isEmpty()
                        && content.protection() == null
                    ? content
                    : null)
            .write(out)
            .take();
      }
    };
  }
}
