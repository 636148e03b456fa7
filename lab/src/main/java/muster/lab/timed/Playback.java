package muster.lab.timed;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.LongConsumer;
import muster.cli.shell.CommandFailure;
import muster.io.disk.FolderDisk;
import muster.lab.history.History;
import muster.lab.history.HistoryFile;
import muster.lab.report.CheckCommand;
import muster.lab.report.RunReport;
import muster.lab.scenario.Scenario;
import muster.lab.scenario.ScenarioFile;
import muster.proof.roster.Quorum;

/** Plays scenarios in virtual time, and leaves in a folder what a real run would. */
record Playback(Quorum quorum, Hardware hardware, int threads) {
  /**
   * @param text a valid scenario
   * @param progress is told each second of virtual time
   */
  RunReport play(String text, Path out, LongConsumer progress) throws IOException {
    Files.createDirectories(out);
    if (!HistoryFile.in(out).isEmpty()) {
      throw CommandFailure.badInput(
          out + " holds an earlier run.", "Name another --out folder, or delete that one.");
    }
    Files.writeString(out.resolve("scenario.json"), text);
    record(ScenarioFile.parse(text), out, progress);
    return CheckCommand.writeReport(List.of(out));
  }

  /** The same, with nothing left on disk. */
  RunReport play(String text) {
    Scenario scenario = ScenarioFile.parse(text);
    return CheckCommand.report(
        scenario, new TimedRun(scenario, quorum, hardware).play(threads, _ -> {}));
  }

  private void record(Scenario scenario, Path out, LongConsumer progress) throws IOException {
    TimedRun run = new TimedRun(scenario, quorum, hardware);
    try {
      History history = run.play(threads, progress);
      try (HistoryFile file = HistoryFile.create(FolderDisk.at(out), history.origin())) {
        file.append(history.observations());
      }
    } finally {
      run.writeLogs(out.resolve("logs"));
    }
  }
}
