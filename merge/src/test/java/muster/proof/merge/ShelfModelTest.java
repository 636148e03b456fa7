package muster.proof.merge;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import muster.proof.merge.ShelfStory.Habit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * The merge against a true shelf. {@code -Dshelf.seeds=N} runs more, for
 * journal/record-version-2.md.
 */
class ShelfModelTest {
  private static final int SEEDS = Integer.getInteger("shelf.seeds", 500);
  private static final int STEPS = 30;

  /**
   * Each judgement plays its story again, so later stories are judged only midway and at the end.
   */
  private static final int SEEDS_JUDGED_THROUGHOUT = Integer.getInteger("shelf.seeds", 100);

  private record Outcome(String transcript, boolean right, Set<String> causes, boolean excused) {}

  @Test
  void cleanWorkIsRightAndInNoDoubt() {
    assertThat(outcomes(Habit.CLEAN)).allMatch(one -> one.right && one.causes.isEmpty());
  }

  @ParameterizedTest
  @EnumSource(names = {"TRUE_TIMES", "NAMED_IN_COUNTS", "BARE_LEDGER", "HOSTILE"})
  void aWrongSumIsInDoubt(Habit habit) {
    List<Outcome> outcomes = outcomes(habit);
    assertThat(
            outcomes.stream()
                .filter(one -> !one.right && one.causes.isEmpty() && !one.excused)
                .limit(2))
        .isEmpty();
    assertThat(outcomes)
        .anyMatch(one -> one.right && one.causes.isEmpty())
        .anyMatch(one -> !one.right && one.causes.equals(Set.of("crossed_count")));
  }

  /** docs/reference/limits.md states this. It also shows that the model can find a wrong sum. */
  @Test
  void aLateEntryThatIsNeitherDatedNorNamedPassesForNew() {
    assertThat(outcomes(Habit.CARELESS)).anyMatch(one -> !one.right && one.causes.isEmpty());
  }

  @Test
  void theRulesOfVersionOneMissWrongSums() {
    assertThat(outcomes(Habit.HOSTILE, QueryVersion.V1))
        .anyMatch(one -> !one.right && one.causes.isEmpty());
  }

  private static List<Outcome> outcomes(Habit habit) {
    return outcomes(habit, QueryVersion.LATEST);
  }

  private static boolean isJudged(int seed, int steps) {
    return seed < SEEDS_JUDGED_THROUGHOUT || steps == 5 + seed % 25 || steps == STEPS;
  }

  /** One for each step that is judged. */
  private static List<Outcome> outcomes(Habit habit, QueryVersion version) {
    List<Outcome> outcomes =
        IntStream.range(0, SEEDS * STEPS)
            .filter(i -> isJudged(i / STEPS, 1 + i % STEPS))
            .mapToObj(i -> play(i / STEPS, habit, 1 + i % STEPS, version))
            .toList();
    if (System.getProperty("shelf.seeds") != null) {
      System.out.println(
          habit
              + " "
              + version
              + " "
              + outcomes.stream()
                  .collect(
                      Collectors.groupingBy(
                          one ->
                              one.right
                                  ? "right" + (one.causes.isEmpty() ? "" : " in doubt")
                                  : "wrong "
                                      + (one.causes.size() > 1
                                          ? "with several causes"
                                          : one.causes),
                          TreeMap::new,
                          Collectors.counting())));
    }
    return outcomes;
  }

  /** On the way, checks that one fresh count makes any sum right, and ends its doubts. */
  private static Outcome play(long seed, Habit habit, int steps, QueryVersion version) {
    ShelfStory story = new ShelfStory(seed, habit, steps);
    Transcript transcript = new Transcript();
    transcript.play(List.of("version", "" + version.number()));
    story.lines().forEach(line -> transcript.play(List.of(line.split(" ", -1))));
    String text =
        "seed %d, shelf %d:\n%s\n".formatted(seed, story.shelf(), String.join("\n", story.lines()));
    Outcome outcome = judge(transcript, story, text);
    transcript.play(List.of(story.recount().split(" ", -1)));
    assertThat(judge(transcript, story, text))
        .isEqualTo(new Outcome(text, true, Set.of(), story.mendLooksInserted()));
    boolean tells =
        outcome.right
            ? habit == Habit.CLEAN && !outcome.causes.isEmpty()
            : outcome.causes.isEmpty();
    return new Outcome(tells ? text : "", outcome.right, outcome.causes, outcome.excused);
  }

  private static Outcome judge(Transcript transcript, ShelfStory story, String text) {
    return new Outcome(
        text,
        List.of(String.valueOf(story.shelf())).equals(transcript.play(List.of("sum", "water"))),
        requireNonNull(transcript.play(List.of("doubts", "water"))).stream()
            .map(row -> row.substring(0, row.indexOf(':')))
            .collect(Collectors.toSet()),
        story.mendLooksInserted());
  }
}
