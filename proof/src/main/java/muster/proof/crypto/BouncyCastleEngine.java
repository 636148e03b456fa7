package muster.proof.crypto;

import org.bouncycastle.math.ec.rfc8032.Ed25519;

/** Ed25519 in plain Java, for every platform. */
final class BouncyCastleEngine implements Ed25519Engine {
  /** Whether the first 32 bytes are the canonical encoding of a point of prime order. */
  static boolean isPrimeOrderPoint(byte[] encoded) {
    return Ed25519.validatePublicKeyFull(encoded, 0);
  }

  static byte[] publicKeyOf(byte[] seed) {
    byte[] key = new byte[VerifyingKey.BYTES];
    Ed25519.generatePublicKey(seed, 0, key, 0);
    return key;
  }

  @Override
  public Signer signer(byte[] seed) {
    byte[] key = publicKeyOf(seed);
    return message -> {
      byte[] signature = new byte[Signature.BYTES];
      Ed25519.sign(seed, 0, key, 0, message, 0, message.length, signature, 0);
      return signature;
    };
  }

  @Override
  public Verifier verifier(byte[] key) {
    Ed25519.PublicPoint point = Ed25519.validatePublicKeyFullExport(key, 0);
    // This library multiplies the equation by the cofactor, which hides a small-order part of R.
    return (message, signature) ->
        point != null
            && Ed25519.verify(signature, 0, point, message, 0, message.length)
            && isPrimeOrderPoint(signature);
  }
}
