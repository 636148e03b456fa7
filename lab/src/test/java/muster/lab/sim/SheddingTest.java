package muster.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import muster.protocol.wire.HubMessage;
import muster.protocol.wire.Message;
import muster.protocol.wire.Wire;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** When a unit leaves a hub that works. The unit's home is hub 0. */
class SheddingTest {
  private ScriptedCluster stage;
  private SimUnit unit;
  private final List<Machine> acceptedBy = new ArrayList<>();

  @BeforeEach
  void begin() {
    begin(1);
  }

  private void begin(int seed) {
    stage = new ScriptedCluster(5, 1, 1, seed);
    unit = stage.unit(0);
    acceptedBy.clear();
    unit.move(List.of(0, 1));
    stage.world.network.tamper((from, frame) -> {
      Message message = Wire.decode(frame);
      if (message instanceof HubMessage.Accepted) {
        acceptedBy.add(from);
      }
      return List.of(frame);
    });
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/tests-that-passed-by-luck.md",
      withExceptions = AssertionError.class)
  void aHubThatIsFrozenForEightyMillisecondsOfEachHundredAlwaysLosesItsUnits() {
    for (int seed = 1; seed <= 12; seed++) {
      begin(seed);
      aHubThatAlwaysRunsLateLosesItsUnitsUntilItRecovers(100);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {97, 194, 200})
  void aHubThatAlwaysRunsLateLosesItsUnitsUntilItRecovers(int turnMillis) {
    write(20, turnMillis, List.of());
    write(Math.min(50, 5_000 / turnMillis), turnMillis, List.of(stage.hub(0)));

    assertThat(acceptedBy).last().isEqualTo(stage.hub(1));

    write(400, turnMillis, List.of());
    assertThat(acceptedBy).last().isEqualTo(stage.hub(0));
    stage.settle();
  }

  @ParameterizedTest
  @ValueSource(ints = {97, 100})
  void nobodyMovesWhenAllHubsRunLateAlike(int turnMillis) {
    write(20, turnMillis, List.of());
    write(100, turnMillis, stage.world.hubs);

    assertThat(acceptedBy).containsOnly(stage.hub(0));
  }

  /**
   * The slow hubs are frozen for most of each record's turn. A turn of 100 ms keeps step with the
   * simulated network's ticks, and one of 97 ms drifts through every phase of them.
   */
  private void write(int records, int turnMillis, List<SimHub> slow) {
    for (int i = 0; i < records; i++) {
      stage.add(unit, 1);
      slow.forEach(Machine::pause);
      stage.run(turnMillis - 20);
      slow.forEach(Machine::resume);
      stage.run(20);
    }
  }
}
