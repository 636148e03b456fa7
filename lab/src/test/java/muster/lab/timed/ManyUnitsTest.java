package muster.lab.timed;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Path;
import muster.cli.cluster.BudgetOptions;
import muster.lab.report.RunReport;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ManyUnitsTest {
  /** Stands for a JVM that is still compiling. With 900 units these hubs keep up. */
  private static final Hardware COLD = new Hardware(4, 200, 1);

  private static RunReport run;

  @BeforeAll
  static void play(@TempDir Path out) throws IOException {
    Path file = Path.of(System.getProperty("muster.root"), "scenarios/growth-10000-units.json");
    ObjectNode scenario = new ObjectMapper().readValue(file.toFile(), ObjectNode.class);
    scenario.put("hubs", 3).put("hub_cores", 2).put("duration_s", 7).put("settle_s", 5);
    scenario.putArray("reads").addObject().put("type", "cover").put("per_s", 3);

    run =
        new Playback(BudgetOptions.quorum(3, 1, 0), COLD, 3)
            .play(scenario.toString(), out, _ -> {});
  }

  @Test
  void aCrowdsDialsAndHeartbeatsDoNotStopSaving() {
    assertThat(run.series().subList(4, 9)).allMatch(second -> second.saved() > 0);
    assertThat(run.records().saved()).isGreaterThan(run.records().made() * 3 / 4);
  }

  @Test
  void smallHubsThatStartColdKeepUpWithTenThousandUnits() {
    assertThat(run.records().saved()).isEqualTo(run.records().made());
    assertThat(run.completeShare()).isEqualTo(1);
  }
}
