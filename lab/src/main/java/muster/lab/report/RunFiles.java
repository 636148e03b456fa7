package muster.lab.report;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import muster.cli.shell.CommandFailure;
import muster.lab.history.History;
import muster.lab.history.HistoryFile;
import muster.lab.scenario.BadScenarioException;
import muster.lab.scenario.Scenario;
import muster.lab.scenario.ScenarioFile;
import muster.proof.codec.MalformedException;

/** The scenario and the histories from the output folders of one run, with every machine there. */
record RunFiles(Scenario scenario, List<History> histories, long historyBytes) {
  private static final String WAY_OUT = "Give the --out folder of each machine of one run, once.";

  static RunFiles read(List<Path> folders) throws IOException {
    Scenario scenario = scenarioIn(folders.getFirst());
    List<History> histories = new ArrayList<>();
    long bytes = 0;
    for (Path folder : folders) {
      require(scenarioIn(folder).equals(scenario), folder + " is from another scenario or seed.");
      for (Path file : HistoryFile.in(folder)) {
        bytes += Files.size(file);
        try {
          History history = HistoryFile.read(Files.readAllBytes(file));
          if (history != null) {
            histories.add(history);
          }
        } catch (MalformedException e) {
          throw CommandFailure.badInput(
              file + " cannot be read: " + e.getMessage() + ".", "Copy it from its machine again.");
        }
      }
    }
    requireOneWholeRun(scenario, histories);
    return new RunFiles(scenario, histories, bytes);
  }

  private static Scenario scenarioIn(Path folder) {
    Path file = folder.resolve("scenario.json");
    require(Files.isRegularFile(file), folder + " has no scenario.json.");
    try {
      return ScenarioFile.read(file);
    } catch (BadScenarioException e) {
      throw CommandFailure.badInput(e.getMessage() + ".", WAY_OUT);
    }
  }

  private static void requireOneWholeRun(Scenario scenario, List<History> histories) {
    require(!histories.isEmpty(), "There is no history to check.");
    History.Origin first = histories.getFirst().origin();
    require(
        first.cluster().unitIds().size() == scenario.units(),
        "The histories are not from the scenario in scenario.json.");
    Set<Integer> machines = new HashSet<>();
    Set<History.Origin> seen = new HashSet<>();
    for (History history : histories) {
      History.Origin origin = history.origin();
      require(
          origin.cluster().equals(first.cluster())
              && origin.startEpochMillis() == first.startEpochMillis(),
          "The histories are from different runs.");
      require(seen.add(origin), "Machine " + origin.machine() + " is given twice.");
      machines.add(origin.machine());
    }
    List<Integer> absent =
        IntStream.range(0, first.machines())
            .boxed()
            .filter(each -> !machines.contains(each))
            .toList();
    require(absent.isEmpty(), "There is no history from machines " + absent + ".");
  }

  private static void require(boolean holds, String otherwise) {
    if (!holds) {
      throw CommandFailure.badInput(otherwise, WAY_OUT);
    }
  }
}
