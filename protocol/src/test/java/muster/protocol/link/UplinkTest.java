package muster.protocol.link;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import muster.protocol.Moment;
import muster.protocol.node.Turn;
import muster.protocol.wire.Echo;
import muster.protocol.wire.Wire;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class UplinkTest {
  private static final List<Integer> OTHERS = IntStream.range(1, 20).boxed().toList();
  private static final long BURST_BYTES = 16 << 20;

  /** About 3 MB a second. */
  private static final int WIDE_ROOM = 92;

  private final Turn turn = new Turn(new Moment(0, 0));
  private final Peers peers = new Peers(0, turn);
  private final Weather weather = new Weather(peers, turn);
  private final Uplink uplink = new Uplink(weather, turn);
  private int widePeers;
  private int bytesEachTick;
  private int peersLagMillis;

  /** How long the inventory after the echoed one has been on its way, if there is one. */
  private long awaitedMillis;

  UplinkTest() {
    peers.enrol(OTHERS, OTHERS);
    OTHERS.forEach(hub -> peers.linked(hub, true));
  }

  /** A second passes, in which the peers echo inventories with these delays. */
  private void echo(long outwardMillis, long inwardMillis) {
    IntStream.range(0, 10).forEach(_ -> tick(outwardMillis, inwardMillis));
  }

  private void tick(long outwardMillis, long inwardMillis) {
    long now = turn.millis() + 100;
    turn.begin(new Moment(now * 1_000_000, now));
    for (Peer peer : peers.all()) {
      int room = peer.hub() <= widePeers ? WIDE_ROOM : 0;
      long seenAtMillis = now - inwardMillis - awaitedMillis;
      Echo echo =
          new Echo(1, List.of(), seenAtMillis, awaitedMillis, room, peersLagMillis, 0, 255, true);
      peer.measure(echo, seenAtMillis - outwardMillis, now);
      peer.awaits(echo, seenAtMillis);
      peers.heard(peer);
    }
    uplink.spend(bytesEachTick, 1);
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

  @Test
  void aPauseIsNoSignOfAThinLink() {
    echo(40, 40);
    int copies = uplink.affordableCopies(10_000);
    for (int pause = 0; pause < 20; pause++) {
      tick(200, 40);
      tick(40, 40);
    }
    assertThat(uplink.affordableCopies(10_000)).isPositive().isEqualTo(copies);
  }

  @Test
  void aQueueThatLosesEveryInventoryIsNoticed() {
    echo(40, 40);
    awaitedMillis = 300;
    echo(40, 40);
    assertThat(weather.uplinkCongested()).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"300, 300", "300, 40", "40, 300"})
  void aLongerPathIsSoonNoQueueAndCostsNoRoom(long outwardMillis, long inwardMillis) {
    bytesEachTick = 10_000;
    echo(40, 40);
    int copies = uplink.affordableCopies(10_000);

    echo(outwardMillis, inwardMillis);
    assertThat(weather.uplinkCongested() || weather.downlinkCongested()).isTrue();
    echo(outwardMillis, inwardMillis);
    assertThat(weather.uplinkCongested() || weather.downlinkCongested()).isFalse();
    assertThat(weather.distanceMillis()).isEqualTo(outwardMillis + inwardMillis);
    assertThat(weather.roundTripMillis()).isEqualTo(outwardMillis + inwardMillis);
    assertThat(uplink.affordableCopies(10_000)).isEqualTo(copies);

    echo(40, 40);
    assertThat(weather.distanceMillis()).isEqualTo(80);
  }

  @Test
  void oneLateInventoryEchoedOverAndOverIsNoLongerPath() {
    echo(40, 40);
    for (int i = 0; i < 30; i++) {
      awaitedMillis += 100;
      tick(300, 40);
    }
    assertThat(weather.distanceMillis()).isEqualTo(80);
  }

  @Test
  void nearHubsThatAreShortOfCpuStayNear() {
    echo(1, 1);
    peersLagMillis = 20;
    IntStream.range(0, 10).forEach(_ -> echo(300, 300));
    assertThat(weather.isNear()).isTrue();
  }

  @Test
  void aThinHubLeavesTheWorkToWideOnesWhileThereAreAny() {
    bytesEachTick = 10_000;
    echo(150, 150);
    tick(400, 150);
    tick(400, 150);
    tick(400, 150);
    bytesEachTick = 0;
    echo(150, 150);
    assertThat(uplink.room()).isPositive();
    assertThat(uplink.affordableCopies(1_000)).isBetween(3, 58);

    widePeers = 4;
    echo(150, 150);
    assertThat(uplink.room()).isZero();
    assertThat(uplink.affordableCopies(1_000)).isZero();
    assertThat(uplink.affordableCopies(100)).as("a small bundle").isGreaterThan(59);
  }
}
