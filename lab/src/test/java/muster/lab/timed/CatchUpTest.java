package muster.lab.timed;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.linesOf;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import muster.lab.report.Rejoins;
import muster.lab.report.RunReport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A hub returns far behind. The time is virtual. */
class CatchUpTest {
  private static final int PRELOADED_RECORDS = 26_000;

  @TempDir Path out;

  /**
   * It lacks 20,000 records, and has 6,000 that it alone holds. One copy of those takes its uplink
   * 7.3 s, and its program runs from 3.8 s.
   */
  @Test
  void bothWaysGoAtOnceAndCostOthersLittle() {
    assertThat(SeedVote.mostPass(seed -> othersP99WhileBothWaysGo(seed) < 260)).isTrue();
  }

  /** That is the slowest of about a hundred reads. All else must hold in each run. */
  private double othersP99WhileBothWaysGo(int seed) {
    RunReport report = passingRun("thin-holder", seed);
    Rejoins rejoins = requireNonNull(report.rejoins());
    assertThat(rejoins.hubs().getFirst().seconds()).isLessThan(6.5);
    assertThat(rejoins.hubs().getFirst().timesMissing()).isLessThan(1.2);
    long made = report.records().made();
    // Records of the last moments are still on their way.
    assertThat(heldInSecond(15, seed))
        .hasSize(8)
        .allMatch(held -> held > PRELOADED_RECORDS + made - 400);
    return requireNonNull(rejoins.othersDuringMs().p99());
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/satellite-catch-up-leaves-link-idle.md",
      withExceptions = AssertionError.class)
  void aSatelliteLinkIsKeptFullThoughAFewRecordsHaveMostOfTheBytes() {
    assertThat(passingRuns("satellite")).allMatch(run -> timesMinimum(run) < 1.55);
  }

  @Test
  void inManyRunsItIs() {
    assertThat(SeedVote.mostPass(seed -> timesMinimum(passingRun("satellite", seed)) < 1.55))
        .isTrue();
  }

  @Test
  void reportsLeaveRoomForRecordsOnAVeryThinDownlink() {
    assertThat(Plays.median(passingRuns("thin-downlink"), CatchUpTest::timesMinimum))
        .isLessThan(3.3);
  }

  /** Two donors slow down, and more comes past their answers than can wait in memory. */
  @Test
  void nothingIsFetchedTwiceForWantOfRoomBeyondAGap() throws IOException {
    RunReport report = Plays.play(Plays.scenario("slow-donors"), Hardware.MEASURED, 2, out);

    assertThat(report.violations()).isEmpty();
    assertThat(requireNonNull(report.rejoins()).hubs().getFirst().timesMissing()).isLessThan(1.15);
    assertThat(timesMinimum(report)).isLessThan(1.7);
  }

  private RunReport passingRun(String scenario, int seed) {
    try {
      RunReport report =
          Plays.play(
              Plays.scenario(scenario).put("seed", seed),
              Hardware.MEASURED,
              2,
              out.resolve("seed-" + seed));
      assertThat(report.violations()).isEmpty();
      return report;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private List<RunReport> passingRuns(String scenario) {
    List<RunReport> runs = Plays.playSeeds(scenario, 3, out);
    assertThat(runs).allMatch(run -> run.violations().isEmpty());
    return runs;
  }

  private static Double timesMinimum(RunReport run) {
    return requireNonNull(requireNonNull(run.rejoins()).hubs().getFirst().timesMinimum());
  }

  private List<Long> heldInSecond(int second, int seed) {
    List<String> lines = linesOf(out.resolve("seed-" + seed).resolve("trace.csv"), UTF_8);
    int column = List.of(lines.getFirst().split(",", -1)).indexOf("held_records");
    return lines.stream()
        .filter(line -> line.startsWith(second + ","))
        .map(line -> Long.valueOf(line.split(",", -1)[column]))
        .toList();
  }
}
