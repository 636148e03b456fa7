package muster.lab.draw;

import java.util.concurrent.Callable;
import muster.cli.shell.Exit;
import muster.cli.shell.Output;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code muster scenario draw}. */
@Command(
    name = "draw",
    description =
        "Print a scenario of unequal links, a surge and faults, which the links can carry.")
public final class DrawCommand implements Callable<Integer> {
  @Parameters(paramLabel = "SEED", description = "One seed always gives the same draw.")
  private long seed;

  @Mixin private DrawOptions options;
  @Mixin private Output output;

  @Override
  public Integer call() {
    DrawnScenario drawn = DrawnScenario.of(options.plan(), seed);
    drawn.text().lines().forEach(output::line);
    output.progress(drawn.description());
    return Exit.DONE;
  }
}
