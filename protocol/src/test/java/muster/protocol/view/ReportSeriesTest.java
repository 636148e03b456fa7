package muster.protocol.view;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import muster.proof.log.Sizes;
import org.junit.jupiter.api.Test;

class ReportSeriesTest {
  private final Random random = new Random(2);

  @Test
  void itAgreesWithComparingEachReportWhetherHoldingsGrowOrShrink() {
    List<Sizes> reports = growing();
    List<Sizes> holdings = growing();
    holdings.addAll(growing());
    ReportSeries series = new ReportSeries();

    for (int question = 0; question < 5_000; question++) {
      int counter = random.nextInt(reports.size());
      Sizes ours = holdings.get(random.nextInt(holdings.size()));
      assertThat(series.above(counter, reports.get(counter), ours))
          .isEqualTo(reports.get(counter).above(ours));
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
