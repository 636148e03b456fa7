package muster.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import muster.proof.log.Run;
import muster.proof.tree.Peaks;
import muster.protocol.view.HubView;
import muster.protocol.view.SyncStatus;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A forced change is signed at a hub on its word that no peer lists more. */
class PeerAheadTest {
  @ParameterizedTest
  @CsvSource({"1, 1", "3, 1"})
  void aPeerIsAheadFromItsFirstListingOfAnotherBranchUntilThatIsHeld(int own, int other) {
    ScriptedCluster stage = new ScriptedCluster(2, 0, 0);
    StolenUnit clone = new StolenUnit(stage.world, stage.unit(1));
    Run theirs = clone.run(Peaks.EMPTY, other);
    stage.hub(0).ingest(List.of(clone.run(Peaks.EMPTY, own)));
    stage.hub(1).ingest(List.of(theirs));
    int listedAndLacked = 0;

    for (int millis = 0; millis < 10_000; millis += 5) {
      stage.run(5);
      HubView view = stage.view(0);
      SyncStatus.Peer peer = view.sync().peers().getFirst();
      if (peer.newest() != null
          && peer.newest().sizeAt(view.holdings().ordinalOf(clone.id)) > 0
          && !view.holdings().holds(theirs.head().entry())) {
        listedAndLacked++;
        assertThat(peer.aheadOf(view.holdings())).as("after %d ms", millis).isPositive();
      }
    }

    assertThat(listedAndLacked).isPositive();
    HubView last = stage.view(0);
    assertThat(last.holdings().branches(clone.id)).hasSize(2);
    assertThat(last.sync().peers().getFirst().aheadOf(last.holdings())).isZero();
  }
}
