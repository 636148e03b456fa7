package muster.cli.admin;

import static java.nio.charset.StandardCharsets.UTF_8;
import static muster.cli.read.RunningCluster.muster;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.stream.Stream;
import muster.cli.read.RunningCluster;
import muster.cli.read.RunningCluster.Ran;
import muster.client.input.RecordJson;
import muster.client.read.HubClient;
import muster.client.read.Question;
import muster.client.read.ReadOptions;
import muster.client.unit.Unit;
import muster.client.unit.UnitOptions;
import muster.proof.crypto.Hash;
import muster.proof.log.Attachment;
import muster.proof.log.Details;
import muster.proof.log.Device;
import muster.proof.log.FieldRecord;
import muster.proof.log.Op;
import muster.testkit.ByteSearch;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Sealed and erasable kinds on real hubs, through the commands. */
class SealedKindsTest extends OnAFreshCluster {
  private static final String NAME = "Asha-MARKED-Thapa";
  private static final String REPORT =
      "{'kind':'casualty','key':'C-1','op':'set','value':{'name':'"
          + NAME
          + "','severity':3,'state':'stable'}%s}";

  @BeforeEach
  void start() throws IOException {
    site.start("h0", "h1", "h2").total("h0");
  }

  @Test
  void onlyAReaderSeesValuesBlobsAndFilesAndNoFolderHasThem(@TempDir Path outside)
      throws IOException {
    protect("--seal", site.keygen("medic"), "--clear=severity");
    Path photo = Files.writeString(outside.resolve("face.jpg"), NAME.repeat(5_000));
    String blob = Base64.getEncoder().encodeToString(NAME.getBytes(UTF_8));
    site.append("u0", "60s", REPORT.formatted(",'blob':'" + blob + "','attach':['" + photo + "']"))
        .exitedWith(0);

    JsonNode closed = query("--json", "-o", root.resolve("proof")).json().at("/results/0");
    JsonNode open =
        query("--json", "--blobs", "--reader", site.dir("medic")).json().at("/results/0");
    assertThat(closed.path("value").toString()).isEqualTo("{\"severity\":3}");
    assertThat(closed.path("unopened").asText()).isEqualTo("sealed");
    assertThat(open.at("/value/name").asText()).isEqualTo(NAME);
    assertThat(open.path("blob").asText()).isEqualTo(blob);
    assertThat(open.at("/attachments/0/type").asText()).isEqualTo("image/jpeg");
    assertThat(query("--reader", site.dir("u0")).out()).contains("[sealed]").doesNotContain(NAME);
    assertThat(query("--format=csv").out()).contains("it is sealed");
    for (String form :
        List.of("--format=csv", "--format=geojson", "--history", "--where=severity>2")) {
      assertThat(query(form, "--reader", site.dir("medic")).out()).as(form).contains(NAME);
    }
    assertThat(query("--count", "--by=severity").out()).contains("3: 1 row");
    assertThat(
            muster("query", site.dir("h1"), "--kind=casualty", "--where=state=stable")
                .exitedWith(2)
                .err())
        .contains("fields in the clear: severity");

    String hash = open.at("/attachments/0/sha256").asText();
    Path export = root.resolve("all.export");
    muster("export", site.dir("h1"), "-o", export).exitedWith(0);
    for (Path source : List.of(site.dir("h2"), export)) {
      Path copy = outside.resolve("from-" + source.getFileName());
      assertThat(muster("fetch", source, hash, "-o", copy).exitedWith(1).err()).contains("sealed");
      muster("fetch", source, hash, "-o", copy, "--reader", site.dir("medic")).exitedWith(0);
      assertThat(copy).hasSameBinaryContentAs(photo);
      assertThat(muster("query", source, "--kind=casualty", "--reader", site.authority).out())
          .contains(NAME);
      assertThat(
              verify(
                      root.resolve("proof"),
                      "--audit",
                      source,
                      "--full",
                      "--reader",
                      site.dir("medic"))
                  .exitedWith(0)
                  .out())
          .contains(NAME);
    }
    assertThat(filesWithTheName()).isEmpty();
  }

  @Test
  void oneFileServesAProtectedRecordAndThenAPlainOne() throws IOException {
    protect("--erasable");
    try (Unit unit = Unit.open(site.dir("u0"))) {
      Attachment photo = unit.attachments().add(new ByteArrayInputStream(new byte[9]), "image/png");

      unit.append(List.of(naming("casualty", "C-1", photo), naming("road", "R1", photo)));

      assertThat(unit.attachments().awaitSaved(List.of(photo), Duration.ofSeconds(60))).isTrue();
    }
  }

  @Test
  void aFileThatComesBeforeItsRecordsWaitsEncryptedAndServesEachKind() throws IOException {
    protect("--erasable");
    try (Unit unit = Unit.open(site.dir("u0"))) {
      Attachment face =
          unit.attachments().add(new ByteArrayInputStream(NAME.getBytes(UTF_8)), "image/png");
      Attachment bridge =
          unit.attachments().add(new ByteArrayInputStream(new byte[9]), "image/png");
      List<FieldRecord> records =
          List.of(
              naming("casualty", "C-1", face),
              naming("casualty", "C-2", face),
              naming("road", "R1", bridge));
      assertThat(ByteSearch.filesWith(NAME, site.dir("u0").resolve("attachments"))).isEmpty();
      assertThatThrownBy(() ->
              unit.append(
                  List.of(
                      records.getFirst(),
                      naming("casualty", "C-3", new Attachment(Hash.ZERO, 1, "a/b")))))
          .hasMessageContaining("no file");

      unit.append(records);

      assertThat(unit.attachments().awaitSaved(List.of(face, bridge), Duration.ofSeconds(60)))
          .isTrue();
      assertThat(unit.attachments().unsaved()).isZero();
      assertThat(site.dir("u0").resolve("attachments")).isEmptyDirectory();
      assertThat(
              HubClient.open(site.dir("h1")).fetch(bridge.hash(), OutputStream.nullOutputStream()))
          .isEqualTo(9);
    }
    List<String> hashes = query("--json").json().findValuesAsText("sha256");
    assertThat(hashes).hasSize(2).doesNotHaveDuplicates();
    for (String hash : hashes) {
      var opened = new ByteArrayOutputStream();
      HubClient.open(site.dir("h1")).fetch(Hash.fromHex(hash), opened);
      assertThat(opened.toString(UTF_8)).isEqualTo(NAME);
    }
  }

  @Test
  void anErasableKindOpensWithNoKeyUntilItIsErased() throws IOException {
    protect("--erasable");
    Path before = root.resolve("before");
    query("-o", before);
    site.append("u0", "60s", REPORT.formatted("")).exitedWith(0);

    assertThat(query().out()).contains(NAME);
    assertThat(query("--since", before).out()).contains(NAME);
    erase("casualty", "C-1");

    assertThat(query().out()).contains("[erased]").doesNotContain(NAME);
    assertThat(query("--since", before).out()).contains("[erased]").doesNotContain(NAME);
    assertThat(filesWithTheName()).isEmpty();
  }

  @Test
  void keepExpiresAKindsOldRecordsInOneStep() throws IOException {
    protect("--seal", "u1");
    site.append(
            "u0",
            "60s",
            "{'kind':'casualty','key':'C-1','op':'log','value':'old','time':'2020-01-01'}")
        .exitedWith(0);
    log("new");

    protect("--keep=30d", "--hub", site.dir("h0"));

    assertThat(entries("u1")).containsExactly("", "new");
  }

  @Test
  void aNewReaderOpensHistoryAndADroppedOrRevokedOneNothingNew() throws IOException {
    protect("--seal", site.keygen("first"), "u1");
    Path before = root.resolve("before");
    query("-o", before);
    log("one");
    protect("--drop-reader=first");
    log("two");
    site.sign("revoke", "u1", "--keep=0", "--hub", site.dir("h0")).exitedWith(0);
    site.submit("h0").exitedWith(0);
    log("three");
    protect("--seal", site.keygen("later"));

    assertThat(entries("first")).containsExactly("one", "", "");
    assertThat(entries("u1")).containsExactly("one", "two", "");
    assertThat(entries("later")).containsExactly("one", "two", "three");
    assertThat(query("--since", before, "--reader", site.dir("later")).out()).contains("three");
  }

  @Test
  void aRetryCountsOnceAndAnotherRecordUnderItsIdIsRefused() throws IOException {
    String early = "{'kind':'casualty','key':'C-0','op':'log','value':'plain','id':'early'}";
    site.append("u0", "60s", early).exitedWith(0);
    protect("--seal", "u1");
    site.append("u0", "60s", REPORT.formatted(",'id':'r1'")).exitedWith(0);
    protect("--rotate", "--clear=state");

    site.append("u0", "60s", REPORT.formatted(",'id':'r1'"), early).exitedWith(0);
    site.append("u0", "60s", REPORT.formatted(",'id':'r1'").replace("3", "4")).exitedWith(2);

    assertThat(query("--json").json().has("doubts")).isFalse();
    assertThat(query("--json", "--history").json().path("results"))
        .extracting(row -> row.path("state").asText())
        .containsExactly("counted", "repeat", "counted", "repeat");
  }

  @Test
  void aReaderSeesThatTwoUnitsSayTheSame() throws IOException {
    protect("--seal", "u1");
    String entry = "{'kind':'casualty','key':'%s','op':'log','value':'%s','name':'n1'}";
    for (String unit : List.of("u0", "u1")) {
      site.append(
              unit,
              "60s",
              REPORT.formatted(""),
              REPORT.formatted("").replace("C-1", "C-2").replace("stable", unit),
              entry.formatted("L-1", "same"),
              entry.formatted("L-2", unit))
          .exitedWith(0);
    }

    JsonNode open = query("--json", "--reader", site.dir("u1")).json();
    assertThat(open.findValuesAsText("contested")).containsExactly("false", "true");
    assertThat(open.path("doubts").findValuesAsText("key")).containsExactly("L-2");
    assertThat(query("--json").json().findValuesAsText("contested"))
        .containsExactly("true", "true");
    assertThat(query("--contested", "--reader", site.dir("u1")).out())
        .contains("C-2")
        .doesNotContain("C-1");
    decide("u1", "T-1", "casualty:C-1:state=stable").exitedWith(0);
    decide("u1", "T-2", "casualty:C-2:state=u1").exitedWith(1);
  }

  @Test
  void twoReportsThatAgreeDoNotHideAThirdInAListOfContestedKeys() throws IOException {
    protect("--erasable");
    try (Unit unit = Unit.open(site.dir("u0"))) {
      for (int phone = 1; phone <= 3; phone++) {
        unit.append(
            FieldRecord.of(
                "casualty",
                "C-1",
                Op.SET,
                phone,
                "",
                List.of(),
                (phone == 1 ? "1" : "2").getBytes(UTF_8),
                new byte[0],
                Details.NONE.withDevice(new Device(phone, phone, null))));
      }
      unit.flush(Duration.ofSeconds(60));
    }
    Path proof = root.resolve("proof");

    assertThat(query("--contested", "-o", proof).out()).contains("CONTESTED");
    assertThat(verify(proof, "--keys", site.dir("h1")).out()).contains("CONTESTED");
    assertThat(
            HubClient.open(site.dir("h1"))
                .query(Question.of(new Question.ContestedKeys("casualty", "")), ReadOptions.RECENT)
                .results())
        .singleElement()
        .matches(value -> value.path("contested").asBoolean() && value.path("value").asInt() == 2);
  }

  @Test
  void aDecisionOnAHiddenFieldIsSealedAndIsCheckedWithKeys() throws IOException {
    protect("--seal", "u1", "--clear=severity");
    site.append("u0", "60s", REPORT.formatted("")).exitedWith(0);
    site.add("u0", "60s", 10).exitedWith(0);

    decide("u0", "clear", "casualty:C-1:severity>=3").exitedWith(0);
    verify(decisions()).exitedWith(0);
    assertThat(decide("u0", "blind", "casualty:C-1:name!=" + NAME).exitedWith(1).out())
        .contains("it is sealed");
    decide("u1", "wrong", "casualty:C-1:name=Someone").exitedWith(1);
    decide("u1", "seen", "casualty:C-1:name=" + NAME, "--take=supply:water=4").exitedWith(0);

    Path proof = decisions();
    verify(proof).exitedWith(3);
    verify(proof, "--keys", site.dir("h0"), "--reader", site.dir("u1")).exitedWith(0);
    assertThat(filesWithTheName()).isEmpty();
    muster("decide", site.dir("u0"), "--hub", site.dir("h0"), "--cancel", "seen").exitedWith(0);
    assertThat(site.total("h0")).isEqualTo(10);
    erase("casualty", "C-1");
    assertThat(
            verify(proof, "--keys", site.dir("h0"), "--reader", site.dir("u1")).exitedWith(3).out())
        .contains("it has been erased");
  }

  @Test
  void oneDecisionJudgesTwoSealedKindsOnlyForReadersOfBoth() throws IOException {
    site.sign("kind", "missing", "--seal", "u1", site.keygen("tracer")).exitedWith(0);
    protect("--seal", "u1");
    site.append(
            "u0", "60s", REPORT.formatted(""), REPORT.formatted("").replace("casualty", "missing"))
        .exitedWith(0);

    decide("u1", "T-1", "missing:C-1:state=stable", "--require=casualty:C-1:name=" + NAME)
        .exitedWith(0);
    assertThat(
            verify(decisions(), "--keys", site.dir("h0"), "--reader", site.dir("tracer"))
                .exitedWith(3)
                .out())
        .doesNotContain(NAME);
    protect("--seal", site.keygen("medic"));
    decide("u1", "T-2", "missing:C-1:state=stable", "--require=casualty:C-1:state=stable")
        .exitedWith(2);
  }

  @Test
  void aSuccessorCarriesWhatItCannotReadAndSealsWhatWasPlain(@TempDir Path outside)
      throws IOException {
    Path photo = Files.writeString(outside.resolve("face.jpg"), NAME);
    UnitOptions away = UnitOptions.defaults().withHubs(List.of());
    try (Unit unit = Unit.open(site.dir("u0"), away)) {
      unit.append(RecordJson.parse(REPORT.formatted("").replace('\'', '"')));
      unit.append(naming("casualty", "C-3", unit.attachments().add(photo)));
    }
    protect("--seal", site.keygen("medic"));
    muster("join", site.dir("u0"), "--trust", site.trust, "--roster", site.change).exitedWith(0);
    try (Unit unit = Unit.open(site.dir("u0"), away)) {
      unit.append(naming("casualty", "C-2", unit.attachments().add(photo)));
    }
    site.sign("revoke", "u0", "--keep=0", "--hub", site.dir("h0")).exitedWith(0);
    site.sign("add", "--request", site.keygen("heir"), "--name=u0").exitedWith(0);
    site.submit("h0").exitedWith(0);
    site.join("heir", 0).exitedWith(0);

    muster("carry", site.dir("u0"), site.dir("heir")).exitedWith(0);

    assertThat(query().out()).doesNotContain(NAME);
    JsonNode open = query("--json", "--reader", site.dir("medic")).json();
    assertThat(open.at("/results/0/value/name").asText()).isEqualTo(NAME);
    assertThat(open.findValuesAsText("sha256"))
        .hasSize(2)
        .allSatisfy(hash -> {
          muster(
                  "fetch",
                  site.dir("h1"),
                  hash,
                  "-o",
                  outside.resolve(hash),
                  "--reader",
                  site.dir("medic"))
              .exitedWith(0);
          assertThat(outside.resolve(hash)).hasContent(NAME);
        });
    assertThat(filesWithTheName()).allMatch(file -> file.startsWith(site.dir("u0")));
  }

  @Test
  void aRecordThatIsTooLargeToEncryptIsRefused() throws IOException {
    protect("--seal", "u1");

    assertThat(
            site.append(
                    "u0", "60s", REPORT.formatted("").replace(NAME, "x".repeat((1 << 20) - 100)))
                .exitedWith(2)
                .err())
        .contains("never written in the clear");
    assertThat(query("--json").json().path("results")).isEmpty();
  }

  @Test
  void aSheetIsSealedAndItsNextVersionReplacesIt(@TempDir Path outside) throws IOException {
    protect("--seal", "u1", "--clear=ward");
    Path sheet = outside.resolve("ward.csv");
    for (String rows :
        List.of(
            "case,ward,name\nC-1,4,%1$s\nC-2,4,%1$s\n".formatted(NAME),
            "case,ward\nC-1,4\nC-2,4\n")) {
      RunningCluster.accepting(
              "import",
              site.dir("u0"),
              Files.writeString(sheet, rows),
              "--kind=casualty",
              "--op=log",
              "--key=case",
              "--sheet=ward")
          .exitedWith(0);

      JsonNode open = query("--json", "--reader", site.dir("u1")).json().path("results");
      assertThat(open).hasSize(2).allMatch(log -> log.path("value").size() == 1);
      assertThat(open.toString().contains(NAME)).isEqualTo(rows.contains(NAME));
    }
    assertThat(filesWithTheName()).isEmpty();
  }

  @Test
  void aUnitThatWritesInTheClearRaisesAnAlertThatOutlastsARestart() throws IOException {
    protect("--erasable");
    site.append("u1", "60s", REPORT.formatted("").replace("casualty", "Casualty ")).exitedWith(0);
    query();
    assertThat(muster("status", site.dir("h1")).out()).doesNotContain("IN THE CLEAR");
    try (Unit unaware = Unit.open(site.dir("u0"), UnitOptions.defaults().withHubs(List.of()))) {
      unaware.append(RecordJson.parse(REPORT.formatted("").replace('\'', '"')));
    }
    muster("export", site.dir("u0"), "-o", root.resolve("by-hand")).exitedWith(0);
    muster("ingest", site.dir("h1"), root.resolve("by-hand")).exitedWith(0);
    muster("flush", site.dir("u0")).exitedWith(0);
    query();
    site.stop("h1");
    site.start("h1");
    query();

    assertThat(muster("status", site.dir("h1")).out()).contains("IN THE CLEAR", "u0 #0");
  }

  @Test
  void resolvingAForkKeepsTheOtherBranchsSealAndItsKeys() throws IOException {
    Path twin = site.copy("authority", "twin");
    protect("--seal", "u1");
    log("one");
    Path rival = root.resolve("rival");
    String kept =
        muster(
                "roster",
                "kind",
                twin,
                "casualty",
                "--erasable",
                "--clear=name",
                "-o",
                rival,
                "--json")
            .exitedWith(0)
            .json()
            .path("root")
            .asText();
    site.sign("resolve-fork", "--seen", rival, "--keep", kept).exitedWith(0);
    site.submit("h0").exitedWith(0);
    site.append("u0", "60s", REPORT.formatted("").replace("C-1", "C-9")).exitedWith(0);

    assertThat(entries("u1")).containsExactly("one");
    assertThat(query().out()).doesNotContain(NAME);
    assertThat(query("--reader", site.dir("u1")).out()).contains(NAME);
  }

  @Test
  void mistakesSignNothing() {
    for (List<Object> options :
        List.<List<Object>>of(
            List.of(),
            List.of("--rotate"),
            List.of("--seal", "nobody"),
            List.of("--erasable", "--seal", "u0"),
            List.of("--seal", site.keygen("h0")))) {
      kind(options.toArray()).exitedWith(2);
    }
    site.sign("kind", "decision", "--erasable").exitedWith(2);
    kind("--seal", "u0").exitedWith(0);
    for (String option : List.of("--erasable", "--seal=u0", "--drop-reader=u1")) {
      kind(option).exitedWith(2);
    }
    assertThat(muster("roster", "show", site.authority).out()).contains("for u0 and the authority");
  }

  @Test
  void aGoOpensTheErasableReportsThatItListsAndEraseNamesIt() throws IOException {
    protect("--erasable");
    String line = "{'kind':'casualty','key':'%s','op':'set','value':{'state':'%s'}}";
    site.sign("set", "u1", "--writes=note", "--keep=0").exitedWith(0);
    site.append("u1", "60s", line.formatted("C-1", "critical")).exitedWith(0);
    site.submit("h0").exitedWith(0);
    site.append("u0", "60s", REPORT.formatted(""), line.formatted("C-2", "walking")).exitedWith(0);

    assertThat(
            decide("u0", "T-1", "casualty:C-1:state=stable", "--read=casualty:C-2")
                .exitedWith(0)
                .out())
        .contains("critical", "walking");
    site.total("h0");
    assertThat(muster("erase", site.dir("h0"), "--kind=casualty", "--key=C-1", "--dry-run").out())
        .contains("hidden fields: T-1");
    assertThat(filesWithTheName()).isEmpty();
  }

  private static FieldRecord naming(String kind, String key, Attachment file) {
    return FieldRecord.of(
        kind,
        key,
        Op.LOG,
        1,
        "",
        List.of(),
        new byte[] {'1'},
        new byte[0],
        Details.NONE.withAttachments(List.of(file)));
  }

  private Ran kind(Object... options) {
    return site.sign("kind", joined(options, "casualty"));
  }

  private void protect(Object... options) {
    kind(options).exitedWith(0);
    site.submit("h0").exitedWith(0);
    Stream.of("h1", "h2").forEach(site::total);
  }

  private void erase(String kind, String key) {
    muster("erase", site.authority, "--kind", kind, "--key", key, "-o", site.change).exitedWith(0);
    site.submit("h0").exitedWith(0);
  }

  private void log(String entry) throws IOException {
    site.append(
            "u0", "60s", "{'kind':'casualty','key':'C-1','op':'log','value':'%s'}".formatted(entry))
        .exitedWith(0);
  }

  private List<String> entries(String reader) {
    return query("--json", "--reader", site.dir(reader))
        .json()
        .at("/results/0/value")
        .valueStream()
        .map(entry -> entry.path("value").asText())
        .toList();
  }

  private Ran query(Object... options) {
    return muster(joined(options, "query", site.dir("h1"), "--kind=casualty", "--fresh=60s"))
        .exitedWith(0);
  }

  private Ran decide(String unit, String ref, String requirement, Object... options) {
    return muster(
        joined(
            options,
            "decide",
            site.dir(unit),
            "--hub",
            site.dir("h1"),
            "--ref",
            ref,
            "--require",
            requirement,
            "--fresh=60s"));
  }

  private Path decisions() {
    Path proof = root.resolve("decisions");
    muster("query", site.dir("h0"), "--kind=decision", "--fresh=60s", "-o", proof).exitedWith(0);
    return proof;
  }

  private Ran verify(Path proof, Object... options) {
    return muster(joined(options, "verify", proof, "--trust", site.trust));
  }

  private static Object[] joined(Object[] last, Object... first) {
    return Stream.concat(Stream.of(first), Stream.of(last)).toArray();
  }

  /** Stops the hubs meanwhile, so that no file goes while it is read. */
  private List<Path> filesWithTheName() throws IOException {
    site.stop("h0", "h1", "h2");
    Files.deleteIfExists(root.resolve("input"));
    List<Path> found = ByteSearch.filesWith(NAME, root);
    site.start("h0", "h1", "h2");
    return found;
  }
}
