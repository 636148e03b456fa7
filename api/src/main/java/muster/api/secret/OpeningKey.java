package muster.api.secret;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.SecureRandom;
import java.util.Arrays;
import muster.proof.codec.Bytes;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.codec.MalformedException;
import muster.proof.crypto.Hash;
import muster.proof.crypto.SealingKey;
import muster.proof.crypto.SigningKey;
import muster.proof.crypto.VerifyingKey;
import muster.proof.roster.WrappedKey;
import org.bouncycastle.crypto.AsymmetricCipherKeyPair;
import org.bouncycastle.crypto.InvalidCipherTextException;
import org.bouncycastle.crypto.digests.SHA512Digest;
import org.bouncycastle.crypto.hpke.HPKE;
import org.bouncycastle.crypto.hpke.HPKEContext;
import org.bouncycastle.crypto.hpke.HPKEContextWithEncapsulation;
import org.bouncycastle.math.ec.rfc7748.X25519Field;
import org.jspecify.annotations.Nullable;

/**
 * The private half of a {@link SealingKey}. All use of HPKE (RFC 9180) is here: base mode, with
 * X25519, HKDF-SHA256 and AES-128-GCM.
 */
public final class OpeningKey {
  private static final byte[] WRAPPING = "muster/wrapped-key/1".getBytes(UTF_8);

  private final byte[] secret;
  private final AsymmetricCipherKeyPair pair;
  private final SealingKey sealingKey;

  OpeningKey(byte[] secret) {
    this.secret = secret;
    HPKE suite = suite();
    pair = suite.deserializePrivateKey(secret, null);
    sealingKey = SealingKey.of(suite.serializePublicKey(pair.getPublic()));
  }

  public static OpeningKey generate() {
    return new OpeningKey(Hash.random(new SecureRandom()).toArray());
  }

  /** The X25519 form of a node's key, as libsodium and age derive it. */
  public static OpeningKey of(SigningKey key) {
    SHA512Digest digest = new SHA512Digest();
    byte[] hash = new byte[digest.getDigestSize()];
    digest.update(key.seed(), 0, SigningKey.SEED_BYTES);
    digest.doFinal(hash, 0);
    return new OpeningKey(Arrays.copyOf(hash, SealingKey.BYTES));
  }

  /** The public half of {@link #of}, by the map of RFC 7748: u = (1 + y) / (1 - y). */
  public static SealingKey sealingKeyOf(VerifyingKey key) {
    int[] one = X25519Field.create();
    int[] y = X25519Field.create();
    int[] u = X25519Field.create();
    int[] below = X25519Field.create();
    X25519Field.one(one);
    X25519Field.decode255(key.toArray(), 0, y, 0);
    X25519Field.apm(one, y, u, below);
    X25519Field.inv(below, below);
    X25519Field.mul(u, below, u);
    X25519Field.normalize(u);
    byte[] bytes = new byte[SealingKey.BYTES];
    X25519Field.encode(u, bytes, 0);
    return SealingKey.of(bytes);
  }

  public SealingKey sealingKey() {
    return sealingKey;
  }

  public WrappedKey wrappedFor(SealingKey recipient) {
    HPKEContextWithEncapsulation context = sendingTo(recipient, WRAPPING);
    try {
      Encoder out =
          new Encoder().raw(context.getEncapsulation()).raw(context.seal(new byte[0], secret));
      return new WrappedKey(sealingKey.id(), recipient.id(), Bytes.of(out.toByteArray()));
    } catch (InvalidCipherTextException e) {
      throw new IllegalStateException(e);
    }
  }

  /** Null if it was not wrapped for this key. */
  @Nullable OpeningKey unwrap(WrappedKey wrapped) {
    Decoder in = new Decoder(wrapped.ciphertext().toArray());
    try {
      OpeningKey key =
          new OpeningKey(
              receiving(SealingKey.read(in), WRAPPING).open(new byte[0], in.raw(in.remaining())));
      // A thief with the authority's key could wrap another under this id, and so hide the true
      // one.
      return key.sealingKey.id() == wrapped.keyId() ? key : null;
    } catch (InvalidCipherTextException | MalformedException _) {
      return null;
    }
  }

  static HPKEContextWithEncapsulation sendingTo(SealingKey recipient, byte[] info) {
    HPKE suite = suite();
    return suite.setupBaseS(suite.deserializePublicKey(recipient.bytes().toArray()), info);
  }

  HPKEContext receiving(SealingKey encapsulation, byte[] info) {
    try {
      return suite().setupBaseR(encapsulation.bytes().toArray(), pair, info);
    } catch (IllegalStateException | IllegalArgumentException _) {
      throw new MalformedException("its encapsulation is a point of small order");
    }
  }

  /** The library's object is not thread-safe. */
  private static HPKE suite() {
    return new HPKE(
        HPKE.mode_base, HPKE.kem_X25519_SHA256, HPKE.kdf_HKDF_SHA256, HPKE.aead_AES_GCM128);
  }
}
