package muster.lab.report;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import muster.cli.shell.Exit;
import muster.cli.shell.Output;
import muster.lab.history.History;
import muster.lab.scenario.Scenario;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code muster scenario check}. */
@Command(
    name = "check",
    description = "Check a run's histories against every promise, and write its report.")
public final class CheckCommand implements Callable<Integer> {
  private static final String PAGE = "report.html";

  @Parameters(
      paramLabel = "DIR",
      arity = "1..*",
      description = "Each machine's --out folder. The report goes in the first.")
  private List<Path> folders;

  @Mixin private Output output;

  @Override
  public Integer call() throws IOException {
    return check(folders, output);
  }

  /** Writes the report into the first folder, prints its summary, and returns the exit code. */
  public static int check(List<Path> folders, Output output) throws IOException {
    output.progress("Checking the history.");
    return print(writeReport(folders), folders.getFirst(), output);
  }

  /** Judges the histories in these folders, and writes the report into the first. */
  public static RunReport writeReport(List<Path> folders) throws IOException {
    RunFiles files = RunFiles.read(folders);
    RunReport report =
        Figures.of(FinishedRun.judge(files.scenario(), files.histories()), files.historyBytes());
    Path page = folders.getFirst().resolve(PAGE);
    new ObjectMapper()
        .setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
        .writerWithDefaultPrettyPrinter()
        .writeValue(page.resolveSibling("report.json").toFile(), report);
    Files.writeString(page, HtmlReport.of(report));
    Files.writeString(page.resolveSibling("stages.svg"), StagePlots.file(report));
    Files.write(page.resolveSibling("trace.csv"), new Traces(files.histories()).table());
    return report;
  }

  /** Judges one machine's history, and writes nothing. */
  public static RunReport report(Scenario scenario, History history) {
    return Figures.of(FinishedRun.judge(scenario, List.of(history)), 0);
  }

  /** Prints the summary of the report in that folder, and returns the exit code. */
  public static int print(RunReport report, Path folder, Output output) {
    Path page = folder.resolve(PAGE);
    output.result(report, Summary.text(report) + "Plots are in " + page + ", beside report.json.");
    return report.violations().isEmpty() ? Exit.DONE : Exit.FAILED;
  }
}
