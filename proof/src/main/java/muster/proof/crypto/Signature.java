package muster.proof.crypto;

import java.util.Arrays;
import java.util.HexFormat;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.codec.MalformedException;
import org.jspecify.annotations.Nullable;

/** The 64 bytes of an Ed25519 signature: the point R, then the scalar S. */
public final class Signature {
  public static final int BYTES = 64;

  /** A check that passed. */
  @SuppressWarnings("ArrayRecordComponent") // A private copy, which is never compared as a whole.
  record Passed(VerifyingKey key, byte[] message) {}

  final byte[] bytes;

  /** Lets one thread check ahead of the thread that must know. */
  volatile @Nullable Passed passed;

  Signature(byte[] bytes) {
    MalformedException.require(bytes.length == BYTES, "a signature must be 64 bytes");
    this.bytes = bytes;
  }

  public static Signature of(byte[] bytes) {
    return new Signature(bytes.clone());
  }

  public static Signature read(Decoder in) {
    return new Signature(in.raw(BYTES));
  }

  public void write(Encoder out) {
    out.raw(bytes);
  }

  public static Signature fromBytes(byte[] bytes, int offset) {
    return new Signature(Arrays.copyOfRange(bytes, offset, offset + BYTES));
  }

  /** Whether {@link #fromBytes} would give this signature. */
  public boolean isAt(byte[] other, int offset) {
    return Arrays.equals(bytes, 0, BYTES, other, offset, offset + BYTES);
  }

  public void copyTo(byte[] target, int offset) {
    System.arraycopy(bytes, 0, target, offset, BYTES);
  }

  public byte[] toArray() {
    return bytes.clone();
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Signature that && Arrays.equals(bytes, that.bytes);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(bytes);
  }

  @Override
  public String toString() {
    return HexFormat.of().formatHex(bytes);
  }
}
