package muster.cli.read;

import static muster.cli.read.RunningCluster.eventually;
import static muster.cli.read.RunningCluster.muster;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import muster.client.input.RecordJson;
import muster.client.unit.Unit;
import muster.client.unit.UnitOptions;
import muster.depot.mirror.Mirror;
import muster.depot.mirror.MirrorRenewer;
import muster.testkit.ByteSearch;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Mirrors of real hubs. {@code MirrorModelTest} has the liars and the faults. */
class MirrorCommandsTest {
  private static final String ROAD = "{'kind':'road','key':'%s','op':'set','value':'%s'}";

  @TempDir static Path temp;

  private static RunningCluster cluster;
  private static Path hub;

  @BeforeAll
  static void start() throws IOException {
    cluster = new RunningCluster(temp, 7, List.of("casualty"));
    hub = cluster.folder.hub(0);
    cluster.save(
        0,
        ROAD.formatted("R12", "open"),
        ROAD.formatted("r12", "closed"),
        "{'kind':'supply','key':'a/water','op':'add','value':5}",
        "{'kind':'supply','key':'b/water','op':'add','value':7}",
        "{'kind':'casualty','key':'C1','op':'set','value':{'name':'SECRET NAME'}}");
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @Test
  void aUnitAnswersAsTheHubDidAndListsItsOwnReportsApart() throws IOException {
    Path unit = cluster.folder.unit(1);
    muster("mirror", unit, "--hub", hub, "--scope=road", "--scope=supply:a/", "--scope=casualty")
        .exitedWith(0);
    try (Unit away = Unit.open(unit, UnitOptions.defaults().withHubs(List.of()))) {
      away.append(RecordJson.parse(ROAD.formatted("R12", "mine").replace('\'', '"')));
    }
    Path proof = temp.resolve("r12.proof");
    JsonNode mirrored =
        muster("query", unit, "--kind=road", "--key=R12", "--json", "-o", proof)
            .exitedWith(3)
            .json();
    JsonNode live =
        muster("query", hub, "--kind=road", "--key=R12", "--json", "--fresh=60s").json();

    assertThat(mirrored.path("status").asText()).isEqualTo("provisional");
    assertThat(mirrored.path("results")).isEqualTo(live.path("results"));
    assertThat(mirrored.path("doubts")).isNotEmpty().isEqualTo(live.path("doubts"));
    assertThat(mirrored.at("/unmerged/0/value").asText()).isEqualTo("mine");
    assertThat(
            muster("verify", proof, "--trust", cluster.folder.trust(), "--audit", hub, "--full")
                .exitedWith(0)
                .out())
        .contains("R12", "IN DOUBT")
        .doesNotContain("water");
    assertThat(muster("query", unit, "--kind=supply").exitedWith(3).out())
        .contains("a/water 5", "UNKNOWN")
        .doesNotContain("b/water");
    Path ofNothing = temp.resolve("r9.proof");
    assertThat(
            muster("query", unit, "--kind=road", "--key=R9", "-o", ofNothing).exitedWith(3).out())
        .contains("UNKNOWN")
        .doesNotContain("No records");
    assertThat(ofNothing).as("it would show every other road").doesNotExist();
    assertThat(muster("query", unit, "--kind=road", "--format=csv").exitedWith(3).out())
        .contains("provisional", "NOT MERGED");
    assertThat(muster("query", unit, "--kind=casualty").exitedWith(3).out()).contains("[sealed]");
    assertThat(ByteSearch.filesWith("SECRET NAME", unit)).isEmpty();
    for (String other :
        List.of("--history", "--count", "--where=state=open", "--fresh=1s", "--contested")) {
      assertThat(muster("query", unit, "--kind=road", other).exitedWith(2).err())
          .contains("A mirror has only");
    }
    muster("decide", unit, "--hub", unit, "--ref=T", "--require=road:R12:=open", "--dry-run")
        .exitedWith(1);
    muster("mirror", unit, "--remove").exitedWith(0);
    assertThat(muster("query", unit, "--kind=road").exitedWith(2).err())
        .contains("keeps no mirror");
  }

  @Test
  void anyHubPatchesTheEditionThatAnotherGave() throws IOException {
    Path unit = cluster.folder.unit(2);
    cluster.save(
        0,
        IntStream.range(0, 2_000)
            .mapToObj(i ->
                "{'kind':'wide','key':'k%d','op':'set','value':'%s'}".formatted(i, "v".repeat(600)))
            .toArray(String[]::new));
    int whole =
        muster("mirror", unit, "--hub", hub, "--scope=wide", "--json")
            .exitedWith(0)
            .json()
            .path("received_bytes")
            .asInt();
    cluster.save(0, "{'kind':'wide','key':'k0','op':'set','value':'new'}");
    JsonNode renewed =
        muster("mirror", unit, "--hub", cluster.folder.hub(1), "--json").exitedWith(0).json();

    assertThat(renewed.path("received_bytes").asInt()).isLessThan(whole / 20);
    assertThat(muster("query", unit, "--kind=wide", "--json").json().path("results"))
        .hasSize(2_000);
    assertThat(muster("query", unit, "--kind=wide", "--key=k0").out()).contains("k0 new");
  }

  @Test
  void aMirrorHasNoMoreThanItsTokenMayRead() throws Exception {
    Path unit = cluster.folder.unit(3);
    for (Path issuer : List.of(hub, cluster.folder.authority())) {
      Path token = temp.resolve(issuer.getFileName() + ".json");
      muster("token", "add", issuer, "--name=roads", "--kind=road", "-o", token).exitedWith(0);
      assertThat(muster("mirror", unit, "--hub", token, "--scope=road", "--scope=supply").err())
          .contains("supply");
      assertThat(Mirror.isAt(unit)).isFalse();
    }
    muster("mirror", unit, "--hub", temp.resolve("authority.json"), "--scope=road").exitedWith(0);
    Path unflushed = cluster.folder.unit(6);
    muster("mirror", unflushed, "--hub", temp.resolve("authority.json"), "--scope=road")
        .exitedWith(0);
    Path change = temp.resolve("revocation");
    muster("roster", "revoke-token", cluster.folder.authority(), "roads", "-o", change)
        .exitedWith(0);
    muster("roster", "submit", hub, change).exitedWith(0);
    muster("flush", unit, "--wait=60s").exitedWith(0);

    assertThat(muster("query", unit, "--kind=road").exitedWith(1).err()).contains("revoked");
    eventually(() -> muster("mirror", unflushed).err(), err -> err.contains("revoked"));
    assertThat(muster("query", unflushed, "--kind=road").exitedWith(1).err()).contains("revoked");
  }

  @Test
  void aUnitThatHasNeverReachedAHubListsItsOwnReports() throws IOException {
    Path unit = cluster.folder.unit(5);
    Path stopped = Files.createDirectories(temp.resolve("stopped"));
    Files.copy(hub.resolve("key"), stopped.resolve("key"));
    muster("mirror", unit, "--hub", stopped, "--scope=road").exitedWith(3);
    try (Unit away = Unit.open(unit, UnitOptions.defaults().withHubs(List.of()))) {
      away.append(RecordJson.parse(ROAD.formatted("R5", "mine").replace('\'', '"')));
    }

    assertThat(muster("query", unit, "--kind=road").exitedWith(3).out())
        .contains("UNKNOWN", "R5 set mine", "[unmerged]");
  }

  @Test
  void aRunningUnitRenewsItsMirror() throws Exception {
    Path folder = cluster.folder.unit(4);
    try (Unit unit = Unit.open(folder);
        var _ = new MirrorRenewer(Mirror.of(unit.folder()), unit::folder, _ -> {})) {
      muster("mirror", folder, "--hub", hub, "--scope=bridge", "--every=1s").exitedWith(0);
      cluster.save(0, ROAD.replace("road", "bridge").formatted("B1", "down"));

      eventually(
          () -> muster("query", folder, "--kind=bridge").out(), out -> out.contains("B1 down"));
    }
  }
}
