package muster.proof.roster;

import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.crypto.VerifyingKey;

/** Someone who can open a sealed kind. The key is a unit's, or any that {@code keygen} made. */
public record KindReader(String name, VerifyingKey key) {
  private static final int MAX_NAME_BYTES = 255;

  static KindReader read(Decoder in) {
    return new KindReader(in.text(MAX_NAME_BYTES), VerifyingKey.read(in));
  }

  void write(Encoder out) {
    key.write(out.text(name));
  }
}
