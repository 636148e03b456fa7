package muster.lab.timed;

import java.io.IOException;
import java.nio.file.Path;
import muster.cli.cluster.BudgetOptions;
import muster.cli.shell.CommandFailure;
import muster.cli.shell.Output;
import muster.lab.report.CheckCommand;
import muster.lab.report.RunReport;
import muster.lab.scenario.BadScenarioException;
import muster.lab.scenario.Scenario;
import muster.lab.scenario.ScenarioFile;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** How {@code muster sim} plays scenario files. */
public final class PlayOptions {
  private static final int PROGRESS_SECONDS = 20;

  @Option(
      names = "--out",
      paramLabel = "DIR",
      description = "Where a scenario's history, traces and report go.")
  private @Nullable Path out;

  @Option(names = "--seed", paramLabel = "S", description = "Use this seed, not the file's.")
  private @Nullable Long seed;

  @Mixin private BudgetOptions budget;

  @Option(
      names = "--threads",
      paramLabel = "N",
      description = "Use this many threads (default: 4). The run is the same.")
  private int threads = 4;

  @Mixin private HardwareOptions hardware;

  /** Plays the file, checks the run, and returns the exit code. */
  public int play(Path file, Output output) throws IOException {
    if (out == null) {
      throw CommandFailure.badInput("The report needs a folder.", "Name one with --out DIR.");
    }
    CommandFailure.requireWithin("--threads", threads, 1, 256);
    String text;
    Scenario scenario;
    try {
      text = ScenarioFile.validText(file);
      text = seed == null ? text : ScenarioFile.withSeed(text, seed);
      scenario = ScenarioFile.parse(text);
    } catch (BadScenarioException e) {
      throw CommandFailure.badInput(e.getMessage() + ".", "docs/scenarios.md has the format.");
    }
    Playback playback =
        new Playback(budget.quorumOfScenario(scenario.hubs()), hardware.hardware(), threads);
    RunReport report =
        playback.play(
            text,
            out,
            second -> {
              if (second > 0 && second % PROGRESS_SECONDS == 0) {
                output.progress("Simulated " + second + " s.");
              }
            });
    return CheckCommand.print(report, out, output);
  }
}
