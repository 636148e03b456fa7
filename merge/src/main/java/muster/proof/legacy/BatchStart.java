package muster.proof.legacy;

import java.util.List;
import muster.proof.crypto.Hash;
import muster.proof.log.FieldRecord;
import muster.proof.log.RecordId;
import muster.proof.merge.BatchName;
import muster.proof.merge.Content;
import muster.proof.merge.SheetSample;
import org.jspecify.annotations.Nullable;

/**
 * What {@link DoubleCounts} must know of a unit's first record of a batch in a sum.
 *
 * @param blobHash {@link Hash#ZERO} if it has no blob
 * @param seen null unless it is a correction that says what it was worked out from
 * @param sample null unless it is an import that has one
 * @param row see {@link BatchEnd}; 0 unless the batch has rows
 */
public record BatchStart(
    long unit,
    long position,
    BatchName batch,
    String amount,
    Hash blobHash,
    List<RecordId> supersedes,
    @Nullable SeenSum seen,
    @Nullable SheetSample sample,
    long row) {
  /** What the record would start, if it is in a batch. */
  public static @Nullable BatchStart of(long unit, long position, FieldRecord record) {
    BatchName batch = BatchName.of(record.op(), record.requestId());
    return batch == null ? null : of(unit, position, record, batch);
  }

  public static BatchStart of(long unit, long position, FieldRecord record, BatchName batch) {
    return new BatchStart(
        unit,
        position,
        batch,
        record.valueText(),
        Content.of(record, false).blobHash(),
        record.supersedes(),
        batch.role() == BatchName.Role.CORRECTION ? SeenSum.decode(record.blob()) : null,
        SheetSample.of(record),
        batch.hasRows() ? BatchEnd.at(position, record.requestId()).row() : 0);
  }

  /** Whether this is an undo of Muster 0.1, which names neither its rows nor their successor. */
  public boolean isBareUndo() {
    return batch.role() == BatchName.Role.UNDO
        && blobHash.equals(Hash.ZERO)
        && supersedes.isEmpty();
  }
}
