package muster.lab.draw;

import java.util.EnumSet;
import java.util.Set;
import muster.cli.shell.CommandFailure;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The flags that say what to draw. */
public final class DrawOptions {
  @Option(names = "--hubs", paramLabel = "N", description = "How many hubs (default: 60).")
  private int hubs = 60;

  @Option(
      names = "--rate",
      paramLabel = "N",
      description = "Records a second at the peak, for which links are sized (default: 20000).")
  private int rate = 20_000;

  @Option(names = "--seconds", paramLabel = "N", description = "How long (default: 150).")
  private int seconds = 150;

  @Option(
      names = "--with",
      paramLabel = "WHAT",
      split = ",",
      description = "Add any of: bottleneck, resizing, thin_units, returning_units, bare_quorum.")
  private Set<Hardship> hardships = EnumSet.noneOf(Hardship.class);

  @Option(
      names = "--load",
      paramLabel = "SHARE",
      description = "Make the peak this share of what the links carry, such as 0.85 or 2.")
  private @Nullable Double load;

  @Option(names = "--no-faults", description = "Leave out the outage and the other usual events.")
  private boolean noFaults;

  public DrawPlan plan() {
    CommandFailure.requireWithin("--hubs", hubs, 10, 500);
    CommandFailure.requireWithin("--rate", rate, 1_000, 1_000_000);
    CommandFailure.requireWithin("--seconds", seconds, 30, 3_600);
    if (load != null && !(load > 0 && load <= 5)) {
      throw CommandFailure.badInput("--load is out of range.", "Give a share above 0, up to 5.");
    }
    return new DrawPlan(hubs, rate, seconds, Set.copyOf(hardships), load, !noFaults);
  }
}
