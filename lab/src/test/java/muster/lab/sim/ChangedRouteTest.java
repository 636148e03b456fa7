package muster.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import muster.protocol.wire.PeerMessage.Bundle;
import muster.protocol.wire.Wire;
import org.junit.jupiter.api.Test;

/** A hub reaches the others through one neighbour, and then through another. */
class ChangedRouteTest {
  private final ScriptedCluster stage = new ScriptedCluster(4, 1, 0);
  private final SimNetwork network = stage.world.network;

  @Test
  void noRelayPassesOnABundleTwice() {
    network.separate(stage.hub(0), stage.hub(2));
    network.separate(stage.hub(0), stage.hub(3));
    write(20_000);
    List<String> passedOn = new ArrayList<>();
    network.tamper((from, frame) -> {
      if (!from.equals(stage.hub(0)) && Wire.decode(frame) instanceof Bundle bundle) {
        bundle.runs().forEach(run -> passedOn.add(from + " " + run.start() + "-" + run.end()));
      }
      return List.of(frame);
    });

    network.join(stage.hub(0), stage.hub(2));
    network.separate(stage.hub(0), stage.hub(1));
    stage.hub(0).restart();
    write(20_000);

    // A relay has two other hubs to pass it to.
    assertThat(passedOn).isNotEmpty().allMatch(one -> Collections.frequency(passedOn, one) <= 2);
    stage.awaitSaved(stage.unit(0));
  }

  private void write(long millis) {
    for (long waited = 0; waited < millis; waited += 200) {
      stage.add(stage.unit(0), 1);
      stage.run(200);
    }
  }
}
