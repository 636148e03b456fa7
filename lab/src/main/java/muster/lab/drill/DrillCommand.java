package muster.lab.drill;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import java.util.concurrent.Callable;
import muster.cli.cluster.FreePorts;
import muster.cli.shell.CommandFailure;
import muster.cli.shell.Exit;
import muster.cli.shell.Output;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code muster drill}. */
@Command(
    name = "drill",
    description = "Put sampling and rebuilding to the test on 60 hub processes. Needs 12 GB.")
public final class DrillCommand implements Callable<Integer> {
  private record Line(boolean ok, String text) {}

  @Parameters(
      index = "0",
      paramLabel = "DRILL",
      description = "down, withheld, destroyed or cheats.")
  private String name;

  @Parameters(index = "1", paramLabel = "DIR", description = "A new folder for the cluster.")
  private Path folder;

  @Option(names = "--base-port", paramLabel = "P", description = "The first of 60 ports.")
  private @Nullable Integer basePort;

  @Option(names = "--keep", description = "Leave the hubs' folders and logs.")
  private boolean keep;

  @Mixin private Output output;

  private boolean missed;

  private interface Drill {
    void run(Drills drills) throws IOException, InterruptedException;
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    Drill drill =
        switch (name) {
          case "down" -> Drills::down;
          case "withheld" -> Drills::withheld;
          case "destroyed" -> Drills::destroyed;
          case "cheats" -> Drills::cheats;
          default ->
              throw CommandFailure.badInput(
                  "There is no drill called " + name + ".",
                  "Name down, withheld, destroyed or cheats.");
        };
    if (Files.exists(folder)) {
      throw CommandFailure.badInput(folder + " already exists.", "Name a new folder.");
    }
    Fleet fleet =
        new Fleet(folder, basePort != null ? basePort : FreePorts.consecutive(Fleet.HUBS));
    try (fleet) {
      drill.run(new Drills(fleet, this::note));
    } finally {
      if (!keep) {
        fleet.delete();
      }
    }
    return missed ? Exit.FAILED : Exit.DONE;
  }

  @SuppressWarnings("AnnotateFormatMethod") // The annotation would be a dependency of its own.
  private void note(boolean asPromised, String what, Object... values) {
    missed |= !asPromised;
    String text = String.format(Locale.ROOT, what, values);
    output.result(new Line(asPromised, text), (asPromised ? "ok      " : "MISSED  ") + text);
    output.out().flush();
  }
}
