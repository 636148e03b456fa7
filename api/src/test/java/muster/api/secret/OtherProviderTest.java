package muster.api.secret;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.security.Security;
import java.util.HexFormat;
import java.util.List;
import javax.net.ssl.SSLEngine;
import muster.io.tls.Tls;
import muster.proof.crypto.SigningKey;
import org.bouncycastle.jce.provider.BouncyCastleProvider;
import org.junit.jupiter.api.Test;

/** Providers belong to a whole JVM, so the app is a process of its own. */
class OtherProviderTest {
  @Test
  void anAppThatPutsBouncyCastleFirstEncryptsAndLinksAsAnyOther() throws Exception {
    Process app =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-cp",
                System.getProperty("java.class.path"),
                OtherProviderTest.class.getName())
            .redirectErrorStream(true)
            .start();

    assertThat(new String(app.getInputStream().readAllBytes(), UTF_8))
        .contains(ciphertext(), "linked: true");
  }

  public static void main(String[] arguments) throws IOException {
    Security.insertProviderAt(new BouncyCastleProvider(), 1);
    System.out.println(ciphertext());
    SigningKey key = SigningKey.fromSeed(new byte[SigningKey.SEED_BYTES]);
    SSLEngine unit = new Tls(key).dialling(key.verifyingKey(), List.of(Tls.UNIT_PROTOCOL));
    SSLEngine hub = new Tls(key).listening(List.of(Tls.UNIT_PROTOCOL));
    ByteBuffer up = ByteBuffer.allocate(1 << 16);
    ByteBuffer down = ByteBuffer.allocate(1 << 16);
    for (int turn = 0; turn < 20; turn++) {
      step(unit, down, up);
      step(hub, up, down);
    }
    System.out.println("linked: " + Tls.peerKey(hub.getSession()).equals(key.verifyingKey()));
  }

  private static void step(SSLEngine engine, ByteBuffer in, ByteBuffer out) throws IOException {
    var _ = engine.unwrap(in.flip(), ByteBuffer.allocate(1 << 16));
    in.compact();
    for (Runnable task; (task = engine.getDelegatedTask()) != null; ) {
      task.run();
    }
    var _ = engine.wrap(ByteBuffer.allocate(0), out);
  }

  private static String ciphertext() {
    byte[] bytes = new byte[40];
    new FileKey(1, 2).apply(5, bytes, 0, bytes.length);
    return HexFormat.of().formatHex(bytes);
  }
}
