package muster.lab.lean;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import muster.io.folder.ClusterPlan;
import muster.lab.history.ClusterFacts;
import muster.lab.history.Observation;
import muster.lab.load.ObservationSink;
import muster.lab.load.Script;
import muster.lab.scenario.Scenario;
import muster.lab.scenario.ScenarioFile;
import muster.lab.scenario.Timeline;
import muster.proof.roster.Roster;
import org.junit.jupiter.api.Test;

class LeanUnitsTest {
  private static final Scenario SCENARIO =
      ScenarioFile.parse(
          """
          {"version": 1, "name": "dealt", "seed": 1, "duration_s": 1, "settle_s": 1,
           "hubs": 3, "hub_cores": 1, "units": 160, "reach": 1, "rate": [[0, 1]], "reads": [],
           "kinds": [{"name": "road", "op": "set", "share": 1, "bytes": [250, 250], "keys": 1}]}
          """);

  private static final class Unused implements ObservationSink {
    @Override
    public long nowMillis() {
      return -1;
    }

    @Override
    public void add(Observation observation) {}
  }

  @Test
  void aMachineWithEveryEighthUnitUsesAllItsThreadsAlike() {
    ClusterPlan plan = ClusterPlan.of(ClusterPlan.loopback(3, 1), SCENARIO.units(), 1, 0);
    Roster roster = Roster.of(plan.signedRoster().records());
    Script script = Script.of(SCENARIO, Timeline.of(SCENARIO), ClusterFacts.of(roster));
    try (var units = new LeanUnits(plan, script, new Unused())) {
      var shares =
          IntStream.range(0, 20)
              .mapToObj(i -> ((LeanDevice) units.device(8 * i)).loop)
              .collect(groupingBy(loop -> loop, counting()))
              .values()
              .stream()
              .mapToLong(Long::longValue)
              .summaryStatistics();

      assertThat(shares.getCount()).isGreaterThan(1);
      assertThat(shares.getMax() - shares.getMin()).isLessThanOrEqualTo(1);
    }
  }
}
