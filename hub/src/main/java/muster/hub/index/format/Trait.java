package muster.hub.index.format;

import muster.proof.log.Count;
import muster.proof.log.Details;
import muster.proof.log.Device;
import muster.proof.log.FieldRecord;
import muster.proof.log.Op;
import muster.proof.log.RecordRole;
import muster.proof.merge.BatchName;
import muster.proof.merge.Query;
import muster.proof.merge.Restatement;
import muster.proof.merge.SerialNumbers;
import muster.proof.roster.WriteGrant;

/** What is true of a record at every frontier. A posting has its traits as bits. */
public enum Trait {
  /** Its request id came earlier on its own branch, so it counts at no frontier. */
  REPEAT,
  /** A repeat that differs from the first use of its id. */
  REUSES_ID,
  NAMED,
  HAS_ID,
  /** It adds 0. */
  ZERO,
  /** A take of any release. */
  TAKE,
  COUNT,
  CANCEL,
  /** A take that release 0.2 wrote, with no request id. */
  OLD_TAKE,
  COPY,
  /** A {@link Restatement}. */
  RESTATES,
  /** What {@code resolve} added to a sum in version 1. */
  OLD_CORRECTION,
  /** It has both. */
  NAME_AND_BLOB,
  /** A count that some frontier would put among the {@code AwaitingCounts}. */
  INCLUDES,
  /** A phone's report. */
  OF_DEVICE,
  /** One that the phone has edited. */
  EDIT,
  /** See {@link WriteGrant#overrules}. */
  OVERRULES,
  /** A row whose name {@link SerialNumbers#isMade}. */
  MADE_NAME;

  @SuppressWarnings("EnumOrdinal") // A new order takes a new version of the index.
  public int bit() {
    return 1 << ordinal();
  }

  public boolean in(int traits) {
    return (traits & bit()) != 0;
  }

  /** All but those of a repeat. */
  public static int of(long unit, FieldRecord record, boolean oldTake) {
    Details details = record.details();
    int traits = details.name().isEmpty() ? 0 : NAMED.bit();
    traits |= record.requestId().isEmpty() ? 0 : HAS_ID.bit();
    traits |= details.name().isEmpty() || record.blobLength() == 0 ? 0 : NAME_AND_BLOB.bit();
    traits |= details.origin() == null ? 0 : COPY.bit();
    traits |= Restatement.originalOf(record) == null ? 0 : RESTATES.bit();
    traits |= WriteGrant.overrules(unit, record) ? OVERRULES.bit() : 0;
    traits |= details.row() != null && SerialNumbers.isMade(details.name()) ? MADE_NAME.bit() : 0;
    Device device = details.device();
    if (device != null) {
      traits |= OF_DEVICE.bit() | (device.editedMillis() == null ? 0 : EDIT.bit());
    }
    Count count = details.count();
    if (count != null) {
      traits |= COUNT.bit() | (Query.Counts.mayAwait(count, _ -> true) ? INCLUDES.bit() : 0);
    }
    if (record.op() != Op.ADD) {
      return traits;
    }
    BatchName batch = record.hasSpelledId() ? BatchName.of(Op.ADD, record.requestId()) : null;
    BatchName.Role spelled = batch == null ? null : batch.role();
    boolean take = oldTake || details.role() == RecordRole.TAKE || spelled == BatchName.Role.TAKE;
    return traits
        | (record.valueText().equals("0") ? ZERO.bit() : 0)
        | (oldTake ? OLD_TAKE.bit() : 0)
        | (take ? TAKE.bit() : 0)
        | (details.role() == RecordRole.CANCEL ? CANCEL.bit() : 0)
        | (spelled == BatchName.Role.CORRECTION ? OLD_CORRECTION.bit() : 0);
  }
}
