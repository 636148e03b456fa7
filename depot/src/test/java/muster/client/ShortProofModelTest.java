package muster.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import muster.api.secret.RecordOpener;
import muster.client.decision.Decision;
import muster.client.decision.DecisionRecord;
import muster.client.decision.Dispatcher;
import muster.client.decision.Grounds;
import muster.client.decision.ProofParts;
import muster.client.decision.Ruling;
import muster.client.decision.Terms;
import muster.client.read.HubReads;
import muster.proof.check.Checker;
import muster.proof.check.ShortVerdict;
import muster.proof.file.ProofFile;
import muster.proof.file.ShortProof;
import muster.proof.log.RecordId;
import muster.proof.merge.Report;
import muster.proof.roster.ReleaseLevel;
import muster.proof.roster.Roster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * A short proof is accepted only if the full proof and the merge at its frontier give the same
 * verdict. The forger is the hub that is asked. It has {@code b} keys in service, {@code b} retired
 * ones, and all that any hub has ever signed.
 */
class ShortProofModelTest {
  private static final int FIRST_SEED = Integer.getInteger("muster.firstSeed", 0);
  private static final int SEEDS = Integer.getInteger("muster.seeds", 120);
  private static final int FORGERIES = 12;
  private static final Terms TERMS =
      Terms.parse(
          "T",
          List.of("road:R12:!=closed", "road:R12:@age<=1h"),
          List.of("road:R7"),
          List.of("supply:water=400"),
          null);

  @TempDir private Path temp;

  @Test
  void noForgeryChangesAVerdict() throws IOException {
    Map<String, Integer> ends = new TreeMap<>();
    for (int seed = FIRST_SEED; seed < FIRST_SEED + SEEDS; seed++) {
      ForgedStory story = new ForgedStory(temp, seed);
      Ruling truth = byFullProof(story);
      for (int i = 0; i < FORGERIES; i++) {
        Ruling forged = dryRun(story, story.new Forger());
        if (forged.grounds() != null) {
          assertThat(essence(forged)).as("seed %d", seed).isEqualTo(essence(truth));
        }
        ends.merge(
            forged.grounds() != null ? "accepted" : forged.decision().unmet().getFirst().why(),
            1,
            Integer::sum);
      }
    }
    assertThat(String.join("\n", ends.keySet()))
        .contains("accepted", "witnesses after its anchor", "did not sign for its anchor")
        .contains("is no witness of these hubs", "not of these answers", "signatures")
        .contains("the authority did not sign its roster", "follow the challenge");
  }

  @Test
  void anHonestOneGivesTheFullProofsVerdictAndIsAuditedAfterMoreForks() throws Exception {
    Set<String> verdicts = new HashSet<>();
    for (int seed = FIRST_SEED; seed < FIRST_SEED + SEEDS; seed++) {
      ForgedStory story = new ForgedStory(temp, seed);
      Ruling truth = byFullProof(story);
      MemoryHub.View then = story.cluster.hub.view();
      Ruling ruling = dryRun(story, story.cluster.hub);
      assertThat(essence(ruling)).as("seed %d", seed).isEqualTo(essence(truth));
      verdicts.add(truth.decision().verdict());

      var stored = DecisionRecord.of(ruling, then.roster(), story.desk.log().key());
      story.desk.append(null, stored);
      RecordId id = story.desk.log().ids().getLast();
      story.goOn();
      Roster later = story.cluster.roster();
      Grounds audited =
          DecisionRecord.check(
                  Report.of(id, stored.getFirst(), true, Report.Status.COUNTED, false),
                  new ProofParts(List.of()),
                  List.of(later),
                  new Checker(later.cluster()),
                  RecordOpener.NONE)
              .ruling()
              .grounds();
      assertThat(((ShortVerdict.WithRoster) audited.verdict()).frontierIn(story::rootsAt))
          .as("seed %d", seed)
          .isEqualTo(then.frontier());
      assertThat(audited.file().answers()).isEqualTo(then.answers(audited.file().queries()));
    }
    assertThat(verdicts).containsExactlyInAnyOrder(Decision.GO, Decision.NO_GO);
  }

  @Test
  void allOfADecisionsQuestionsGoInOneRequest() throws IOException {
    MemoryCluster cluster = new MemoryCluster(temp, ReleaseLevel.NEWEST, 1);
    MemoryUnit desk = cluster.enrol("desk");
    desk.save(ForgedStory.OPEN, ForgedStory.WATER);

    Ruling ruling = new Dispatcher(temp, desk).dryRun(TERMS, () -> cluster.hub, Duration.ZERO);
    assertThat(ruling.decision().verdict()).isEqualTo(Decision.GO);
    assertThat(ruling.grounds().file()).isInstanceOf(ShortProof.class);
    assertThat(cluster.hub.shortRequests()).isOne();
  }

  private static List<Object> essence(Ruling ruling) {
    Decision made = ruling.decision();
    return List.of(
        made.verdict(),
        made.root(),
        ruling.grounds().verdict().roster(),
        ruling.grounds().verdict().currency().lackedCutOffs(),
        made.unmet().stream().map(one -> one.why().replaceAll("reported .* ago", "")).toList());
  }

  private static Ruling byFullProof(ForgedStory story) throws IOException {
    story.cluster.hub.giveShortProofs(false);
    Ruling ruling = dryRun(story, story.cluster.hub);
    story.cluster.hub.giveShortProofs(true);
    assertThat(ruling.grounds().file()).isInstanceOf(ProofFile.class);
    return ruling;
  }

  private static Ruling dryRun(ForgedStory story, HubReads hub) throws IOException {
    story.desk.knowOnly(story.knownAtDesk);
    return new Dispatcher(story.folder, story.desk).dryRun(TERMS, () -> hub, Duration.ZERO);
  }
}
