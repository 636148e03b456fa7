package muster.proof.merge;

import muster.proof.codec.Encoder;
import muster.proof.crypto.Hash;
import muster.proof.log.FieldRecord;
import muster.proof.log.Op;
import muster.proof.log.RecordId;
import muster.proof.log.RecordProtection;

/** Tells a retry from a different record that was given the same request id. */
public final class Retries {
  private Retries() {}

  /**
   * The same for a record and its retries. It covers all but the time, which is often "now", and a
   * {@link SheetSample}, which the same row lacks if an earlier release imported it.
   */
  public static long digest(FieldRecord record) {
    RecordProtection protection = record.details().protection();
    if (protection != null && protection.retryDigest() != null) {
      return protection.retryDigest();
    }
    Encoder out = new Encoder(record.encodedSize());
    Series.of(record).write(out);
    out.list(record.supersedes(), RecordId::write);
    byte[] blob = SheetSample.of(record) == null ? record.blob() : new byte[0];
    out.bytes(record.value()).bytes(blob);
    if (record.op() == Op.COUNT || !record.details().name().isEmpty()) {
      out.u8(record.op().code()).text(record.details().name());
    }
    record.details().attachments().forEach(file -> file.write(out));
    return Hash.of(out).w0();
  }
}
