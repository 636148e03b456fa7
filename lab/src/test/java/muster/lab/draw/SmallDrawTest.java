package muster.lab.draw;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import muster.lab.history.ClusterFacts;
import muster.lab.history.Conditions;
import muster.lab.load.FaultBudget;
import muster.lab.scenario.Scenario;
import muster.lab.scenario.ScenarioFile;
import muster.lab.scenario.Timeline;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class SmallDrawTest {
  @ParameterizedTest
  @EnumSource
  void aDrawIsAValidScenarioWhoseClusterOwesEverySaveAndProofInTheEnd(FaultFamily family) {
    for (long seed = 1; seed <= 100; seed++) {
      SmallDraw draw = SmallDraw.of(family, seed);
      Scenario scenario = ScenarioFile.parse(draw.text());
      var cluster =
          new ClusterFacts(List.of(), draw.quorum().receipts(), draw.quorum().witnesses(), 0);

      Conditions owed = FaultBudget.conditions(scenario, Timeline.of(scenario), cluster, Map.of());

      assertThat(owed.units()).as(draw.name()).allMatch(Conditions.Unit::mustSave);
      assertThat(owed.hubs()).as(draw.name()).allMatch(Conditions.Hub::mustProve);
      assertThat(SmallDraw.of(family, seed)).isEqualTo(draw);
    }
  }
}
