package muster.lab.timed;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import muster.lab.report.RunReport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TimedRunTest {
  @TempDir Path out;

  @Test
  void aLieThatEndsWithTheLoadLeavesTimeForALastProof() throws IOException {
    ObjectNode scenario = Plays.scenario("peak").put("units", 8).put("duration_s", 3);
    scenario.putArray("rate").addArray().add(0).add(20);
    ObjectNode lie = scenario.putArray("events").addObject().put("do", "lie").put("on", "h0");
    lie.put("mode", "stale").put("at_s", 1).put("for_s", 2);

    assertThat(Plays.play(scenario, Hardware.MEASURED, 1, out).violations()).isEmpty();
  }

  @Test
  void everyEventBreaksNoPromiseAndOneSeedGivesOneRunOnAnyThreads() throws IOException {
    ObjectNode scenario = Plays.scenario("every-event");

    RunReport alone = Plays.play(scenario, Hardware.MEASURED, 1, out.resolve("a"));
    RunReport shared = Plays.play(scenario, Hardware.MEASURED, 3, out.resolve("b"));

    assertThat(alone.violations()).isEmpty();
    assertThat(alone.records().saved()).isGreaterThan(1_000);
    assertThat(alone.catchUp()).extracting(RunReport.CatchUp::hub).contains("h1", "h3", "h4");
    assertThat(shared).isEqualTo(alone);
    assertThat(out.resolve("b/trace.csv")).hasSameTextualContentAs(out.resolve("a/trace.csv"));
  }

  @Test
  void aSlowDiskShowsInTheStageThatWaitsForIt() throws IOException {
    RunReport quick = Plays.play(light(), Hardware.MEASURED, 1, out.resolve("a"));
    RunReport slow = Plays.play(light(), new Hardware(1, 200, 300), 1, out.resolve("b"));

    // A record waits for its own sync, and for what is left of the one before.
    assertThat(quick.stagesMs().get("queued_to_accepted").max()).isLessThan(150);
    assertThat(slow.stagesMs().get("queued_to_accepted").p50()).isBetween(300.0, 750.0);
    assertThat(slow.slowestAcks().meanStagesMs().get("queued_to_accepted")).isGreaterThan(300);
  }

  @Test
  void hubsThatAreShortOfCpuUseAllTheirCoresAndSaveLate() throws IOException {
    RunReport report = Plays.play(light(), new Hardware(60, 200, 1), 1, out);

    assertThat(report.series().get(2).hubCores()).isBetween(1.5, 2.5);
    assertThat(report.ackMs().p50()).isGreaterThan(500);
  }

  @Test
  void oneHubKeepsToTheCoresThatItIsLeftAndTheOthersHaveSlowSyncs() throws IOException {
    ObjectNode scenario = light().put("reach", 1);
    ArrayNode events = scenario.putArray("events");
    events.addObject().put("at_s", 0).put("do", "slow").put("on", "h7").put("cores", 0.02);
    events.addObject().put("at_s", 0).put("do", "slow").put("on", "h0-6").put("sync_ms", 300);

    RunReport report = Plays.play(scenario, Hardware.MEASURED, 1, out);

    assertThat(figure("cpu_us", "2,h7,")).isBetween(15_000L, 25_000L);
    assertThat(figure("cpu_us", "2,h6,")).isGreaterThan(50_000);
    assertThat(report.ackMs().p50()).isGreaterThan(400);
  }

  @Test
  void noMoreCrossesABottleneckThanItsSizeAllows() throws IOException {
    ObjectNode scenario = light();
    ObjectNode bottleneck = scenario.putArray("bottlenecks").addObject().put("mbit", 0.4);
    bottleneck.putArray("between").add("h0-6,u*").add("h7");

    Plays.play(scenario, Hardware.MEASURED, 1, out);

    assertThat(figure("down_bytes", "2,h7,")).isBetween(30_000L, 55_000L);
  }

  @Test
  void aHubThatIsCutOffTakesNoMoreThanItsDiskCanSoonWrite() throws IOException {
    ObjectNode scenario = light().put("units", 96).put("duration_s", 14).put("settle_s", 0);
    scenario.put("reach", 1).putObject("skew").put("hubs", 10);
    scenario.putArray("rate").addArray().add(0).add(0);
    scenario.putArray("links").addObject().put("on", "h*,u*").put("delay_ms", 10);
    scenario.withArray("/kinds").remove(1);
    scenario.withObject("/kinds/0").put("share", 1).putArray("bytes").add(200_000).add(200_000);
    ArrayNode events = scenario.putArray("events");
    events.addObject().put("at_s", 0).put("do", "kill").put("on", "h1-7");
    events.addObject().put("at_s", 10).put("do", "burst").put("on", "u*").put("records", 8);

    RunReport report = Plays.play(scenario, new Hardware(1, 0.5, 1), 1, out);

    assertThat(report.hubLinks().get("h0").get("stored_record_bytes"))
        .isBetween(10_000_000L, 40_000_000L);
  }

  private long figure(String name, String secondAndHub) throws IOException {
    List<String> rows = Files.readAllLines(out.resolve("trace.csv"));
    int column = List.of(rows.getFirst().split(",", -1)).indexOf(name);
    String row = rows.stream().filter(it -> it.startsWith(secondAndHub)).findFirst().orElseThrow();
    return Long.parseLong(row.split(",", -1)[column]);
  }

  /** Three seconds of 100 records a second, on the links of the small peak. */
  private static ObjectNode light() throws IOException {
    ObjectNode scenario = Plays.scenario("peak").put("duration_s", 3).put("settle_s", 5);
    scenario.put("units", 12).putArray("rate").addArray().add(0).add(100);
    return scenario;
  }
}
