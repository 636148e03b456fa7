package muster.depot.phone;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.util.Base64;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class GatewayCertificateTest {
  @Test
  void aWildcardCertificateServesThoughItNamesNoHost(@TempDir Path temp) throws Exception {
    Path store = temp.resolve("store.p12");
    Path chain = temp.resolve("chain.pem");
    GatewayCertificate.keytool(
        store, "-genkeypair", "-keyalg", "EC", "-dname", "CN=a", "-ext", "san=dns:*.example.org");
    GatewayCertificate.keytool(store, "-exportcert", "-rfc", "-file", chain.toString());
    char[] password = "muster".toCharArray();
    byte[] key =
        KeyStore.getInstance(store.toFile(), password).getKey("mykey", password).getEncoded();
    String pem =
        "-----BEGIN PRIVATE KEY-----\n%s\n-----END PRIVATE KEY-----\n"
            .formatted(Base64.getMimeEncoder().encodeToString(key));

    GatewayCertificate read =
        GatewayCertificate.read(chain, Files.writeString(temp.resolve("key.pem"), pem), _ -> {});

    assertThat(read.host()).isNull();
  }
}
