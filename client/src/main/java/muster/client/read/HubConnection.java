package muster.client.read;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonProcessingException;
import java.io.ByteArrayInputStream;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.net.URLEncoder;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import java.util.Map;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocketFactory;
import javax.net.ssl.TrustManagerFactory;
import org.jspecify.annotations.Nullable;

/**
 * HTTP requests to one hub. {@link HttpURLConnection} has no threads of its own and loads no TLS
 * code for a plain URL, which suits both a short command and many virtual threads.
 */
final class HubConnection {
  private static final int MAX_ERROR_BYTES = 16 << 10;

  private final ApiAccess access;
  private final Duration timeout;
  private final @Nullable SSLSocketFactory tls;

  HubConnection(ApiAccess access, Duration timeout) throws IOException {
    this.access = access;
    this.timeout = timeout;
    this.tls = access.certificate() == null ? null : trusting(access.certificate());
  }

  /** Sends a GET, or a POST if there is a body. The hub may hold the request for {@code wait}. */
  InputStream open(
      String path, Map<String, @Nullable Object> parameters, byte @Nullable [] body, Duration wait)
      throws IOException {
    HttpURLConnection http = prepare(path + queryString(parameters), wait);
    int status;
    try {
      if (body != null) {
        http.setDoOutput(true);
        http.setRequestProperty("Content-Type", "application/octet-stream");
        try (OutputStream out = http.getOutputStream()) {
          out.write(body);
        }
      }
      status = http.getResponseCode();
    } catch (IOException e) {
      throw new IOException(
          "No answer from the hub at %s (%s). Check that it is running, or ask another hub."
              .formatted(access.url(), e.getMessage()),
          e);
    }
    if (status != HttpURLConnection.HTTP_OK) {
      throw refusal(http, status);
    }
    return new Body(http.getInputStream());
  }

  private HttpURLConnection prepare(String target, Duration wait) throws IOException {
    var http =
        (HttpURLConnection)
            URI.create(access.url() + target).toURL().openConnection(Proxy.NO_PROXY);
    if (tls != null && http instanceof HttpsURLConnection https) {
      https.setSSLSocketFactory(tls);
    }
    // A redirect would carry the token to wherever the hub says.
    http.setInstanceFollowRedirects(false);
    http.setConnectTimeout((int) timeout.toMillis());
    http.setReadTimeout((int) Math.min(Integer.MAX_VALUE, timeout.plus(wait).toMillis()));
    http.setRequestProperty("Authorization", "Bearer " + access.token());
    return http;
  }

  private ApiException refusal(HttpURLConnection http, int status) throws IOException {
    String unexplained = access.url() + " answered HTTP " + status + ". Is it a Muster hub?";
    try (InputStream in = http.getErrorStream()) {
      byte[] body = in == null ? new byte[0] : in.readNBytes(MAX_ERROR_BYTES);
      return new ApiException(
          status, ApiJson.MAPPER.readTree(body).path("error").asText(unexplained));
    } catch (JsonProcessingException e) {
      return new ApiException(status, unexplained);
    }
  }

  private static String queryString(Map<String, @Nullable Object> parameters) {
    var text = new StringBuilder();
    parameters.forEach((name, value) -> {
      if (value != null) {
        text.append(text.isEmpty() ? '?' : '&').append(name).append('=');
        text.append(URLEncoder.encode(value.toString(), UTF_8));
      }
    });
    return text.toString();
  }

  private static SSLSocketFactory trusting(String pem) throws IOException {
    try {
      KeyStore roots = KeyStore.getInstance(KeyStore.getDefaultType());
      roots.load(null, null);
      roots.setCertificateEntry(
          "hub",
          CertificateFactory.getInstance("X.509")
              .generateCertificate(new ByteArrayInputStream(pem.getBytes(UTF_8))));
      var trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
      trust.init(roots);
      SSLContext context = SSLContext.getInstance("TLS");
      context.init(null, trust.getTrustManagers(), null);
      return context.getSocketFactory();
    } catch (GeneralSecurityException e) {
      throw new IOException(
          "The \"certificate\" in api.json is not a PEM certificate. Copy the file again.", e);
    }
  }

  /** Names the hub when a reply stops part-way, which the JDK does not. */
  private final class Body extends FilterInputStream {
    Body(InputStream reply) {
      super(reply);
    }

    @Override
    public int read() throws IOException {
      byte[] one = new byte[1];
      return read(one, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(one[0]);
    }

    @Override
    public int read(byte[] into, int offset, int length) throws IOException {
      try {
        return in.read(into, offset, length);
      } catch (IOException e) {
        throw new IOException(
            "The reply from the hub at %s broke off (%s). Try again, or ask another hub."
                .formatted(access.url(), e.getMessage()),
            e);
      }
    }
  }
}
