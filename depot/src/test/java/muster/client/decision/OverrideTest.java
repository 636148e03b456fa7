package muster.client.decision;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import muster.api.secret.Encrypter;
import muster.api.secret.RecordOpener;
import muster.client.MemoryCluster;
import muster.client.MemoryHub;
import muster.client.MemoryImports;
import muster.client.MemoryUnit;
import muster.client.input.RecordJson;
import muster.client.read.ApiException;
import muster.client.read.HubReads;
import muster.client.read.Question;
import muster.client.read.ShortRequest;
import muster.client.sheet.ImportRequest;
import muster.client.sheet.TableFile;
import muster.proof.check.Checker;
import muster.proof.log.FieldRecord;
import muster.proof.log.Op;
import muster.proof.log.RecordId;
import muster.proof.merge.Keys;
import muster.proof.merge.Query;
import muster.proof.merge.Report;
import muster.proof.roster.KeyArea;
import muster.proof.roster.ReleaseLevel;
import muster.proof.roster.RosterChange;
import muster.proof.roster.WriteGrant;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** An override waives what cannot be known, and what is false only if that is named. */
class OverrideTest {
  private static final String OPEN = "road:R1:state=open";
  private static final String YOUNG = "road:R1:@age<=6h";
  private static final String SET = "{'kind':'road','key':'%s','op':'set','value':{'state':'%s'}}";
  private static final String WATER = "{'kind':'supply','key':'water','op':'add','value':%d%s}";
  private static final Dispatcher.HubOpener NO_HUB =
      () -> {
        throw new IOException("No link.");
      };

  private MemoryCluster cluster;
  private MemoryUnit desk;
  private MemoryUnit team;
  private Dispatcher.HubOpener hub;

  @BeforeEach
  void start(@TempDir Path temp) throws IOException {
    start(temp, ReleaseLevel.V0_5);
  }

  private void start(Path temp, ReleaseLevel level) throws IOException {
    cluster = new MemoryCluster(temp, level);
    desk = cluster.enrol("desk");
    team = cluster.enrol("team");
    hub = () -> cluster.hub;
  }

  @Test
  void aCutOffHubsOpenRoadOrSilenceIsOverridden() throws Exception {
    team.save(SET.formatted("R1", "open"));
    cluster.hub.turnProvisional();

    Decision made = override(List.of(OPEN, "road:R2:state=open"));

    assertThat(made.verdict()).isEqualTo(Decision.OVERRIDE);
    assertThat(made.refuted()).isEmpty();
  }

  @ParameterizedTest
  @EnumSource(names = {"V0_4", "V0_5"})
  void aClosureStopsItUnlessItIsNamed(ReleaseLevel level, @TempDir Path temp) throws Exception {
    start(temp, level);
    team.save(SET.formatted("R1", "closed"));
    cluster.hub.turnProvisional();

    requireStoppedBy(OPEN);
    assertThat(desk.log().records().getLast().blob()[0])
        .isEqualTo((byte) (level == ReleaseLevel.V0_4 ? 5 : 6));
  }

  @Test
  void namingOneFalseRequirementWaivesNoOther() throws Exception {
    team.save(SET.formatted("R1", "closed"));
    cluster.pass(Duration.ofDays(1).toMillis());

    Decision made = override(List.of(OPEN, YOUNG), YOUNG);

    assertThat(made.verdict()).isEqualTo(Decision.NO_GO);
    assertThat(made.refuted()).extracting(Decision.Unmet::what).containsOnly(OPEN, YOUNG);
  }

  @ParameterizedTest
  @ValueSource(strings = {"R1", "r1"})
  void soDoesOneThatIsContestedOrUnderAnotherSpelling(String key) throws Exception {
    desk.save(SET.formatted("R1", "open"));
    team.save(SET.formatted(key, "closed"));

    requireStoppedBy(OPEN);
  }

  @Test
  void aDoubtAloneIsOverridden() throws Exception {
    desk.save(SET.formatted("R1", "open"));
    team.save(SET.formatted("r1", "open"));

    Decision made = override(List.of(OPEN));

    assertThat(made.verdict()).isEqualTo(Decision.OVERRIDE);
    assertThat(made.unmet()).asString().contains("r1").doesNotContain("--override");
  }

  @Test
  void aPendingClosureStopsIt() throws Exception {
    desk.save(SET.formatted("R1", "open"));
    team.save(SET.formatted("R2", "open"));
    cluster.grant(team, new WriteGrant(List.of(KeyArea.EVERYTHING), List.of(), List.of(), 1));
    team.save(SET.formatted("R1", "closed"));

    requireStoppedBy(OPEN);
  }

  @Test
  void soDoesTheUnitsOwnClosureWithNoHub() throws Exception {
    hub = NO_HUB;
    desk.queue(SET.formatted("R1", "closed"));
    requireStoppedByOwn();

    desk.queue(SET.formatted("R1", "open"));
    assertThat(override(List.of(OPEN)).verdict()).isEqualTo(Decision.OVERRIDE);
  }

  @Test
  void alsoUnderAnotherSpelling() throws Exception {
    hub = NO_HUB;
    desk.queue(SET.formatted("r1", "closed"));

    requireStoppedByOwn();
  }

  @Test
  void andOneThatTheHubHasYetToGet() throws Exception {
    desk.save(SET.formatted("R1", "open"));
    desk.queue(SET.formatted("R1", "closed"));
    cluster.hub.turnProvisional();

    requireStoppedByOwn();
  }

  @Test
  void andOneInAProofThatIsRefusedForLackingAQueuedRecord() throws Exception {
    team.save(SET.formatted("R1", "closed"));
    desk.queue(SET.formatted("R1", "open"));

    assertThat(override(List.of(OPEN)).status()).isEqualTo("unread");
    requireStoppedBy(OPEN);
  }

  @Test
  void stockThatIsKnownToBeShortIsNotTaken() throws Exception {
    team.save("{'kind':'supply','key':'water','op':'add','value':30}");
    Terms terms = Terms.parse("T1", List.of(), List.of(), List.of("supply:water=50"), "cut off");

    assertThat(decide(terms).tookStock()).isFalse();
    assertThat(decide(terms.withDespite(List.of("supply:water=50"))).tookStock()).isTrue();
    desk.flush();
    assertThat(cluster.hub.view().sum(Keys.one("supply", "water"))).isEqualTo(-20);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aKindThatMayNotBeReadHidesNoClosure(boolean shortProofs) throws Exception {
    team.save(SET.formatted("R1", "closed"));
    cluster.hub.giveShortProofs(shortProofs);
    hub = () -> forbidding("bridge");
    List<String> both = List.of("bridge:B1:state=open", OPEN);

    Decision stopped = override(both);

    assertThat(stopped.verdict()).isEqualTo(Decision.NO_GO);
    assertThat(stopped.refuted()).extracting(Decision.Unmet::what).containsOnly(OPEN);
    assertThat(override(both, OPEN).verdict()).isEqualTo(Decision.OVERRIDE);
  }

  @Test
  void aKindThatMayNotBeReadGivesNoGuessAway() throws Exception {
    desk.save("{'kind':'casualty','key':'C1','op':'set','value':{'name':'Secret'}}");
    hub = () -> forbidding("casualty");

    Decision right = override(List.of("casualty:C1:name=Secret"));
    Decision wrong = override(List.of("casualty:C1:name=Other"));

    assertThat(right.verdict()).isEqualTo(wrong.verdict()).isEqualTo(Decision.NO_GO);
    assertThat(right.refuted().getFirst().why())
        .isEqualTo(wrong.refuted().getFirst().why())
        .doesNotContain("Secret");
  }

  @Test
  void norDoesAProtectedKindWhileTheTokensHubIsSilent() throws Exception {
    var rule = RosterChange.ProtectKind.erasable("road", List.of());
    cluster.change(rule);
    FieldRecord open = RecordJson.parse(SET.formatted("R1", "open").replace('\'', '"'), 0);
    desk.append(null, List.of(new Encrypter(desk.log().key()).encrypt(open, rule)));
    Terms terms = Terms.parse("T", List.of(OPEN), List.of(), List.of(), "cut off");
    Dispatcher dispatcher = new Dispatcher(desk.folder().path(), desk);
    cluster.hub.duringNextRead(() -> {
      throw new IOException("No answer.");
    });

    assertThat(dispatcher.dryRun(terms, hub, Duration.ZERO).decision().refuted())
        .asString()
        .contains("may not read");
    assertThat(dispatcher.dryRun(terms, NO_HUB, Duration.ZERO).decision().refuted()).isEmpty();
  }

  @Test
  void aClosureThatAnEarlierNoGoShowedStopsItWithNoHub() throws Exception {
    team.save(SET.formatted("R1", "closed"));
    cluster.hub.turnProvisional();
    override(List.of(OPEN));

    hub = NO_HUB;
    requireStoppedBy(OPEN, "the report of team");

    team.save(SET.formatted("R1", "open"));
    hub = () -> cluster.hub;
    override(List.of(OPEN));
    hub = NO_HUB;
    assertThat(override(List.of(OPEN)).verdict()).isEqualTo(Decision.OVERRIDE);
  }

  @Test
  void soDoesWhatADecisionOnlyReadOrSpelledOtherwise() throws Exception {
    team.save(
        SET.formatted("R1", "closed"), SET.formatted("R2", "closed"), WATER.formatted(10, ""));
    List<String> read = List.of("road:R1", "supply:water");
    decide(Terms.parse("T0", List.of("road:R2:state=open"), read, List.of(), null));

    hub = NO_HUB;

    requireStoppedBy(OPEN, "the report of team");
    requireStoppedBy("road:r2:state=open", "the report of team");
    assertThat(mayTake(11)).isFalse();
    assertThat(mayTake(10)).isTrue();
  }

  @Test
  void aLaterReadHasNoDoubtsAndSoEndsNone() throws Exception {
    team.save(SET.formatted("R1", "open"), SET.formatted("r1", "closed"));
    override(List.of(OPEN));
    team.save(SET.formatted("R2", "open"));
    decide(Terms.parse("T1", List.of("road:R2:state=open"), List.of("road:R1"), List.of(), null));

    hub = NO_HUB;

    requireStoppedBy(OPEN, "the report of team");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void toUndoWhatAnotherUnitHasUndoneOrCountedGivesNoGoods(boolean counted) throws Exception {
    team.save(WATER.formatted(300, ""));
    RecordId slip = desk.save(WATER.formatted(-200, ""));
    String undo = WATER.formatted(0, ",'name':'slip','supersedes':['" + slip + "']");
    if (counted) {
      team.count(Keys.one("supply", "water"), 300);
      team.flush();
    } else {
      team.save(undo);
    }
    desk.decide("T0", List.of("supply:water:>=1"), List.of());

    hub = NO_HUB;
    desk.queue(undo);

    assertThat(mayTake(301)).isFalse();
    assertThat(mayTake(300)).isTrue();
  }

  @Test
  void norToCancelTheTruckThatEmptiedACountedShelf() throws Exception {
    desk.save(WATER.formatted(100, ""));
    desk.decide("T0", List.of(), List.of("supply:water=100"));
    desk.flush();
    team.count(Keys.one("supply", "water"), 100);
    team.flush();
    desk.decide("T1", List.of("supply:water:>=1"), List.of());

    hub = NO_HUB;
    desk.cancelUnseen("T0", null);

    assertThat(mayTake(101)).isFalse();
    assertThat(mayTake(100)).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"WB-1, 50, 50", "WB-1, 500, 500", "WB-2, 50, 500"})
  void aCutOffHubShowsWhetherAnotherUnitHasThatWaybillWithMore(String name, int amount, int stock)
      throws Exception {
    team.save(WATER.formatted(500, ",'name':'WB-1'"));
    desk.queue(WATER.formatted(amount, ",'name':'" + name + "'"));
    hub = () -> cluster.hub.cutOffWith(cluster.hub.view().branches());

    assertThat(mayTake(stock + 1)).isFalse();
    assertThat(mayTake(stock)).isTrue();
  }

  @Test
  void evenIfTheUnitsOwnArrivesJustAfterTheSumIsRead() throws Exception {
    team.save(WATER.formatted(500, ",'name':'WB-1'"));
    desk.queue(WATER.formatted(50, ",'name':'WB-1'"));
    MemoryHub cutOff = cluster.hub.cutOffWith(cluster.hub.view().branches());
    hub = () -> cutOff;
    cutOff.lie((_, answer) -> {
      cutOff.take(desk.log());
      return answer;
    });

    assertThat(mayTake(500)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aNewWaybillDoesNotFetchTheKeysWholeHistory(boolean inALedger, @TempDir Path temp)
      throws Exception {
    team.save(WATER.formatted(500, ",'name':'WB-1'"));
    if (inALedger) {
      importLoads(desk, temp, 1);
    } else {
      desk.queue(WATER.formatted(50, ",'name':'WB-2'"));
    }

    requireOverrideWithoutHistory();
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/override-fetches-whole-history-for-one-waybill.md",
      withExceptions = AssertionError.class)
  void norDoSeventeen() throws Exception {
    team.save(WATER.formatted(500, ",'name':'WB-1'"));
    for (int waybill = 2; waybill <= 18; waybill++) {
      desk.queue(WATER.formatted(50, ",'name':'WB-" + waybill + "'"));
    }

    requireOverrideWithoutHistory();
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/override-fetches-whole-history-for-one-waybill.md",
      withExceptions = AssertionError.class)
  void norDoesALedgerThatAnotherUnitHasImportedToo(@TempDir Path temp) throws Exception {
    team.save(WATER.formatted(500, ",'name':'WB-1'"));
    importLoads(team, temp, 1);
    team.flush();
    importLoads(desk, temp, 2);

    requireOverrideWithoutHistory();
  }

  private void requireOverrideWithoutHistory() throws Exception {
    MemoryHub cutOff = cluster.hub.cutOffWith(cluster.hub.view().branches());
    hub = () -> cutOff;
    List<Query> asked = new ArrayList<>();
    cutOff.lie((query, answer) -> {
      asked.add(query);
      return answer;
    });

    assertThat(mayTake(500)).isTrue();
    assertThat(asked)
        .isNotEmpty()
        .noneMatch(one -> one instanceof Query.History of && of.keys().kind().equals("supply"));
  }

  @Test
  void aLedgerWithMoreVersionsThanItListsIsNotItsOwnRival(@TempDir Path temp) throws Exception {
    for (int loads = 1; loads < 260; loads++) {
      importLoads(desk, temp, loads);
    }
    desk.flush();
    MemoryHub cutOff = cluster.hub.cutOffWith(cluster.hub.view().branches());
    hub = () -> cutOff;
    importLoads(desk, temp, 260);
    desk.queue(WATER.formatted(-10, ""));

    assertThat(mayTake(251)).isFalse();
    assertThat(mayTake(250)).isTrue();
  }

  /** A ledger whose one load has grown to so many crates. */
  private void importLoads(MemoryUnit unit, Path folder, int crates) throws IOException {
    Path file = Files.writeString(folder.resolve("ledger.csv"), "w,k,v\nL-7,water," + crates);
    ImportRequest ledger =
        new ImportRequest("supply").sheet("ledger").op(Op.ADD).key("k").value("v").nameBy("w");
    MemoryImports.runAccepting(
        MemoryImports.at(unit, null, new Random(crates)), ledger, TableFile.of(file));
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/override-cannot-see-rival-waybill.md",
      withExceptions = AssertionError.class)
  void norToEnterAWaybillThatAnotherUnitHasWithMore() throws Exception {
    team.save(WATER.formatted(500, ",'name':'WB-1'"));
    desk.decide("T0", List.of("supply:water:>=1"), List.of());
    desk.queue(WATER.formatted(50, ",'name':'WB-1'"));

    hub = NO_HUB;
    boolean passes = mayTake(500);

    desk.flush();
    assertThat(passes).isEqualTo(cluster.hub.view().sum(Keys.one("supply", "water")) >= 500);
  }

  private boolean mayTake(long crates) throws IOException {
    Terms terms = Terms.parse("T", List.of(), List.of(), List.of("supply:water=" + crates), "cut");
    return new Dispatcher(desk.folder().path(), desk)
        .dryRun(terms, hub, Duration.ZERO)
        .decision()
        .tookStock();
  }

  @Test
  void recordsThatTheOutboxHasDroppedStopItUntilAReadHasThem() throws Exception {
    desk.save(SET.formatted("R1", "open"));
    desk.trim();
    hub = NO_HUB;
    requireStoppedBy(OPEN, "no longer keeps");

    desk.decide("T0", List.of(OPEN), List.of());
    assertThat(override(List.of(OPEN)).verdict()).isEqualTo(Decision.OVERRIDE);
  }

  @Test
  void takesAloneSayNothingOfTheStock() throws Exception {
    hub = NO_HUB;
    for (String ref : List.of("T1", "T2")) {
      Terms terms = Terms.parse(ref, List.of(), List.of(), List.of("supply:water=50"), "no link");
      assertThat(decide(terms).tookStock()).isTrue();
    }
  }

  /** The hub, which refuses any request that has a question on that kind. */
  private HubReads forbidding(String kind) {
    InvocationHandler refusing =
        (_, method, arguments) -> {
          Object asked = arguments == null ? null : arguments[0];
          boolean names =
              asked instanceof ShortRequest request
                  ? request.queries().stream()
                      .anyMatch(query -> kind.equals(Query.decode(query.toArray()).kind()))
                  : asked instanceof Question question && question.toString().contains(kind);
          if (names) {
            throw new ApiException(403, "This token may not read the kind " + kind + ".");
          }
          return method.invoke(cluster.hub, arguments);
        };
    return (HubReads)
        Proxy.newProxyInstance(
            getClass().getClassLoader(), new Class<?>[] {HubReads.class}, refusing);
  }

  @Test
  void onlyATermOfAnOverrideCanBeNamed() {
    assertThatThrownBy(() -> override(List.of(OPEN), "road:R1"))
        .hasMessageContaining("is not one of");
    assertThatThrownBy(() ->
            Terms.parse("T", List.of(OPEN), List.of(), List.of(), null).withDespite(List.of(OPEN)))
        .hasMessageContaining("needs an --override");
  }

  @Test
  void anOverrideThatHidesAClosureFailsItsAudit() throws Exception {
    team.save(SET.formatted("R1", "closed"));
    Terms terms = Terms.parse("T", List.of(OPEN), List.of(), List.of(), "cut off");
    Ruling real = new Dispatcher(desk.folder().path(), desk).dryRun(terms, hub, Duration.ZERO);
    Decision asOfOld = terms.decide(real.grounds(), new Occasion(5, real.timeMillis()), "", null);
    assertThat(asOfOld.verdict()).isEqualTo(Decision.OVERRIDE);

    desk.append(null, DecisionRecord.of(real.with(asOfOld), cluster.roster(), desk.folder().key()));

    assertThatThrownBy(() -> audit(desk.log().size() - 1)).hasMessageContaining("does not follow");
  }

  /** The words name the report, and not what it says. */
  private void requireStoppedByOwn() throws Exception {
    assertThat(override(List.of(OPEN)).refuted()).asString().doesNotContain("closed");
    requireStoppedBy(OPEN, "the report of desk at 2027-");
  }

  private void requireStoppedBy(String requirement) throws Exception {
    requireStoppedBy(requirement, "closed");
  }

  private void requireStoppedBy(String requirement, String words) throws Exception {
    Decision stopped = override(List.of(requirement));
    assertThat(stopped.verdict()).isEqualTo(Decision.NO_GO);
    assertThat(stopped.refuted()).singleElement().asString().contains(requirement, words);

    Decision waived = override(List.of(requirement), requirement);
    assertThat(waived.verdict()).isEqualTo(Decision.OVERRIDE);
    assertThat(waived.despite()).containsExactly(requirement);
  }

  private Decision override(List<String> require, String... despite) throws Exception {
    return decide(
        Terms.parse("T", require, List.of(), List.of(), "cut off").withDespite(List.of(despite)));
  }

  /** Each decision must also pass its audit. */
  private Decision decide(Terms terms) throws Exception {
    Dispatcher.Recorded recorded =
        new Dispatcher(desk.folder().path(), desk).decide(terms, hub, Duration.ZERO);
    assertThat(audit((int) recorded.from())).isEqualTo(recorded.ruling().decision());
    return recorded.ruling().decision();
  }

  private Decision audit(int position) throws ProofParts.MissingPartException {
    FieldRecord record = desk.log().records().get(position);
    return DecisionRecord.check(
            Report.of(desk.log().idAt(position), record, true, Report.Status.COUNTED, false),
            new ProofParts(List.of()),
            List.of(cluster.roster()),
            new Checker(cluster.roster().cluster()),
            RecordOpener.NONE)
        .ruling()
        .decision();
  }
}
