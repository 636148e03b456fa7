package muster.cli.admin;

import static muster.cli.read.RunningCluster.muster;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import muster.cli.read.RunningCluster.Ran;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A cut-off falls inside an import of u0, and the rest is carried to the folder {@code new}. */
class CarriedImportsTest {
  @TempDir private Path root;
  private AdministeredCluster site;
  private Path hub;

  @BeforeEach
  void start() throws IOException {
    site = new AdministeredCluster(root).start("h0", "h1");
    hub = site.dir("h0");
  }

  @AfterEach
  void stop() {
    site.close();
  }

  @Test
  void aCorrectionTakesBackTheRowsInBothLogs() throws IOException {
    String rows = "a,1\nb,2\na,4\nc,8";
    String id = load("u0", "add", rows).exitedWith(0).json().path("import").asText();
    carryPast(2);

    assertThat(load("new", "add", rows).exitedWith(2).err()).contains("--hub");
    assertThat(load("new", "add", rows, "--hub", hub).exitedWith(0).out())
        .contains("\"changed\":false");
    assertThat(values()).containsExactly("a=5", "b=2", "c=8");

    load("new", "add", "a,10\nc,20", "--replaces", id, "--hub", hub).exitedWith(0);
    assertThat(values()).containsExactly("a=10", "b=0", "c=20");
  }

  @Test
  void aSplitImportHoldsUpOnlySheetsThatAreLikeIt() throws IOException {
    load("u0", "add", "a,1\nb,2\nc,4").exitedWith(0);
    carryPast(1);

    assertThat(load("new", "add", "a,3\nb,2\nc,4").exitedWith(2).err()).contains("both have");
    load("new", "add", "d,8").exitedWith(0);
    assertThat(values()).containsExactly("a=1", "b=2", "c=4", "d=8");
  }

  @Test
  void aSplitImportIsKnownThoughItsCarriedRowsAreCorrected() throws IOException {
    load("u0", "add", "a,1\nb,2\nc,4").exitedWith(0);
    carryPast(2);

    assertThat(load("new", "add", "a,1\nb,2\nc,5").exitedWith(2).err()).contains("--hub");
    assertThat(load("new", "add", "a,1\nd,5", "--hub", hub).exitedWith(2).err())
        .contains("with one amount");
    load("new", "add", "a,8\nc,16", "--hub", hub).exitedWith(0);
    assertThat(values()).containsExactly("a=9", "b=2", "c=20");
  }

  @Test
  void anUndoBringsBackWhatTheRowsInTheOldLogHid() throws IOException {
    site.append("u0", "60s", report("a", 7), report("b", 8)).exitedWith(0);
    String rows = "a,1,2021-01-01\na,2,2021-01-02\nb,3,2021-01-03\nb,4,2021-01-04\nc,5,2021-01-05";
    load("u0", "set", rows, "--time=time").exitedWith(0);
    carryPast(5);

    load("new", "set", rows, "--time=time", "--undo", "--hub", hub).exitedWith(0);

    assertThat(values()).containsExactly("a=7", "b=8");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 3})
  void aReportThatUndosBroughtBackStillGoesWithItsOriginal(int keep) throws IOException {
    site.append("u0", "60s", report("a", 7)).exitedWith(0);
    for (String row : List.of("a,1,2021-01-01", "a,2,2021-01-02")) {
      load("u0", "set", row, "--time=time").exitedWith(0);
      load("u0", "set", row, "--time=time", "--undo").exitedWith(0);
    }
    carryPast(keep);
    assertThat(values()).containsExactly("a=7");

    String original =
        muster("query", hub, "--unit", keep == 0 ? "u0" : "u0@1", "--json")
            .json()
            .at("/results/0/record_id")
            .asText();
    String note =
        "{'kind':'note','key':'n','op':'log','value':1,'supersedes':['%s']}".formatted(original);
    site.append("u1", "60s", note).exitedWith(0);

    assertThat(values()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3, 4, 6, 8})
  void theUndoOfACarriedCorrectionBringsBackWhatItsFirstVersionHid(int keep) throws IOException {
    site.append("u0", "60s", report("a", 7), report("b", 8)).exitedWith(0);
    String first = "a,1,2021-01-01\nb,1,2021-01-01";
    String id =
        load("u0", "set", first, "--time=time").exitedWith(0).json().path("import").asText();
    load("u0", "set", "a,2,2021-01-02", "--time=time", "--separate").exitedWith(0);
    load("u0", "set", "a,2,2021-01-02", "--time=time", "--undo").exitedWith(0);
    String second = "a,3,2021-01-03\nb,3,2021-01-03\nc,3,2021-01-03";
    load("u0", "set", second, "--time=time", "--replaces", id).exitedWith(0);
    carryPast(keep);

    Ran alone = load("new", "set", second, "--time=time", "--undo");
    if (keep > 0) {
      assertThat(alone.exitedWith(2).err()).contains("--hub");
      load("new", "set", second, "--time=time", "--undo", "--hub", hub).exitedWith(0);
    }

    assertThat(values()).containsExactly("a=7", "b=8");
  }

  @Test
  void aSheetWithNoTimesIsNoNewReportForBeingSplit() throws IOException {
    Path file = Files.writeString(root.resolve("roads.geojson"), features("a", "b", "c"));
    String id = loadFeatures("u0", file).json().path("import").asText();
    carryPast(1);

    assertThat(loadFeatures("new", file).json().path("changed").asBoolean()).isFalse();

    assertThat(
            load("new", "set", "c,7,2021-01-01", "--time=time", "--hub", hub).exitedWith(2).err())
        .contains("would hide a later report");

    Path shorter = Files.writeString(root.resolve("fewer.geojson"), features("a", "c"));
    loadFeatures("new", shorter, "--replaces", id);
    assertThat(values()).containsExactly("a=1", "c=1");
    loadFeatures("new", shorter, "--undo");
    assertThat(values()).isEmpty();
  }

  @Test
  void importingAgainAddsTheRowsThatAreLost() throws IOException {
    load("u0", "add", "a,1\nb,2\nc,4").exitedWith(0);
    carryPast(2);
    site.sign("revoke", "u0@1", "--keep", 0, "--hub", hub).exitedWith(0);
    site.submit("h0").exitedWith(0);

    for (boolean changed : new boolean[] {true, false}) {
      Ran again = load("new", "add", "c,4\nb,2\na,1", "--hub", hub).exitedWith(0);
      assertThat(again.json().path("changed").asBoolean()).isEqualTo(changed);
    }
    assertThat(values()).containsExactly("a=1", "b=2", "c=4");
  }

  @Test
  void aNewNameChangesNothingAndTheOldOneGetsNoSecondCarry() throws IOException {
    load("u0", "add", "a,1\nb,2").exitedWith(0);
    carryPast(1);
    site.sign("set", "u0", "--name", "north").exitedWith(0);
    site.sign("add", "--name", "u0", "--request", site.keygen("third")).exitedWith(0);
    site.submit("h0").exitedWith(0);
    site.join("third", 0).exitedWith(0);

    assertThat(muster("carry", site.dir("u0"), site.dir("third")).exitedWith(2).err())
        .contains("not taken");
    load("new", "add", "a,1\nb,2", "--undo", "--hub", hub, "--dry-run").exitedWith(0);
    load("new", "add", "a,1\nb,2", "--undo", "--hub", hub).exitedWith(0);
    assertThat(values()).containsExactly("a=0", "b=0");
  }

  private static String features(String... ids) {
    return Stream.of(ids)
        .map("{'type':'Feature','id':'%s','geometry':null,'properties':{'n':1}}"::formatted)
        .collect(Collectors.joining(",", "{'type':'FeatureCollection','features':[", "]}"))
        .replace('\'', '"');
  }

  private Ran loadFeatures(String unit, Path file, Object... more) {
    List<Object> arguments = new ArrayList<>(List.of("import", site.dir(unit), file, "--hub", hub));
    arguments.addAll(
        List.of("--kind=k", "--op=set", "--key=id", "--value=n", "--wait=60s", "--json"));
    arguments.addAll(List.of(more));
    return muster(arguments.toArray()).exitedWith(0);
  }

  private static String report(String key, int value) {
    return "{'kind':'k','key':'%s','op':'set','value':%d,'time':'2020-01-01'}"
        .formatted(key, value);
  }

  private void carryPast(int keep) {
    values();
    site.sign("revoke", "u0", "--keep", keep, "--hub", hub).exitedWith(0);
    site.sign("add", "--name", "u0", "--request", site.keygen("new")).exitedWith(0);
    site.submit("h0").exitedWith(0);
    site.join("new", 0).exitedWith(0);
    muster("carry", site.dir("u0"), site.dir("new"), "--wait", "60s").exitedWith(0);
  }

  private Ran load(String unit, String op, String rows, Object... more) throws IOException {
    String heading = op.equals("set") ? "key,value,time\n" : "key,value\n";
    Path file = Files.writeString(root.resolve("sheet.csv"), heading + rows + "\n");
    List<Object> arguments = new ArrayList<>(List.of("import", site.dir(unit), file, "--op", op));
    arguments.addAll(List.of("--kind=k", "--key=key", "--value=value", "--wait=60s", "--json"));
    arguments.addAll(List.of(more));
    return muster(arguments.toArray());
  }

  /** None may be in doubt. */
  private List<String> values() {
    JsonNode answer =
        muster("query", hub, "--kind=k", "--fresh=60s", "--json").exitedWith(0).json();
    assertThat(answer.path("doubts")).isEmpty();
    return answer
        .path("results")
        .valueStream()
        .map(row -> row.path("key").asText() + "=" + row.path("value").asText())
        .toList();
  }
}
