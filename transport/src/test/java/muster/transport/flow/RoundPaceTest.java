package muster.transport.flow;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.Map;
import muster.transport.circuit.CircuitClock;
import org.junit.jupiter.api.Test;

class RoundPaceTest {
  private final RoundPace pace = new RoundPace();

  @Test
  void onlyABusyHubWithMostPeersFarAwayRestsLong() {
    long shortNanos = pace.restNanos(LinkState.UNMEASURED);

    assertThat(pace.restNanos(links(20e6, 1, 80, 80))).isGreaterThan(shortNanos);
    assertThat(pace.isSlow()).isTrue();

    assertThat(pace.restNanos(links(1e5, 1, 80, 80))).isEqualTo(shortNanos);
    assertThat(pace.restNanos(links(20e6, 1, 1, 600))).isEqualTo(shortNanos);
    assertThat(pace.restNanos(links(20e6))).isEqualTo(shortNanos);
    assertThat(pace.isSlow()).isFalse();
  }

  @Test
  void aSurgeLengthensRestsAmongNearPeersToo() {
    assertThat(pace.restNanos(links(40e6, 1, 1))).isGreaterThan(pace.restNanos(links(20e6, 1, 1)));
  }

  @Test
  void restsGrowWithTheLagOfMostHubsAndNothingEndsThem() {
    long shortNanos = pace.restNanos(lagging(0, 0, 900));
    long longerNanos = pace.restNanos(lagging(0, 56, 56));

    assertThat(shortNanos).isEqualTo(pace.restNanos(LinkState.UNMEASURED));
    assertThat(pace.restNanos(lagging(30, 30, 30))).isEqualTo(shortNanos);
    assertThat(longerNanos).isGreaterThan(shortNanos);
    assertThat(pace.restNanos(lagging(900, 900, 900))).isBetween(longerNanos, 10_000_000L);
    assertThat(pace.isSlow()).isFalse();
  }

  private static LinkState lagging(int own, int second, int third) {
    return new LinkState(1e9, load(own), Map.of(1, load(second), 2, load(third)));
  }

  private static HubLoad load(int lagMillis) {
    return new HubLoad(Feeding.PUSHED, 1e9, 0, 0, lagMillis);
  }

  private static LinkState links(double bytesPerSecond, long... roundTripsMillis) {
    Map<Integer, PathState> paths = new HashMap<>();
    for (long millis : roundTripsMillis) {
      paths.put(
          paths.size(), new PathState(new CircuitClock(0, 0), Feeding.PUSHED, millis, 0, 0, 0, 0));
    }
    return new LinkState(
        1e9, LinkState.UNMEASURED.own(), Map.of(), paths, 0, bytesPerSecond, 0, 0, 0);
  }
}
