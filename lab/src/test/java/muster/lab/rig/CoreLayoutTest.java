package muster.lab.rig;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import muster.lab.scenario.Scenario;
import muster.lab.scenario.ScenarioFile;
import muster.lab.scenario.Timeline;
import muster.proof.roster.Quorum;
import org.junit.jupiter.api.Test;

class CoreLayoutTest {
  private static CoreLayout threeHubsOfTwoCores(int machineCores, int loadCores) {
    Scenario scenario =
        ScenarioFile.parse(
            """
            {"version": 1, "name": "cores", "seed": 1, "duration_s": 1, "settle_s": 1, "hubs": 3,
             "hub_cores": 2, "units": 1, "reach": 1, "rate": [[0, 1]], "reads": [],
             "kinds": [{"name": "a", "op": "add", "share": 1, "bytes": [9, 9], "keys": 1}]}
            """);
    RunPlan plan =
        new RunPlan(
            scenario,
            Timeline.of(scenario),
            new Quorum(0, List.of(0, 1, 2), 1, 0, false),
            NodePlacement.ONE_MACHINE,
            0,
            1,
            Set.of(),
            new Staging(1, true, loadCores));
    return new CoreLayout(plan, IntStream.range(0, machineCores).boxed().toList());
  }

  @Test
  void withEnoughCoresEachHubAndTheLoadHaveTheirOwn() {
    CoreLayout layout = threeHubsOfTwoCores(8, 0);
    assertThat(layout.confining(1)).endsWith("2,3");
    assertThat(layout.ofLoad).isEqualTo(List.of(6, 7));
  }

  @Test
  void withTooFewAllShareUnlessTheLoadIsGivenSome() {
    assertThat(threeHubsOfTwoCores(4, 0).confining(1)).endsWith("0,1,2,3");
    assertThat(threeHubsOfTwoCores(4, 0).ofLoad).hasSize(4);
    assertThat(threeHubsOfTwoCores(4, 1).confining(1)).endsWith("0,1,2");
    assertThat(threeHubsOfTwoCores(4, 1).ofLoad).isEqualTo(List.of(3));
  }
}
