package muster.hub.api;

import java.net.InetAddress;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Where the API listens. Tokens travel in every request, so anywhere but loopback needs TLS.
 *
 * @param port 0 for the one that it had last, or else any free one
 * @param origins those whose pages a browser may let call the API
 */
public record ApiListener(InetAddress address, int port, @Nullable Tls tls, List<String> origins) {

  /**
   * The API's own certificate. It is not the hub's roster key, which browsers cannot use.
   *
   * @param certificate a PEM chain, the server's certificate first
   * @param key its PKCS #8 PEM key
   */
  public record Tls(Path certificate, Path key) {}

  public ApiListener {
    if (tls == null && !address.isLoopbackAddress()) {
      throw new IllegalArgumentException(
          "The API may listen on " + address.getHostAddress() + " only with TLS.");
    }
  }

  public ApiListener(InetAddress address, int port, @Nullable Tls tls) {
    this(address, port, tls, List.of());
  }

  public ApiListener withOrigins(List<String> others) {
    return new ApiListener(address, port, tls, List.copyOf(others));
  }

  public static ApiListener loopback(int port) {
    return new ApiListener(InetAddress.getLoopbackAddress(), port, null);
  }
}
