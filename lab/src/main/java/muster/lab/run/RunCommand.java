package muster.lab.run;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import muster.cli.cluster.BudgetOptions;
import muster.cli.cluster.FreePorts;
import muster.cli.shell.CommandFailure;
import muster.cli.shell.Exit;
import muster.cli.shell.Output;
import muster.lab.history.HistoryFile;
import muster.lab.report.CheckCommand;
import muster.lab.rig.NodePlacement;
import muster.lab.rig.Outside;
import muster.lab.rig.ProcessStatus;
import muster.lab.rig.RunPlan;
import muster.lab.rig.Staging;
import muster.lab.scenario.BadScenarioException;
import muster.lab.scenario.Scenario;
import muster.lab.scenario.ScenarioFile;
import muster.lab.scenario.Timeline;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;
import picocli.CommandLine.TypeConversionException;

/** {@code muster scenario run}. */
@Command(name = "run", description = "Run a scenario file on real hub processes, then check it.")
public final class RunCommand implements Callable<Integer> {
  private static final int SPREAD_BASE_PORT = 7400;
  private static final int MAX_PORT = 65_535;
  private static final int MAX_SLOW = 100;

  /** Each takes three threads and about eight open files. */
  private static final int MAX_WHOLE_UNITS = 2_000;

  @Parameters(paramLabel = "FILE", description = "A scenario; see docs/scenarios.md.")
  private Path file;

  @Option(
      names = "--out",
      paramLabel = "DIR",
      required = true,
      description = "Where the history, the logs and the report go.")
  private Path out;

  @Option(
      names = "--data",
      paramLabel = "DIR",
      description = "Where the nodes keep their data (default: the --out folder).")
  private @Nullable Path data;

  @Option(names = "--keep", description = "Keep the nodes' data afterwards.")
  private boolean keep;

  @Option(names = "--seed", paramLabel = "S", description = "Use this seed, not the file's.")
  private @Nullable Long seed;

  @Option(
      names = "--until",
      paramLabel = "SECONDS",
      description = "End the load and the events at this time, and then settle.")
  private @Nullable Integer untilSeconds;

  @Option(
      names = "--slow",
      paramLabel = "K",
      description =
          "Slow every clock K times, so that a core does the work of K. It implies --lean, and needs cc.")
  private @Nullable Double slow;

  @Option(
      names = "--lean",
      description = "Keep the units' outboxes in memory (the default above 2,000 units a machine).")
  private boolean lean;

  @Option(
      names = "--load-cores",
      paramLabel = "N",
      description =
          "Keep N cores for the units and readers, and let the hubs share the rest (default with --slow: an eighth).")
  private @Nullable Integer loadCores;

  @Spec private CommandSpec command;

  @Mixin private BudgetOptions budget;

  @Option(
      names = "--base-port",
      paramLabel = "P",
      description = "Hub i listens on port P + i (default: free ports, or 7400 with --hosts).")
  private @Nullable Integer basePort;

  @ArgGroup(exclusive = false, heading = "%nOne machine's part of a run on many:%n")
  private @Nullable Spread spread;

  @Mixin private Output output;

  private static final class Spread {
    @Option(
        names = "--hosts",
        paramLabel = "FILE",
        required = true,
        description = "A line for each machine: HOST, HOST hubs, or HOST units.")
    Path hosts;

    @Option(
        names = "--index",
        paramLabel = "I",
        required = true,
        description = "This machine's place in the hosts file, from 0.")
    int index;

    @Option(
        names = "--start-at",
        paramLabel = "TIME",
        required = true,
        converter = TimeConverter.class,
        description = "Time zero, as Unix seconds or like 2030-01-31T12:00:00Z.")
    Instant startAt;

    @Option(
        names = "--outside",
        paramLabel = "WHAT",
        split = ",",
        description = "What you apply to the machines yourself: links, partitions, power.")
    @Nullable List<Outside> outside;
  }

  private static final class TimeConverter implements ITypeConverter<Instant> {
    @Override
    public Instant convert(String text) {
      try {
        return text.matches("\\d{1,11}(\\.\\d+)?")
            ? Instant.ofEpochMilli(Math.round(Double.parseDouble(text) * 1000))
            : OffsetDateTime.parse(text).toInstant();
      } catch (DateTimeParseException e) {
        throw new TypeConversionException("give Unix seconds, or a time like 2030-01-31T12:00:00Z");
      }
    }
  }

  private record Part(int machine, int machines, String out, List<String> crashes) {}

  @Override
  public Integer call() throws IOException, InterruptedException {
    String text;
    RunPlan plan;
    try {
      text = ScenarioFile.validText(file);
      text = seed == null ? text : ScenarioFile.withSeed(text, seed);
      if (untilSeconds != null) {
        CommandFailure.requireWithin("--until", untilSeconds, 1, Integer.MAX_VALUE);
        text = ScenarioFile.until(text, untilSeconds);
      }
      plan = plan(ScenarioFile.parse(text));
    } catch (BadScenarioException e) {
      throw CommandFailure.badInput(e.getMessage() + ".", "docs/scenarios.md has the format.");
    }
    if (plan.staging().lean() && plan.scenario().hasAttachments()) {
      throw CommandFailure.badInput(
          "Lean units send no attachments.",
          "Leave out --lean and --slow, and have at most 2,000 units on a machine.");
    }
    if (slow != null && !SlowMotion.isOn()) {
      return runInSlowMotion(plan.staging());
    }
    Instant startAt = spread == null ? null : spread.startAt;
    List<String> crashes;
    try (OrderlyExit _ = new OrderlyExit();
        Workspace workspace = Workspace.open(plan, text, startAt, out, data, output)) {
      // A part of a run on many machines can be taken up again if it is cut short.
      workspace.keepData(keep || startAt != null);
      crashes = new Runner(plan, workspace.folder(), out, output).run(startAt, _ -> {});
      workspace.keepData(keep);
    }
    int exitCode =
        plan.machines() == 1 && slow == null ? CheckCommand.check(List.of(out), output) : Exit.DONE;
    if (plan.machines() > 1) {
      output.result(
          new Part(plan.machine(), plan.machines(), out.toString(), crashes),
          "This machine's part is in %s. Check all %d parts with: muster scenario check DIR..."
              .formatted(out, plan.machines()));
    }
    Runner.requireNone(crashes, out);
    return exitCode;
  }

  /** Gives this command to a process with slow clocks, and then checks the history on all cores. */
  private int runInSlowMotion(Staging staging) throws IOException, InterruptedException {
    List<String> arguments = command.root().commandLine().getParseResult().originalArgs();
    int exitCode;
    try (OrderlyExit _ = new OrderlyExit();
        SlowMotion library = SlowMotion.build()) {
      Process run =
          library
              .java(staging.slow(), staging.loadCores(), "muster.lab.LabMain", arguments)
              .inheritIO()
              .start();
      try {
        exitCode = run.waitFor();
      } finally {
        run.destroy();
        run.onExit().join();
      }
    }
    boolean ran = exitCode != Exit.BAD_INPUT && Files.exists(out) && !HistoryFile.in(out).isEmpty();
    return ran ? Math.max(exitCode, CheckCommand.check(List.of(out), output)) : exitCode;
  }

  private Staging staging(int localUnits) throws IOException {
    if (slow != null && (spread != null || !(slow >= 1 && slow <= MAX_SLOW))) {
      throw CommandFailure.badInput(
          "--slow takes a factor from 1 to " + MAX_SLOW + ", and only on one machine.",
          "docs/scenarios.md says how to choose it.");
    }
    int apart = 0;
    if (loadCores != null || slow != null) {
      int cores = ProcessStatus.allowedCores().size();
      apart = loadCores != null ? loadCores : Math.ceilDiv(cores, 8);
      CommandFailure.requireWithin("--load-cores", apart, 1, cores - 1);
    }
    return new Staging(
        slow == null ? 1 : slow, lean || slow != null || localUnits > MAX_WHOLE_UNITS, apart);
  }

  private RunPlan plan(Scenario scenario) throws IOException {
    Set<Outside> outside =
        spread == null || spread.outside == null ? Set.of() : Set.copyOf(spread.outside);
    if (!scenario.bottlenecks().isEmpty() && !outside.contains(Outside.LINKS)) {
      throw CommandFailure.badInput(
          "Separate processes cannot emulate a link that they share.",
          "Play this file with muster sim, or shape the links yourself and say --outside links.");
    }
    NodePlacement placement =
        spread == null ? NodePlacement.ONE_MACHINE : NodePlacement.read(spread.hosts);
    int machine = spread == null ? 0 : spread.index;
    CommandFailure.requireWithin("--index", machine, 0, placement.hosts().size() - 1);
    int firstPort =
        basePort != null
            ? basePort
            : spread != null ? SPREAD_BASE_PORT : FreePorts.consecutive(scenario.hubs());
    CommandFailure.requireWithin("--base-port", firstPort, 1, MAX_PORT - scenario.hubs() + 1);
    if (spread != null && spread.startAt.plusMillis(scenario.endMillis()).isBefore(Instant.now())) {
      throw CommandFailure.badInput(
          "A run that started at " + spread.startAt + " is over.",
          "Give a --start-at that leaves every machine time to start its hubs.");
    }
    return new RunPlan(
        scenario,
        Timeline.of(scenario),
        budget.quorumOfScenario(scenario.hubs()),
        placement,
        machine,
        firstPort,
        outside,
        staging(placement.unitsOn(machine, scenario.units()).size()));
  }
}
