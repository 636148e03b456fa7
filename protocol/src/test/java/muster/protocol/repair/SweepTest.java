package muster.protocol.repair;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import org.junit.jupiter.api.Test;

/** Every log has new records in each round of asking, for ten seconds. */
class SweepTest {
  private static final int LOGS = 1_000;
  private static final int ROUND_MILLIS = 20;

  private final Sweep sweep = new Sweep(0);
  private final BitSet awaited = new BitSet();
  private final int[] fetches = new int[LOGS];
  private int mostInARound;

  @Test
  void eachLogIsFetchedOnceASecondAndNotAllAtOnce() {
    play(0);

    assertThat(fetches).containsOnly(10);
    assertThat(mostInARound).isLessThan(LOGS / 40);
  }

  @Test
  void aHubWhoseEventsWaitFetchesLessOften() {
    play(150);

    assertThat(fetches).containsOnly(4);
  }

  @Test
  void aLogThatASaveAwaitsIsNeverHeldBack() {
    awaited.set(7);

    play(0);

    assertThat(fetches[7]).isEqualTo(10_000 / ROUND_MILLIS);
  }

  private void play(int lateMillis) {
    for (int ordinal = 0; ordinal < LOGS; ordinal++) {
      sweep.fetched(ordinal);
    }
    for (long nowMillis = ROUND_MILLIS; nowMillis <= 10_000; nowMillis += ROUND_MILLIS) {
      sweep.advance(LOGS, lateMillis, nowMillis);
      BitSet lacking = new BitSet();
      lacking.set(0, LOGS);
      sweep.holdBack(lacking, awaited);
      lacking.stream().forEach(sweep::fetched);
      lacking.stream().forEach(ordinal -> fetches[ordinal]++);
      mostInARound = Math.max(mostInARound, lacking.cardinality());
    }
  }
}
