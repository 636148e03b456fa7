package muster.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import muster.api.secret.Encrypter;
import muster.client.decision.Decision;
import muster.client.decision.Dispatcher;
import muster.client.decision.FileDecisions;
import muster.client.decision.Terms;
import muster.client.input.RecordJson;
import muster.client.read.Evidence;
import muster.client.read.ReadOptions;
import muster.client.sheet.ImportRequest;
import muster.client.sheet.TableFile;
import muster.depot.audit.AuditTotals.Of;
import muster.depot.audit.AuditedCopy;
import muster.depot.audit.Caution;
import muster.depot.audit.DecisionAudit;
import muster.depot.audit.OverrideReview;
import muster.depot.audit.OverrideReview.Outcome;
import muster.proof.check.Checker;
import muster.proof.check.Trust;
import muster.proof.check.Verdict;
import muster.proof.codec.MalformedException;
import muster.proof.crypto.Hash;
import muster.proof.crypto.SigningKey;
import muster.proof.log.Details;
import muster.proof.log.FieldRecord;
import muster.proof.log.Op;
import muster.proof.log.RecordId;
import muster.proof.log.SheetRow;
import muster.proof.log.SheetVersion;
import muster.proof.merge.Answer;
import muster.proof.merge.Filter;
import muster.proof.merge.Result;
import muster.proof.roster.ErasedKey;
import muster.proof.roster.KeyArea;
import muster.proof.roster.Roster;
import muster.proof.roster.RosterChange;
import muster.proof.roster.WriteGrant;
import muster.proof.scratch.Scratch;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * The audit's finding for an override is what the full merge gives for the same terms, over the
 * records that are dated before it. Where it cannot know that, it says unknown.
 */
class AuditModelTest {
  private static final int FIRST_SEED = Integer.getInteger("muster.firstSeed", 0);
  private static final int SEEDS = Integer.getInteger("muster.seeds", 80);

  private static final String ROAD =
      "{'kind':'road','key':'R1','op':'set','value':{'state':'%s'}%s}";
  private static final String DAY_BEFORE = ",'time':'2027-01-14T00:00:00Z'";

  @TempDir private Path temp;
  private MemoryUnit desk;

  @Test
  void onceAllIsHeardEachOverrideIsJudgedAsAHubWithEverythingWouldHave() throws IOException {
    Map<Outcome, Integer> outcomes = new EnumMap<>(Outcome.class);
    for (int seed = FIRST_SEED; seed < FIRST_SEED + SEEDS; seed++) {
      AuditStory story = new AuditStory(seed, temp);
      story.heal();
      story.endBadly();
      boolean hasKey = seed % 3 > 0;
      Run run = new Run(story.cluster, hasKey ? AuditStory.READER : null);

      run.list(seed % 2 == 0);
      run.audit.reviewOverrides();

      boolean opensAll = !story.hasErased && (hasKey || !story.isSealed);
      run.requireAllCounted(story, opensAll, seed);
      for (OverrideReview.Finding found : run.reviewed) {
        outcomes.merge(found.outcome(), 1, Integer::sum);
        Map<RecordId, FieldRecord> late = story.enteredLate.get(found.record());
        if (late.isEmpty()) {
          requireTrue(found, story.overrides.get(found.record()), opensAll, seed);
        } else if (found.outcome() == Outcome.HELD) {
          requireHeldWith(late, found, story, seed);
        }
      }
    }
    assertThat(outcomes).containsOnlyKeys(Outcome.values());
    assertThat(outcomes.get(Outcome.HELD)).isGreaterThan(SEEDS / 4);
  }

  /** It has judged with each late report that counts, and only such a report can mend a no-go. */
  private static void requireHeldWith(
      Map<RecordId, FieldRecord> late, OverrideReview.Finding found, AuditStory story, int seed) {
    List<String> named =
        found.missed().stream().map(one -> one.path("record_id").asText()).toList();
    Roster roster = story.cluster.roster();
    late.forEach((id, record) -> {
      if (record.key().equals("R1") && !roster.unit(id.unit()).revoked()) {
        assertThat(named).as("seed %d", seed).contains(id.text());
      }
    });
    assertThat(
            story.overrides.get(found.record()).unmet().isEmpty()
                || late.keySet().stream().anyMatch(id -> named.contains(id.text())))
        .as("seed %d", seed)
        .isTrue();
  }

  private static void requireTrue(
      OverrideReview.Finding found, AuditStory.Truth truth, boolean opensAll, int seed) {
    List<String> unmet = found.unmet().stream().map(Decision.Unmet::what).toList();
    if (opensAll || found.outcome() != Outcome.UNKNOWN) {
      assertThat(found.outcome())
          .as("seed %d: %s", seed, found)
          .isEqualTo(truth.unmet().isEmpty() ? Outcome.HELD : Outcome.NO_GO);
    }
    assertThat(truth.unmet()).as("seed %d", seed).containsAll(unmet);
    assertThat(!opensAll || unmet.containsAll(truth.unmet())).as("seed %d", seed).isTrue();
    Stream<RecordId> named =
        found.missed().stream()
            .filter(record -> !record.path("kind").asText().equals("note"))
            .map(record -> RecordId.parse(record.path("record_id").asText()));
    if (found.missedCount() <= OverrideReview.MAX_NAMED) {
      assertThat(named).as("seed %d", seed).containsExactlyInAnyOrderElementsOf(truth.lacked());
    }
  }

  @Test
  void aHubThatIsStillCutOffKnowsOfNone() throws IOException {
    for (int seed = FIRST_SEED; seed < FIRST_SEED + SEEDS / 4; seed++) {
      AuditStory story = new AuditStory(seed, temp);
      story.hearFromDesks();
      story.cluster.hub.turnProvisional();
      Run run = new Run(story.cluster, AuditStory.READER);

      run.list(false);
      run.audit.reviewOverrides();

      assertThat(run.reviewed)
          .as("seed %d", seed)
          .allMatch(one -> one.outcome() == Outcome.UNKNOWN);
    }
  }

  @Test
  void aHubThatHidesADecisionIsCaughtAndTheDecisionIsStillChecked() throws IOException {
    for (int seed = FIRST_SEED; seed < FIRST_SEED + SEEDS / 4; seed++) {
      AuditStory story = new AuditStory(seed, temp);
      story.heal();
      List<RecordId> made = story.verdicts.keySet().stream().sorted().toList();
      if (!made.isEmpty()) {
        RecordId hidden = made.get(new Random(seed).nextInt(made.size()));
        story.cluster.hub.lie((_, truth) -> without(hidden, truth));
        Run run = new Run(story.cluster, AuditStory.READER);

        assertThatThrownBy(() -> run.list(true))
            .as("seed %d", seed)
            .isInstanceOf(MalformedException.class)
            .hasMessageContaining("its own records contradict");

        run.requireAllCounted(story, true, seed);
      }
    }
  }

  private static Answer without(RecordId hidden, Answer truth) {
    List<Result> rows =
        truth.results().stream().filter(row -> row.ids().noneMatch(hidden::equals)).toList();
    return new Answer(rows, truth.next());
  }

  @Test
  void aRecordThatIsDatedBackLeavesItUnknownOnlyIfThatMatters() throws IOException {
    MemoryCluster cluster = withOneOverride();
    MemoryUnit team = cluster.enrol("team");
    String road = "{'kind':'road','key':'%s','op':'set','value':{'state':'closed'}%s}";

    team.save(road.formatted("R1", ""), road.formatted("R9", DAY_BEFORE));
    assertThat(onlyFinding(cluster).outcome()).isEqualTo(Outcome.HELD);

    team.save(road.formatted("R1", DAY_BEFORE));
    assertThat(onlyFinding(cluster).whyUnknown()).contains("follow later ones");
  }

  @Test
  void aLateClosureIsNotHiddenByTheDispatchersLogOrByWhatFollowsIt() throws IOException {
    MemoryCluster cluster = withOneOverride();

    desk.save(ROAD.formatted("closed", DAY_BEFORE), ROAD.formatted("open", ""));

    OverrideReview.Finding found = onlyFinding(cluster);
    assertThat(found.outcome()).isEqualTo(Outcome.UNKNOWN);
    assertThat(found.missed().toString()).contains("closed");
  }

  @Test
  void norByItsBeingPending() throws IOException {
    MemoryCluster cluster = withOneOverride();
    MemoryUnit team = cluster.enrol("team");
    cluster.grant(team, new WriteGrant(List.of(KeyArea.EVERYTHING), List.of(), List.of(), 1));

    team.save(ROAD.formatted("open", ""), ROAD.formatted("closed", DAY_BEFORE));

    assertThat(onlyFinding(cluster).outcome()).isEqualTo(Outcome.UNKNOWN);
  }

  @Test
  void aRowCountsThoughItsSheetIsImportedAfterTheOverride() throws IOException {
    MemoryCluster cluster = withOneOverride();
    MemoryUnit team = cluster.enrol("team");
    FieldRecord closure =
        RecordJson.parse(ROAD.formatted("closed", DAY_BEFORE).replace('\'', '"'), 0);
    var version = new SheetVersion(Hash.ZERO, List.of(), List.of(), List.of(), false, List.of());

    team.append(
        null,
        List.of(
            closure.with(Details.NONE.withRow(new SheetRow("roads", Hash.ZERO))),
            FieldRecord.of(
                "road",
                "roads",
                Op.SHEET,
                cluster.nowMillis() + 1,
                "",
                List.of(),
                new byte[] {'1'},
                new byte[0],
                Details.NONE.withSheet(version))));
    team.flush();

    assertThat(onlyFinding(cluster).outcome()).isEqualTo(Outcome.UNKNOWN);
  }

  /** Each version writes the rows that it keeps again, with their old dates. */
  @ParameterizedTest
  @CsvSource({"set,false", "add,false", "set,true", "add,true"})
  void aSheetsNextVersionsChangeAFindingOnlyIfTheyChangeItsRows(String op, boolean erasable)
      throws IOException {
    for (int seed = FIRST_SEED; seed < FIRST_SEED + SEEDS / 8; seed++) {
      Random random = new Random(new Random(seed).nextLong());
      MemoryCluster cluster = new MemoryCluster(temp);
      desk = cluster.enrol("desk");
      List<MemoryUnit> clerks = List.of(cluster.enrol("clerk"), cluster.enrol("deputy"));
      if (erasable) {
        cluster.change(RosterChange.ProtectKind.erasable("stock", List.of()));
      }
      int[] rows = {1 + random.nextInt(2), 5, 7};
      Outcome then = rows[0] == 2 ? Outcome.HELD : Outcome.NO_GO;
      bring(cluster, clerks.getFirst(), op, rows, random);
      assertThat(clerks.getFirst().log().records().getFirst().isProtected()).isEqualTo(erasable);
      MemoryHub cutOff = cluster.hub.cutOffWith(cluster.hub.view().branches());
      List<String> required = List.of("stock:k0:>=2");
      Terms terms = Terms.parse("T", required, List.of(), List.of(), "late").withDespite(required);
      new Dispatcher(temp, desk).decide(terms, () -> new AuditedMemoryHub(cutOff), Duration.ZERO);
      desk.flush();

      for (int version = 0; version < 3; version++) {
        cluster.pass(60_000);
        rows[1 + random.nextInt(2)]++;
        bring(cluster, clerks.get(random.nextInt(2)), op, rows, random);
        OverrideReview.Finding found = onlyFinding(cluster);
        assertThat(found.outcome()).as("seed %d: %s", seed, found).isEqualTo(then);
        assertThat(found.missed()).as("seed %d", seed).isEmpty();
      }
      rows[0] = 3 - rows[0];
      bring(cluster, clerks.getFirst(), op, rows, random);
      assertThat(onlyFinding(cluster).outcome()).as("seed %d", seed).isEqualTo(Outcome.UNKNOWN);
    }
  }

  @ParameterizedTest
  @CsvSource({"roads,closed,NO_GO", "north,closed,NO_GO", "roads,open,UNKNOWN"})
  void aRenumberedOrRenamedSheetChangesAFindingOnlyByWhatItsTermsAsk(
      String name, String state, Outcome outcome) throws IOException {
    MemoryCluster cluster = new MemoryCluster(temp);
    desk = cluster.enrol("desk");
    MemoryUnit clerk = cluster.enrol("clerk");
    var importer = MemoryImports.at(clerk, cluster, new Random(0));
    String head = "no,road,state,when\n1,R1,open,2027-01-14T01:00:00Z\n";
    String row = "%d,%s,%s,2027-01-14T02:00:00Z\n";
    Path file =
        Files.writeString(temp.resolve("roads.csv"), head + row.formatted(2, "R3", "closed"));
    ImportRequest sheet = new ImportRequest("road").op(Op.SET).key("road").time("when");
    var first =
        MemoryImports.runAccepting(
            importer, sheet.sheet("roads"), new TableFile(file, "roads.csv", clerk.nowMillis()));
    clerk.flush();
    MemoryHub cutOff = cluster.hub.cutOffWith(cluster.hub.view().branches());
    List<String> required = List.of("road:R3:state=open");
    Terms terms = Terms.parse("T", required, List.of(), List.of(), "late").withDespite(required);
    new Dispatcher(temp, desk).decide(terms, () -> new AuditedMemoryHub(cutOff), Duration.ZERO);
    desk.flush();

    cluster.pass(60_000);
    Files.writeString(file, head + row.formatted(2, "R2", "open") + row.formatted(3, "R3", state));
    MemoryImports.runAccepting(
        MemoryImports.at(clerk, cluster, new Random(1)),
        sheet.sheet(name).replaces(first.id()),
        new TableFile(file, "roads.csv", clerk.nowMillis()));
    clerk.flush();

    OverrideReview.Finding found = onlyFinding(cluster);
    assertThat(found.outcome()).isEqualTo(outcome);
    assertThat(found.missed()).hasSize(outcome == Outcome.NO_GO ? 0 : 1);
  }

  private void bring(MemoryCluster cluster, MemoryUnit clerk, String op, int[] rows, Random random)
      throws IOException {
    StringBuilder text = new StringBuilder("key,n,when");
    for (int i = 0; i < rows.length; i++) {
      text.append("\nk%d,%d,2027-01-14T0%d:00:00Z".formatted(i, rows[i], i));
    }
    Path file = Files.writeString(temp.resolve("stock.csv"), text);
    ImportRequest sheet =
        new ImportRequest("stock").sheet("list").op(op.equals("set") ? Op.SET : Op.ADD);
    MemoryImports.runAccepting(
        MemoryImports.at(clerk, cluster, random),
        sheet.key("key").value("n").time("when"),
        new TableFile(file, "stock.csv", clerk.nowMillis()));
    clerk.flush();
  }

  @Test
  void anAuthoritysFastClockHidesNoUnit() throws IOException {
    MemoryCluster cluster = withOneOverride();

    cluster
        .enrol("team", cluster.nowMillis() + 86_400_000)
        .save(ROAD.formatted("closed", DAY_BEFORE));

    assertThat(onlyFinding(cluster).outcome()).isEqualTo(Outcome.UNKNOWN);
  }

  @Test
  void aCancelledTruckIsListed() throws IOException {
    MemoryCluster cluster = new MemoryCluster(temp);
    desk = cluster.enrol("desk");
    desk.save("{'kind':'supply','key':'water','op':'add','value':9}");
    for (String ref : List.of("GONE", "BACK")) {
      desk.decide(ref, List.of(), List.of("supply:water=1"));
      desk.flush();
    }
    desk.cancel("BACK");
    desk.flush();
    Run run = new Run(cluster, null);

    run.list(true);

    assertThat(run.cautioned).isEqualTo(Map.of("BACK", List.of(Caution.CANCELLED)));
  }

  @Test
  void aRecordFromAClockThatIsYearsAheadHidesNoneThatFollowIt() throws IOException {
    MemoryCluster cluster = withOneOverride();
    String road = "{'kind':'road','key':'%s','op':'set','value':{'state':'closed'},'time':'%s'}";

    cluster
        .enrol("team")
        .save(
            road.formatted("R9", "2099-01-01T00:00:00Z"),
            road.formatted("R1", "2027-01-14T00:00:00Z"));

    assertThat(onlyFinding(cluster).outcome()).isEqualTo(Outcome.NO_GO);
  }

  @Test
  void aReportThatItMissedAndThatIsErasedLeavesItUnknown() throws IOException {
    MemoryCluster cluster = withOneOverride();
    MemoryUnit team = cluster.enrol("team");
    String open =
        "{\"kind\":\"road\",\"key\":\"R1\",\"op\":\"set\",\"value\":{\"state\":\"open\"}}";
    var rule = RosterChange.ProtectKind.erasable("road", List.of());
    team.append(
        null, List.of(new Encrypter(team.log().key()).encrypt(RecordJson.parse(open, 0), rule)));
    team.flush();
    assertThat(onlyFinding(cluster).outcome()).isEqualTo(Outcome.HELD);

    cluster.change(new RosterChange.Erase(List.of(ErasedKey.of("road", "R1")), List.of()));

    assertThat(onlyFinding(cluster).whyUnknown()).contains("erased");
  }

  @Test
  void aCarriedDecisionCountsOnceEvenIfItCannotBeChecked() throws IOException {
    MemoryCluster cluster = new MemoryCluster(temp);
    desk = cluster.enrol("desk");
    cluster.change(RosterChange.ProtectKind.erasable("road", List.of()));
    desk.decide("T", List.of("road:R1:state=open"), List.of());
    desk.flush();
    FieldRecord made = desk.log().records().getLast();
    MemoryUnit heir = cluster.enrol("heir");
    heir.appendCarried(
        null,
        List.of(
                made.with(made.details().withOrigin(desk.log().idAt(0)))
                    .withRecordKey(made.recordKey()))
            .iterator());
    heir.flush();
    cluster.change(new RosterChange.Erase(List.of(ErasedKey.of("decision", "T")), List.of()));
    Run run = new Run(cluster, null);

    run.list(true);

    assertThat(run.audit.totals().get(Of.UNCHECKED)).isOne();
    assertThat(run.audit.totals().decisions()).isOne();
  }

  /** It is made with no hub, after the desk has reported R1 open. */
  private MemoryCluster withOneOverride() throws IOException {
    MemoryCluster cluster = new MemoryCluster(temp);
    desk = cluster.enrol("desk");
    desk.save("{'kind':'road','key':'R1','op':'set','value':{'state':'open'}}");
    Terms terms = Terms.parse("T", List.of("road:R1:state=open"), List.of(), List.of(), "no link");
    Dispatcher.HubOpener none =
        () -> {
          throw new IOException("No link.");
        };
    new Dispatcher(temp, desk).decide(terms, none, Duration.ZERO);
    desk.flush();
    return cluster;
  }

  private static OverrideReview.Finding onlyFinding(MemoryCluster cluster) throws IOException {
    Run run = new Run(cluster, null);
    run.list(true);
    run.audit.reviewOverrides();
    assertThat(run.reviewed).hasSize(1);
    return run.reviewed.getFirst();
  }

  /** One audit at a cluster's hub. */
  private static final class Run implements DecisionAudit.Listener {
    final List<OverrideReview.Finding> reviewed = new ArrayList<>();
    final Map<String, List<Caution>> cautioned = new HashMap<>();
    final DecisionAudit audit;
    private final List<FileDecisions.Finding> problems = new ArrayList<>();
    private final Hash clusterId;
    private final AuditedMemoryHub hub;

    Run(MemoryCluster cluster, SigningKey reader) throws IOException {
      clusterId = cluster.roster().cluster();
      hub = new AuditedMemoryHub(cluster.hub);
      Checker checker = new Checker(clusterId);
      Verdict.Valid proof =
          checker
              .check(Evidence.toFile(List.of(hub.prove(ReadOptions.RECENT).evidence())))
              .orThrow();
      audit =
          new DecisionAudit(
              AuditedCopy.at(proof, hub),
              Filter.NONE.between(0L, null),
              checker,
              hub.opener(reader),
              Scratch.HEAP,
              this);
    }

    void list(boolean asksTheHub) throws IOException {
      if (asksTheHub) {
        audit.checkAt(hub, new Trust(clusterId, null));
      } else {
        audit.checkFromLogs();
      }
    }

    void requireAllCounted(AuditStory story, boolean opensAll, int seed) {
      assertThat(problems)
          .as("seed %d", seed)
          .allMatch(one -> !opensAll && one instanceof FileDecisions.Unchecked);
      List<String> verdicts =
          story.verdicts.keySet().stream()
              .filter(id -> problems.stream().noneMatch(one -> one.record().id().equals(id)))
              .map(story.verdicts::get)
              .toList();
      assertThat(Stream.of(Of.GOES, Of.NO_GOES, Of.OVERRIDES).map(audit.totals()::get))
          .as("seed %d", seed)
          .containsExactlyElementsOf(
              Stream.of(Decision.GO, Decision.NO_GO, Decision.OVERRIDE)
                  .map(verdict -> (long) Collections.frequency(verdicts, verdict))
                  .toList());
    }

    @Override
    public void problem(FileDecisions.Finding finding) {
      problems.add(finding);
    }

    @Override
    public void reviewed(OverrideReview.Finding finding) {
      reviewed.add(finding);
    }

    @Override
    public void caution(FileDecisions.Holds valid, List<Caution> cautions) {
      cautioned.put(valid.ref(), cautions);
    }

    @Override
    public void readsAll(String why) {}

    @Override
    public void progress(long count, String noun) {}
  }
}
