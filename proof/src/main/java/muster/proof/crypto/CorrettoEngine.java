package muster.proof.crypto;

import com.amazon.corretto.crypto.provider.AmazonCorrettoCryptoProvider;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.NoSuchAlgorithmException;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.SignatureException;
import java.security.spec.PKCS8EncodedKeySpec;
import java.security.spec.X509EncodedKeySpec;
import java.util.Arrays;
import java.util.HexFormat;
import muster.proof.codec.Encoder;

/** Ed25519 in native code, through the Amazon Corretto Crypto Provider. */
final class CorrettoEngine implements Ed25519Engine {
  private static final String ALGORITHM = "Ed25519";
  private static final byte[] X509_PREFIX = HexFormat.of().parseHex("302a300506032b6570032100");
  private static final byte[] PKCS8_PREFIX =
      HexFormat.of().parseHex("302e020100300506032b657004220420");
  private static final byte[] IDENTITY = Arrays.copyOf(new byte[] {1}, VerifyingKey.BYTES);

  /** The provider throws on a longer message, so those go to the portable engine. */
  private static final int MAX_MESSAGE_BYTES = 1 << 20;

  static {
    // Without its own key factory the provider converts the key again for every signature.
    System.setProperty("com.amazon.corretto.crypto.provider.registerEdKeyFactory", "true");
  }

  private static final ThreadLocal<java.security.Signature> LOCAL =
      ThreadLocal.withInitial(() ->
          call(() ->
              java.security.Signature.getInstance(
                  ALGORITHM, AmazonCorrettoCryptoProvider.INSTANCE)));

  private interface ProviderCall<T> {
    T run() throws GeneralSecurityException;
  }

  /** Whether the provider works. A program may have loaded it first, with no key factory. */
  static boolean loads() {
    return AmazonCorrettoCryptoProvider.INSTANCE.getLoadingError() == null
        && AmazonCorrettoCryptoProvider.INSTANCE.getService("KeyFactory", ALGORITHM) != null;
  }

  @Override
  public Signer signer(byte[] seed) {
    byte[] encoded = new Encoder().raw(PKCS8_PREFIX).raw(seed).toByteArray();
    PrivateKey key = call(() -> keys().generatePrivate(new PKCS8EncodedKeySpec(encoded)));
    return message ->
        message.length > MAX_MESSAGE_BYTES
            ? new BouncyCastleEngine().signer(seed).sign(message)
            : call(() -> sign(key, message));
  }

  @Override
  public Verifier verifier(byte[] key) {
    if (!BouncyCastleEngine.isPrimeOrderPoint(key)) {
      return (message, signature) -> false;
    }
    byte[] encoded = new Encoder().raw(X509_PREFIX).raw(key).toByteArray();
    PublicKey parsed = call(() -> keys().generatePublic(new X509EncodedKeySpec(encoded)));
    // The library compares R by its bytes with [S]B - [k]A, so R is canonical and in the
    // prime-order subgroup. The identity is the one such point that is not of prime order.
    return (message, signature) ->
        message.length > MAX_MESSAGE_BYTES
            ? new BouncyCastleEngine().verifier(key).verifies(message, signature)
            : !Arrays.equals(signature, 0, IDENTITY.length, IDENTITY, 0, IDENTITY.length)
                && call(() -> verify(parsed, message, signature));
  }

  private static byte[] sign(PrivateKey key, byte[] message) throws GeneralSecurityException {
    java.security.Signature state = LOCAL.get();
    state.initSign(key);
    state.update(message);
    return state.sign();
  }

  private static boolean verify(PublicKey key, byte[] message, byte[] signature)
      throws GeneralSecurityException {
    java.security.Signature state = LOCAL.get();
    state.initVerify(key);
    state.update(message);
    try {
      return state.verify(signature);
    } catch (SignatureException malformed) {
      return false;
    }
  }

  private static KeyFactory keys() throws NoSuchAlgorithmException {
    return KeyFactory.getInstance(ALGORITHM, AmazonCorrettoCryptoProvider.INSTANCE);
  }

  private static <T> T call(ProviderCall<T> call) {
    try {
      return call.run();
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("the native Ed25519 library failed", e);
    }
  }
}
