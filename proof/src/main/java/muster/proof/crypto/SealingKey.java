package muster.proof.crypto;

import muster.proof.codec.Bytes;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.codec.MalformedException;

/** An X25519 public key, to which records or other keys are sealed. */
public record SealingKey(Bytes bytes) {
  public static final int BYTES = 32;

  public SealingKey {
    MalformedException.require(bytes.length() == BYTES, "a public key must be 32 bytes");
  }

  public static SealingKey of(byte[] bytes) {
    return new SealingKey(Bytes.of(bytes));
  }

  public static SealingKey read(Decoder in) {
    return of(in.raw(BYTES));
  }

  public void write(Encoder out) {
    out.raw(bytes.toArray());
  }

  /** It is named by its hash, since two branches of a roster would repeat a number. */
  public long id() {
    return Hash.of(bytes.toArray()).w0();
  }
}
