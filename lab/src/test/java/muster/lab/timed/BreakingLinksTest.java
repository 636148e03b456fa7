package muster.lab.timed;

import static org.assertj.core.api.Assertions.assertThat;

import muster.cli.cluster.BudgetOptions;
import muster.lab.report.RunReport;
import org.junit.jupiter.api.Test;

/** Transfers that outlast each connection, on the real transport in virtual time. */
class BreakingLinksTest {
  private static final String HUB_IS_CUT =
      """
      , {"at_s": 20, "do": "partition", "sides": ["h0", "h1-2"], "for_s": 20, "every_s": 40, "times": 15}
      """;

  /** The photo takes 25 s to cross, and the link is up four times for 15 s. */
  private static final String PHOTO =
      """
      {"version": 1, "name": "modem", "seed": 1, "duration_s": 375, "settle_s": 1,
       "hubs": 6, "hub_cores": 2, "units": 1, "reach": 6, "skew": {"units": 0, "hubs": 0},
       "kinds": [{"name": "damage", "op": "log", "share": 1, "keys": 1, "skew": 0, "bytes": [200, 200],
                  "attach": [750000, 750000]}],
       "rate": [[0, 0]], "reads": [], "links": [{"on": "u0", "up_mbit": 0.25, "down_mbit": 0.25}],
       "events": [{"at_s": 1, "do": "burst", "on": "u0", "records": 1},
                  {"at_s": 15, "do": "partition", "sides": ["u0", "h*"], "for_s": 105, "every_s": 120, "times": 3}]}
      """;

  @Test
  void aLargeRecordLeavesAHubWhoseLinkStaysUp() {
    assertThat(recordsSaved("")).isOne();
  }

  @Test
  void aLargeRecordLeavesAHub() {
    assertThat(recordsSaved(HUB_IS_CUT)).isOne();
  }

  @Test
  void aUnitGoesOnWithItsPhoto() {
    assertThat(play(6, PHOTO).checked().attachmentSavedMs().count()).isOne();
  }

  /** The photo takes 50 s of a link that stays up, and has twice that. */
  @Test
  void aUnitSendsItsPhotoOnlyOnceOnATrickle() {
    String scenario =
        """
        {"version": 1, "name": "trickle", "seed": 1, "duration_s": 100, "settle_s": 1,
         "hubs": 3, "hub_cores": 2, "units": 1, "reach": 1, "skew": {"units": 0, "hubs": 0},
         "kinds": [{"name": "damage", "op": "log", "share": 1, "keys": 1, "skew": 0, "bytes": [200, 200],
                    "attach": [100000, 100000]}],
         "rate": [[0, 0]], "reads": [], "links": [{"on": "u0", "up_mbit": 0.016, "down_mbit": 0.064}],
         "events": [{"at_s": 1, "do": "burst", "on": "u0", "records": 1}]}
        """;
    assertThat(play(3, scenario).checked().attachmentSavedMs().count()).isOne();
  }

  /** The record takes 31 s to cross. Each cut is long enough to end the hub's connections. */
  private static long recordsSaved(String cuts) {
    String scenario =
        """
        {"version": 1, "name": "modem", "seed": 1, "duration_s": 600, "settle_s": 5,
         "hubs": 3, "hub_cores": 2, "units": 1, "reach": 1, "skew": {"units": 0, "hubs": 0},
         "kinds": [{"name": "outline", "op": "log", "share": 1, "keys": 1, "skew": 0, "bytes": [250000, 250000]}],
         "rate": [[0, 0]], "reads": [], "links": [{"on": "h0", "up_mbit": 0.064, "down_mbit": 0.064}],
         "events": [{"at_s": 1, "do": "burst", "on": "u0", "records": 1}%s]}
        """
            .formatted(cuts);
    return play(3, scenario).series().stream().mapToLong(RunReport.Second::saved).sum();
  }

  private static RunReport play(int hubs, String scenario) {
    return new Playback(BudgetOptions.quorum(hubs, 1, 0), Hardware.MEASURED, 1).play(scenario);
  }
}
