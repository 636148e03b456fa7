package muster.lab.timed;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import muster.lab.draw.FaultFamily;
import muster.lab.draw.SmallDraw;
import muster.lab.report.RunReport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Small networks get over their faults in time. The time is virtual, so a run gives the same
 * figures on any machine. Each case is decided by a {@link SeedVote}, but no run may break a
 * promise.
 */
class WaitGateTest {
  @ParameterizedTest
  @ValueSource(ints = {50, 61, 132, 13, 4, 95, 6, 8, 698, 733, 857})
  void aDrawnNetworkGetsOverItsFaultInTime(int draw) throws IOException {
    assertDrawInTime(draw);
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/waits-that-are-still-too-long.md",
      withExceptions = AssertionError.class)
  void lightUnitsKeepTheirShareWhenAllDownlinksAreOverloaded() throws IOException {
    assertDrawInTime(59);
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/waits-that-are-still-too-long.md",
      withExceptions = AssertionError.class)
  void hubsGoOnAcceptingWhileAllDownlinksFade() throws IOException {
    assertDrawInTime(72);
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/waits-that-are-still-too-long.md",
      withExceptions = AssertionError.class)
  void lightUnitsKeepTheirShareOfAHiddenHubsFadedDownlink() throws IOException {
    assertDrawInTime(83);
  }

  @Test
  @ExpectedToFail(value = "journal/after-a-power-cut.md", withExceptions = AssertionError.class)
  void thirtyUnitsAreAllSavedSoonAtAThinHubAfterAPowerCut() throws IOException {
    assertInTime(SmallDraw.of(FaultFamily.POWER_CUT, 43));
  }

  /** The network and the fault are those of {@code muster sim waits} with this number. */
  private static void assertDrawInTime(int number) throws IOException {
    assertInTime(SmallDraw.of(FaultFamily.ofSeed(number), number));
  }

  private static void assertInTime(SmallDraw draw) throws IOException {
    ObjectNode scenario = new ObjectMapper().readValue(draw.text(), ObjectNode.class);
    Playback playback = new Playback(draw.quorum(), Hardware.MEASURED, 1);
    List<String> verdicts = new ArrayList<>();

    boolean inTime =
        SeedVote.mostPass(seed -> {
          RunReport run = playback.play(scenario.put("seed", seed).toString());
          if (!run.violations().isEmpty()) {
            // No assertion, which a case that is expected to fail would excuse.
            throw new IllegalStateException("seed " + seed + ": " + run.violations());
          }
          verdicts.add("seed " + seed + ": " + run.waits().verdict());
          return run.waits().tooLong().isEmpty();
        });

    assertThat(inTime).as("%s: %s", draw.name(), verdicts).isTrue();
  }
}
