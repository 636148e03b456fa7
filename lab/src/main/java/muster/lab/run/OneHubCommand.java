package muster.lab.run;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import muster.cli.cluster.BudgetOptions;
import muster.cli.cluster.FreePorts;
import muster.cli.shell.CommandFailure;
import muster.cli.shell.Exit;
import muster.cli.shell.Output;
import muster.lab.history.History;
import muster.lab.history.HistoryFile;
import muster.lab.history.Read;
import muster.lab.load.RunClock;
import muster.lab.rig.NodePlacement;
import muster.lab.rig.Outside;
import muster.lab.rig.ProcessStatus;
import muster.lab.rig.RunPlan;
import muster.lab.rig.Staging;
import muster.lab.scenario.BadScenarioException;
import muster.lab.scenario.Scenario;
import muster.lab.scenario.ScenarioFile;
import muster.lab.scenario.Skew;
import muster.lab.scenario.Timeline;
import muster.lab.standin.StandIns;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code muster scenario one-hub}. */
@Command(
    name = "one-hub",
    description = "Measure one real hub under a scenario's load, among stand-ins for the others.")
public final class OneHubCommand implements Callable<Integer> {
  /** What the stand-ins keep of each record beyond its payload, with room to spare. */
  private static final double HEAP_FOR_EACH_PAYLOAD_BYTE = 3;

  @Parameters(
      paramLabel = "FILE",
      description = "A scenario. Its events after time 0 and its preloads are left out.")
  private Path file;

  @Option(
      names = "--out",
      paramLabel = "DIR",
      required = true,
      description = "Where the hub's data and log go.")
  private Path out;

  @Option(
      names = "--seconds",
      paramLabel = "S",
      defaultValue = "40",
      description = "How long the load lasts (default: ${DEFAULT-VALUE}).")
  private int seconds;

  @Option(
      names = "--rate",
      paramLabel = "R",
      description = "Records a second (default: the file's highest).")
  private @Nullable Integer rate;

  @Option(
      names = "--ramp",
      paramLabel = "S",
      description = "Reach that rate only after so many seconds.")
  private int rampSeconds;

  @Option(
      names = "--hub",
      paramLabel = "N",
      description = "Which hub is real (default: the one with the most even share).")
  private @Nullable Integer hub;

  @Option(
      names = "--bundle-ms",
      paramLabel = "MS",
      defaultValue = "23",
      description = "How often each stand-in sends records (default: ${DEFAULT-VALUE}).")
  private int bundleMillis;

  @Option(
      names = "--report-ms",
      paramLabel = "MS",
      defaultValue = "215",
      description = "How often each sends an inventory (default: ${DEFAULT-VALUE}).")
  private int reportMillis;

  @Option(
      names = "--signing-pct",
      paramLabel = "P",
      defaultValue = "58",
      description = "How many in a hundred want the hub's receipts (default: ${DEFAULT-VALUE}).")
  private int signingPercent;

  @Option(
      names = "--cores",
      paramLabel = "N",
      description = "How many cores the hub may run on (default: half of them).")
  private @Nullable Integer cores;

  @Mixin private BudgetOptions budget;
  @Mixin private Output output;

  private record Outcome(
      List<OneHubMeter.Period> seconds,
      OneHubMeter.Period secondHalf,
      OneHubReads readsInSecondHalf,
      long freshReads,
      long complete) {}

  @Override
  public Integer call() throws IOException, InterruptedException, ExecutionException {
    CommandFailure.requireWithin("--seconds", seconds, 2, 3_600);
    CommandFailure.requireWithin("--signing-pct", signingPercent, 0, 100);
    CommandFailure.requireWithin("--ramp", rampSeconds, 0, seconds);
    CommandFailure.requireWithin("--bundle-ms", bundleMillis, 1, 1_000);
    CommandFailure.requireWithin("--report-ms", reportMillis, 1, 1_000);
    String text;
    RunPlan plan;
    try {
      text = ScenarioFile.steady(ScenarioFile.validText(file), rate, rampSeconds, seconds);
      plan = plan(ScenarioFile.parse(text));
    } catch (BadScenarioException e) {
      throw CommandFailure.badInput(e.getMessage() + ".", "docs/scenarios.md has the format.");
    }
    List<OneHubMeter.Period> each = new ArrayList<>();
    OneHubMeter.Period half = run(plan, text, each).between(seconds / 2, seconds);
    History history =
        Objects.requireNonNull(
            HistoryFile.read(Files.readAllBytes(HistoryFile.in(out).getFirst())));
    OneHubReads timed = OneHubReads.between(history, seconds / 2 * 1_000L, seconds * 1_000L);
    List<Read> reads = history.all(Read.class);
    List<Read> fresh =
        reads.stream()
            .filter(read ->
                read.purpose() == Read.Purpose.COVER && !(read.reply() instanceof Read.Skipped))
            .toList();
    long complete = fresh.stream().filter(Read::complete).count();
    output.result(
        new Outcome(each, half, timed, fresh.size(), complete),
        "%s\n%s\nµs a record at h%d: %s.\n%s\n%d of %d fresh reads were complete."
            .formatted(
                OneHubMeter.HEADING,
                half.row(),
                plan.localHubs().getFirst(),
                half.threads(),
                timed.text(),
                complete,
                fresh.size()));
    if (reads.stream().anyMatch(read -> read.reply() instanceof Read.Rejected)
        || reads.stream()
            .noneMatch(read -> read.purpose() == Read.Purpose.FINAL && read.complete())) {
      throw CommandFailure.failed(
          "The hub gave a bad proof, or no complete one at the end.",
          "Its log is in " + out.resolve("logs") + ".");
    }
    return Exit.DONE;
  }

  private OneHubMeter run(RunPlan plan, String text, List<OneHubMeter.Period> each)
      throws IOException, InterruptedException, ExecutionException {
    int real = plan.localHubs().getFirst();
    OneHubMeter meter = new OneHubMeter();
    output.progress("Making the stand-ins' bundles.");
    try (OrderlyExit _ = new OrderlyExit();
        Workspace workspace = Workspace.open(plan, text, null, out, null, output);
        StandIns standIns =
            new StandIns(
                plan.scenario(),
                plan.cluster(),
                real,
                new StandIns.Habits(bundleMillis, reportMillis, signingPercent))) {
      standIns.start();
      CompletableFuture<RunClock> started = new CompletableFuture<>();
      FutureTask<OneHubMeter> metering =
          new FutureTask<>(() -> {
            standIns.play(started.get());
            meter.follow(
                workspace.folder().meters(real),
                standIns,
                started.get(),
                seconds,
                second -> {
                  if (each.isEmpty()) {
                    output.progress(OneHubMeter.HEADING);
                  }
                  each.add(second);
                  output.progress(second.row());
                });
            return meter;
          });
      Thread.ofPlatform().name("one-hub-meter").daemon().start(metering);
      List<String> crashes =
          new Runner(plan, workspace.folder(), out, output).run(null, started::complete);
      Runner.requireNone(crashes, out);
      return metering.get();
    }
  }

  private RunPlan plan(Scenario scenario) throws IOException {
    if (HEAP_FOR_EACH_PAYLOAD_BYTE * scenario.payloadBytes() > Runtime.getRuntime().maxMemory()) {
      throw CommandFailure.badInput(
          "The stand-ins' records would not fit in memory.",
          "Give fewer --seconds, or a lower --rate.");
    }
    int real = hub == null ? mostOrdinaryHub(scenario) : hub;
    CommandFailure.requireWithin("--hub", real, 0, scenario.hubs() - 1);
    int allCores = ProcessStatus.allowedCores().size();
    int hubCores = cores == null ? Math.ceilDiv(allCores, 2) : cores;
    CommandFailure.requireWithin("--cores", hubCores, 1, allCores);
    return new RunPlan(
        scenario,
        Timeline.of(scenario),
        budget.quorumOfScenario(scenario.hubs()),
        NodePlacement.ofOneHub(scenario, real),
        0,
        FreePorts.consecutive(scenario.hubs()),
        Set.of(Outside.LINKS),
        new Staging(1, true, allCores - hubCores));
  }

  private static int mostOrdinaryHub(Scenario scenario) {
    Skew weights = new Skew(scenario.units(), scenario.unitSkew());
    List<Integer> homes = scenario.firstHomes();
    double[] shares = new double[scenario.hubs()];
    for (int unit = 0; unit < homes.size(); unit++) {
      shares[homes.get(unit)] += weights.share(unit);
    }
    return IntStream.range(0, shares.length)
        .boxed()
        .min(Comparator.comparingDouble(each -> Math.abs(shares[each] - 1.0 / shares.length)))
        .orElseThrow();
  }
}
