package muster.cli.read;

import static muster.cli.read.RunningCluster.eventually;
import static muster.cli.read.RunningCluster.muster;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import muster.api.ApiJson;
import muster.cli.read.RunningCluster.Ran;
import muster.client.decision.Decision;
import muster.client.decision.DecisionRecord;
import muster.client.decision.Dispatcher;
import muster.client.decision.Ruling;
import muster.client.decision.Terms;
import muster.client.read.ApiException;
import muster.client.read.Question;
import muster.client.read.ReadOptions;
import muster.client.read.Reading;
import muster.client.unit.Unit;
import muster.io.folder.NodeFolder;
import muster.proof.log.Entry;
import muster.proof.log.FieldRecord;
import muster.protocol.replica.Branch;
import muster.protocol.replica.DamagedException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Decisions and audits, with hubs that are sound, cut off or dishonest. */
class DecideTest {
  private static final String ROAD = "{'kind':'road','key':'%s','op':'set','value':{'state':'%s'}}";
  private static final String R12_DESPITE = "--despite=road:R12:state=open";
  private static final String R12_OPEN = "--require=road:R12:state=open";

  @TempDir Path temp;
  private RunningCluster cluster;
  private Path hub;

  @BeforeEach
  void start() throws IOException {
    cluster = new RunningCluster(temp);
    hub = cluster.folder.hub(0);
    cluster.save(0, ROAD.formatted("R12", "closed"), ROAD.formatted("R1", "open"));
  }

  @AfterEach
  void stop() {
    cluster.close();
  }

  @Test
  void aContestedRoadIsNoGoUntilResolvedAndAnyHubGivesAnAuditorTheDecisions() throws Exception {
    cluster.save(1, ROAD.formatted("R12", "open"));
    JsonNode refused =
        decide(R12_OPEN, "--require=road:R1:state=open", "--require=road:R9:state=open")
            .exitedWith(1)
            .json();
    assertThat(refused.findValuesAsText("what"))
        .containsExactly("road:R12:state=open", "road:R9:state=open");
    decide(R12_OPEN, "--override=seen from the air", R12_DESPITE).exitedWith(4);
    muster(
            "resolve",
            cluster.folder.unit(2),
            "--hub=" + hub,
            "--kind=road",
            "--key=R12",
            "--value={\"state\": \"open\"}",
            "--fresh=60s")
        .exitedWith(0);
    decide(R12_OPEN, "--read=road:R1", "--override=not needed").exitedWith(0);

    JsonNode audit = auditDecisions(3).exitedWith(0).json();

    JsonNode decisions = audit.path("decisions");
    assertThat(decisions.findValuesAsText("verdict")).containsExactly("no-go", "override", "go");
    assertThat(decisions.findValuesAsText("override")).containsExactly("seen from the air");
    assertThat(decisions.at("/1/unmet").findValuesAsText("what"))
        .containsExactly("road:R12:state=open");
    assertThat(audit.path("override").asBoolean()).isTrue();
  }

  @Test
  void aDryRunRulesAsADecisionWouldAndWritesNothing() throws Exception {
    cluster.save(0, "{'kind':'supply','key':'water','op':'add','value':100}");
    List<Object> dry =
        List.of("decide", cluster.folder.unit(2), "--hub", hub, "--fresh=60s", "--dry-run");

    assertThat(run(dry, "--take=supply:water=100").exitedWith(0).out())
        .startsWith("DRY RUN, would be GO")
        .contains("Would take")
        .doesNotContain("Taken", "Recorded by");
    assertThat(run(dry, R12_OPEN, "--json").exitedWith(1).json().path("dry_run").asBoolean())
        .isTrue();
    assertThat(run(dry, R12_OPEN, "--override=cut off").exitedWith(1).out())
        .contains("only with --despite 'road:R12:state=open'");
    run(dry, R12_OPEN, "--override=seen from the air", R12_DESPITE).exitedWith(4);
    run(dry, R12_OPEN, R12_DESPITE).exitedWith(2);
    run(dry, "--cancel=T").exitedWith(2);
    assertThat(muster("query", hub, "--unit=u2", "--fresh=60s", "--json").json().path("results"))
        .isEmpty();

    JsonNode real =
        run(dry.subList(0, 5), "--ref=T", "--take=supply:water=100", "--json").exitedWith(0).json();
    assertThat(real.path("seq").asInt(-1)).isZero();
    run(dry, "--take=supply:water=1").exitedWith(1);
    assertThat(run(dry, "--ref=T", "--take=supply:water=1").exitedWith(2).err())
        .contains("already gone ahead");
  }

  @Test
  void aHubThatIsCutOffAnswersProvisionalAndIsNeverAGo() throws Exception {
    cluster.awaitCurrent(0);
    cluster.hub(1).close();
    cluster.hub(2).close();

    Path file = temp.resolve("provisional.proof");
    JsonNode read =
        muster("query", hub, "--kind=road", "--fresh=200ms", "--json", "-o", file)
            .exitedWith(3)
            .json();
    assertThat(read.path("unheard_hubs").toString()).contains("h1", "h2");
    assertThat(read.path("results")).hasSize(2);
    muster("verify", file, "--trust", cluster.folder.trust()).exitedWith(3);
    assertThat(muster("status", hub, "--json").json().path("safe_to_stop").asBoolean(true))
        .isFalse();

    String[] hurried = {"--require=road:R1:state=open", "--fresh=200ms", "--wait=0", "--json"};
    Object[] command = {"decide", cluster.folder.unit(2), "--hub", hub, "--ref=T"};
    JsonNode refused = run(List.of(command), hurried).exitedWith(1).json();
    assertThat(refused.findValuesAsText("what")).containsExactly(Decision.COMPLETE_READ);

    cluster.hub(0).close();
    JsonNode blind =
        run(List.of(command), "--override=no radio", "--wait=0", "--json").exitedWith(4).json();
    assertThat(blind.path("status").asText()).isEqualTo("unread");
    assertThat(blind.path("state").asText()).isEqualTo("queued");
  }

  @Test
  void aHubThatAnswersAnotherQuestionOrAnOldProofGetsNoGo() throws Exception {
    ForwardingReads.bendQueries(
        cluster,
        (honest, question, options) -> {
          Question easier = Question.ofKey("road", "R1").withLimit(question.limit());
          if (question.subject().equals(easier.subject())) {
            return honest.query(easier, ReadOptions.RECENT.withProof());
          }
          return honest.query(
              question.subject() instanceof Question.Keyed ? easier : question, options);
        });

    assertThat(decide(R12_OPEN).exitedWith(1).out()).contains("it answers another question");
    assertThat(decide("--require=road:R1:state=open").exitedWith(1).out()).contains("challenge");
  }

  @Test
  void aGoThatDoesNotFollowFromItsProofFailsTheAudit() throws Exception {
    NodeFolder dispatcher = NodeFolder.open(cluster.folder.unit(2));
    var terms = Terms.parse("T", List.of("road:R12:state=open"), List.of(), List.of(), null);
    Ruling real;
    try (Unit other = Unit.open(cluster.folder.unit(1))) {
      Dispatcher elsewhere = new Dispatcher(cluster.folder.unit(1), other);
      real = elsewhere.decide(terms, () -> cluster.client(0), RunningCluster.PATIENCE).ruling();
      other.flush(Duration.ofSeconds(60));
    }
    ObjectNode value = ApiJson.MAPPER.valueToTree(real.decision());
    value.put("verdict", Decision.GO).putArray("unmet");
    Decision go = ApiJson.MAPPER.convertValue(value, Decision.class);
    var forged = new Ruling(go, real.timeMillis(), real.grounds(), List.of(), List.of(), List.of());
    NodeFolder stranger = NodeFolder.open(cluster.folder.unit(3));
    try (Unit unit = Unit.open(dispatcher.path())) {
      unit.append(DecisionRecord.of(forged, unit.roster(), dispatcher.key()));
      unit.append(DecisionRecord.of(real, unit.roster(), stranger.key()));
      unit.flush(Duration.ofSeconds(60));
    }

    JsonNode decisions = auditDecisions(3).exitedWith(1).json().path("decisions");

    assertThat(decisions.findValuesAsText("reason"))
        .containsExactly("it does not follow from its own proof", "the dispatcher did not sign it");
  }

  @Test
  void aKeyThatTheLocaleCouldNotDecodeIsRefusedAndNotReadAsAbsent() {
    assertThat(muster("query", hub, "--kind=road", "--key=caf\uFFFD").exitedWith(2).err())
        .contains("UTF-8");
  }

  @Test
  void queryAndVerifyAgreeOnAFileWhoseProofAgedBetweenPages() throws Exception {
    ForwardingReads.bendQueries(
        cluster,
        (honest, question, options) -> {
          return honest.query(
              question.withLimit(1),
              question.cursor() == null ? options : options.withMaxAge(Duration.ZERO));
        });
    Path file = temp.resolve("paged.proof");

    muster("query", hub, "--kind=road", "--fresh=60s").exitedWith(0);
    assertThat(muster("query", hub, "--kind=road", "--fresh=60s", "-o", file).exitedWith(3).err())
        .contains("paged.proof is provisional");
    muster("verify", file, "--trust", cluster.folder.trust()).exitedWith(3);
  }

  @Test
  void aListingOfAUnitThatStopsShortOfItsStateRootFails() throws Exception {
    muster("query", hub, "--unit=u0", "--fresh=60s").exitedWith(0);
    ForwardingReads.bendQueries(
        cluster,
        (honest, question, options) -> {
          ObjectNode json =
              ApiJson.MAPPER.valueToTree(
                  honest.query(question.withLimit(1).canonicalOnly(), options));
          return ApiJson.MAPPER.convertValue(json.without("cursor"), Reading.class);
        });

    assertThat(muster("query", hub, "--unit=u0", "--fresh=60s").exitedWith(1).err())
        .contains("it leaves out record");
  }

  @Test
  void anAuditFailsAHubThatLacksOneRecord() throws Exception {
    cluster.hub(0).close();
    cluster.start(
        0,
        honest ->
            new ForwardingReads(honest) {
              @Override
              public Branch branchWith(Entry entry) throws ApiException {
                Branch whole = super.branchWith(entry);
                return entry.unit() == 0 ? whole : withoutSecondRecord(whole);
              }
            });
    Path file = temp.resolve("p.proof");
    muster("prove", hub, "-o", file, "--fresh=60s").exitedWith(0);
    Path trust = cluster.folder.trust();

    muster("verify", file, "--trust", trust).exitedWith(0);
    assertThat(muster("verify", file, "--trust", trust, "--audit", hub).exitedWith(1).out())
        .contains("did not serve record 1 of u0");
    assertThat(
            muster("verify", file, "--trust", trust, "--audit", hub, "--full").exitedWith(1).out())
        .contains("did not serve record 1 of u0");
  }

  private static Branch withoutSecondRecord(Branch whole) {
    return (Branch)
        Proxy.newProxyInstance(
            Branch.class.getClassLoader(),
            new Class<?>[] {Branch.class},
            (_, method, arguments) ->
                method.getName().equals("read")
                    ? firstRecordOnly(whole, (long) arguments[0])
                    : method.invoke(whole, arguments));
  }

  private static List<FieldRecord> firstRecordOnly(Branch whole, long from) {
    if (from > 0) {
      throw new DamagedException("planned by the test");
    }
    return whole.read(0, 1, 1);
  }

  private Ran decide(String... options) {
    return run(
        List.of("decide", cluster.folder.unit(2), "--hub", hub, "--ref=T", "--fresh=60s", "--json"),
        options);
  }

  private static Ran run(List<Object> command, String... options) {
    List<Object> all = new ArrayList<>(command);
    all.addAll(List.of(options));
    return muster(all.toArray());
  }

  private Ran auditDecisions(int count) throws Exception {
    Path file = temp.resolve("decisions.proof");
    eventually(
        () ->
            muster(
                "query", cluster.folder.hub(2), "--kind=decision", "--key=T", "--json", "-o", file),
        ran -> ran.exitCode() == 0 && ran.json().at("/results/0/value").size() == count);
    cluster.close();
    return muster("verify", file, "--trust", cluster.folder.trust(), "--json");
  }
}
