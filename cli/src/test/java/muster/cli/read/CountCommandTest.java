package muster.cli.read;

import static muster.cli.read.RunningCluster.muster;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import muster.cli.read.RunningCluster.Ran;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Names, counts and cancellations at real hubs. The client's tests have the rules. */
class CountCommandTest {
  private static final String ADD = "{'kind':'stock','key':'%s','op':'add','value':%s}";

  @TempDir private static Path temp;
  private static RunningCluster cluster;

  @BeforeAll
  static void start() throws IOException {
    cluster = new RunningCluster(temp);
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @Test
  void aWaybillCountsOnceAtTwoUnitsAndAnIdsSpellingMeansNothing() throws IOException {
    cluster.save(0, ADD.formatted("rice", "100,'name':'WB-881','id':'take:over-17'"));
    cluster.save(1, ADD.formatted("rice", "100,'name':'WB-881'"));

    requireSum("rice", 100);
    atHub("decide", "--ref=R", "--require=stock:rice:@age<=6h").exitedWith(0);
  }

  @Test
  void aCountFromAProofNeedsNoHubAndOneWithAHubListsWhatCrossedIt() throws IOException {
    cluster.save(1, ADD.formatted("water", 500));
    Path before = temp.resolve("before.proof");
    query("water", "-o", before).exitedWith(0);
    muster("count", desk(), "--seen", before, "--value=430", "--wait=60s").exitedWith(0);
    requireSum("water", 430);

    query("water", "-o", before).exitedWith(0);
    cluster.save(1, ADD.formatted("water", "100,'name':'WB-1'"), ADD.formatted("water", -7));
    assertThat(atHub("count", "--seen", before, "--value=520").exitedWith(0).err())
        .contains("u1 #", "--includes", "--rest-later");
    atHub("count", "--seen", before, "--value=520", "--includes=WB-1", "--rest-later")
        .exitedWith(0);

    requireSum("water", 513);
  }

  @Test
  void aCountReplacesAStocktakeBySetAndATakeCanBeCancelled() throws IOException {
    cluster.save(
        1, ADD.formatted("tents", 500), "{'kind':'stock','key':'tents','op':'set','value':430}");
    assertThat(query("tents").json().at("/doubts/0/text").asText()).contains("muster count");
    atHub("count", "--kind=stock", "--key=tents", "--value=430").exitedWith(0);
    atHub("decide", "--ref=T", "--take=stock:tents=10").exitedWith(0);
    atHub("decide", "--cancel=T", "--taken-by=u1").exitedWith(2);
    requireSum("tents", 420);

    assertThat(muster("decide", desk(), "--cancel=T").exitedWith(2).err()).contains("--override");
    requireSum("tents", 420);

    assertThat(
            muster("decide", desk(), "--cancel=T", "--override=it never left", "--wait=60s")
                .exitedWith(0)
                .err())
        .contains("stock:tents=10");
    atHub("decide", "--cancel=T").exitedWith(2);

    requireSum("tents", 430);
    Path file = temp.resolve("decisions");
    Path hub = cluster.folder.hub(0);
    muster("query", hub, "--kind=decision", "--fresh=60s", "-o", file).exitedWith(0);
    muster("verify", file, "--trust", cluster.folder.trust(), "--audit", hub, "--full")
        .exitedWith(0);
  }

  @Test
  void badInputIsRefused() throws IOException {
    Path junk = Files.writeString(temp.resolve("junk"), "no proof");

    muster("count", desk(), "--kind=stock", "--key=k", "--value=1").exitedWith(2);
    atHub("count", "--kind=stock", "--value=1").exitedWith(2);
    atHub("count", "--kind=stock", "--key=", "--value=1").exitedWith(2);
    atHub("count", "--kind=stock", "--key=k", "--value=1.5").exitedWith(2);
    atHub("count", "--kind=stock", "--key=k", "--value=1", "--rest-later").exitedWith(2);
    atHub("count", "--seen", junk, "--value=1").exitedWith(2);
    atHub("decide", "--cancel=X", "--take=stock:k=1").exitedWith(2);
    atHub("decide", "--cancel=").exitedWith(2);
    atHub("decide", "--ref=X", "--take=stock:k=1", "--taken-by=u0").exitedWith(2);
    atHub("count", "--kind=stock", "--key=k", "--value=1", "--replaces=nonsense").exitedWith(2);
    atHub("decide", "--cancel=" + "x".repeat(2_000)).exitedWith(2);
    atHub("decide", "--take=stock:k=1").exitedWith(2);
  }

  private static Path desk() {
    return cluster.folder.unit(0);
  }

  private static Ran atHub(String command, Object... options) {
    Stream<Object> common =
        Stream.of(command, desk(), "--hub", cluster.folder.hub(0), "--fresh=60s", "--wait=60s");
    return muster(Stream.concat(common, Stream.of(options)).toArray());
  }

  private static Ran query(String key, Object... options) {
    Stream<Object> common =
        Stream.of(
            "query",
            cluster.folder.hub(1),
            "--kind=stock",
            "--key=" + key,
            "--fresh=60s",
            "--json");
    return muster(Stream.concat(common, Stream.of(options)).toArray());
  }

  private static void requireSum(String key, int sum) {
    JsonNode answer = query(key).json();
    assertThat(answer.path("doubts")).isEmpty();
    assertThat(answer.path("results").valueStream().map(row -> row.path("value").asInt()))
        .containsExactly(sum);
  }
}
