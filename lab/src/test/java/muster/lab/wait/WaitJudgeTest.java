package muster.lab.wait;

import static muster.lab.wait.MadeUpRun.PROMPT_MILLIS;
import static muster.lab.wait.Waits.Kind.ACCEPTING;
import static muster.lab.wait.Waits.Kind.FAIR_SHARE;
import static muster.lab.wait.Waits.Kind.FIRST_SAVE;
import static muster.lab.wait.Waits.Kind.HANGOVER;
import static muster.lab.wait.Waits.Kind.STALL;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.List;
import muster.lab.history.Stretch;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * The judge on made-up histories. Unless a test says otherwise, three hubs have downlinks for 250
 * records a second, round trips take 40 ms, and ten units write 100 records a second.
 */
class WaitJudgeTest {
  private static final int QUIET_UNIT = 9;
  private static final String CUT =
      "{'at_s': 10, 'do': 'partition', 'sides': ['h0', 'h1', 'h2'], 'for_s': 10}";
  private static final String SURGE = "[[10, 50], [10, 500], [30, 500], [30, 50]]";

  @Test
  void promptSavesPass() {
    Waits waits = run("").judge();

    assertThat(waits.verdict()).isEqualTo("in time");
    assertThat(waits.hangovers()).isEmpty();
    assertThat(waits.overload()).isNull();
  }

  @Test
  void aBacklogThatIsClearedAtTheLinksRatePasses() {
    Waits waits = run(CUT).saveInOrder(_ -> true, 250, 10_000, 20_000).judge();

    assertThat(waits.tooLong()).isEmpty();
    assertThat(waits.hangovers()).singleElement().matches(Waits.Hangover::metGoal);
  }

  @Test
  void aBacklogThatIsClearedSlowlyIsLateThoughNoUnitStalls() {
    Waits waits = run(CUT).saveInOrder(_ -> true, 135, 10_000, 20_000).judge();

    assertThat(failed(waits)).contains(HANGOVER).doesNotContain(STALL, FIRST_SAVE, ACCEPTING);
    assertThat(waits.hangovers().getFirst().fromS()).isEqualTo(20);
    // The 1,000 records of the cut go at the 150 a second that new ones leave spare.
    assertThat(waits.hangovers().getFirst().idealSeconds()).isCloseTo(6.7, withinPercentage(15));
  }

  @Test
  void aHangoverMayMissItsGoalAndStillPass() {
    Waits waits = run(CUT).saveInOrder(_ -> true, 150, 10_000, 20_000).judge();

    assertThat(failed(waits)).doesNotContain(HANGOVER);
    assertThat(waits.hangovers().getFirst().metGoal()).isFalse();
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          downlinks          | 250 | 'on': 'h0', 'do': 'link', 'jitter_ms': 0
          one thin hub       | 250 | 'on': 'h2', 'do': 'link', 'down_mbit': 0.1
          two thin hubs      | 150 | 'on': 'h1-2', 'do': 'link', 'down_mbit': 1.56
          two copies of each | 150 | 'on': 'h*', 'do': 'link', 'up_mbit': 1.04, 'down_mbit': 99
          cold cores         | 247 | 'on': 'h*', 'do': 'slow', 'cores': 0.04
          """)
  void theIdealHasTheTightestLimitOfAQuorum(String name, double perSecond, String change) {
    String limit = "{'at_s': 0, %s}".formatted(change);

    Waits waits = run(3, 3, "[[0, 500]]", limit).judge();

    assertThat(waits.overload().idealPerS()).isCloseTo(perSecond, withinPercentage(0.5));
  }

  /** Sixteen seconds of CPU warm a hub, which has them by second 40. */
  @Test
  void warmCoresDoFourTimesAsMuch() {
    String limit =
        "{'at_s': 0, 'do': 'link', 'on': 'h*', 'down_mbit': 999}, {'at_s': 0, 'do': 'slow', 'on': 'h*', 'cores': 0.4}";

    Waits waits = run(3, 3, "[[0, 3000]]", limit).judge();

    assertThat(waits.overload().toS()).isCloseTo(40, withinPercentage(1));
    assertThat(waits.overload().idealPerS()).isCloseTo(2_475, withinPercentage(0.5));
  }

  @Test
  void hiddenHubsGetTheirCopiesThroughTheUplinkOfTheOpenOne() {
    String events =
        """
        {'at_s': 0, 'do': 'partition', 'sides': ['h1', 'h2', 'h3', 'h4']},
        {'at_s': 0, 'do': 'link', 'on': 'h0', 'up_mbit': 4.68}
        """;

    Waits waits = run(5, 1, "[[0, 500]]", events).judge();

    assertThat(waits.overload().idealPerS()).isCloseTo(150, withinPercentage(0.5));
  }

  @Test
  void oneQuietUnitThatGetsNoSaveHasStalled() {
    Waits waits =
        run("").save((unit, due) -> unit == QUIET_UNIT ? heldIn(30, 38, due) : prompt(due)).judge();

    assertThat(waits.tooLong())
        .first()
        .matches(it -> it.kind() == STALL && it.unit() == QUIET_UNIT);
  }

  @Test
  void aRecordThatIsNeverSavedWaitsUntilTheEnd() {
    Waits waits = run("").save((_, due) -> due > 59_000 ? Stretch.NEVER : prompt(due)).judge();

    assertThat(failed(waits)).containsExactly(STALL, HANGOVER);
    assertThat(waits.tooLong().getFirst().seconds()).isBetween(60.0, 61.0);
  }

  @Test
  void nothingIsOwedOnceTooFewHubsAreLeft() {
    MadeUpRun run = run("{'at_s': 10, 'do': 'destroy', 'on': 'h1-2'}");

    assertThat(failed(run.save((_, due) -> due > 9_900 ? Stretch.NEVER : prompt(due)).judge()))
        .isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          'do': 'kill', 'on': 'h0'
          'do': 'lie', 'on': 'h0', 'mode': 'withhold'
          'do': 'link', 'on': 'h0', 'up_mbit': 0.05, 'down_mbit': 0.05
          'do': 'partition', 'sides': ['h0', 'h1-2,u*']
          """)
  void aFaultThatLeavesEnoughHubsExcusesNoStall(String fault) {
    MadeUpRun run = run("{'at_s': 10, 'for_s': 20, %s}".formatted(fault));

    assertThat(failed(run.save((_, due) -> heldIn(10, 13, due)).judge())).isEmpty();
    assertThat(failed(run.save((_, due) -> heldIn(10, 17, due)).judge())).contains(STALL, HANGOVER);
  }

  @Test
  void theFirstSaveAfterACutMustComeWithinASecondAndTenRoundTrips() {
    assertThat(failed(run(CUT).saveInOrder(_ -> true, 250, 10_000, 21_200).judge()))
        .doesNotContain(FIRST_SAVE);
    assertThat(failed(run(CUT).saveInOrder(_ -> true, 250, 10_000, 21_400).judge()))
        .contains(FIRST_SAVE);
  }

  @Test
  void afterAPowerCutTheClockStartsWhenTheHubsListen() {
    MadeUpRun run =
        run("{'at_s': 10, 'do': 'kill', 'on': 'h*', 'for_s': 5}")
            .accept((_, due) -> heldIn(10, 23, due))
            .saveInOrder(_ -> true, 250, 10_000, 23_000);

    assertThat(failed(run.judge())).contains(STALL, FIRST_SAVE, ACCEPTING);
    assertThat(failed(run.allHubsListenAt(22_000).judge()))
        .doesNotContain(STALL, HANGOVER, FIRST_SAVE, ACCEPTING);
  }

  @Test
  void aHubThatIsCutOffMustStillAccept() {
    MadeUpRun run = run(3, 1, "[[0, 100]]", CUT).saveInOrder(_ -> true, 250, 10_000, 20_000);

    assertThat(failed(run.accept((_, due) -> heldIn(12, 13, due)).judge())).isEmpty();
    assertThat(failed(run.accept((_, due) -> heldIn(12, 14, due)).judge()))
        .containsExactly(ACCEPTING);
  }

  @Test
  void aUnitHasTwoSecondsMoreToLeaveAHubThatIsLost() {
    MadeUpRun run = run("{'at_s': 10, 'do': 'pause', 'on': 'h0', 'for_s': 20}");

    assertThat(failed(run.accept((_, due) -> heldIn(10, 13, due)).judge())).isEmpty();
    assertThat(failed(run.accept((_, due) -> heldIn(10, 14, due)).judge()))
        .containsExactly(ACCEPTING);
  }

  @Test
  void slowSyncsAddFourOfThemToASave() {
    MadeUpRun run = run("{'at_s': 0, 'do': 'slow', 'on': 'h*', 'sync_ms': 2000}");

    assertThat(failed(run.save((_, due) -> due + 9_000).judge())).isEmpty();
    assertThat(failed(run.save((_, due) -> due + 11_000).judge())).containsExactly(HANGOVER);
  }

  @Test
  void oneQueueForAllUnitsKeepsItsGoodputInOverloadButIsUnfair() {
    Waits waits = run(3, 3, SURGE, "").saveInOrder(_ -> true, 250, 0, 0).judge();

    assertThat(failed(waits)).contains(FAIR_SHARE).doesNotContain(HANGOVER);
    Waits.Overload overload = waits.overload();
    assertThat(overload.toS()).isCloseTo(30, withinPercentage(1));
    assertThat(overload.savedPerS()).isCloseTo(250, withinPercentage(1));
    assertThat(overload.idealPerS()).isCloseTo(250, withinPercentage(1));
  }

  @Test
  void overloadPassesWhenOnlyTheBusiestUnitWaits() {
    Waits waits = run(3, 3, SURGE, "").saveInOrder(unit -> unit == 0, 100, 0, 0).judge();

    assertThat(waits.tooLong()).isEmpty();
    assertThat(waits.worst()).extracting(Waits.Worst::kind).contains(FAIR_SHARE);
  }

  @Test
  void goodputShowsItsWorstFiveSeconds() {
    Waits waits = run(3, 3, SURGE, "").saveInOrder(_ -> true, 250, 15_000, 19_000).judge();

    assertThat(waits.overload().worstFiveSecondsPerS()).isCloseTo(50, withinPercentage(5));
  }

  private static int prompt(int dueMillis) {
    return dueMillis + PROMPT_MILLIS;
  }

  /** What is due from one second to another is done at the latter. */
  private static int heldIn(int fromSeconds, int toSeconds, int dueMillis) {
    return dueMillis < 1_000 * fromSeconds
        ? prompt(dueMillis)
        : Math.max(prompt(dueMillis), 1_000 * toSeconds);
  }

  private static List<Waits.Kind> failed(Waits waits) {
    return waits.tooLong().stream().map(Waits.Worst::kind).toList();
  }

  private static MadeUpRun run(String events) {
    return run(3, 3, "[[0, 100]]", events);
  }

  private static MadeUpRun run(int hubs, int reach, String rate, String events) {
    String text =
        """
        {'version': 1, 'name': 'test', 'seed': 1, 'duration_s': 60, 'settle_s': 60,
         'hubs': %d, 'hub_cores': 2, 'units': 10, 'reach': %d, 'skew': {'units': 1.5, 'hubs': 0},
         'kinds': [{'name': 'note', 'op': 'log', 'share': 1, 'bytes': [1000, 1000], 'keys': 5}],
         'links': [{'on': 'h*,u*', 'delay_ms': 20}, {'on': 'h*', 'down_mbit': 2.6}],
         'rate': %s, 'events': [%s]}
        """
            .formatted(hubs, reach, rate, events);
    return new MadeUpRun(text.replace('\'', '"'), hubs / 2 + 1, hubs / 2 + 1);
  }
}
