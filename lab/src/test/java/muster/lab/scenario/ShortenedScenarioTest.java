package muster.lab.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;

class ShortenedScenarioTest {
  private static final String WHOLE =
      """
      {"version": 1, "name": "long", "seed": 1, "duration_s": 100, "settle_s": 50, "hubs": 3,
       "hub_cores": 1, "units": 1, "reach": 1, "rate": [[0, 0], [20, 200], [90, 200]], "reads": [],
       "kinds": [{"name": "a", "op": "add", "share": 1, "bytes": [9, 9], "keys": 1}],
       "events": [{"at_s": 5, "do": "pause", "on": "h0", "for_s": 8, "every_s": 10, "times": 9},
                  {"at_s": 30, "do": "kill", "on": "h1"}]}
      """;

  @Test
  void noEventStartsAfterTheCutAndThoseUnderWayAreUndone() throws IOException {
    Scenario cut = ScenarioFile.parse(ScenarioFile.until(WHOLE, 30));
    assertThat(cut.durationMillis()).isEqualTo(30_000);
    assertThat(cut.rate().getLast().atMillis()).isEqualTo(20_000);
    assertThat(Timeline.of(cut).steps())
        .extracting(Timeline.Step::atMillis)
        .containsExactly(5_000L, 13_000L, 15_000L, 23_000L, 25_000L, 33_000L);
  }

  @Test
  void aCutInARampKeepsItsSlopeAndOneBeyondTheEndChangesNothing() throws IOException {
    assertThat(ScenarioFile.parse(ScenarioFile.until(WHOLE, 10)).rateAt(5_000)).isEqualTo(50);
    assertThat(ScenarioFile.until(WHOLE, 100)).isEqualTo(WHOLE);
  }
}
