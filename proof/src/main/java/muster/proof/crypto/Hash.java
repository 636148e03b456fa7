package muster.proof.crypto;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.HexFormat;
import java.util.Objects;
import java.util.random.RandomGenerator;
import muster.proof.codec.Decoder;
import muster.proof.codec.Digest;
import muster.proof.codec.Encoder;
import muster.proof.codec.MalformedException;
import org.jspecify.annotations.Nullable;

/** A SHA-256 value as four big-endian words, ordered as its bytes are. */
public record Hash(long w0, long w1, long w2, long w3) implements Digest, Comparable<Hash> {
  public static final Hash ZERO = new Hash(0, 0, 0, 0);

  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  /** SHA-256 of {@code message}. */
  public static Hash of(byte[] message) {
    return of(message, 0, message.length);
  }

  /** SHA-256 of all that has been written. */
  public static Hash of(Encoder message) {
    return of(message.buffer(), 0, message.size());
  }

  public static Hash of(byte[] message, int offset, int length) {
    Objects.checkFromIndexSize(offset, length, message.length);
    return Sha256.begin().add(message, offset, length).finish();
  }

  /** The hash whose 32 bytes start at {@code offset}. Nothing is hashed. */
  public static Hash fromBytes(byte[] bytes, int offset) {
    return new Hash(
        (long) LONGS.get(bytes, offset),
        (long) LONGS.get(bytes, offset + 8),
        (long) LONGS.get(bytes, offset + 16),
        (long) LONGS.get(bytes, offset + 24));
  }

  public Hash xor(Hash other) {
    return new Hash(w0 ^ other.w0, w1 ^ other.w1, w2 ^ other.w2, w3 ^ other.w3);
  }

  public static Hash fromHex(String hex) {
    MalformedException.require(
        hex.length() == 2 * BYTES && hex.chars().allMatch(HexFormat::isHexDigit),
        "a hash must be 64 hexadecimal digits");
    return fromBytes(HexFormat.of().parseHex(hex), 0);
  }

  public static Hash random(RandomGenerator random) {
    return new Hash(random.nextLong(), random.nextLong(), random.nextLong(), random.nextLong());
  }

  public static Hash read(Decoder in) {
    return new Hash(in.i64(), in.i64(), in.i64(), in.i64());
  }

  public void write(Encoder out) {
    out.hash(this);
  }

  @Override
  public void copyTo(byte[] target, int offset) {
    LONGS.set(target, offset, w0);
    LONGS.set(target, offset + 8, w1);
    LONGS.set(target, offset + 16, w2);
    LONGS.set(target, offset + 24, w3);
  }

  /** Whether {@link #fromBytes} would give this hash. */
  public boolean isAt(byte[] bytes, int offset) {
    return w0 == (long) LONGS.get(bytes, offset)
        && w1 == (long) LONGS.get(bytes, offset + 8)
        && w2 == (long) LONGS.get(bytes, offset + 16)
        && w3 == (long) LONGS.get(bytes, offset + 24);
  }

  public byte[] toArray() {
    byte[] bytes = new byte[BYTES];
    copyTo(bytes, 0);
    return bytes;
  }

  public String hex() {
    return HexFormat.of().formatHex(toArray());
  }

  /** A record's own goes through method handles, which a hub's shallow inlining leaves in. */
  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Hash that
        && w0 == that.w0
        && w1 == that.w1
        && w2 == that.w2
        && w3 == that.w3;
  }

  @Override
  public int hashCode() {
    return 31 * (31 * (31 * Long.hashCode(w0) + Long.hashCode(w1)) + Long.hashCode(w2))
        + Long.hashCode(w3);
  }

  @Override
  public int compareTo(Hash other) {
    if (w0 != other.w0) {
      return Long.compareUnsigned(w0, other.w0);
    }
    if (w1 != other.w1) {
      return Long.compareUnsigned(w1, other.w1);
    }
    return w2 != other.w2 ? Long.compareUnsigned(w2, other.w2) : Long.compareUnsigned(w3, other.w3);
  }

  @Override
  public String toString() {
    return hex();
  }
}
