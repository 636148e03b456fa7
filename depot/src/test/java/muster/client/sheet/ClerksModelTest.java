package muster.client.sheet;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import muster.client.sheet.ClerksStory.Habit;
import muster.client.sheet.ClerksStory.Outcome;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * The real importer and merge against a true shelf, for a ledger that two clerks keep. {@code
 * -Dledger.seeds=N} runs more, for journal/accepting-changes.md.
 */
class ClerksModelTest {
  private static final int SEEDS = Integer.getInteger("ledger.seeds", 40);
  private static final int FIRST_SEED = Integer.getInteger("ledger.first", 0);

  @ParameterizedTest
  @EnumSource
  void nothingIsWrongInSilenceAndGrowthIsNeverRefused(Habit habit, @TempDir Path temp)
      throws IOException {
    Map<Outcome, Integer> outcomes = new EnumMap<>(Outcome.class);
    List<String> wrong = new ArrayList<>();
    int imports = 0;
    int refusals = 0;
    for (int seed = FIRST_SEED; seed < FIRST_SEED + SEEDS; seed++) {
      ClerksStory story = new ClerksStory(new ImportSite(temp), seed, habit);
      Outcome outcome = story.play();
      outcomes.merge(outcome, 1, Integer::sum);
      imports += story.imports;
      refusals += story.refusals;
      boolean onlyGrows = habit == Habit.CAREFUL || habit == Habit.FORGETFUL;
      boolean isNeedless =
          story.accepted > 0 || (outcome != Outcome.RIGHT && !story.countedUnentered);
      if (outcome == Outcome.WRONG || (onlyGrows && isNeedless)) {
        wrong.add("seed " + seed + ": " + String.join("\n", story.told));
      }
    }
    if (System.getProperty("ledger.seeds") != null) {
      System.out.printf("%s %s, %d of %d imports refused%n", habit, outcomes, refusals, imports);
    }
    assertThat(wrong.stream().min(Comparator.comparingInt(String::length)))
        .as("%s %s", habit, outcomes)
        .isEmpty();
    assertThat(outcomes).containsKey(Outcome.RIGHT);
    assertThat(refusals > 0).isEqualTo(habit != Habit.CAREFUL);
  }
}
