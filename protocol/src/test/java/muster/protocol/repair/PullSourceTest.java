package muster.protocol.repair;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import muster.protocol.Moment;
import muster.protocol.link.Peers;
import muster.protocol.node.Turn;
import org.junit.jupiter.api.Test;

class PullSourceTest {
  @Test
  void aDeclinedLogIsAskedForAgainOnAClockThatIsBelowZero() {
    Peers peers = new Peers(0, new Turn(new Moment(0, 0)));
    peers.enrol(List.of(1), List.of(1));
    PullSource source = new PullSource(peers.all().getFirst(), 0);

    source.declinedLogs(-60_000).set(1);

    assertThat(source.declinedLogs(-59_999).get(1)).isTrue();
    assertThat(source.declinedLogs(-50_000).get(1)).isFalse();
  }
}
