package muster.cli.cluster;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import muster.cli.shell.CommandFailure;
import muster.cli.shell.Exit;
import muster.cli.shell.Output;
import muster.hub.Hub;
import muster.hub.HubFolder;
import muster.hub.HubOptions;
import muster.hub.HubParts;
import muster.hub.api.ApiListener;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code muster hub}. */
@Command(
    name = "hub",
    description = "Run one hub in the foreground. It logs JSON lines on standard error.")
public final class HubCommand implements Callable<Integer> {
  @Parameters(paramLabel = "HUBDIR", description = "The hub's folder.")
  private Path dir;

  @Option(
      names = "--restored",
      description = "Say that data/ is an old copy. The hub counts again once it has recovered.")
  private boolean restored;

  @Option(
      names = "--listen",
      paramLabel = "HOST:PORT",
      description = "Where hubs and units connect (default: the port on the roster).")
  private @Nullable String listen;

  @Option(
      names = "--api-listen",
      paramLabel = "HOST:PORT",
      defaultValue = "127.0.0.1:0",
      description = "Where the HTTP API listens (default: a free port on loopback).")
  private String api;

  @Option(
      names = "--api-cert",
      paramLabel = "PEM",
      description = "The API's certificate chain. It needs one to listen beyond loopback.")
  private @Nullable Path apiCertificate;

  @Option(names = "--api-key", paramLabel = "PEM", description = "That certificate's PKCS #8 key.")
  private @Nullable Path apiKey;

  @Mixin private OriginOptions origins;
  @Mixin private Output output;

  private record Serving(String hub, String url, long pid) {}

  @Override
  public Integer call() throws IOException, InterruptedException {
    HubOptions options =
        new HubOptions(
            restored,
            listen == null ? null : address("--listen", listen),
            apiListener().withOrigins(origins.checked()));
    HubFolder folder = HubFolder.open(dir);
    HubParts parts = HubParts.real(folder);
    HubProcess.run(folder, options, parts, hub -> announce(folder, hub));
    return Exit.FAILED;
  }

  private void announce(HubFolder folder, Hub hub) {
    Serving serving =
        new Serving(folder.enrolled().name(), hub.access().url(), ProcessHandle.current().pid());
    output.result(serving, serving.hub() + " is serving at " + serving.url());
    output.out().flush();
  }

  private ApiListener apiListener() {
    InetSocketAddress address = address("--api-listen", api);
    InetAddress host = address.getAddress();
    if (apiCertificate != null && apiKey != null) {
      return new ApiListener(host, address.getPort(), new ApiListener.Tls(apiCertificate, apiKey));
    }
    if (apiCertificate != null || apiKey != null || !host.isLoopbackAddress()) {
      throw CommandFailure.badInput(
          "TLS needs a certificate and its key, and the API listens beyond loopback only with TLS.",
          "Give both --api-cert and --api-key.");
    }
    return new ApiListener(host, address.getPort(), null);
  }

  private static InetSocketAddress address(String option, String text) {
    int colon = text.lastIndexOf(':');
    String port = text.substring(colon + 1);
    if (colon <= 0 || !port.matches("\\d{1,5}") || Integer.parseInt(port) > InitCommand.MAX_PORT) {
      throw CommandFailure.badInput(
          option + " " + text + " is not an address of this machine.",
          "Write it like 0.0.0.0:7400.");
    }
    InetSocketAddress address =
        new InetSocketAddress(text.substring(0, colon), Integer.parseInt(port));
    if (address.isUnresolved()) {
      // Not bad input, since a service must try again: the name service may still be starting.
      throw CommandFailure.failed(
          option + " " + text + " has a name that could not be looked up.",
          "Check the name and the name service, or give the address in digits.");
    }
    return address;
  }
}
