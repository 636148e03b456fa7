package muster.lab.run;

import muster.lab.draw.DrawCommand;
import muster.lab.gather.GatherCommand;
import muster.lab.gather.SendCommand;
import muster.lab.report.CheckCommand;
import picocli.CommandLine.Command;

/** {@code muster scenario}. */
@Command(
    name = "scenario",
    description = "Run a cluster under load and faults, and check it against every promise.",
    subcommands = {
      DrawCommand.class,
      RunCommand.class,
      OneHubCommand.class,
      SendCommand.class,
      GatherCommand.class,
      CheckCommand.class
    })
public final class ScenarioCommand {}
