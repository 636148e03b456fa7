package muster.proof.roster;

import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.log.FieldRecord;

/** The records of a kind whose own time is before this one. */
public record Expiry(String kind, long beforeMillis) {
  public Expiry {
    kind = Membership.withoutSlips(kind);
  }

  public static Expiry read(Decoder in) {
    // A small letter may take more bytes than its capital.
    return new Expiry(in.text(2 * FieldRecord.MAX_KIND_BYTES), in.i64());
  }

  public void write(Encoder out) {
    out.text(kind).i64(beforeMillis);
  }
}
