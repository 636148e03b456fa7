package muster.cli.admin;

import static muster.cli.read.RunningCluster.muster;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import muster.cli.read.RunningCluster;
import muster.cli.read.RunningCluster.Ran;
import muster.client.input.RecordJson;
import muster.client.unit.Connector;
import muster.client.unit.TlsConnector;
import muster.client.unit.Unit;
import muster.client.unit.UnitOptions;
import muster.protocol.wire.Message;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Grants on real hubs, through the commands. */
class GrantCommandsTest extends OnAFreshCluster {
  private static final String ROAD =
      "{'kind':'road','key':'R1','op':'set','value':{'state':'%s'}%s}";

  @BeforeEach
  void start() throws IOException {
    site.start("h0", "h1", "h2").total("h0");
  }

  @Test
  void narrowingKeepsThePastAndWideningListsWhatComesToLife() throws IOException {
    site.add("u0", "60s", 5).exitedWith(0);
    assertThat(site.sign("set", "u0", "--writes=road").exitedWith(2).err()).contains("--hub");
    site.sign("set", "u0", "--writes=road,stock:depot-7/", "--hub", site.dir("h0")).exitedWith(0);
    site.add("u0", "60s", 20, 1_000_000).exitedWith(0);
    site.submit("h0").exitedWith(0);

    for (String hub : List.of("h0", "h1", "h2")) {
      assertThat(site.total(hub)).isEqualTo(5);
      assertThat(query(hub, "--unit=u0").findValuesAsText("state"))
          .containsExactly("counted", "denied", "denied");
    }
    muster(
            "verify",
            root.resolve("proof"),
            "--trust",
            site.trust,
            "--audit",
            site.dir("h1"),
            "--full")
        .exitedWith(0);
    assertThat(site.add("u0", "60s", 1).exitedWith(2).err()).contains("write supply:water");

    assertThat(
            site.sign("set", "u0", "--writes=*", "--seen", root.resolve("proof"), "--dry-run")
                .exitedWith(0)
                .out())
        .contains("2 records would be denied no longer", "#2 add supply:water 1000000");
    assertThat(grant("u0", "--keep=2").out()).contains("1 record would be denied no longer");
    assertThat(site.total("h1")).isEqualTo(25);
  }

  @Test
  void everyHubShowsTheSameRecordsAsDeniedAndTheyChangeNoValue() throws IOException {
    site.add("u0", "60s", 5).exitedWith(0);
    site.sign("set", "u0", "--writes=road", "--hub", site.dir("h0")).exitedWith(0);
    site.total("h2");
    // One hub learns of the grant after the records that it denies, and one with them.
    site.stop("h2");
    site.add("u0", "60s", 20).exitedWith(0);
    site.append("u0", "60s", ROAD.formatted("open", "")).exitedWith(0);
    site.submit("h0").exitedWith(0);
    site.start("h2");

    for (String hub : List.of("h0", "h1", "h2")) {
      assertThat(site.total(hub)).isEqualTo(5);
      assertThat(query(hub, "--unit=u0").path("results"))
          .extracting(record -> record.path("state").asText())
          .containsExactly("counted", "denied", "counted");
    }
  }

  @Test
  void overrulingCountingAndDecidingEachNeedTheirGrant() throws IOException {
    site.append("u1", "60s", ROAD.formatted("mined", "")).exitedWith(0);
    String mined = query("h0", "--unit=u1").at("/results/0/record_id").asText();
    String overruling = ROAD.formatted("open", ",'supersedes':['" + mined + "']");
    grant("u0", "--writes=road,supply");

    assertThat(site.append("u0", "60s", overruling).exitedWith(2).err()).contains("(--supersedes)");
    assertThat(count().exitedWith(2).err()).contains("(--counts)");
    assertThat(decide().exitedWith(2).err()).contains("write decision:T-1");

    grant("u0", "--writes=road,supply,decision", "--supersedes=road", "--counts=supply");
    site.append("u0", "60s", overruling).exitedWith(0);
    count().exitedWith(0);
    decide().exitedWith(0);
    assertThat(site.total("h2")).isEqualTo(196);
  }

  @Test
  void aDecisionListsAndHeedsTheDeniedReportsOfAUnitThatWasAway() throws IOException {
    site.add("u0", "60s", 5).exitedWith(0);
    site.append("u0", "60s", ROAD.formatted("open", "")).exitedWith(0);
    site.sign("set", "u1", "--writes=note", "--hub", site.dir("h0")).exitedWith(0);
    site.append("u1", "60s", ROAD.formatted("slow", "")).exitedWith(0);
    site.append("u1", "60s", ROAD.formatted("mined", "")).exitedWith(0);
    site.add("u1", "60s", -3).exitedWith(0);
    String huge = "{'kind':'road','key':'R1','op':'log','value':'%s'}".formatted("x".repeat(9000));
    site.append("u1", "60s", huge).exitedWith(0);
    site.submit("h0").exitedWith(0);

    String out = decide().exitedWith(1).out();
    assertThat(out)
        .contains("NO-GO", "If they counted: it is contested", "If they counted: there are only 2");
    assertThat(out.lines().filter(line -> line.contains("its unit's grant")))
        .satisfiesExactly(
            line -> assertThat(line).contains("road R1 set mined, from u1"),
            line -> assertThat(line).contains("road R1 log", "too long to show", "from u1"),
            line -> assertThat(line).contains("supply water add -3, from u1"));
  }

  @Test
  void aUnitStopsAtTheByteAtWhichHubsWouldDeny() throws IOException {
    site.add("u0", "60s", 1, 1).exitedWith(0);
    long each =
        Long.parseLong(grant("u0", "--quota=1MB").out().replaceAll("(?s).*has used (\\d+).*", "$1"))
            / 2;
    grant("u0", "--quota=" + 4 * each);

    assertThat(site.add("u0", "60s", 1, 1, 1).exitedWith(2).err()).contains("quota");
    site.add("u0", "60s", 1).exitedWith(0);
    Files.delete(site.dir("u0").resolve("quota-used"));
    site.add("u0", "60s", 1).exitedWith(0);
    site.add("u0", "60s", 1).exitedWith(2);
    assertThat(site.total("h1")).isEqualTo(4);
  }

  @ParameterizedTest
  @CsvSource({"29000, 2, 101", "1000, 0, 97"})
  void aRestoredUnitLearnsWhatItHasUsedBeforeItWrites(int missedBytes, int exit, long left)
      throws IOException {
    site.add("u1", "60s", 100).exitedWith(0);
    site.append("u1", "60s", ROAD.formatted("open", "")).exitedWith(0);
    grant("u0", "--quota=30000");
    muster("flush", site.dir("u0")).exitedWith(0);
    muster("backup", site.dir("u0"), "-o", root.resolve("copy")).exitedWith(0);
    String note = "{'kind':'note','key':'n','op':'log','value':'%s'}";
    site.append("u0", "60s", note.formatted("x".repeat(missedBytes))).exitedWith(0);
    Files.move(site.dir("u0"), root.resolve("lost"));
    Files.move(root.resolve("copy"), site.dir("u0"));
    muster("flush", site.dir("u0")).exitedWith(0);
    site.append("u0", "60s", note.formatted("x".repeat(1000))).exitedWith(exit);
    site.add("u0", "60s", 1).exitedWith(0);
    decide("--dry-run").exitedWith(exit);

    Ran decided = decide().exitedWith(exit);

    assertThat(decided.err().contains("would pass this unit's quota")).isEqualTo(exit != 0);
    assertThat(site.total("h1")).isEqualTo(left);
    site.append("u0", "60s", note.formatted("x".repeat(1000))).exitedWith(exit);
  }

  @Test
  void aUnitThatWasAwayIsToldOfItsDeniedTakeAndSoAreOperatorsAndTheNextDispatcher()
      throws Exception {
    site.add("u1", "60s", 5).exitedWith(0);
    site.append("u1", "60s", ROAD.formatted("open", "")).exitedWith(0);
    grant("u0", "--writes=decision");
    site.stop("h0", "h1", "h2");
    muster(
        "decide",
        site.dir("u0"),
        "--ref=T-0",
        "--take=supply:water=4",
        "--override=urgent",
        "--wait=0");
    site.start("h0", "h1", "h2").total("h0");

    Ran flushed = muster("flush", site.dir("u0"), "--wait=60s", "--json").exitedWith(1);

    assertThat(flushed.err()).contains("DENIED: 1 record");
    assertThat(flushed.out().lines().map(line -> line.contains("\"denied\"")))
        .containsExactly(false, true);
    assertThat(muster("status", site.dir("u0")).out()).contains("DENIED");
    assertThat(decideAt("u1").exitedWith(1).out())
        .contains("a take outside its dispatcher's grant");
    awaitStatus("h2", "1 record DENIED, of u0");
    muster(
            "count",
            site.dir("u1"),
            "--hub",
            site.dir("h0"),
            "--kind=supply",
            "--key=water",
            "--value=9")
        .exitedWith(0);
    decideAt("u1").exitedWith(0);
  }

  @Test
  void aRecordThatListsOneOutsideTheGrantSaysSoToItsWriterAndItsReaders() throws Exception {
    site.append("u1", "60s", ROAD.formatted("mined", "")).exitedWith(0);
    String mined = query("h0", "--unit=u1").at("/results/0/record_id").asText();
    grant("u0", "--writes=note", "--supersedes=note");
    String note =
        "{'kind':'note','key':'n','op':'log','value':1,'supersedes':['%s']}".formatted(mined);

    assertThat(site.append("u0", "60s", note).exitedWith(1).err()).contains("PARTLY DENIED");
    assertThat(query("h1", "--unit=u0").at("/results/0/supersedes_denied/0").asText())
        .isEqualTo(mined);
    awaitStatus("h1", "1 record DENIED, of u0");
  }

  @Test
  void aColumnLimitsANewUnitAndItsSuccessor() throws IOException {
    Path csv =
        Files.writeString(
            root.resolve("more.csv"),
            "role,name,request,writes,quota\nunit,u2,%s,\"road,stock:d7/\",2KB\n"
                .formatted(site.keygen("u2")));
    String grant = "writes road,stock:d7/; supersedes nothing; counts nothing; quota 2000 bytes";

    assertThat(site.sign("add", csv).exitedWith(0).out()).contains(grant);
    site.submit("h0").exitedWith(0);
    site.join("u2", 0).exitedWith(0);
    site.add("u2", "60s", 1).exitedWith(2);
    site.append("u2", "60s", ROAD.formatted("open", "")).exitedWith(0);
    site.sign("revoke", "u2", "--keep=0", "--hub", site.dir("h0")).exitedWith(0);
    assertThat(site.sign("add", "--name=u2", "--request", site.keygen("next")).exitedWith(0).out())
        .contains(grant);
  }

  @Test
  void keepBringsBackWhatAUnitWroteWhileItWasLimitedTwice() throws IOException {
    site.add("u1", "60s", 1).exitedWith(0);
    for (String unit : List.of("u0", "u1")) {
      addWhileAway(site.dir(unit), 10);
      grant(unit, "--writes=road");
      grant(unit, "--quota=500MB");
      muster("flush", site.dir(unit)).exitedWith(1);
    }
    assertThat(site.total("h0")).isEqualTo(1);

    grant("u0", "--keep=1");
    site.total("h0");
    grant("u1", "--keep=2");

    assertThat(site.total("h0")).isEqualTo(21);
  }

  @Test
  void aForkedUnitHearsOfItsOwnDenialAndKeepSparesItsOtherBranch() throws IOException {
    site.add("u0", "60s", 1).exitedWith(0);
    Path copy = site.copy("u0", "copy");
    site.add("u0", "60s", 10, 10, 10).exitedWith(0);
    addWhileAway(copy, 100);
    site.total("h0");
    grant("u0", "--writes=road");

    muster("flush", copy).exitedWith(1);
    String id =
        query("h0", "--unit=u0")
            .path("results")
            .valueStream()
            .filter(record -> record.path("state").asText().equals("denied"))
            .findAny()
            .orElseThrow()
            .path("record_id")
            .asText();
    grant("u0", "--keep=2", "--root=" + id.substring(id.lastIndexOf('-') + 1));

    assertThat(site.total("h0")).isEqualTo(131);
  }

  @Test
  void aProvisionalListingSetsNoCutOff() throws IOException {
    site.add("u0", "60s", 1).exitedWith(0);
    site.total("h0");
    site.stop("h1", "h2");
    Path listing = root.resolve("listing");
    muster("query", site.dir("h0"), "--unit=u0", "--fresh=1s", "-o", listing).exitedWith(3);

    assertThat(site.sign("set", "u0", "--writes=road", "--seen", listing).exitedWith(1).err())
        .contains("The listing is not complete");
  }

  @Test
  void wideningListsARecordThatWouldSupersedeMore() throws IOException {
    site.append("u1", "60s", ROAD.formatted("mined", "")).exitedWith(0);
    String mined = query("h0", "--unit=u1").at("/results/0/record_id").asText();
    site.append(
            "u0",
            "60s",
            ROAD.formatted("open", ",'supersedes':['" + mined + "']").replace("R1", "N1"))
        .exitedWith(0);
    site.total("h0");
    grant("u0", "--writes=road", "--supersedes=road:N", "--keep=0");
    site.total("h0");

    assertThat(grant("u0", "--supersedes=road").out()).contains("#0 set road:N1");
  }

  @Test
  void aHubTooOldToTellOfDenialsIsSentNothing() throws Exception {
    grant("u0", "--writes=supply");
    addWhileAway(site.dir("u0"), 1);
    List<Message> sent = new CopyOnWriteArrayList<>();
    Connector old =
        (hub, address, key) ->
            new OldHubLink("0.4.1", new TlsConnector().connect(hub, address, key), sent);

    try (Unit unit = Unit.open(site.dir("u0"), UnitOptions.defaults().withConnector(old))) {
      RunningCluster.eventually(
          unit::status, status -> String.valueOf(status.trouble()).endsWith("0.5.0; upgrade it"));
    }

    assertThat(sent).isEmpty();
  }

  private static void addWhileAway(Path folder, int amount) throws IOException {
    try (Unit unit = Unit.open(folder, UnitOptions.defaults().withHubs(List.of()))) {
      String line = "{'kind':'supply','key':'water','op':'add','value':%d}".formatted(amount);
      unit.append(RecordJson.parse(line.replace('\'', '"')));
    }
  }

  private Ran grant(String unit, String... options) {
    Ran ran =
        site.sign(
                "set",
                Stream.concat(Stream.of(unit, "--hub=" + site.dir("h0")), Stream.of(options))
                    .toArray())
            .exitedWith(0);
    List.of("h0", "h1", "h2").forEach(hub -> site.submit(hub).exitedWith(0));
    return ran;
  }

  private void awaitStatus(String hub, String text) throws Exception {
    RunningCluster.eventually(
        () -> muster("status", site.dir(hub)).out(), out -> out.contains(text));
  }

  private JsonNode query(String hub, String subject) {
    return muster(
            "query", site.dir(hub), subject, "--fresh=60s", "--json", "-o", root.resolve("proof"))
        .exitedWith(0)
        .json();
  }

  private Ran count() {
    return muster(
        "count",
        site.dir("u0"),
        "--hub",
        site.dir("h0"),
        "--kind=supply",
        "--key=water",
        "--value=200");
  }

  private Ran decide(String... more) {
    return decideAt("u0", more);
  }

  private Ran decideAt(String unit, String... more) {
    return muster(
        Stream.concat(
                Stream.<Object>of(
                    "decide",
                    site.dir(unit),
                    "--hub",
                    site.dir("h0"),
                    "--ref=T-1",
                    "--require=road:R1:state=open",
                    "--take=supply:water=4",
                    "--fresh=60s"),
                Stream.of(more))
            .toArray());
  }
}
