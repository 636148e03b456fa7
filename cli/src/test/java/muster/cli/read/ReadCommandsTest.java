package muster.cli.read;

import static muster.cli.read.RunningCluster.eventually;
import static muster.cli.read.RunningCluster.muster;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.networknt.schema.SchemaRegistry;
import com.networknt.schema.SpecificationVersion;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import muster.api.ApiJson;
import muster.cli.read.RunningCluster.Ran;
import muster.client.read.ApiAccess;
import muster.client.read.HubClient;
import muster.client.read.Question;
import muster.client.read.ReadOptions;
import muster.client.read.Reading;
import muster.client.unit.Unit;
import muster.proof.crypto.Hash;
import muster.proof.file.Proof;
import muster.proof.file.ProofFile;
import muster.proof.file.ProofPatch;
import muster.proof.log.FieldRecord;
import muster.proof.log.Op;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Reading from a healthy cluster, by command, by HTTP and in the console. */
class ReadCommandsTest {
  private static final int LOGGED = 10_050;

  @TempDir static Path temp;
  private static RunningCluster cluster;
  private static Path hub;
  private static Path trust;

  @BeforeAll
  static void start() throws IOException {
    cluster = new RunningCluster(temp);
    hub = cluster.folder.hub(0);
    trust = cluster.folder.trust();
    cluster.save(
        0,
        "{'kind':'road','key':'R12','op':'set','value':{'state':'closed'}}",
        "{'kind':'supply','key':'water','op':'add','value':-40,'id':'w1'}",
        "{'kind':'supply','key':'water','op':'add','value':-40,'id':'w1'}",
        "{'kind':'note','key':'<i>k','op':'set','value':'<img src=x>\\u001b[2J','blob':'AAAA'}");
    cluster.save(
        1,
        IntStream.range(0, LOGGED)
            .mapToObj(i -> "{'kind':'casualty','key':'ward','op':'log','value':" + i + "}")
            .toArray(String[]::new));
    cluster.awaitCurrent(0);
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @Test
  void aHubSaysWhichRecordsHaveJustArrived() throws Exception {
    assertThat(cluster.client(0).intake(Duration.ofDays(1)).arrived())
        .anyMatch(range -> range.unit().equals("u1") && range.from() == 0 && range.to() >= LOGGED);
    RunningCluster.eventually(
        () -> cluster.client(0).intake(Duration.ZERO), now -> now.arrived().isEmpty());
  }

  @Test
  void verifyNamesTheKindOfProofAndTheUnitsInAShortOne() {
    Path file = temp.resolve("short.proof");
    muster("query", hub, "--kind", "road", "--fresh", "60s", "--short", "-o", file).exitedWith(0);

    assertThat(muster("verify", file, "--trust", trust).exitedWith(0).out())
        .startsWith("Valid short proof, complete, signed by h0.")
        .contains("R12 closed, from u0");
    assertThat(muster("verify", file, "--trust", trust, "--pin").exitedWith(2).err())
        .contains("needs a full one");
    muster("query", hub, "--kind", "road", "--short").exitedWith(2);
    muster("query", hub, "--kind", "road", "-o", file).exitedWith(0);
    assertThat(muster("verify", file, "--trust", trust, "--json").json().path("kind").asText())
        .isEqualTo("full");
  }

  @Test
  void aReaderThatNamesItsProofGetsAPatchAndTheCommandTheSameProofFromIt() throws Exception {
    Path file = temp.resolve("patched.proof");
    muster("prove", hub, "-o", file).exitedWith(0);
    Proof first = ProofFile.fromBytes(Files.readAllBytes(file)).proof();

    JsonNode evidence =
        ApiJson.MAPPER
            .readTree(fetch("/v1/prove?fresh_ms=60000&have=" + first.hash().hex()))
            .path("evidence");
    muster("prove", hub, "--fresh", "60s", "-o", file).exitedWith(0);

    assertThat(Hash.of(ProofPatch.apply(evidence.path("proof").binaryValue(), first.bytes())).hex())
        .isEqualTo(evidence.path("proof_hash").asText());
    assertThat(ProofFile.fromBytes(Files.readAllBytes(file)).proof()).isNotEqualTo(first);
    muster("verify", file, "--trust", trust).exitedWith(0);
  }

  @Test
  void oneRequestGivesAShortProof() throws Exception {
    Path file =
        Files.write(
            temp.resolve("fetched.proof"),
            fetch("/v1/query?kind=road&fresh_ms=60000&format=short"));

    assertThat(muster("verify", file, "--trust", trust).exitedWith(0).out()).contains("R12 closed");
  }

  private static byte[] fetch(String path) throws Exception {
    ApiAccess access = ApiAccess.read(hub);
    var connection = URI.create(access.url() + path).toURL().openConnection();
    connection.setRequestProperty("Authorization", "Bearer " + access.token());
    try (var in = connection.getInputStream()) {
      return in.readAllBytes();
    }
  }

  @Test
  void textLeadsWithTheValueAndThenGivesTheLabel() {
    Ran ran = muster("query", hub, "--kind", "road", "--key", "R12").exitedWith(0);
    assertThat(ran.out()).matches("(?s)R12 closed, from u0, .* ago\ncopy complete, checked .*");
  }

  @Test
  void jsonHasTheFieldsThatScriptsRelyOn() {
    JsonNode json = muster("query", hub, "--kind", "supply", "--json").exitedWith(0).json();
    assertThat(json.fieldNames())
        .toIterable()
        .contains("status", "root", "age_ms", "unheard_hubs", "unaccounted", "missing", "silent");
    assertThat(json.at("/results/0/value").asInt()).isEqualTo(-40);
    assertThat(json.at("/results/0/unit").asText()).isEqualTo("u0");

    JsonNode history = muster("query", hub, "--kind", "supply", "--history", "--json").json();
    assertThat(history.findValuesAsText("state")).containsExactly("counted", "repeat");
    JsonNode log = muster("query", hub, "--unit", "u0", "--from", 2, "--json").json();
    assertThat(log.findValuesAsText("seq")).containsExactly("2", "3");
  }

  @Test
  void aValueCannotSteerTheTerminal() {
    assertThat(muster("query", hub, "--kind", "note").out()).contains("\\u001b[2J");
  }

  @Test
  void aValueThatOnlyARogueUnitWouldWriteDoesNotBreakTheAnswer() throws Exception {
    List<String> values = List.of("\"\\ud800\"", "1},\"status\":\"complete\"");
    try (Unit unit = Unit.open(cluster.folder.unit(3))) {
      for (String value : values) {
        byte[] bytes = value.getBytes(StandardCharsets.UTF_8);
        unit.append(
            FieldRecord.of("odd", "k", Op.LOG, Long.MIN_VALUE, "", List.of(), bytes, new byte[0]));
      }
      unit.flush(RunningCluster.PATIENCE);
    }
    cluster.awaitCurrent(0);

    JsonNode json = muster("query", hub, "--kind", "odd", "--json").exitedWith(0).json();
    assertThat(json.at("/results/0/value/1/value").asText()).isEqualTo(values.getLast());
    assertThat(muster("query", hub, "--kind", "odd").exitedWith(0).out()).contains("dated");
  }

  @Test
  void aLongAnswerIsOneResultAndItsProofCoversEveryPage() throws IOException {
    Path file = temp.resolve("long.proof");
    JsonNode results =
        muster("query", hub, "--kind", "casualty", "--json", "-o", file).json().path("results");
    assertThat(results).hasSize(1);
    assertThat(results.at("/0/value").valueStream().map(record -> record.path("value").asInt()))
        .isEqualTo(IntStream.range(0, LOGGED).boxed().toList());

    JsonNode verdict =
        muster("verify", file, "--trust", trust, "--audit", hub, "--full", "--json")
            .exitedWith(0)
            .json();
    assertThat(verdict.path("answer_recomputed").asBoolean()).isTrue();
    assertThat(verdict.path("answer_whole").asBoolean()).isTrue();
    assertThat(verdict.at("/challenge/current").asBoolean()).isTrue();

    ProofFile whole = ProofFile.fromBytes(Files.readAllBytes(file));
    for (var page : whole.reads()) {
      Files.write(file, new ProofFile(whole.proof(), List.of(page)).toBytes());
      assertThat(muster("verify", file, "--trust", trust).out()).contains("PAGES ARE NOT IN");
    }
  }

  @Test
  void aCursorAndAPastFrontierIgnoreLaterRecords() throws Exception {
    String record = "{'kind':'page','key':'%s','op':'add','value':1}";
    cluster.save(2, record.formatted("a"), record.formatted("b"));
    HubClient client = cluster.client(0);
    Question question = Question.ofPrefix("page", "").withLimit(1);
    Reading first =
        eventually(() -> client.query(question, ReadOptions.RECENT), r -> r.cursor() != null);
    Path past = temp.resolve("past.proof");
    muster("prove", hub, "-o", past).exitedWith(0);

    cluster.save(2, record.formatted("b"), record.formatted("c"));
    cluster.awaitCurrent(0);

    Reading second = client.query(question.withCursor(first.cursor()), ReadOptions.RECENT);
    assertThat(second.root()).isEqualTo(first.root());
    assertThat(second.results())
        .singleElement()
        .matches(result -> result.path("value").asInt() == 1);
    assertThat(second.cursor()).isNull();
    JsonNode elsewhere =
        eventually(
                () ->
                    muster(
                        "query", cluster.folder.hub(1), "--kind", "page", "--at", past, "--json"),
                ran -> ran.exitCode() == 0)
            .json();
    assertThat(elsewhere.path("status").asText()).isEqualTo("historical");
    assertThat(elsewhere.path("results"))
        .containsExactly(first.results().getFirst(), second.results().getFirst());
  }

  @Test
  void verifyRejectsAChangedFileAnotherClusterAndAnOldProof() throws IOException {
    Path file = temp.resolve("p.proof");
    muster("prove", hub, "-o", file).exitedWith(0);
    muster("verify", file, "--trust", trust, "--max-age", "1h").exitedWith(0);
    assertThat(muster("verify", file, "--trust", trust, "--max-age", "0").exitedWith(1).out())
        .startsWith("INVALID: it is too old");

    Path other = temp.resolve("other.json");
    Files.writeString(other, "{\"version\":1,\"cluster\":\"" + Hash.ZERO.hex() + "\"}");
    muster("verify", file, "--trust", other).exitedWith(1);

    byte[] bytes = Files.readAllBytes(file);
    bytes[bytes.length / 2] ^= 1;
    Files.write(file, bytes);
    JsonNode verdict = muster("verify", file, "--trust", trust, "--json").exitedWith(1).json();
    assertThat(verdict.path("valid").asBoolean(true)).isFalse();
    muster("verify", trust, "--trust", trust).exitedWith(1);
  }

  @Test
  void badUsageExitsWithTwoAndNamesTheCause() {
    assertThat(muster("query", hub, "--unit", "u99").exitedWith(2).err()).contains("u99");
    assertThat(muster("query", hub, "--kind", "k", "--max-age", "1h").exitedWith(2).err())
        .contains("tighter");
    muster("query", hub, "--kind", "k", "--unit", "u0").exitedWith(2);
    muster("query", hub, "--kind", "k", "--key", "k".repeat(2000)).exitedWith(2);
    muster("query", hub, "--kind", "k", "--at", trust).exitedWith(2);
    muster("query", temp.resolve("nowhere"), "--kind", "k").exitedWith(2);
    muster("token", "add", hub, "--name", "../key").exitedWith(2);
  }

  @Test
  void aTokenFileReadsUntilItIsRevoked() {
    Path file = temp.resolve("ana.json");
    muster("token", "add", hub, "--name", "ana", "--role", "read", "-o", file).exitedWith(0);
    muster("token", "add", hub, "--name", "ana").exitedWith(2);
    assertThat(muster("status", file, "--units").exitedWith(0).out())
        .contains("copy complete", "u3");

    muster("token", "revoke", hub, "--name", "ana").exitedWith(0);

    assertThat(muster("status", file).exitedWith(1).err()).contains("revoked");
  }

  @Test
  void repliesMatchTheirOpenApiSchemas() throws Exception {
    ObjectNode spec = (ObjectNode) ApiJson.MAPPER.readTree(get("/v1/openapi.json"));
    List<String> readings =
        List.of(
            "query?kind=road",
            "query?kind=supply&include_proof=true",
            "query?kind=casualty&limit=2",
            "query?kind=note&blobs=true",
            "query?unit=u0&last=3",
            "query?kind=road&where=state!=open",
            "query?kind=supply&total=true&by=@key",
            "prove",
            "prove?fresh_ms=0&covers=u3:5");
    for (String target : readings) {
      assertMatches(spec, "Reading", get("/v1/" + target));
    }
    assertMatches(spec, "Status", get("/v1/status?units=true"));
    assertMatches(spec, "Error", get("/v1/query"));
    assertThat(get("/metrics"))
        .contains("muster_message_sent_bytes_total{class=\"live\"}", "muster_takes_pushes 1")
        .contains("\nmuster_complete 1.0\n", "muster_peer_in_reach{peer=\"h1\"}");
  }

  private static void assertMatches(ObjectNode spec, String name, String body) throws IOException {
    ObjectNode schema =
        ApiJson.MAPPER.createObjectNode().put("$ref", "#/components/schemas/" + name);
    schema.set("components", spec.get("components"));
    assertThat(
            SchemaRegistry.withDefaultDialect(SpecificationVersion.DRAFT_2020_12)
                .getSchema(schema)
                .validate(ApiJson.MAPPER.readTree(body)))
        .as(body)
        .isEmpty();
  }

  private static String get(String target) throws Exception {
    ApiAccess access = ApiAccess.read(hub);
    HttpRequest request =
        HttpRequest.newBuilder(URI.create(access.url() + target))
            .header("Authorization", "Bearer " + access.token())
            .build();
    try (HttpClient client = HttpClient.newHttpClient()) {
      return client.send(request, HttpResponse.BodyHandlers.ofString()).body();
    }
  }
}
