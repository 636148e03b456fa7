package muster.cli.read;

import static muster.cli.read.RunningCluster.muster;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A unit that has lost its disk uses an id again, on a key whose value has the other op. */
class RepeatOfAnotherOpTest {
  private static final String WATER =
      "{'kind':'supply','key':'water','op':'%s','value':%d,'id':'a'}";

  @TempDir Path temp;

  @ParameterizedTest
  @CsvSource({"add, set", "set, add"})
  void resolveEndsTheDoubtAndLeavesOneValue(String op, String repeatOp) throws IOException {
    try (RunningCluster cluster = new RunningCluster(temp)) {
      Path hub = cluster.folder.hub(0);
      Object[] query = {"query", hub, "--kind=supply", "--key=water", "--fresh=60s", "--json"};
      cluster.save(1, WATER.formatted(op, 100));
      Files.move(cluster.folder.unit(1).resolve("data"), temp.resolve("lost"));
      cluster.saveAfterBeingAway(1, WATER.formatted(repeatOp, 90));
      assertThat(muster(query).out()).contains("reused_id");

      muster(
              "resolve",
              cluster.folder.unit(3),
              "--hub",
              hub,
              "--kind=supply",
              "--key=water",
              "--value=90",
              "--fresh=60s")
          .exitedWith(0);

      var answer = muster(query).exitedWith(0).json();
      assertThat(answer.path("doubts")).isEmpty();
      assertThat(answer.path("results"))
          .singleElement()
          .satisfies(row -> {
            assertThat(row.path("op").asText()).isEqualTo(op);
            assertThat(row.path("value").asInt()).isEqualTo(90);
          });
    }
  }
}
