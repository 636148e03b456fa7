package muster.cli.phone;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import java.io.IOException;
import java.nio.file.Path;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Plays seeds of {@link PhoneStory}. For others, set {@code phones.from} and {@code
 * phones.stories}.
 */
class PhoneReportsModelTest {
  private static final int FROM = Integer.getInteger("phones.from", 0);
  private static final int STORIES = Integer.getInteger("phones.stories", 60);

  @TempDir Path temp;

  @Test
  void whatIsToldSavedCountsOnceAndNoPhonesLatestReportIsBuried() throws IOException {
    for (int seed = FROM; seed < FROM + STORIES; seed++) {
      assertThatCode(play(seed, true)::reuseIds).as("seed %d", seed).doesNotThrowAnyException();
      PathUtils.deleteDirectory(temp.resolve("story"));
    }
  }

  @Test
  void phonesThatAllReportAgainEndTheirDispute() throws IOException {
    for (int seed = 200; seed < 215; seed++) {
      assertThat(play(seed, false).allReport("0")).as("seed %d", seed).containsOnly("0");
      PathUtils.deleteDirectory(temp.resolve("story"));
    }
  }

  private PhoneStory play(int seed, boolean clocksJump) throws IOException {
    var story =
        new PhoneStory(
            seed, clocksJump, temp.resolve("story"), Patrol.serve(temp.resolve("forms")));
    try {
      for (int step = 0; step < 60; step++) {
        story.step();
      }
      story.finish();
    } catch (AssertionError | RuntimeException e) {
      throw new AssertionError("Seed " + seed + ":\n" + story, e);
    }
    return story;
  }
}
