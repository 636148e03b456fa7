package muster.proof.crypto;

/**
 * One library's Ed25519, held to Muster's acceptance rule: the key and R are canonical encodings of
 * points of prime order, S is below the group order, and [S]B = R + [k]A.
 */
public sealed interface Ed25519Engine permits CorrettoEngine, BouncyCastleEngine {
  /** Signs messages with one key. Thread-safe. */
  interface Signer {
    byte[] sign(byte[] message);
  }

  /** Checks signatures against one key. Thread-safe. */
  interface Verifier {
    boolean verifies(byte[] message, byte[] signature);
  }

  Signer signer(byte[] seed);

  /** A verifier that accepts nothing if {@code key} is not a canonical prime-order point. */
  Verifier verifier(byte[] key);

  /** A program that embeds Muster need not have the native library on its class path. */
  static boolean hasNative() {
    return Ed25519Engine.class.getResource(
                "/com/amazon/corretto/crypto/provider/AmazonCorrettoCryptoProvider.class")
            != null
        && CorrettoEngine.loads();
  }

  /** The native engine where its library loads, otherwise the portable one. */
  static Ed25519Engine fastest() {
    return hasNative() ? new CorrettoEngine() : new BouncyCastleEngine();
  }
}
