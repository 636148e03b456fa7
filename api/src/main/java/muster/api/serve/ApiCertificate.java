package muster.api.serve;

import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProvider;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Base64;
import java.util.Collection;
import java.util.List;
import javax.net.ssl.SSLException;
import muster.io.disk.BadFolderException;
import muster.io.disk.BoundedFile;
import org.jspecify.annotations.Nullable;

/**
 * The API's TLS identity, and what clients need to know of it.
 *
 * @param host the first name or address that the certificate is valid for
 * @param pem the server's certificate alone, since its file might hold the key too
 */
public record ApiCertificate(
    SslContext context, String host, String pem, Instant validFrom, Instant validUntil) {
  private static final int DNS_NAME = 2;
  private static final int IP_ADDRESS = 7;

  public boolean isValidAt(Instant now) {
    return !now.isBefore(validFrom) && !now.isAfter(validUntil);
  }

  public static ApiCertificate load(Path chainFile, Path keyFile) throws IOException {
    return load(chainFile, keyFile, List.of("TLSv1.3"), null);
  }

  /**
   * {@code anyHost} stands in if it names no single host, as a wildcard does. Null refuses that.
   */
  public static ApiCertificate load(
      Path chainFile, Path keyFile, List<String> protocols, @Nullable String anyHost)
      throws IOException {
    byte[] chain = BoundedFile.read(chainFile, BoundedFile.SMALL_BYTES);
    byte[] key = BoundedFile.read(keyFile, BoundedFile.SMALL_BYTES);
    try {
      var leaf =
          (X509Certificate)
              CertificateFactory.getInstance("X.509")
                  .generateCertificate(new ByteArrayInputStream(chain));
      SslContext context =
          SslContextBuilder.forServer(
                  new ByteArrayInputStream(chain), new ByteArrayInputStream(key))
              .sslProvider(SslProvider.JDK)
              .protocols(protocols)
              .build();
      requireHandshake(context, leaf);
      String pem =
          "-----BEGIN CERTIFICATE-----\n%s\n-----END CERTIFICATE-----\n"
              .formatted(
                  Base64.getMimeEncoder(64, new byte[] {'\n'}).encodeToString(leaf.getEncoded()));
      return new ApiCertificate(
          context,
          hostOf(leaf, anyHost),
          pem,
          leaf.getNotBefore().toInstant(),
          leaf.getNotAfter().toInstant());
    } catch (CertificateException | IllegalArgumentException e) {
      throw new BadFolderException(
          "Cannot use %s and %s for the API: %s.".formatted(chainFile, keyFile, e.getMessage()),
          "It needs a PEM certificate, and its own RSA or EC key as PKCS #8 PEM.");
    }
  }

  /** Nothing else compares the key with the certificate before a reader connects. */
  private static void requireHandshake(SslContext context, X509Certificate leaf)
      throws SSLException, CertificateException {
    SslHandler reader =
        SslContextBuilder.forClient()
            .sslProvider(SslProvider.JDK)
            .endpointIdentificationAlgorithm(null)
            .trustManager(leaf)
            .build()
            .newHandler(UnpooledByteBufAllocator.DEFAULT);
    EmbeddedChannel client = new EmbeddedChannel(reader);
    EmbeddedChannel server = new EmbeddedChannel(context.newHandler(client.alloc()));
    try {
      while (!reader.handshakeFuture().isDone() && !client.outboundMessages().isEmpty()) {
        pass(client, server);
        pass(server, client);
      }
    } catch (DecoderException e) {
      throw new CertificateException("the key is not that of the certificate", e);
    }
  }

  private static void pass(EmbeddedChannel from, EmbeddedChannel to) {
    for (Object bytes; (bytes = from.readOutbound()) != null; ) {
      to.writeInbound(bytes);
    }
  }

  private static String hostOf(X509Certificate certificate, @Nullable String anyHost)
      throws CertificateException {
    Collection<List<?>> names = certificate.getSubjectAlternativeNames();
    for (List<?> name : names == null ? List.<List<?>>of() : names) {
      if (name.getFirst() instanceof Integer type
          && (type == DNS_NAME || type == IP_ADDRESS)
          && name.get(1) instanceof String host
          && !host.contains("*")) {
        return host;
      }
    }
    if (anyHost == null) {
      throw new CertificateException("no subjectAltName names this host");
    }
    return anyHost;
  }
}
