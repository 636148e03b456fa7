package muster.cli.admin;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import muster.api.Words;
import muster.cli.shell.Exit;
import muster.cli.shell.Output;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code muster join}. */
@Command(name = "join", description = "Set up an invited or enrolled node, or refresh its roster.")
public final class JoinCommand implements Callable<Integer> {
  @Parameters(
      paramLabel = "DIR",
      description = "A new folder, or the one that `muster keygen` made.")
  private Path dir;

  @Mixin private Joining joining;
  @Mixin private Output output;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Joining.Joined joined = joining.join(dir, output);
    output.result(
        joined,
        "%s is %s %s%s.\n%s%s"
            .formatted(
                dir,
                joined.role(),
                joined.name(),
                joined.rosterSize() == 0
                    ? ""
                    : ", with a roster of " + Words.count(joined.rosterSize(), "record"),
                joined.advice().isEmpty() ? "" : joined.advice() + "\n",
                joined.start() == null
                    ? "It can write %s. If `muster unit` is running there, restart it."
                        .formatted(joined.awaitsAuthority() ? "other kinds meanwhile" : "now")
                    : "Start it with: muster hub " + dir));
    return joined.awaitsAuthority() ? Exit.NOT_YET : Exit.DONE;
  }
}
