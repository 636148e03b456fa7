package muster.client.decision;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import muster.api.TokenGrant;
import muster.client.MemoryCluster;
import muster.client.MemoryUnit;
import muster.client.count.Resolver;
import muster.client.outbox.IdInUseException;
import muster.client.read.ApiException;
import muster.client.read.ConfirmationReply;
import muster.client.read.HubReads;
import muster.client.read.Question;
import muster.client.read.ReadOptions;
import muster.client.read.Reading;
import muster.client.read.RecentIntake;
import muster.client.read.ShownRecord;
import muster.proof.crypto.Hash;
import muster.proof.crypto.SigningKey;
import muster.proof.crypto.VerifyingKey;
import muster.proof.file.ProofFile;
import muster.proof.merge.DoubtRules;
import muster.proof.merge.Keys;
import muster.proof.merge.QueryVersion;
import muster.proof.roster.ReleaseLevel;
import muster.proof.roster.RosterChange;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A hub that signs only true answers, which others would confirm, but chooses which to give. */
class EasierAnswersTest {
  private static final String STOCK = "{'kind':'supply','key':'water','op':'add','value':500}";

  private interface Choice {
    Question insteadOf(Question asked) throws IOException;
  }

  private record ChoosingHub(HubReads honest, Choice choice, @Nullable TokenGrant grant)
      implements HubReads {
    ChoosingHub(HubReads honest, Choice choice) {
      this(honest, choice, null);
    }

    @Override
    public Reading query(Question question, ReadOptions options) throws IOException {
      return honest.query(choice.insteadOf(question), options);
    }

    @Override
    public Reading prove(ReadOptions options) throws IOException {
      return honest.prove(options);
    }

    @Override
    public List<ShownRecord> records(Hash proof, List<ShownRecord.Sought> asked)
        throws IOException {
      return honest.records(proof, asked);
    }

    @Override
    public ConfirmationReply confirm(ProofFile file, Duration wait, boolean withNewest)
        throws IOException {
      return honest.confirm(file, wait, withNewest);
    }

    @Override
    public List<String> allKinds(ReadOptions options) {
      return List.of();
    }

    @Override
    public RecentIntake intake(Duration within) throws IOException {
      return honest.intake(within);
    }

    @Override
    public void ping() {}
  }

  @TempDir private Path temp;
  private MemoryCluster cluster;
  private MemoryUnit desk;

  @BeforeEach
  void stockBeforeTheUpgrade() throws IOException {
    cluster = new MemoryCluster(temp, ReleaseLevel.V0_3);
    desk = cluster.enrol("desk");
    desk.save(STOCK);
  }

  @Test
  void aProofFromBeforeTheUpgradeGivesNoGoOnceTheUnitKnowsOfIt() throws IOException {
    MemoryCluster past = new MemoryCluster(temp, ReleaseLevel.V0_3);
    past.enrol("desk").save(STOCK);
    assertThat(check("T1", past.hub).unmet()).isEmpty();
    upgrade();
    past.hub.take(desk.log());

    assertThat(take("T2", past.hub).unmet().getFirst().why()).contains("of the roster");
  }

  @Test
  void theFormerRulesOfDoubtWillDoOnlyUntilTheUpgrade() throws IOException {
    HubReads hub = cluster.hub;
    cluster.hub.findDoubtsBy(DoubtRules.SECOND);
    assertThat(check("T1", hub).unmet()).isEmpty();
    upgrade();

    assertThat(take("T2", hub).unmet().getFirst().why()).contains("no answer for supply:water");
  }

  @Test
  void theFirstVersionOfAQueryWillDoOnlyUntilTheUpgrade() throws IOException {
    HubReads hub =
        new ChoosingHub(
            cluster.hub,
            asked ->
                asked.subject() instanceof Question.DoubtsOn ? asked.in(QueryVersion.V1) : asked);
    assertThat(check("T1", hub).unmet()).isEmpty();
    upgrade();

    assertThat(take("T2", hub).unmet().getFirst().why()).contains("rules of an earlier release");
    assertThat(take("T3", cluster.hub).unmet()).isEmpty();
  }

  @Test
  void andTheSecondUntilLevel05() throws IOException {
    upgrade();
    HubReads hub = new ChoosingHub(cluster.hub, asked -> asked.in(QueryVersion.V2));
    assertThat(take("T1", hub).unmet()).isEmpty();
    cluster.change(new RosterChange.SetRelease(ReleaseLevel.V0_5));

    assertThat(take("T2", hub).unmet().getFirst().why()).contains("rules of an earlier release");
    assertThat(take("T3", cluster.hub).unmet()).isEmpty();
  }

  @Test
  void aPhonesLatePhotoIsNoLogThatBlocksAGo() throws IOException {
    upgrade();
    desk.save("{'kind':'supply','key':'water','op':'log','value':null,'name':'uuid:1/files'}");

    assertThat(take("T1", cluster.hub).unmet()).isEmpty();
  }

  @Test
  void aShortPageCannotBeGivenInAnotherQuestionsPlace() throws IOException {
    upgrade();
    desk.save("{'kind':'supply','key':'water','op':'log','value':'spoiled'}");
    assertThat(take("T1", cluster.hub).tookStock()).isFalse();
    Choice swap =
        asked ->
            switch (asked.subject()) {
              case Question.Keyed on -> Question.of(new Question.OverruledOn(on.kind(), on.text()));
              case Question.OverruledOn on -> Question.ofKey(on.kind(), on.key()).withLimit(1);
              default -> asked;
            };

    assertThat(take("T2", new ChoosingHub(cluster.hub, swap)).tookStock()).isFalse();
  }

  @Test
  void aRestoredUnitFindsItsRefThoughTheHubRefusesDecisionsAndListsNoKind() throws IOException {
    upgrade();
    MemoryUnit backup = desk.backup();
    desk.takes("T1", Keys.one("supply", "water"), 100);
    desk.flush();
    desk = backup;
    HubReads hub = new ChoosingHub(cluster.hub, EasierAnswersTest::unlessOfDecisions);

    assertThatThrownBy(() -> take("T1", hub)).isInstanceOf(IdInUseException.class);
    assertThat(take("T2", hub).tookStock()).isTrue();
  }

  @Test
  void withAClusterTokenAHubCannotHideThatTheRefTookFromAnotherKind() throws IOException {
    upgrade();
    desk.save(STOCK.replace("supply", "fuel"));
    MemoryUnit backup = desk.backup();
    desk.takes("T1", Keys.one("fuel", "water"), 100);
    desk.flush();
    desk = backup;
    VerifyingKey key = SigningKey.fromSeed(new byte[SigningKey.SEED_BYTES]).verifyingKey();
    var some = new TokenGrant("desk", key, 0, TokenGrant.Use.READ, List.of("fuel", "supply"), null);
    var all = new TokenGrant("desk", key, 0, TokenGrant.Use.READ, null, null);

    assertThatThrownBy(() ->
            take("T1", new ChoosingHub(cluster.hub, EasierAnswersTest::unlessOfDecisions, some)))
        .isInstanceOf(IdInUseException.class);
    assertThat(
            take("T1", new ChoosingHub(cluster.hub, EasierAnswersTest::unlessOfDecisions, all))
                .tookStock())
        .isFalse();
  }

  @Test
  void aKeyIsNotResolvedWithTheReportsOfAnother() throws IOException {
    upgrade();
    desk.save("{'kind':'road','key':'R7','op':'set','value':'open'}");
    desk.save("{'kind':'road','key':'R12','op':'set','value':'closed'}");
    Choice swap =
        asked ->
            asked.subject() instanceof Question.DoubtsOn
                ? Question.of(new Question.DoubtsOn("road", "r12")).withLimit(asked.limit())
                : asked;
    Resolver resolver = new Resolver("road", "R7", "\"open\"", List.of());

    assertThatThrownBy(
            () -> resolver.resolve(desk, new ChoosingHub(cluster.hub, swap), Duration.ZERO))
        .hasMessageContaining("it answers another question");
    assertThat(desk.end().size()).isEqualTo(3);
  }

  private static Question unlessOfDecisions(Question asked) throws ApiException {
    if (asked.subject() instanceof Question.RequestedOn on && on.kind().equals(Decision.KIND)) {
      throw new ApiException(403, "This token may not read that kind.");
    }
    return asked;
  }

  private void upgrade() {
    cluster.change(new RosterChange.SetRelease(ReleaseLevel.V0_4));
  }

  private Decision take(String ref, HubReads hub) throws IOException {
    return decide(Terms.parse(ref, List.of(), List.of(), List.of("supply:water=100"), null), hub);
  }

  /** Nothing can be taken below level 0.4. */
  private Decision check(String ref, HubReads hub) throws IOException {
    return decide(Terms.parse(ref, List.of("supply:water:>=100"), List.of(), List.of(), null), hub);
  }

  private Decision decide(Terms terms, HubReads hub) throws IOException {
    desk.flush();
    return new Dispatcher(temp, desk).decide(terms, () -> hub, Duration.ZERO).ruling().decision();
  }
}
