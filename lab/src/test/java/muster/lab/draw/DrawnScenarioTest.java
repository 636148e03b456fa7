package muster.lab.draw;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import muster.lab.load.Workload;
import muster.lab.scenario.NodeState;
import muster.lab.scenario.Scenario;
import muster.lab.scenario.ScenarioFile;
import muster.lab.scenario.Timeline;
import muster.lab.scenario.World;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class DrawnScenarioTest {
  private static DrawPlan plan(Set<Hardship> hardships, @Nullable Double load) {
    return new DrawPlan(20, 4_000, 90, hardships, load, true);
  }

  @Test
  void oneSeedGivesOneDraw() {
    DrawPlan plan = plan(EnumSet.allOf(Hardship.class), null);

    assertThat(DrawnScenario.of(plan, 1))
        .isEqualTo(DrawnScenario.of(plan, 1))
        .isNotEqualTo(DrawnScenario.of(plan, 2));
  }

  @ParameterizedTest
  @EnumSource(Hardship.class)
  void atEveryMomentTheHonestUplinksHaveRoomForACopyToEachHubThatCanTakeOne(Hardship hardship) {
    for (long seed = 1; seed <= 5; seed++) {
      Scenario scenario =
          ScenarioFile.parse(DrawnScenario.of(plan(Set.of(hardship), null), seed).text());
      Timeline timeline = Timeline.of(scenario);
      double streamMbit = 4_000 * meanPayloadBytes(scenario, timeline) * 8 / 1e6;
      for (World world : timeline.during(0, scenario.durationMillis() - 1)) {
        List<NodeState> able =
            world.hubs().stream()
                .filter(hub -> hub.running() && hub.link().downMbit() > streamMbit)
                .toList();
        double upMbit =
            able.stream().filter(hub -> !hub.lying()).mapToDouble(hub -> hub.link().upMbit()).sum();
        assertThat(upMbit).isGreaterThan(1.8 * able.size() * streamMbit);
      }
    }
  }

  @Test
  void aBareQuorumLeavesExactlyTheHubsThatAProofNeeds() {
    DrawPlan plan = plan(Set.of(Hardship.BARE_QUORUM), null);
    Scenario scenario = ScenarioFile.parse(DrawnScenario.of(plan, 1).text());

    assertThat(
            Timeline.of(scenario).during(0, scenario.endMillis()).stream()
                .mapToLong(world -> world.hubs().stream().filter(NodeState::running).count())
                .min())
        .hasValue(plan.quorum().witnesses());
  }

  @Test
  void noDrawNeedsAHubThatCannotKeepUpToSaveARecord() {
    DrawPlan tooSmall = new DrawPlan(10, 1_000, 40, Set.of(Hardship.BARE_QUORUM), null, true);

    assertThatThrownBy(() -> DrawnScenario.of(tooSmall, 1)).hasMessageContaining("No network");
  }

  @Test
  void aLoadIsAShareOfWhatTheSameLinksCarry() {
    DrawnScenario usual = DrawnScenario.of(plan(Set.of(), null), 1);
    Scenario doubled = ScenarioFile.parse(DrawnScenario.of(plan(Set.of(), 2.0), 1).text());

    assertThat(doubled.rateAt(45_000)).isEqualTo(2.0 * usual.carriedPerSecond());
    assertThat(doubled.links().subList(0, 20))
        .isEqualTo(ScenarioFile.parse(usual.text()).links().subList(0, 20));
  }

  private static double meanPayloadBytes(Scenario scenario, Timeline timeline) {
    Workload workload = new Workload(scenario, timeline);
    return IntStream.range(0, 100_000).map(i -> workload.payloadBytes(0, i)).average().orElse(0);
  }
}
