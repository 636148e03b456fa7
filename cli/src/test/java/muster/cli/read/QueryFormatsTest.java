package muster.cli.read;

import static muster.cli.read.RunningCluster.muster;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import com.fasterxml.jackson.databind.JsonNode;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.NamedCsvRecord;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import muster.api.ApiJson;
import muster.api.print.CsvPrinter;
import muster.client.read.Evidence;
import muster.client.read.Reading;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class QueryFormatsTest {
  @TempDir static Path temp;
  private static RunningCluster cluster;
  private static Path hub;

  @BeforeAll
  static void start() throws IOException {
    cluster = new RunningCluster(temp);
    hub = cluster.folder.hub(0);
    String wide =
        IntStream.range(0, CsvPrinter.MAX_FIELD_COLUMNS + 1)
            .mapToObj("'f%04d':1"::formatted)
            .collect(Collectors.joining(","));
    cluster.save(
        0,
        set(
            "road",
            "=R1",
            "{'status':'=1+1','note':'مغلق, \\'now\\'\\nR1','depth':'-4.5','via':['a']}"),
        set("road", "R2", "{'state':'open'}"),
        set("wide", "w", "{" + wide + "}"),
        "{'kind':'supply','key':'water','op':'add','value':-9007199254740993}",
        set(
            "site",
            "a",
            "{'name':'camp','geometry':{'type':'LineString','coordinates':[[1,2],[3,4]]}}"),
        set("site", "b", "{'Latitude':'27.70','LON':85.3,'x':1,'y':2}"),
        set("site", "c", "{'lat':95,'lon':0}"),
        set("site", "d", "{'geometry':{'type':'Polygon','coordinates':[[1,2]]}}"),
        set("site", "e", "'somewhere'"));
    cluster.save(1, set("road", "R2", "{'state':'closed'}"));
    cluster.save(
        2,
        IntStream.rangeClosed(0, 10_000)
            .mapToObj(i ->
                "{'kind':'radio','key':'net','op':'log','value':{'%s':%d}}"
                    .formatted(i < 10_000 ? "early" : "late", i))
            .toArray(String[]::new));
    cluster.awaitCurrent(0);
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @Test
  void csvHasAColumnForEachFieldAndTheLabelOnEachRow() {
    List<NamedCsvRecord> rows = csv(0, "--kind=road");

    assertThat(
            List.of("key", "value.status", "value.note", "value.depth", "value.via").stream()
                .map(rows.getFirst()::getField))
        .containsExactly("'=R1", "'=1+1", "مغلق, \"now\"\nR1", "-4.5", "[\"a\"]");
    assertThat(rows.subList(1, rows.size()))
        .extracting(
            row -> row.getField("value.state"),
            row -> row.getField("unit"),
            row -> row.getField("contested"))
        .containsExactly(tuple("open", "u0", "true"), tuple("closed", "u1", "true"));
    assertThat(rows)
        .allSatisfy(row -> {
          assertThat(row.getField("status")).isEqualTo("complete");
          assertThat(Instant.parse(row.getField("as_of"))).isBefore(Instant.now());
        });
    assertThat(csv(0, "--kind=supply").getFirst().getField("value")).isEqualTo("-9007199254740993");
  }

  @Test
  void aFieldOnALaterPageHasItsColumnAndNoneIsLostPastTheLast() {
    List<NamedCsvRecord> rows = csv(0, "--kind=radio");
    assertThat(rows).hasSize(10_001);
    assertThat(rows.getLast().getField("value.late")).isEqualTo("10000");

    assertThat(csv(0, "--kind=wide").getFirst().getField("value")).isEqualTo("{\"f1000\":1}");
  }

  @Test
  void anEmptyAnswerThatIsProvisionalSaysSo() throws IOException {
    assertThat(csv(0, "--kind=none")).isEmpty();
    cluster.cutOff(0, true);
    List<NamedCsvRecord> rows;
    try {
      rows = csv(3, "--kind=none", "--fresh=0");
    } finally {
      cluster.cutOff(0, false);
      cluster.awaitCurrent(0);
    }
    assertThat(rows)
        .singleElement()
        .satisfies(row -> assertThat(row.getField("status")).isEqualTo("provisional"))
        .satisfies(row -> assertThat(row.getField("warning")).isNotEmpty());
  }

  @Test
  void geoJsonPlacesWhatItCanAndKeepsTheRest() {
    var ran = muster("query", hub, "--kind=site", "--format=geojson").exitedWith(0);
    JsonNode features = ran.json().path("features");

    assertThat(features)
        .extracting(feature -> feature.at("/geometry/coordinates").toString())
        .containsExactly("[[1,2],[3,4]]", "[85.3,27.70]", "", "", "");
    assertThat(features)
        .allMatch(feature -> feature.at("/properties/status").asText().equals("complete"));
    assertThat(features.at("/0/properties/value.name").asText()).isEqualTo("camp");
    assertThat(features.at("/4/geometry").isNull()).isTrue();
    assertThat(ran.json().at("/label/status").asText()).isEqualTo("complete");
    assertThat(ran.err()).contains("will not show 3 rows", "copy complete");

    JsonNode named =
        muster("query", hub, "--kind=site", "--key=b", "--format=geojson", "--lat=y", "--lon=x")
            .json();
    assertThat(named.at("/features/0/geometry/coordinates")).hasToString("[1,2]");
  }

  @Test
  void aSupersededEntryIsInNoExportOfALogAndIsFlaggedInOneOfItsHistory() throws IOException {
    String entry = "{'kind':'household','key':'f1','op':'log','value':{'lat':%d,'lon':85}%s}";
    cluster.save(0, entry.formatted(27, ""));
    cluster.awaitCurrent(0);
    String first = csv(0, "--kind=household").getFirst().getField("record_id");
    cluster.save(0, entry.formatted(28, ",'supersedes':['" + first + "']"));
    cluster.awaitCurrent(0);

    var map = muster("query", hub, "--kind=household", "--format=geojson").exitedWith(0);

    assertThat(map.json().path("features"))
        .extracting(feature -> feature.at("/geometry/coordinates").toString())
        .containsExactly("[85,28]");
    assertThat(map.err()).contains("Left out 1 superseded row");
    assertThat(csv(0, "--kind=household"))
        .extracting(row -> row.getField("value.lat"))
        .containsExactly("28");
    assertThat(csv(0, "--kind=household", "--history"))
        .extracting(row -> row.getField("warning"))
        .containsExactly("This record does not count: superseded.", "");
  }

  @Test
  void theListOfContestedKeysHasEveryReport() throws IOException {
    List<String> states = List.of("closed", "open", "slow");
    for (int unit = 0; unit < states.size(); unit++) {
      cluster.save(unit, set("bridge", "B1", "'" + states.get(unit) + "'"));
    }
    cluster.awaitCurrent(0);

    assertThat(csv(0, "--kind=bridge", "--contested"))
        .extracting(row -> row.getField("value"))
        .isEqualTo(states);
  }

  @Test
  void aHistoryShowsNamesSheetsAndCountsAndADoubtSaysWhatSettlesIt() throws IOException {
    String delivery = "{'kind':'stock','key':'rice','op':'add','value':%d,'name':'WB-881'}";
    cluster.save(0, delivery.formatted(100));
    cluster.save(1, delivery.formatted(90));
    cluster.awaitCurrent(0);
    assertThat(muster("query", hub, "--kind=stock").out())
        .contains("rice: u1 #", "has its name \"WB-881\". Settle it with `muster count`.");
    assertThat(muster("query", hub, "--kind=stock", "--json").json().at("/doubts/0/cause").asText())
        .isEqualTo("name_conflict");

    Path unit = cluster.folder.unit(2);
    muster("count", unit, "--hub", hub, "--kind=stock", "--key=rice", "--value=95", "--wait=60s")
        .exitedWith(0);
    Path ledger = Files.writeString(temp.resolve("ledger.csv"), "item,n\noil,3\n");
    muster(
            "import",
            unit,
            ledger,
            "--sheet=ledger",
            "--kind=stock",
            "--op=add",
            "--key=item",
            "--value=n",
            "--wait=60s")
        .exitedWith(0);
    muster("import", unit, "--sheet=ledger", "--kind=stock", "--undo", "--wait=60s").exitedWith(0);
    cluster.awaitCurrent(0);

    assertThat(csv(0, "--kind=stock", "--history"))
        .extracting(
            row -> row.getField("key"),
            row -> row.getField("op"),
            row -> row.getField("sheet"),
            row -> row.getField("warning"))
        .containsExactly(
            tuple("ledger", "sheet", "", "This record does not count: superseded."),
            tuple("ledger", "sheet", "", ""),
            tuple("oil", "add", "ledger", "This record does not count: void."),
            tuple("rice", "add", "", ""),
            tuple("rice", "add", "", "This record does not count: duplicate."),
            tuple("rice", "count", "", ""));
    assertThat(muster("query", hub, "--kind=stock", "--history").out())
        .contains("name WB-881 [duplicate]", "sheet ledger [void]", "rice count 95");
  }

  @Test
  void aProgramThatAsksOnlyForSignedBytesGetsItsDoubts() throws Exception {
    cluster.save(0, set("ford", "F1", "1"), set("ford", "F2", "1"), set("ford", "f2", "2"));
    cluster.awaitCurrent(0);

    HttpResponse<byte[]> clear = askForDoubts("F1");
    Evidence signed = ApiJson.MAPPER.readValue(clear.body(), Reading.class).evidence();
    assertThat(signed.decoded().results()).isEmpty();

    HttpResponse<byte[]> doubted = askForDoubts("F2");
    signed = ApiJson.MAPPER.readValue(doubted.body(), Reading.class).evidence();
    assertThat(signed.decoded().results()).isNotEmpty();
  }

  private static HttpResponse<byte[]> askForDoubts(String key) throws Exception {
    JsonNode api = ApiJson.MAPPER.readTree(hub.resolve("api.json").toFile());
    String query = "/v1/query?kind=ford&doubts=true&canonical_only=true&key=" + key;
    try (HttpClient http = HttpClient.newHttpClient()) {
      return http.send(
          HttpRequest.newBuilder(URI.create(api.path("url").asText() + query))
              .header("Authorization", "Bearer " + api.path("token").asText())
              .build(),
          HttpResponse.BodyHandlers.ofByteArray());
    }
  }

  @Test
  void noOptionIsIgnored() {
    muster("query", hub, "--kind=site", "--format=xml").exitedWith(2);
    muster("query", hub, "--kind=site", "--format=csv", "--json").exitedWith(2);
    muster("query", hub, "--kind=site", "--format=csv", "--lat=y", "--lon=x").exitedWith(2);
    muster("query", hub, "--kind=site", "--format=geojson", "--lat=y").exitedWith(2);
  }

  private static String set(String kind, String key, String value) {
    return "{'kind':'%s','key':'%s','op':'set','value':%s}".formatted(kind, key, value);
  }

  private static List<NamedCsvRecord> csv(int exitCode, String... options) {
    Object[] words =
        Stream.concat(Stream.of("query", hub, "--format=csv"), Stream.of(options)).toArray();
    String out = muster(words).exitedWith(exitCode).out();
    assertThat(out).startsWith("\uFEFF");
    return CsvReader.builder().ofNamedCsvRecord(out.substring(1)).stream().toList();
  }

  @Test
  void aRowHasOnlyItsOwnDoubtsAlsoOnALaterPage() throws IOException {
    Stream<String> plain = IntStream.range(0, 10_000).mapToObj(i -> set("depot", "A" + i, "1"));
    cluster.save(
        1,
        Stream.concat(
                plain,
                Stream.of(set("depot", "Z", "1"), set("depot", "z", "2"), set("depot", "zz", "3")))
            .toArray(String[]::new));
    cluster.awaitCurrent(0);

    List<String> warnings =
        csv(0, "--kind=depot").stream().skip(10_000).map(row -> row.getField("warning")).toList();

    assertThat(warnings.subList(0, 2)).allMatch(warning -> warning.startsWith("IN DOUBT"));
    assertThat(warnings.getLast()).isEqualTo("Other keys are in doubt.");
    assertThat(muster("query", hub, "--kind=depot", "--json").json().path("doubts")).hasSize(1);
  }
}
