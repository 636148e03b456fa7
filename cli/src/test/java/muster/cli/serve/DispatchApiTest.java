package muster.cli.serve;

import static muster.cli.read.RunningCluster.muster;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import muster.api.ApiJson;
import muster.api.PrivateJson;
import muster.cli.read.RunningCluster;
import muster.cli.write.UnitAccess;
import muster.cli.write.UnitHandle;
import muster.cli.write.UnitPaths;
import muster.client.input.RecordJson;
import muster.client.unit.Unit;
import muster.client.unit.UnitFolder;
import muster.client.unit.UnitOptions;
import muster.client.unit.UnitStatus;
import muster.depot.http.UnitServer;
import muster.depot.mirror.Mirror;
import muster.io.disk.Disk;
import muster.io.disk.DiskFile;
import muster.io.disk.FolderDisk;
import muster.proof.log.Attachment;
import muster.proof.log.FieldRecord;
import muster.proof.log.Op;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An app that dispatches through a unit's API. */
class DispatchApiTest {
  private static final String ROAD =
      "{'kind':'road','key':'R12','op':'set','value':{'state':'%s'}%s}";
  private static final String DECIDE = "/v1/decide?fresh=60s&wait=60s";

  private record Response(int status, JsonNode json) {}

  private final HttpClient http =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  @TempDir Path temp;
  private RunningCluster cluster;
  private Unit unit;
  private UnitServer server;
  private volatile boolean syncsFail;

  @BeforeEach
  void start() throws IOException {
    cluster = new RunningCluster(temp);
    cluster.save(0, "{'kind':'supply','key':'depot-3/water','op':'add','value':250}");
    serve(cluster.folder.unit(2));
  }

  private void serve(Path folder) throws IOException {
    Disk disk = failing(Disk.class, FolderDisk.at(folder.resolve("data")));
    unit = Unit.open(folder, UnitOptions.defaults().withDisk(disk));
    var dispatch = new DispatchRoutes(folder, unit, cluster.folder.hub(0));
    server =
        new UnitServer(
            new LocalRoutes(
                UnitFolder.read(folder),
                new UnitHandle.Local(unit),
                dispatch,
                Mirror.of(unit.folder()),
                "t",
                _ -> {}),
            0);
  }

  @AfterEach
  void stop() throws IOException {
    http.shutdownNow();
    server.close();
    unit.close();
    cluster.close();
  }

  @Test
  void aDryRunGivesTheVerdictAndLeavesTheLogAlone() throws Exception {
    String terms = "{\"dry_run\":true,\"take\":[\"supply:depot-3/water=%d\"]}";

    Response go = send("POST", DECIDE, terms.formatted(250));

    assertThat(go.status()).isEqualTo(200);
    assertThat(go.json().path("dry_run").asBoolean()).isTrue();
    assertThat(send("POST", DECIDE, terms.formatted(251)).status()).isEqualTo(422);
    assertThat(unit.end().size()).isZero();
  }

  private void mirrorSupply() {
    RunningCluster.muster(
            "mirror", unit.folder().path(), "--hub", cluster.folder.hub(0), "--scope=supply")
        .exitedWith(0);
  }

  @Test
  void aMirrorIsReadWithTheUnitsLaterTakesBesideIt() throws Exception {
    String query = MirrorRoute.PATH + "?kind=supply&key=depot-3/water";
    assertThat(send("GET", query, "").status()).isEqualTo(404);
    mirrorSupply();
    send("POST", DECIDE, "{\"ref\":\"T\",\"take\":[\"supply:depot-3/water=50\"]}");

    JsonNode answer = send("GET", query, "").json();

    assertThat(answer.path("status").asText()).isEqualTo("provisional");
    assertThat(answer.at("/results/0/value").asInt()).isEqualTo(250);
    assertThat(answer.at("/unmerged/0/value").asInt()).isEqualTo(-50);
    assertThat(send("GET", query + "x", "").json().path("unknown").asBoolean()).isTrue();
    assertThat(send("GET", query + "&history=true", "").status()).isEqualTo(400);
  }

  @Test
  void aRunningUnitGivesOutItsLogAndTakesWhatAPouchBrings() throws Exception {
    unit.useHubs(List.of());
    unit.append(RecordJson.parse("{\"kind\":\"note\",\"key\":\"k\",\"op\":\"log\",\"value\":1}"));
    Path folder = unit.folder().path();
    PrivateJson.replace(
        folder.resolve(UnitAccess.FILE_NAME), new UnitAccess(server.url(), "t", null));
    Path stick = temp.resolve("stick");

    RunningCluster.muster("pouch", "put", folder, stick).exitedWith(0);
    RunningCluster.muster("pouch", "deliver", stick, "--hub", cluster.folder.hub(1)).exitedWith(0);
    assertThat(unit.progress().saved()).isZero();
    RunningCluster.muster("pouch", "take", folder, stick).exitedWith(0);

    assertThat(unit.progress().saved()).isOne();
  }

  @Test
  void theDescriptionGivesEachRouteItsOwnConflict() throws Exception {
    try (var file = LocalRoutes.class.getResourceAsStream("openapi.json")) {
      JsonNode paths =
          ApiJson.MAPPER
              .reader()
              .with(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
              .readTree(file)
              .path("paths");

      assertThat(paths.path(ImportRoute.PATH).at("/post/responses/409").toString())
          .contains("schemas/Listed");
    }
  }

  @Test
  void theDescriptionHasEveryRouteAndItsExamplesWork() throws Exception {
    mirrorSupply();
    JsonNode description = send("GET", "/v1/openapi.json", "").json();
    List<String> paths =
        new ArrayList<>(
            List.of(
                UnitPaths.RECORDS,
                UnitPaths.LOG,
                UnitPaths.SETTLE,
                UnitPaths.ROOM,
                UnitPaths.GIVE_OUT,
                UnitPaths.TAKE));
    for (var path : description.path("paths").properties()) {
      paths.add(path.getKey());
      String method = LocalRoutes.METHODS.get(path.getKey());
      JsonNode operation = path.getValue().path(method.toLowerCase(Locale.ROOT));
      String query = operation.toString().contains("/fresh") ? "?fresh=60s" : "";

      JsonNode example = operation.findPath("example");
      query += path.getKey().equals(ImportRoute.PATH) ? "?kind=road&op=set&key=road" : "";
      query += path.getKey().equals(MirrorRoute.PATH) ? "?kind=supply" : "";

      Response response =
          send(
              method,
              path.getKey() + query,
              example.isTextual() ? example.asText() : example.toString());

      // The example's folder does not exist.
      if (path.getKey().equals(DispatchRoutes.CARRY)) {
        assertThat(response.status()).isEqualTo(400);
        continue;
      }
      assertThat(response.status()).as("%s", response).isEqualTo(200);
      if (example.has("take")) {
        assertThat(water()).isEqualTo(150);
      }
      JsonNode named = operation.at("/responses/200").findPath("$ref");
      if (named.isTextual()) {
        JsonNode schema = description.at(named.asText().substring(1));
        assertThat(response.json().fieldNames())
            .toIterable()
            .allMatch(schema.path("properties")::has)
            .containsAll(schema.path("required").valueStream().map(JsonNode::asText).toList());
      }
    }
    assertThat(paths).containsExactlyInAnyOrderElementsOf(LocalRoutes.METHODS.keySet());
    assertThat(water()).isEqualTo(250);
  }

  @Test
  void trucksOfOneUnitNeverShareStockAndARefTakesOnce() throws Exception {
    List<Integer> statuses = new ArrayList<>();
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      List<Callable<Integer>> trucks =
          IntStream.range(0, 4)
              .<Callable<Integer>>mapToObj(n -> () -> take("T" + n, 100).status())
              .toList();
      for (Future<Integer> truck : threads.invokeAll(trucks)) {
        statuses.add(truck.get());
      }
    }
    assertThat(statuses).containsExactlyInAnyOrder(202, 202, 422, 422);

    assertThat(take("last", 20).json().path("verdict").asText()).isEqualTo("go");
    assertThat(take("last", 20).status()).isEqualTo(409);
    unit.flush(RunningCluster.PATIENCE);
    assertThat(water()).isEqualTo(30);
    Path file = temp.resolve("decisions");
    muster("query", cluster.folder.hub(1), "--kind=decision", "--fresh=60s", "-o", file)
        .exitedWith(0);
    muster(
            "verify",
            file,
            "--trust",
            cluster.folder.trust(),
            "--audit",
            cluster.folder.hub(1),
            "--full")
        .exitedWith(0);
  }

  @Test
  void anOldReportIsANoGoAndAResolutionOverrulesOnlyWhatWasSeen() throws Exception {
    cluster.save(0, ROAD.formatted("open", ",'time':'2021-03-01T00:00:00Z'"));
    String terms = "{'ref':'T','require':['road:R12:state=open','road:R12:@age<=6h']}";
    Response old = post(DECIDE, terms);
    assertThat(old.status()).isEqualTo(422);
    assertThat(old.json().at("/unmet/0/why").asText()).contains("last reported", "days ago");

    cluster.save(1, ROAD.formatted("closed", ""));
    String settle = "{'kind':'road','key':'R12','value':{'state':'open'},'seen':%s}";
    String resolve = "/v1/resolve?fresh=60s&wait=60s";
    assertThat(post(resolve, settle.formatted(candidatesIn(old))).status()).isEqualTo(400);
    assertThat(post(resolve, settle.formatted(candidatesIn(post(DECIDE, terms)))).status())
        .isEqualTo(200);

    Response go = post(DECIDE, terms);
    assertThat(go.status()).isEqualTo(200);
    assertThat(go.json().path("overruled").findValuesAsText("unit")).containsExactly("u0", "u1");
  }

  @Test
  void anAppCountsFromAProofAndSaysWhatCrossedIt() throws Exception {
    String wait = "?fresh=60s&wait=60s";
    String seen =
        post("/v1/begin-count" + wait, "{'kind':'supply','key':'depot-3/water'}")
            .json()
            .path("seen")
            .asText();
    cluster.save(0, "{'kind':'supply','key':'depot-3/water','op':'add','value':30,'name':'WB-1'}");
    String count = "{'seen':'" + seen + "','value':270%s}";

    assertThat(post("/v1/count" + wait, count.formatted("")).json().at("/doubts/0/cause").asText())
        .isEqualTo("crossed_count");
    assertThat(
            post("/v1/count" + wait, count.formatted(",'includes':['WB-1']")).json().path("doubts"))
        .isEmpty();
    assertThat(water()).isEqualTo(270);
    for (String bad : List.of("{'value':1}", "{'seen':'AAAA','value':1}", count.formatted(".5"))) {
      assertThat(post("/v1/count", bad).status()).as("%.40s", bad).isEqualTo(400);
    }
  }

  @Test
  void aRunningUnitCarriesItsPredecessorsRecords() throws Exception {
    Path heir = enrolHeir();
    String body = "{'from':'" + cluster.folder.unit(0) + "'}";
    assertThat(post("/v1/carry", body).status()).as("u2 is no successor").isEqualTo(400);
    serveInstead(heir);

    assertThat(post("/v1/carry?wait=60s", body).json().path("records").asInt()).isEqualTo(1);
    assertThat(water()).isEqualTo(250);
  }

  @Test
  void aCarryWaitsForSoundPhotosAndNamesADamagedOne() throws Exception {
    Path old = cluster.folder.unit(0);
    Attachment rotten;
    try (Unit away = Unit.open(old, UnitOptions.defaults().withHubs(List.of()))) {
      rotten = away.attachments().add(Files.writeString(temp.resolve("a.jpg"), "rotten"));
      Attachment sound = away.attachments().add(Files.writeString(temp.resolve("b.jpg"), "sound"));
      FieldRecord report =
          FieldRecord.of("road", "R1", Op.SET, 1, "", List.of(), new byte[] {'1'}, new byte[0]);
      away.append(List.of(report.with(report.details().withAttachments(List.of(rotten, sound)))));
    }
    Files.writeString(old.resolve("attachments/" + rotten.hash()), "ROTTEN");
    serveInstead(enrolHeir());

    Response carried = post("/v1/carry?wait=60s", "{'from':'" + old + "'}");

    assertThat(carried.status()).isEqualTo(202);
    assertThat(carried.json().path("notes").toString()).contains("NOT CARRIED", "" + rotten.hash());
    assertThat(unit.attachments().unsaved()).isZero();
  }

  private void serveInstead(Path folder) throws IOException {
    server.close();
    unit.close();
    serve(folder);
  }

  private Path enrolHeir() {
    Path heir = temp.resolve("heir");
    Path request = temp.resolve("request");
    Path change = temp.resolve("change");
    Path authority = cluster.folder.authority();
    Path hub = cluster.folder.hub(0);
    muster("keygen", heir, "-o", request).exitedWith(0);
    muster("roster", "revoke", authority, "u0", "--keep=0", "--hub", hub, "-o", change)
        .exitedWith(0);
    muster("roster", "add", authority, "--name=u0", "--request", request, "-o", change)
        .exitedWith(0);
    muster("roster", "submit", hub, change, "--wait=60s").exitedWith(0);
    muster("join", heir, "--trust", cluster.folder.trust(), "--roster", change).exitedWith(0);
    return heir;
  }

  @Test
  void unclearTermsAreRefusedAndAnOverrideNeedsNoHub() throws Exception {
    for (String body :
        List.of(
            "",
            "[]",
            "{'ref':'T'",
            "{'require':[]}",
            "{'ref':'T','override':false}",
            "{'ref':'T','requires':[]}",
            "{'ref':'T','require':'road:R12:=open'}",
            "{'ref':'T','require':['a:b:=c'],'require':[]}",
            "{'ref':'T','take':['supply:water=-5']}",
            "{'ref':'T','take':['s:w=1','s:w=2']}",
            "{'ref':'T','override':'" + "x".repeat(3 << 20) + "'}")) {
      assertThat(post(DECIDE, body).status()).as("%.80s", body).isEqualTo(400);
    }
    assertThat(unit.entry().size()).isZero();

    cluster.hub(0).close();
    assertThat(post(DECIDE, "{'ref':'T','require':['a:b:=c']}").status()).isEqualTo(422);
    Response override = post(DECIDE, "{'ref':'T','require':['a:b:=c'],'override':'no radio'}");
    assertThat(override.json().path("verdict").asText()).isEqualTo("override");
  }

  @Test
  void aDecisionThatCouldNotBeSyncedIsNotCalledVoid() throws Exception {
    syncsFail = true;

    assertThat(take("T", 100).status()).isEqualTo(500);
    syncsFail = false;
  }

  @Test
  void aRevokedUnitInvitesNoRetry() throws Exception {
    Path change = temp.resolve("change");
    Path hub = cluster.folder.hub(0);
    muster(
            "roster",
            "revoke",
            cluster.folder.authority(),
            "u2",
            "--keep=0",
            "--hub",
            hub,
            "-o",
            change)
        .exitedWith(0);
    muster("roster", "submit", hub, change, "--wait=60s").exitedWith(0);
    RunningCluster.eventually(unit::status, UnitStatus::revoked);

    assertThat(take("T", 100).status()).isEqualTo(403);
    assertThat(post("/v1/append", ROAD.formatted("open", "")).status()).isEqualTo(403);
    String settle = "{'kind':'road','key':'R12','value':1}";
    assertThat(post("/v1/resolve?fresh=60s", settle).status()).isEqualTo(403);
    cluster.hub(0).close();
    assertThat(post("/v1/resolve", settle).status()).isEqualTo(403);
  }

  @Test
  void aKindEndsAtItsFirstColonAndAnOverrideThatMissesItsKeyIsNoticed() throws Exception {
    cluster.save(0, "{'kind':'aid:food','key':'rice','op':'add','value':9}");

    assertThat(post(DECIDE, "{'ref':'T','take':['aid:food:rice=5']}").status()).isEqualTo(422);
    post(DECIDE, "{'ref':'T','take':['aid:food:rice=5'],'override':'it is there'}");
    assertThat(muster("query", cluster.folder.hub(1), "--kind=aid", "--fresh=60s").out())
        .contains("food:rice is below zero");
  }

  /** A disk, or a file of one, whose syncs fail while {@link #syncsFail}. */
  private <T> T failing(Class<T> type, T real) {
    InvocationHandler calls =
        (_, method, arguments) -> {
          if (syncsFail && method.getName().equals("sync")) {
            throw new IOException("Input/output error");
          }
          try {
            Object result = method.invoke(real, arguments);
            return result instanceof DiskFile file ? failing(DiskFile.class, file) : result;
          } catch (InvocationTargetException e) {
            throw e.getCause();
          }
        };
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, calls));
  }

  /** Does not wait for receipts, so the next take starts while this one is unsaved. */
  private Response take(String ref, int amount) throws Exception {
    Response response =
        post(
            "/v1/decide?fresh=60s&wait=0",
            "{'ref':'%s','take':['supply:depot-3/water=%d']}".formatted(ref, amount));
    return new Response(response.status() == 200 ? 202 : response.status(), response.json());
  }

  private static String candidatesIn(Response decision) {
    return ApiJson.MAPPER
        .valueToTree(decision.json().at("/results/0/candidates").findValuesAsText("record_id"))
        .toString();
  }

  private int water() {
    return muster(
            "query",
            cluster.folder.hub(1),
            "--kind=supply",
            "--key=depot-3/water",
            "--fresh=60s",
            "--json")
        .json()
        .at("/results/0/value")
        .asInt();
  }

  private Response post(String target, String body) throws Exception {
    return send("POST", target, body.replace('\'', '"'));
  }

  private Response send(String method, String target, String body) throws Exception {
    HttpRequest request =
        HttpRequest.newBuilder(URI.create(server.url() + target))
            .header("Authorization", "Bearer t")
            .method(method, HttpRequest.BodyPublishers.ofString(body))
            .build();
    HttpResponse<String> response = http.send(request, HttpResponse.BodyHandlers.ofString());
    return new Response(response.statusCode(), ApiJson.MAPPER.readTree(response.body()));
  }
}
