package muster.client;

import static muster.client.OverrideStory.NO_HUB;
import static muster.client.OverrideStory.OPEN;
import static muster.client.OverrideStory.ROAD;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import muster.client.decision.Decision;
import muster.client.decision.Terms;
import muster.client.outbox.KeptLog;
import muster.client.read.KeyDoubt;
import muster.depot.mirror.Mirror;
import muster.depot.mirror.MirrorReader;
import muster.proof.log.RecordId;
import muster.proof.merge.Keys;
import muster.proof.merge.Page;
import muster.proof.merge.Query;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A mirror goes on without unsaved records that hubs no longer offer, and does not forget them. */
class MirrorLossTest {
  private static final int SEEDS = Integer.getInteger("muster.seeds", 20);
  private static final String SET =
      "{'kind':'road','key':'%s','op':'set','value':{'state':'%s'}%s}";
  private static final String ADD = "{'kind':'supply','key':'water','op':'add','value':%d}";
  private static final Keys OTHER = Keys.one("road", "north/R2");

  @TempDir private Path temp;

  private OverrideStory story;

  @Test
  void everyKeyThatASeenRecordWouldChangeIsInDoubt() throws IOException {
    int doubted = 0;
    for (int seed = 0; seed < SEEDS; seed++) {
      story = new OverrideStory(temp, seed);
      List<MemoryUnit> failing = List.of(story.clerk, story.cluster.enrol("boat"));
      RecordId open = story.team.save(SET.formatted(ROAD.text(), "open", ""));
      List<WholeLog> seen = new ArrayList<>();
      for (int step = 0; step < 10; step++) {
        MemoryUnit unit = story.any(failing);
        switch (story.random.nextInt(7)) {
          case 0 -> unit.queue(SET.formatted(ROAD.text(), "closed", ""));
          case 1 -> unit.queue(SET.formatted("far/R1", "open", ",'supersedes':['" + open + "']"));
          case 2 -> unit.queue(ADD.formatted(-10));
          case 3 -> unit.flush();
          case 4 -> story.team.save(ADD.formatted(30));
          default -> story.team.save(SET.formatted(OTHER.text(), "at " + step, ""));
        }
        MemoryHub.View saved = story.cluster.hub.view();
        MemoryHub.View offered = story.random.nextBoolean() ? saved.with(unit.log()) : saved;
        story.renewMirrorAt(offered);
        seen.addAll(offered.branches());

        assertThat(mirror().edition().proof().stateRoot()).isEqualTo(offered.frontier().root());
        MemoryHub.View all = story.merged(offered.branches(), seen);
        for (Keys key : List.of(ROAD, OverrideStory.WATER)) {
          Query values = new Query.Values(key, Page.FIRST);
          if (!all.answer(values).results().equals(offered.answer(values).results())) {
            assertThat(isInDoubt(key) && isInDoubt(Keys.all(key.kind()))).as(story.told()).isTrue();
            doubted++;
          }
        }
        assertThat(isInDoubt(OTHER)).as(story.told()).isFalse();
      }
      for (MemoryUnit unit : failing) {
        unit.flush();
      }
      story.renewMirror();
      assertThat(isInDoubt(Keys.all("road")) || isInDoubt(Keys.all("supply"))).isFalse();
    }
    assertThat(doubted).isPositive();
  }

  @Test
  void anOverrideHeedsALostClosureUntilItsUnitIsRevoked() throws IOException {
    showAnUnsavedClosure();
    story.renewMirror();
    story.renewMirror();
    assertThat(override()).isEqualTo(Decision.NO_GO);

    story.cluster.revoke(story.clerk, 0);
    story.renewMirror();

    assertThat(isInDoubt(ROAD)).isFalse();
    assertThat(override()).isNotEqualTo(Decision.NO_GO);
  }

  @Test
  void atFirstItWaitsForAHubThatHasThem() throws IOException {
    showAnUnsavedClosure();
    story.cluster.pass(-60_000);

    assertThatThrownBy(story::renewMirror).hasMessageContaining("lacks records of clerk");
  }

  @Test
  void anEditionThatWasAskedForEarlierDropsNoSavedRecordWhateverItsDate() throws IOException {
    story = new OverrideStory(temp, 0);
    story.renewMirror();
    story.cluster.pass(86_400_000);
    Mirror.Fetched late = story.fetchEdition(story.cluster.hub.view());
    story.cluster.pass(-86_400_000);
    story.team.save(SET.formatted(ROAD.text(), "closed", ""));
    story.renewMirror();

    assertThat(mirror().install(late)).isFalse();
  }

  private void showAnUnsavedClosure() throws IOException {
    story = new OverrideStory(temp, 0);
    story.team.save(SET.formatted(ROAD.text(), "open", ""));
    story.clerk.queue(SET.formatted(ROAD.text(), "closed", ""));
    story.renewMirrorAt(story.cluster.hub.view().with(story.clerk.log()));
  }

  private String override() throws IOException {
    Terms terms = Terms.parse("T1", List.of(OPEN), List.of(), List.of(), "cut off");
    return story.dispatcher().dryRun(terms, NO_HUB, Duration.ZERO).decision().verdict();
  }

  private Mirror mirror() throws IOException {
    return Mirror.of(story.desk.folder());
  }

  private boolean isInDoubt(Keys keys) throws IOException {
    List<KeyDoubt> doubts =
        new MirrorReader(mirror(), KeptLog.of(story.desk.outbox()))
            .read(keys, story.desk.folder(), Instant.EPOCH)
            .reading()
            .doubts();
    return doubts != null
        && doubts.stream().anyMatch(doubt -> doubt.cause() == KeyDoubt.Cause.UNSAVED_RECORDS);
  }
}
