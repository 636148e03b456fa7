package muster.proof.log;

import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.crypto.Hash;

/** Says that a record's body is encrypted under the {@link RecordKey} that has this hash. */
public record RecordProtection(Hash keyHash) {
  public static RecordProtection read(Decoder in) {
    return new RecordProtection(Hash.read(in));
  }

  public void write(Encoder out) {
    out.hash(keyHash);
  }
}
