package muster.proof.log;

import muster.proof.codec.Encoder;
import muster.proof.crypto.Hash;

/**
 * An origin that confirms no guess. A true one is a root of the original's log, and so a hash of
 * values that the copy may hide. This has the original's unit and position, and for a root a fixed
 * word, the {@linkplain #outlineOf outline} of the original, and two words of the writer's choice.
 */
public final class MaskedOrigin {
  /** "masked!!" in ASCII. */
  static final long MAGIC = 0x6d61736b65642121L;

  private MaskedOrigin() {}

  /** The last two words tell apart the copies of different records with one outline. */
  public static RecordId of(RecordId origin, FieldRecord record, long third, long fourth) {
    return new RecordId(
        origin.unit(), origin.position(), new Hash(MAGIC, outlineOf(record), third, fourth));
  }

  /** Whether a record has the outline that this masked origin states. */
  public static boolean fits(RecordId masked, FieldRecord record) {
    return masked.root().w1() == outlineOf(record);
  }

  /** A hash of what no protection hides, and no copy changes. */
  private static long outlineOf(FieldRecord record) {
    SheetRow row = record.details().row();
    Encoder out = new Encoder().u8(record.op().code()).i64(record.timeMillis());
    out.text(record.requestId()).hash(row == null ? Hash.ZERO : row.part());
    return Hash.of(out.bytes(record.op().series() == Op.ADD ? record.value() : new byte[0])).w0();
  }
}
