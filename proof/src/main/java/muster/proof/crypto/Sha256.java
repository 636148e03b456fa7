package muster.proof.crypto;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.security.DigestException;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;

/**
 * This thread's SHA-256 state. Small fields are gathered and digested in one call. A thread has one
 * digest, so compute every input before {@link #begin}. Once finished, it is ready for the next
 * hash.
 */
public final class Sha256 {
  private static final ThreadLocal<Sha256> LOCAL = ThreadLocal.withInitial(Sha256::new);
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  private final MessageDigest digest;
  private final byte[] gathered = new byte[256];
  private int gatheredBytes;
  private boolean digesting;

  private Sha256() {
    try {
      digest = MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every Java runtime has SHA-256", e);
    }
  }

  public static Sha256 begin() {
    Sha256 state = LOCAL.get();
    if (state.digesting) {
      state.digest.reset();
      state.digesting = false;
    }
    state.gatheredBytes = 0;
    return state;
  }

  public Sha256 u8(int value) {
    gathered[reserve(1)] = (byte) value;
    return this;
  }

  public Sha256 i64(long value) {
    LONGS.set(gathered, reserve(Long.BYTES), value);
    return this;
  }

  public Sha256 add(Hash hash) {
    hash.copyTo(gathered, reserve(Hash.BYTES));
    return this;
  }

  public Sha256 add(byte[] bytes, int offset, int length) {
    if (length <= gathered.length - gatheredBytes) {
      System.arraycopy(bytes, offset, gathered, reserve(length), length);
    } else {
      flush();
      digest.update(bytes, offset, length);
    }
    return this;
  }

  public Hash finish() {
    finishInto(gathered, 0);
    return Hash.fromBytes(gathered, 0);
  }

  /** As {@link #finish}, without allocating. */
  public void finishInto(byte[] target, int offset) {
    flush();
    try {
      digest.digest(target, offset, Hash.BYTES);
    } catch (DigestException e) {
      throw new IllegalArgumentException("there is no room for a hash", e);
    }
    digesting = false;
  }

  /** Returns where so many more bytes go. */
  private int reserve(int bytes) {
    if (gatheredBytes + bytes > gathered.length) {
      flush();
    }
    gatheredBytes += bytes;
    return gatheredBytes - bytes;
  }

  private void flush() {
    digesting = true;
    if (gatheredBytes > 0) {
      digest.update(gathered, 0, gatheredBytes);
      gatheredBytes = 0;
    }
  }
}
