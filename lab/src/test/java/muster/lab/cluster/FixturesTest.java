package muster.lab.cluster;

import static muster.lab.cluster.Typed.done;
import static muster.lab.cluster.Typed.muster;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import muster.client.read.ApiAccess;
import muster.client.read.HubClient;
import muster.client.unit.Connector;
import muster.client.unit.TlsConnector;
import muster.client.unit.Unit;
import muster.client.unit.UnitOptions;
import muster.hub.Hub;
import muster.hub.sample.ColumnFiles;
import muster.io.disk.FolderDisk;
import muster.io.folder.NodeFolder;
import muster.proof.log.Run;
import muster.proof.roster.HubInfo;
import muster.proof.roster.Roster;
import muster.proof.tree.Peaks;
import muster.protocol.stripe.Cell;
import muster.protocol.stripe.Custody;
import muster.protocol.stripe.Grid;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Opens what each release wrote with {@code src/test/fixtures/write}. When this fails, mend the
 * reader: users have such files, so a fixture is never written again.
 */
@ParameterizedClass
@ValueSource(strings = {"0.1.0", "0.2.0"})
class FixturesTest {
  @Parameter String release;
  @TempDir Path temp;
  private FixtureCopy files;

  @BeforeEach
  void copyFixtures() throws IOException {
    files = FixtureCopy.of(release, temp);
  }

  @Test
  void theProofIsValid() {
    assertThat(verify().out()).contains("Valid, complete", "43 records", "water 80");
  }

  @Test
  void theHubHoldsAllThatItProvedAndKnowsThatItLostNothing() throws IOException {
    try (Hub hub = files.start("h0")) {
      assertThat(water("h0")).isEqualTo(80);
      assertThat(hub.view().standing().lost()).isFalse();
      verify("--audit", files.resolve("h0"), "--full");
    }
  }

  @Test
  void theOutboxStillDeliversItsUnsavedRecords() throws IOException {
    assertThat(done("status", files.resolve("u1"), "--json").json().path("unsaved").asInt())
        .isEqualTo(3);
    Connector toNewPort =
        (hub, address, key) ->
            new TlsConnector()
                .connect(
                    new HubInfo(
                        hub.id(),
                        hub.name(),
                        hub.region(),
                        hub.key(),
                        FixtureCopy.HOST,
                        files.port()),
                    address,
                    key);

    try (Hub _ = files.start("h0");
        Unit unit =
            Unit.open(files.resolve("u1"), UnitOptions.defaults().withConnector(toNewPort))) {
      assertThat(unit.flush(Duration.ofSeconds(60)).saved()).isEqualTo(3);
      assertThat(water("h0")).isEqualTo(86);
    }
  }

  @Test
  void theExportFillsANewHub() throws IOException {
    try (Hub _ = files.start("new-hub")) {
      done("ingest", files.resolve("new-hub"), files.resolve("all.export"));

      assertThat(water("new-hub")).isEqualTo(80);
      verify("--audit", files.resolve("new-hub"), "--full");
    }
  }

  @Test
  void theExportIsReadAndAuditedWithNoHub() {
    Path export = files.resolve("all.export");

    assertThat(done("query", export, "--kind=supply").out()).contains("water 80");
    assertThat(verify("--audit", export, "--full").out()).contains("recomputed from the records");
  }

  @Test
  void theDecisionStillChecks() {
    Typed checked =
        done("verify", files.resolve("decision.proof"), "--trust", files.resolve("trust.json"));

    assertThat(checked.out()).contains("TRUCK-17", "GO");
  }

  @Test
  void theTokensKeepTheirRoles() throws IOException {
    String own = ApiAccess.read(files.resolve("h0")).token();
    String reader = ApiAccess.read(files.resolve("reader.json")).token();
    try (Hub _ = files.start("h0")) {
      ApiAccess now = ApiAccess.read(files.resolve("h0"));
      HubClient client =
          new HubClient(new ApiAccess(now.url(), reader, null), Duration.ofMinutes(1));

      assertThat(now.token()).isEqualTo(own);
      assertThat(client.status().records()).isEqualTo(43);
      assertThatThrownBy(() -> client.export(null)).hasMessageContaining("role audit");
    }
  }

  /** A hub would silently code an unreadable column again, so these are opened directly. */
  @Test
  void theColumnsAreCertifiedAndGiveTheirRecordsBack() throws IOException {
    Roster roster = NodeFolder.open(files.resolve("h0")).roster();
    Path folder = files.resolve("h0/data/columns");
    ColumnFiles columns = new ColumnFiles(folder, FolderDisk.at(folder));
    Custody custody = columns.read(columns.stripes(roster.unitNamed("u0").id()).getFirst());
    List<Cell> parity =
        IntStream.range(custody.stripe().rows(), custody.stripe().cells())
            .mapToObj(custody.column()::cell)
            .toList();

    Run run = Grid.rebuild(custody.stripe(), Map.of(0, parity)).toRun(custody.seal());

    assertThat(custody.certificate().isCertified(roster)).isTrue();
    assertThat(run.records()).hasSize(41);
    assertThat(run.sealedAfter(Peaks.EMPTY)).isNotNull();
  }

  @Test
  void theLostHubIsStillLostAndStillHasTheRecordBeyondItsGap() throws Exception {
    try (Hub hub = files.start("lost-hub")) {
      Path folder = files.resolve("lost-hub");
      done("ingest", folder, files.resolve("all.export"));

      assertThat(hub.view().standing().lost()).isTrue();
      assertThat(hub.view().standing().notices()).hasSize(1);
      while (HubClient.open(folder).status().records() != 44) {
        Thread.sleep(50);
      }
    }
  }

  @Test
  void theImportIsRememberedAndCanBeTakenBack() throws IOException {
    String id = importRoads().json().path("import").asText();
    assertThat(done("status", files.resolve("u0"), "--json").json().path("unsaved").asInt())
        .isZero();

    Files.writeString(files.resolve("roads.csv"), "road,state\nR13,open\n");

    assertThat(importRoads("--replaces", id).err()).contains("--release");
    Path change = files.resolve("upgrade");
    done("roster", "set", files.resolve("authority"), "--release=0.5", "-o", change);
    done("join", files.resolve("u0"), "--trust", files.resolve("trust.json"), "--roster", change);
    assertThat(importRoads("--replaces", id).json().path("replaced").asText()).isEqualTo(id);
  }

  @Test
  void theAuthorityReadsEveryTypeOfChangeAndEnrolsARequest() {
    Path authority = files.resolve("authority");
    done(
        "roster",
        "add",
        authority,
        "--name=u5",
        "--request",
        files.resolve("u5.request"),
        "-o",
        files.resolve("change"));

    assertThat(done("roster", "show", authority, "--history").out())
        .contains(
            "Enrol 1 unit: u4",
            "Set unit u4",
            "Set hub h0",
            "Set max_age to 40 s",
            "Revoke u1",
            "must hold 43 records",
            "FORCED",
            "Resolve a fork",
            "Enrol 1 unit: u5");
  }

  private Typed importRoads(Object... more) {
    Stream<Object> words =
        Stream.of(
            "import",
            files.resolve("u0"),
            files.resolve("roads.csv"),
            "--kind=road",
            "--op=set",
            "--key=road",
            "--value=state",
            "--wait=0",
            "--json");
    return muster(Stream.concat(words, Stream.of(more)).toArray());
  }

  private int water(String hub) throws IOException {
    JsonNode read =
        done("query", files.resolve(hub), "--kind=supply", "--fresh=60s", "--json").json();
    return read.at("/results/0/value").asInt();
  }

  private Typed verify(Object... more) {
    Stream<Object> words =
        Stream.of("verify", files.resolve("water.proof"), "--trust", files.resolve("trust.json"));
    return done(Stream.concat(words, Stream.of(more)).toArray());
  }
}
