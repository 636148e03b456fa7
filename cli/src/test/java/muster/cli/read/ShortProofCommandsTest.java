package muster.cli.read;

import static muster.cli.read.RunningCluster.muster;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import muster.proof.file.ProofFile;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A cluster with so many units that a full proof is too large for a thin link. */
class ShortProofCommandsTest {
  private static final String ROAD = "{'kind':'road','key':'R12','op':'set','value':'%s'}";

  @TempDir static Path temp;
  private static RunningCluster cluster;
  private static Path hub;
  private static Path trust;
  private static Path token;

  @BeforeAll
  static void start() throws IOException {
    cluster = new RunningCluster(temp, 1_400);
    hub = cluster.folder.hub(0);
    trust = cluster.folder.trust();
    token = temp.resolve("token.json");
    muster(
            "token",
            "add",
            cluster.folder.authority(),
            "--name=desk",
            "--all-kinds",
            "--home=h0",
            "-o",
            token)
        .exitedWith(0);
    cluster.save(0, ROAD.formatted("open"));
    cluster.awaitCurrent(0);
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @Test
  void aReaderOverANetworkGetsAShortProofUnlessItAsksForTheFullOne() {
    assertThat(kindOf(query(token, "--kind=road"))).isEqualTo("short");
    assertThat(kindOf(query(token, "--kind=road", "--full"))).isEqualTo("full");
    assertThat(kindOf(query(token, "--kind=road", "--one-hub"))).isEqualTo("full");
    assertThat(kindOf(query(hub, "--kind=road"))).isEqualTo("full");
  }

  @Test
  void aShortProofIsReadAtAndAuditedAtAHubOrInAnExport() throws IOException {
    cluster.save(1, ROAD.replace("R12", "R7").formatted("then"));
    Path file = query(token, "--kind=road", "--key=R7");
    cluster.save(1, ROAD.replace("R12", "R7").formatted("since"));
    cluster.awaitCurrent(0);
    Path export = temp.resolve("export");
    muster("export", hub, "-o", export).exitedWith(0);

    for (Path source : List.of(hub, export)) {
      assertThat(muster("query", source, "--kind=road", "--at", file).exitedWith(0).out())
          .contains("R7 then");
      muster("verify", file, "--trust", trust, "--audit", source).exitedWith(0);
      JsonNode audit =
          muster("verify", file, "--trust", trust, "--audit", source, "--full", "--json")
              .exitedWith(0)
              .json();
      assertThat(audit.path("kind").asText()).isEqualTo("short");
      assertThat(audit.path("answer_recomputed").asBoolean()).isTrue();
    }
  }

  @Test
  void aDecisionDoesNotStoreTheUnitsAndIsStillAudited() throws IOException {
    Path desk = cluster.folder.unit(2);
    muster("decide", desk, "--hub", token, "--ref=T", "--require=road:R12:=open", "--fresh=60s")
        .exitedWith(0);
    Path file = query(token, "--kind=decision");
    JsonNode audit =
        muster("verify", file, "--trust", trust, "--audit", hub, "--full", "--json")
            .exitedWith(0)
            .json();

    assertThat(audit.at("/decisions/0/values_recomputed").asBoolean()).isTrue();
    assertThat(ProofFile.fromBytes(Files.readAllBytes(file)).answers().getFirst().length())
        .isLessThan(6_000);
  }

  private static Path query(Path source, String... options) {
    Path file = temp.resolve(String.join("", options) + ".proof");
    muster(
            Stream.concat(Stream.of("query", source, "--fresh=60s", "-o", file), Stream.of(options))
                .toArray())
        .exitedWith(0);
    return file;
  }

  private static String kindOf(Path file) {
    return muster("verify", file, "--trust", trust, "--json")
        .exitedWith(0)
        .json()
        .path("kind")
        .asText();
  }
}
