package muster.proof.crypto;

import com.amazon.corretto.crypto.provider.AmazonCorrettoCryptoProvider;
import java.security.NoSuchAlgorithmException;
import java.security.Provider;
import java.security.Security;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Offers Corretto's AES-GCM, and nothing else of it, ahead of the JDK's. It is four times as fast
 * on a full TLS record, and needs no compiling first. TLS cannot be given a provider in any other
 * way.
 */
public final class NativeGcm extends Provider {
  private static final long serialVersionUID = 1;
  private static final String CIPHER = "AES/GCM/NoPadding";

  private NativeGcm(Service real) {
    super("MusterNativeGcm", "1", CIPHER);
    putService(
        new Service(this, real.getType(), CIPHER, real.getClassName(), List.of(), Map.of()) {
          @Override
          public Object newInstance(@Nullable Object parameter) throws NoSuchAlgorithmException {
            return real.newInstance(parameter);
          }
        });
  }

  /** Affects the whole JVM, so it is not for a library to call. Does nothing without Corretto. */
  public static void install() {
    if (Ed25519Engine.hasNative()) {
      Service real = AmazonCorrettoCryptoProvider.INSTANCE.getService("Cipher", CIPHER);
      Security.insertProviderAt(new NativeGcm(Objects.requireNonNull(real)), 1);
    }
  }
}
