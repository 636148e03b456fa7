package muster.lab.report;

import static muster.lab.history.Read.Label.COMPLETE;
import static muster.lab.history.Read.Label.PROVISIONAL;
import static muster.lab.history.Read.Purpose.CATCH_UP;
import static muster.lab.history.Read.Purpose.COVER;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import muster.cli.shell.CommandFailure;
import muster.io.disk.FolderDisk;
import muster.lab.history.History;
import muster.lab.history.HistoryBuilder;
import muster.lab.history.HistoryBuilder.Log;
import muster.lab.history.HistoryFile;
import muster.lab.history.Read;
import muster.lab.history.Stage;
import muster.lab.load.Workload;
import muster.lab.scenario.Scenario;
import muster.lab.scenario.ScenarioFile;
import muster.lab.scenario.Timeline;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

/** One unit, each of whose records is saved 40 ms after it is due. Hub 3 is down for a second. */
class CheckCommandTest {
  private static final String SCENARIO =
      """
      {"version": 1, "name": "<b>tiny", "seed": 1, "duration_s": 10, "settle_s": 20,
       "hubs": 4, "hub_cores": 1, "units": 1, "reach": 2, "rate": [[0, 10], [2, 10]],
       "kinds": [{"name": "supply", "op": "add", "share": 1, "bytes": [10, 20], "keys": 5}],
       "events": [{"at_s": 5, "do": "kill", "on": "h3", "for_s": 1}]}
      """;

  private final Scenario scenario = ScenarioFile.parse(SCENARIO);
  private final Workload workload = new Workload(scenario, Timeline.of(scenario));
  private final HistoryBuilder story = new HistoryBuilder(4, 1, workload);
  private final Log all = Log.upTo(0, workload.planned(0));

  @TempDir Path folder;

  @BeforeEach
  void saveEverything() {
    story.wrote(0, all, 0);
    IntStream.range(0, workload.planned(0))
        .forEach(
            i -> story.reached(workload.dueMillis(0, i) + 40, Stage.SAVED, Log.upTo(0, i + 1)));
  }

  private void cover(int hub, int serial, long tookMillis, int heldRecords) {
    long due = workload.dueMillis(0, serial);
    var reply = new Read.Answered(COMPLETE, story.proved(Log.upTo(0, heldRecords)).id(), 0, due, 0);
    story.read(due, tookMillis, COVER, hub, new Read.Covering(0, serial), reply);
  }

  private void write(History history) throws IOException {
    Files.writeString(folder.resolve("scenario.json"), SCENARIO);
    try (HistoryFile file = HistoryFile.create(FolderDisk.at(folder), history.origin())) {
      file.append(history.observations());
    }
  }

  private JsonNode report(Log last, int exitCode) throws IOException {
    story.end(30_000, 4, story.proved(last));
    write(story.history());
    PrintWriter nowhere = new PrintWriter(Writer.nullWriter());
    CommandLine command = new CommandLine(new CheckCommand()).setOut(nowhere).setErr(nowhere);
    assertThat(command.execute(folder.toString())).isEqualTo(exitCode);
    return new ObjectMapper().readTree(folder.resolve("report.json").toFile());
  }

  @Test
  void reportToProofIsTheLaterOfSavedAndProved() throws IOException {
    cover(0, 3, 25, 4);
    cover(1, 9, 90, 10);

    JsonNode report = report(all, 0);

    assertThat(report.at("/report_to_proof_ms/p50").asDouble()).isEqualTo(40);
    assertThat(report.at("/report_to_proof_ms/max").asDouble()).isEqualTo(90);
    assertThat(report.at("/ack_ms/p99").asDouble()).isEqualTo(40);
    assertThat(report.at("/records/saved").asInt()).isEqualTo(workload.planned(0));
    assertThat(report.fieldNames())
        .toIterable()
        .contains(
            "violations",
            "query_ms",
            "worst_hub_p99_ms",
            "worst_10s_p99_ms",
            "complete_share",
            "excluded_share",
            "hub_cpu_us_per_record",
            "hub_rss_mb_max",
            "wire_bytes_per_payload_byte",
            "catch_up",
            "links");
    assertThat(folder.resolve("report.html"))
        .content()
        .contains("<svg", "&lt;b&gt;tiny")
        .doesNotContain("<b>tiny");
    assertThat(report.at("/series/0/stages_ms").fieldNames())
        .toIterable()
        .containsExactly(
            "made_to_queued", "queued_to_accepted", "accepted_to_saved", "due_to_proved");
    assertThat(folder.resolve("stages.svg")).content().contains("queued to accepted", "p99");
  }

  @Test
  void steadyFiguresLeaveOutWhatWasDueBeforeTheLastRatePoint() throws IOException {
    int firstSteady = workload.firstDueFrom(0, 2_000);
    cover(0, firstSteady - 1, 900, firstSteady);
    cover(1, firstSteady, 90, firstSteady + 1);

    JsonNode steady = report(all, 0).get("steady");

    assertThat(steady.at("/report_to_proof_ms/max").asDouble()).isEqualTo(90);
    assertThat(steady.at("/ack_ms/count").asInt()).isEqualTo(workload.planned(0) - firstSteady);
  }

  @Test
  void aRefusalOrAProofWithoutTheRecordCountsAsNever() throws IOException {
    cover(0, 3, 25, 3);
    story.read(1_000, 5, COVER, 1, new Read.Covering(0, 9), new Read.Failed("HTTP 503"));

    JsonNode report = report(all, 0);

    assertThat(report.at("/report_to_proof_ms/p50").asDouble()).isEqualTo(1e12);
    assertThat(report.at("/complete_share").asDouble()).isEqualTo(0.5);
  }

  @Test
  void readsAtAHubAreSetAsideUntilItHasCaughtUp() throws IOException {
    int behind = workload.firstDueFrom(0, 5_000);
    int caughtUp = workload.firstDueFrom(0, 8_000);
    story.read(
        6_500, CATCH_UP, 3, new Read.Nothing(), PROVISIONAL, story.proved(Log.upTo(0, behind)));
    story.read(
        7_995, CATCH_UP, 3, new Read.Nothing(), COMPLETE, story.proved(Log.upTo(0, caughtUp)));
    story.read(7_000, 5, COVER, 3, new Read.Covering(0, behind), new Read.Failed("starting"));
    cover(3, caughtUp, 70, caughtUp + 1);

    JsonNode report = report(all, 0);

    assertThat(report.at("/catch_up/0/records").asInt()).isEqualTo(caughtUp - behind);
    assertThat(report.at("/catch_up/0/seconds").asDouble()).isEqualTo(2);
    assertThat(report.at("/rejoins/hubs/0/missing_bytes").asInt())
        .isEqualTo(IntStream.range(behind, caughtUp).map(at -> workload.payloadBytes(0, at)).sum());
    assertThat(report.at("/rejoins/held_share/6").asDouble()).isZero();
    assertThat(report.at("/rejoins/held_share/7").asDouble()).isEqualTo(1);
    assertThat(report.at("/excluded_share").asDouble()).isEqualTo(0.5);
    assertThat(report.at("/report_to_proof_ms/max").asDouble()).isEqualTo(70);
  }

  @Test
  void aViolationExitsWithOne() throws IOException {
    JsonNode report = report(Log.upTo(0, workload.planned(0) - 1), 1);

    assertThat(report.at("/violations/0/kind").asText()).isEqualTo("lost");
    assertThat(report.at("/records/lost").asInt()).isEqualTo(1);
  }

  @Test
  void everyMachineMustBeThereOnce() throws IOException {
    write(story.history(0, 2, story.observations));

    assertThatThrownBy(() -> RunFiles.read(List.of(folder)))
        .isInstanceOf(CommandFailure.class)
        .hasMessage("There is no history from machines [1].");
    assertThatThrownBy(() -> RunFiles.read(List.of(folder, folder)))
        .hasMessage("Machine 0 is given twice.");
  }
}
