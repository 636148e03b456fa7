package muster.hub.index.format;

import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.log.FieldRecord;
import muster.proof.log.Op;
import muster.proof.log.RecordRole;

/**
 * A record that supersedes another.
 *
 * @param removes whether it takes the adds of its series that it supersedes out of the sum
 * @param ofDevice whether it is a phone's report
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
public record Superseder(
    long unit, RecordAddress address, boolean removes, boolean ofDevice, byte[] series) {
  /** The detail of its {@link RecordLink}. */
  public static byte[] encode(byte[] series, FieldRecord record) {
    boolean removes =
        record.op() == Op.ADD
            && (!record.details().name().isEmpty() || record.details().role() == RecordRole.CANCEL);
    return new Encoder(2 + series.length)
        .bool(removes)
        .bool(record.details().device() != null)
        .raw(series)
        .toByteArray();
  }

  public static Superseder of(RecordLink link) {
    Decoder in = new Decoder(link.detail());
    return new Superseder(
        link.unit(), link.address(), in.bool(), in.bool(), in.raw(in.remaining()));
  }
}
