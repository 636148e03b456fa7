package muster.cli.serve;

import static java.nio.charset.StandardCharsets.UTF_8;
import static muster.cli.read.RunningCluster.muster;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import muster.cli.read.RunningCluster;
import muster.cli.write.UnitHandle;
import muster.cli.write.UnitPaths;
import muster.client.read.ApiAccess;
import muster.client.unit.Unit;
import muster.depot.http.UnitServer;
import muster.depot.mirror.Mirror;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A unit's log and mirror have casualties, and its server has a hub token that may not read them.
 */
class DeskTokensTest {
  private static final String MARK = "MARKED";
  private static final String KEY = "'kind':'casualty','key':'C-1'";
  private static final String SHEET =
      "/v1/import?kind=casualty&op=OP&key=case&value=name&sheet=OP&file=ward.csv&wait=0s";

  private record Request(String method, String target, String body) {}

  private final HttpClient http =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  @TempDir Path temp;
  private RunningCluster cluster;
  private Path folder;

  @BeforeEach
  void start() throws IOException {
    cluster = new RunningCluster(temp);
    folder = cluster.folder.unit(2);
    cluster.save(0, "{'kind':'casualty','key':'C-0','op':'set','value':{'name':'MARKED-0'}}");
    cluster.save(2, "{" + KEY + ",'op':'set','id':'r1','value':{'name':'MARKED-1'}}");
    Path ward =
        Files.writeString(temp.resolve("ward.csv"), "case,name\nW-1,MARKED-2\nMARKED-3,x\n");
    for (String op : List.of("set", "log")) {
      muster(
              "import",
              folder,
              ward,
              "--kind=casualty",
              "--key=case",
              "--value=name",
              "--op=" + op,
              "--sheet=" + op)
          .exitedWith(0);
    }
    muster("mirror", folder, "--hub", cluster.folder.hub(0), "--scope=casualty").exitedWith(0);
  }

  @AfterEach
  void stop() {
    http.shutdownNow();
    cluster.close();
  }

  private static List<Request> requests() {
    List<Request> all = new ArrayList<>();
    for (String query : List.of("?kind=casualty", "?kind=casualty&key=C-0&format=short")) {
      Stream.of(
              MirrorRoute.PATH,
              DeskReads.MIRROR,
              "/desk/v1/query",
              "/desk/v1/prove",
              "/desk/v1/map")
          .forEach(path -> all.add(new Request("GET", path + query, "")));
    }
    Stream.of(
            UnitPaths.STATUS,
            UnitPaths.LOG,
            DeskReads.UNSAVED,
            "/v1/openapi.json",
            "/desk/v1/kinds",
            "/desk/v1/query?unit=u2")
        .forEach(path -> all.add(new Request("GET", path, "")));
    for (String op : List.of("set", "log")) {
      for (String flag : List.of("&dry_run", "&dry_run&hub", "")) {
        all.add(new Request("POST", SHEET.replace("OP", op) + flag, "case,name\nW-1,other\n"));
      }
    }
    Stream.of(
            "/v1/decide {'dry_run':true,'require':['casualty:C-1:name=x'],'read':['casualty:C-0']}",
            "/v1/decide {'id':'d','ref':'T','require':['casualty:C-1:name=x']}",
            "/v1/decided {'id':'d'}",
            "/v1/cancel {'ref':'T'}",
            "/v1/resolve {" + KEY + ",'value':1}",
            "/v1/begin-count {" + KEY + "}",
            "/v1/count {" + KEY + ",'value':1}",
            "/v1/carry {'from':'absent'}",
            "/v1/append {" + KEY + ",'op':'set','id':'r1','value':2}",
            "/v1/attachments bytes")
        .map(line -> line.split(" ", 2))
        .forEach(parts -> all.add(new Request("POST", parts[0], parts[1].replace('\'', '"'))));
    Stream.of(
            UnitPaths.RECORDS, UnitPaths.SETTLE, UnitPaths.ROOM, UnitPaths.GIVE_OUT, UnitPaths.TAKE)
        .forEach(path -> all.add(new Request("POST", path, "")));
    return all;
  }

  @Test
  void noRouteShowsWhatTheHubsTokenMayNotRead() throws Exception {
    assertThat(requests().stream().map(one -> one.target.replaceFirst("\\?.*", "")))
        .containsAll(LocalRoutes.METHODS.keySet());
    for (Path hub : narrowTokens()) {
      assertThat(marked(hub, "t", requests())).as("%s", hub).isEmpty();
    }
    Path wide = cluster.folder.hub(0);
    assertThat(marked(wide, "wrong", requests())).isEmpty();
    assertThat(marked(wide, "t", requests().subList(0, 3))).hasSize(3);
  }

  @Test
  void norDoesAnOverride() throws Exception {
    String terms = "{\"dry_run\":true,\"override\":\"why\",\"require\":[\"casualty:C-N:name=x\"]}";
    List<Request> overrides =
        Stream.of("0", "1")
            .map(key -> new Request("POST", "/v1/decide", terms.replace("N", key)))
            .toList();

    assertThat(marked(narrowTokens().getFirst(), "t", overrides)).isEmpty();
  }

  @ParameterizedTest
  @EnumSource
  void whileItsHubIsSilentOnlyWhatATokenIsKnownToReadDecidesAnOverride(Heard heard)
      throws Exception {
    cluster.save(2, "{'kind':'road','key':'R1','op':'set','value':{'state':'open'}}");
    Path own = narrowTokens().getLast();
    Path noted = heard == Heard.OF_A_WIDER_TOKEN ? temp.resolve("wide") : own;
    if (heard == Heard.OF_A_WIDER_TOKEN) {
      Files.copy(cluster.folder.hub(0).resolve(ApiAccess.FILE_NAME), noted);
    }
    try (Unit unit = Unit.open(folder)) {
      if (heard != Heard.NOTHING) {
        new DeskHub(unit, noted).noteKinds();
      }
      if (heard == Heard.OF_ITS_END) {
        muster("token", "revoke", cluster.folder.hub(0), "--name=trucks2").exitedWith(0);
        new DeskHub(unit, own).noteKinds();
      }
    }
    cluster.hub(0).close();

    assertGivesNoGuessAway(own);
    assertThat(override(own, "casualty:C-0:name=MARKED-0")).contains("may not read");
    assertThat(override(own, "road:R1:state=open"))
        .contains(heard == Heard.OF_THE_TOKEN ? "\"verdict\":\"override\"" : "may not read");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norDoesATokenThatHasExpired(boolean ofItsHub) throws Exception {
    Path file = temp.resolve("visitor");
    Path maker = ofItsHub ? cluster.folder.hub(0) : cluster.folder.authority();
    muster("token", "add", maker, "--name=v", "--kind=casualty", "--expires=3s", "-o", file)
        .exitedWith(0);
    Instant expired = Instant.now().plusSeconds(3);
    try (Unit unit = Unit.open(folder)) {
      new DeskHub(unit, file).noteKinds();
    }
    if (ofItsHub) {
      cluster.hub(0).close();
    }
    RunningCluster.eventually(Instant::now, expired::isBefore);

    assertGivesNoGuessAway(file);
  }

  private void assertGivesNoGuessAway(Path hub) throws IOException {
    assertThat(override(hub, "casualty:C-1:name=MARKED-1").replace("name=MARKED-1", "name=x"))
        .contains("may not read")
        .isEqualTo(override(hub, "casualty:C-1:name=x"));
  }

  /** The reply to its dry run. */
  private String override(Path hub, String term) throws IOException {
    String asked = "{\"dry_run\":true,\"override\":\"why\",\"require\":[\"" + term + "\"]}";
    DispatchRoutes.Saving none = (_, _) -> fail("A dry run saves nothing.");
    var body = new ByteArrayInputStream(asked.getBytes(UTF_8));
    try (Unit unit = Unit.open(folder)) {
      return new DispatchRoutes(folder, unit, hub)
          .answer(DispatchRoutes.DECIDE, body, Duration.ZERO, none, none)
          .body()
          .toString();
    }
  }

  /** What the unit has heard from its hub. */
  enum Heard {
    NOTHING,
    OF_THE_TOKEN,
    OF_A_WIDER_TOKEN,
    OF_ITS_END
  }

  /** One of the whole cluster, and one of a hub's own. */
  private List<Path> narrowTokens() {
    List<Path> files = new ArrayList<>();
    for (Path maker : List.of(cluster.folder.authority(), cluster.folder.hub(0))) {
      files.add(temp.resolve("trucks" + files.size()));
      muster(
              "token",
              "add",
              maker,
              "--name=trucks" + files.size(),
              "--kind=road",
              "-o",
              files.getLast())
          .exitedWith(0);
    }
    return files;
  }

  /** The replies that have a casualty's name. */
  private List<String> marked(Path hub, String token, List<Request> requests) throws Exception {
    List<String> found = new ArrayList<>();
    try (Unit unit = Unit.open(folder);
        UnitServer server =
            new UnitServer(
                new LocalRoutes(
                    unit.folder(),
                    new UnitHandle.Local(unit),
                    new DispatchRoutes(folder, unit, hub),
                    Mirror.of(unit.folder()),
                    "t",
                    _ -> {}),
                0)) {
      for (Request one : requests) {
        HttpRequest request =
            HttpRequest.newBuilder(URI.create(server.url() + one.target))
                .header("Authorization", "Bearer " + token)
                .method(one.method, HttpRequest.BodyPublishers.ofString(one.body))
                .build();
        String reply = http.send(request, HttpResponse.BodyHandlers.ofString()).body();
        if (reply.contains(MARK)) {
          found.add(one + ": " + reply);
        }
      }
    }
    return found;
  }
}
