package muster.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.Set;
import muster.proof.crypto.Hash;
import muster.protocol.Moment;
import muster.protocol.node.Event;
import muster.protocol.prove.Prover;
import muster.protocol.view.SyncStatus;
import muster.protocol.wire.PeerMessage;
import org.junit.jupiter.api.Test;

/** A fresh read asks peers for their updates, and nobody can make that cost much. */
class AskedUpdatesTest {
  private final ScriptedCluster stage = new ScriptedCluster(4, 1, 0);

  @Test
  void aQuietClusterIsCurrentLongBeforeItsNextRound() {
    for (int read = 0; read < 10; read++) {
      stage.run(4_130);
      Moment asked = stage.hub(0).now();
      stage.hub(0).post(new Event.FreshRead());
      stage.run(roundTripMillis() + 30);

      assertThat(Prover.currentSince(stage.view(0), asked)).isTrue();
    }
  }

  @Test
  void aChallengeIsAnsweredAsSoon() {
    stage.run(4_000);
    Hash nonce = new Hash(1, 2, 3, 4);
    stage.hub(0).post(new Event.Challenge(nonce));
    stage.hub(0).post(new Event.FreshRead());
    stage.run(roundTripMillis() + 30);

    assertThat(Prover.seemsToAnswer(stage.view(0), stage.hub(0).now(), nonce)).isTrue();
  }

  @Test
  void aReadEachMillisecondCostsFewInventoriesAndOtherHubsNoReports() {
    stage.run(4_000);
    long asker = counter(0, 0);
    long answerer = counter(1, 1);
    Set<Long> overheard = new HashSet<>();
    for (int millis = 0; millis < 2_000; millis++) {
      stage.hub(0).post(new Event.FreshRead());
      stage.hub(1).post(new Event.FromPeer(0, new PeerMessage.UpdateWanted(0)));
      stage.run(1);
      overheard.add(counter(2, 1));
    }

    assertThat(counter(0, 0) - asker).isBetween(100L, 300L);
    assertThat(counter(1, 1) - answerer).isBetween(100L, 300L);
    assertThat(overheard).hasSizeLessThan(5);
  }

  private long counter(int atHub, int ofHub) {
    return stage.view(atHub).witnesses().get(ofHub).lastCounter();
  }

  private long roundTripMillis() {
    return stage.view(0).sync().peers().stream()
        .mapToLong(SyncStatus.Peer::roundTripMillis)
        .max()
        .orElseThrow();
  }
}
