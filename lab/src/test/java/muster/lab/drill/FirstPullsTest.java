package muster.lab.drill;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import muster.lab.drill.SamplingRig.RigHub;
import muster.protocol.sample.StoppingRule;
import muster.protocol.wire.PeerMessage.Pull;
import muster.protocol.wire.Want;
import org.junit.jupiter.api.Test;

/** A hub returns behind a link that is so full that no part of an answer comes for ten seconds. */
class FirstPullsTest {
  private final SamplingRig rig = new SamplingRig(5, 1, StoppingRule.DEFAULT);

  @Test
  void itAsksForNoMoreThanItLacks() {
    RigHub late = rig.hubs.getLast();
    MadeLog log = rig.preload(0, 1_000_000, rig.hubs.subList(0, 4));
    rig.pullDelayMillis = 10_000;
    rig.hubs.forEach(hub -> hub.start(Conduct.HONEST));
    List<Want> wants = new ArrayList<>();
    late.outgoing =
        told -> {
          if (told instanceof Pull pull) {
            wants.addAll(pull.wants());
          }
          return told;
        };

    rig.run(rig.pullDelayMillis);

    assertThat(wants.stream().mapToLong(want -> want.size() - want.from()).sum())
        .isLessThanOrEqualTo(log.entry().size());
  }
}
