package muster.lab.timed;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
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
import org.junit.jupiter.params.provider.CsvSource;

/** Hubs accept records promptly, however their peers are doing. Time is virtual. */
class AcceptingTest {
  private static final String USUAL =
      """
      {"version": 1, "name": "accepting", "seed": 1, "duration_s": 60, "settle_s": 90,
       "hubs": 4, "hub_cores": 2, "units": 1, "reach": 3, "skew": {"units": 0, "hubs": 0},
       "kinds": [{"name": "note", "op": "log", "share": 1, "keys": 100, "skew": 0, "bytes": [2000, 2000]}],
       "rate": [[0, 28]], "reads": [], "links": [{"on": "u*", "delay_ms": 20, "up_mbit": 0.8}]}
      """;

  private final ObjectMapper json = new ObjectMapper();

  @TempDir Path out;

  /** The unit writes at six tenths of its link, and the three hubs in its reach cannot save. */
  @Test
  void newRecordsDoNotWaitWhileAUnitTriesHubsThatLackTheOlderOnes() throws IOException {
    RunReport run =
        play(
            2,
            """
            {"hubs": 5, "events": [{"at_s": 5, "do": "partition", "sides": ["h0-2", "h3-4"], "for_s": 60},
                                   {"at_s": 5, "do": "lie", "mode": "withhold", "on": "h0-2", "for_s": 60}]}
            """);

    assertAcceptsWithin(run, 4_000);
  }

  @ParameterizedTest
  @CsvSource({"h0, h1-2", "h1, 'h0,h2'", "h2, h0-1"})
  void aUnitWithNoRoomToSendEverythingTwiceGetsFreeOfAHubThatOnlyAccepts(
      String mended, String others) throws IOException {
    RunReport run =
        play(
            1,
            """
            {"duration_s": 110, "settle_s": 3,
             "events": [{"at_s": 5, "do": "lie", "mode": "withhold", "on": "%s", "for_s": 15},
                        {"at_s": 5, "do": "lie", "mode": "withhold", "on": "%s"}]}
            """
                .formatted(mended, others));

    assertThat(run.series().subList(30, 110))
        .anyMatch(second -> second.ackP99Ms() != null && second.ackP99Ms() < 1_000);
  }

  @Test
  void aHubAcceptsQuietUnitsRecordsWhileItsLinksToItsPeersAreFull() throws IOException {
    RunReport run =
        play(
            1,
            """
            {"hubs": 5, "units": 400, "reach": 1, "rate": [[0, 40]], "duration_s": 25, "settle_s": 90,
             "events": [{"at_s": 5, "do": "link", "on": "h*", "up_mbit": 0.2, "for_s": 25},
                        {"at_s": 0, "do": "partition", "sides": ["h0-3", "h4"], "for_s": 35}]}
            """);

    assertAcceptsWithin(run, 5_000);
  }

  /** The longest wait differs threefold between seeds, so the bound is on the median of five. */
  @Test
  void soItDoesWhenAQuietUnitsFewRecordsTakeMoreThanOneBatch() throws IOException {
    long[] longestMillis = new long[5];
    for (int seed = 1; seed <= longestMillis.length; seed++) {
      out = Files.createTempDirectory(out, "seed");
      RunReport run =
          play(
              1,
              """
              {"seed": %d, "hubs": 5, "units": 400, "reach": 1, "rate": [[0, 40]], "duration_s": 25, "settle_s": 120,
               "events": [{"at_s": 5, "do": "link", "on": "h*", "up_mbit": 0.2, "for_s": 25},
                          {"at_s": 12, "do": "burst", "on": "u0-9", "records": 6},
                          {"at_s": 0, "do": "partition", "sides": ["h0-3", "h4"], "for_s": 35}]}
              """
                  .formatted(seed));
      assertSavesAll(run);
      longestMillis[seed - 1] = longestAcceptingMillis();
    }

    Arrays.sort(longestMillis);
    assertThat(longestMillis[0]).isPositive();
    assertThat(longestMillis[2]).isLessThan(4_000);
  }

  @Test
  void hubsThatAreCutOffAcceptBeforeTheirDeadLinksHaveEnded() throws IOException {
    RunReport run =
        play(
            1,
            """
            {"hubs": 5, "units": 10, "reach": 1, "rate": [[0, 500]], "duration_s": 20, "settle_s": 30,
             "links": [{"on": "h*", "delay_ms": 20, "up_mbit": 20}],
             "events": [{"at_s": 5, "do": "partition", "sides": ["h0-1", "h2-4"], "for_s": 20},
                        {"at_s": 5, "do": "burst", "on": "u@h0-1", "records": 2000}]}
            """);

    assertAcceptsWithin(run, 4_000);
  }

  /** Its peers push far more than it can store, and all that waits for the same thread. */
  @Test
  void aStarvedHubServesItsUnitsAheadOfItsPeers() throws IOException {
    RunReport run =
        play(
            1,
            """
            {"hubs": 5, "hub_cores": 1, "units": 50, "reach": 1, "rate": [[0, 600]], "duration_s": 15,
             "links": [{"on": "h*", "delay_ms": 20}, {"on": "u*", "delay_ms": 20}],
             "events": [{"at_s": 3, "do": "partition", "sides": ["h0-3", "h4"], "for_s": 30},
                        {"at_s": 5, "do": "slow", "on": "h0", "cores": 0.06, "for_s": 10}]}
            """);

    assertAcceptsWithin(run, 8_000);
  }

  @Test
  void aBusyUnitKeepsUpInAPartition() throws IOException {
    assertThat(playBusyUnitInPartition(10).violations()).isEmpty();
  }

  @Test
  void soItDoesWhenEachAnswerTakesThreeSeconds() throws IOException {
    assertThat(playBusyUnitInPartition(3_000).violations()).isEmpty();
  }

  /** The unit writes at under a tenth of its link. */
  private RunReport playBusyUnitInPartition(int delayMillis) throws IOException {
    return play(
        1,
        """
        {"hubs": 5, "reach": 1, "rate": [[0, 50]], "settle_s": 600,
         "links": [{"on": "u*", "delay_ms": %d, "up_mbit": 20}],
         "events": [{"at_s": 20, "do": "partition", "sides": ["h0-3", "h4"], "for_s": 40}]}
        """
            .formatted(delayMillis));
  }

  private void assertAcceptsWithin(RunReport run, long millis) throws IOException {
    assertThat(longestAcceptingMillis()).isPositive().isLessThan(millis);
    assertSavesAll(run);
  }

  /** A history has the time at which each record was accepted only during a partition. */
  private long longestAcceptingMillis() throws IOException {
    History history =
        requireNonNull(HistoryFile.read(Files.readAllBytes(HistoryFile.in(out).getFirst())));
    Scenario scenario = ScenarioFile.parse(Files.readString(out.resolve("scenario.json")));
    Workload workload = new Workload(scenario, Timeline.of(scenario));
    int[] accepted = new int[scenario.units()];
    long longestMillis = 0;
    for (Observation.Reached reached : history.all(Observation.Reached.class)) {
      int unit = reached.unit();
      if (reached.stage().compareTo(Stage.ACCEPTED) >= 0 && reached.size() > accepted[unit]) {
        longestMillis =
            Math.max(longestMillis, reached.atMillis() - workload.dueMillis(unit, accepted[unit]));
        accepted[unit] = reached.size();
      }
    }
    return longestMillis;
  }

  private static void assertSavesAll(RunReport run) {
    assertThat(run.violations()).isEmpty();
    assertThat(run.records().saved()).isEqualTo(run.records().made());
  }

  private RunReport play(int crashes, String changes) throws IOException {
    ObjectNode scenario = json.readValue(USUAL, ObjectNode.class);
    scenario.setAll(json.readValue(changes, ObjectNode.class));
    return new Playback(
            BudgetOptions.quorum(scenario.get("hubs").intValue(), crashes, 1), Hardware.MEASURED, 1)
        .play(scenario.toString(), out, _ -> {});
  }
}
