package muster.cli.admin;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import muster.api.Futures;
import muster.cli.cluster.HubCommand;
import muster.cli.serve.UnitCommand;
import muster.cli.shell.CommandFailure;
import muster.cli.shell.Durations;
import muster.cli.shell.Exit;
import muster.cli.shell.Output;
import muster.cli.shell.Sudo;
import muster.cli.shell.SystemService;
import muster.client.unit.UnitFolder;
import muster.hub.HubFolder;
import muster.io.folder.Invitation;
import muster.io.folder.NodeFolder;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.ParseResult;

/** {@code muster install}. */
@Command(
    name = "install",
    description = {
      "Install Muster on this machine, and start a hub or a unit as a service. Run it as root.",
      "Run it again to upgrade, or to change the service's options. The node's data is kept."
    })
public final class InstallCommand implements Callable<Integer> {
  @Parameters(index = "0", paramLabel = "hub|unit", description = "What this machine runs.")
  private String role;

  @Parameters(
      index = "1..*",
      paramLabel = "OPTION",
      description = "After --: options of `muster hub` or `muster unit`, in place of earlier ones.")
  private List<String> options = new ArrayList<>();

  @Option(
      names = "--root",
      paramLabel = "DIR",
      description = "Install under this folder, as for a disk image, and start nothing.")
  private Path root = Path.of("/");

  @Mixin private Joining joining;
  @Mixin private Output output;

  private record Installed(
      String name, String role, String folder, String service, boolean started) {}

  @Override
  public Integer call() throws IOException, InterruptedException {
    List<Path> files = checkedFiles();
    SystemService service = new SystemService(role, root);
    Path dir = service.folder();
    if (!joining.isGiven() && !NodeFolder.isEnrolled(dir) && !Invitation.isIn(dir)) {
      throw CommandFailure.badInput(
          "This machine is no " + role + " yet.",
          "Give --invite FILE. Or run `muster keygen %s`, have that key enrolled, and give --trust with --via or --roster."
              .formatted(dir));
    }
    if (joining.isNotFor(role)) {
      throw CommandFailure.badInput(
          "That file is not for a " + role + ".",
          "A hub takes NAME.hubkey, and a unit NAME.invite.");
    }
    service.requirePossible(options);
    Files.createDirectories(dir.resolveSibling(""));
    String name = asOwnerOf(dir);
    service.install(options, files);
    boolean started = service.start(output::progress);
    output.result(
        new Installed(name, role, dir.toString(), service.name(), started),
        "Installed %s %s in %s, as the service %s, which %s."
            .formatted(role, name, dir, service.name(), started ? "is running" : "starts at boot"));
    return Exit.DONE;
  }

  /** Checks the role and the options, and gives the files that those name. */
  private List<Path> checkedFiles() {
    if (!role.equals("hub") && !role.equals("unit")) {
      throw CommandFailure.badInput("Cannot install \"" + role + "\".", "Write hub or unit.");
    }
    // A mistake is found now, and not by a service that will not start.
    ParseResult parsed =
        new CommandLine(role.equals("hub") ? new HubCommand() : new UnitCommand())
            .registerConverter(Duration.class, Durations::parse)
            .parseArgs(Stream.concat(Stream.of("DIR"), options.stream()).toArray(String[]::new));
    if (parsed.hasMatchedOption("--restored")) {
      throw CommandFailure.badInput(
          "--restored is for one start, and a service would give it at each.",
          "Stop the service, and run `muster hub HUBDIR --restored` until it is complete.");
    }
    List<Path> files =
        parsed.matchedOptions().stream()
            .map(OptionSpec::<Object>getValue)
            .filter(Path.class::isInstance)
            .map(Path.class::cast)
            .toList();
    for (Path path : files) {
      if (!path.isAbsolute()) {
        throw CommandFailure.badInput(
            "The service would not find " + path + ", since it starts in another folder.",
            "Give the whole path, such as /var/lib/muster/" + path.getFileName() + ".");
      }
    }
    return files;
  }

  /** Joins, and returns the node's name. Only a thread of its own may take the owner's identity. */
  private String asOwnerOf(Path dir) throws IOException, InterruptedException {
    FutureTask<String> job =
        new FutureTask<>(() -> {
          if (NodeFolder.hasKey(dir)) {
            Sudo.actForOwnerOf(dir, output.err());
          }
          if (joining.isGiven()) {
            Stream.of(joining.join(dir, output).advice())
                .filter(a -> !a.isEmpty())
                .forEach(output::progress);
          }
          return role.equals("hub")
              ? HubFolder.open(dir).enrolled().name()
              : UnitFolder.read(dir).self().name();
        });
    Thread.ofPlatform().start(job);
    return Futures.resultOf(job);
  }
}
