package muster.protocol.repair;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import muster.protocol.Moment;
import muster.protocol.link.Peers;
import muster.protocol.link.Weather;
import muster.protocol.node.Turn;
import muster.protocol.wire.Lane;
import muster.protocol.wire.PeerMessage.Pull;
import muster.protocol.wire.Want;
import org.junit.jupiter.api.Test;

class DonorQueueTest {
  private static final int PULLS = 1_000;

  private final Turn turn = new Turn(new Moment(0, 0));
  private final Peers peers = new Peers(0, turn);
  private final DonorQueue donors = new DonorQueue(new Weather(peers, turn), _ -> false, turn);

  @Test
  void aSmallPullIsAnsweredAtOnceOrNeverSoItsAskerDoesNotLearnToWait() {
    peers.enrol(List.of(1), List.of(1));
    peers.linked(1, true);
    for (int id = 0; id < PULLS; id++) {
      ask(id);
    }
    assertThat(turn.end()).hasSizeBetween(1, PULLS - 1);

    turn.begin(new Moment(5_000_000_000L, 5_000));
    donors.drain();
    assertThat(turn.end()).isEmpty();

    ask(PULLS);
    assertThat(turn.end()).hasSize(1);
  }

  private void ask(long id) {
    Want want = new Want(1, 0, 10, null, List.of());
    donors.offer(peers.all().getFirst(), new Pull(id, Lane.LIVE, 64 << 10, List.of(want)));
  }
}
