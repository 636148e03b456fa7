package muster.proof.roster;

import muster.proof.log.Details;
import muster.proof.log.FieldRecord;
import muster.proof.log.RecordId;
import muster.proof.log.RecordProtection;

/**
 * What a record uses up of its unit's quota. A unit that hears late of a protected kind replaces
 * its queued records with copies, and those must cost no more than the records that it admitted.
 */
public final class QuotaCharge {
  // At least what an origin, and encryption, can add to a record.
  private static final int ORIGIN_BYTES = 50;
  private static final int ENCRYPTION_BYTES = 384;
  private static final int ENCRYPTED_FILE_BYTES = 96;

  private static final int SMALLEST_RECORD_BYTES = 16;

  private QuotaCharge() {}

  public static long of(long writer, FieldRecord record) {
    Details details = record.details();
    RecordId origin = details.origin();
    if (origin == null || (origin.unit() != writer && !origin.isMasked())) {
      return WriteGrant.bytesOf(record);
    }
    long freeBytes = ORIGIN_BYTES;
    RecordProtection protection = details.protection();
    if (protection != null) {
      freeBytes += ENCRYPTION_BYTES + (long) ENCRYPTED_FILE_BYTES * details.attachments().size();
      // The fields in the clear are in the ciphertext too.
      freeBytes += Math.min(record.value().length, protection.ciphertext().length());
    }
    return Math.max(SMALLEST_RECORD_BYTES, WriteGrant.bytesOf(record) - freeBytes);
  }
}
