package muster.api.secret;

import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.util.Arrays;
import javax.crypto.Cipher;
import javax.crypto.spec.IvParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;

/**
 * AES-128-CTR for one file, from a counter of zero. Encrypting and decrypting are the same, and
 * keep the length. It proves nothing of the bytes: an attachment's hashes do that.
 */
public record FileKey(long high, long low) {
  private static final int BLOCK_BYTES = 16;

  /** The JVM uses the processor's AES only in a method that has been called often. */
  private static final int STEP_BYTES = 1 << 10;

  private static final SecureRandom RANDOM = new SecureRandom();
  private static final ThreadLocal<Cipher> CIPHERS =
      ThreadLocal.withInitial(() -> cipherNamed("AES/CTR/NoPadding"));

  public static FileKey random() {
    return new FileKey(RANDOM.nextLong(), RANDOM.nextLong());
  }

  static FileKey read(Decoder in) {
    return new FileKey(in.i64(), in.i64());
  }

  void write(Encoder out) {
    out.i64(high).i64(low);
  }

  /** Changes in place bytes that lie at {@code position} in the file. */
  public void apply(long position, byte[] bytes, int offset, int length) {
    Cipher cipher = CIPHERS.get();
    try {
      cipher.init(
          Cipher.ENCRYPT_MODE,
          new SecretKeySpec(block(high, low), "AES"),
          new IvParameterSpec(block(0, position / BLOCK_BYTES)));
      byte[] _ = cipher.update(new byte[(int) (position % BLOCK_BYTES)]);
      for (int at = offset, end = offset + length; at < end; at += STEP_BYTES) {
        int _ = cipher.update(bytes, at, Math.min(STEP_BYTES, end - at), bytes, at);
      }
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }

  /** The same for a whole file, as it is read. */
  public InputStream applyTo(InputStream file) {
    return new InputStream() {
      private long position;

      @Override
      public int read() throws IOException {
        byte[] one = readNBytes(1);
        return one.length == 0 ? -1 : Byte.toUnsignedInt(one[0]);
      }

      @Override
      public int read(byte[] into, int offset, int length) throws IOException {
        int count = file.read(into, offset, length);
        if (count > 0) {
          apply(position, into, offset, count);
          position += count;
        }
        return count;
      }

      @Override
      public void close() throws IOException {
        file.close();
      }
    };
  }

  /** The same as it is written. */
  public OutputStream applyTo(OutputStream file) {
    return new FilterOutputStream(file) {
      private long position;

      @Override
      public void write(int one) throws IOException {
        write(new byte[] {(byte) one});
      }

      @Override
      public void write(byte[] bytes, int offset, int length) throws IOException {
        byte[] copy = Arrays.copyOfRange(bytes, offset, offset + length);
        apply(position, copy, 0, length);
        position += length;
        out.write(copy);
      }
    };
  }

  /** The JDK's own: a provider that an app has put first may hold bytes back until the end. */
  static Cipher cipherNamed(String name) {
    try {
      return Cipher.getInstance(name, "SunJCE");
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }

  private static byte[] block(long first, long second) {
    return ByteBuffer.allocate(BLOCK_BYTES).putLong(first).putLong(second).array();
  }

  @Override
  public String toString() {
    return "FileKey[secret]";
  }
}
