package muster.api.secret;

import java.util.Arrays;
import muster.proof.codec.Bytes;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.codec.MalformedException;
import muster.proof.log.RecordKey;
import muster.proof.log.RecordProtection.Sealing;
import org.jspecify.annotations.Nullable;

/**
 * Lets a writer seal to a newer key what it cannot open. The record gets a new key and sealing, and
 * the earlier ones are encrypted under those, at the end of its ciphertext.
 */
record OuterSeal(Sealing sealing, RecordKey key) {
  static final int BYTES = Sealing.BYTES + RecordKey.BYTES + BodyCipher.TAG_BYTES;

  /** Null if no seal under that cipher ends there. */
  static @Nullable OuterSeal endingAt(
      int end, byte[] ciphertext, byte[] header, BodyCipher cipher) {
    byte[] last = Arrays.copyOfRange(ciphertext, Math.max(0, end - BYTES), end);
    try {
      return Decoder.whole(
          cipher.decrypt(BodyCipher.Piece.EARLIER_KEY, header, last),
          in -> new OuterSeal(Sealing.read(in), RecordKey.read(in)));
    } catch (MalformedException _) {
      return null;
    }
  }

  Bytes putOn(Bytes ciphertext, byte[] header, BodyCipher cipher) {
    Encoder plain = new Encoder();
    sealing.write(plain);
    key.write(plain);
    byte[] seal = cipher.encrypt(BodyCipher.Piece.EARLIER_KEY, header, plain.toByteArray());
    return Bytes.of(new Encoder().raw(ciphertext.toArray()).raw(seal).toByteArray());
  }
}
