package muster.lab.timed;

import static org.assertj.core.api.Assertions.assertThat;

import muster.cli.cluster.BudgetOptions;
import muster.lab.report.RunReport;
import muster.lab.wait.Waits;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Three hubs with thin uplinks are cut off together, and copy their units' records among
 * themselves. Then eleven others need those. Time is virtual.
 */
class ThinSideTest {
  private static final RunReport RUN =
      new Playback(BudgetOptions.quorum(14, 4, 1), Hardware.MEASURED, 1)
          .play(
              """
              {"version": 1, "name": "thin-side", "seed": 1, "duration_s": 45, "settle_s": 30,
               "hubs": 14, "hub_cores": 2, "units": 70, "reach": 1, "skew": {"units": 0, "hubs": 0},
               "kinds": [{"name": "note", "op": "log", "share": 1, "keys": 100, "skew": 0, "bytes": [2000, 2000]}],
               "rate": [[0, 100]], "reads": [],
               "links": [{"on": "h*", "delay_ms": 30, "up_mbit": 100}, {"on": "h0-2", "up_mbit": 1},
                         {"on": "u*", "delay_ms": 10}],
               "events": [{"at_s": 6, "do": "partition", "sides": ["h0-2", "h3-13"], "for_s": 14}]}
              """);

  /** Left to pulls, they had no save for 16 s. */
  @Test
  void theirUnitsHaveSavesSoonAfterThePartitionHeals() {
    assertThat(RUN.violations()).isEmpty();
    assertThat(RUN.waits().worst())
        .filteredOn(wait -> wait.kind() == Waits.Kind.STALL)
        .singleElement()
        .satisfies(stall -> assertThat(stall.seconds()).isLessThan(10));
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/thin-side-waits-after-a-partition.md",
      withExceptions = AssertionError.class)
  void theyAreNormalAgainInTime() {
    assertThat(RUN.waits().failed(Waits.Kind.HANGOVER)).as(RUN.waits().verdict()).isFalse();
  }
}
