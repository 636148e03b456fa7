package muster.lab.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ScenarioFileTest {
  private static final Scenario PLAIN = ScenarioFile.parse(Scenarios.text("'links': []"));

  @Test
  void everyShippedScenarioIsValid() throws IOException {
    try (var files = Files.list(Path.of(System.getProperty("muster.root"), "scenarios"))) {
      assertThat(files.filter(file -> file.toString().endsWith(".json")))
          .isNotEmpty()
          .allSatisfy(file -> {
            Scenario scenario = ScenarioFile.read(file);
            assertThat(file).hasFileName(scenario.name() + ".json");
            assertThat(Timeline.of(scenario).initial().hubs()).hasSize(scenario.hubs());
          });
    }
  }

  @Test
  void homesFollowTheGoldenRatioAndWrap() {
    assertThat(PLAIN.firstHomes()).containsExactly(0, 3, 1, 5, 2, 0, 4, 1, 5, 3, 1, 4);
    assertThat(PLAIN.reachFrom(5)).containsExactly(5, 0);
  }

  @Test
  void theRateIsLinearBetweenPointsAndFlatAfter() {
    assertThat(List.of(PLAIN.rateAt(0), PLAIN.rateAt(5000), PLAIN.rateAt(50_000)))
        .containsExactly(100.0, 150.0, 300.0);
  }

  @Test
  void aRangeMayHaveAStep() {
    NodeSets sets = new NodeSets(6, PLAIN.firstHomes());
    assertThat(sets.parse("h1-5/2,u0-11/5"))
        .isEqualTo(new Nodes(List.of(1, 3, 5), List.of(0, 5, 10)));
    assertThatThrownBy(() -> sets.parse("h0-5/0")).isInstanceOf(BadScenarioException.class);
  }

  @Test
  void nodeSetsAreReadLeftToRight() {
    NodeSets sets = new NodeSets(6, PLAIN.firstHomes());
    assertThat(sets.parse("h*,!h1-4,h2,u@h0-1,!u7"))
        .isEqualTo(new Nodes(List.of(0, 2, 5), List.of(0, 2, 5, 10)));
    assertThat(sets.parse("!h1,h1").hubs()).containsExactly(1);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          'hubz': 3 | hubz: is not a field here
          'seed': 2 | Duplicate field
          'links': [ | not valid JSON at line
          'links': [{'on': 'h6'}] | links[0].on: h6 is out of range
          'links': [{'on': 'h1;h2'}] | links[0].on: a node set is a comma list
          'links': [{'on': 'h1', 'loss_pct': 101}] | links[0].loss_pct: must be a number from 0 to 100
          'reads': [{'type': 'query', 'per_s': 1}] | reads[0].kind: is missing
          'reads': [{'type': 'query', 'per_s': 1, 'kind': 'x'}] | reads[0].kind: must be the name
          'reads': [{'type': 'cover', 'per_s': 1, 'on': 'u1'}] | reads[0].on: must be a set of hubs
          'preload': [{'records': 1.5, 'units': 'u*', 'hubs': 'h*'}] | must be a whole number
          'events': [{'at_s': 1, 'do': 'melt'}] | events[0].do: must be one of kill,
          'events': [{'at_s': 1, 'do': 'destroy', 'on': 'h1', 'for_s': 1}] | for_s: is not a field
          'events': [{'at_s': 1, 'do': 'kill', 'on': 'h1', 'times': 2}] | every_s: is missing
          'events': [{'at_s': 1, 'do': 'slow', 'on': 'h1'}] | needs cores, sync_ms or both
          'events': [{'at_s': 1, 'do': 'slow', 'on': 'u1', 'cores': 1}] | must be a set of hubs
          'events': [{'at_s': 1, 'do': 'slow', 'on': 'h1', 'cores': 0}] | cores: must be a number
          'events': [{'at_s': 1, 'do': 'silent', 'on': 'h1'}] | must be a set of units
          'events': [{'at_s': 1, 'do': 'lie', 'on': 'h1', 'mode': 'omit'}] | units: is missing
          'events': [{'at_s': 1, 'do': 'restart', 'on': 'h1', 'disk': 2}] | no later than at_s
          'events': [{'at_s': 1, 'do': 'partition', 'sides': ['h*', 'h1']}] | h1 is on two sides
          """)
  void aMistakeIsNamedWithItsPlace(String field, String message) {
    assertThatThrownBy(() -> ScenarioFile.parse(Scenarios.text(field)))
        .isInstanceOf(BadScenarioException.class)
        .hasMessageContaining(message);
  }
}
