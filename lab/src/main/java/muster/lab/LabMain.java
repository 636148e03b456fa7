package muster.lab;

import muster.cli.Commands;
import muster.lab.run.ScenarioCommand;
import muster.lab.sim.SimCommand;

/** The {@code muster} command with the lab's commands added. */
public final class LabMain {
  private LabMain() {}

  public static void main(String[] arguments) {
    System.exit(muster.cli.Main.run(commands(), arguments));
  }

  /** The product's commands and the lab's. */
  public static Commands commands() {
    Commands commands = Commands.product();
    // Showing it.
    commands.add("demo", muster.lab.demo.DemoCommand.class);

    // Testing a cluster.
    commands.add("scenario", ScenarioCommand.class);
    commands.add("drill", muster.lab.drill.DrillCommand.class);
    commands.add("sim", SimCommand.class);
    commands.add("large-store", muster.lab.large.LargeStoreCommand.class);
    commands.add("time-questions", muster.lab.large.QuestionBench.class);

    return commands;
  }
}
