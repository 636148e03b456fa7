package muster.lab.timed;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import muster.cli.cluster.BudgetOptions;
import muster.lab.history.History;
import muster.lab.history.HistoryFile;
import muster.lab.history.Observation;
import muster.lab.history.Stage;
import muster.lab.load.Workload;
import muster.lab.report.RunReport;
import muster.lab.scenario.Scenario;
import muster.lab.scenario.ScenarioFile;
import muster.lab.scenario.Timeline;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A hub with a thin uplink keeps saving for units that can use no other. Time is virtual. */
class FullUplinkTest {
  private static final int QUIET_UNIT = 1;
  private static final int REPORT_MILLIS = 10_000;
  private static final String QUIET_REPORT =
      """
      {"at_s": %s, "do": "burst", "on": "u%s", "records": 1}
      """
          .formatted(REPORT_MILLIS / 1_000, QUIET_UNIT);

  private static final String SHORT_CUT =
      """
      {"at_s": 8, "do": "partition", "sides": ["h0", "h1-2"], "for_s": 5}
      """;

  private final ObjectMapper json = new ObjectMapper();

  @TempDir Path out;

  @Test
  void aHubKeepsUpWithAUnitThatNearlyFillsItsUplink() throws IOException {
    assertKeepsSaving(play(1, 150, 2));
  }

  @Test
  void soItDoesAfterAShortCut() throws IOException {
    assertKeepsSaving(play(1, 150, 2, SHORT_CUT));
  }

  /** The backlog takes longer to send than the run has left, so it must be saved in parts. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "'do': 'partition', 'sides': ['h0', 'h1-2']",
        "'do': 'pause', 'on': 'h1-2'",
        "'do': 'disk_full', 'on': 'h1-2'"
      })
  void andInAnOverloadAfterItsPeersWereLongOutOfUse(String fault) throws IOException {
    RunReport run =
        play(2, 250, 2, "{'at_s': 8, 'for_s': 20, %s}".formatted(fault).replace('\'', '"'));

    assertThat(saved(run, 45, 60)).isGreaterThan(2_000);
  }

  /** The hub's one peer in the partition lists its records, and the others' pulls get no room. */
  @Test
  void andWhenOnlyTooFewOfItsPeersHaveTheEarlierRecords() throws IOException {
    String changes =
        """
        {"hubs": 5, "skew": {"units": 0, "hubs": 0}, "links": [{"on": "h0-1", "delay_ms": 20, "up_mbit": 2}],
         "events": [{"at_s": 8, "do": "partition", "sides": ["h0-1", "h2-4"], "for_s": 5}]}
        """;
    ObjectNode scenario = scenario(1, 200, 2).setAll(json.readValue(changes, ObjectNode.class));

    assertKeepsSaving(play(scenario));
  }

  @Test
  void aHubKeepsUpWithAUnitThatWasOnceRestoredFromABackup() throws IOException {
    assertThat(saved(playAfterAFork(), 30, 40)).isGreaterThan(1_000);
  }

  @Test
  void andWithThatUnitAfterAShortCut() throws IOException {
    String cut =
        """
        {"at_s": 20, "do": "partition", "sides": ["h0", "h1-2"], "for_s": 5}
        """;

    assertThat(saved(playAfterAFork(cut), 30, 40)).isGreaterThan(1_000);
  }

  @Test
  void andWhileTheBranchThatItLeftIsTheLongerOne() throws IOException {
    String events =
        """
        {"at_s": 0, "do": "link", "on": "h0", "up_mbit": 1000, "for_s": 9},
        {"at_s": 1.2, "do": "burst", "on": "u0", "records": 6000},
        {"at_s": 20, "do": "partition", "sides": ["h0", "h1-2"], "for_s": 5}
        """;

    assertThat(saved(playAfterAFork(events), 30, 40)).isGreaterThan(1_000);
  }

  @Test
  void aHubKeepsSavingThroughItsPeersThinDownlinks() throws IOException {
    assertSavesThroughThinDownlinks();
  }

  @Test
  void andThroughThoseDownlinksAfterACut() throws IOException {
    assertSavesThroughThinDownlinks(
        """
        {"at_s": 8, "do": "partition", "sides": ["h0", "h1-2"], "for_s": 8}
        """);
  }

  @Test
  void aQuietUnitsRecordIsSavedAheadOfABusyUnitsOverload() throws IOException {
    play(2, 100, 0.8, QUIET_REPORT);

    assertSavesTheQuietReportSoon();
  }

  @Test
  void soItIsAfterTheHubPauses() throws IOException {
    String pause =
        """
        {"at_s": 10.15, "do": "pause", "on": "h0", "for_s": 3}
        """;
    play(2, 100, 0.8, QUIET_REPORT, pause);

    assertSavesTheQuietReportSoon();
  }

  @Test
  void andAfterACutThatLostItsPush() throws IOException {
    play(2, 100, 0.8, QUIET_REPORT, SHORT_CUT);

    assertSavesTheQuietReportSoon();
  }

  /** The unit writes at least 5,250 records in these 35 seconds. */
  private static void assertKeepsSaving(RunReport run) {
    assertThat(saved(run, 23, 58)).isGreaterThan(4_000);
  }

  /** The downlinks carry about 360 records in 20 seconds, and the unit writes 1,200. */
  private void assertSavesThroughThinDownlinks(String... events) throws IOException {
    String changes =
        """
        {"duration_s": 160, "settle_s": 600,
         "links": [{"on": "h0", "up_mbit": 2}, {"on": "h1-2", "down_mbit": 0.3}]}
        """;
    ObjectNode scenario =
        scenario(2, 60, 2, events).setAll(json.readValue(changes, ObjectNode.class));
    RunReport run = play(scenario);

    assertThat(IntStream.rangeClosed(25, 140).mapToLong(from -> saved(run, from, from + 20)))
        .allSatisfy(records -> assertThat(records).isGreaterThan(120));
  }

  private static long saved(RunReport run, int fromSecond, int toSecond) {
    return run.series().subList(fromSecond, toSecond).stream()
        .mapToLong(RunReport.Second::saved)
        .sum();
  }

  private void assertSavesTheQuietReportSoon() throws IOException {
    Scenario scenario = ScenarioFile.parse(Files.readString(out.resolve("scenario.json")));
    int serial =
        new Workload(scenario, Timeline.of(scenario)).firstDueFrom(QUIET_UNIT, REPORT_MILLIS);
    History history =
        requireNonNull(HistoryFile.read(Files.readAllBytes(HistoryFile.in(out).getFirst())));
    Observation.Reached saved =
        history.all(Observation.Reached.class).stream()
            .filter(reached -> reached.unit() == QUIET_UNIT && reached.stage() == Stage.SAVED)
            .filter(reached -> reached.size() > serial)
            .findFirst()
            .orElseThrow();
    assertThat(saved.atMillis() - REPORT_MILLIS).isLessThan(15_000);
  }

  /** The unit goes back to an old disk out of the hubs' reach, and is busy from second 12 on. */
  private RunReport playAfterAFork(String... events) throws IOException {
    String restore =
        """
        {"at_s": 3, "do": "partition", "sides": ["u0", "h*"], "for_s": 6},
        {"at_s": 3, "do": "restart", "on": "u0", "disk": 1}
        """;
    ObjectNode scenario =
        scenario(
            1, 0, 2, Stream.concat(Stream.of(restore), Stream.of(events)).toArray(String[]::new));
    return play(scenario.<ObjectNode>set("rate", json.readTree("[[0, 2], [11, 2], [12, 170]]")));
  }

  private RunReport play(int units, int perSecond, double uplinkMbit, String... events)
      throws IOException {
    return play(scenario(units, perSecond, uplinkMbit, events));
  }

  private RunReport play(ObjectNode scenario) throws IOException {
    int hubs = scenario.get("hubs").intValue();
    return new Playback(BudgetOptions.quorum(hubs, hubs / 2, 0), Hardware.MEASURED, 1)
        .play(scenario.toString(), out, _ -> {});
  }

  /** The skews put all units at h0, and give u0 all but a thousandth of the rate. */
  private ObjectNode scenario(int units, int perSecond, double uplinkMbit, String... events)
      throws IOException {
    String scenario =
        """
        {"version": 1, "name": "full-uplink", "seed": 1, "duration_s": 60, "settle_s": 240,
         "hubs": 3, "hub_cores": 2, "units": %s, "reach": 1, "skew": {"units": 10, "hubs": 2},
         "kinds": [{"name": "note", "op": "log", "share": 1, "keys": 100, "skew": 0, "bytes": [1000, 1000]}],
         "rate": [[0, %s]], "reads": [], "links": [{"on": "h0", "delay_ms": 20, "up_mbit": %s}],
         "events": [%s]}
        """
            .formatted(units, perSecond, uplinkMbit, String.join(",", events));
    return json.readValue(scenario, ObjectNode.class);
  }
}
