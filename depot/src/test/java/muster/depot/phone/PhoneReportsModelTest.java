package muster.depot.phone;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import java.io.IOException;
import java.nio.file.Path;
import java.util.stream.IntStream;
import muster.depot.phone.PhoneStory.Plot;
import org.apache.commons.io.file.PathUtils;
import org.apache.commons.io.function.IOConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;

/**
 * Plays seeds of {@link PhoneStory}. For others, set {@code phones.from} and {@code
 * phones.stories}.
 */
class PhoneReportsModelTest {
  private static final int FROM = Integer.getInteger("phones.from", 0);
  private static final int STORIES = Integer.getInteger("phones.stories", 200);

  @TempDir Path temp;

  @Test
  void whatIsToldSavedCountsOnceAndNoPhonesLatestReportIsBuried() {
    play(FROM, STORIES, Plot.ANYTHING, PhoneStory::reuseIds);
  }

  @Test
  void anEditReplacesItsFormHoweverOftenThatWasCarried() {
    play(FROM, STORIES / 2, Plot.NEW_KEYS, _ -> {});
  }

  @Test
  void eachPhonesLatestReportIsACandidateUntilItIsSettled() {
    play(FROM, STORIES, Plot.ORDERLY, _ -> {});
  }

  @Test
  void aReportWithOnlyFixedContentStandsAndReplacesNone() {
    play(FROM, STORIES / 4, Plot.FIXED_CONTENT, _ -> {});
  }

  @Test
  void aMendedWaybillCountsOnceAndFreesItsNumber() {
    play(FROM, STORIES / 2, Plot.STOCKTAKING, PhoneStory::disputeAWaybill);
  }

  @Test
  void aFreedNumberRaisesNoDoubtWhenItsOwnerIsMovedAndMovedBack() {
    play(800_490, 1, Plot.STOCKTAKING, _ -> {});
  }

  @Test
  void aDeliveryThatWasWithdrawnAndBroughtBackMayBeCorrected() {
    play(3_002_970, 1, Plot.ANYTHING, _ -> {});
    play(3_004_087, 1, Plot.ANYTHING, _ -> {});
  }

  @Test
  void phonesThatAllReportAgainEndTheirDispute() {
    play(
        FROM + STORIES,
        STORIES / 4,
        Plot.NO_CLOCK_JUMPS,
        story -> assertThat(story.allReport("0")).containsOnly("0"));
  }

  /** Several at once, since each waits for many syncs. */
  private void play(int from, int stories, Plot plot, IOConsumer<PhoneStory> ending) {
    assertAll(
        IntStream.range(from, from + stories)
            .parallel()
            .<Executable>mapToObj(seed -> () -> play(seed, plot, ending)));
  }

  private void play(int seed, Plot plot, IOConsumer<PhoneStory> ending) throws IOException {
    Path folder = temp.resolve("story" + seed);
    var story = new PhoneStory(seed, plot, folder, Patrol.serve(folder.resolve("forms")));
    if (plot == Plot.FIXED_CONTENT) {
      Patrol.addFormsOfFixedStates(folder.resolve("forms"));
    }
    try {
      for (int step = 0; step < 60; step++) {
        story.step();
      }
      story.finish();
      ending.accept(story);
    } catch (AssertionError | RuntimeException e) {
      throw new AssertionError("Seed " + seed + ": " + e.getMessage() + "\n" + story, e);
    }
    PathUtils.deleteDirectory(folder);
  }
}
