package muster.cli.read;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static muster.cli.read.RunningCluster.muster;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import muster.api.ApiJson;
import muster.client.read.ApiAccess;
import muster.proof.codec.Encoder;
import muster.proof.file.ProofFile;
import muster.proof.log.Entry;
import muster.proof.log.Frontier;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * A contractor with roads and stock looks for casualties. Their values and blobs hold {@link
 * #MARK}.
 */
class PrivacyTest {
  private static final String MARK = "PRIVATE";
  private static final Pattern BASE64 = Pattern.compile("\"([A-Za-z0-9+/]{8,}={0,2})\"");
  private static final HttpClient HTTP = HttpClient.newHttpClient();

  @TempDir static Path temp;
  private static RunningCluster cluster;
  private static Path hub;
  private static Path trucks;
  private static Frontier frontier;

  @BeforeAll
  static void start() throws IOException {
    cluster = new RunningCluster(temp);
    hub = cluster.folder.hub(0);
    String casualty =
        "{'kind':'%s','key':'%s','op':'set','value':{'name':'PRIVATE'},'blob':'UFJJVkFURQ=='}";
    cluster.save(
        0,
        casualty.formatted("casualty", "R12"),
        casualty.formatted("casualty", "Z-PRIVATE"),
        casualty.formatted("roadside-casualty", "R12"),
        casualty.formatted("roadside-casualty", "Z-PRIVATE"),
        "{'kind':'road','key':'R12','op':'set','value':{'state':'open'}}",
        "{'kind':'supply','key':'water','op':'add','value':5}");
    cluster.save(1, casualty.formatted("casualty", "R12").replace("name", "other"));
    muster(
            "decide",
            cluster.folder.unit(2),
            "--hub",
            hub,
            "--fresh",
            "60s",
            "--ref",
            "R12",
            "--require",
            "road:R12:state=open",
            "--read",
            "casualty:Z-PRIVATE")
        .exitedWith(0);
    Path proof = temp.resolve("now.proof");
    muster("prove", hub, "--fresh", "60s", "-o", proof).exitedWith(0);
    frontier = ProofFile.fromBytes(Files.readAllBytes(proof)).proof().frontier();
    trucks = temp.resolve("trucks.json");
    muster(
            "token",
            "add",
            hub,
            "--name",
            "trucks",
            "--kind",
            "road",
            "--kind",
            "supply",
            "--expires",
            "30d",
            "-o",
            trucks)
        .exitedWith(0);
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  /** Another test holds the description to the routes, so this one meets every route there is. */
  @Test
  void noRouteGivesAnotherKind() throws Exception {
    JsonNode spec = ApiJson.MAPPER.readTree(send(hub, "GET", "/v1/openapi.json"));
    Set<String> givenToAdmin = new HashSet<>();
    for (var path : spec.path("paths").properties()) {
      for (var operation : path.getValue().properties()) {
        String method = operation.getKey().toUpperCase(Locale.ROOT);
        for (String query : queries(spec, operation.getValue())) {
          String target = path.getKey().replace("{hash}", proofHash()) + "?" + query;
          assertThat(withBytesDecoded(send(trucks, method, target)))
              .as("%s %s", method, target)
              .doesNotContain(MARK);
          if (withBytesDecoded(send(hub, method, target)).contains(MARK)) {
            givenToAdmin.add(method + " " + path.getKey());
          }
        }
      }
    }
    assertThat(givenToAdmin)
        .as("the same requests find casualties with a token for every kind")
        .contains(
            "GET /v1/query",
            "POST /v1/query",
            "GET /v1/changes",
            "POST /v1/changes",
            "GET /v1/changes/stream",
            "POST /v1/changes/stream",
            "GET /v1/export",
            "GET /v1/audit/records",
            "GET /v1/audit/sample");
  }

  @Test
  void theContractorReadsProvesAndDecidesWithinItsKinds() {
    Path proof = temp.resolve("road.proof");
    assertThat(muster("query", trucks, "--kind", "road", "-o", proof).exitedWith(0).out())
        .contains("R12");
    muster("verify", proof, "--trust", cluster.folder.path().resolve("trust.json")).exitedWith(0);
    muster("status", trucks, "--units").exitedWith(0);
    muster(
            "decide",
            cluster.folder.unit(3),
            "--hub",
            trucks,
            "--fresh",
            "60s",
            "--ref",
            "T1",
            "--require",
            "road:R12:state=open",
            "--require",
            "supply:water:>=5")
        .exitedWith(0);

    assertThat(muster("query", trucks, "--kind", "casualty").exitedWith(1).err())
        .contains("kind \"casualty\"", "reads only road, supply");
  }

  @Test
  void aNewTokenGetsOnlyWhatItIsGiven() {
    Path bare = temp.resolve("bare.json");
    assertThat(muster("token", "add", hub, "--name", "bare", "-o", bare).exitedWith(0).err())
        .contains("no records");
    muster("status", bare).exitedWith(0);
    muster("query", bare, "--kind", "road").exitedWith(1);

    Path desk = temp.resolve("desk.json");
    muster("token", "add", hub, "--name", "desk", "--all-kinds", "-o", desk).exitedWith(0);
    assertThat(muster("query", desk, "--kind", "decision").exitedWith(0).out()).contains("R12");
  }

  @Test
  void aTokenThatWouldNotDoWhatItSaysIsNotMade() {
    for (String options :
        List.of(
            "--kind=decision",
            "--kind=road,supply",
            "--kind=*",
            "--kind=",
            "--kind=road --role=audit",
            "--kind=road --all-kinds",
            "--expires=0")) {
      muster((Object[]) ("token add " + hub + " --name=bad " + options).split(" ", -1))
          .exitedWith(2);
    }
    assertThat(
            muster("token", "add", hub, "--name=bad", "-o", trucks.resolve("under-a-file"))
                .exitCode())
        .isNotZero();
    assertThat(muster("token", "list", hub).out()).doesNotContain("bad");
  }

  @Test
  void theListHasKindsAndExpiryAndNoSecret() throws IOException {
    assertThat(muster("token", "list", hub).exitedWith(0).out())
        .contains(
            "hub: role admin; every kind; does not expire",
            "trucks: role read; only road, supply; expires 2");
    assertThat(muster("token", "list", hub, "--json").exitedWith(0).out())
        .contains("\"kinds\":[\"road\",\"supply\"]")
        .doesNotContain(ApiAccess.read(trucks).token());
  }

  /** Every subject, alone and with each other option, as far as the operation takes them. */
  private static List<String> queries(JsonNode spec, JsonNode operation) throws Exception {
    Entry log =
        frontier.entries().stream().filter(entry -> entry.size() == 6).findAny().orElseThrow();
    String entry = "entry=%x-%d-%s".formatted(log.unit(), log.size(), log.root().hex());
    List<String> subjects =
        List.of(
            "",
            "kind=road",
            "kind=road&key=R12",
            "kind=casualty",
            "kind=casualty&key=R12",
            "kind=decision",
            "kind=road&kind=casualty",
            "kind=",
            "unit=u0",
            "unit=u0&last=9",
            "unit=u0&kind=road",
            entry + "&position=0",
            entry + "&from=0&to=6",
            entry + "&size=1");
    Set<String> taken = new HashSet<>(Set.of(""));
    List<String> options =
        new ArrayList<>(List.of("", "format=file", "format=split", "since=start"));
    for (JsonNode listed : operation.path("parameters")) {
      JsonNode parameter =
          listed.has("$ref") ? spec.at(listed.get("$ref").asText().substring(1)) : listed;
      String name = parameter.path("name").asText();
      taken.add(name);
      if (parameter.at("/schema/type").asText().equals("boolean")) {
        options.add(name + "=true");
      }
    }
    // A reply repeats its cursor, so these end at a key without the mark.
    for (String kind : List.of("casualty", "roadside-casualty")) {
      JsonNode page = ApiJson.MAPPER.readTree(send(hub, "GET", "/v1/query?limit=1&kind=" + kind));
      options.add("candidate=" + page.at("/results/0/record_id").asText());
      options.add("cursor=" + page.get("cursor").asText());
    }
    return subjects.stream()
        .flatMap(subject -> options.stream().map(option -> subject + "&" + option))
        .filter(query ->
            Pattern.compile("&")
                .splitAsStream(query)
                .allMatch(pair -> taken.contains(pair.replaceFirst("=.*", ""))))
        .toList();
  }

  private static String proofHash() throws Exception {
    return ApiJson.MAPPER
        .readTree(send(hub, "GET", "/v1/prove"))
        .at("/evidence/proof_hash")
        .asText();
  }

  private static String withBytesDecoded(String reply) {
    StringBuilder all = new StringBuilder(reply);
    BASE64
        .matcher(reply)
        .results()
        .map(found -> found.group(1))
        .filter(text -> text.length() % 4 == 0)
        .forEach(text -> all.append(new String(Base64.getDecoder().decode(text), ISO_8859_1)));
    return all.toString();
  }

  private static String send(Path as, String method, String target) throws Exception {
    ApiAccess access = ApiAccess.read(as);
    Encoder body = new Encoder();
    if (method.equals("POST") && !target.startsWith("/v1/changes")) {
      frontier.write(body);
    }
    HttpRequest request =
        HttpRequest.newBuilder(URI.create(access.url() + target))
            .header("Authorization", "Bearer " + access.token())
            .method(method, HttpRequest.BodyPublishers.ofByteArray(body.toByteArray()))
            .build();
    if (target.startsWith("/v1/changes/stream")) {
      try (Stream<String> lines = HTTP.send(request, HttpResponse.BodyHandlers.ofLines()).body()) {
        return lines.takeWhile(line -> !line.isEmpty()).collect(Collectors.joining("\n"));
      }
    }
    return HTTP.send(request, HttpResponse.BodyHandlers.ofString(ISO_8859_1)).body();
  }
}
