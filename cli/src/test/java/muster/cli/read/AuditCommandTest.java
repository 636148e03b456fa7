package muster.cli.read;

import static muster.cli.read.RunningCluster.muster;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import muster.cli.read.RunningCluster.Ran;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** {@code muster audit}, over a go, a no-go, two overrides and an old record that was typed in. */
class AuditCommandTest {
  private static final String ROAD = "{'kind':'road','key':'%s','op':'set','value':{'state':'%s'}}";

  @TempDir static Path temp;
  private static RunningCluster cluster;
  private static Path hub;

  @BeforeAll
  static void decide() throws IOException {
    cluster = new RunningCluster(temp);
    hub = cluster.folder.hub(0);
    cluster.save(
        1,
        "{'kind':'decision','key':'TYPED','op':'log','value':{'verdict':'go'},'time':'2020-01-01T00:00:00Z'}",
        ROAD.formatted("R1", "open"),
        ROAD.formatted("R2", "closed"));
    decide("T1", "R1", "--hub=" + hub).exitedWith(0);
    decide("T2", "R0", "--hub=" + hub).exitedWith(1);
    decide("T3", "R1", "--override=no link").exitedWith(4);
    decide("T4", "R2", "--override=no link").exitedWith(4);
    cluster.save(1, ROAD.formatted("R1", "closed"), ROAD.formatted("R2", "open"));
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @Test
  void itTotalsAPeriodAndNamesWhatAnOverrideMissed() {
    assertThat(audit(hub, "--after=7d").exitedWith(4).out())
        .contains(
            "OVERRIDE HELD: T3 by u0",
            "OVERRIDE WOULD HAVE BEEN A NO-GO: T4 by u0",
            "Missed: #2 road R2 set closed, from u1",
            "1 go, 1 no-go, 2 override, 0 invalid",
            "trust units' clocks")
        .doesNotContain("TYPED");
    audit(hub, "--after=7d", "--no-review").exitedWith(0);
  }

  @Test
  void aRecordThatDecideDidNotMakeIsListedHoweverTheDecisionsAreFound() {
    for (String how : List.of("--no-review", "--from-records")) {
      JsonNode found = audit(hub, how, "--json").exitedWith(1).json();

      assertThat(found.at("/findings/0/finding").asText()).isEqualTo("invalid");
      assertThat(found.at("/findings/0/ref").asText()).isEqualTo("TYPED");
      assertThat(found.path("decisions").asInt()).isEqualTo(5);
      assertThat(found.path("valid").asBoolean(true)).isFalse();
    }
  }

  @Test
  void anExportNeedsAProofToShowThatItLeavesNothingOut() {
    Path proof = temp.resolve("now.proof");
    Path export = temp.resolve("all.export");
    muster("prove", hub, "--fresh=60s", "-o", proof).exitedWith(0);
    muster("export", hub, "-o", export).exitedWith(0);

    JsonNode alone = audit(export, "--after=7d", "--json").exitedWith(3).json();
    JsonNode proved = audit(export, "--after=7d", "--json", "--at=" + proof).exitedWith(4).json();

    assertThat(alone.findValuesAsText("finding")).containsExactly("unknown", "unknown");
    assertThat(alone.findValuesAsText("so_far")).containsExactly("held", "no_go");
    assertThat(proved.findValuesAsText("finding")).containsExactly("held", "no_go");
  }

  @Test
  void badInputAndAnotherClustersIdAreRefused() {
    audit(hub, "--after=soon").exitedWith(2);
    audit(hub, "--at=" + temp).exitedWith(2);
    assertThat(muster("audit", hub, "--decisions", "--trust=" + "0".repeat(64)).exitedWith(1).out())
        .contains("another cluster");
  }

  private static Ran decide(String ref, String road, String how) {
    String requirement = "--require=road:" + road + ":state=open";
    return muster("decide", cluster.folder.unit(0), "--ref=" + ref, requirement, how);
  }

  private static Ran audit(Path source, String... more) {
    return muster(
        Stream.concat(
                Stream.of("audit", source, "--decisions", "--trust=" + cluster.folder.trust()),
                Stream.of(more))
            .toArray());
  }
}
