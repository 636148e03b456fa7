package muster.proof.roster;

import muster.proof.codec.Bytes;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;

/**
 * A sealed kind's private key, itself sealed to a reader or to the kind's next key.
 *
 * @param keyId the {@link SealingKey#id} of the key inside
 * @param recipientId that of the key which opens it
 */
public record WrappedKey(long keyId, long recipientId, Bytes ciphertext) {
  /** The encapsulation, the key and the tag. */
  private static final int BYTES = 32 + 32 + 16;

  static WrappedKey read(Decoder in) {
    return new WrappedKey(in.i64(), in.i64(), Bytes.of(in.raw(BYTES)));
  }

  void write(Encoder out) {
    out.i64(keyId).i64(recipientId).raw(ciphertext.toArray());
  }
}
