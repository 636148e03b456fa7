package muster.protocol.intake;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.List;
import muster.protocol.intake.DeferredBundles.Arrival;
import muster.protocol.wire.Leeway;
import muster.protocol.wire.PeerMessage.Bundle;
import org.junit.jupiter.api.Test;

class DeferredBundlesTest {
  private static final int SELF = 3;

  /** The monotonic clock may be negative. */
  private static final long START = -100;

  private final DeferredBundles deferred = new DeferredBundles();

  @Test
  void leewayForOtherHubsHoldsNothingBack() {
    deferred.add(arrival(1, 10, 100, 1_000), SELF + 1, START);

    assertThat(take(START)).containsExactly(10L);
    assertThat(deferred.dueAtMicros()).isEqualTo(Long.MAX_VALUE);
  }

  @Test
  void aBundleWithoutLeewayBringsItsOriginsEarlierOnesInOrder() {
    add(1, 11, 200, START);
    add(1, 10, 200, START);
    add(2, 70, 200, START);
    assertThat(take(START)).isEmpty();

    add(1, 12, 0, START);

    assertThat(take(START)).containsExactly(10L, 11L, 12L);
  }

  @Test
  void anOriginCannotPutOffItsBundlesBeyondTheFirstOnesLeeway() {
    add(1, 10, 200, START);
    add(2, 70, 250, START);
    add(1, 11, 250, START + 150);

    assertThat(deferred.dueAtMicros()).isEqualTo((START + 200) * 1_000);
    assertThat(take(START + 199)).isEmpty();
    assertThat(take(START + 200)).containsExactly(10L, 11L);
    assertThat(deferred.dueAtMicros()).isEqualTo((START + 250) * 1_000);
    assertThat(take(START + 250)).containsExactly(70L);
  }

  @Test
  void aWaitingReaderGetsThemAll() {
    add(1, 10, 200, START);
    add(2, 70, 200, START);

    assertThat(deferred.take(true, START)).hasSize(2);
    assertThat(deferred.dueAtMicros()).isEqualTo(Long.MAX_VALUE);
  }

  @Test
  void anOvertakenBundleDoesNotWaitButThoseOfARestartedOriginDo() {
    add(1, 1_000, 0, START);
    add(1, 999, 200, START);
    assertThat(take(START)).containsExactly(1_000L, 999L);

    add(1, 5, 200, START);

    assertThat(take(START)).isEmpty();
  }

  @Test
  void whatWaitsIsBounded() {
    int bytes = 100_000;
    int waiting = 0;
    for (int origin = 0; origin < 100; origin++) {
      deferred.add(arrival(origin, 1, 200, bytes), SELF, START);
      waiting += 1 - take(START).size();
    }

    assertThat(waiting).isEqualTo(DeferredBundles.MAX_BYTES / bytes);
  }

  private void add(int origin, long counter, int leewayMillis, long nowMillis) {
    deferred.add(arrival(origin, counter, leewayMillis, 1_000), SELF, nowMillis);
  }

  private List<Long> take(long nowMillis) {
    return deferred.take(false, nowMillis).stream().map(each -> each.bundle().counter()).toList();
  }

  private static Arrival arrival(int origin, long counter, int leewayMillis, int bytes) {
    Leeway leeway = Leeway.of(BitSet.valueOf(new long[] {1 << SELF}), leewayMillis);
    return new Arrival(
        origin, new Bundle(origin, counter, List.of(), List.of(), List.of(), leeway), bytes);
  }
}
