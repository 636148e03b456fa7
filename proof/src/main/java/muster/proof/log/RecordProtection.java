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
 * @param wholeNumber whether it hides a {@code set} value that is a whole number
 * @param ciphertext of the whole value, and of the attachments' keys
 */
public record RecordProtection(
    Hash keyHash,
    @Nullable Sealing sealing,
    @Nullable Long retryDigest,
    boolean wholeNumber,
    Bytes ciphertext) {
  private static final int WITH_RETRY_DIGEST = 1;
  private static final int WHOLE_NUMBER = 2;

  /**
   * To whom it is sealed.
   *
   * @param keyId the {@link SealingKey#id} of the kind's key
   * @param encapsulation HPKE's, to that key
   */
  public record Sealing(long keyId, SealingKey encapsulation) {}

  /** One that hides nothing. */
  public RecordProtection(Hash keyHash) {
    this(keyHash, null, null, false, Bytes.EMPTY);
  }

  public static RecordProtection read(Decoder in) {
    Hash keyHash = Hash.read(in);
    Sealing sealing = in.optional(from -> new Sealing(from.i64(), SealingKey.read(from)));
    int flags = in.count(WITH_RETRY_DIGEST + WHOLE_NUMBER);
    return new RecordProtection(
        keyHash,
        sealing,
        (flags & WITH_RETRY_DIGEST) == 0 ? null : in.i64(),
        (flags & WHOLE_NUMBER) != 0,
        Bytes.read(in, FieldRecord.MAX_BYTES));
  }

  public void write(Encoder out) {
    out.hash(keyHash).optional(sealing, (one, to) -> one.encapsulation.write(to.i64(one.keyId)));
    out.varint((retryDigest == null ? 0 : WITH_RETRY_DIGEST) + (wholeNumber ? WHOLE_NUMBER : 0L));
    if (retryDigest != null) {
      out.i64(retryDigest);
    }
    ciphertext.write(out);
  }
}
