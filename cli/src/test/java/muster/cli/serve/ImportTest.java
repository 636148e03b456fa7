package muster.cli.serve;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static muster.cli.read.RunningCluster.muster;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import muster.cli.Main;
import muster.cli.read.RunningCluster;
import muster.cli.read.RunningCluster.Ran;
import muster.cli.write.UnitHandle;
import muster.client.unit.Unit;
import muster.depot.http.UnitServer;
import muster.depot.mirror.Mirror;
import muster.hub.api.RequestTarget;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The command and the route, with real hubs. Each test has a kind of its own. The rules of
 * importing are tested in memory, in {@code muster.client.sheet}.
 */
class ImportTest {
  private static final String ADD = "--op add --key depot --value n";

  @TempDir private static Path temp;
  private static RunningCluster cluster;

  @BeforeAll
  static void start() throws IOException {
    cluster = new RunningCluster(temp, 5);
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @Test
  void anImportIsPreviewedRepeatedCorrectedAndUndone() throws IOException {
    Path file = csv("depot,n\nA,40\nB,-2\nTotal,38\n");
    String options = ADD + " --totals skip";
    Ran dry = run(0, "sum", file, options + " --dry-run").exitedWith(0);
    assertThat(dry.out())
        .contains("add sum A: 40\n", "2 rows, adding up to 38, and 1 left out\nDry run");
    assertThat(dry.err()).contains("Left out as totals, by line: [4]");
    String id =
        run(0, "sum", file, options + " --json").exitedWith(0).json().path("import").asText();
    assertThat(run(0, "sum", file, options).exitedWith(0).out())
        .contains("Import " + id, "Already imported");

    Files.writeString(file, "depot,n\nA,41\n");
    assertThat(run(0, "sum", file, ADD).exitedWith(2).err())
        .contains("Nothing was written", "--replaces " + id);
    assertThat(run(0, "sum", file, ADD + " --replaces " + id).exitedWith(0).out())
        .contains("in place of import " + id);
    assertThat(values("sum")).isEqualTo("A=41 B=0");
    assertThat(run(0, "sum", file, ADD + " --undo").exitedWith(0).out())
        .contains("taken back from import");
    assertThat(values("sum")).isEqualTo("A=0 B=0");
  }

  @Test
  void optionsSettleWhatTheFileCannot() throws IOException {
    Path file =
        Files.writeString(temp.resolve("latin.csv"), "depot;a,b;n\nÉ;x;1.000\nB;x;\n", ISO_8859_1);
    assertThat(run(0, "settled", file, ADD).exitedWith(2).err()).contains("--encoding");
    run(
            0,
            "settled",
            file,
            ADD + " --key \"a,b\" --encoding windows-1252 --thousands . --skip-blank")
        .exitedWith(0);
    assertThat(values("settled")).isEqualTo("É/x=1000");
  }

  @Test
  void aCellStaysTextInARefusal() throws IOException {
    assertThat(run(0, "refused", csv("depot,n\nA,x\u001b[2J\n"), ADD).exitedWith(2).err())
        .contains("line 2", "x\\u001b[2J");
  }

  @Test
  void anotherUnitReplacesAndUndoesASheetThatAHubShowsIt() throws IOException {
    String hub = " --hub " + cluster.folder.hub(0);
    run(0, "ledger", csv("depot,n\nA,40\n"), ADD + " --sheet s").exitedWith(0);
    Path edited = csv("depot,n\nA,50\n");
    String listed = run(1, "ledger", edited, ADD + " --sheet s" + hub).exitedWith(2).err();
    assertThat(listed)
        .contains("\n  It drops \"A\" 40 (by u0, ", "add up to 40 now, and would add up to 50");
    assertThat(values("ledger")).isEqualTo("A=40");
    String code = listed.replaceAll("(?s).*--accept (\\w+).*", "$1");
    run(1, "ledger", edited, ADD + " --sheet s --accept " + code + hub).exitedWith(0);
    assertThat(values("ledger")).isEqualTo("A=50");
    muster(
            "import",
            cluster.folder.unit(2),
            "--kind=ledger",
            "--sheet=s",
            "--undo",
            "--hub",
            cluster.folder.hub(0))
        .exitedWith(0);
    assertThat(values("ledger")).isEqualTo("A=0");
  }

  @Test
  void anUnchangedReportIsComparedWithWhatAHubHasSince() throws IOException {
    String options = "--op set --key k --value v --sheet s --hub " + cluster.folder.hub(0);
    run(0, "ford", csv("k,v\nA,1\nB,1\n"), options).exitedWith(0);
    run(1, "ford", csv("k,v\nA,2\n"), "--op set --key k --value v").exitedWith(0);
    Path edited = csv("k,v\nA,1\nB,3\n");
    assertThat(run(0, "ford", edited, options).exitedWith(2).err())
        .contains("Line 2 has not changed", "(by u1, ");
    String list = run(0, "ford", edited, options + " --older skip").exitedWith(2).err();
    assertThat(list).contains("It leaves out line 2");
    String code = list.substring(list.lastIndexOf("--accept ")).substring(0, 19);
    run(0, "ford", edited, options + " --older skip " + code).exitedWith(0);
    assertThat(values("ford")).isEqualTo("A=2 B=3");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", " --name-by ref"})
  void aTruckThatWasTakenAndIsAlsoInTheLedgerIsInDoubt(String options) throws IOException {
    String kind = "issued" + options.length();
    String rows = "ref,depot,n\nWB-101,A,500\n";
    run(0, kind, csv(rows), ADD + " --sheet s" + options).exitedWith(0);
    String ref = "TRUCK-2" + options.length();
    Path hub = cluster.folder.hub(0);
    muster(
            "decide",
            cluster.folder.unit(1),
            "--hub",
            hub,
            "--ref",
            ref,
            "--take",
            kind + ":A=100",
            "--wait=60s")
        .exitedWith(0);
    run(0, kind, csv(rows + ref + ",A,-100\n"), ADD + " --sheet s" + options).exitedWith(0);
    assertThat(
            muster("query", hub, "--kind", kind, "--fresh=60s", "--json")
                .json()
                .path("doubts")
                .findValuesAsText("cause"))
        .containsExactly("entered_twice");
  }

  @Test
  void aSheetOfCountsCoversWhatItsProofHas() throws IOException {
    run(0, "shelf", csv("depot,n\nA,40\n"), ADD).exitedWith(0);
    Path proof = temp.resolve("before.proof");
    muster("query", cluster.folder.hub(0), "--kind=shelf", "--fresh=60s", "-o", proof)
        .exitedWith(0);
    String count = "--op count --key depot --value n --seen ";
    Path found = csv("depot,n\nA,35\n");
    assertThat(run(1, "shelf", found, count + found).exitedWith(2).err()).contains("--seen takes");
    run(1, "shelf", found, count + proof).exitedWith(0);
    run(0, "shelf", csv("depot,n\nA,2\n"), ADD).exitedWith(0);
    assertThat(values("shelf")).isEqualTo("A=37");
  }

  /** The rows alone would take three times its heap. */
  @Test
  void aLongFileNeedsLittleMemory() throws Exception {
    Path file =
        Files.write(
            temp.resolve("long.csv"),
            IntStream.range(-1, 1_000_000)
                .mapToObj(row -> row < 0 ? "k,v" : "h" + row + ",1")
                .toList());
    String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    Process command =
        new ProcessBuilder(
                java,
                "-Xmx48m",
                "--enable-native-access=ALL-UNNAMED",
                "-cp",
                System.getProperty("java.class.path"),
                Main.class.getName(),
                "import",
                cluster.folder.unit(2).toString(),
                file.toString(),
                "--kind=long",
                "--op=set",
                "--key=k",
                "--value=v",
                "--dry-run")
            .redirectErrorStream(true)
            .start();
    assertThat(new String(command.getInputStream().readAllBytes(), UTF_8))
        .contains("1,000,000 rows");
    assertThat(command.waitFor()).isZero();
  }

  @Test
  void aRestoredUnitReadsItsLogAtAHubOfItsOwnCluster(@TempDir Path elsewhere) throws IOException {
    Path unit = cluster.folder.unit(3);
    Path file = csv("depot,n\nA,40\n");
    run(3, "restored", file, ADD).exitedWith(0);
    Files.move(unit.resolve("data"), temp.resolve("lost"));
    muster("flush", unit, "--wait", "60s").exitedWith(0);

    assertThat(run(3, "restored", file, ADD).exitedWith(2).err()).contains("Give --hub");
    try (RunningCluster other = new RunningCluster(elsewhere)) {
      assertThat(
              run(3, "restored", file, ADD + " --hub " + other.folder.hub(0)).exitedWith(2).err())
          .contains("another cluster");
    }
    assertThat(
            run(3, "restored", file, ADD + " --hub " + cluster.folder.hub(0)).exitedWith(0).out())
        .contains("Already imported");
    assertThat(values("restored")).isEqualTo("A=40");
  }

  @Test
  void anAppImportsThroughARunningUnit() throws Exception {
    Path folder = cluster.folder.unit(4);
    try (Unit unit = Unit.open(folder);
        UnitServer server =
            new UnitServer(
                new LocalRoutes(
                    unit.folder(),
                    new UnitHandle.Local(unit),
                    new DispatchRoutes(folder, unit, cluster.folder.hub(0)),
                    Mirror.of(unit.folder()),
                    "t",
                    _ -> {}),
                0);
        HttpClient http = HttpClient.newHttpClient()) {
      String target = server.url() + "/v1/import?kind=app&op=add&key=depot&value=n&wait=60s&sheet=";
      assertThat(post(http, target + "s&skip_blank", "depot,n\nA,40\nB,\n"))
          .contains("200 ", "\"rows\":1", "\"saved\"");
      assertThat(post(http, target + "s", "depot,n\nA,\n"))
          .contains("400 ", "line 2", "--skip-blank");
      assertThat(post(http, target + "d%E9p%F4t", "depot,n\nA,1\n")).contains("400 ", "not UTF-8");
      assertThat(post(http, target + "s;via=h0&dry_run", "depot,n\nA,1\n")).contains("200 ");
      assertThat(
              post(
                  http,
                  server.url() + "/v1/count",
                  "{\"kind\": \"app\", \"key\": \"dépôt\", \"value\": 5}".getBytes(ISO_8859_1)))
          .contains("400 ", "not UTF-8");
      assertThatThrownBy(() -> RequestTarget.decode("/v1/import?sheet=dépôt"))
          .hasMessageContaining("Percent-encode");
      assertThat(post(http, target + "s&via=h0", "")).contains("400 ", "via is not a parameter");
      assertThat(post(http, target + "s&seen=none.proof", "depot,n\nA,1\n"))
          .contains("400 ", "none.proof does not exist");
      assertThat(post(http, target + "s&totals=maybe", "")).contains("400 ", "maybe");
      assertThat(post(http, target + "t&name_by=w", "depot,n,w\nB,5,W1\n")).contains("200 ");
      assertThat(values("app")).isEqualTo("A=40 B=5");

      String listed = post(http, target + "s", "depot,n\nA,41\n");
      assertThat(listed).contains("409 ", "It drops");
      String accept = "s&accept=" + listed.replaceAll("(?s).*\"accept\":\"(\\w+)\".*", "$1");
      assertThat(post(http, target + accept, "depot,n\nA,42\n")).contains("409 ", "have changed");
      assertThat(post(http, target + accept, "depot,n\nA,41\n")).contains("200 ");
      assertThat(values("app")).isEqualTo("A=41 B=5");
      assertThat(post(http, target + "s&saved=2027-01-05T14:30", ""))
          .contains("400 ", "needs a zone");

      assertThat(post(http, target + "s&undo=true&hub=true", "")).contains("200 ", "\"replaced\"");
      assertThat(values("app")).isEqualTo("A=0 B=5");
    }
  }

  private static String post(HttpClient http, String url, String body) throws Exception {
    return post(http, url, body.getBytes(UTF_8));
  }

  private static String post(HttpClient http, String url, byte[] body) throws Exception {
    HttpResponse<String> response =
        http.send(
            HttpRequest.newBuilder(URI.create(url))
                .version(HttpClient.Version.HTTP_1_1)
                .header("Authorization", "Bearer t")
                .POST(HttpRequest.BodyPublishers.ofByteArray(body))
                .build(),
            HttpResponse.BodyHandlers.ofString());
    return response.statusCode() + " " + response.body();
  }

  private static Ran run(int unit, String kind, Path file, String options) {
    List<Object> common =
        List.of("import", cluster.folder.unit(unit), file, "--wait=60s", "--kind", kind);
    return muster(Stream.concat(common.stream(), Stream.of(options.split(" "))).toArray());
  }

  /** None may be in doubt. */
  private static String values(String kind) {
    JsonNode answer =
        muster("query", cluster.folder.hub(1), "--kind", kind, "--fresh", "60s", "--json")
            .exitedWith(0)
            .json();
    assertThat(answer.path("doubts")).isEmpty();
    return answer
        .path("results")
        .valueStream()
        .map(row -> row.path("key").asText() + "=" + row.path("value"))
        .collect(Collectors.joining(" "));
  }

  private static Path csv(String text) throws IOException {
    return Files.writeString(Files.createTempFile(temp, "", ".csv"), text);
  }
}
