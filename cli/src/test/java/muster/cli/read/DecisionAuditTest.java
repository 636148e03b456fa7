package muster.cli.read;

import static muster.cli.read.RunningCluster.muster;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import muster.api.ApiJson;
import muster.cli.read.RunningCluster.Ran;
import muster.client.decision.Decision;
import muster.client.read.ApiException;
import muster.client.read.Evidence;
import muster.client.read.Question;
import muster.client.read.ReadOptions;
import muster.client.read.Reading;
import muster.client.unit.Unit;
import muster.io.folder.NodeFolder;
import muster.proof.codec.Bytes;
import muster.proof.codec.Encoder;
import muster.proof.crypto.Domain;
import muster.proof.crypto.Hash;
import muster.proof.crypto.Signature;
import muster.proof.file.Answers;
import muster.proof.file.Attestation;
import muster.proof.file.Confirmation;
import muster.proof.file.ShortProof;
import muster.proof.file.ShortReads;
import muster.proof.log.FieldRecord;
import muster.proof.merge.Answer;
import muster.proof.merge.Report;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a dispatcher is told beside the verdict, and what an auditor is told of a decision. */
class DecisionAuditTest {
  private static final String ROAD = "{'kind':'road','key':'%s','op':'set','value':'%s'%s}";
  private static final String R12_OPEN = "--require=road:R12:=open";

  @TempDir Path temp;
  private RunningCluster cluster;

  @BeforeEach
  void start() throws IOException {
    cluster = new RunningCluster(temp);
    cluster.save(0, ROAD.formatted("R12", "open", ""));
  }

  @AfterEach
  void stop() {
    cluster.close();
  }

  @Test
  void aGoListsSilentUnitsAndAClosureThatAnotherUnitOverruled() throws IOException {
    cluster.save(1, ROAD.formatted("R12", "closed", ""));
    String closure = query("--unit=u1", "--json").json().at("/results/0/record_id").asText();
    cluster.save(2, ROAD.formatted("elsewhere", "x", ",'supersedes':['" + closure + "']"));

    String[] told = {
      "Overruled by another unit: R12 closed, from u1", "silent, and may have news: ", "u3"
    };
    assertThat(decide(R12_OPEN).exitedWith(0).out()).contains(told);
    assertThat(verify(decisions(), "--audit", cluster.folder.hub(1), "--full").exitedWith(0).out())
        .contains(told)
        .contains("Its values were recomputed");
  }

  @Test
  void aClosureUnderALookAlikeKeyIsANoGoUntilItIsSettled() throws IOException {
    cluster.save(1, ROAD.formatted("r12", "closed", ""));
    assertThat(decide(R12_OPEN).exitedWith(1).out()).contains("looks like");

    muster(
            "resolve",
            cluster.folder.unit(2),
            "--hub",
            cluster.folder.hub(0),
            "--kind=road",
            "--key=R12",
            "--value=\"open\"",
            "--fresh=60s")
        .exitedWith(0);
    decide(R12_OPEN).exitedWith(0);
    verify(decisions(), "--audit", cluster.folder.hub(1), "--full").exitedWith(0);
  }

  @Test
  void aSumThatLeavesOutARecordUnderAReusedIdIsANoGo() throws IOException {
    String rice = "{'kind':'supply','key':'rice','op':'add','value':%d,'id':'waybill'}";
    cluster.save(1, rice.formatted(100));
    // A unit that has lost its disk cannot know its ids while it has no hub.
    Files.move(cluster.folder.unit(1).resolve("data"), temp.resolve("lost"));
    cluster.saveAfterBeingAway(1, rice.formatted(-90));

    assertThat(decide("--require=supply:rice:>=100").exitedWith(1).out())
        .contains("does not count");
  }

  @Test
  void withNoRequirementItIsNotAGo() {
    assertThat(decide("--read=road:R12", "--json").exitedWith(1).json().findValuesAsText("what"))
        .containsExactly(Decision.A_REQUIREMENT);
  }

  @Test
  void aTypedDecisionIsInvalidAndAFileWithNoneSaysSo() throws IOException {
    assertThat(verify(decisions()).exitedWith(0).out().lines().findFirst().orElseThrow())
        .contains("NO DECISION");

    String typed = "{'kind':'decision','key':'T','op':'%s','value':{'verdict':'go','ref':'T'}}";
    cluster.save(2, typed.formatted("log"), typed.formatted("set"));

    assertThat(verify(decisions()).exitedWith(1).out())
        .startsWith("INVALID")
        .contains("it has no proof", "it is not a log");
  }

  @Test
  void aDecisionThatWasFetchedWithoutItsProofCannotBeChecked() throws IOException {
    decide(R12_OPEN).exitedWith(0);
    ReadOptions fresh = ReadOptions.RECENT.withFresh(RunningCluster.PATIENCE).withProof();
    Reading bare = cluster.client(0).query(Question.ofKey(Decision.KIND, "T"), fresh);
    Path file = temp.resolve("bare.proof");
    Files.write(file, Evidence.toFile(List.of(bare.evidence())).toBytes());

    assertThat(verify(file).exitedWith(3).out()).contains("COULD NOT CHECK", "blobs=true");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFullAuditCatchesAFalseValueThatTheTruckWentOn(boolean isShort) throws Exception {
    cluster.save(0, ROAD.formatted("R12", "closed", ""));
    NodeFolder liar = NodeFolder.open(cluster.folder.hub(0));
    if (isShort) {
      ForwardingReads.bendShortProofs(cluster, truth -> reopened(truth, liar));
    } else {
      ForwardingReads.bendQueries(
          cluster, (honest, question, options) -> reopened(honest.query(question, options), liar));
    }
    decide(R12_OPEN).exitedWith(0);
    Path file = decisions();

    assertThat(verify(file).exitedWith(0).out()).contains("Its values are the hub's word");
    assertThat(verify(file, "--audit", cluster.folder.hub(1), "--full").exitedWith(1).out())
        .contains("another answer than the one that the hub signed in the decision T");
  }

  @Test
  void aTrueAnswerOnAShorterPageThanWasAskedForGivesNoGo() throws Exception {
    cluster.save(
        0,
        "{'kind':'supply','key':'rice','op':'add','value':5}",
        "{'kind':'supply','key':'rice','op':'log','value':1}");
    ForwardingReads.bendQueries(
        cluster,
        (honest, question, options) ->
            honest.query(
                question.subject() instanceof Question.Keyed ? question.withLimit(1) : question,
                options));

    assertThat(decide("--take=supply:rice=5").exitedWith(1).out()).contains("a shorter page");
  }

  @Test
  void aProofThatTheHubDropsDuringTheReadCostsNoGo() throws Exception {
    AtomicBoolean dropped = new AtomicBoolean();
    ForwardingReads.bendQueries(
        cluster,
        (honest, question, options) ->
            honest.query(
                question,
                options.proof() != null && !dropped.getAndSet(true)
                    ? options.citing(Hash.ZERO)
                    : options));

    decide(R12_OPEN).exitedWith(0);
    assertThat(dropped).isTrue();
  }

  @Test
  void theAgeOfASumIsAudited() throws IOException {
    cluster.save(0, "{'kind':'supply','key':'rice','op':'add','value':5}");
    decide("--require=supply:rice:@age<=6h", "--take=supply:rice=1").exitedWith(0);
    decide("--require=supply:rice:@age<=6h").exitedWith(0);

    verify(decisions(), "--audit", cluster.folder.hub(1), "--full").exitedWith(0);
  }

  /** Signs that the road is open, with as many bytes as the true answer. */
  private static byte[] reopened(byte[] answer) {
    return new String(answer, StandardCharsets.ISO_8859_1)
        .replace("\"closed\"", "\"open\"  ")
        .getBytes(StandardCharsets.ISO_8859_1);
  }

  private static ShortProof reopened(ShortProof truth, NodeFolder hub) {
    List<Bytes> answers =
        truth.answers().stream().map(answer -> Bytes.of(reopened(answer.toArray()))).toList();
    Hash digest =
        truth.claim().digest(truth.facts().hubs(), Answers.hashing(truth.queries(), answers));
    return new ShortProof(
        truth.hubs(),
        truth.witnesses(),
        truth.claim(),
        truth.frontier(),
        ShortReads.of(truth.queries(), answers),
        List.of(Confirmation.sign(hub.cluster(), hub.key(), 0, digest)));
  }

  private static Reading reopened(Reading truth, NodeFolder hub) {
    byte[] answer = reopened(truth.evidence().answer());
    Attestation old = truth.evidence().attested().attestation();
    Encoder out = new Encoder();
    new Attestation(
            old.hub(),
            old.proof(),
            old.stateRoot(),
            old.label(),
            old.ageMillis(),
            old.timeMillis(),
            old.query(),
            Hash.of(answer),
            old.signature())
        .write(out);
    byte[] fields = Arrays.copyOf(out.toByteArray(), out.size() - Signature.BYTES);
    Encoder signed = new Encoder().raw(fields);
    hub.key().sign(Domain.ATTESTATION.begin(hub.cluster()).raw(fields).toByteArray()).write(signed);
    ObjectNode json = ApiJson.MAPPER.valueToTree(truth);
    json.withObject("/evidence").put("answer", answer).put("attestation", signed.toByteArray());
    return ApiJson.MAPPER.convertValue(json, Reading.class);
  }

  @Test
  void supersededAndExcludedDecisionsAreMarked() throws IOException {
    decide(R12_OPEN).exitedWith(0);
    decide(R12_OPEN).exitedWith(0);
    String first = query("--unit=u2", "--json").json().at("/results/0/record_id").asText();
    cluster.save(1, ROAD.formatted("recall", "T", ",'supersedes':['" + first + "']"));
    revokeDispatcher(1);
    Path file = temp.resolve("history");
    query("--kind=decision", "--history", "--output=" + file);

    assertThat(verify(file).exitedWith(0).out())
        .contains("NO LONGER STANDS", "[SUPERSEDED]", "[EXCLUDED");
  }

  @Test
  void aProofOverARecordsSizeIsRecordedInPartsAndAudited() throws IOException {
    cluster.save(
        0,
        ROAD.formatted("A", "a".repeat(900_000), ""),
        ROAD.formatted("B", "b".repeat(900_000), ""));
    decide(R12_OPEN, "--read=road:A", "--read=road:B").exitedWith(0);

    JsonNode audit =
        verify(decisions(), "--audit", cluster.folder.hub(1), "--full", "--json")
            .exitedWith(0)
            .json();

    assertThat(query("--unit=u2", "--json").json().path("results")).hasSize(3);
    assertThat(audit.path("decisions").findValuesAsText("verdict")).containsExactly("go");
    assertThat(audit.at("/decisions/0/values_recomputed").asBoolean()).isTrue();
  }

  @Test
  void aDecisionWhosePartsHaveNotComeIsNotCheckedAndNotInvalid() throws IOException {
    cluster.save(
        0,
        ROAD.formatted("A", "a".repeat(900_000), ""),
        ROAD.formatted("B", "b".repeat(900_000), ""));
    decide(R12_OPEN, "--read=road:A", "--read=road:B").exitedWith(0);
    revokeDispatcher(2);

    assertThat(verify(decisions()).exitedWith(3).out())
        .startsWith("Valid")
        .contains("T by u2", "NOT CHECKED, since part 1");
  }

  private void revokeDispatcher(int keep) {
    Path change = temp.resolve("change");
    Path hub = cluster.folder.hub(1);
    muster(
            "roster",
            "revoke",
            cluster.folder.path().resolve("authority"),
            "u2",
            "--keep=" + keep,
            "--hub",
            hub,
            "-o",
            change)
        .exitedWith(0);
    muster("roster", "submit", hub, change, "--wait=60s").exitedWith(0);
  }

  @Test
  void aCopyOfADecisionHoldsOnlyIfItsKeyIsRevokedAndThenSaysSo() throws IOException {
    decide(R12_OPEN).exitedWith(0);
    Evidence listing =
        cluster
            .client(0)
            .query(
                Question.ofUnit("u2", 0).withBlobs(),
                ReadOptions.RECENT.withFresh(RunningCluster.PATIENCE))
            .evidence();
    FieldRecord made = ((Report) Answer.decode(listing.answer()).results().getFirst()).toRecord();
    try (Unit other = Unit.open(cluster.folder.unit(3))) {
      other.append(List.of(made).iterator(), null);
    }
    muster("flush", cluster.folder.unit(3), "--wait=60s").exitedWith(0);
    assertThat(verify(decisions()).exitedWith(1).out()).contains("did not sign it");

    revokeDispatcher(0);

    assertThat(verify(decisions()).exitedWith(0).out()).contains("whose key is now REVOKED");
  }

  @Test
  void anOverrideIsRecordedWhateverTheHubSaysAndWithNoHub() throws Exception {
    ForwardingReads.bendQueries(
        cluster,
        (honest, question, options) -> {
          if (question.subject() instanceof Question.Keyed keyed && keyed.text().equals("R1")) {
            throw ApiException.badRequest("No.");
          }
          return honest.query(question, options).label().withReasons(List.of("x".repeat(2 << 20)));
        });

    decide("--require=road:R1:=open", "--override=urgent").exitedWith(4);
    decide(R12_OPEN, "--override=urgent").exitedWith(4);
    muster("decide", cluster.folder.unit(2), "--ref=T", "--override=no radio").exitedWith(4);

    assertThat(verify(decisions(), "--json").exitedWith(0).json().findValuesAsText("has_proof"))
        .containsExactly("false", "false", "false");
  }

  @Test
  void theDecisionsOfTheFirstReleaseStayValid() throws Exception {
    Path folder = Path.of(DecisionAuditTest.class.getResource("/decisions-0.1").toURI());

    Ran ran =
        muster(
            "verify",
            folder.resolve("decisions.proof"),
            "--trust",
            folder.resolve("trust.json"),
            "--json");

    assertThat(ran.exitedWith(0).json().path("decisions").findValuesAsText("verdict"))
        .containsExactly("go", "no-go", "go", "override", "override");
  }

  private Ran decide(String... options) {
    return run(
        List.of(
            "decide",
            cluster.folder.unit(2),
            "--hub",
            cluster.folder.hub(0),
            "--ref=T",
            "--fresh=60s"),
        options);
  }

  private Ran query(String... options) {
    return run(List.of("query", cluster.folder.hub(1), "--fresh=60s"), options).exitedWith(0);
  }

  private Path decisions() {
    Path file = temp.resolve("decisions.proof");
    query("--kind=decision", "--key=T", "--output=" + file);
    return file;
  }

  private Ran verify(Path file, Object... options) {
    return run(List.of("verify", file, "--trust", cluster.folder.trust()), options);
  }

  private static Ran run(List<Object> command, Object[] options) {
    return muster(Stream.concat(command.stream(), Stream.of(options)).toArray());
  }
}
