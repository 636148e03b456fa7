package muster.lab.timed;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import muster.cli.shell.CommandFailure;
import muster.cli.shell.Exit;
import muster.cli.shell.Output;
import muster.lab.draw.FaultFamily;
import muster.lab.draw.SmallDraw;
import muster.lab.report.RunReport;
import muster.lab.wait.Waits;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code muster sim waits}. */
@Command(
    name = "waits",
    description =
        "Draw a small network and a fault for each seed, and judge how long records wait.")
public final class WaitsCommand implements Callable<Integer> {
  /**
   * One run.
   *
   * @param broken the promises that it broke, or what a node threw
   */
  private record Played(
      String family, long seed, int crashes, int liars, List<String> broken, Waits waits) {
    boolean failed() {
      return !broken.isEmpty() || !waits.tooLong().isEmpty();
    }
  }

  @Mixin private SeedPool seeds;

  @Option(
      names = "--family",
      paramLabel = "NAME",
      description = "Draw only this one of ${COMPLETION-CANDIDATES} (default: each in turn).")
  private @Nullable FaultFamily family;

  @Option(
      names = "--out",
      paramLabel = "DIR",
      description = "Keep each run's scenario, history, traces and logs in a folder here.")
  private @Nullable Path out;

  @Mixin private Output output;

  @Override
  public Integer call() throws IOException, InterruptedException {
    List<Played> runs = seeds.play(this::play);
    if (!output.json()) {
      Map<String, List<Played>> byFamily =
          runs.stream()
              .collect(Collectors.groupingBy(Played::family, TreeMap::new, Collectors.toList()));
      output.line(row("", "runs", "failed", "broken", "stall or hangover") + heads());
      byFamily.forEach((name, own) -> output.line(counts(name, own)));
      output.line(counts("all", runs));
    }
    return runs.stream().anyMatch(Played::failed) ? Exit.FAILED : Exit.DONE;
  }

  private Played play(long seed) throws IOException {
    FaultFamily drawn = family == null ? FaultFamily.ofSeed(seed) : family;
    SmallDraw draw = SmallDraw.of(drawn, seed);
    Playback playback = new Playback(draw.quorum(), Hardware.MEASURED, 1);
    List<String> broken = new ArrayList<>();
    Waits waits = new Waits(List.of(), List.of(), null);
    try {
      RunReport report =
          out == null
              ? playback.play(draw.text())
              : playback.play(draw.text(), out.resolve(draw.name()), _ -> {});
      report.violations().forEach(violation -> broken.add(violation.kind()));
      waits = report.waits();
    } catch (CommandFailure e) {
      throw e;
    } catch (RuntimeException e) {
      broken.add("a node threw " + e);
    }
    int crashes = draw.quorum().crashes();
    Played run = new Played(drawn.toString(), seed, crashes, draw.quorum().liars(), broken, waits);
    print(draw.name(), run);
    return run;
  }

  private synchronized void print(String name, Played run) {
    if (output.json() || run.failed()) {
      output.result(
          run,
          "%s (--crashes %d --liars %d): %swaits %s"
              .formatted(
                  name,
                  run.crashes,
                  run.liars,
                  run.broken.isEmpty() ? "" : "FAIL " + run.broken + "; ",
                  run.waits.verdict()));
      output.out().flush();
    }
  }

  private static String heads() {
    StringBuilder heads = new StringBuilder();
    for (Waits.Kind kind : Waits.Kind.values()) {
      heads.append("%12s".formatted(kind));
    }
    return heads + "  missed goal";
  }

  private static String counts(String name, List<Played> runs) {
    List<Waits> waits = runs.stream().map(Played::waits).toList();
    long failed = runs.stream().filter(Played::failed).count();
    StringBuilder line =
        new StringBuilder(
            row(
                name,
                runs.size(),
                failed + " (" + Math.ceilDiv(100 * failed, runs.size()) + "%)",
                runs.stream().filter(run -> !run.broken.isEmpty()).count(),
                waits.stream()
                    .filter(it -> it.failed(Waits.Kind.STALL) || it.failed(Waits.Kind.HANGOVER))
                    .count()));
    for (Waits.Kind kind : Waits.Kind.values()) {
      line.append("%12d".formatted(waits.stream().filter(it -> it.failed(kind)).count()));
    }
    long missed =
        waits.stream()
            .filter(it -> !it.hangovers().stream().allMatch(Waits.Hangover::metGoal))
            .count();
    return line + "%13d".formatted(missed);
  }

  private static String row(String name, Object runs, Object failed, Object broken, Object late) {
    return "%-10s%6s%13s%8s%19s".formatted(name, runs, failed, broken, late);
  }
}
