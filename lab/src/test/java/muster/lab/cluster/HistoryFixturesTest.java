package muster.lab.cluster;

import static muster.lab.cluster.Typed.done;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import muster.api.ApiJson;
import muster.hub.Hub;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Opens the hub that each release left with {@code src/test/fixtures/write-history}: it has a
 * forked log, a revocation, a resolved fork of the roster, and decisions.
 */
@ParameterizedClass
@ValueSource(strings = {"0.1.0", "0.2.0"})
class HistoryFixturesTest {
  private static final Map<String, String> KIND_OF_ANSWER =
      Map.of(
          "contested", "road",
          "resolved", "road",
          "before-revocation", "supply",
          "revoked", "supply",
          "decisions", "decision");

  @Parameter String release;
  @TempDir Path temp;
  private FixtureCopy files;
  private Path hub;

  @BeforeEach
  void copyFixtures() throws IOException {
    files = FixtureCopy.of("history/" + release, temp);
    hub = files.resolve("h0");
  }

  @Test
  void oldFrontiersGiveTheAnswersThatTheyGaveThen() throws IOException {
    try (Hub _ = files.start("h0")) {
      done("query", hub, "--kind=none", "--fresh=60s");
      for (var answer : KIND_OF_ANSWER.entrySet()) {
        JsonNode then =
            ApiJson.MAPPER.readTree(files.resolve("answers/" + answer.getKey() + ".json").toFile());

        JsonNode now =
            done(
                    "query",
                    hub,
                    "--kind=" + answer.getValue(),
                    "--at=" + proof(answer.getKey()),
                    "--blobs",
                    "--json")
                .json();

        assertThat(now.path("root")).as(answer.getKey()).isEqualTo(then.path("root"));
        assertThat(now.path("results")).as(answer.getKey()).isEqualTo(then.path("results"));
      }
    }
  }

  @Test
  void oldProofsAndDecisionsPassAFullAudit() throws IOException {
    try (Hub _ = files.start("h0")) {
      assertThat(audit("before-revocation")).contains("Valid, complete", "water 1030");
      assertThat(audit("revoked")).contains("Valid, complete", "water 130");
      assertThat(audit("decisions")).contains("Valid, complete", "TRUCK-1", "escorted", "TRUCK-2");
      String trust = "--trust=" + files.resolve("trust.json");
      JsonNode totals = Typed.muster("audit", hub, "--decisions", trust, "--json").json();
      assertThat(totals.path("valid").asBoolean()).as("%s", totals).isTrue();
      assertThat(totals.path("overrides").asInt()).isEqualTo(1);
      assertThat(totals.path("unchecked").asInt() + totals.path("overrides_unknown").asInt())
          .isZero();
    }
  }

  @Test
  void bothBranchesOfTheLogStillCountAndTheRevokedRecordDoesNot() throws IOException {
    try (Hub _ = files.start("h0")) {
      JsonNode read = done("query", hub, "--kind=supply", "--fresh=60s", "--json").json();

      assertThat(read.at("/results/0/value").asInt()).isEqualTo(10 + 20 + 100);
    }
  }

  private String audit(String answer) {
    Path trust = files.resolve("trust.json");
    return done("verify", proof(answer), "--trust", trust, "--audit", hub, "--full").out();
  }

  private Path proof(String answer) {
    return files.resolve("answers/" + answer + ".proof");
  }
}
