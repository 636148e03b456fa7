package muster.proof.crypto;

import java.util.Arrays;
import java.util.HexFormat;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.codec.MalformedException;
import org.jspecify.annotations.Nullable;

/**
 * An Ed25519 public key. Thread-safe. The point is checked at first use, so that reading a roster
 * costs no curve arithmetic; a key that is not {@link #isValid valid} verifies nothing.
 */
public final class VerifyingKey {
  public static final int BYTES = 32;

  private final byte[] bytes;
  private volatile Ed25519Engine.@Nullable Verifier verifier;

  private VerifyingKey(byte[] bytes) {
    this.bytes = bytes;
  }

  public static VerifyingKey of(byte[] bytes) {
    MalformedException.require(bytes.length == BYTES, "a public key must be 32 bytes");
    return new VerifyingKey(bytes.clone());
  }

  public static VerifyingKey fromHex(String hex) {
    return new VerifyingKey(Hash.fromHex(hex).toArray());
  }

  public static VerifyingKey read(Decoder in) {
    return new VerifyingKey(in.raw(BYTES));
  }

  public void write(Encoder out) {
    out.raw(bytes);
  }

  /** Whether this is the canonical encoding of a point of prime order. */
  public boolean isValid() {
    return BouncyCastleEngine.isPrimeOrderPoint(bytes);
  }

  public boolean verifies(byte[] message, Signature signature) {
    Signature.Passed passed = signature.passed;
    if (SignatureMemo.knows(this, message, signature)
        || (passed != null
            && passed.key().equals(this)
            && Arrays.equals(passed.message(), message))) {
      return true;
    }
    boolean valid = verifier().verifies(message, signature.bytes);
    if (valid) {
      signature.passed = new Signature.Passed(this, message.clone());
    }
    return valid;
  }

  /** Does the work that the first signature would otherwise wait for, which is several checks'. */
  public void prepare() {
    verifier();
  }

  private Ed25519Engine.Verifier verifier() {
    Ed25519Engine.Verifier ready = verifier;
    if (ready == null) {
      ready = Ed25519Engine.fastest().verifier(bytes);
      verifier = ready;
    }
    return ready;
  }

  public byte[] toArray() {
    return bytes.clone();
  }

  public String hex() {
    return HexFormat.of().formatHex(bytes);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof VerifyingKey that && Arrays.equals(bytes, that.bytes);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(bytes);
  }

  @Override
  public String toString() {
    return hex();
  }
}
