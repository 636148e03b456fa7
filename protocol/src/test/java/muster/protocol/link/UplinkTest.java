package muster.protocol.link;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import muster.protocol.Moment;
import muster.protocol.node.Turn;
import muster.protocol.wire.Echo;
import muster.protocol.wire.Wire;
import org.junit.jupiter.api.Test;

class UplinkTest {
  private static final long BURST_BYTES = 16 << 20;

  private final Turn turn = new Turn(new Moment(0, 0));
  private final Peers peers = new Peers(0, turn);
  private final Weather weather = new Weather(peers, turn);
  private final Uplink uplink = new Uplink(weather, turn);

  UplinkTest() {
    peers.enrol(List.of(1), List.of(1));
    peers.linked(1, true);
  }

  /** A second passes, and the peer echoes an inventory with these delays. */
  private void echo(long outwardMillis, long inwardMillis) {
    long now = turn.millis() + 1_000;
    turn.begin(new Moment(now * 1_000_000, now));
    Peer peer = peers.all().getFirst();
    Echo echo = new Echo(1, List.of(), now - inwardMillis, 0, 0, 0, 0);
    peer.measure(echo, now - inwardMillis - outwardMillis, now);
    peers.heard(peer);
    weather.tick();
    uplink.tick(0, 59);
  }

  @Test
  void nearHubsSendABurstDirectlyUntilTheLinkQueues() {
    echo(1, 1);
    assertThat(uplink.affordableCopies(BURST_BYTES)).isEqualTo(Wire.MAX_HUBS);

    echo(200, 1);
    assertThat(uplink.affordableCopies(BURST_BYTES)).isZero();
  }

  @Test
  void farHubsKeepToTheirBudget() {
    echo(40, 40);
    assertThat(uplink.affordableCopies(BURST_BYTES)).isZero();
  }
}
