package muster.depot.phone;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import javax.net.ssl.KeyManagerFactory;
import muster.api.serve.ApiCertificate;
import muster.io.disk.NodeOwner;
import org.jspecify.annotations.Nullable;

/**
 * The gateway's TLS. It allows version 1.2, since Android has 1.3 only from its release 10.
 *
 * @param host a name that the certificate is for, if it has one
 */
record GatewayCertificate(SslContext context, @Nullable String host) {
  private static final List<String> PROTOCOLS = List.of("TLSv1.3", "TLSv1.2");

  /** It is no secret: the folder's mode guards the key. */
  private static final String STORE_PASSWORD = "muster";

  static GatewayCertificate read(Path chain, Path key, Consumer<String> log) throws IOException {
    ApiCertificate given = ApiCertificate.load(chain, key, PROTOCOLS, "");
    log.accept(
        (given.isValidAt(Instant.now()) ? "" : "warning: ")
            + "Phones accept the certificate only from %s to %s."
                .formatted(given.validFrom(), given.validUntil()));
    return new GatewayCertificate(given.context(), given.host().isEmpty() ? null : given.host());
  }

  /** Makes one for this host, once, and leaves its public part in {@code certificate.pem}. */
  static GatewayCertificate selfSigned(Path folder, String host) throws IOException {
    Path store = folder.resolve("self-signed-" + host + ".p12");
    if (!Files.exists(store)) {
      String name =
          (NetUtil.createByteArrayFromIpAddressString(host) == null ? "dns:" : "ip:") + host;
      keytool(
          store,
          "-genkeypair",
          "-keyalg",
          "EC",
          "-groupname",
          "secp256r1",
          "-validity",
          "825",
          "-dname",
          "CN=Muster unit",
          "-ext",
          "san=dns:localhost,ip:127.0.0.1," + name);
    }
    Path published = NodeOwner.createFile(folder.resolve("certificate.pem"));
    keytool(NodeOwner.give(store), "-exportcert", "-rfc", "-file", published.toString());
    try {
      KeyManagerFactory keys =
          KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
      keys.init(
          KeyStore.getInstance(store.toFile(), STORE_PASSWORD.toCharArray()),
          STORE_PASSWORD.toCharArray());
      return new GatewayCertificate(
          SslContextBuilder.forServer(keys)
              .sslProvider(SslProvider.JDK)
              .protocols(PROTOCOLS)
              .build(),
          null);
    } catch (GeneralSecurityException e) {
      throw new IOException(store + " is damaged. Delete it to get a new one.", e);
    }
  }

  /** The JDK has no API for this, and the Ed25519 certificates of links name no host. */
  static void keytool(Path store, String... arguments) throws IOException {
    List<String> command = new ArrayList<>(List.of(arguments));
    command.addFirst(Path.of(System.getProperty("java.home"), "bin", "keytool").toString());
    command.addAll(List.of("-keystore", store.toString(), "-storepass", STORE_PASSWORD));
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    String said = new String(process.getInputStream().readAllBytes(), UTF_8);
    if (process.onExit().join().exitValue() != 0) {
      throw new IOException("No certificate could be made in " + store + ": " + said.strip());
    }
  }
}
