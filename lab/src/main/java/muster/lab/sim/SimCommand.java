package muster.lab.sim;

import java.io.IOException;
import java.nio.file.Path;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.stream.LongStream;
import muster.cli.shell.CommandFailure;
import muster.cli.shell.Exit;
import muster.cli.shell.Output;
import muster.lab.scenario.SeedRange;
import muster.lab.sim.Simulation.Extra;
import muster.lab.timed.PlayOptions;
import muster.lab.timed.SweepCommand;
import muster.lab.timed.WaitsCommand;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code muster sim}. */
@Command(
    name = "sim",
    description = "Simulate clusters under faults. A seed always replays.",
    subcommands = {SweepCommand.class, WaitsCommand.class})
public final class SimCommand implements Callable<Integer> {
  private static final int MAX_FAILURES = 1_000;

  private record Failure(long seed, String cause) {}

  private record Summary(long seeds, List<Failure> failures, Map<String, Long> rarePaths) {}

  @Option(
      names = "--seeds",
      paramLabel = "A..B",
      description = "One seed, or a range that includes both ends.")
  private String seeds = "";

  @Parameters(
      paramLabel = "FILE",
      arity = "0..1",
      description = "A scenario to play in virtual time; see docs/simulator.md.")
  private @Nullable Path file;

  @Mixin private PlayOptions play;

  @Option(names = "--trace", description = "Prints each fault, and what the hubs log.")
  private boolean trace;

  @Option(names = "--marks", description = "Prints how often each rare path was reached.")
  private boolean showRarePaths;

  @Option(names = "--erasing", description = "Protects half of the records, and erases some.")
  private boolean erasing;

  @Option(names = "--granting", description = "Limits units, which write on regardless.")
  private boolean granting;

  @Option(names = "--attaching", description = "Sends files, and fails the disks of their shares.")
  private boolean attaching;

  @Mixin private Output output;

  @Override
  public Integer call() throws IOException {
    if ((file == null) == seeds.isEmpty()) {
      throw CommandFailure.badInput(
          "Give either a scenario file or --seeds.", "For example: muster sim --seeds 1..500");
    }
    return file != null ? play.play(file, output) : runSeeds();
  }

  private int runSeeds() {
    SeedRange range = SeedRange.parse(seeds);
    RarePaths rarePaths = new RarePaths();
    LongStream all = range.stream();
    List<Failure> failures =
        (trace ? all : all.parallel())
            .mapToObj(seed -> run(seed, rarePaths))
            .flatMap(Optional::stream)
            .limit(MAX_FAILURES)
            .toList();
    Summary summary = new Summary(range.count(), failures, rarePaths.counts());
    output.result(summary, describe(summary));
    return failures.isEmpty() ? Exit.DONE : Exit.FAILED;
  }

  private Optional<Failure> run(long seed, RarePaths rarePaths) {
    Simulation.Outcome outcome = Simulation.run(seed, extras(), trace ? output::progress : _ -> {});
    rarePaths.addAll(outcome.rarePaths());
    String cause = outcome.failure();
    if (cause == null) {
      return Optional.empty();
    }
    output.progress("seed " + seed + " failed at " + outcome.endMillis() + " ms: " + cause);
    return Optional.of(new Failure(seed, cause));
  }

  private Set<Extra> extras() {
    Set<Extra> extras = EnumSet.allOf(Extra.class);
    extras.removeIf(extra ->
        !switch (extra) {
          case ERASING -> erasing;
          case GRANTING -> granting;
          case ATTACHING -> attaching;
        });
    return extras;
  }

  private String describe(Summary summary) {
    StringBuilder text = new StringBuilder();
    if (showRarePaths) {
      summary
          .rarePaths()
          .forEach((path, count) -> text.append(String.format("%10d %s%n", count, path)));
    }
    text.append(summary.seeds() + " seeds, " + summary.failures().size() + " failed.");
    if (!summary.failures().isEmpty()) {
      long seed = summary.failures().getFirst().seed();
      text.append(
          " Replay one with: muster sim --seeds "
              + seed
              + (erasing ? " --erasing" : "")
              + (granting ? " --granting" : "")
              + (attaching ? " --attaching" : "")
              + " --trace");
    }
    return text.toString();
  }
}
