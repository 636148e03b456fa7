package muster.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import muster.proof.roster.RosterChange.ProtectKind;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A unit replaces each record that it has not heard of as accepted, so no answer may be dropped.
 */
class ProtectingUnderLoadTest {
  @ParameterizedTest
  @ValueSource(ints = {5, 50, 300})
  void aHubAnswersAllThatItHasWrittenBeforeItEndsTheLink(int syncMillis) {
    for (int seed = 0; seed < Integer.getInteger("muster.seeds", 4); seed++) {
      ScriptedCluster stage = new ScriptedCluster(3, 1, 0, seed);
      SimUnit unit = stage.unit(0);
      stage.add(unit, 1);
      stage.awaitSaved(unit);
      stage.hub(0).setSyncMicros(1_000L * syncMillis);
      long link = unit.node().link();

      stage.world.authority.changeAt(stage.hub(0), ProtectKind.erasable("kind", List.of()));
      for (int millis = 0; unit.node().link() == link; millis++) {
        assertThat(millis).as("the hub ends the link").isLessThan(20_000);
        if (millis % 5 == 0) {
          stage.add(unit, 1);
        }
        stage.run(1);
      }
      long accepted = unit.progress().accepted();
      unit.cutPower();
      stage.run(5_000);

      assertThat(stage.held(0, unit)).as("seed %d", seed).isEqualTo(accepted);
    }
  }
}
