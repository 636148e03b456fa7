package muster.client.sheet;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import muster.client.sheet.LedgerStory.Habit;
import muster.client.sheet.LedgerStory.Outcome;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * The real importer and merge against a true shelf, for a ledger with no names or times. {@code
 * -Dledger.seeds=N} runs more, for journal/rows-with-no-name.md.
 */
class LedgerModelTest {
  private static final int SEEDS = Integer.getInteger("ledger.seeds", 60);

  @TempDir private Path temp;

  @ParameterizedTest
  @EnumSource
  void cleanWorkIsInNoDoubtAndAWrongSumIs(Habit habit) throws IOException {
    Map<Outcome, Integer> outcomes = new EnumMap<>(Outcome.class);
    Map<LedgerStory.Excuse, Integer> excuses = new EnumMap<>(LedgerStory.Excuse.class);
    List<String> wrong = new ArrayList<>();
    for (int seed = 0; seed < SEEDS; seed++) {
      LedgerStory story = new LedgerStory(new ImportSite(temp), seed, habit);
      Outcome outcome = story.play();
      outcomes.merge(outcome, 1, Integer::sum);
      story.excusesUsed.forEach(excuse -> excuses.merge(excuse, 1, Integer::sum));
      if (habit.isClean() ? outcome != Outcome.RIGHT : outcome == Outcome.WRONG) {
        wrong.add("seed " + seed + ": " + story.told);
      }
    }
    if (System.getProperty("ledger.seeds") != null) {
      System.out.println(habit + " " + outcomes + " " + excuses);
    }
    assertThat(wrong.stream().min(Comparator.comparingInt(String::length)))
        .as("%s %s", habit, outcomes)
        .isEmpty();
    assertThat(outcomes).containsKey(Outcome.RIGHT);
  }
}
