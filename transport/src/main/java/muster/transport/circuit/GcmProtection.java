package muster.transport.circuit;

import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import javax.crypto.AEADBadTagException;
import javax.crypto.Cipher;
import javax.crypto.KDF;
import javax.crypto.SecretKey;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.HKDFParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/** AES-128-GCM, with nonces made as in RFC 9001, 5.3. */
public final class GcmProtection implements Protection {
  private static final int SECRET_BYTES = 32;
  private static final int NONCE_BYTES = 12;
  private static final int KEY_BYTES = 16;

  /** Half the packets that RFC 9001, 6.6, allows for one key of this cipher. */
  private static final int PACKETS_FOR_EACH_KEY_BITS = 22;

  /** A secret and an IV for each direction, and the circuit's id. */
  public static final int MATERIAL_BYTES = 2 * (SECRET_BYTES + NONCE_BYTES) + Integer.BYTES;

  private final Direction outward;
  private final Direction inward;
  private final int circuitId;

  /**
   * @param material secret bytes that both ends share, and no other circuit ever has
   * @param dialled true at one end and false at the other
   */
  public GcmProtection(byte[] material, boolean dialled) {
    ByteBuffer in = ByteBuffer.wrap(material);
    Direction diallers = new Direction(in);
    Direction listeners = new Direction(in);
    this.outward = dialled ? diallers : listeners;
    this.inward = dialled ? listeners : diallers;
    this.circuitId = in.getInt() | Integer.MIN_VALUE;
  }

  @Override
  public int circuitId() {
    return circuitId;
  }

  @Override
  public void seal(ByteBuffer packet, long number) {
    outward.crypt(Cipher.ENCRYPT_MODE, packet, number);
  }

  @Override
  public boolean open(ByteBuffer packet, long number) {
    return inward.crypt(Cipher.DECRYPT_MODE, packet, number);
  }

  private static final class Direction {
    private final SecretKey secret;
    private final long ivLow;
    private final ByteBuffer nonce = ByteBuffer.allocate(NONCE_BYTES);
    private final Cipher cipher;
    private @Nullable SecretKey key;
    private long keyPhase;

    Direction(ByteBuffer material) {
      byte[] bytes = new byte[SECRET_BYTES];
      material.get(bytes);
      secret = new SecretKeySpec(bytes, "Generic");
      nonce.putInt(0, material.getInt());
      ivLow = material.getLong();
      try {
        cipher = NativeTls.gcm();
      } catch (GeneralSecurityException e) {
        throw new IllegalStateException(e);
      }
    }

    boolean crypt(int mode, ByteBuffer packet, long number) {
      nonce.putLong(Integer.BYTES, ivLow ^ number);
      long phase = number >>> PACKETS_FOR_EACH_KEY_BITS;
      try {
        SecretKey current = key != null && phase == keyPhase ? key : derive(phase);
        cipher.init(
            mode, current, new GCMParameterSpec(Packet.TAG_BYTES * Byte.SIZE, nonce.array()));
        byte[] bytes = packet.array();
        int from = packet.arrayOffset() + Packet.HEADER_BYTES;
        int length = packet.limit() - Packet.HEADER_BYTES;
        packet.limit(Packet.HEADER_BYTES + cipher.doFinal(bytes, from, length, bytes, from));
        // Only now, so that a forged number does not displace the key in use.
        key = current;
        keyPhase = phase;
        return true;
      } catch (AEADBadTagException _) {
        return false;
      } catch (GeneralSecurityException e) {
        throw new IllegalStateException(e);
      }
    }

    private SecretKey derive(long phase) throws GeneralSecurityException {
      byte[] info = ByteBuffer.allocate(Long.BYTES).putLong(phase).array();
      return KDF.getInstance("HKDF-SHA256", "SunJCE")
          .deriveKey("AES", HKDFParameterSpec.expandOnly(secret, info, KEY_BYTES));
    }
  }
}
