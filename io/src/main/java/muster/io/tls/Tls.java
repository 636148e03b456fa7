package muster.io.tls;

import java.io.IOException;
import java.net.Socket;
import java.security.GeneralSecurityException;
import java.util.List;
import java.util.Objects;
import javax.net.ssl.ExtendedSSLSession;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLKeyException;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.SSLSocketFactory;
import javax.net.ssl.TrustManager;
import javax.net.ssl.X509TrustManager;
import muster.proof.crypto.SigningKey;
import muster.proof.crypto.VerifyingKey;
import muster.transport.circuit.GcmProtection;
import muster.transport.circuit.Protection;
import org.jspecify.annotations.Nullable;

/** One node's end of its TLS connections. Safe for use from several threads. */
public final class Tls {
  /** The ALPN name of a unit's connection to a hub. */
  public static final String UNIT_PROTOCOL = "muster/3/unit";

  /** The ALPN name under which an enrolled node asks for the roster. */
  public static final String JOIN_PROTOCOL = "muster/1/join";

  /** The ALPN name under which a present hub brings the roster to a former one. */
  public static final String ROSTER_PROTOCOL = "muster/1/roster";

  /** The ALPN name under which the holder of a cluster token asks the HTTP API. */
  public static final String READER_PROTOCOL = "http/1.1";

  private static final String EXPORTER_LABEL = "EXPERIMENTAL muster/2/circuit";

  private final KeyManager[] ownKey;

  public Tls(SigningKey key) {
    this.ownKey = new KeyManager[] {new OwnKey(key)};
  }

  /**
   * Shakes hands over a connected socket, whose read timeout bounds the wait. It fails unless the
   * other end proves the expected key, if there is one. Closing the result closes the socket.
   */
  public SSLSocket secure(Socket connected, @Nullable VerifyingKey expected, String protocol)
      throws IOException {
    SSLSocket socket =
        (SSLSocket)
            context(expected)
                .getSocketFactory()
                .createSocket(connected, null, connected.getPort(), true);
    socket.setSSLParameters(parameters(List.of(protocol)));
    socket.startHandshake();
    return socket;
  }

  /** For an HTTP client, which must also be given {@link #trusting} the same key. */
  public SSLSocketFactory socketsTo(VerifyingKey expected) {
    return context(expected).getSocketFactory();
  }

  public static X509TrustManager trusting(VerifyingKey expected) {
    return new PinnedKey(expected);
  }

  /** The dialling end. Its handshake fails unless the other end proves the expected key. */
  public SSLEngine dialling(VerifyingKey expected, List<String> protocols) {
    SSLEngine engine = context(expected).createSSLEngine();
    engine.setUseClientMode(true);
    engine.setSSLParameters(parameters(protocols));
    return engine;
  }

  /**
   * The listening end. Its handshake passes whoever proves an Ed25519 key, so that a stranger can
   * be told why it is refused. The caller must look {@link #peerKey} up in the roster.
   */
  public SSLEngine listening(List<String> protocols) {
    SSLEngine engine = context(null).createSSLEngine();
    engine.setUseClientMode(false);
    SSLParameters parameters = parameters(protocols);
    parameters.setNeedClientAuth(true);
    engine.setSSLParameters(parameters);
    return engine;
  }

  /** The key that the other end proved in the handshake. */
  public static VerifyingKey peerKey(SSLSession session) throws SSLPeerUnverifiedException {
    VerifyingKey key = Certificates.keyIn(session.getPeerCertificates()[0]);
    if (key == null) {
      throw new SSLPeerUnverifiedException("the other end has no Ed25519 key");
    }
    return key;
  }

  /** The release that the other end says it runs, such as 0.2.0; null if it names none. */
  public static @Nullable String peerVersion(SSLSession session) throws SSLPeerUnverifiedException {
    return Certificates.versionIn(session.getPeerPrincipal());
  }

  /**
   * A circuit's keys, exported (RFC 8446, 7.5) from the session in which both ends proved theirs.
   */
  public static Protection protection(SSLSession session, boolean dialled) {
    try {
      return new GcmProtection(
          ((ExtendedSSLSession) session)
              .exportKeyingMaterialData(EXPORTER_LABEL, null, GcmProtection.MATERIAL_BYTES),
          dialled);
    } catch (SSLKeyException e) {
      throw new IllegalStateException(e);
    }
  }

  /** Why a connection failed, in an operator's words where TLS has none. */
  public static String cause(Throwable problem) {
    if (problem.getCause() instanceof ClassCastException cast) {
      return "Java's TLS cannot use the keys of a security provider that this program has installed; add that provider last ("
          + cast.getMessage()
          + ")";
    }
    String text =
        Objects.requireNonNullElse(problem.getMessage(), problem.getClass().getSimpleName());
    return text.contains("no_application_protocol")
        ? "the hub runs a release of Muster with other messages; upgrade whichever end is older"
        : text;
  }

  /** A context for each connection, so that no session is resumed without proving its key. */
  private SSLContext context(@Nullable VerifyingKey expected) {
    try {
      SSLContext context = SSLContext.getInstance("TLSv1.3", "SunJSSE");
      context.init(ownKey, new TrustManager[] {new PinnedKey(expected)}, null);
      return context;
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("This Java has no TLS 1.3", e);
    }
  }

  private static SSLParameters parameters(List<String> protocols) {
    SSLParameters parameters =
        new SSLParameters(new String[] {"TLS_AES_128_GCM_SHA256"}, new String[] {"TLSv1.3"});
    parameters.setApplicationProtocols(protocols.toArray(String[]::new));
    parameters.setNamedGroups(new String[] {"x25519"});
    parameters.setSignatureSchemes(new String[] {"ed25519"});
    return parameters;
  }
}
