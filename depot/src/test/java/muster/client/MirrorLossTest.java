package muster.client;

import static muster.client.OverrideStory.NO_HUB;
import static muster.client.OverrideStory.OPEN;
import static muster.client.OverrideStory.ROAD;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import muster.client.decision.Decision;
import muster.client.decision.Terms;
import muster.client.outbox.KeptLog;
import muster.client.read.KeyDoubt;
import muster.client.sheet.ImportRequest;
import muster.client.sheet.TableFile;
import muster.depot.mirror.Mirror;
import muster.depot.mirror.MirrorReader;
import muster.proof.log.Op;
import muster.proof.log.RecordId;
import muster.proof.merge.Keys;
import muster.proof.merge.Page;
import muster.proof.merge.Query;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A mirror goes on without unsaved records that hubs no longer offer, and does not forget them. */
class MirrorLossTest {
  private static final int SEEDS = Integer.getInteger("muster.seeds", 20);
  private static final String SET =
      "{'kind':'road','key':'%s','op':'set','value':{'state':'%s'}%s}";
  private static final String ADD = "{'kind':'supply','key':'water','op':'add','value':%d}";
  private static final String NOTE = "{'kind':'note','key':'N','op':'set','value':1}";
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
  void aRestoredUnitsNextRecordDoesNotStandForItsLostClosure() throws IOException {
    MemoryUnit restored = showAnUnsavedClosure();
    story.renewMirror();
    restored.save(NOTE);
    story.renewMirror();
    story.renewMirror();

    assertThat(isInDoubt(ROAD)).isTrue();
    assertThat(override()).isEqualTo(Decision.NO_GO);
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/restored-unit-makes-mirror-forget-closure.md",
      withExceptions = AssertionError.class)
  void norDoesItIfTheMirrorNeverSawTheLogShorter() throws IOException {
    showAnUnsavedClosure().save(NOTE);
    story.renewMirror();

    assertThat(isInDoubt(ROAD)).isTrue();
  }

  @Test
  void aLaterReceiptDoesNotHideALostWithdrawal() throws IOException {
    for (int renewals = 0; renewals < 2; renewals++) {
      showAnUnsavedDrop();
      if (renewals > 0) {
        story.renewMirror();
      }
      story.team.save(ADD.formatted(1));
      story.renewMirror();

      assertThat(isInDoubt(OverrideStory.WATER)).isTrue();
      assertThat(override(List.of(), List.of("supply:water=100"))).isEqualTo(Decision.NO_GO);

      story.clerk.flush();
      story.renewMirror();
      assertThat(isInDoubt(OverrideStory.WATER)).isFalse();
    }
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/later-receipt-makes-mirror-forget-dropped-row.md",
      withExceptions = AssertionError.class)
  void norDoesItOnceTheWithdrawingUnitIsRestored() throws IOException {
    MemoryUnit restored = showAnUnsavedDrop();
    story.renewMirror();
    story.team.save(ADD.formatted(1));
    while (restored.log().size() < story.clerk.log().size()) {
      restored.save(NOTE);
    }
    story.renewMirror();

    assertThat(isInDoubt(OverrideStory.WATER)).isTrue();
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

  /** Returns a backup of the clerk from before the closure. */
  private MemoryUnit showAnUnsavedClosure() throws IOException {
    story = new OverrideStory(temp, 0);
    story.team.save(SET.formatted(ROAD.text(), "open", ""));
    MemoryUnit backup = story.clerk.backup();
    story.clerk.queue(SET.formatted(ROAD.text(), "closed", ""));
    story.renewMirrorAt(story.cluster.hub.view().with(story.clerk.log()));
    return backup;
  }

  /** The clerk's version of a ledger drops the team's load. Returns a backup from before that. */
  private MemoryUnit showAnUnsavedDrop() throws IOException {
    story = new OverrideStory(temp, 0);
    importLedger(story.team, "WB-101,water,500\nWB-102,tents,7\n");
    story.team.save(ADD.formatted(10));
    MemoryUnit backup = story.clerk.backup();
    importLedger(story.clerk, "WB-102,tents,7\n");
    story.renewMirrorAt(story.cluster.hub.view().with(story.clerk.log()));
    return backup;
  }

  private void importLedger(MemoryUnit unit, String rows) throws IOException {
    Path file = Files.writeString(temp.resolve("ledger.csv"), "waybill,item,crates\n" + rows);
    MemoryImports.runAccepting(
        MemoryImports.at(unit, story.cluster, story.random),
        new ImportRequest("supply")
            .sheet("ledger")
            .op(Op.ADD)
            .key("item")
            .value("crates")
            .nameBy("waybill")
            .newVersion(true),
        new TableFile(file, "ledger.csv", unit.nowMillis()));
  }

  private String override() throws IOException {
    return override(List.of(OPEN), List.of());
  }

  private String override(List<String> required, List<String> takes) throws IOException {
    Terms terms = Terms.parse("T1", required, List.of(), takes, "cut off");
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
