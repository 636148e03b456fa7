package muster.proof.log;

import muster.proof.codec.Bytes;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.crypto.Hash;
import muster.proof.crypto.SealingKey;
import org.jspecify.annotations.Nullable;

/**
 * Says that a record is encrypted under the {@link RecordKey} that has this hash. Its value then
 * has only the fields that stay in the clear, and its blob and attachments are ciphertexts.
 *
 * @param sealing null if it is only erasable
 * @param retryDigest what its writer gives it and all its retries, whose ciphertexts differ
 * @param ciphertext of the whole value, and of the attachments' keys
 */
public record RecordProtection(
    Hash keyHash, @Nullable Sealing sealing, @Nullable Long retryDigest, Bytes ciphertext) {
  /**
   * To whom it is sealed.
   *
   * @param keyId the {@link SealingKey#id} of the kind's key
   * @param encapsulation HPKE's, to that key
   */
  public record Sealing(long keyId, SealingKey encapsulation) {
    public static final int BYTES = Long.BYTES + SealingKey.BYTES;

    public static Sealing read(Decoder in) {
      return new Sealing(in.i64(), SealingKey.read(in));
    }

    public void write(Encoder out) {
      encapsulation.write(out.i64(keyId));
    }
  }

  /** One that hides nothing. */
  public RecordProtection(Hash keyHash) {
    this(keyHash, null, null, Bytes.EMPTY);
  }

  public static RecordProtection read(Decoder in) {
    return new RecordProtection(
        Hash.read(in),
        in.optional(Sealing::read),
        in.optional(Decoder::i64),
        Bytes.read(in, FieldRecord.MAX_BYTES));
  }

  public void write(Encoder out) {
    out.hash(keyHash).optional(sealing, Sealing::write);
    ciphertext.write(out.optional(retryDigest, (digest, to) -> to.i64(digest)));
  }
}
