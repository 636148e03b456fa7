package muster.cli.admin;

import static java.nio.charset.StandardCharsets.UTF_8;
import static muster.cli.read.RunningCluster.muster;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import muster.cli.read.RunningCluster;
import muster.cli.read.RunningCluster.Ran;
import muster.cli.source.TransferFiles;
import muster.client.outbox.CarriedLog;
import muster.client.outbox.Copier;
import muster.client.outbox.Outbox;
import muster.client.read.HubClient;
import muster.client.unit.Unit;
import muster.client.unit.UnitFolder;
import muster.client.unit.UnitOptions;
import muster.io.transfer.TransferReader;
import muster.io.transfer.TransferWriter;
import muster.proof.log.FieldRecord;
import muster.proof.log.Op;
import muster.proof.log.Run;
import muster.proof.log.UnitId;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Only one hub runs at a time, so whatever the next one holds came by file. */
class ExportIngestTest extends OnAFreshCluster {
  private static final int ROSTER_RECORDS = 2;

  @BeforeEach
  void start() throws IOException {
    site.start("h0");
  }

  @Test
  void aTruncatedOrRepeatedFileDoesNoHarm() throws Exception {
    String large = "{'kind':'photo','key':'k','op':'log','value':'" + "x".repeat(1_000_000) + "'}";
    site.append("u0", "0s", large, large, large, large);
    awaitHeld("h0", "u0", 4);
    Path whole = export("h0", "whole");
    String rootAtSource = stateRoot("h0");
    byte[] bytes = Files.readAllBytes(whole);
    Path cut = Files.write(root.resolve("cut"), Arrays.copyOf(bytes, bytes.length * 5 / 8));
    switchTo("h1");

    Ran partial = ingest("h1", cut).exitedWith(1);
    assertThat(partial.err()).contains("cut short");
    assertThat(fresh(partial)).isEqualTo(2);
    assertThat(fresh(ingest("h1", whole).exitedWith(0))).isEqualTo(2);
    assertThat(fresh(ingest("h1", whole).exitedWith(0))).isZero();
    assertThat(stateRoot("h1")).isEqualTo(rootAtSource);
  }

  @Test
  void sinceCarriesOnlyWhatIsNewWithNewUnitsAndForks() throws Exception {
    write("u0", 3, 1, 2, 3);
    Path first = export("h0", "first");
    Path proof = root.resolve("proof");
    RunningCluster.eventually(
        () -> muster("prove", site.dir("h0"), "-o", proof, "--json").json().path("root").asText(),
        stateRoot("h0")::equals);
    assertThat(Files.getPosixFilePermissions(proof))
        .isEqualTo(Files.getPosixFilePermissions(first));
    site.copy("u1", "clone");
    site.stop("h0");
    site.add("clone", "0s", 20, 30).exitedWith(3);
    site.start("h0");
    write("u0", 4, 4);
    write("u1", 5, 10);
    awaitHeld("h0", "clone", 6);
    site.sign("add", "--name", "u2", "--request", site.keygen("u2")).exitedWith(0);
    ingest("h0", site.change).exitedWith(0);
    site.join("u2", 0).exitedWith(0);
    write("u2", 7, 100);
    Path second = export("h0", "second", "--since", proof);
    assertThat(export("h0", "same", "--since", first)).hasSameBinaryContentAs(second);
    String rootAtSource = stateRoot("h0");
    switchTo("h1");

    Ran early = ingest("h1", second).exitedWith(1);
    assertThat(early.err()).contains("u0: 1 record refused", "earlier files first");
    assertThat(early.json().path("records").intValue()).isEqualTo(ROSTER_RECORDS + 1 + 5);
    ingest("h1", first).exitedWith(0);
    ingest("h1", second).exitedWith(0);
    assertThat(stateRoot("h1")).isEqualTo(rootAtSource);
  }

  @Test
  void aForkBehindALongerEntryIsReportedAndAWholeExportCarriesIt() throws Exception {
    site.copy("u0", "clone");
    write("u0", 3, 1, 2, 3);
    Path longer = root.resolve("longer");
    RunningCluster.eventually(
        () -> muster("prove", site.dir("h0"), "-o", longer, "--json").json().path("root").asText(),
        stateRoot("h0")::equals);
    switchTo("h1");
    write("clone", 2, 8, 9);
    Path probe = export("h1", "probe", "--since", longer);
    Path whole = export("h1", "whole");
    site.stop("h1");
    site.start("h0");

    assertThat(ingest("h0", probe).exitedWith(1).err()).contains("export again without it");
    assertThat(fresh(ingest("h0", whole).exitedWith(0))).isEqualTo(2);
  }

  @Test
  void aCopyThatForksOnceTooOftenGetsItsRecordsSavedByFile() throws Exception {
    site.stop("h0");
    for (int copy = 0; copy <= 9; copy++) {
      site.copy("u0", "copy" + copy);
      site.add("copy" + copy, "0s", 1 << copy).exitedWith(3);
    }
    site.start("h0", "h1");
    for (int copy = 0; copy < 8; copy++) {
      muster("flush", site.dir("copy" + copy), "--wait", "60s").exitedWith(0);
    }
    RunningCluster.withLongerWaits(
        wait -> muster("flush", site.dir("copy8"), wait).err(),
        said -> said.contains("muster export"));

    ingest("h0", export("copy8", "ninth")).exitedWith(0);
    ingest("h0", export("copy9", "tenth")).exitedWith(0);

    muster("flush", site.dir("copy8"), "--wait", "60s").exitedWith(0);
    muster("flush", site.dir("copy9"), "--wait", "60s").exitedWith(0);
    assertThat(site.total("h1")).isEqualTo(1023);

    // A revocation lists fewer branches, and must not stop the next backup.
    Path backup = export("h0", "backup");
    muster("export", site.dir("copy8"), "-o", backup).exitedWith(2);
    site.sign("revoke", "u0", "--keep", 0, "--hub", site.dir("h0")).exitedWith(0);
    site.submit("h0").exitedWith(0);
    export("h0", "backup");
  }

  @Test
  void anExportNeverReplacesOneThatHoldsMore() throws Exception {
    write("u0", 3, 1, 2, 3);
    Path since = export("h0", "since");
    export("h0", "backup");
    Path backup = export("h0", "backup");
    muster("export", site.dir("h0"), "-o", backup, "--since", since).exitedWith(2);
    switchTo("h1");

    Ran behind = muster("export", site.dir("h1"), "-o", backup);

    assertThat(behind.exitedWith(1).err()).contains("this hub lacks");
    assertThat(backup).hasSameBinaryContentAs(since);
    assertThat(muster("export", site.dir("h1"), "-o", root.resolve("new")).exitedWith(3).out())
        .contains("provisional");
  }

  @Test
  void forgedRecordsForeignFilesAndWeakTokensAreRefused() throws Exception {
    write("u0", 1, 1);
    Path good = export("h0", "good");
    switchTo("h1");
    String before = stateRoot("h1");

    assertThat(ingest("h1", forge(good)).exitedWith(1).err()).contains("u0: 1 record refused");
    ingest("h1", site.trust).exitedWith(2);
    try (AdministeredCluster other =
        new AdministeredCluster(Files.createDirectory(root.resolve("other")))) {
      assertThat(ingest("h1", other.change).exitedWith(2).err()).contains("belongs to cluster");
    }
    Path auditor = root.resolve("auditor.json");
    muster("token", "add", site.dir("h1"), "--name", "a", "--role", "audit", "-o", auditor)
        .exitedWith(0);
    assertThat(muster("ingest", auditor, good).exitedWith(1).err()).contains("role admin");
    assertThat(stateRoot("h1")).isEqualTo(before);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void newHubsAreNotCompleteUntilTheExportIsIngestedOrGivenUp(boolean ingested) throws Exception {
    write("u0", 3, 1, 2, 3);
    Path backup = export("h0", "backup");
    site.stop("h0");
    Path hubs = site.csv(List.of("h3", "h4"));
    site.sign("add", hubs, "--retire", "h0,h1,h2", "--force", "--seen", backup).exitedWith(0);
    for (String hub : List.of("h3", "h4")) {
      muster("join", site.dir(hub), "--trust", site.trust, "--roster", site.change).exitedWith(0);
    }
    site.start("h3", "h4");

    Ran early =
        RunningCluster.eventually(
            () ->
                muster("query", site.dir("h4"), "--kind", "supply", "--fresh", "4s").exitedWith(3),
            ran -> ran.out().contains("lacks 3 records"));
    assertThat(early.out()).contains("Ingest the exports", "lacks 3 records");

    if (ingested) {
      ingest("h3", backup).exitedWith(0);
    } else {
      site.sign("set", "--force", "--give-up").exitedWith(0);
      site.submit("h3").exitedWith(0);
    }
    assertThat(site.total("h4")).isEqualTo(ingested ? 6 : 0);
  }

  @Test
  void aFlushGivesBackWhatWasSavedAfterTheLastExport() throws Exception {
    write("u0", 3, 1, 2, 3);
    Path backup = export("h0", "backup");
    site.start("h1");
    site.add("u0", "60s", 10).exitedWith(0);
    site.stop("h0", "h1");
    Path hubs = site.csv(List.of("h3", "h4"));
    site.sign("add", hubs, "--retire", "h0,h1,h2", "--force", "--seen", backup).exitedWith(0);
    for (String node : List.of("h3", "h4", "u0")) {
      muster("join", site.dir(node), "--trust", site.trust, "--roster", site.change).exitedWith(0);
    }
    site.start("h3", "h4");
    ingest("h3", backup).exitedWith(0);
    assertThat(site.total("h3")).isEqualTo(6);

    muster("flush", site.dir("u0"), "--via", "h3", "--wait", "60s").exitedWith(0);

    assertThat(site.total("h3")).isEqualTo(16);
  }

  @Test
  void aRevokedUnitGivesBackByFileWhatWasSavedAfterTheLastExport() throws Exception {
    write("u0", 3, 1, 2, 3);
    Path backup = export("h0", "backup");
    site.start("h1");
    site.add("u0", "60s", 10).exitedWith(0);
    successor("new", 4);
    site.stop("h0", "h1");
    restoreFrom(backup);

    ingest("h3", export("u0", "kept")).exitedWith(0);

    assertThat(site.total("h3")).isEqualTo(16);
  }

  @Test
  void aUnitsExportGoesOnPastWhatARestoreSkipped() throws Exception {
    site.start("h1");
    site.add("u0", "60s", 1).exitedWith(0);
    Path restored = site.copy("u0", "restored");
    site.add("u0", "60s", 10).exitedWith(0);
    muster("flush", restored, "--wait", "60s").exitedWith(0);
    try (Unit unit = Unit.open(restored, UnitOptions.defaults().withHubs(List.of()))) {
      unit.append(waybillRecord(100));
    }

    assertThat(fresh(ingest("h0", export("restored", "kept")).exitedWith(0))).isEqualTo(1);

    assertThat(site.total("h0")).isEqualTo(111);
  }

  @Test
  void joinSendsTheBacklogOfAUnitThatCannotStoreTheRoster() throws Exception {
    write("u0", 3, 1, 2, 3);
    Path backup = export("h0", "backup");
    site.stop("h0");
    site.add("u0", "0s", 10).exitedWith(3);
    restoreFrom(backup);
    Files.createDirectories(site.dir("u0").resolve("roster.tmp/in-the-way"));

    Ran joined = muster("join", site.dir("u0"), "--trust", site.trust, "--roster", site.change);

    assertThat(site.total("h3")).isEqualTo(16);
    assertThat(joined.exitedWith(1).err()).contains("cannot store the roster", "0 unsaved");
  }

  /** Replaces all hubs by h3 and h4, which have only this backup. */
  private void restoreFrom(Path backup) throws Exception {
    Path hubs = site.csv(List.of("h3", "h4"));
    site.sign("add", hubs, "--retire", "h0,h1,h2", "--force", "--seen", backup).exitedWith(0);
    for (String hub : List.of("h3", "h4")) {
      muster("join", site.dir(hub), "--trust", site.trust, "--roster", site.change).exitedWith(0);
    }
    site.start("h3", "h4");
    ingest("h3", backup).exitedWith(0);
  }

  @Test
  void aRetryOfARecordThatStandsIsNotCarried() throws Exception {
    site.start("h1");
    String waybill = "{'kind':'supply','key':'water','op':'add','value':7,'id':'w-1'}";
    site.append("u0", "60s", waybill, waybill).exitedWith(0);
    site.add("u0", "60s", 100).exitedWith(0);
    site.sign("revoke", "u0", "--keep", 1, "--hub", site.dir("h0")).exitedWith(0);
    site.sign("add", "--name", "u0", "--request", site.keygen("new")).exitedWith(0);
    site.submit("h0").exitedWith(0);
    site.join("new", 0).exitedWith(0);

    muster("carry", site.dir("u0"), site.dir("new"), "--wait", "60s").exitedWith(0);

    assertThat(site.total("h0")).isEqualTo(107);
  }

  @Test
  void aSuccessorCarriesOnWhatTheCutOffExcludesAndNothingCountsTwice() throws Exception {
    site.start("h1");
    site.add("u0", "60s", 1, 10).exitedWith(0);
    site.append("u0", "60s", "{'kind':'hurt','key':'k','op':'log','value':5}").exitedWith(0);
    String wrong = hurt().at("/results/0/value/0/record_id").asText();
    String correction =
        "{'kind':'hurt','key':'k','op':'log','value':6,'supersedes':['" + wrong + "']}";
    site.append("u0", "60s", correction).exitedWith(0);
    Path old = site.copy("u0", "old");
    assertThat(muster("carry", old, site.dir("u1")).exitedWith(2).err()).contains("no revocation");
    site.sign("revoke", "u0", "--keep", 1, "--hub", site.dir("h0")).exitedWith(0);
    site.sign("add", "--name", "u0", "--request", site.keygen("new")).exitedWith(0);
    site.submit("h0").exitedWith(0);
    site.join("new", 0).exitedWith(0);
    site.join("u1", 0).exitedWith(0);
    assertThat(muster("carry", old, site.dir("u1")).exitedWith(2).err()).contains("not taken");
    assertThat(site.total("h0")).isEqualTo(1);

    muster("carry", old, site.dir("new"), "--wait", "60s").exitedWith(0);
    assertThat(muster("carry", old, site.dir("new")).exitedWith(2).err()).contains("already");

    assertThat(site.total("h0")).isEqualTo(11);
    assertThat(
            hurt().at("/results/0/value").valueStream().map(r -> r.path("superseded").asBoolean()))
        .containsExactly(true, false);
  }

  @Test
  void aCutOffIsNotLoweredPastRowsWithoutTheRecordsOfARenamedSuccessor() throws Exception {
    site.start("h1");
    Path ledger = Files.writeString(root.resolve("ledger.csv"), "item,n\nwater,5\n");
    muster(
            "import",
            site.dir("u0"),
            ledger,
            "--kind=supply",
            "--op=add",
            "--key=item",
            "--value=n",
            "--wait=300s")
        .exitedWith(0);
    site.total("h0");
    Path seen = root.resolve("seen");
    muster("query", site.dir("h0"), "--unit=u0", "--fresh=60s", "-o", seen).exitedWith(0);
    successor("new", 2);
    site.sign("set", "u0", "--name=depot").exitedWith(0);

    assertThat(site.sign("revoke", "u0@1", "--keep=0", "--seen", seen).exitedWith(2).err())
        .contains("a later unit may have carried");
  }

  @Test
  void aRestoredUnitIsCarriedPastWhatItSkippedAndItsRetriesAreLeftOut() throws Exception {
    site.start("h1");
    site.add("u0", "60s", 1).exitedWith(0);
    Path restored = site.copy("u0", "restored");
    site.add("u0", "60s", 10).exitedWith(0);
    muster("flush", restored, "--wait", "60s").exitedWith(0);
    site.append("restored", "60s", waybill(100), waybill(100)).exitedWith(0);
    site.add("restored", "60s", 1000).exitedWith(0);

    muster("carry", restored, successor("new", 3), "--wait", "60s").exitedWith(0);

    assertThat(site.total("h0")).isEqualTo(1111);
  }

  @Test
  void aHolePastTheCutOffIsNamedAndWhatFollowsItIsCarried() throws Exception {
    site.start("h1");
    site.add("u0", "60s", 1).exitedWith(0);
    Path restored = site.copy("u0", "restored");
    site.add("u0", "60s", 10).exitedWith(0);
    muster("flush", restored, "--wait", "60s").exitedWith(0);
    site.add("restored", "60s", 100).exitedWith(0);

    Ran carried = muster("carry", restored, successor("new", 1), "--wait", "60s").exitedWith(0);

    assertThat(carried.err()).contains("Records 1 to 1 are no longer in this outbox");
    assertThat(site.total("h0")).isEqualTo(101);
  }

  @Test
  void anOutboxIsNotCarriedAgainToALaterHolderOfItsName() throws Exception {
    site.start("h1");
    site.add("u0", "60s", 1, 10).exitedWith(0);
    successor("unused", 1);
    muster("carry", site.dir("u0"), successor("second", 0), "--wait", "60s").exitedWith(0);

    assertThat(muster("carry", site.dir("u0"), successor("third", 1)).exitedWith(2).err())
        .contains("may have carried its records");
    assertThat(site.total("h0")).isEqualTo(11);
  }

  @Test
  void keepingAsManyRecordsAsWereCarriedKeepsThemAll() throws Exception {
    site.start("h1");
    site.add("u0", "60s", 1, 10).exitedWith(0);
    muster("carry", site.dir("u0"), successor("second", 1), "--wait", "60s").exitedWith(0);

    successor("third", 1);

    assertThat(site.total("h0")).isEqualTo(11);
  }

  @Test
  void theFirstCopyShowsNoMarksAndCanStillBeRetried() throws Exception {
    site.start("h1");
    site.append("u0", "60s", waybill(500)).exitedWith(0);
    muster("carry", site.dir("u0"), successor("new", 0), "--wait", "60s").exitedWith(0);

    site.append("new", "60s", waybill(500)).exitedWith(0);

    assertThat(site.total("h0")).isEqualTo(500);
    assertThat(muster("query", site.dir("h0"), "--kind=supply", "--json").out())
        .doesNotContain("reused_id");
    assertThat(muster("query", site.dir("h0"), "--unit=u0", "--json").out())
        .contains("w-1")
        .doesNotContain("supersedes");
  }

  @Test
  void aCopyOfTheSuccessorFromBeforeTheCarryCannotCarryAgain() throws Exception {
    site.start("h1");
    site.add("u0", "60s", 1, 10).exitedWith(0);
    Path successor = successor("new", 1);
    Path earlier = site.copy("new", "earlier");
    muster("carry", site.dir("u0"), successor, "--wait", "60s").exitedWith(0);

    assertThat(muster("carry", site.dir("u0"), earlier, "--wait", "60s").exitedWith(2).err())
        .contains("already");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void butItFinishesACarryOfWhichHubsGotOnlyTheStartUnlessItHasWrittenSince(boolean writes)
      throws Exception {
    site.start("h1");
    site.add("u0", "60s", 1, 10, 100).exitedWith(0);
    Path successor = successor("new", 0);
    Path restored = site.copy("new", "restored");
    UnitFolder old = UnitFolder.read(site.dir("u0"));
    try (Unit unit = Unit.open(successor);
        Outbox outbox = Outbox.open(old.disk(), old.self().id(), Long.MAX_VALUE)) {
      CarriedLog log = new CarriedLog(old.disk(), outbox, old.self().id(), 0, _ -> {});
      unit.appendCarried(unit.entry(), log.all().limit(1).map(new Copier()::copy).iterator());
      assertThat(unit.flush(Duration.ofSeconds(60)).unsaved()).isZero();
    }
    if (writes) {
      muster("flush", restored, "--wait", "60s").exitedWith(0);
      site.add("restored", "60s", 10).exitedWith(0);
    }

    muster("carry", site.dir("u0"), restored, "--wait", "60s").exitedWith(writes ? 2 : 0);

    assertThat(site.total("h0")).isEqualTo(writes ? 11 : 111);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aSecondUseOfAnIdDoesNotStartToCountByBeingCarried(int keep) throws Exception {
    site.start("h1");
    try (Unit unit = Unit.open(site.dir("u0"))) {
      // As 0.1 wrote them, which refused no id.
      unit.appendCarried(
          unit.entry(), Stream.of(500, 450).map(ExportIngestTest::waybillRecord).iterator());
    }
    muster("flush", site.dir("u0"), "--wait", "60s").exitedWith(0);

    Ran carried = muster("carry", site.dir("u0"), successor("new", keep), "--wait", "60s");

    assertThat(site.total("h0")).isEqualTo(500);
    if (keep == 0) {
      assertThat(muster("query", site.dir("h0"), "--kind", "supply", "--json").out())
          .contains("reused_id");
    } else {
      assertThat(carried.exitedWith(0).err()).contains("Record 1 adds 450 to supply:water");
    }
  }

  @Test
  void aRetryIsLeftOutThoughItsFirstUseIsNoLongerKept() throws Exception {
    site.start("h1");
    try (Unit unit = Unit.open(site.dir("u0"), UnitOptions.defaults().withKeptBytes(0))) {
      unit.append(waybillRecord(500));
      for (int i = 0; i < 4; i++) {
        unit.append(
            FieldRecord.of(
                "photo", "p", Op.LOG, 0, "", List.of(), new byte[] {'1'}, new byte[900_000]));
      }
      assertThat(unit.flush(Duration.ofSeconds(60)).unsaved()).isZero();
      unit.append(waybillRecord(500));
    }
    assertThat(site.dir("u0").resolve("data/outbox-000000000000000000")).doesNotExist();

    muster("carry", site.dir("u0"), successor("new", 5), "--wait", "60s").exitedWith(0);

    assertThat(site.total("h0")).isEqualTo(500);
  }

  @Test
  void aRetryIsLeftOutThoughItsFirstUseWasDroppedBeforeIdsWereNoted() throws Exception {
    site.start("h1");
    try (Unit unit = Unit.open(site.dir("u0"), UnitOptions.defaults().withKeptBytes(0))) {
      unit.append(waybillRecord(500));
      for (int i = 0; i < 4; i++) {
        unit.append(
            FieldRecord.of(
                "photo", "p", Op.LOG, 0, "", List.of(), new byte[] {'1'}, new byte[900_000]));
      }
      assertThat(unit.flush(Duration.ofSeconds(60)).unsaved()).isZero();
    }
    // 0.1 had no such table.
    Files.delete(site.dir("u0").resolve("data/used-ids"));
    try (Unit unit = Unit.open(site.dir("u0"))) {
      unit.append(waybillRecord(500));
    }
    Path successor = successor("new", 5);

    assertThat(muster("carry", site.dir("u0"), successor).exitedWith(2).err()).contains("--hub");
    muster("carry", site.dir("u0"), successor, "--hub", site.dir("h0"), "--wait", "60s")
        .exitedWith(0);

    assertThat(site.total("h0")).isEqualTo(500);
  }

  @Test
  void aUnitThatHasLearnedOfARosterChangeCanStillExport() throws Exception {
    site.start("h1");
    site.sign("set", "u1", "--region", "north").exitedWith(0);
    site.submit("h0").exitedWith(0);
    site.add("u0", "60s", 5).exitedWith(0);
    try (Unit unit = Unit.open(site.dir("u0"), UnitOptions.defaults().withHubs(List.of()))) {
      unit.append(waybillRecord(7));
    }

    ingest("h0", export("u0", "unsaved")).exitedWith(0);

    assertThat(site.total("h0")).isEqualTo(12);
  }

  @Test
  void aRetryOfARecordThatARestoreSkippedIsNotCarried() throws Exception {
    site.start("h1");
    Path restored = site.copy("u0", "restored");
    site.append("u0", "60s", waybill(500)).exitedWith(0);
    site.add("restored", "60s", 0).exitedWith(0);
    // With a link, or after a flush, the unit would learn the id, and the carry would need no
    // --hub.
    try (Unit away = Unit.open(restored, UnitOptions.defaults().withHubs(List.of()))) {
      away.append(waybillRecord(500));
    }

    site.add("restored", "60s", 7).exitedWith(0);
    Path successor = successor("new", 1);

    assertThat(muster("carry", restored, successor).exitedWith(2).err()).contains("--hub");
    muster("carry", restored, successor, "--hub", site.dir("h0"), "--wait", "60s").exitedWith(0);

    assertThat(site.total("h0")).isEqualTo(507);
  }

  /** Revokes the present u0, and gives its name to a new key. */
  private Path successor(String folder, int keep) {
    site.total("h0");
    site.sign("revoke", "u0", "--keep", keep, "--hub", site.dir("h0")).exitedWith(0);
    site.sign("add", "--name", "u0", "--request", site.keygen(folder)).exitedWith(0);
    site.submit("h0").exitedWith(0);
    site.join(folder, 0).exitedWith(0);
    return site.dir(folder);
  }

  private static String waybill(int amount) {
    return "{'kind':'supply','key':'water','op':'add','value':%d,'id':'w-1'}".formatted(amount);
  }

  private static FieldRecord waybillRecord(int amount) {
    byte[] value = Integer.toString(amount).getBytes(UTF_8);
    return FieldRecord.of("supply", "water", Op.ADD, 0, "w-1", List.of(), value, new byte[0]);
  }

  private JsonNode hurt() {
    return muster("query", site.dir("h0"), "--kind", "hurt", "--fresh", "60s", "--json").json();
  }

  /** The file with another value in the unit's record, and good checksums. */
  private Path forge(Path file) throws IOException {
    Path forged = root.resolve("forged");
    FieldRecord other =
        FieldRecord.of("supply", "water", Op.ADD, 0, "", List.of(), new byte[] {'9'}, new byte[0]);
    try (TransferReader in = TransferFiles.open(file);
        OutputStream sink = Files.newOutputStream(forged)) {
      TransferWriter out = new TransferWriter(sink, in.cluster(), in.frontier());
      for (Run run = in.next(); run != null; run = in.next()) {
        out.add(run.unit() == UnitId.ROSTER ? run : new Run(0, null, List.of(other), run.seal()));
      }
      out.finish();
    }
    return forged;
  }

  private void write(String unit, int heldAfter, int... amounts) throws Exception {
    site.add(unit, "0s", amounts).exitedWith(3);
    awaitHeld(site.onlyHub(), unit, heldAfter);
  }

  private void awaitHeld(String hub, String unit, int records) throws Exception {
    try (Unit _ = Unit.open(site.dir(unit))) {
      RunningCluster.eventually(
          () -> HubClient.open(site.dir(hub)).status().records(), held -> held == records);
    }
  }

  private void switchTo(String hub) throws IOException {
    site.stop("h0");
    site.start(hub);
  }

  /** A hub that runs alone is provisional, and must say so by its exit code. */
  private Path export(String hub, String name, Object... more) {
    Path file = root.resolve(name);
    Ran ran =
        muster(
            Stream.concat(Stream.of("export", site.dir(hub), "-o", file), Stream.of(more))
                .toArray());
    ran.exitedWith((hub.startsWith("h") && site.runningHubs() == 1) ? 3 : 0);
    return file;
  }

  private Ran ingest(String hub, Path file) {
    return muster("ingest", site.dir(hub), file, "--json");
  }

  private String stateRoot(String hub) throws IOException {
    return HubClient.open(site.dir(hub)).status().root();
  }

  private static int fresh(Ran ingested) {
    return ingested.json().path("fresh").intValue();
  }
}
