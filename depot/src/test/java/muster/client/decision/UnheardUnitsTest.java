package muster.client.decision;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import muster.api.secret.RecordOpener;
import muster.client.MemoryCluster;
import muster.client.MemoryImports;
import muster.client.MemoryUnit;
import muster.client.sheet.ImportRequest;
import muster.client.sheet.TableFile;
import muster.proof.check.Checker;
import muster.proof.log.Op;
import muster.proof.log.RecordId;
import muster.proof.merge.Keys;
import muster.proof.merge.Page;
import muster.proof.merge.Query;
import muster.proof.merge.Report;
import muster.proof.roster.KeyArea;
import muster.proof.roster.WriteGrant;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A go, and the units whose word a grant or a full disk keeps out of the values. */
class UnheardUnitsTest {
  private static final Keys R12 = Keys.one("road", "R12");
  private static final Keys WATER = Keys.one("supply", "water");
  private static final String SET = "{'kind':'road','key':'R12','op':'set','value':'%s'}";
  private static final String ADD = "{'kind':'supply','key':'water','op':'add','value':%d}";
  private static final WriteGrant NOTHING =
      new WriteGrant(List.of(), List.of(), List.of(), WriteGrant.NO_QUOTA);

  @TempDir private Path temp;
  private MemoryCluster cluster;
  private MemoryUnit desk;
  private MemoryUnit team;

  @BeforeEach
  void start() throws IOException {
    cluster = new MemoryCluster(temp);
    desk = cluster.enrol("desk");
    team = cluster.enrol("team");
    desk.save(SET.formatted("open"), ADD.formatted(500));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 9_000})
  void aClosureFromAUnitThatWasAwayStopsAGoUntilItIsResolved(int padding) throws IOException {
    narrowTheTeam();
    team.save(SET.formatted("closed" + " ".repeat(padding)));
    assertThat(unmet()).singleElement().asString().contains("a grant denies", "muster resolve");

    desk.resolve(R12, "\"open\"");
    assertThat(unmet()).isEmpty();
  }

  @Test
  void soDoesOnePastAQuotaUntilItsUnitIsRevoked() throws IOException {
    cluster.grant(team, new WriteGrant(List.of(KeyArea.EVERYTHING), List.of(), List.of(), 1));
    team.save(SET.formatted("closed"));
    assertThat(unmet()).hasSize(1);

    cluster.revoke(team, 1);
    assertThat(unmet()).isEmpty();
  }

  @Test
  void aDeniedReportThatAgreesStopsNothing() throws IOException {
    narrowTheTeam();
    team.save(SET.formatted("closed"), SET.formatted("passable"));

    assertThat(unmet()).isEmpty();
  }

  @Test
  void norDoesAUnitThatNeverHadTheKey() throws IOException {
    cluster.grant(team, NOTHING);
    team.save(SET.formatted("closed"), ADD.formatted(-450));

    assertThat(unmet()).isEmpty();
    assertThat(desk.takes("T1", WATER, 100)).isTrue();
  }

  @Test
  void stockThatAUnitIssuedWhileAwayIsNotTakenUntilItIsCounted() throws IOException {
    narrowTheTeam();
    team.save(ADD.formatted(-450), ADD.formatted(1));
    assertThat(desk.takes("T1", WATER, 100)).isFalse();

    desk.count(WATER, 51);
    assertThat(desk.takes("T2", WATER, 51)).isTrue();
  }

  @Test
  void noGoRestsOnAUnitWhoseNewsHubsRefuse() throws IOException {
    cluster.hub.refuse("team");
    assertThat(unmet()).isEmpty();

    team.save(SET.formatted("open"));
    assertThat(unmet()).extracting(Decision.Unmet::what).containsExactly(Decision.ROOM_FOR_NEWS);

    desk.resolve(R12, "\"open\"");
    assertThat(unmet()).isEmpty();
  }

  @Test
  void aSlowResolveOfARoadAsksNothingThatAnOlderHubCannotAnswer() throws IOException {
    cluster.hub.duringNextRead(() -> cluster.pass(5_000));
    desk.resolve(R12, "\"open\"");

    assertThat(cluster.hub.intakeRequests()).isZero();
  }

  @Test
  void aDeniedClosureUnderAnotherSpellingStopsAGo() throws IOException {
    narrowTheTeam();
    team.save(SET.formatted("closed").replace("R12", "r12"));

    assertThat(unmet()).isNotEmpty();
  }

  @Test
  void soDoesAClosureWhoseSheetRecordIsDenied() throws IOException {
    Path file = Files.writeString(temp.resolve("roads.csv"), "road,state\nR12,closed\n");
    MemoryImports.at(team, null, new Random(1))
        .run(
            new ImportRequest("road").op(Op.SET).key("road").value("state").sheet("roads"),
            new TableFile(file, "roads.csv", cluster.nowMillis()));
    team.flush();
    cluster.grant(team, WriteGrant.UNLIMITED);
    cluster.grant(
        team,
        new WriteGrant(List.of(KeyArea.EVERYTHING), List.of(), List.of(), WriteGrant.NO_QUOTA));

    assertThat(unmet()).isNotEmpty();
  }

  @Test
  void anOlderReportThatIsEnteredLaterHidesNoDeniedClosure() throws IOException {
    narrowTheTeam();
    team.save(
        SET.formatted("closed"),
        "{'kind':'road','key':'R12','op':'set','value':'open','time':%d}"
            .formatted(cluster.nowMillis() - 3 * 3_600_000L));

    assertThat(unmet()).isNotEmpty();
  }

  @Test
  void stockThatADeniedCorrectionMovesToAnotherKeyIsNotTaken() throws IOException {
    RecordId mistake = team.save(ADD.formatted(500));
    cluster.grant(team, WriteGrant.UNLIMITED);
    cluster.grant(
        team,
        new WriteGrant(
            List.of(new KeyArea("supply", "water")), List.of(), List.of(), WriteGrant.NO_QUOTA));
    team.save(
        "{'kind':'supply','key':'rice','op':'add','value':500,'supersedes':['%s']}"
            .formatted(mistake));

    assertThat(desk.takes("T1", WATER, 1_000)).isFalse();
  }

  @AfterEach
  void anAuditorComesToTheSameVerdicts() throws Exception {
    desk.flush();
    var history = new Query.History(Keys.all(Decision.KIND), Page.FIRST.withBlobs());
    var checker = new Checker(cluster.roster().cluster());
    for (Report record : cluster.hub.view().answer(history).reports().toList()) {
      assertThat(
              DecisionRecord.check(
                      record,
                      new ProofParts(List.of()),
                      List.of(cluster.roster()),
                      checker,
                      RecordOpener.NONE)
                  .signer()
                  .name())
          .isEqualTo("desk");
    }
  }

  private void narrowTheTeam() {
    cluster.grant(team, WriteGrant.UNLIMITED);
    cluster.grant(team, NOTHING);
  }

  private List<Decision.Unmet> unmet() throws IOException {
    return desk.decide("T", List.of("road:R12:!=closed"), List.of()).unmet();
  }
}
