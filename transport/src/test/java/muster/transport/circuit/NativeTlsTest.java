package muster.transport.circuit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.SplittableRandom;
import javax.crypto.AEADBadTagException;
import javax.crypto.Cipher;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NativeTlsTest {
  private static final String CIPHER = "AES/GCM/NoPadding";
  private static final int TAG_BYTES = 16;

  @BeforeAll
  static void install() {
    NativeTls.install();
  }

  @Test
  void itTakesOverTheCipherAndNoDigest() throws GeneralSecurityException {
    assertThat(Cipher.getInstance(CIPHER).getProvider()).isInstanceOf(NativeTls.class);
    assertThat(MessageDigest.getInstance("SHA-256").getProvider().getName()).isEqualTo("SUN");
  }

  @Test
  void itSignsWithTheJdksKeysAsTheJdkDoesAndRefusesAnotherKeyOrMessage()
      throws GeneralSecurityException {
    KeyPairGenerator keys = KeyPairGenerator.getInstance("Ed25519");
    KeyPair own = keys.generateKeyPair();
    byte[] message = {1, 2, 3};
    // TLS spells it this way.
    java.security.Signature taken = java.security.Signature.getInstance("ed25519");
    byte[] signed = sign(taken, own, message);

    assertThat(taken.getProvider()).isInstanceOf(NativeTls.class);
    assertThat(signed)
        .isEqualTo(sign(java.security.Signature.getInstance("Ed25519", "SunEC"), own, message));
    assertThat(verifies(own, message, signed)).isTrue();
    assertThat(verifies(own, new byte[] {1, 2, 4}, signed)).isFalse();
    assertThat(verifies(keys.generateKeyPair(), message, signed)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 1_400, 16_384})
  void itAgreesWithTheJdkInPlaceAndAfterAForgery(int length) throws GeneralSecurityException {
    byte[] plain = new byte[length];
    new SplittableRandom(length).nextBytes(plain);
    byte[] sealed = ready(Cipher.getInstance(CIPHER, "SunJCE"), Cipher.ENCRYPT_MODE).doFinal(plain);
    Cipher cipher = Cipher.getInstance(CIPHER);
    byte[] packet = Arrays.copyOf(plain, sealed.length);
    ready(cipher, Cipher.ENCRYPT_MODE).doFinal(packet, 0, length, packet, 0);
    assertThat(packet).isEqualTo(sealed);

    for (int kept : new int[] {0, TAG_BYTES - 1, sealed.length - 1, sealed.length}) {
      byte[] forged = sealed.clone();
      forged[0] ^= 1;
      assertThatThrownBy(
              () -> ready(cipher, Cipher.DECRYPT_MODE).doFinal(forged, 0, kept, forged, 0))
          .isInstanceOf(AEADBadTagException.class);
    }

    int opened = ready(cipher, Cipher.DECRYPT_MODE).doFinal(packet, 0, packet.length, packet, 0);
    assertThat(Arrays.copyOf(packet, opened)).isEqualTo(plain);
  }

  private static byte[] sign(java.security.Signature state, KeyPair keys, byte[] message)
      throws GeneralSecurityException {
    state.initSign(keys.getPrivate());
    state.update(message);
    return state.sign();
  }

  private static boolean verifies(KeyPair keys, byte[] message, byte[] signature)
      throws GeneralSecurityException {
    java.security.Signature state = java.security.Signature.getInstance("ed25519");
    state.initVerify(keys.getPublic());
    state.update(message);
    return state.verify(signature);
  }

  private static Cipher ready(Cipher cipher, int mode) throws GeneralSecurityException {
    GCMParameterSpec nonce = new GCMParameterSpec(TAG_BYTES * Byte.SIZE, new byte[12]);
    cipher.init(mode, new SecretKeySpec(new byte[16], "AES"), nonce);
    return cipher;
  }
}
