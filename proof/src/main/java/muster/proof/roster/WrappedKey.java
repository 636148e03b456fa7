package muster.proof.roster;

import muster.proof.codec.Bytes;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;

/**
 * A private key that is itself sealed: a sealed kind's, to a reader or to its next key, or that of
 * an envelope.
 *
 * @param keyId the {@link SealingKey#id} of the key inside
 * @param recipientId that of the key which opens it
 */
public record WrappedKey(long keyId, long recipientId, Bytes ciphertext) {
  /** The encapsulation, the key and the tag. */
  private static final int BYTES = 32 + 32 + 16;

  public static WrappedKey read(Decoder in) {
    return new WrappedKey(in.i64(), in.i64(), Bytes.of(in.raw(BYTES)));
  }

  public void write(Encoder out) {
    out.i64(keyId).i64(recipientId).raw(ciphertext.toArray());
  }
}
