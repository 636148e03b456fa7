package muster.lab.timed;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import muster.cli.cluster.BudgetOptions;
import muster.lab.draw.FaultFamily;
import muster.lab.draw.SmallDraw;
import muster.lab.report.RunReport;
import muster.lab.wait.Waits;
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

  /** Some units reach only the two liars, until the third hub starts again. */
  @Test
  void unitsThatTwoLiarsHoldSoonFindAHubThatReturns() throws IOException {
    String text =
        """
        {"version": 1, "name": "two-liars", "seed": 1, "duration_s": 45, "settle_s": 40,
         "hubs": 8, "hub_cores": 2, "units": 40, "reach": 3, "skew": {"units": 0.8, "hubs": 0},
         "kinds": [{"name": "note", "op": "log", "share": 1, "keys": 100, "bytes": [900, 900]}],
         "rate": [[0, 60]], "links": [{"on": "h*", "delay_ms": 40}, {"on": "u*", "delay_ms": 10}],
         "events": [{"at_s": 2, "do": "kill", "on": "h1", "for_s": 16},
                    {"at_s": 5, "do": "lie", "on": "h0,h2", "mode": "withhold"}]}
        """;

    assertMostRuns(
        new SmallDraw("two-liars", text, BudgetOptions.quorum(8, 1, 2)),
        waits -> !waits.failed(Waits.Kind.STALL));
  }

  /** The honest hubs offer waits of 20 to 30 s, which a unit used to sit out. */
  @Test
  void unitsLeaveAWithholderThoughAllHubsAreOverloaded() throws IOException {
    assertMostRuns(
        withholderInAnOverload(),
        waits ->
            waits.worst().stream()
                .allMatch(wait -> wait.kind() != Waits.Kind.STALL || wait.seconds() < 12));
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/units-stay-at-a-hub-that-saves-nothing.md",
      withExceptions = AssertionError.class)
  void theyLeaveItBeforeTheyStall() throws IOException {
    assertMostRuns(withholderInAnOverload(), waits -> !waits.failed(Waits.Kind.STALL));
  }

  private static SmallDraw withholderInAnOverload() {
    String text =
        """
        {"version": 1, "name": "withholder", "seed": 1, "duration_s": 30, "settle_s": 90,
         "hubs": 6, "hub_cores": 2, "units": 18, "reach": 2, "skew": {"units": 0, "hubs": 0},
         "kinds": [{"name": "note", "op": "log", "share": 1, "keys": 100, "bytes": [900, 1100]}],
         "rate": [[0, 20]], "reads": [],
         "links": [{"on": "h*", "delay_ms": 40, "jitter_ms": 4, "up_mbit": 1.5},
                   {"on": "u*", "delay_ms": 5, "up_mbit": 20}],
         "events": [{"at_s": 2, "do": "burst", "on": "u*", "records": 200},
                    {"at_s": 8, "do": "lie", "on": "h3", "mode": "withhold"}]}
        """;
    return new SmallDraw("withholder", text, BudgetOptions.quorum(6, 1, 1));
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
  @ExpectedToFail(
      value = "journal/bugs/waits-that-are-still-too-long.md",
      withExceptions = AssertionError.class)
  void noUnitStallsAtAHubWhosePeersAllFade() throws IOException {
    assertDrawRecovers(100_312);
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/waits-that-are-still-too-long.md",
      withExceptions = AssertionError.class)
  void hubsGetOverAFadeToFiftyKilobitsInTime() throws IOException {
    assertDrawRecovers(100_412);
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/waits-that-are-still-too-long.md",
      withExceptions = AssertionError.class)
  void aHubWithAFiftiethOfACoreKeepsUpWithItsOwnUnits() throws IOException {
    assertDrawRecovers(100_505);
  }

  @Test
  void aColdHubWithAQuarterOfACoreClearsItsBacklogInTime() throws IOException {
    assertDrawRecovers(100_445);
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

  private static void assertDrawRecovers(int number) throws IOException {
    assertMostRuns(
        SmallDraw.of(FaultFamily.ofSeed(number), number),
        waits -> !waits.failed(Waits.Kind.STALL) && !waits.failed(Waits.Kind.HANGOVER));
  }

  private static void assertInTime(SmallDraw draw) throws IOException {
    assertMostRuns(draw, waits -> waits.tooLong().isEmpty());
  }

  private static void assertMostRuns(SmallDraw draw, Predicate<Waits> passes) throws IOException {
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
          return passes.test(run.waits());
        });

    assertThat(inTime).as("%s: %s", draw.name(), verdicts).isTrue();
  }
}
