package muster.cli.cluster;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import muster.api.Words;
import muster.cli.shell.CommandFailure;
import muster.cli.shell.Exit;
import muster.cli.shell.Output;
import muster.hub.HubLock;
import muster.hub.NativeLibraries;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code muster up}. */
@Command(
    name = "up",
    description = "Start each hub of a cluster in the background, and return when they serve.")
public final class UpCommand implements Callable<Integer> {
  @Parameters(paramLabel = "DIR", description = "The folder that `muster init` made.")
  private Path dir;

  @Mixin private OriginOptions origins;
  @Mixin private Output output;
  @Spec private CommandSpec command;

  private record Up(List<String> started, List<String> alreadyRunning) {}

  @Override
  public Integer call() throws IOException, InterruptedException {
    NativeLibraries.load();
    List<String> options = origins.arguments();
    List<Path> stopped = new ArrayList<>();
    List<Path> running = new ArrayList<>();
    for (Path hub : ClusterFolder.open(dir).presentHubs()) {
      (HubLock.isHeld(hub) ? running : stopped).add(hub);
    }
    output.progress("Starting " + Words.count(stopped.size(), "hub") + ".");
    List<String> failures =
        BackgroundHubs.start(command.root().userObject().getClass(), stopped, options);
    if (!failures.isEmpty()) {
      throw CommandFailure.failed(
          String.join("\n", failures),
          "The other hubs are running. Fix the cause, and run `muster up " + dir + "` again.");
    }
    output.result(
        new Up(names(stopped), names(running)),
        "Started %s; %d already running. To stop: muster down %s"
            .formatted(Words.count(stopped.size(), "hub"), running.size(), dir));
    return Exit.DONE;
  }

  static List<String> names(List<Path> hubs) {
    return hubs.stream().map(hub -> hub.getFileName().toString()).toList();
  }
}
