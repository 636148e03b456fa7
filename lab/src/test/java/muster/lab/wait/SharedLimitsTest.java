package muster.lab.wait;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SharedLimitsTest {
  private static final double ROUNDING = 1e-6;

  /** That is the definition of max-min fairness. */
  @Test
  void eachUnitHasWhatItWantsOrIsTheHighestAtALimitThatIsFull() {
    Random random = new Random(1);
    for (int round = 0; round < 2_000; round++) {
      int[] hubs = random.ints(12, SharedLimits.NOWHERE, 4).toArray();
      int[] groups = random.ints(4, 0, 2).toArray();
      SharedLimits limits =
          new SharedLimits(
              random.doubles(12, 1, 20).toArray(),
              hubs,
              random.doubles(4, 1, 40).toArray(),
              groups,
              random.doubles(2, 1, 60).toArray());
      double[] wanted = random.doubles(12, 0, 20).toArray();

      double[] rates = limits.share(wanted);

      for (int unit = 0; unit < rates.length; unit++) {
        int hub = hubs[unit];
        if (hub == SharedLimits.NOWHERE) {
          assertThat(rates[unit]).isZero();
          continue;
        }
        double most = Math.min(wanted[unit], limits.ofUnit()[unit]);
        boolean byHub = isHeld(rates, unit, it -> hubs[it] == hub, limits.ofHub()[hub]);
        IntPredicate inGroup = it -> limits.serves(it) && groups[hubs[it]] == groups[hub];
        boolean byGroup = isHeld(rates, unit, inGroup, limits.ofGroup()[groups[hub]]);
        assertThat(rates[unit]).isLessThanOrEqualTo(most);
        assertThat(rates[unit] == most || byHub || byGroup).isTrue();
      }
    }
  }

  private static boolean isHeld(double[] rates, int unit, IntPredicate shares, double limit) {
    var sharers =
        IntStream.range(0, rates.length)
            .filter(shares)
            .mapToDouble(it -> rates[it])
            .summaryStatistics();
    assertThat(sharers.getSum()).isLessThan(limit + ROUNDING);
    return sharers.getSum() > limit - ROUNDING && rates[unit] > sharers.getMax() - ROUNDING;
  }
}
