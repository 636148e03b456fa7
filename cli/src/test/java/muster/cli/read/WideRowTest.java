package muster.cli.read;

import static muster.cli.read.RunningCluster.muster;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.net.URLConnection;
import java.nio.file.Path;
import muster.client.read.ApiAccess;
import muster.client.read.Question;
import muster.client.read.ReadOptions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A key whose candidates are too large for one page is still read, audited and resolved. */
class WideRowTest {
  private static final int WRITERS = 20;
  private static final int VALUE_BYTES = 1_000_000;

  @Test
  void aTableOfSeveralPagesHasEveryReportOfAWideRow(@TempDir Path temp) throws IOException {
    try (var cluster = new RunningCluster(temp, 6)) {
      for (int unit = 0; unit < 6; unit++) {
        cluster.save(
            unit, "{'kind':'map','key':'flood','op':'set','value':'" + valueOf(unit) + "'}");
      }
      cluster.save(0, "{'kind':'map','key':'slide','op':'set','value':1}");
      cluster.awaitCurrent(0);

      String table =
          muster("query", cluster.folder.hub(0), "--kind=map", "--format=csv").exitedWith(0).out();

      for (int unit = 0; unit < 6; unit++) {
        assertThat(table.contains(valueOf(unit))).as("u%d", unit).isTrue();
      }
    }
  }

  @Test
  void aRowTooLargeForAPageIsAbridgedAndEachCandidateCanBeRead(@TempDir Path temp)
      throws IOException {
    try (var cluster = new RunningCluster(temp, WRITERS + 1)) {
      Path hub = cluster.folder.hub(0);
      for (int unit = 0; unit < WRITERS; unit++) {
        cluster.save(
            unit, "{'kind':'map','key':'flood','op':'set','value':'" + valueOf(unit) + "'}");
      }
      cluster.awaitCurrent(0);

      JsonNode row =
          cluster
              .client(0)
              .query(Question.ofKey("map", "flood"), ReadOptions.RECENT)
              .results()
              .getFirst();
      assertThat(row.path("contested").asBoolean()).isTrue();
      assertThat(row.path("unit").asText()).isEqualTo("u" + (WRITERS - 1));
      assertThat(row.path("candidates"))
          .hasSize(WRITERS)
          .filteredOn(c -> c.has("value"))
          .hasSize(2);

      ApiAccess access = ApiAccess.read(hub);
      URLConnection unaware =
          URI.create(access.url() + "/v1/query?kind=map").toURL().openConnection(Proxy.NO_PROXY);
      unaware.setRequestProperty("Authorization", "Bearer " + access.token());
      assertThat(((HttpURLConnection) unaware).getResponseCode()).isEqualTo(406);

      Path proof = temp.resolve("proof");
      JsonNode printed =
          muster("query", hub, "--kind", "map", "--json", "-o", proof)
              .exitedWith(0)
              .json()
              .at("/results/0/candidates");
      assertThat(printed).filteredOn(c -> c.has("omitted")).hasSizeBetween(1, 2);
      for (JsonNode candidate : printed) {
        JsonNode whole =
            candidate.has("omitted")
                ? muster(
                        "query",
                        hub,
                        "--kind",
                        "map",
                        "--key",
                        "flood",
                        "--json",
                        "--candidate",
                        candidate.path("record_id").asText())
                    .exitedWith(0)
                    .json()
                    .at("/results/0")
                : candidate;
        int unit = Integer.parseInt(candidate.path("unit").asText().substring(1));
        assertThat(whole.path("value").asText().equals(valueOf(unit))).as("u%d", unit).isTrue();
      }
      muster("verify", proof, "--trust", cluster.folder.trust(), "--audit", hub, "--full")
          .exitedWith(0);
      assertThat(
              muster(
                      "query",
                      hub,
                      "--kind",
                      "map",
                      "--key",
                      "flood",
                      "--candidate",
                      "1-0-" + "0".repeat(64))
                  .exitedWith(1)
                  .err())
          .contains("no such candidate");

      muster(
              "resolve",
              cluster.folder.unit(WRITERS),
              "--hub",
              hub,
              "--kind",
              "map",
              "--key",
              "flood",
              "--value",
              1,
              "--fresh",
              "60s")
          .exitedWith(0);
      assertThat(muster("query", hub, "--kind", "map", "--fresh", "60s").exitedWith(0).out())
          .startsWith("flood 1, from u" + WRITERS);
    }
  }

  private static String valueOf(int unit) {
    return unit + "x".repeat(VALUE_BYTES);
  }
}
