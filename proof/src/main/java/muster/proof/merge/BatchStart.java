package muster.proof.merge;

import java.util.List;
import muster.proof.crypto.Hash;
import muster.proof.log.RecordId;

/**
 * What {@link DoubleCounts} must know of a unit's first record of a batch in a sum.
 *
 * @param blobHash {@link Hash#ZERO} if it has no blob
 */
public record BatchStart(
    long unit,
    long position,
    BatchName batch,
    String amount,
    Hash blobHash,
    List<RecordId> supersedes) {
  public static BatchStart of(BatchName batch, Report report) {
    RecordId id = report.id();
    Content content = report.content();
    return new BatchStart(
        id.unit(),
        id.position(),
        batch,
        content.valueText(),
        content.blobHash(),
        report.supersedes());
  }

  /** Whether this is an undo of Muster 0.1, which names neither its rows nor their successor. */
  public boolean isBareUndo() {
    return batch.role() == BatchName.Role.UNDO && blobHash.equals(Hash.ZERO);
  }
}
