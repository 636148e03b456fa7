package muster.transport.circuit;

import com.amazon.corretto.crypto.provider.AmazonCorrettoCryptoProvider;
import java.security.GeneralSecurityException;
import java.security.NoSuchAlgorithmException;
import java.security.Provider;
import java.security.Security;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import javax.crypto.Cipher;
import muster.proof.crypto.Ed25519Engine;
import org.jspecify.annotations.Nullable;

/**
 * Offers Corretto's AES-GCM and Ed25519, and nothing else of it, ahead of the JDK's. They are
 * several times as fast, and need no compiling first. TLS cannot be given a provider in any other
 * way.
 */
public final class NativeTls extends Provider {
  private static final long serialVersionUID = 1;
  private static final String NAME = "MusterNativeTls";
  private static final String GCM = "AES/GCM/NoPadding";

  private NativeTls() {
    super(NAME, "1", "AES-GCM and Ed25519");
    offer("Cipher", GCM);
    offer("Signature", "Ed25519");
  }

  /** Affects the whole JVM, so it is not for a library to call. Does nothing without Corretto. */
  public static void install() {
    if (Ed25519Engine.hasNative()) {
      Security.insertProviderAt(new NativeTls(), 1);
    }
  }

  /** This provider's AES-GCM if it is installed, or the JDK's. Never that of an app's provider. */
  static Cipher gcm() throws GeneralSecurityException {
    return Cipher.getInstance(GCM, Security.getProvider(NAME) != null ? NAME : "SunJCE");
  }

  private void offer(String type, String algorithm) {
    Service real =
        Objects.requireNonNull(AmazonCorrettoCryptoProvider.INSTANCE.getService(type, algorithm));
    putService(
        new Service(this, type, algorithm, real.getClassName(), List.of(), Map.of()) {
          @Override
          public Object newInstance(@Nullable Object parameter) throws NoSuchAlgorithmException {
            return real.newInstance(parameter);
          }
        });
  }
}
