package muster.lab.timed;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import muster.cli.cluster.BudgetOptions;
import muster.lab.report.RunReport;
import muster.lab.wait.Waits;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Units whose hubs have far too little CPU. Time is virtual. */
class StarvedHubsTest {
  private static final String USUAL =
      """
      {"version": 1, "name": "starved", "seed": 1, "settle_s": 90,
       "hubs": 6, "hub_cores": 1, "units": 60, "skew": {"units": 0, "hubs": 0}, "reads": [],
       "kinds": [{"name": "note", "op": "log", "share": 1, "keys": 100, "skew": 0, "bytes": [500, 500]}],
       "links": [{"on": "h*", "delay_ms": 30}, {"on": "u*", "delay_ms": 20}]}
      """;

  private final ObjectMapper json = new ObjectMapper();

  /** Those of {@code h0} can reach no hub that keeps up with the other hubs' records. */
  @Test
  void aHubThatIsFarBehindStillGetsItsOwnUnitsRecordsSaved() throws IOException {
    Waits waits =
        play(
            """
            {"duration_s": 25, "reach": 2, "rate": [[0, 300]],
             "events": [{"at_s": 5, "do": "slow", "on": "h0-1", "cores": 0.08, "for_s": 20}]}
            """);

    assertThat(waits.failed(Waits.Kind.STALL)).as(waits.verdict()).isFalse();
  }

  /** All hubs are slow for eight seconds, and offer long waits. Then only {@code h0} is. */
  @Test
  void unitsLeaveASlowHubSoonAfterTheOthersHaveRecovered() throws IOException {
    Waits waits =
        play(
            """
            {"duration_s": 35, "reach": 3, "rate": [[0, 200]],
             "events": [{"at_s": 5, "do": "slow", "on": "h*", "cores": 0.025, "for_s": 8},
                        {"at_s": 5, "do": "slow", "on": "h0", "cores": 0.015, "for_s": 30}]}
            """);

    assertThat(waits.worst())
        .filteredOn(wait -> wait.kind() == Waits.Kind.STALL)
        .singleElement()
        .satisfies(stall -> assertThat(stall.fromS() + stall.seconds()).isLessThan(13 + 10));
  }

  /** Slow syncs make them lag, and their uplinks carry half of what the busiest unit writes. */
  @Test
  void hubsThatLagKeepNoUnitsRecordsInItsOutboxForLong() throws IOException {
    Waits waits =
        play(
            """
            {"seed": 2, "duration_s": 40, "settle_s": 150, "units": 6, "skew": {"units": 3, "hubs": 0},
             "reach": 1, "rate": [[0, 200]],
             "links": [{"on": "h*", "delay_ms": 30, "up_mbit": 0.6}, {"on": "u*", "delay_ms": 20}],
             "events": [{"at_s": 0, "do": "slow", "on": "h*", "sync_ms": 100}]}
            """);

    assertThat(waits.worst())
        .filteredOn(wait -> wait.kind() == Waits.Kind.ACCEPTING)
        .singleElement()
        .satisfies(accepting -> assertThat(accepting.seconds()).isLessThan(6));
  }

  /** Their cores are full of saving, and units move with all that the last hub had accepted. */
  @ParameterizedTest
  @ValueSource(ints = {63, 65})
  void overloadedHubsGoOnAcceptingInAPartition(int seed) throws IOException {
    assertThat(playPartition(seed).violations()).isEmpty();
  }

  /** Few seeds break the promise, as this one does, but in all some unit waits too long. */
  @Test
  @ExpectedToFail(
      value = "journal/bugs/ration-keeps-records-in-the-outbox.md",
      withExceptions = AssertionError.class)
  void theyAcceptEveryUnitsRecordsInTime() throws IOException {
    RunReport run = playPartition(1_017);

    assertThat(run.violations()).isEmpty();
    assertThat(run.waits().failed(Waits.Kind.ACCEPTING)).as(run.waits().verdict()).isFalse();
  }

  private RunReport playPartition(int seed) throws IOException {
    ObjectNode scenario =
        scenario(
            """
            {"duration_s": 31, "settle_s": 1, "units": 40, "reach": 3, "skew": {"units": 0.8, "hubs": 0.7},
             "kinds": [{"name": "note", "op": "log", "share": 1, "keys": 100, "skew": 0, "bytes": [1000, 1000]}],
             "rate": [[0, 2500]],
             "links": [{"on": "h*,u*", "delay_ms": 10, "jitter_ms": 4, "loss_pct": 1, "up_mbit": 20, "down_mbit": 50},
                       {"on": "h*", "delay_ms": 40, "up_mbit": 300, "down_mbit": 300}],
             "events": [{"at_s": 15, "do": "partition", "sides": ["h0-2", "h3-5"], "for_s": 15}]}
            """);

    return new Playback(BudgetOptions.quorum(6, 2, 0), new Hardware(6, 200, 1), 1)
        .play(scenario.put("seed", seed).toString());
  }

  private ObjectNode scenario(String changes) throws IOException {
    return json.readValue(USUAL, ObjectNode.class)
        .setAll(json.readValue(changes, ObjectNode.class));
  }

  private Waits play(String changes) throws IOException {
    ObjectNode scenario = scenario(changes);
    RunReport run =
        new Playback(BudgetOptions.quorum(6, 1, 1), Hardware.MEASURED, 1).play(scenario.toString());
    assertThat(run.violations()).isEmpty();
    return run.waits();
  }
}
