package muster.cli.table;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static muster.cli.read.RunningCluster.muster;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.abort;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import muster.cli.read.RunningCluster;
import muster.cli.read.RunningCluster.Ran;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Imports into one cluster of real hubs. Each test has a kind of its own. */
class ImportTest {
  private static final String PLAIN = "depot,n\nA,40\nB,-2\n";
  private static final String ADD = "--op add --key depot --value n";

  @TempDir private static Path temp;
  private static RunningCluster cluster;

  @BeforeAll
  static void start() throws IOException {
    cluster = new RunningCluster(temp);
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "\uFEFFdepot,n\r\nA,40\r\nB,-2\r\n",
        "depot;n\nA;40\nB;-2",
        "sep=;\n\"depot\";\"n\"\n\"A\";\"40\"\n\"B\";\"-2\"",
        "depot\tn\nA\t40\nB\t-2\n",
        "Stock, by depot\n,\ndepot,n\n\nA,40\n,\nB,-2\n\n",
        "depot,n\n#loc+name,#item\nA,40\nB,-2\n",
        "n , depot,\n-2 , B,\n40, A,\n",
        "depot,n\nA,40\ndepot,n\nB,-2\n"
      })
  void anotherSpellingOfAFileIsTheSameImport(String text) throws IOException {
    assertThat(run("same", csv(text), ADD + " --dry-run").exitedWith(0).json())
        .isEqualTo(run("same", csv(PLAIN), ADD + " --dry-run").json());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          depot,n~A,1~B,        | --op add --value n | line 3: n is blank, and blank is not zero
          depot,n~A,1.000       | --op add --value n | line 2: n is "1.000", not a whole number
          depot,n~A,1,000       | --op add --value n | line 2: it has 3 cells
          depot,n,n~A,1,2       | --op add --value n | name one of n[1], n[2]
          depot,m~A,1           | --op add --value n | the columns are depot, m
          depot,n~,1            | --op log           | line 2: the key (depot) is blank
          depot,n~A,"1~B,2      | --op log           | line 2: a quote is opened and never closed
          depot,n~A,1~Total     | --op log           | line 3: it has 1 cells
          depot,n~A,1~B,2~TOTAL,3 | --op add --value n | line 4: "TOTAL" looks like a total
          depot,n~Grand total,4~A,1~B,2 | --op add --value n | line 2: "Grand total" looks like a total
          depot,n~A,1~B,2~North (subtotal),3~C,1 | --op add --value n | line 4: "North (subtotal)" looks
          depot,i,n~B,x,5~A,x,1~A,y,2~A,Total,3~C,x,1 | --op add --value n | line 5: "A" looks like a total
          depot,n~Nepal,10~A,1~B,1~C,1~D,1~E,1~F,1~G,1~H,1~I,1~J,1 | --op add --value n | line 2: "Nepal" is the sum
          depot,i,n~A,x,1~,y,2  | --op add --value n --key i | line 3: the key (depot) is blank
          depot,n~A,"1,420"     | --op set --value n | line 2: n is "1,420", which could be more than one number
          depot,n~A,1.425       | --op set --value n | line 2: n is "1.425", which could be more than one number
          depot,t~A,5/1/14      | --op log --time t --date-format d/M/y | would be in the year 14
          depot,t~A,5/1/69      | --op log --time t --date-format d/M/yy | read as 2069-01-05
          depot,n~A,1           | --op log --zone +05:45 | --zone does nothing without --time
          depot,n~A,1           | --op log --date-format d/M/yy | --date-format does nothing without --time
          depot,n~A,1           | --op log --skip-blank | --skip-blank does nothing without --value
          depot,n~A,1           | --op log --undo    | nothing to undo
          depot,n~A,1~B,1~C,1~D,1~E,1~F,1~G,1~H,1~I,1~J,1~Jamma,10 | --op add --value n | line 12: "Jamma" is the sum
          depot,n~A,1~A,2       | --op set           | line 3: the key "A" is repeated from line 2
          depot,t,n~A,2027-01-02,1~B,2027-01-02,1~A,2027-01-01,1~A,2027-01-02,2 | --op set --time t | line 5: the key "A" is repeated from line 2
          depot,t~A,01/02/2027  | --op log --time t  | line 2: t is ambiguous
          depot,t~A,31/4/27     | --op log --time t --date-format d/M/yy | line 2: t:
          depot,n               | --op log           | no rows
          depot,n~A,1           | --op add           | --value
          depot,n~A,1           | --op log --replaces 12 | no import 12
          """)
  void anAmbiguousFileIsRefusedByRow(String text, String options, String cause) throws IOException {
    Ran ran = run("refused", csv(text.replace('~', '\n')), "--key depot " + options);
    assertThat(ran.exitedWith(2).err()).contains(cause);
  }

  @Test
  void optionsSettleWhatTheFileCannot() throws IOException {
    Path file = Files.writeString(temp.resolve("latin.csv"), "depot;n\nÉ;1.000\nB;\n", ISO_8859_1);
    assertThat(run("settled", file, ADD).exitedWith(2).err()).contains("--encoding");

    run("settled", file, ADD + " --encoding windows-1252 --thousands . --skip-blank").exitedWith(0);
    assertThat(values("settled")).isEqualTo(Map.of("É", "1000"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          1,420     | , | 1420
          1,42,000  | , | 142000
          1,420.50  | , | 1420.5
          1.425     | , | 1.425
          1.425     | . | 1425
          -1.420,5  | . | -1420.5
          2.75E+02  | , | 275
          १,४२०     | , | 1420
          3,4       | , | "3,4"
          007       | , | "007"
          """)
  void theMarkBetweenThousandsCountsUnderEveryOp(String cell, String mark, String json)
      throws IOException {
    Path file = csv("depot;n\nA;" + cell);
    List<Object> options =
        List.of(
            "import",
            cluster.folder.unit(0),
            file,
            "--kind",
            "marks",
            "--key",
            "depot",
            "--dry-run",
            "--thousands",
            mark,
            "--op");
    assertThat(
            muster(Stream.concat(options.stream(), Stream.of("set", "--value", "n")).toArray())
                .out())
        .contains("A: " + json + "\n");
    assertThat(muster(Stream.concat(options.stream(), Stream.of("log")).toArray()).out())
        .contains("\"n\":" + json + "}");
  }

  @Test
  void totalsAreLeftOutOrKeptAsTheUserSays() throws IOException {
    Path file = csv("depot,n\nA,1\nB,2\nTotal,3\nTotalán,4\n");
    assertThat(run("totals", file, ADD + " --totals keep --dry-run").json().path("total").asInt())
        .isEqualTo(10);
    run("totals", file, ADD + " --totals skip").exitedWith(0);
    assertThat(values("totals")).isEqualTo(Map.of("A", "1", "B", "2", "Totalán", "4"));
  }

  @Test
  void onlyTheRowsThatAreNamedAsTotalsAreLeftOut() throws IOException {
    Path file = csv("depot,n\nA,1\nTotal fuel,2\nTotal,3\n");
    assertThat(run("named", file, ADD + " --totals skip").exitedWith(2).err())
        .contains("--totals-at");
    assertThat(
            run("named", file, ADD + " --totals-at 4").exitedWith(0).json().path("skipped").asInt())
        .isEqualTo(1);
    assertThat(values("named")).isEqualTo(Map.of("A", "1", "Total fuel", "2"));
  }

  @Test
  void aCellThatCouldBeRowsIsNeverReadAsOneInSilence() throws IOException {
    Path unclear = csv("depot,n,note\nA,1,\"got\nrice,oil,salt\"\n");
    assertThat(run("lines", unclear, ADD).exitedWith(2).err()).contains("line 2", "--multiline");
    run("lines", unclear, ADD + " --multiline").exitedWith(0);
    assertThat(values("lines")).isEqualTo(Map.of("A", "1"));

    Path likely = csv("depot,n,note\nB,1,\"got\nrice, oil, salt\"\n");
    assertThat(run("prose", likely, ADD + " --dry-run").exitedWith(0).err())
        .contains("one cell of several lines, by line: [2]");
  }

  @Test
  void aColumnThatSaysTotalInEveryRowMarksNone() throws IOException {
    Path file = csv("depot,qualifier,n\nA,total,2\nA,total,2\nA,total,4\n");
    assertThat(
            run("qualified", file, ADD + " --dry-run").exitedWith(0).json().path("total").asInt())
        .isEqualTo(8);
  }

  @Test
  void undoingAnImportBringsBackWhatTheUnitHadSaid() throws IOException {
    cluster.save(0, "{'kind':'back','key':'A','op':'set','value':'closed','time':1000}");
    Path file = csv("road,state\nA,open\nB,open\n");
    run("back", file, "--op set --key road --value state").exitedWith(0);
    run("back", file, "--op set --key road --value state --undo").exitedWith(0);
    assertThat(values("back")).isEqualTo(Map.of("A", "\"closed\""));
  }

  @Test
  void noPartOfACorrectionCountsBothVersions() throws IOException {
    String first = idOf(run("midway", csv("depot,n\nA,40\n"), ADD));
    run("midway", csv("depot,n\nA,50\n"), ADD + " --replaces " + first).exitedWith(0);
    Ran history =
        muster(
            "query",
            cluster.folder.hub(1),
            "--kind",
            "midway",
            "--history",
            "--fresh",
            "60s",
            "--json");
    assertThat(history.json().findValuesAsText("value")).containsExactly("40", "-40", "50");
  }

  @Test
  void anOldSheetDoesNotHideAReportThatWasAppended() throws IOException {
    Path file = csv("road,state,t\nB7,open,2020-12-28\n");
    Files.setLastModifiedTime(file, FileTime.from(Instant.parse("2020-12-28T12:00:00Z")));
    cluster.save(0, "{'kind':'bridge','key':'B7','op':'set','value':'closed'}");
    for (String time : List.of("", " --time t")) {
      assertThat(
              run("bridge", file, "--op set --key road --value state" + time).exitedWith(2).err())
          .contains("would hide a later report of \"B7\"");
    }
    assertThat(values("bridge")).isEqualTo(Map.of("B7", "\"closed\""));
  }

  @Test
  void aFileThatTwoUnitsImportIsInDoubtUntilOneUndoesIt() throws IOException {
    Path file = csv(PLAIN);
    run("both", file, ADD).exitedWith(0);
    Path reordered = csv("depot,n\nB,-2\nA,40\n");
    muster(
            "import",
            cluster.folder.unit(1),
            reordered,
            "--kind",
            "both",
            "--op",
            "add",
            "--key",
            "depot",
            "--value",
            "n")
        .exitedWith(0);
    assertThat(read("both").findValuesAsText("cause")).hasSize(4).containsOnly("imported_twice");

    String undone = idOf(run("both", file, ADD + " --undo"));
    assertThat(read("both").has("doubts")).isFalse();
    assertThat(values("both")).isEqualTo(Map.of("A", "40", "B", "-2"));

    run("both", file, ADD + " --replaces " + undone).exitedWith(0);
    assertThat(read("both").has("doubts")).isTrue();
  }

  @Test
  void loadingTwiceChangesNothingEvenIfTheUnitHasForgottenTheFirstTime() throws IOException {
    Path unit = cluster.folder.unit(0);
    run("twice", csv(PLAIN), ADD + " --dry-run").exitedWith(0);
    assertThat(values("twice")).isEmpty();
    String id = idOf(run("twice", csv(PLAIN), ADD));
    String before = muster("status", unit).out();

    assertThat(run("twice", csv(PLAIN), ADD).json().path("changed").asBoolean(true)).isFalse();
    assertThat(muster("status", unit).out()).isEqualTo(before);

    Files.delete(unit.resolve("imports").resolve(id + ".json"));
    assertThat(idOf(run("twice", csv(PLAIN), ADD))).isEqualTo(id);
    assertThat(values("twice")).isEqualTo(Map.of("A", "40", "B", "-2"));
  }

  @Test
  void equalRecordsFromAnotherFileCountOnlyIfTheUserSaysThatTheyAreNew() throws IOException {
    run("days", csv("depot,n,day\nA,5,Mon\nA,5,Mon\n"), ADD).exitedWith(0);
    Path other = csv("depot,n,day\nA,5,Tue\nA,5,Tue\n");
    assertThat(run("days", other, ADD).exitedWith(2).err()).contains("--separate");
    run("days", other, ADD + " --separate").exitedWith(0);
    assertThat(values("days")).isEqualTo(Map.of("A", "20"));
  }

  @Test
  void aFileThatHasGrownIsRefusedUnlessItReplacesItsEarlierSelf() throws IOException {
    Path file = csv(PLAIN);
    String first = idOf(run("grown", file, ADD));
    Files.writeString(file, PLAIN + "C,1\n");
    assertThat(run("grown", file, ADD).exitedWith(2).err()).contains("--replaces " + first);
    assertThat(values("grown")).isEqualTo(Map.of("A", "40", "B", "-2"));

    run("grown", file, ADD + " --replaces " + first).exitedWith(0);
    assertThat(values("grown")).isEqualTo(Map.of("A", "40", "B", "-2", "C", "1"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          edited   | add --value n          |                | depot,n~A,40~B,-2                | depot,n~A,40~B,-3
          longer   | add --value n          |                | depot,n~A,40                     | depot,n~C,1~A,40
          dated    | add --value n --time t |                | depot,n,t~A,4,2027-01-02T03:04:05 | depot,n,t~A,5,2027-01-02T03:04:00
          timed    | add --value n          | --time t       | depot,n~A,4                      | depot,n,t~A,4,2027-01-02
          zoned    | add --value n --time t | --zone +05:45  | depot,n,t~A,4,2027-01-02         | depot,n,t~A,4,2027-01-02
          respelt  | log                    |                | depot,day~A,2027-01-02           | depot,day~A,1/2/2027
          older    | set --value n --time t |                | depot,n,t~A,2,2027-01-02         | depot,n,t~B,1,2027-01-03~A,1,2027-01-01
          """)
  void anotherVersionOfAFileIsRefusedUnderAnyName(
      String kind, String op, @Nullable String more, String first, String second)
      throws IOException {
    String options = "--key depot --op " + op;
    String id = idOf(run(kind, csv(first.replace('~', '\n')), options));
    Map<String, String> before = values(kind);
    Path renamed = csv(second.replace('~', '\n'));
    options += more == null ? "" : " " + more;

    assertThat(run(kind, renamed, options).exitedWith(2).err()).contains("--replaces " + id);
    assertThat(values(kind)).isEqualTo(before);
    run(kind, renamed, options + " --replaces " + id).exitedWith(0);
  }

  @Test
  void theNextDaysFileNeedsNoOption() throws IOException {
    String set = "--op set --key depot --value n --time t";
    for (String rows : List.of("A,5,2027-01-01", "A,5,2027-01-02\nA,1,2026-12-31")) {
      run("daily", csv("depot,n,t\n" + rows), ADD + " --time t").exitedWith(0);
      run("latest", csv("depot,n,t\n" + rows), set).exitedWith(0);
    }
    run("daily", csv("depot,n\nA,7\nB,5"), ADD).exitedWith(0);

    assertThat(values("daily")).isEqualTo(Map.of("A", "18", "B", "5"));
    assertThat(values("latest")).isEqualTo(Map.of("A", "5"));
  }

  @Test
  void replacingTheWrongImportDoesNotCountTheRightOneTwice() throws IOException {
    String right = idOf(run("mixed", csv(PLAIN), ADD));
    String wrong = idOf(run("mixed", csv("depot,n\nC,1\n"), ADD));

    Ran ran = run("mixed", csv(PLAIN + "D,1\n"), ADD + " --replaces " + wrong);

    assertThat(ran.exitedWith(2).err()).contains("--replaces " + right);
  }

  @Test
  void aFileThatIsEditedAfterItsImportWasCutShortCountsOnce() throws IOException {
    Path file = csv(PLAIN);
    String id = idOf(run("halted", file, ADD));
    forgetThatItFinished(id);
    Files.writeString(file, PLAIN + "C,1\n");

    assertThat(run("halted", file, ADD).exitedWith(2).err()).contains("--replaces " + id);
    run("halted", file, ADD + " --replaces " + id).exitedWith(0);
    assertThat(values("halted")).isEqualTo(Map.of("A", "40", "B", "-2", "C", "1"));
  }

  @Test
  void anImportThatWasCutShortAfterItsAppendCanBeRunAgainAndReplaced() throws IOException {
    String options = "--op set --key depot --value n";
    String id = idOf(run("cut", csv(PLAIN), options));
    forgetThatItFinished(id);
    assertThat(run("cut", csv(PLAIN), options).json().path("changed").asBoolean()).isTrue();

    run("cut", csv("depot,n\nA,4\n"), options + " --replaces " + id).exitedWith(0);
    assertThat(values("cut")).isEqualTo(Map.of("A", "4"));
  }

  @Test
  void theLatestRowOfAKeyWinsWhereverItIsInTheFile() throws IOException {
    Path file = csv("road,state,t\nR1,open,2/1/27\nR1,closed,1/1/27\nR2,007,1/1/27\n");
    run("roads", file, "--op set --key road --value state --time t --date-format d/M/yy")
        .exitedWith(0);
    assertThat(values("roads")).isEqualTo(Map.of("R1", "\"open\"", "R2", "\"007\""));
  }

  @Test
  void aSumCanBeCorrectedAndCorrectedBack() throws IOException {
    String first = idOf(run("sum", csv(PLAIN), ADD));
    Path corrected = csv("depot,n\nA,4\n");
    String second = idOf(run("sum", corrected, ADD + " --replaces " + first));
    run("sum", corrected, ADD + " --replaces " + first).exitedWith(0);
    run("sum", csv(PLAIN), ADD).exitedWith(0);
    assertThat(values("sum")).isEqualTo(Map.of("A", "4", "B", "0"));

    assertThat(run("sum", csv("depot,n\nA,7\n"), ADD + " --replaces " + first).exitedWith(2).err())
        .contains("--replaces " + second);
    run("sum", csv(PLAIN), ADD + " --replaces " + second).exitedWith(0);
    assertThat(values("sum")).isEqualTo(Map.of("A", "40", "B", "-2"));
  }

  @Test
  void aReplacedRowIsSupersededEvenIfTheNewFileLacksItsKey() throws IOException {
    String options = "--op set --key depot --value n";
    String first = idOf(run("state", csv(PLAIN), options));
    run("state", csv("depot,n\nA,4\n"), options + " --replaces " + first).exitedWith(0);
    assertThat(values("state")).isEqualTo(Map.of("A", "4"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"overwritten", "renamed", "replacing"})
  void aRoadThatClosesAgainIsClosed(String how) throws IOException {
    String options = "--op set --key road --value state";
    String closed = "road,state\nR1,closed\n";
    Path monday = csv(closed);
    run(how, monday, options).exitedWith(0);
    Path tuesday = how.equals("overwritten") ? monday : csv("");
    String open = idOf(run(how, Files.writeString(tuesday, "road,state\nR1,open\n"), options));
    if (!tuesday.equals(monday)) {
      assertThat(run(how, monday, options).json().path("changed").asBoolean(true)).isFalse();
    }
    Path wednesday = how.equals("renamed") ? csv(closed) : Files.writeString(monday, closed);
    options += how.equals("replacing") ? " --replaces " + open : "";

    run(how, wednesday, options).exitedWith(0);

    assertThat(values(how)).isEqualTo(Map.of("R1", "\"closed\""));
    assertThat(run(how, wednesday, options).json().path("changed").asBoolean(true)).isFalse();
  }

  @Test
  void aFeatureIsItsPropertiesAndItsGeometry() throws IOException {
    Path file =
        Files.writeString(
            temp.resolve("points.geojson"),
            """
            {"features": [{"type": "Feature", "geometry": {"coordinates": [1.50, 2]},
              "properties": {"name": "X", "open": true}}], "type": "FeatureCollection"}
            """);
    run("points", file, "--op set --key name").exitedWith(0);
    assertThat(values("points"))
        .isEqualTo(
            Map.of("X", "{\"geometry\":{\"coordinates\":[1.5,2]},\"name\":\"X\",\"open\":true}"));
  }

  /** The expected totals were worked out apart, with Python's csv module. */
  @ParameterizedTest
  @CsvSource({
    "nepal-2015-casualties-by-district.csv, DISTRICT, deaths, 8712",
    "nepal-2015-relief-distributions.csv, 'district,type', items, 49607",
    "india-2023-displacement-hxl.csv, #cause, #affected+displaced, 112759"
  })
  void aRealFileAddsUp(String name, String key, String value, long total) {
    run(name, sample(name), "--op add --key " + key + " --value " + value).exitedWith(0);
    assertThat(values(name).values().stream().mapToLong(Long::parseLong).sum()).isEqualTo(total);
    run(name, sample(name), "--op log --key " + key).exitedWith(0);
  }

  @Test
  void aRealMapHasItsClosedCrossings() {
    Path file = sample("ukraine-2023-border-crossings.geojson");
    run("crossings", file, "--op set --key Name_ENG --value Status --time StatusAsOf")
        .exitedWith(0);
    assertThat(values("crossings").values())
        .hasSize(128)
        .filteredOn("\"Closed\""::equals)
        .hasSize(82);
  }

  @Test
  void aLongFileKeepsItsOrderOfTimeAndNamesItsBadRowsInOrder() throws IOException {
    int rows = 20_000;
    StringBuilder text = new StringBuilder("depot,n,t\n");
    for (int i = 0; i < rows; i++) {
      int second = i * 7_919 % rows;
      text.append("d%d,%d,%s\n".formatted(second % 2, second, Instant.ofEpochSecond(second)));
    }
    String options = "--op set --key depot --value n --time t --wait 60s";
    Path bad = csv(text.toString().replace("d0,0,", "d0,,") + "d1,,\n");
    assertThat(run("long", bad, options).exitedWith(2).err())
        .containsSubsequence("line 2: n is blank", "line 20002: n is blank");

    Ran ran = run("long", csv(text.toString()), options).exitedWith(0);
    assertThat(ran.json().path("rows").asInt()).isEqualTo(rows);
    assertThat(values("long")).isEqualTo(Map.of("d0", "19998", "d1", "19999"));
  }

  private static Ran run(String kind, Path file, String options) {
    List<Object> common = List.of("import", cluster.folder.unit(0), file, "--json", "--kind", kind);
    return muster(Stream.concat(common.stream(), Stream.of(options.split(" "))).toArray());
  }

  private static void forgetThatItFinished(String id) throws IOException {
    Path note = cluster.folder.unit(0).resolve("imports").resolve(id + ".json");
    Files.writeString(note, Files.readString(note).replaceAll("\"to\":\\d+", "\"to\":0"));
  }

  private static String idOf(Ran ran) {
    return ran.exitedWith(0).json().path("import").asText();
  }

  private static Map<String, String> values(String kind) {

    Map<String, String> values = new TreeMap<>();
    for (JsonNode result : read(kind).path("results")) {
      values.put(result.path("key").asText(), result.path("value").toString());
    }
    return values;
  }

  private static JsonNode read(String kind) {
    return muster("query", cluster.folder.hub(1), "--kind", kind, "--fresh", "60s", "--json")
        .exitedWith(0)
        .json();
  }

  private static Path csv(String text) throws IOException {
    return Files.writeString(Files.createTempFile(temp, "", ".csv"), text);
  }

  private static Path sample(String name) {
    Path file = Path.of(System.getProperty("muster.shared"), "samples", name);
    if (!Files.exists(file)) {
      System.err.println("WARNING: A TEST IS SKIPPED, for lack of " + file);
      abort("there is no sample file at " + file);
    }
    return file;
  }
}
