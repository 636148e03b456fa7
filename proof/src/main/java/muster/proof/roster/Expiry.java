package muster.proof.roster;

import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.log.FieldRecord;

/** The records of a kind whose own time is before this one. */
public record Expiry(String kind, long beforeMillis) {
  public static Expiry read(Decoder in) {
    return new Expiry(in.text(FieldRecord.MAX_KIND_BYTES), in.i64());
  }

  public void write(Encoder out) {
    out.text(kind).i64(beforeMillis);
  }
}
