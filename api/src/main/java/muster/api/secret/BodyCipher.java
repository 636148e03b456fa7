package muster.api.secret;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.GeneralSecurityException;
import javax.crypto.Cipher;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import muster.proof.codec.Encoder;
import muster.proof.codec.MalformedException;
import muster.proof.log.RecordKey;
import org.bouncycastle.crypto.hpke.HPKEContext;

/** AES-128-GCM under a key that serves one record only, so each of its parts has a fixed nonce. */
final class BodyCipher {
  static final int TAG_BYTES = 16;

  private static final int NONCE_BYTES = 12;
  private static final ThreadLocal<Cipher> CIPHERS =
      ThreadLocal.withInitial(() -> FileKey.cipherNamed("AES/GCM/NoPadding"));

  enum Piece {
    VALUE(0),
    BLOB(1),
    EARLIER_KEY(2);

    private final byte nonce;

    Piece(int nonce) {
      this.nonce = (byte) nonce;
    }
  }

  private final SecretKeySpec key;

  private BodyCipher(byte[] key) {
    this.key = new SecretKeySpec(key, "AES");
  }

  static BodyCipher erasable(RecordKey key) {
    return new BodyCipher(key.toArray());
  }

  /**
   * It takes both the reader's secret and the record's key, so wiping that erases it for readers
   * too.
   */
  static BodyCipher sealed(HPKEContext context, RecordKey key) {
    synchronized (context) {
      return new BodyCipher(context.export(key.toArray(), RecordKey.BYTES));
    }
  }

  static byte[] info() {
    return "muster/sealed-record/1".getBytes(UTF_8);
  }

  /**
   * What a ciphertext is bound to. It has no unit or position, so a successor can carry what it
   * cannot read.
   */
  static byte[] header(String kind, String key, long timeMillis) {
    return new Encoder().text(kind).text(key).i64(timeMillis).toByteArray();
  }

  byte[] encrypt(Piece piece, byte[] header, byte[] plain) {
    try {
      return run(Cipher.ENCRYPT_MODE, piece, header, plain);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }

  byte[] decrypt(Piece piece, byte[] header, byte[] ciphertext) {
    MalformedException.require(ciphertext.length >= TAG_BYTES, "its ciphertext is cut short");
    try {
      return run(Cipher.DECRYPT_MODE, piece, header, ciphertext);
    } catch (GeneralSecurityException _) {
      throw new MalformedException("its ciphertext does not fit its key");
    }
  }

  private byte[] run(int mode, Piece piece, byte[] header, byte[] input)
      throws GeneralSecurityException {
    byte[] nonce = new byte[NONCE_BYTES];
    nonce[NONCE_BYTES - 1] = piece.nonce;
    Cipher cipher = CIPHERS.get();
    cipher.init(mode, key, new GCMParameterSpec(Byte.SIZE * TAG_BYTES, nonce));
    cipher.updateAAD(header);
    return cipher.doFinal(input);
  }
}
