package muster.proof.crypto;

import static muster.proof.crypto.NaiveCurve.BASE;
import static muster.proof.crypto.NaiveCurve.IDENTITY;
import static muster.proof.crypto.NaiveCurve.ORDER;
import static muster.proof.crypto.NaiveCurve.TORSION;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import muster.proof.Vectors;
import muster.proof.crypto.NaiveCurve.Point;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** The one acceptance rule, on both engines. */
@ParameterizedClass
@ValueSource(strings = {"native", "portable"})
class Ed25519Test {
  private static final BigInteger SECRET = BigInteger.valueOf(123_456_789);
  private static final BigInteger NONCE = BigInteger.valueOf(987_654_321);
  private static final Point KEY = BASE.times(SECRET);
  private static final Point R = BASE.times(NONCE);
  private static final byte[] MESSAGE = {1, 2, 3};

  private final String name;
  private Ed25519Engine engine;

  Ed25519Test(String name) {
    this.name = name;
  }

  @BeforeEach
  void load() {
    assumeTrue(name.equals("portable") || Ed25519Engine.hasNative(), "no native library here");
    engine = name.equals("native") ? new CorrettoEngine() : new BouncyCastleEngine();
  }

  private boolean accepts(byte[] key, BigInteger a, byte[] pointR, BigInteger r, byte[] message) {
    return engine.verifier(key).verifies(message, NaiveCurve.sign(key, a, pointR, r, message));
  }

  @Test
  void matchesThePublishedVectors() throws IOException {
    for (JsonNode vector : Vectors.load("ed25519.json").get("cases")) {
      byte[] seed = Vectors.bytes(vector.get("seed"));
      byte[] key = Vectors.bytes(vector.get("publicKey"));
      byte[] message = Vectors.bytes(vector.get("message"));
      byte[] signature = Vectors.bytes(vector.get("signature"));
      assertThat(SigningKey.fromSeed(seed).verifyingKey().toArray()).isEqualTo(key);
      assertThat(engine.signer(seed).sign(message)).isEqualTo(signature);
      assertThat(engine.verifier(key).verifies(message, signature)).isTrue();
    }
  }

  @Test
  void aMessageOfAnySizeIsSignedAndChecked() {
    byte[] seed = new byte[SigningKey.SEED_BYTES];
    Ed25519Engine.Verifier verifier = engine.verifier(BouncyCastleEngine.publicKeyOf(seed));
    for (int size : new int[] {(1 << 20) - 1, 1 << 20, (1 << 20) + 1, 4 << 20}) {
      byte[] message = new byte[size];
      byte[] signature = engine.signer(seed).sign(message);

      assertThat(verifier.verifies(message, signature)).isTrue();
      message[size - 1] = 1;
      assertThat(verifier.verifies(message, signature)).isFalse();
    }
  }

  @Test
  void acceptsAPlainSignatureAndNoChangeToIt() {
    byte[] signature = NaiveCurve.sign(KEY.encoded(), SECRET, R.encoded(), NONCE, MESSAGE);
    Ed25519Engine.Verifier verifier = engine.verifier(KEY.encoded());
    for (int bit = 0; bit < 512; bit++) {
      byte[] changed = signature.clone();
      changed[bit / 8] ^= (byte) (1 << bit % 8);
      assertThat(verifier.verifies(MESSAGE, changed)).isFalse();
    }
    assertThat(verifier.verifies(new byte[0], signature)).isFalse();
    assertThat(verifier.verifies(MESSAGE, signature)).isTrue();
  }

  @Test
  void refusesAScalarThatIsNotReduced() {
    byte[] signature = NaiveCurve.sign(KEY.encoded(), SECRET, R.encoded(), NONCE, MESSAGE);
    BigInteger s = NaiveCurve.number(Arrays.copyOfRange(signature, 32, 64));
    System.arraycopy(NaiveCurve.bytes(s.add(ORDER)), 0, signature, 32, 32);
    assertThat(engine.verifier(KEY.encoded()).verifies(MESSAGE, signature)).isFalse();
  }

  @Test
  void refusesASmallOrderPartInR() {
    assertThat(TORSION.times(BigInteger.valueOf(8))).isEqualTo(IDENTITY);
    for (Point small = TORSION; !small.equals(IDENTITY); small = small.plus(TORSION)) {
      assertThat(accepts(KEY.encoded(), SECRET, R.plus(small).encoded(), NONCE, MESSAGE)).isFalse();
      assertThat(accepts(KEY.encoded(), SECRET, small.encoded(), BigInteger.ZERO, MESSAGE))
          .isFalse();
    }
  }

  @Test
  void refusesTheIdentityAsRInEverySpelling() {
    for (byte[] identity : identitySpellings()) {
      assertThat(accepts(KEY.encoded(), SECRET, identity, BigInteger.ZERO, MESSAGE)).isFalse();
    }
  }

  @Test
  void refusesTheIdentityAsKeyInEverySpelling() {
    for (byte[] identity : identitySpellings()) {
      assertThat(VerifyingKey.of(identity).isValid()).isFalse();
      assertThat(accepts(identity, BigInteger.ZERO, R.encoded(), NONCE, MESSAGE)).isFalse();
    }
  }

  @Test
  void refusesKeysOfSmallOrMixedOrder() {
    for (Point small = TORSION; !small.equals(IDENTITY); small = small.plus(TORSION)) {
      assertThat(VerifyingKey.of(KEY.plus(small).encoded()).isValid()).isFalse();
      // For one message in eight or more, the bare equation holds under such a key.
      for (byte serial = 0; serial < 32; serial++) {
        byte[] message = {serial};
        assertThat(accepts(KEY.plus(small).encoded(), SECRET, R.encoded(), NONCE, message))
            .isFalse();
        assertThat(accepts(small.encoded(), BigInteger.ZERO, R.encoded(), NONCE, message))
            .isFalse();
      }
    }
  }

  private static List<byte[]> identitySpellings() {
    BigInteger wrapped = NaiveCurve.P.add(BigInteger.ONE);
    return Stream.of(BigInteger.ONE, BigInteger.ONE.setBit(255), wrapped, wrapped.setBit(255))
        .map(NaiveCurve::bytes)
        .toList();
  }
}
