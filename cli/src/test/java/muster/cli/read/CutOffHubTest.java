package muster.cli.read;

import static muster.cli.read.RunningCluster.eventually;
import static muster.cli.read.RunningCluster.muster;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.function.UnaryOperator;
import muster.client.read.HubClient;
import muster.client.read.Question;
import muster.client.read.ReadOptions;
import muster.client.read.Reading;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A hub whose peers have all gone, as its users see it. */
class CutOffHubTest {
  private static final String OPEN = "--require=road:R12:state=open";

  @TempDir Path temp;

  @Test
  void itSaysSoAndWhenItWasLastCompleteEvenAfterARestart() throws Exception {
    try (RunningCluster cluster = new RunningCluster(temp)) {
      Path hub = cluster.folder.hub(0);
      cluster.save(0, "{'kind':'road','key':'R12','op':'set','value':{'state':'open'}}");
      Instant saved = Instant.now();
      cluster.awaitCurrent(0);
      eventually(() -> Files.exists(hub.resolve("last-complete")), there -> there);
      cluster.hub(1).close();
      cluster.hub(2).close();
      Instant cut = Instant.now();

      Reading known = eventually(() -> fresh(cluster), reading -> reading.cutOff() != null);

      assertThat(Instant.parse(known.completeAsOf())).isBetween(saved.minusSeconds(60), cut);
      assertThat(muster("query", hub, "--kind=road", "--fresh=5s").exitedWith(3).out())
          .contains("It was last complete at ", "This hub is cut off");
      JsonNode made =
          muster(
                  "decide",
                  cluster.folder.unit(1),
                  "--hub",
                  hub,
                  "--fresh=5s",
                  "--ref=T1",
                  OPEN,
                  "--override=cut off",
                  "--json")
              .exitedWith(4)
              .json();
      assertThat(made.at("/cut_off/can_save").asBoolean(true)).isFalse();
      assertThat(made.path("state").asText()).isEqualTo("accepted");
      HubClient asked = cluster.client(0);
      asked.query(Question.ofKey("road", "R12"), ReadOptions.RECENT);
      assertThat(asked.saidItCannotSave()).as("which spares any writer its wait").isTrue();

      cluster.hub(0).close();
      cluster.start(0, UnaryOperator.identity());
      Path file = temp.resolve("t1.proof");
      eventually(
          () -> muster("query", hub, "--kind=decision", "-o", file),
          ran -> ran.out().contains("T1"));
      JsonNode checked =
          muster("verify", file, "--trust", cluster.folder.trust(), "--json").exitedWith(3).json();

      assertThat(checked.at("/decisions/0/complete_as_of")).isEqualTo(made.get("complete_as_of"));
      assertThat(Instant.parse(checked.path("complete_as_of").asText()))
          .isBetween(saved.minusSeconds(60), cut);

      cluster.hub(0).close();
      Files.writeString(hub.resolve("last-complete"), "damaged");
      cluster.start(0, UnaryOperator.identity());

      assertThat(muster("status", hub).out()).contains("When it was last complete is unknown.");
    }
  }

  private static Reading fresh(RunningCluster cluster) throws Exception {
    return cluster.client(0).prove(ReadOptions.RECENT.withFresh(Duration.ofMillis(500)));
  }
}
