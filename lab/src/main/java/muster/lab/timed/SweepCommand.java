package muster.lab.timed;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import muster.cli.shell.CommandFailure;
import muster.cli.shell.Exit;
import muster.cli.shell.Output;
import muster.lab.draw.DrawOptions;
import muster.lab.draw.DrawPlan;
import muster.lab.draw.DrawnScenario;
import muster.lab.report.RunReport;
import muster.lab.report.Summary;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code muster sim sweep}. */
@Command(name = "sweep", description = "Draw a network for each seed, play it, and print one line.")
public final class SweepCommand implements Callable<Integer> {
  @Mixin private SeedPool seeds;

  @Option(
      names = "--out",
      paramLabel = "DIR",
      required = true,
      description = "Each run goes in a folder here, named by its seed.")
  private Path out;

  @Mixin private DrawOptions draws;
  @Mixin private HardwareOptions hardware;
  @Mixin private Output output;

  @Override
  public Integer call() throws IOException, InterruptedException {
    DrawPlan plan = draws.plan();
    Playback playback = new Playback(plan.quorum(), hardware.hardware(), 1);
    List<Boolean> passed = seeds.play(seed -> passes(playback, plan, seed));
    return passed.contains(false) ? Exit.FAILED : Exit.DONE;
  }

  private boolean passes(Playback playback, DrawPlan plan, long seed) throws IOException {
    String text = DrawnScenario.of(plan, seed).text();
    RunReport report;
    try {
      report = playback.play(text, out.resolve(Long.toString(seed)), _ -> {});
    } catch (CommandFailure e) {
      throw e;
    } catch (RuntimeException e) {
      output.progress("draw-" + seed + ": a node threw " + e + ". Replay it with muster sim.");
      return false;
    }
    synchronized (this) {
      output.result(report, Summary.line(report));
      output.out().flush();
    }
    return report.violations().isEmpty();
  }
}
