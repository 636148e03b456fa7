package muster.lab.run;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import muster.cli.shell.Exit;
import muster.lab.LabMain;
import muster.testkit.DiskCopies;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ScenarioRunTest {
  /** Five hubs, of which one may be down and one may lie. The run ends once all is saved. */
  private static final String FAULTS =
      """
      {"version": 1, "name": "faults", "seed": 3, "duration_s": 10, "settle_s": 120,
       "hubs": 5, "hub_cores": 2, "units": 6, "reach": 3, "rate": [[0, 20]],
       "kinds": [{"name": "supply", "op": "add", "share": 1, "bytes": [50, 500], "keys": 9}],
       "reads": [{"type": "cover", "per_s": 1}, {"type": "query", "per_s": 4, "kind": "supply"}],
       "links": [{"on": "h*,u*", "delay_ms": 5, "jitter_ms": 2, "loss_pct": 1, "up_mbit": 20}],
       "preload": [{"records": 500, "units": "u*", "hubs": "h*,!h4"}],
       "events": [
        {"at_s": 1, "do": "lie", "on": "h1", "mode": "false_ack", "for_s": 2},
        {"at_s": 2, "do": "partition", "sides": ["h0-2", "h3-4"], "for_s": 2},
        {"at_s": 4, "do": "pause", "on": "h2", "for_s": 1},
        {"at_s": 5, "do": "kill", "on": "h0", "for_s": 1},
        {"at_s": 8, "do": "restart", "on": "h0", "disk": 3}]}
      """;

  @TempDir private Path folder;
  private final StringWriter printed = new StringWriter();

  private int run(String scenario, String... options) throws IOException {
    return play("run", scenario, options);
  }

  private int play(String how, String scenario, String... options) throws IOException {
    Path file = Files.writeString(folder.resolve("scenario.json"), scenario);
    Stream<String> command =
        Stream.of("scenario", how, file.toString(), "--out", folder.resolve("out").toString());
    PrintWriter writer = new PrintWriter(printed);
    return muster.cli.Main.run(
        LabMain.commands(),
        writer,
        writer,
        Stream.concat(command, Stream.of(options)).toArray(String[]::new));
  }

  @Test
  void everyRecordIsSavedThroughFaultsAndNothingIsLeftBehind() throws IOException {
    Path log = folder.resolve("out/logs/h0.log");
    FaultPlays.untilEffective(
        FAULTS,
        folder.resolve("out"),
        this::savesEveryRecordAndLeavesNothing,
        () -> assertThat(log).content().contains(RollbackWatch.ROLLED_BACK, "this hub is lost"),
        _ -> !Files.readString(log).contains(RollbackWatch.ROLLED_BACK));

    assertThat(run(FAULTS, "--crashes", "1")).isEqualTo(Exit.BAD_INPUT);
    assertThat(printed.toString()).contains("holds an earlier run");
  }

  @Test
  void everyRequestToDispatchIsCountedByWhatItsSiteCouldReach() throws IOException {
    String depots =
        """
        {"version": 1, "name": "depots", "seed": 1, "duration_s": 2, "settle_s": 60,
         "hubs": 2, "hub_cores": 1, "units": 4, "reach": 2, "rate": [[0, 20]],
         "kinds": [{"name": "road", "op": "set", "share": 1, "bytes": [50, 500], "keys": 2}],
         "reads": [{"type": "cover", "per_s": 2}, {"type": "author", "per_s": 5}],
         "dispatchers": [{"on": "u2-3", "per_s": 8, "kind": "road"}],
         "mirrors": [{"on": "u1-2", "scope": ["road"], "every_s": 0.5}],
         "links": [{"on": "u*", "delay_ms": 20, "up_mbit": 2, "down_mbit": 2}],
         "events": [{"at_s": 0, "do": "silent", "on": "u3", "for_s": 1}]}
        """;

    assertThat(run(depots, "--crashes=0", "--liars=0", "--lean"))
        .as("%s", printed)
        .isEqualTo(Exit.DONE);

    JsonNode report = new ObjectMapper().readTree(folder.resolve("out/report.json").toFile());
    assertThat(report.at("/mirrors/0/renewed").asInt())
        .isPositive()
        .isEqualTo(report.at("/mirrors/0/renewals").asInt());
    JsonNode sites = report.get("dispatch");
    assertThat(sites.findValuesAsText("site")).containsExactly("in reach", "with no hub");
    assertThat(sites.at("/0/outcomes/on_its_merits").asInt()).isPositive();
  }

  private void savesEveryRecordAndLeavesNothing(String scenario) throws IOException {
    assertThat(run(scenario, "--crashes", "1")).as("%s", printed).isEqualTo(Exit.DONE);
    JsonNode report = new ObjectMapper().readTree(folder.resolve("out/report.json").toFile());
    assertThat(report.get("violations")).isEmpty();
    assertThat(report.at("/records/saved").asLong())
        .isGreaterThan(100)
        .isEqualTo(report.at("/records/made").asLong());
    assertThat(report.get("links").asText()).isEqualTo("emulated");
    assertThat(report.at("/hub_links/h3/control_bytes").asLong())
        .isPositive()
        .isLessThan(report.at("/hub_links/h3/sent_bytes").asLong());
    assertThat(folder.resolve("out/data-0")).doesNotExist();
    assertThat(ProcessHandle.current().descendants().map(child -> child.info().commandLine()))
        .noneMatch(line -> line.orElse("").contains(folder.toString()));
  }

  @Test
  void oneHubAmongStandInsTakesEveryRecordAndProvesIt() throws IOException {
    // The meter sees nothing of a stall's seconds, so the run must be longer than any stall in it.
    JsonNode outcome = playOneHub(4);
    for (int seconds = 16; seconds <= 64 && !showsWork(outcome); seconds *= 4) {
      DiskCopies.delete(folder.resolve("out"));
      outcome = playOneHub(seconds);
    }

    assertThat(showsWork(outcome)).as("%s", outcome).isTrue();
  }

  private JsonNode playOneHub(int seconds) throws IOException {
    int exit =
        play("one-hub", FAULTS, "--crashes=1", "--seconds=" + seconds, "--rate=200", "--json");

    assertThat(exit).as("%s", printed).isEqualTo(Exit.DONE);
    JsonNode outcome = new ObjectMapper().readTree(printed.toString().lines().toList().getLast());
    assertThat(outcome.get("seconds")).hasSize(seconds);
    assertThat(folder.resolve("out/data-0")).doesNotExist();
    return outcome;
  }

  private static boolean showsWork(JsonNode outcome) {
    return outcome.get("seconds").valueStream().anyMatch(each -> each.get("receipts").asInt() > 0)
        && outcome.at("/second_half/thread_us/node").asDouble() > 0;
  }

  @Test
  void badInputWritesNothing() throws IOException {
    assertThat(run(FAULTS.replace("\"h2\"", "\"h9\""))).isEqualTo(Exit.BAD_INPUT);
    assertThat(run(FAULTS)).isEqualTo(Exit.BAD_INPUT);
    assertThat(run(FAULTS, "--crashes", "1", "--index", "0")).isEqualTo(Exit.BAD_INPUT);
    assertThat(run(FAULTS, "--crashes", "1", "--slow", "0.5")).isEqualTo(Exit.BAD_INPUT);
    assertThat(run(FAULTS, "--crashes", "1", "--until", "0")).isEqualTo(Exit.BAD_INPUT);
    assertThat(printed.toString())
        .contains("events[2].on: h9 is out of range", "there are only 5", "--hosts");
    assertThat(folder.resolve("out")).doesNotExist();
  }
}
