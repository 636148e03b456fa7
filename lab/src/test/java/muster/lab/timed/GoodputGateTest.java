package muster.lab.timed;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import muster.cli.cluster.BudgetOptions;
import muster.lab.report.RunReport;
import muster.lab.wait.Waits;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** In a surge, hubs go on saving most of what they could. Time is virtual. */
class GoodputGateTest {
  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          # limit   | up Mbit/s | down Mbit/s | CPU factor | capacity | share of the ideal
          downlinks |       100 |           4 |          1 |      385 | 0.8
          uplinks   |         4 |         100 |          1 |      475 | 0.75
          cores     |       100 |         100 |          8 |      775 | 0.6
          """)
  void atFourTimesTheCapacity(
      String limit, int upMbit, int downMbit, double cpuFactor, int capacity, double share) {
    String scenario =
        """
        {"version": 1, "name": "surge", "seed": 1, "duration_s": 20, "settle_s": 1,
         "hubs": 5, "hub_cores": 1, "units": 40, "reach": 3, "skew": {"units": 0.8, "hubs": 0.7},
         "kinds": [{"name": "note", "op": "log", "share": 1, "keys": 100, "skew": 0, "bytes": [1000, 1000]}],
         "rate": [[0, 80], [5.9, 80], [6, %d]], "reads": [],
         "links": [{"on": "h*", "delay_ms": 40, "jitter_ms": 4, "loss_pct": 1, "up_mbit": %d, "down_mbit": %d},
                   {"on": "u*", "delay_ms": 10, "jitter_ms": 4, "loss_pct": 1, "up_mbit": 20}]}
        """
            .formatted(4 * capacity, upMbit, downMbit);
    RunReport run =
        new Playback(BudgetOptions.quorum(5, 2, 0), new Hardware(cpuFactor, 200, 1), 1)
            .play(scenario);

    // The run ends in the surge.
    assertThat(run.violations()).allMatch(it -> it.kind().matches("not_saved|not_proved"));
    Waits.Overload surge = requireNonNull(run.waits().overload());
    assertThat(surge.savedPerS())
        .as("%s: %s", limit, surge)
        .isGreaterThan(share * surge.idealPerS());
  }
}
