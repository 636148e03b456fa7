package muster.lab.gather;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import muster.cli.shell.CommandFailure;
import muster.cli.shell.Exit;
import muster.cli.shell.Output;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code muster scenario gather}. */
@Command(name = "gather", description = "Receive each machine's output folder from its send.")
public final class GatherCommand implements Callable<Integer> {
  @Option(
      names = "--listen",
      paramLabel = "HOST:PORT",
      required = true,
      converter = AddressConverter.class,
      description = "Where to listen. Whoever can reach it can send.")
  private InetSocketAddress address;

  @Option(
      names = "--machines",
      paramLabel = "N",
      required = true,
      description = "How many machines the run has.")
  private int machines;

  @Option(
      names = "--out",
      paramLabel = "DIR",
      required = true,
      description = "A new folder, which gets machine-0, machine-1 and so on.")
  private Path out;

  @Option(
      names = "--wait",
      paramLabel = "TIME",
      defaultValue = "10m",
      description = "How long to wait for them all (default: ${DEFAULT-VALUE}).")
  private Duration limit;

  @Mixin private Output output;

  private record Gathered(int machines, String out) {}

  @Override
  public Integer call() throws IOException, InterruptedException {
    CommandFailure.requireWithin("--machines", machines, 1, RunParcel.MAX_MACHINES);
    if (Files.exists(out)) {
      throw CommandFailure.badInput(out + " exists.", "Name a new folder with --out.");
    }
    List<Integer> absent;
    try (Gatherer gatherer =
        new Gatherer(address, machines, out, text -> output.progress("warning: " + text + "."))) {
      absent = gatherer.gather(limit);
    }
    if (!absent.isEmpty()) {
      throw CommandFailure.failed(
          "Nothing came from machines " + absent + ".",
          "Copy their --out folders into " + out + ", which has the others.");
    }
    output.result(
        new Gathered(machines, out.toString()),
        "Gathered %d machines. Check them with: muster scenario check %s/*"
            .formatted(machines, out));
    return Exit.DONE;
  }
}
