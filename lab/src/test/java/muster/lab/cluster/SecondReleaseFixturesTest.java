package muster.lab.cluster;

import static muster.lab.cluster.Typed.done;
import static muster.lab.cluster.Typed.muster;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import muster.cli.shell.Exit;
import muster.client.read.ApiAccess;
import muster.client.read.HubClient;
import muster.client.read.Question;
import muster.client.read.ReadOptions;
import muster.hub.Hub;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Opens the files of 0.2 that {@link FixturesTest} cannot, since 0.1 had nothing like them. */
class SecondReleaseFixturesTest {
  private static final ReadOptions FRESH = ReadOptions.RECENT.withFresh(Duration.ofMinutes(1));

  @TempDir Path temp;
  private FixtureCopy files;

  @BeforeEach
  void copyFixtures() throws IOException {
    files = FixtureCopy.of("0.2.0", temp);
  }

  @Test
  void theTokensKeepTheirKindsAndExpiry() throws IOException {
    try (Hub _ = files.start("h0")) {
      HubClient roads = clientWith("roads.json");

      assertThat(roads.query(Question.ofKey("road", "R12"), FRESH).results()).hasSize(1);
      assertThatThrownBy(() -> roads.query(Question.ofKey("supply", "water"), FRESH))
          .hasMessageContaining("supply");
      assertThatThrownBy(clientWith("expired.json")::status).hasMessageContaining("expired");
    }
  }

  @Test
  void theUnitRemembersTheIdThatItUsed() throws IOException {
    assertThat(appendDiesel(2).exitCode()).isEqualTo(Exit.BAD_INPUT);
    assertThat(appendDiesel(1).exitCode()).isEqualTo(Exit.NOT_YET);
  }

  @Test
  void theCursorGivesOnlyWhatCameAfterIt() throws IOException {
    Path hub = files.resolve("h0");
    Path unsent = temp.resolve("unsent.export");
    done("export", files.resolve("u1"), "-o", unsent);
    try (Hub _ = files.start("h0")) {
      done("ingest", hub, unsent);
      done("query", hub, "--kind=supply", "--fresh=60s");

      Typed changes =
          done("query", hub, "--kind=supply", "--cursor", files.resolve("water.cursor"), "--json");

      assertThat(changes.json().path("results").findValuesAsText("unit"))
          .containsExactly("u1", "u1", "u1");
    }
  }

  @Test
  void theHubWithARottenRosterProvesNothingUntilItIsGivenBack() throws IOException {
    Path hub = files.resolve("rotten/h0");
    try (Hub _ = files.start("rotten/h0")) {
      assertThat(HubClient.open(hub).status().damaged()).containsExactly("(roster)");

      done("ingest", hub, files.resolve("rotten/change"));

      assertThat(HubClient.open(hub).prove(FRESH).complete()).isTrue();
    }
  }

  @Test
  void theAbridgedAnswerIsValid() {
    Typed checked =
        done(
            "verify",
            files.resolve("abridged/flood.proof"),
            "--trust",
            files.resolve("abridged/trust.json"));

    assertThat(checked.out()).contains("u0, from u0", "u6, from u6");
    assertThat(checked.out().lines().filter(line -> line.contains("too large"))).hasSize(5);
  }

  private HubClient clientWith(String tokenFile) throws IOException {
    String url = ApiAccess.read(files.resolve("h0")).url();
    String token = ApiAccess.read(files.resolve(tokenFile)).token();
    return new HubClient(new ApiAccess(url, token, null), Duration.ofMinutes(1));
  }

  private Typed appendDiesel(int litres) throws IOException {
    String record =
        """
        {"kind": "fuel", "key": "diesel", "op": "add", "value": %d, "id": "first"}
        """
            .formatted(litres);
    Path input = Files.writeString(temp.resolve("input"), record);
    return muster("append", files.resolve("u2"), input, "--wait=0");
  }
}
