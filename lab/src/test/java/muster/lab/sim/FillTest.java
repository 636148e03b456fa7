package muster.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import muster.protocol.wire.Message;
import muster.protocol.wire.PeerMessage;
import muster.protocol.wire.Wire;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Hubs 0 and 1 have saved three records, and the unit has to fill them in at hub 2. */
class FillTest {
  private final ScriptedCluster stage = new ScriptedCluster(5, 1, 0);
  private final SimUnit unit = stage.unit(0);
  private long pushedAgain;

  @BeforeEach
  void leaveAGap() {
    stage.isolate(unit, 0, 1);
    stage.add(unit, 1, 2, 3);
    stage.awaitSaved(unit);
    // What was pushed to the others is lost with the links.
    stage.run(30_000);
  }

  @Test
  void peersThatHaveTheRecordsAreNotPushedThem() {
    stage.world.network.tamper((_, frame) -> {
      Message message = Wire.decode(frame);
      if (message instanceof PeerMessage.Bundle bundle) {
        pushedAgain += bundle.runs().stream().filter(run -> run.start() < 3).count();
      }
      return message instanceof PeerMessage.Pulled ? List.of() : List.of(frame);
    });
    stage.isolate(unit, 2, 0, 1);
    stage.add(unit, 4);
    stage.until(() -> stage.held(2, unit) == 4);
    stage.run(5_000);

    assertThat(unit.progress().saved()).isEqualTo(4);
    assertThat(pushedAgain).isZero();
  }

  @Test
  void peersThatLackThemTooGetThem() {
    stage.isolate(unit, 2, 3, 4);
    stage.add(unit, 4);
    stage.run(10_000);

    assertThat(unit.progress().saved()).isEqualTo(4);
    assertThat(stage.held(4, unit)).isEqualTo(4);
  }
}
