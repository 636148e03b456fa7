package muster.lab.run;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.EnumSet;
import java.util.Set;
import java.util.concurrent.Callable;
import muster.cli.cluster.HubProcess;
import muster.cli.shell.Exit;
import muster.hub.HubFolder;
import muster.hub.HubOptions;
import muster.hub.HubParts;
import muster.lab.load.RunClock;
import muster.lab.rig.Meters;
import muster.lab.rig.Outside;
import muster.lab.rig.RunFolder;
import muster.lab.scenario.Scenario;
import muster.lab.scenario.ScenarioFile;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/**
 * The main class of a scenario's hub: the real hub, in {@link HubEnvironment} that follow the file.
 */
public final class LabHub implements Callable<Integer> {
  @Parameters(index = "0")
  private Path runFolder;

  @Parameters(index = "1")
  private int index;

  @Option(names = "--outside")
  private Set<Outside> outside = EnumSet.noneOf(Outside.class);

  @Option(names = "--start-at")
  private @Nullable Instant startAt;

  private LabHub() {}

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new LabHub()).execute(arguments));
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    RunFolder run = new RunFolder(runFolder);
    Scenario scenario = ScenarioFile.read(run.scenario());
    HubFolder folder = HubFolder.open(run.cluster().hub(index));
    long startedMillis = startAt == null ? -1 : new RunClock(startAt).nowMillis();
    HubEnvironment surroundings =
        new HubEnvironment(scenario, outside, index, folder, startedMillis);
    if (startAt != null) {
      surroundings.follow(new RunClock(startAt));
    }
    Child.obeyRunner(start -> surroundings.follow(new RunClock(Instant.parse(start))));
    Meters meters = run.meters(index);
    HubParts parts = surroundings.parts(meters);
    HubProcess.run(folder, HubOptions.DEFAULT, parts, new MeterReader(meters, surroundings)::start);
    return Exit.FAILED;
  }
}
