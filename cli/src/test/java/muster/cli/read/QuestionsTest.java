package muster.cli.read;

import static muster.cli.read.RunningCluster.muster;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import muster.api.ApiJson;
import muster.client.read.ApiAccess;
import muster.client.read.ApiException;
import muster.client.read.HubClient;
import muster.client.read.Question;
import muster.client.read.ReadOptions;
import muster.client.read.Reading;
import muster.client.read.RowTotals;
import muster.proof.crypto.Hash;
import muster.proof.merge.Comparison;
import muster.proof.merge.Filter;
import muster.proof.merge.Grouping;
import muster.proof.merge.Page;
import muster.proof.merge.Query;
import muster.proof.merge.QueryVersion;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Filters and counts at real hubs: as a command, over HTTP, in Java, and in a proof. */
class QuestionsTest {
  @TempDir static Path temp;
  private static RunningCluster cluster;
  private static Path hub;

  @BeforeAll
  static void start() throws IOException {
    cluster = new RunningCluster(temp);
    hub = cluster.folder.hub(0);
    cluster.save(
        0,
        record("road", "R1", "set", "{'state':'closed','lat':27.6,'lon':83.2}"),
        record("road", "R2", "set", "{'state':'closed','lat':27.7,'lon':83.2}"),
        record("road", "R3", "set", "{'state':'closed','lat':29,'lon':83.2}"),
        record("road", "R4", "set", "{'state':'Closed','lat':27.6,'lon':83.2}"),
        record("road", "R5", "set", "{'state':'closed'}"),
        record("road", "R6", "set", "{'state':'open','lat':27.6,'lon':83.2}"),
        record("bridge", "B1", "set", "{'state':'closed'},'time':'2026-05-02T00:00:00Z'"),
        record("bridge", "B1", "set", "{'state':'open'},'time':'2026-05-01T00:00:00Z'"),
        record("casualty", "c1", "log", "{'at':{'district':'Achham'},'severity':1,'litres':0.1}"),
        record("casualty", "c2", "log", "{'at':{'district':'Achham'},'severity':'1','litres':0.2}"),
        record("casualty", "c3", "log", "{'at':{'district':'Doti'}},'time':'2026-05-01T00:00:00Z'"),
        record("supply", "d1/water", "add", "9007199254740993"),
        record("supply", "d2/water", "add", "2"),
        record("supply", "d2/rice", "add", "40"),
        record("fuel", "diesel", "add", "500"),
        record("fuel", "diesel", "add", "20,'time':'2026-05-01T00:00:00Z'"),
        record("patient", "p1", "set", "{'age':'<5','ward':'East'}"),
        record("patient", "p2", "set", "{'age':'>60','ward':'West'}"));
    cluster.save(1, record("road", "R2", "set", "{'state':'open','lat':27.7,'lon':83.2}"));
    cluster.awaitCurrent(0);
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @Test
  void aFilterListsAContestedKeyByItsLosingReportAndCountsWhatItCannotJudge() {
    Object[] closedNearby = {"--kind=road", "--where=state=closed", "--near=27.6,83.2,25km"};

    assertThat(query(closedNearby).exitedWith(0).out())
        .contains("R1 closed", "R2 CONTESTED", "Of 2 rows: 1 contested, 0 in doubt.")
        .contains("no \"state\" that can be compared: 1 row.", "no place: 1 row.")
        .doesNotContain("R3", "R4", "R5", "R6");
  }

  @Test
  void contestedKeysCanBeFilteredAndCounted() {
    assertThat(query("--kind=road", "--contested", "--near=27.7,83.2,50").out())
        .contains("R2 CONTESTED")
        .doesNotContain("R1");
    assertThat(query("--kind=road", "--contested", "--near=27.6,83.2,1", "--count").out())
        .startsWith("0 rows");
  }

  @Test
  void aReportThatAWrongClockHidesStillBringsItsKeyUp() {
    assertThat(query("--kind=bridge", "--where=state=closed").exitedWith(0).out())
        .contains("B1 open", "IN DOUBT: B1", "1 in doubt");
  }

  @Test
  void aListIsInDoubtOfAHiddenReport() {
    assertThat(query("--kind=bridge").exitedWith(0).out()).contains("IN DOUBT: B1");
  }

  @Test
  void aLateEntryDoesNotSetBackTheTimeOfItsSum() {
    assertThat(query("--kind=fuel", "--after=1h", "--total").out()).startsWith("520 in 1 row");
    assertThat(query("--kind=fuel", "--before=1h", "--count").out()).startsWith("0 rows");
  }

  @Test
  void aRowThatAnyComparisonOfAFieldCannotJudgeIsCountedOnce() {
    assertThat(query("--kind=patient", "--where=ward!=east", "--where=ward!=west").out())
        .contains("that can be compared: 2 rows.");
  }

  @Test
  void aValueThatStartsWithASignGoesInQuotes() throws IOException {
    assertThat(query("--kind=patient", "--where=age=\"<5\"").out())
        .contains("p1")
        .doesNotContain("p2");
    Filter band = Filter.NONE.and("age", Comparison.Operator.EQUAL, ">60");
    Reading found =
        HubClient.open(hub).query(Question.ofPrefix("patient", "").where(band), ReadOptions.RECENT);
    assertThat(found.summary().count()).isEqualTo(1);
  }

  @Test
  void aProgramThatNamesNoVersionGetsTheNewest() throws Exception {
    int newest = QueryVersion.LATEST.number();
    assertThat(get("/v1/query?kind=road").evidence().query()).startsWith(newest);
    assertThat(get("/v1/query?kind=road&canonical_only=true").evidence().query())
        .startsWith(newest);
    assertThat(get("/v1/query?kind=road&query_version=2").evidence().query()).startsWith(2);
  }

  @Test
  void theFirstVersionIsRefusedWithTheWayOut() throws IOException {
    HubClient client = HubClient.open(hub);
    Question old = Question.ofPrefix("road", "").in(QueryVersion.V1);

    assertThatThrownBy(() -> client.query(old, ReadOptions.RECENT))
        .isInstanceOf(ApiException.class)
        .hasMessageContaining("no longer answer by query version 1");
  }

  @Test
  void countsAndSumsAreExactAndRowsWithoutTheFieldAreApart() {
    assertThat(query("--kind=casualty", "--sum=litres", "--by=at.district,severity").out())
        .contains(
            "Achham, 1: 0.3 in 2 rows\n", "Doti, (no severity): 0 in 1 row, 1 with no number");
    assertThat(query("--kind=supply", "--total", "--by=@key.2").out())
        .contains("rice: 40 in 1 row", "water: 9007199254740995 in 2 rows");
    assertThat(
            query("--kind=supply", "--prefix=d2/", "--total", "--json")
                .json()
                .at("/summary/sum")
                .asText())
        .isEqualTo("42");
    assertThat(query("--kind=supply", "--prefix=d9/", "--count").exitedWith(0).out())
        .startsWith("0 rows");
    assertThat(query("--kind=road", "--by=state").out())
        .contains("closed: 3 rows, 1 more by a CONTESTED report", "open: 2 rows, 1 CONTESTED");
  }

  @Test
  void aCountIsSignedWithItsTimeAndAnAuditorRecomputesIt() {
    Path proof = temp.resolve("sitrep.proof");
    query("--kind=casualty", "--after=1h", "--count", "--by=at.district", "-o", proof)
        .exitedWith(0);

    String report =
        muster(
                "verify",
                proof,
                "--trust",
                cluster.folder.path().resolve("trust.json"),
                "--audit",
                cluster.folder.hub(1),
                "--full")
            .exitedWith(0)
            .out();

    assertThat(report)
        .contains("recomputed from the records", "Achham: 2 rows")
        .containsPattern("--after 20..-.*Z --count --by at.district")
        .doesNotContain("Doti");
  }

  @Test
  void everyPageOverHttpIsSignedWithTheTimeThatTheFirstGaveAnAge() throws Exception {
    String question =
        "/v1/query?kind=casualty&after=1h&where=severity%3E0&where=litres%3C1&limit=1";
    Reading first = get(question);
    Thread.sleep(5);
    Reading second = get(question + "&cursor=" + first.cursor());

    assertThat(first.summary().count()).isEqualTo(2);
    assertThat(second.results())
        .singleElement()
        .extracting(row -> row.path("key").asText())
        .isEqualTo("c2");
    assertThat(Query.decode(second.evidence().query()).with(Page.FIRST))
        .isEqualTo(Query.decode(first.evidence().query()).with(Page.FIRST));
  }

  @Test
  void aJavaProgramAsksWithTypes() throws IOException {
    Question closed =
        Question.ofPrefix("road", "")
            .where(Filter.NONE.and("state", Comparison.Operator.EQUAL, "closed"))
            .counted(Grouping.COUNT);

    assertThat(cluster.client(0).query(closed, ReadOptions.RECENT).summary())
        .isEqualTo(
            new RowTotals(
                "--where state=closed --count", 4, null, null, 1, 0, Map.of("state", 1L)));
  }

  @Test
  void aFollowerOfClosedFordsHearsOfOneThatOpensAndOfNoOther() throws IOException {
    Object[] closed = {
      "--kind=ford", "--where=state=closed", "--fresh=60s", "--cursor", temp.resolve("cursor")
    };
    cluster.save(
        2,
        record("ford", "F1", "set", "{'state':'closed'}"),
        record("ford", "F2", "set", "{'state':'closed'}"));
    assertThat(query(closed).exitedWith(0).out()).contains("F1 closed", "F2 closed");
    cluster.save(
        2,
        record("ford", "F1", "set", "{'state':'open'}"),
        record("ford", "F3", "set", "{'state':'open'}"),
        record("ford", "F4", "set", "{'state':'closed'}"),
        record("ford", "F5", "set", "{}"));
    cluster.save(3, record("ford", "F2", "set", "{'state':'open'}"));

    assertThat(query(closed).exitedWith(0).out())
        .containsPattern("F1 set open.*outside the filter")
        .containsPattern("F2 set open.*outside the filter")
        .contains("F4 set closed", "cannot judge them: 1 record")
        .doesNotContain("F3", "F5");
  }

  @Test
  void aFollowerWithAFilterReadsAgainAfterAReportOfALookAlikeKind() throws IOException {
    Object[] closed = {
      "--kind=pass", "--where=state=closed", "--fresh=60s", "--cursor", temp.resolve("passes")
    };
    cluster.save(2, record("pass", "P1", "set", "{'state':'open'}"));
    cluster.save(3, record("Pass", "P1", "set", "{'state':'closed'}"));
    query(closed).exitedWith(0);
    assertThat(query(closed).exitedWith(0).out()).doesNotContain("may no longer count");
    cluster.save(3, record("Pass", "P1", "set", "{'state':'open'}"));

    assertThat(query(closed).exitedWith(0).out())
        .contains("may no longer count")
        .doesNotContain("P1");
  }

  @Test
  void aFieldThatOnlyLaterRecordsHaveIsUnknownAtAnEarlierFrontier() throws IOException {
    Path earlier = temp.resolve("earlier.proof");
    cluster.save(0, record("track", "T0", "set", "{'state':'open'}"));
    muster("prove", hub, "--fresh=60s", "-o", earlier).exitedWith(0);
    cluster.save(
        0,
        IntStream.range(1, 300)
            .mapToObj(i -> record("track", "T" + i, "set", "{'flooded':true}"))
            .toArray(String[]::new));
    query("--kind=track", "--count", "--fresh=60s").exitedWith(0);

    query("--kind=track", "--where=flooded=true", "--count", "--at", earlier).exitedWith(2);
  }

  @Test
  void anExportGivesTheSameCountAsTheHub() {
    Path export = temp.resolve("all.export");
    muster("export", hub, "-o", export).exitedWith(0);
    JsonNode read =
        muster("query", export, "--kind=road", "--by=state", "--json").exitedWith(0).json();
    JsonNode live = query("--kind=road", "--by=state", "--json").json();

    assertThat(read.path("results")).isNotEmpty().isEqualTo(live.path("results"));
    assertThat(read.path("summary")).isEqualTo(live.path("summary"));
  }

  @Test
  void aPlainQueryOfAnUnknownKindSaysSo() throws IOException {
    assertThat(query("--kind=raod", "--key=R1").err())
        .contains("No record has the kind \"raod\"", "road");
    assertThat(query("--kind=road", "--key=R0").err()).isEmpty();
    HubClient client = HubClient.open(hub);
    assertThat(client.query(Question.ofKey("raod", "R1"), ReadOptions.RECENT).warning())
        .contains("\"raod\"");
    assertThat(client.query(Question.ofKey("road", "R0"), ReadOptions.RECENT).warning()).isNull();
    Hash proof = Hash.fromHex(client.prove(ReadOptions.RECENT).evidence().proofHash());
    assertThatThrownBy(() -> client.csv(Question.ofPrefix("raod", ""), proof))
        .hasMessageContaining("\"raod\"");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          --kind=raod --count                        | the kind "raod"
          --kind=road --where=stat=closed --after=1ms | the field "stat". Their fields are: "lat", "lon", "state"
          --kind=road --by=district                  | the field "district"
          --kind=road --sum=length                   | the field "length"
          --kind=casualty --near=1,2,3               | has a place
          --kind=road --where=state==closed          | no operator '=='
          --kind=road --where=state<>closed          | no operator '<>'
          --kind=road --where=state~closed           | 'state~closed' has none of
          --kind=road --where=state>closed           | needs a number after >
          --kind=road --where=state=                 | after =
          --kind=road --after=yesterday              | "yesterday" is not a time
          --kind=road --after=1h --before=2h         | no time is after
          --unit=u0 --where=state=closed             | go with a kind
          --contested --where=state=closed           | --contested goes
          --kind=road --count --follow               | cannot be followed
          --kind=supply --history --total            | has no sum
          """)
  void whatIsUnknownIsNamedAndIsNeverNothingFound(String options, String message) {
    RunningCluster.Ran ran = query((Object[]) options.split(" ", -1)).exitedWith(2);

    assertThat(ran.err()).contains(message);
    assertThat(ran.out()).isEmpty();
  }

  private static Reading get(String path) throws IOException, InterruptedException {
    ApiAccess access = ApiAccess.read(hub);
    HttpRequest request =
        HttpRequest.newBuilder(URI.create(access.url() + path))
            .header("Authorization", "Bearer " + access.token())
            .build();
    try (HttpClient http = HttpClient.newHttpClient()) {
      return ApiJson.MAPPER.readValue(
          http.send(request, HttpResponse.BodyHandlers.ofString()).body(), Reading.class);
    }
  }

  private static RunningCluster.Ran query(Object... options) {
    return muster(Stream.concat(Stream.of("query", hub), Stream.of(options)).toArray());
  }

  private static String record(String kind, String key, String op, String value) {
    return "{'kind':'%s','key':'%s','op':'%s','value':%s}".formatted(kind, key, op, value);
  }
}
