package muster.lab.link;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import muster.lab.scenario.Link;
import org.junit.jupiter.api.Test;

/** Runs flows on a made-up clock, so no test here depends on real time. */
class FlowTest {
  private static final long MILLI = 1_000_000;

  private static Flow flow(double delayMillis, double lossPercent, Cap cap) {
    Link link = new Link(delayMillis, 0, lossPercent, 0, 0);
    return new Flow(
        new EmulatedPath(true, link, (long) (2 * delayMillis * MILLI), List.of(cap)),
        new SplittableRandom(1));
  }

  private static Cap cap(double mbit) {
    Cap cap = new Cap();
    cap.set(mbit, Link.USUAL_BUFFER_MILLIS);
    return cap;
  }

  private static int step(Flow flow, long millis) {
    flow.depart(millis * MILLI);
    return flow.arrive(millis * MILLI);
  }

  /** The time that each of many one-packet messages took, sent one every {@code gapMillis}. */
  private static List<Long> latenciesMillis(Flow flow, int gapMillis) {
    List<Long> latencies = new ArrayList<>();
    for (long now = 0; latencies.size() < 4000; now++) {
      if (now % gapMillis == 0) {
        flow.offer(100);
      }
      for (int arrived = step(flow, now); arrived > 0; arrived -= 100) {
        latencies.add(now - (long) latencies.size() * gapMillis);
      }
    }
    return latencies;
  }

  @Test
  void bytesArriveAfterTheDelay() {
    assertThat(latenciesMillis(flow(40, 0, new Cap()), 20)).containsOnly(40L);
  }

  @Test
  void aLostPacketHoldsUpThoseBehindItForARetransmission() {
    List<Long> latencies = latenciesMillis(flow(40, 1, new Cap()), 20);
    int lost = latencies.indexOf(140L);
    assertThat(latencies.subList(lost, lost + 6)).containsExactly(140L, 120L, 100L, 80L, 60L, 40L);
    assertThat(latencies.stream().filter(millis -> millis == 140).count()).isBetween(20L, 60L);
  }

  @Test
  void aLonePacketThatIsLostWaitsForTheProbeTimer() {
    assertThat(latenciesMillis(flow(40, 1, new Cap()), 1000))
        .contains(40L, 400L)
        .doesNotContain(140L);
  }

  @Test
  void connectionsShareACapEvenly() {
    Cap cap = cap(12);
    List<Flow> flows = List.of(flow(10, 0, cap), flow(10, 0, cap), flow(10, 0, cap));
    flows.forEach(flow -> flow.offer(100_000_000));
    long[] bytes = new long[3];
    for (long now = 0; now < 30_000; now++) {
      for (int i = 0; i < 3; i++) {
        bytes[i] += step(flows.get(i), now);
      }
    }
    // 12 Mbit/s is 1,000 packets a second.
    assertThat(bytes[0] + bytes[1] + bytes[2]).isCloseTo(30_000L * 1448, within(50_000L));
    for (long each : bytes) {
      assertThat(each).isCloseTo(10_000L * 1448, within(500_000L));
    }
  }

  @Test
  void aSmallMessageDoesNotWaitBehindAnotherConnectionsBacklog() {
    Cap cap = cap(12);
    Flow bulk = flow(0, 0, cap);
    Flow live = flow(0, 0, cap);
    bulk.offer(100_000_000);
    step(bulk, 0);
    live.offer(100);
    assertThat(step(live, 0) + step(live, 6)).isEqualTo(100);
  }

  @Test
  void aClosedRouteDeliversNothingUntilItOpens() {
    Flow flow = flow(40, 0, new Cap());
    flow.offer(100);
    step(flow, 0);
    flow.use(new EmulatedPath(false, Link.PERFECT, 0, List.of()));
    flow.offer(50);
    assertThat(step(flow, 60_000)).isZero();
    assertThat(flow.dueNanos()).isEqualTo(Flow.NEVER);
    flow.use(new EmulatedPath(true, Link.PERFECT, 0, List.of()));
    assertThat(step(flow, 60_001)).isEqualTo(150);
    assertThat(flow.transparent()).isTrue();
  }
}
