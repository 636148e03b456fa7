package muster.cli.serve;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.security.MessageDigest;
import java.security.cert.CertificateFactory;
import java.util.Base64;
import java.util.HexFormat;
import java.util.Map;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import muster.depot.phone.Xml;
import muster.testkit.PostedParts;
import org.w3c.dom.Element;

/** Does over a socket what Collect does. */
record Phone(HttpClient http, String url, String name, String password) implements AutoCloseable {

  record Told(int status, String message) {
    void is(int expected, String words) {
      assertThat(status).as(message).isEqualTo(expected);
      assertThat(message).contains(words);
    }
  }

  /** Like an Android before release 10, it has only TLS 1.2. */
  static Phone of(Path unit, String url, String name, String password) throws Exception {
    KeyStore trusted = KeyStore.getInstance("PKCS12");
    trusted.load(null, null);
    try (InputStream in = Files.newInputStream(unit.resolve("phones/certificate.pem"))) {
      trusted.setCertificateEntry(
          "unit", CertificateFactory.getInstance("X.509").generateCertificate(in));
    }
    TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
    trust.init(trusted);
    SSLContext tls = SSLContext.getInstance("TLSv1.2");
    tls.init(null, trust.getTrustManagers(), null);
    return new Phone(HttpClient.newBuilder().sslContext(tls).build(), url, name, password);
  }

  HttpResponse<byte[]> ask(String method, String address, byte[] body) throws Exception {
    HttpRequest request =
        HttpRequest.newBuilder(URI.create(url).resolve(address))
            .header("Authorization", basic())
            .header("Content-Type", PostedParts.TYPE)
            .header("X-OpenRosa-Version", "1.0")
            .method(method, HttpRequest.BodyPublishers.ofByteArray(body))
            .build();
    return http.send(request, HttpResponse.BodyHandlers.ofByteArray());
  }

  /** Gives a blank form, and puts its media in a folder. */
  byte[] download(String id, Path media) throws Exception {
    Element form = Xml.at(Xml.parse(get("/formList?formID=" + id)), "xform").getFirst();
    for (Element manifest : Xml.at(form, "manifestUrl")) {
      for (Element file : Xml.at(Xml.parse(get(manifest.getTextContent())), "mediaFile")) {
        Files.write(media.resolve(Xml.text(Xml.at(file, "filename"))), checked(file));
      }
    }
    return checked(form);
  }

  Told send(String xml) throws Exception {
    return send(xml, Map.of());
  }

  Told send(String xml, Map<String, byte[]> files) throws Exception {
    assertThat(ask("HEAD", "/submission?deviceID=collect%3Ax", new byte[0]).statusCode())
        .isEqualTo(204);
    return post(PostedParts.body(xml, files));
  }

  Told post(byte[] body) throws Exception {
    HttpResponse<byte[]> reply = ask("POST", "/submission?deviceID=collect%3Ax", body);
    assertThat(reply.headers().firstValue("X-OpenRosa-Version")).contains("1.0");
    return new Told(reply.statusCode(), Xml.text(Xml.at(Xml.parse(reply.body()), "message")));
  }

  /**
   * A unit hangs up on the connections that it admitted before it knew of a revocation, at a moment
   * of its choosing. It must answer on the next one.
   */
  Told postPastOneHangUp(byte[] body) throws Exception {
    try {
      return post(body);
    } catch (IOException hungUp) {
      return post(body);
    }
  }

  /** Sends the start of a POST, and leaves the link open. */
  Socket begin(byte[] body, int bytes) throws IOException {
    Socket socket =
        http.sslContext()
            .getSocketFactory()
            .createSocket(InetAddress.getLoopbackAddress(), URI.create(url).getPort());
    String head =
        "POST /submission HTTP/1.1\r\nHost: unit\r\nAuthorization: %s\r\nContent-Type: %s\r\nContent-Length: %d\r\n\r\n"
            .formatted(basic(), PostedParts.TYPE, body.length);
    socket.getOutputStream().write(head.getBytes(UTF_8));
    socket.getOutputStream().write(body, 0, bytes);
    return socket;
  }

  @Override
  public void close() {
    http.shutdownNow();
  }

  private byte[] get(String address) throws Exception {
    HttpResponse<byte[]> reply = ask("GET", address, new byte[0]);
    assertThat(reply.statusCode()).isEqualTo(200);
    return reply.body();
  }

  private byte[] checked(Element entry) throws Exception {
    byte[] file = get(Xml.text(Xml.at(entry, "downloadUrl")));
    assertThat(Xml.text(Xml.at(entry, "hash")))
        .isEqualTo(
            "md5:" + HexFormat.of().formatHex(MessageDigest.getInstance("MD5").digest(file)));
    return file;
  }

  private String basic() {
    return "Basic " + Base64.getEncoder().encodeToString((name + ":" + password).getBytes(UTF_8));
  }
}
