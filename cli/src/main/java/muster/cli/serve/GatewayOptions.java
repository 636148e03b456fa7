package muster.cli.serve;

import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.URISyntaxException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.function.Consumer;
import muster.cli.shell.CommandFailure;
import muster.client.unit.Unit;
import muster.depot.phone.Gateway;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options with which {@code muster unit} serves phones. */
final class GatewayOptions {
  @Option(
      names = "--listen",
      required = true,
      paramLabel = "ADDRESS",
      description = "Serve phones here, such as 0.0.0.0:8443.")
  String listen;

  @Option(
      names = "--forms",
      required = true,
      paramLabel = "FOLDER",
      description = "Their forms. A new folder gets three to start from.")
  Path forms;

  @Option(
      names = "--cert",
      paramLabel = "PEM",
      description =
          "A certificate chain that phones trust (default: a self-signed one, for trials).")
  @Nullable Path certificate;

  @Option(names = "--key", paramLabel = "PEM", description = "That certificate's PKCS #8 key.")
  @Nullable Path key;

  @Option(
      names = "--wait",
      paramLabel = "TIME",
      description =
          "How long a phone waits for saved, before it is told to try again (default: 25s).")
  Duration saveWait = Duration.ofSeconds(25);

  Gateway start(Unit unit, @Nullable Path hub, Consumer<String> log) throws IOException {
    InetSocketAddress address = address();
    if ((certificate == null) != (key == null)) {
      throw CommandFailure.badInput("--cert and --key go together.", "Give both.");
    }
    try {
      return new Gateway(
          unit, new Gateway.Settings(address, forms, certificate, key, saveWait), hub, log);
    } catch (BindException e) {
      throw CommandFailure.failed(
          listen + " cannot be used: " + e.getMessage() + ".", "Give another --listen.");
    }
  }

  private InetSocketAddress address() {
    try {
      URI uri = new URI("https://" + listen);
      return new InetSocketAddress(InetAddress.getByName(uri.getHost()), uri.getPort());
    } catch (URISyntaxException | IllegalArgumentException | IOException _) {
      throw CommandFailure.badInput(listen + " is not an address.", "Give one like 0.0.0.0:8443.");
    }
  }
}
