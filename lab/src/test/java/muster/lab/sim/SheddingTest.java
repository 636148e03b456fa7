package muster.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import muster.protocol.wire.HubMessage;
import muster.protocol.wire.Message;
import muster.protocol.wire.Wire;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** When a unit leaves a hub that works. The unit's home is hub 0. */
class SheddingTest {
  private final ScriptedCluster stage = new ScriptedCluster(5, 1, 1);
  private final SimUnit unit = stage.unit(0);
  private final List<Machine> acceptedBy = new ArrayList<>();

  @BeforeEach
  void overhear() {
    unit.move(List.of(0, 1));
    stage.world.network.tamper((from, frame) -> {
      Message message = Wire.decode(frame);
      if (message instanceof HubMessage.Accepted) {
        acceptedBy.add(from);
      }
      return List.of(frame);
    });
  }

  /** A unit bears with saves of 200 ms, which is about what turns of 100 ms would cost it. */
  @ParameterizedTest
  @ValueSource(ints = {194, 200})
  void aHubThatAlwaysRunsLateLosesItsUnitsUntilItRecovers(int turnMillis) {
    write(20, turnMillis, List.of());
    write(25, turnMillis, List.of(stage.hub(0)));

    assertThat(acceptedBy).last().isEqualTo(stage.hub(1));

    write(200, turnMillis, List.of());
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
