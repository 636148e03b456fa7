package muster.cli.cluster;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import muster.api.Words;
import muster.cli.shell.Exit;
import muster.cli.shell.Output;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code muster down}. */
@Command(name = "down", description = "Stop each hub of a cluster. Their data stays.")
public final class DownCommand implements Callable<Integer> {
  @Parameters(paramLabel = "DIR", description = "The folder that `muster init` made.")
  private Path dir;

  @Mixin private Output output;

  private record Down(List<String> stopped) {}

  @Override
  public Integer call() throws IOException, InterruptedException {
    List<Path> stopped = BackgroundHubs.stop(ClusterFolder.open(dir).presentHubs());
    output.result(
        new Down(UpCommand.names(stopped)), "Stopped " + Words.count(stopped.size(), "hub") + ".");
    return Exit.DONE;
  }
}
