package muster.proof.log;

import java.nio.ByteBuffer;
import java.util.random.RandomGenerator;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.codec.MalformedException;
import muster.proof.crypto.Hash;
import muster.proof.crypto.Sha256;

/**
 * The secret under which one protected record's body is encrypted. It travels beside the record and
 * is under no signature, so wiping it makes the body unreadable and changes no log or proof.
 */
public record RecordKey(long high, long low) {
  public static final int BYTES = 16;

  public RecordKey {
    MalformedException.require((high | low) != 0, "a record key cannot be all zeros");
  }

  /** Outside tests, {@code random} must be a {@link java.security.SecureRandom}. */
  public static RecordKey random(RandomGenerator random) {
    return new RecordKey(random.nextLong(), random.nextLong());
  }

  public static RecordKey read(Decoder in) {
    return new RecordKey(in.i64(), in.i64());
  }

  public void write(Encoder out) {
    out.i64(high).i64(low);
  }

  public byte[] toArray() {
    return ByteBuffer.allocate(BYTES).putLong(high).putLong(low).array();
  }

  /** What its record's header names it by. */
  public Hash hash() {
    return Sha256.begin().i64(high).i64(low).finish();
  }

  @Override
  public String toString() {
    return "RecordKey[secret]";
  }
}
