package muster.protocol.view;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import muster.proof.log.Sizes;
import org.junit.jupiter.api.Test;

class UpdateSeriesTest {
  private final Random random = new Random(2);

  @Test
  void itAgreesWithComparingEachReportWhetherHoldingsGrowOrShrink() {
    List<Sizes> updates = growing();
    List<Sizes> holdings = growing();
    holdings.addAll(growing());
    UpdateSeries series = new UpdateSeries();

    for (int question = 0; question < 5_000; question++) {
      int counter = random.nextInt(updates.size());
      Sizes ours = holdings.get(random.nextInt(holdings.size()));
      assertThat(series.above(counter, updates.get(counter), ours))
          .isEqualTo(updates.get(counter).above(ours));
    }
  }

  private List<Sizes> growing() {
    List<Sizes> all = new ArrayList<>();
    long[] sizes = new long[4];
    while (all.size() < 40) {
      sizes[random.nextInt(sizes.length)]++;
      all.add(Sizes.of(sizes.clone()));
    }
    return all;
  }
}
