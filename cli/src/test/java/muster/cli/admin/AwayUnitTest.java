package muster.cli.admin;

import static java.nio.charset.StandardCharsets.UTF_8;
import static muster.cli.read.RunningCluster.eventually;
import static muster.cli.read.RunningCluster.muster;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import muster.api.ApiJson;
import muster.api.secret.Encrypter;
import muster.cli.read.RunningCluster;
import muster.cli.read.RunningCluster.Ran;
import muster.cli.source.TransferFiles;
import muster.client.decision.DecisionRecord;
import muster.client.decision.Dispatcher;
import muster.client.decision.Ruling;
import muster.client.decision.Terms;
import muster.client.input.RecordJson;
import muster.client.input.RefusedException;
import muster.client.outbox.KeptRecords;
import muster.client.read.HubClient;
import muster.client.unit.Unit;
import muster.client.unit.UnitFolder;
import muster.client.unit.UnitOptions;
import muster.client.unit.WriteState;
import muster.proof.codec.Encoder;
import muster.proof.codec.MalformedException;
import muster.proof.crypto.Domain;
import muster.proof.crypto.Hash;
import muster.proof.log.Attachment;
import muster.proof.log.Count;
import muster.proof.log.Details;
import muster.proof.log.Entry;
import muster.proof.log.FieldRecord;
import muster.proof.log.MaskedOrigin;
import muster.proof.log.Op;
import muster.proof.log.RecordId;
import muster.proof.log.SheetRow;
import muster.proof.merge.Retries;
import muster.proof.roster.Roster;
import muster.proof.roster.RosterChange.ProtectKind;
import muster.proof.roster.WriteGrant;
import muster.testkit.ByteSearch;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Units that queue records before they have heard that the kind is protected. */
class AwayUnitTest extends OnAFreshCluster {
  private static final String NAME = "Asha-MARKED-Thapa";
  private static final String REPORT =
      "{'kind':'casualty','key':'C-1','op':'log','id':'r1','value':{'name':'" + NAME + "'}}";
  private static final String WATER = "{'kind':'supply','key':'water','op':'add','value':%s}";
  private static final Duration WAIT = Duration.ofSeconds(60);

  @BeforeEach
  void start() throws IOException {
    site.start("h0", "h1", "h2").total("h0");
  }

  @Test
  void whatItQueuedIsSealedBeforeItIsSentAndKeepsItsIds(@TempDir Path outside) throws IOException {
    protect("--seal=u1");
    RecordId typo;
    Entry end;
    try (Unit unit = away()) {
      Attachment face =
          unit.attachments().add(new ByteArrayInputStream(NAME.getBytes(UTF_8)), null);
      unit.append(record(WATER.formatted(1)));
      unit.append(record(REPORT));
      for (String id : List.of("r2", "r3")) {
        unit.append(
            record(REPORT.replace("r1", id)).with(Details.NONE.withAttachments(List.of(face))));
      }
      RecordId first = unit.append(record(WATER.formatted(7_000)));
      unit.append(record(correcting(first, 20)));
      typo = unit.append(record(WATER.formatted(9_000)));
      end = unit.end();
    }
    muster("flush", site.dir("u0"), "--wait=60s").exitedWith(0);
    try (Unit unit = away()) {
      assertThat(unit.place(end).isLost()).isFalse();
      unit.append(List.of(record(correcting(typo, 300)), record(REPORT)));
    }
    muster("flush", site.dir("u0"), "--wait=60s").exitedWith(0);

    assertThat(site.total("h1")).isEqualTo(321);
    JsonNode entries = opened();
    assertThat(entries).hasSize(3).allMatch(entry -> entry.toString().contains(NAME));
    Path photo = outside.resolve("photo");
    String hash = entries.findPath("sha256").asText();
    muster("fetch", site.dir("h2"), hash, "-o", photo, "--reader", site.dir("u1")).exitedWith(0);
    assertThat(photo).hasContent(NAME);
    assertThat(site.view("h1").holdings().branches(end.unit())).hasSize(1);
    assertNoFolderHasTheName();
  }

  @Test
  void soIsWhatAProgramSubmitsBeforeAnyHubHasAnswered() throws IOException {
    protect("--seal=u1");
    try (Unit unit = away()) {
      RecordId id = unit.submit(record(REPORT));
      unit.useHubs(List.of(0, 1, 2));
      assertThat(unit.awaitOutcome(List.of(id.position()), WAIT).state())
          .isEqualTo(WriteState.SAVED);
    }
    assertThat(opened()).hasSize(1);
    assertNoFolderHasTheName();
  }

  @Test
  void soIsWhatItExportsOnceAFileHasBroughtTheRoster() throws IOException {
    site.sign("kind", "casualty", "--seal=u1").exitedWith(0);
    try (Unit unit = away()) {
      Attachment face =
          unit.attachments().add(new ByteArrayInputStream(NAME.getBytes(UTF_8)), null);
      unit.append(record(REPORT).with(Details.NONE.withAttachments(List.of(face))));
    }
    muster("join", site.dir("u0"), "--trust", site.trust, "--roster", site.change).exitedWith(0);
    Path stick = root.resolve("stick");
    muster("export", site.dir("u0"), "-o", stick).exitedWith(0);
    muster("ingest", site.dir("h1"), stick).exitedWith(0);
    muster("flush", site.dir("u0"), "--wait=60s").exitedWith(0);

    assertThat(opened()).singleElement().asString().contains(NAME);
    assertNoFolderHasTheName();
  }

  @Test
  void itExportsNothingThatOnlyAnotherBranchSealsUntilTheForkIsResolved() throws Exception {
    Path rival = site.copy("authority", "rival");
    Path move = root.resolve("move");
    muster("roster", "set", rival, "u1", "--region=north", "-o", move).exitedWith(0);
    site.stop("h2");
    site.sign("kind", "casualty", "--seal=u1").exitedWith(0);
    site.submit("h0").exitedWith(0);
    Entry kept = TransferFiles.branches(site.change).getFirst().entry();
    site.stop("h0", "h1");
    site.start("h2");
    eventually(
        () -> muster("roster", "submit", site.dir("h2"), move, "--wait=1s"),
        _ -> site.view("h2").roster().size() == kept.size());
    site.start("h0", "h1");
    for (String hub : List.of("h0", "h1", "h2")) {
      eventually(
          () -> muster("status", site.dir(hub)).out(), said -> said.contains("two branches"));
    }
    try (Unit unit = away()) {
      unit.append(record(REPORT));
    }
    muster("join", site.dir("u0"), "--trust", site.trust, "--roster", move).exitedWith(0);
    try (Unit unit = Unit.open(site.dir("u0"))) {
      eventually(
          () -> String.valueOf(unit.status().trouble()), said -> said.contains("be encrypted"));
    }
    away().close();
    Path stick = root.resolve("stick");

    assertThat(muster("export", site.dir("u0"), "-o", stick).exitCode()).isNotZero();
    assertThat(stick).doesNotExist();

    site.sign("resolve-fork", "--hub=" + site.dir("h0"), "--keep=" + kept.root().hex())
        .exitedWith(0);
    muster("join", site.dir("u0"), "--trust", site.trust, "--roster", site.change).exitedWith(0);
    muster("export", site.dir("u0"), "-o", stick).exitedWith(0);
    assertNoFolderHasTheName();
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/upgraded-unit-export-forks-exported-log.md",
      withExceptions = AssertionError.class)
  void whatAnOldReleaseExportedToAnotherFolderStaysAsItIs(@TempDir Path outside)
      throws IOException {
    site.sign("kind", "casualty", "--seal=u1").exitedWith(0);
    try (Unit unit = away()) {
      unit.append(record(REPORT));
    }
    List<FieldRecord> exported = log();
    muster("export", site.dir("u0"), "-o", outside.resolve("monday")).exitedWith(0);
    Files.delete(site.dir("u0").resolve("data/given-out"));
    muster("join", site.dir("u0"), "--trust", site.trust, "--roster", site.change).exitedWith(0);
    muster("export", site.dir("u0"), "-o", root.resolve("tuesday")).exitedWith(0);

    assertThat(log()).isEqualTo(exported);
  }

  @ParameterizedTest
  @CsvSource({"blob, 0", "blob, 100", "value, 0", "value, 100", "value, 400000"})
  void soIsARecordThatEncryptionWouldMakeTooLarge(String bulk, int spare, @TempDir Path outside)
      throws IOException {
    boolean inBlob = bulk.equals("blob");
    String report = REPORT.replace("'name'", "'track':'%s','name'");
    int room = (1 << 20) - record(report.formatted("")).encodedSize() - 2 - spare;
    String filling = "x".repeat(room);
    try (Unit unit = away()) {
      FieldRecord large = record(report.formatted(inBlob ? "" : filling));
      unit.append(inBlob ? large.withBlob(filling.getBytes(UTF_8)) : large);
      unit.append(record(WATER.formatted(1)));
    }
    site.sign("kind", "casualty", "--seal=u1", "--clear=track").exitedWith(0);
    site.submit("h0").exitedWith(0);
    Stream.of("h1", "h2").forEach(site::total);
    muster("flush", site.dir("u0"), "--wait=60s").exitedWith(0);

    assertThat(site.total("h1")).isEqualTo(1);
    String kept = opened().toString();
    if (spare <= 100) {
      Path file = outside.resolve("bulk");
      String hash = opened().findPath("sha256").asText();
      muster("fetch", site.dir("h2"), hash, "-o", file, "--reader", site.dir("u1")).exitedWith(0);
      kept += Files.readString(file);
    }
    assertThat(kept.contains(NAME) && kept.contains(filling)).isTrue();
    assertNoFolderHasTheName();
  }

  @ParameterizedTest
  @CsvSource({"0, false", "400000, false", "400000, true"})
  void soIsAnErasableOneThatItsSealWouldMakeTooLarge(int spare, boolean withPhoto)
      throws IOException {
    queueNearlyFullAndSeal(spare, withPhoto);
    muster("flush", site.dir("u0"), "--wait=60s").exitedWith(0);

    assertThat(log().getLast().details().protection().sealing()).isNotNull();
    assertThat(opened().toString()).contains(spare == 0 ? "sha256" : NAME);
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/large-queued-record-is-sent-in-the-clear.md",
      withExceptions = AssertionError.class)
  void soIsAFullOneThatHasAPhoto() throws IOException {
    queueNearlyFullAndSeal(0, true);
    muster("flush", site.dir("u0"), "--wait=10s").exitedWith(0);
  }

  private void queueNearlyFullAndSeal(int spare, boolean withPhoto) throws IOException {
    protect("--erasable");
    site.add("u0", "60s", 1).exitedWith(0);
    String report = REPORT.replace("'name'", "'track':'%s','name'");
    try (Unit unit = away()) {
      Attachment photo = unit.attachments().add(new ByteArrayInputStream(new byte[99]), null);
      Details details = Details.NONE.withAttachments(withPhoto ? List.of(photo) : List.of());
      for (int length = (1 << 20) - 100 - spare; ; length -= 4) {
        try {
          unit.append(record(report.formatted("x".repeat(length))).with(details));
          break;
        } catch (RefusedException | MalformedException _) {
          // It does not fit yet.
        }
      }
    }
    site.sign("kind", "casualty", "--seal=u1", "--clear=track").exitedWith(0);
    site.submit("h0").exitedWith(0);
    Stream.of("h1", "h2").forEach(site::total);
  }

  @Test
  void anEmptyFileIsStillSent() throws IOException {
    protect("--seal=u1");
    Attachment empty;
    try (Unit unit = away()) {
      empty = unit.attachments().add(new ByteArrayInputStream(new byte[0]), "text/plain");
      Attachment face =
          unit.attachments().add(new ByteArrayInputStream(NAME.getBytes(UTF_8)), null);
      unit.append(record(REPORT).with(Details.NONE.withAttachments(List.of(empty, face))));
    }
    muster("flush", site.dir("u0"), "--wait=60s").exitedWith(0);

    List<String> hashes = opened().findValuesAsText("sha256");
    assertThat(hashes).hasSize(2);
    for (String hash : hashes) {
      Path file = Files.createTempDirectory(root, "fetched").resolve("file");
      muster("fetch", site.dir("h1"), hash, "-o", file, "--reader", site.dir("u1")).exitedWith(0);
      assertThat(file).hasContent(hash.equals(empty.hash().hex()) ? "" : NAME);
    }
  }

  @Test
  void anErasableRecordIsSealedIfItsKindHasBeenSince() throws IOException {
    protect("--erasable");
    site.add("u0", "60s", 1).exitedWith(0);
    protect("--seal=u1");
    try (Unit unit = away()) {
      unit.append(record(REPORT));
    }
    muster("flush", site.dir("u0"), "--wait=60s").exitedWith(0);

    assertThat(query().out()).contains("sealed").doesNotContain(NAME);
    assertThat(opened().toString()).contains(NAME);
  }

  @Test
  void aBackupFromBeforeTheSealingCountsNothingTwice() throws IOException {
    protect("--seal=u1");
    try (Unit unit = away()) {
      unit.append(List.of(record(REPORT), record(WATER.formatted(5))));
    }
    Path backup = site.copy("u0", "backup");
    muster("flush", site.dir("u0"), "--wait=60s").exitedWith(0);
    site.add("u0", "60s", 10).exitedWith(0);
    muster("flush", backup, "--wait=60s").exitedWith(0);

    assertThat(site.total("h1")).isEqualTo(15);
    assertThat(opened()).hasSize(1);
    assertNoFolderHasTheName();
  }

  @Test
  void whatAHubHasAcceptedIsNotWrittenAgain() throws IOException {
    site.stop("h1", "h2");
    site.append("u0", "0s", REPORT).exitedWith(3);
    Entry end;
    try (Unit unit = Unit.open(site.dir("u0"))) {
      while (unit.progress().accepted() == 0) {
        unit.flush(Duration.ofMillis(100));
      }
      end = unit.end();
    }
    site.stop("h0");
    site.start("h1", "h2");
    site.sign("kind", "casualty", "--seal=u1").exitedWith(0);
    site.submit("h1").exitedWith(0);

    try (Unit unit = Unit.open(site.dir("u0"))) {
      assertThat(unit.settle(WAIT)).isNull();
      assertThat(unit.end()).isEqualTo(end);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDamagedOrMissingFileIsCalledLostAndNothingOfItLeaves(boolean missing) throws IOException {
    protect("--seal=u1");
    Attachment face;
    try (Unit unit = away()) {
      face = unit.attachments().add(new ByteArrayInputStream((NAME + 1).getBytes(UTF_8)), null);
      unit.append(record(REPORT).with(Details.NONE.withAttachments(List.of(face))));
      unit.append(record(WATER.formatted(5)));
    }
    Path file = site.dir("u0").resolve("attachments").resolve(face.hash().hex());
    if (missing) {
      Files.delete(file);
    } else {
      Files.writeString(file, NAME + 2);
    }
    try (Unit unit = Unit.open(site.dir("u0"))) {
      assertThat(unit.settle(WAIT)).isNull();
      assertThat(unit.awaitOutcome(List.of(0L), WAIT).state()).isEqualTo(WriteState.FILES_LOST);
      assertThat(unit.attachments().unsaved()).isEqualTo(1);
    }

    assertThat(site.total("h1")).isEqualTo(5);
    assertThat(query().out()).doesNotContain(face.hash().hex());
    assertThat(opened().toString()).contains(NAME, face.hash().hex());
    assertNoFolderHasTheName();
  }

  @ParameterizedTest
  @ValueSource(strings = {"--seal=u1", "--erasable"})
  void aFieldThatIsNoLongerClearIsNotSentInTheClear(String how) throws IOException {
    protect(how);
    protect("--clear=name,severity");
    site.add("u0", "60s", 1).exitedWith(0);
    protect("--clear=severity");
    try (Unit unit = away()) {
      unit.append(record(REPORT.replace("{'name'", "{'severity':'is-grave','name'")));
    }
    muster("flush", site.dir("u0"), "--wait=60s").exitedWith(0);

    assertThat(opened().toString()).contains(NAME);
    assertNoFolderHasTheName();
    assertThat(ByteSearch.filesWith("is-grave", root)).isNotEmpty();
  }

  @Test
  void aDroppedReaderCannotOpenWhatWasStillQueued(@TempDir Path outside) throws IOException {
    protect("--seal=u0");
    protect("--seal=u1");
    site.add("u0", "60s", 1).exitedWith(0);
    protect("--drop-reader=u1");
    try (Unit unit = away()) {
      Attachment face =
          unit.attachments().add(new ByteArrayInputStream(NAME.getBytes(UTF_8)), null);
      unit.append(record(REPORT).with(Details.NONE.withAttachments(List.of(face))));
    }
    muster("flush", site.dir("u0"), "--wait=60s").exitedWith(0);

    assertThat(opened().toString()).doesNotContain(NAME);
    assertThat(query("--reader=" + site.dir("u0")).out()).contains(NAME);
    Path photo = outside.resolve("photo");
    String hash = opened().findPath("sha256").asText();
    muster("fetch", site.dir("h1"), hash, "-o", photo, "--reader", site.dir("u0")).exitedWith(0);
    assertThat(photo).hasContent(NAME);
  }

  @Test
  void norCanAnAuthoritysKeyThatHasBeenReplaced() throws IOException {
    protect("--seal=u1");
    site.add("u0", "60s", 1).exitedWith(0);
    Path replaced = site.copy("authority", "replaced");
    site.sign("rotate", "--to", site.dir("next")).exitedWith(0);
    site.submit("h0").exitedWith(0);
    Stream.of("h1", "h2").forEach(site::total);
    try (Unit unit = away()) {
      unit.append(record(REPORT));
    }
    muster("flush", site.dir("u0"), "--wait=60s").exitedWith(0);

    assertThat(opened().toString()).contains(NAME);
    assertThat(query("--reader=" + site.dir("next")).out()).contains(NAME);
    assertThat(query("--reader=" + replaced).out()).doesNotContain(NAME);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aQueuedDecisionIsSealedAsTheKindThatItJudges(boolean wasErasable) throws IOException {
    if (wasErasable) {
      protect("--erasable");
      site.add("u0", "60s", 1).exitedWith(0);
    }
    protect("--seal=u1");
    overrideWhileAway();

    assertThat(decisionsReadBy("u1")).contains(NAME);
    assertThat(decisionsReadBy("u0")).contains("AMB-1").doesNotContain(NAME);
    assertNoFolderHasTheName();
  }

  @Test
  void soIsAnOverrideThatItsQueuedReportRefutesThoughHubsHaveAPlainOne() throws IOException {
    String report = "{'kind':'casualty','key':'C-1','op':'set','value':{'name':'%s'}}";
    site.append("u0", "60s", report.formatted("unknown")).exitedWith(0);
    try (Unit unit = away()) {
      unit.append(record(report.formatted(NAME)));
      List<String> required = List.of("casualty:C-1:name=unknown");
      new Dispatcher(site.dir("u0"), unit)
          .decide(
              Terms.parse("AMB-1", required, List.of(), List.of(), "urgent").withDespite(required),
              () -> HubClient.open(site.dir("h0")),
              Duration.ofSeconds(1));
    }
    protect("--seal=u1");
    muster("flush", site.dir("u0"), "--wait=60s").exitedWith(0);

    assertThat(decisionsReadBy("u1")).contains("refuted");
    assertThat(decisionsReadBy("u0")).contains("AMB-1").doesNotContain("refuted");
  }

  @Test
  void aReaderDroppedFromEitherKindCannotOpenAQueuedDecision() throws IOException {
    site.sign("kind", "bed", "--seal", "u0", "u1").exitedWith(0);
    protect("--seal=u0");
    protect("--seal=u1");
    site.add("u0", "60s", 1).exitedWith(0);
    protect("--drop-reader=u1");
    overrideWhileAway();

    assertThat(decisionsReadBy("u0")).contains(NAME);
    assertThat(decisionsReadBy("u1")).contains("AMB-1").doesNotContain(NAME);
  }

  @ParameterizedTest
  @ValueSource(strings = {"u0", "authority"})
  void norOneThatAnOldReleaseSealed(String staying) throws IOException {
    site.sign("kind", "bed", "--seal=u1").exitedWith(0);
    if (staying.equals("u0")) {
      site.sign("kind", "bed", "--seal=u0").exitedWith(0);
      protect("--seal=u0");
    }
    protect("--seal=u1");
    site.add("u0", "60s", 1).exitedWith(0);
    protect("--drop-reader=u1");
    overrideAsAnOldRelease();

    assertThat(decisionsReadBy(staying)).contains(NAME);
    assertThat(decisionsReadBy("u1")).contains("AMB-1").doesNotContain(NAME);
  }

  @Test
  void aKindThatIsSealedLaterAlsoCoversSuchADecision() throws IOException {
    site.sign("kind", "bed", "--seal=u1").exitedWith(0);
    site.submit("h0").exitedWith(0);
    Stream.of("h1", "h2").forEach(site::total);
    site.add("u0", "60s", 1).exitedWith(0);
    protect("--seal=u0");
    overrideAsAnOldRelease();

    assertThat(decisionsReadBy("u1")).contains("AMB-1").doesNotContain(NAME);
  }

  private void overrideAsAnOldRelease() throws IOException {
    try (Unit unit = away()) {
      Terms terms =
          Terms.parse(
              "AMB-1",
              List.of("bed:B1:state=free", "casualty:C-1:name=" + NAME),
              List.of(),
              List.of(),
              "urgent");
      Ruling ruling =
          new Dispatcher(site.dir("u0"), unit)
              .dryRun(
                  terms,
                  () -> {
                    throw new IOException("No answer.");
                  },
                  Duration.ZERO);
      Roster known = unit.roster();
      unit.append(
          new Encrypter(unit.folder().key())
              .encrypt(
                  DecisionRecord.of(ruling, known, unit.folder().key()).getFirst(),
                  known.protection("bed")));
    }
    muster("flush", site.dir("u0"), "--wait=60s").exitedWith(0);
  }

  @Test
  void aProofHasNoQueuedReportThatNoHubHasTaken() throws IOException {
    try (Unit unit = away()) {
      unit.append(record(REPORT.replace("'log'", "'set'")));
      Terms terms =
          Terms.parse("AMB-1", List.of("casualty:C-1:@age<=1h"), List.of(), List.of(), "urgent");
      new Dispatcher(site.dir("u0"), unit)
          .decide(terms, () -> HubClient.open(site.dir("h0")), Duration.ofSeconds(2));
    }

    assertThat(new String(log().getLast().toArray(), UTF_8)).contains("AMB-1").doesNotContain(NAME);
  }

  @ParameterizedTest
  @ValueSource(strings = {"whole", "in parts", "erasable"})
  void aDecisionThat050QueuedKeepsNoRootOfThePlainLog(String form) throws IOException {
    FieldRecord road = record("{'kind':'road','key':'R1','op':'set','value':{'state':'open'}}");
    List<FieldRecord> expected;
    try (Unit unit = away()) {
      Terms terms = Terms.parse("T-1", List.of("road:R1:state=open"), List.of(), List.of(), null);
      Ruling ruling =
          new Dispatcher(site.dir("u0"), unit)
              .dryRun(terms, () -> HubClient.open(site.dir("h0")), WAIT);
      unit.append(record(REPORT));
      RecordId id = unit.append(road);
      boolean inParts = form.equals("in parts");
      expected = decisionWith(ruling, MaskedOrigin.of(id, road, 0, 0), road, inParts, unit);
      for (FieldRecord queued : decisionWith(ruling, id, road, inParts, unit)) {
        var rule = ProtectKind.erasable(queued.kind(), List.of());
        unit.append(
            form.equals("erasable")
                ? new Encrypter(unit.folder().key()).encrypt(queued, rule)
                : queued);
      }
    }
    protect("--seal=u1");
    muster("flush", site.dir("u0"), "--wait=60s").exitedWith(0);

    List<FieldRecord> sent = log().subList(2, log().size());
    assertThat(sent).allMatch(copy -> copy.isProtected() == form.equals("erasable"));
    assertThat(sent)
        .map(copy -> copy.isProtected() ? Encrypter.opened(copy) : copy)
        .map(copy -> copy.with(Details.NONE))
        .isEqualTo(expected);
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/parts-of-a-decision-keep-a-plain-report.md",
      withExceptions = AssertionError.class)
  void norDoThePartsOfADecisionKeepAReportThatIsThenSealed() throws IOException {
    try (Unit unit = away()) {
      Terms terms =
          Terms.parse("T-1", List.of("casualty:C-1:@age<=1h"), List.of(), List.of(), null);
      Ruling ruling =
          new Dispatcher(site.dir("u0"), unit)
              .dryRun(terms, () -> HubClient.open(site.dir("h0")), WAIT);
      FieldRecord report = record(REPORT);
      RecordId id = MaskedOrigin.of(unit.append(report), report, 0, 0);
      for (FieldRecord queued : decisionWith(ruling, id, report, true, unit)) {
        unit.append(queued);
      }
    }
    protect("--seal=u1");
    muster("flush", site.dir("u0"), "--wait=60s").exitedWith(0);

    assertThat(log()).noneMatch(sent -> new String(sent.toArray(), UTF_8).contains(NAME));
  }

  /** A decision with one later record of its dispatcher, under that id. */
  private static List<FieldRecord> decisionWith(
      Ruling ruling, RecordId id, FieldRecord later, boolean inParts, Unit unit)
      throws IOException {
    FieldRecord made = DecisionRecord.of(ruling, unit.roster(), unit.folder().key()).getFirst();
    int version = made.blob()[0];
    Encoder grounds = new Encoder();
    ruling.grounds().file().write(grounds);
    id.write(grounds.varint(1));
    later.write(grounds);
    byte[] file = grounds.toByteArray();
    Encoder signed = Domain.DECISION.begin(unit.roster().cluster()).i64(made.timeMillis());
    signed.hash(Hash.of(made.value())).hash(Hash.of(file)).u8(version);
    Encoder blob = new Encoder().u8(version);
    unit.folder().key().sign(signed.toByteArray()).write(blob);
    if (!inParts) {
      return List.of(made.withBlob(blob.varint(0).raw(file).toByteArray()));
    }
    byte[] value =
        "{\"proof_part\":0,\"proof_sha256\":\"%s\"}".formatted(Hash.of(file).hex()).getBytes(UTF_8);
    return List.of(
        made.withBlob(blob.varint(1).hash(Hash.of(file)).toByteArray()),
        FieldRecord.of(
                made.kind(), made.key(), made.op(), made.timeMillis(), "", List.of(), value, file)
            .withVersion(2));
  }

  @Test
  void aDecisionLeavesRoomForItsEncryption() throws IOException {
    List<String> takes =
        IntStream.range(0, 12).mapToObj(n -> "supply:" + "k".repeat(200) + n + "=1").toList();
    Terms terms =
        Terms.parse(
            "AMB-1", List.of("casualty:C-1:name=" + NAME), List.of("road:A"), takes, "urgent");
    Dispatcher.HubOpener hub = () -> HubClient.open(site.dir("h0"));
    String road = "{'kind':'road','key':'A','op':'set','value':'%s'}";
    try (Unit unit = away()) {
      Dispatcher dispatcher = new Dispatcher(site.dir("u0"), unit);
      site.append("u1", "60s", road.formatted("a".repeat(900_000))).exitedWith(0);
      Ruling trial = dispatcher.dryRun(terms, hub, WAIT);
      int bytes =
          DecisionRecord.of(trial, unit.roster(), unit.folder().key()).getFirst().encodedSize();
      int nearlyFull = 900_000 + FieldRecord.MAX_BYTES - 2_400 - bytes;
      site.append("u1", "60s", road.formatted("a".repeat(nearlyFull))).exitedWith(0);
      dispatcher.decide(terms, hub, WAIT);
    }
    protect("--seal=u1");
    muster("flush", site.dir("u0"), "--wait=60s").exitedWith(0);

    assertNoFolderHasTheName();
  }

  private void overrideWhileAway() throws IOException {
    site.stop("h0", "h1", "h2");
    muster(
            "decide",
            site.dir("u0"),
            "--hub",
            site.dir("h0"),
            "--ref=AMB-1",
            "--require=bed:B1:state=free",
            "--require=casualty:C-1:name=" + NAME,
            "--override=urgent",
            "--wait=0s",
            "--fresh=1s")
        .exitedWith(4);
    site.start("h0", "h1", "h2");
    muster("flush", site.dir("u0"), "--wait=60s").exitedWith(0);
  }

  private String decisionsReadBy(String unit) {
    return muster(
            "query",
            site.dir("h1"),
            "--kind=decision",
            "--fresh=60s",
            "--json",
            "--reader",
            site.dir(unit))
        .exitedWith(0)
        .out();
  }

  @Test
  void neitherACopyNorARetryStatesThePlainDigest() throws IOException {
    protect("--seal=u1");
    FieldRecord report = record(REPORT);
    try (Unit unit = away()) {
      unit.append(report);
    }
    muster("flush", site.dir("u0"), "--wait=60s").exitedWith(0);
    site.append("u0", "60s", REPORT).exitedWith(0);

    assertThat(log()).hasSize(2).map(Retries::digest).doesNotContain(Retries.digest(report));
    assertThat(opened()).hasSize(1);
    assertThat(query().out()).doesNotContain("reused_id");
  }

  @ParameterizedTest
  @ValueSource(strings = {"--op=log", "--op=set", "--op=add --value=beds"})
  void anImportKeepsNoPlainHashOfARow(String how, @TempDir Path outside) throws IOException {
    List<FieldRecord> plain = importAndThenSeal(outside, how);

    List<FieldRecord> sent = log();
    FieldRecord row = plain.getFirst();
    // The sample of loads is of keys, amounts and times, which no kind hides. The next test shows
    // that.
    assertThat(
            new String(sent.getLast().blob(), UTF_8).replaceFirst("\"some_loads\":\\[[^]]*]", ""))
        .contains("\"some_rows\":[]")
        .doesNotContainPattern("\\[-?[0-9]");
    if (row.op() == Op.LOG) {
      assertThat(sent.get(1).details().name()).isNotEqualTo(plain.get(1).details().name());
    } else if (row.op() == Op.ADD) {
      assertThat(sent.get(1).blob()).isNotEqualTo(plain.get(1).blob());
    }
    importFrom(outside, how + " --wait=60s").exitedWith(0);
    assertThat(log()).isEqualTo(sent);
    assertThat(query().json().path("results")).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"--op=log", "--op=set", "--op=add --value=beds"})
  void norDoesItsSampleOfLoadsDependOnAHiddenCell(String how, @TempDir Path outside)
      throws IOException {
    importAndThenSeal(outside, how + " --sheet=ward");
    JsonNode loads = ApiJson.MAPPER.readTree(log().getLast().blob()).findPath("some_loads");
    Files.writeString(outside.resolve("ward.csv"), "case,name,beds\nC-1,Eve,1\nC-2,Tom,2\n");

    RunningCluster.accepting(
            importing(
                outside, how + " --sheet=other --separate --wait=60s --hub=" + site.dir("h0")))
        .exitedWith(0);

    assertThat(loads.isArray()).isTrue();
    assertThat(ApiJson.MAPPER.readTree(log().getLast().blob()).findPath("some_loads"))
        .isEqualTo(loads);
  }

  @ParameterizedTest
  @ValueSource(strings = {"--op=log", "--op=set", "--op=add --value=beds"})
  void norDoesItsSheetRecordConfirmAGuessOfAllRows(String op, @TempDir Path outside)
      throws IOException {
    FieldRecord plain = importAndThenSeal(outside, op + " --sheet=ward").getLast();
    Files.writeString(outside.resolve("ward.csv"), "C-3,Eve,1\n", StandardOpenOption.APPEND);
    String hub = op.equals("--op=log") ? " --hub=" + site.dir("h0") : "";
    RunningCluster.accepting(importing(outside, op + " --sheet=ward --wait=60s" + hub))
        .exitedWith(0);

    JsonNode about = ApiJson.MAPPER.readTree(plain.blob());
    assertThat(everythingSent("u0"))
        .doesNotContain(plain.details().sheet().version().hex().substring(0, 8))
        .doesNotContain(about.required("content").asText(), about.required("cells").asText());
    assertThat(query().json().path("results")).hasSize(3);
    assertThat(query().json().path("doubts")).isEmpty();
  }

  @Test
  void norDoesAnAddedRowKeepTheCellsThatMayBeWaybills() throws IOException {
    try (Unit unit = away()) {
      unit.append(
          record(WATER.formatted(5))
              .with(Details.NONE.withRow(new SheetRow("ledger", Hash.ZERO)))
              .withBlob(("1 0123abcd 0\n#" + NAME).getBytes(UTF_8)));
    }
    site.sign("kind", "supply", "--erasable").exitedWith(0);
    site.submit("h0").exitedWith(0);
    Stream.of("h1", "h2")
        .forEach(hub -> muster("query", site.dir(hub), "--kind=supply", "--fresh=60s"));
    muster("flush", site.dir("u0"), "--wait=60s").exitedWith(0);

    assertNoFolderHasTheName();
  }

  @ParameterizedTest
  @ValueSource(strings = {"neither", "first", "second"})
  void aWithdrawnEntryIsInDoubtWhenAProtectedVersionRepeatsIt(String queued, @TempDir Path outside)
      throws IOException {
    for (String version : List.of("first", "second")) {
      Files.writeString(outside.resolve("ward.csv"), "case,name\nC-1,Bob\nC-2,Ann\nC-3," + version);
      String how = "--op=log --value=name --sheet=list --wait=";
      if (version.equals(queued)) {
        protect("--erasable");
        site.stop("h0", "h1", "h2");
        RunningCluster.accepting(importing(outside, how + "0s")).exitedWith(3);
        site.start("h0", "h1", "h2");
        muster("flush", site.dir("u0"), "--wait=60s").exitedWith(0);
      } else {
        RunningCluster.accepting(importing(outside, how + "60s")).exitedWith(0);
      }
      if (version.equals("first")) {
        String bob = query().json().at("/results/0").findPath("record_id").asText();
        site.append("u0", "60s", REPORT.replace("'id':'r1'", "'supersedes':['" + bob + "']"))
            .exitedWith(0);
        assertThat(query().out()).doesNotContain("revived");
        if (queued.equals("neither")) {
          protect("--erasable");
          site.add("u0", "60s", 1).exitedWith(0);
        }
      }
    }

    assertThat(query().out()).contains("revived");
  }

  @Test
  void anEntryKeepsThePlainNameThatAnExportHasTaken(@TempDir Path outside) throws IOException {
    site.sign("kind", "casualty", "--erasable").exitedWith(0);
    site.stop("h0", "h1", "h2");
    String how = "--op=log --value=name --sheet=list --wait=0s";
    Files.writeString(outside.resolve("ward.csv"), "case,name\nC-1,Bob\nC-2,Eve");
    importFrom(outside, how).exitedWith(3);
    muster("export", site.dir("u0"), "-o", outside.resolve("stick")).exitedWith(0);
    muster("join", site.dir("u0"), "--trust", site.trust, "--roster", site.change).exitedWith(0);
    Files.writeString(outside.resolve("ward.csv"), "case,name\nC-1,Bob\nC-2,Ann");
    RunningCluster.accepting(importing(outside, how)).exitedWith(3);

    assertThat(
            log().stream().filter(row -> row.key().equals("C-1")).map(row -> row.details().name()))
        .hasSize(2)
        .containsOnly(log().getFirst().details().name());
  }

  @ParameterizedTest
  @ValueSource(strings = {"--erasable", "--seal=u0"})
  void aChangedRowReplacesALaterReportIfAcceptedAndAnUnchangedOneIsSkipped(
      String how, @TempDir Path outside) throws IOException {
    assertThat(importAgainAfterAReport(how, "C-1,found\nC-2,found", outside).exitedWith(2).err())
        .contains("Line 2 would make", "seen");
    RunningCluster.accepting(importing(outside, "--op=set --value=state --sheet=list --wait=60s"))
        .exitedWith(0);
    site.append("u0", "60s", "{'kind':'casualty','key':'C-1','op':'set','value':'well'}")
        .exitedWith(0);
    Files.writeString(outside.resolve("ward.csv"), "case,state\nC-1,found\nC-2,well");
    Files.setLastModifiedTime(outside.resolve("ward.csv"), FileTime.from(Instant.now()));
    RunningCluster.accepting(
            importing(outside, "--op=set --value=state --sheet=list --older=skip --wait=60s"))
        .exitedWith(0);

    assertThat(
            query("--reader=" + site.dir("u0"))
                .json()
                .path("results")
                .valueStream()
                .map(row -> row.path("value").asText()))
        .containsExactly("well", "well");
  }

  @Test
  void alsoAtAUnitThatMayNotReadTheKind(@TempDir Path outside) throws IOException {
    assertThat(importAgainAfterAReport("--seal=u1", "C-1,found", outside).exitedWith(2).err())
        .contains("cannot tell which have changed", "Line 2 would make");
    RunningCluster.accepting(importing(outside, "--op=set --value=state --sheet=list --wait=60s"))
        .exitedWith(0);
  }

  private Ran importAgainAfterAReport(String protection, String rows, Path folder)
      throws IOException {
    protect(protection);
    String how = "--op=set --value=state --sheet=list --wait=60s";
    Path file = Files.writeString(folder.resolve("ward.csv"), "case,state\nC-1,missing");
    importFrom(folder, how).exitedWith(0);
    site.append("u0", "60s", "{'kind':'casualty','key':'C-1','op':'set','value':'seen'}")
        .exitedWith(0);
    Files.writeString(file, "case,state\n" + rows);
    Files.setLastModifiedTime(file, FileTime.from(Instant.now()));
    return importFrom(folder, how);
  }

  @Test
  void aQueuedCountOfReplacedRecordsIsNotInDoubt() throws IOException {
    protect("--erasable");
    try (Unit unit = away()) {
      unit.append(List.of(record(REPORT), record(WATER.formatted(50))));
      unit.append(
          FieldRecord.of(
              "supply",
              "water",
              Op.COUNT,
              System.currentTimeMillis(),
              "",
              List.of(),
              "40".getBytes(UTF_8),
              new byte[0],
              Details.NONE.withCount(Count.covering(List.of(unit.end())))));
    }
    muster("flush", site.dir("u0"), "--wait=60s").exitedWith(0);

    assertThat(
            muster("query", site.dir("h1"), "--kind=supply", "--fresh=60s", "--json")
                .exitedWith(0)
                .out())
        .doesNotContain("lacked_records");
  }

  @Test
  void whatItAdmittedUnderItsQuotaStillCounts() throws IOException {
    site.sign("set", "u0", "--quota=5KB", "--keep=0").exitedWith(0);
    site.submit("h0").exitedWith(0);
    site.add("u0", "60s", 1).exitedWith(0);
    protect("--erasable");
    try (Unit unit = away()) {
      unit.append(Collections.nCopies(15, record(REPORT)));
      unit.append(Collections.nCopies(100, record(WATER.formatted(1))));
    }
    Ran flushed = muster("flush", site.dir("u0"), "--wait=60s");

    assertThat(site.total("h1")).isEqualTo(101);
    flushed.exitedWith(0);
  }

  @Test
  void soDoesWhatItCarriedFromAnotherUnit() throws IOException {
    long other = UnitFolder.read(site.dir("u1")).self().id();
    List<FieldRecord> carried = new ArrayList<>();
    for (int position = 0; position < 15; position++) {
      FieldRecord original = record(REPORT.replace("r1", "r" + position));
      RecordId origin = new RecordId(other, position, original.leafHash());
      carried.add(original.with(Details.NONE.withOrigin(origin)));
    }
    long quotaBytes = carried.stream().mapToLong(WriteGrant::bytesOf).sum() + 200;
    site.sign("set", "u0", "--quota=" + quotaBytes, "--keep=0").exitedWith(0);
    site.submit("h0").exitedWith(0);
    site.add("u0", "60s", 1).exitedWith(0);
    protect("--erasable");
    try (Unit unit = away()) {
      unit.append(carried);
      unit.append(record(WATER.formatted(1)));
    }
    muster("flush", site.dir("u0"), "--wait=60s");

    assertThat(site.total("h1")).isEqualTo(2);
  }

  @Test
  void anOriginConfirmsNoGuess() throws IOException {
    protect("--seal=u1");
    List<RecordId> ids = queueAReportAndACorrection();
    muster("flush", site.dir("u0"), "--wait=60s").exitedWith(0);
    site.append("u0", "60s", correcting(ids.getLast(), 300)).exitedWith(0);

    assertThat(site.total("h1")).isEqualTo(300);
    assertNoRootWasSent("u0", ids);
  }

  @Test
  void norDoesOneThatASuccessorWrites() throws IOException {
    protect("--seal=u1");
    List<RecordId> ids = queueAReportAndACorrection();
    carryToAnHeir();
    site.append("heir", "60s", correcting(ids.getLast(), 300)).exitedWith(0);

    assertThat(site.total("h1")).isEqualTo(300);
    assertNoRootWasSent("heir", ids);
  }

  @Test
  void anOldIdStillWorksAfterARestoreFromBeforeItWasQueued() throws IOException {
    protect("--seal=u1");
    site.copy("u0", "backup");
    List<RecordId> ids = queueAReportAndACorrection();
    muster("flush", site.dir("u0"), "--wait=60s").exitedWith(0);
    muster("flush", site.dir("backup"), "--wait=60s").exitedWith(0);
    site.append("backup", "60s", correcting(ids.getLast(), 300)).exitedWith(0);

    assertThat(site.total("h1")).isEqualTo(300);
    assertNoRootWasSent("backup", ids);
  }

  @ParameterizedTest
  @CsvSource({"log, false", "set, false", "add, false", "log, true"})
  void anOldIdThatAnotherUnitListsPutsTheKeyInDoubtUntilThePresentOneIsListed(
      String op, boolean isCarried) throws IOException {
    protect("--erasable");
    String report = "{'kind':'casualty','key':'%s','op':'" + op + "','value':%d,'name':'n'%s}";
    RecordId old;
    try (Unit unit = away()) {
      unit.append(record(REPORT.replace("C-1", "C-0")));
      old = unit.append(record(report.formatted("C-1", 7, "")));
    }
    if (isCarried) {
      carryToAnHeir();
    } else {
      muster("flush", site.dir("u0"), "--wait=60s").exitedWith(0);
    }
    assertThat(query().out()).doesNotContain("unmatched_id");

    site.append("u1", "60s", report.formatted("C-2", 7, ",'supersedes':['" + old + "']"))
        .exitedWith(0);

    JsonNode doubts = query().json().path("doubts");
    assertThat(doubts).hasSize(1).isEqualTo(query("--key=C-1").json().path("doubts"));
    assertThat(doubts.at("/0/key").asText()).isEqualTo("C-1");
    assertThat(doubts.at("/0/cause").asText()).isEqualTo("unmatched_id");

    String present = doubts.at("/0/text").asText().replaceAll(".* |\\.$", "");
    site.append("u1", "60s", report.formatted("C-1", 0, ",'supersedes':['" + present + "']"))
        .exitedWith(0);
    assertThat(query().out()).doesNotContain("unmatched_id");
  }

  @Test
  void thatDoubtStopsATruckAndIsInTheKeysProof() throws IOException {
    site.sign("set", "--crashes=0", "--liars=1").exitedWith(0);
    protect("--erasable");
    String report = "{'kind':'casualty','key':'%s','op':'set','value':{'state':'fit'}%s}";
    RecordId old;
    try (Unit unit = away()) {
      old = unit.append(record(report.formatted("C-1", "")));
    }
    muster("flush", site.dir("u0"), "--wait=60s").exitedWith(0);
    decideOnC1("T-1", "--fresh=60s").exitedWith(0);
    site.append("u1", "60s", report.formatted("C-2", ",'supersedes':['" + old + "']"))
        .exitedWith(0);

    JsonNode noGo = decideOnC1("T-2", "--fresh=60s", "--one-hub").exitedWith(1).json();
    assertThat(noGo.findPath("unmet").toString()).contains("present id");
    Path ofKey = root.resolve("key.proof");
    query("--key=C-1", "-o", ofKey.toString()).exitedWith(0);
    assertThat(muster("verify", ofKey, "--trust", site.trust).out()).contains("present id");

    Path proof = root.resolve("decisions.proof");
    muster("query", site.dir("h1"), "--kind=decision", "--fresh=60s", "-o", proof).exitedWith(0);
    assertThat(muster("verify", proof, "--trust", site.trust).out()).doesNotContain("INVALID");
  }

  private Ran decideOnC1(String ref, String... options) {
    Stream<Object> command =
        Stream.of(
            "decide",
            site.dir("u1"),
            "--hub=" + site.dir("h0"),
            "--ref=" + ref,
            "--require=casualty:C-1:state=fit",
            "--json");
    return muster(Stream.concat(command, Stream.of(options)).toArray());
  }

  @Test
  void aRetryOfACorrectionIsStillOneOnceItHasBeenSealed() throws IOException {
    protect("--erasable");
    site.add("u0", "60s", 1).exitedWith(0);
    protect("--seal=u1");
    String correction;
    try (Unit unit = away()) {
      RecordId wrong = unit.append(record(REPORT));
      correction = REPORT.replace("'r1'", "'r2','supersedes':['" + wrong + "']");
      unit.append(record(correction));
    }
    muster("flush", site.dir("u0"), "--wait=60s").exitedWith(0);
    site.append("u0", "60s", correction).exitedWith(0);

    assertThat(query().out()).doesNotContain("reused_id");
    assertThat(opened()).filteredOn(entry -> !entry.path("superseded").asBoolean()).hasSize(1);
  }

  private void carryToAnHeir() throws IOException {
    site.sign("revoke", "u0", "--keep=0", "--hub", site.dir("h0")).exitedWith(0);
    site.sign("add", "--request", site.keygen("heir"), "--name=u0").exitedWith(0);
    site.submit("h0").exitedWith(0);
    site.join("heir", 0).exitedWith(0);
    muster("carry", site.dir("u0"), site.dir("heir")).exitedWith(0);
  }

  private List<RecordId> queueAReportAndACorrection() throws IOException {
    try (Unit unit = away()) {
      RecordId report = unit.append(record(REPORT));
      RecordId wrong = unit.append(record(WATER.formatted(7_000)));
      return List.of(report, wrong, unit.append(record(correcting(wrong, 20))));
    }
  }

  private void assertNoRootWasSent(String unit, List<RecordId> plainIds) throws IOException {
    assertThat(everythingSent(unit))
        .isNotEmpty()
        .doesNotContain(plainIds.stream().map(id -> id.root().hex().substring(0, 16)).toList());
  }

  /** Each record of the log in hexadecimal, and its blob as text. */
  private String everythingSent(String unit) throws IOException {
    return log(unit).stream()
        .map(
            record -> HexFormat.of().formatHex(record.toArray()) + new String(record.blob(), UTF_8))
        .collect(Collectors.joining());
  }

  @Test
  void aKilledUnitKeepsThePhotoOfAnAcceptedReport() throws IOException {
    killOnceAPhotoIsAccepted();
    protectWithoutTheFirstHub("--seal=u1");

    String hash = Hash.of(NAME.getBytes(UTF_8)).hex();
    muster("fetch", site.dir("h1"), hash, "-o", root.resolve("photo")).exitedWith(0);
  }

  @ParameterizedTest
  @ValueSource(strings = {"--seal=u1", "--erasable"})
  void soDoesOneThatNeverHeardOfTheAcceptance(String how, @TempDir Path outside) throws Exception {
    killOnceAPhotoIsAccepted();
    Files.delete(site.dir("u0").resolve("data/given-out"));
    protectWithoutTheFirstHub(how);
    Path first = outside.resolve("first");
    exportWhole(first);
    site.start("h0");
    String hash = Hash.of(NAME.getBytes(UTF_8)).hex();
    eventually(() -> query().json().findPath("sha256").asText(), hash::equals);

    Path whole = outside.resolve("whole");
    Path second = outside.resolve("second");
    Path third = outside.resolve("third");
    exportWhole(whole);
    exportWhole(second, "--since", first);
    exportWhole(third, "--since", second);
    muster("verify", whole, "--trust", site.trust).exitedWith(0);
    muster("verify", first, second, third, "--trust", site.trust).exitedWith(0);
    muster("verify", third, "--since", second, "--trust", site.trust).exitedWith(0);
    muster("ingest", site.dir("h1"), second).exitedWith(0);
    assertThat(whole.resolveSibling("whole.attachments").resolve(hash)).doesNotExist();
    assertThat(statusForAnOldExport(hash)).isIn(404, 503);
    for (Path source : List.of(site.dir("h1"), whole)) {
      Path photo = outside.resolve(source.getFileName() + ".jpg");
      muster("fetch", source, hash, "-o", photo, "--reader", site.dir("u1")).exitedWith(0);
      assertThat(photo).hasContent(NAME);
      muster("fetch", source, hash, "-o", outside.resolve(source.getFileName() + ".open"))
          .exitedWith(how.equals("--erasable") ? 0 : 1);
    }
  }

  /** It gives no {@code open}, and must never get a file decrypted. */
  private int statusForAnOldExport(String hash) throws IOException {
    JsonNode api = ApiJson.MAPPER.readTree(site.dir("h1").resolve("api.json").toFile());
    URI file = URI.create(api.path("url").asText() + "/v1/attachments/" + hash);
    var request = (HttpURLConnection) file.toURL().openConnection();
    request.setRequestProperty("Authorization", "Bearer " + api.path("token").asText());
    try {
      return request.getResponseCode();
    } finally {
      request.disconnect();
    }
  }

  /** A hub that is slow to say that it has no share makes an export ask for another try. */
  private void exportWhole(Object... fileAndOptions) throws Exception {
    Object[] command =
        Stream.concat(Stream.of("export", site.dir("h1"), "-o"), Stream.of(fileAndOptions))
            .toArray();
    eventually(() -> muster(command), ran -> ran.exitCode() == 0);
  }

  private void killOnceAPhotoIsAccepted() throws IOException {
    site.stop("h1", "h2");
    Unit unit = Unit.open(site.dir("u0"));
    try {
      Attachment face =
          unit.attachments().add(new ByteArrayInputStream(NAME.getBytes(UTF_8)), null);
      Attachment empty =
          unit.attachments().add(new ByteArrayInputStream(new byte[0]), "text/plain");
      unit.append(
          record(REPORT.replace("'id':'r1',", ""))
              .with(Details.NONE.withAttachments(List.of(face, empty))));
      while (unit.progress().accepted() == 0) {
        unit.flush(Duration.ofMillis(100));
      }
    } finally {
      unit.abort();
    }
    site.stop("h0");
  }

  private void protectWithoutTheFirstHub(String how) throws IOException {
    site.start("h1", "h2");
    site.sign("kind", "casualty", how).exitedWith(0);
    site.submit("h1").exitedWith(0);
    muster("flush", site.dir("u0"), "--via=h1", "--wait=60s").exitedWith(0);
    site.total("h1");
  }

  /** Returns the records as they were first queued. */
  private List<FieldRecord> importAndThenSeal(Path folder, String how) throws IOException {
    Files.writeString(
        folder.resolve("ward.csv"), "case,name,beds\nC-1," + NAME + ",1\nC-2,Ram,2\n");
    protect("--seal=u1");
    site.stop("h0", "h1", "h2");
    importFrom(folder, how + " --wait=0s").exitedWith(3);
    List<FieldRecord> plain = log();
    site.start("h0", "h1", "h2");
    muster("flush", site.dir("u0"), "--wait=60s").exitedWith(0);
    return plain;
  }

  private Ran importFrom(Path folder, String options) {
    return muster(importing(folder, options));
  }

  private Object[] importing(Path folder, String options) {
    return Stream.concat(
            Stream.of("import", site.dir("u0"), folder.resolve("ward.csv")),
            Stream.of(("--kind=casualty --key=case " + options).split(" ")))
        .toArray();
  }

  private List<FieldRecord> log() throws IOException {
    return log("u0");
  }

  private List<FieldRecord> log(String unit) throws IOException {
    List<FieldRecord> records = new ArrayList<>();
    KeptRecords.visit(
        UnitFolder.read(site.dir(unit)).disk(),
        0,
        Long.MAX_VALUE,
        (record, _) -> records.add(record));
    return records;
  }

  private Unit away() throws IOException {
    return Unit.open(site.dir("u0"), UnitOptions.defaults().withHubs(List.of()));
  }

  private static String correcting(RecordId wrong, int amount) {
    return WATER.formatted(amount + ",'name':'WB-" + amount + "','supersedes':['" + wrong + "']");
  }

  private static FieldRecord record(String json) {
    return RecordJson.parse(json.replace('\'', '"'));
  }

  private void protect(String how) {
    site.sign("kind", "casualty", how).exitedWith(0);
    site.submit("h0").exitedWith(0);
    Stream.of("h1", "h2").forEach(site::total);
  }

  private JsonNode opened() {
    return query("--reader=" + site.dir("u1")).json().at("/results/0/value");
  }

  private Ran query(String... options) {
    return muster(
            Stream.concat(
                    Stream.of("query", site.dir("h1"), "--kind=casualty", "--fresh=60s", "--json"),
                    Stream.of(options))
                .toArray())
        .exitedWith(0);
  }

  private void assertNoFolderHasTheName() throws IOException {
    site.stop("h0", "h1", "h2");
    assertThat(ByteSearch.filesWith(NAME, root)).isEmpty();
  }
}
