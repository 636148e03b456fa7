package muster.proof.log;

import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.crypto.Signature;
import muster.proof.crypto.VerifyingKey;
import org.jspecify.annotations.Nullable;

/**
 * One link of a {@link KeyChain}, with the keys that hold after it.
 *
 * @param byRecovery whether the recovery key before it signed it, or else the authority's
 */
public record Rotation(
    VerifyingKey authority,
    @Nullable VerifyingKey recovery,
    boolean byRecovery,
    Signature signature) {
  public static Rotation read(Decoder in) {
    return new Rotation(
        VerifyingKey.read(in), in.optional(VerifyingKey::read), in.bool(), Signature.read(in));
  }

  public void write(Encoder out) {
    authority.write(out);
    signature.write(out.optional(recovery, VerifyingKey::write).bool(byRecovery));
  }
}
