package muster.cli.read;

import static java.nio.charset.StandardCharsets.UTF_8;
import static muster.cli.read.RunningCluster.muster;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.abort;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import java.util.stream.IntStream;
import java.util.zip.GZIPInputStream;
import muster.api.ApiJson;
import muster.client.read.ApiAccess;
import muster.client.read.ApiException;
import muster.client.read.Question;
import muster.client.read.ReadOptions;
import muster.client.read.Reading;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** CSV and GeoJSON over HTTP, as a spreadsheet or a map program asks for them. */
class HttpTablesTest {
  private static final int SITES = 12_000;

  @TempDir static Path temp;
  private static RunningCluster cluster;

  @BeforeAll
  static void start() throws IOException {
    cluster = new RunningCluster(temp);
    String site =
        "{'kind':'site','key':'s%05d','op':'set','value':{'lat':27.5,'lon':%d,'note':'%s'}}";
    cluster.save(
        0,
        IntStream.range(0, SITES)
            .mapToObj(i -> site.formatted(i, 85, "=1+1"))
            .toArray(String[]::new));
    cluster.save(
        1, site.formatted(7, 86, "बन्द"), site.formatted(9, 85, "").replace("s00009", "S00009"));
    cluster.awaitCurrent(0);
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"csv", "geojson"})
  void aTableHasAllPagesAsTheCommandPrintsThemPackedOrNot(String format) throws Exception {
    String printed =
        muster("query", cluster.folder.hub(0), "--kind=site", "--format=" + format)
            .exitedWith(0)
            .out();
    HttpResponse<byte[]> plain = get(0, "kind=site&format=" + format, "gzip;q=0");
    HttpResponse<byte[]> packed = get(0, "kind=site&format=" + format, "deflate, gzip");

    assertThat(printed).contains("s11999", "बन्द", "IN DOUBT", "complete");
    assertThat(timeless(text(plain)).equals(timeless(printed))).isTrue();
    assertThat(timeless(text(packed)).equals(timeless(printed))).isTrue();
    assertThat(packed.body().length).isLessThan(plain.body().length / 4);
  }

  @Test
  void aCountHasAColumnForEachOfItsFieldsAndItsTroubles() throws Exception {
    List<String> lines =
        text(get(0, "kind=site&by=note&sum=lon&format=csv", "gzip"))
            .replace("\"", "")
            .lines()
            .toList();

    assertThat(lines.getFirst())
        .endsWith(
            "by.note,count,sum,unsummed,contested,in_doubt,also_reported,status,as_of,hub,root,warning");
    assertThat(lines)
        .anyMatch(line ->
            line.matches("'=1\\+1,11999,1019915,0,0,1,1,complete,.*1 contested.*IN DOUBT.*"));
    assertThat(text(get(0, "kind=site&where=lon=86&format=csv", "gzip")).lines()).hasSize(3);
  }

  @Test
  void theCommandPrintsTheSameWhetherItOrTheHubMakesALongTable() {
    Path hub = cluster.folder.hub(0);
    var copied = muster("query", hub, "--kind=site", "--format=csv").exitedWith(0);
    var own =
        muster("query", hub, "--kind=site", "--format=csv", "-o", temp.resolve("proof"))
            .exitedWith(0);

    assertThat(timeless(copied.out()).equals(timeless(own.out()))).isTrue();
    assertThat(copied.err()).contains("copy complete", "IN DOUBT");
  }

  @Test
  void aPageOfJsonIsPackedToo() throws Exception {
    HttpResponse<byte[]> page = get(0, "kind=site", "gzip");

    assertThat(page.headers().firstValue("content-encoding")).hasValue("gzip");
    assertThat(ApiJson.MAPPER.readTree(text(page)).path("results")).hasSize(1_000);
  }

  @ParameterizedTest
  @CsvSource({"csv,CSV:/vsicurl_streaming/", "geojson,/vsicurl_streaming/", "geojson,''"})
  void gdalOpensTheAddress(String format, String lead) throws Exception {
    ApiAccess access = ApiAccess.read(cluster.folder.hub(0));
    var command =
        new ProcessBuilder(
                "ogrinfo",
                "-ro",
                "-al",
                "-so",
                lead + access.url() + "/v1/query?kind=site&format=" + format)
            .redirectErrorStream(true);
    command.environment().put("GDAL_HTTP_USERPWD", "anyone:" + access.token());
    command.environment().put("no_proxy", "127.0.0.1");
    Process gdal;
    try {
      gdal = command.start();
    } catch (IOException _) {
      gdal = abort("GDAL is not installed");
    }
    String report = new String(gdal.getInputStream().readAllBytes(), UTF_8);

    assertThat(report)
        .contains("Feature Count: " + (SITES + 2), "value.note: String", "contested: ", "warning: ")
        .doesNotContain("ERROR");
    if (format.equals("geojson")) {
      assertThat(report).contains("Extent: (85.000000, 27.500000) - (86.000000, 27.500000)");
    }
  }

  @Test
  void aTableThatFailsPartWayIsRefusedOrBreaksOff() throws Exception {
    cluster.hub(2).close();
    cluster.start(
        2,
        real ->
            new ForwardingReads(real) {
              @Override
              public Reading query(Question question, ReadOptions options)
                  throws ApiException, InterruptedException {
                if (question.cursor() != null) {
                  throw new ApiException(503, "The disk has failed.");
                }
                return super.query(question, options);
              }
            });
    cluster.awaitCurrent(2);

    assertThat(
            muster("query", cluster.folder.hub(2), "--kind=site", "--fresh=60s", "--format=csv")
                .exitedWith(1)
                .out())
        .isEmpty();
    for (String encoding : List.of("identity", "gzip")) {
      assertThat(get(2, "kind=site&fresh_ms=60000&format=csv", encoding).statusCode())
          .isEqualTo(503);
      assertThatThrownBy(() -> get(2, "kind=site&fresh_ms=60000&format=geojson", encoding))
          .isInstanceOf(IOException.class);
    }
  }

  @Test
  void aPasswordIsAskedForAndTakenOnlyWhereABrowserCannotMisuseIt() throws Exception {
    ApiAccess access = ApiAccess.read(cluster.folder.hub(0));
    var bare = HttpRequest.newBuilder(URI.create(access.url() + "/v1/query?kind=site"));

    for (var refused :
        List.of(
            bare,
            bare.copy().header("Authorization", basic("wrong\r\n")),
            bare.copy().header("Authorization", "Basic ?"))) {
      assertThat(send(refused).headers().allValues("www-authenticate"))
          .contains("Basic realm=\"Muster\"");
    }
    assertThat(
            send(bare.copy().header("Authorization", "Bearer wrong"))
                .headers()
                .allValues("www-authenticate"))
        .containsExactly("Bearer");
    var post =
        bare.copy()
            .header("Authorization", basic(access.token()))
            .POST(HttpRequest.BodyPublishers.noBody());
    assertThat(send(post).statusCode()).isEqualTo(401);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"format=csv&limit=5", "format=csv&lat=y&lon=x", "format=geojson&lat=y", "lon=x"})
  void noParameterIsIgnored(String parameters) throws Exception {
    assertThat(get(0, "kind=site&" + parameters, "identity").statusCode()).isEqualTo(400);
  }

  private static String timeless(String table) {
    return table.replaceAll("[-0-9]{10}T[:0-9]{8}Z|\"label\":.*", "");
  }

  private static String text(HttpResponse<byte[]> reply) throws IOException {
    assertThat(reply.statusCode()).isEqualTo(200);
    InputStream body = new ByteArrayInputStream(reply.body());
    boolean packed = reply.headers().firstValue("content-encoding").isPresent();
    return new String((packed ? new GZIPInputStream(body) : body).readAllBytes(), UTF_8);
  }

  private static String basic(String password) {
    return "Basic " + Base64.getEncoder().encodeToString(("excel:" + password).getBytes(UTF_8));
  }

  private static HttpResponse<byte[]> get(int hub, String query, String encoding) throws Exception {
    ApiAccess access = ApiAccess.read(cluster.folder.hub(hub));
    return send(
        HttpRequest.newBuilder(URI.create(access.url() + "/v1/query?" + query))
            .header("Authorization", basic(access.token()))
            .header("Accept-Encoding", encoding));
  }

  private static HttpResponse<byte[]> send(HttpRequest.Builder request) throws Exception {
    try (HttpClient http = HttpClient.newHttpClient()) {
      return http.send(request.build(), HttpResponse.BodyHandlers.ofByteArray());
    }
  }
}
