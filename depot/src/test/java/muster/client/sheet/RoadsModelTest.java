package muster.client.sheet;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import muster.client.sheet.RoadsStory.Habit;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * The real importer and merge against the true state of some roads. {@code -Droads.seeds=N} runs
 * more, for journal/one-comparison.md.
 */
class RoadsModelTest {
  private static final int SEEDS = Integer.getInteger("roads.seeds", 60);

  @ParameterizedTest
  @EnumSource
  void nothingIsWrongInSilenceAndCleanWorkIsNeverAsked(Habit habit, @TempDir Path temp)
      throws IOException {
    List<String> wrong = new ArrayList<>();
    int imports = 0;
    int refusals = 0;
    for (int seed = 0; seed < SEEDS; seed++) {
      RoadsStory story = new RoadsStory(new ImportSite(temp), seed, habit);
      if (!story.play()) {
        wrong.add("seed " + seed + ": " + String.join("\n", story.told));
      }
      imports += story.imports;
      refusals += story.refusals;
    }
    String figures =
        "%s: %d of %d wrong, %d of %d imports asked"
            .formatted(habit, wrong.size(), SEEDS, refusals, imports);
    if (System.getProperty("roads.seeds") != null) {
      System.out.println(figures);
    }
    assertThat(wrong.stream().min(Comparator.comparingInt(String::length))).as(figures).isEmpty();
    assertThat(refusals > 0).as(figures).isEqualTo(habit != Habit.CLEAN);
  }
}
