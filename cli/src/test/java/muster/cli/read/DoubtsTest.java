package muster.cli.read;

import static muster.cli.read.RunningCluster.muster;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import muster.proof.merge.Page;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What no writer could know is told to readers, is no go, and is settled by {@code resolve}. */
class DoubtsTest {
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
  void aLookAlikeKey() throws IOException {
    cluster.save(0, "{'kind':'road','key':'R1','op':'set','value':'open'}");
    cluster.save(1, "{'kind':'road','key':'r 1','op':'set','value':'closed'}");
    assertThat(muster("query", cluster.folder.hub(0), "--kind", "road", "--fresh", "60s").out())
        .contains("looks like");
    requireDoubtUntilResolved("road", "R1", "=open", "\"road:r 1\", looks like", "\"open\"");
  }

  @Test
  void aLookAlikeSum() throws IOException {
    cluster.save(0, "{'kind':'stock','key':'water','op':'add','value':100}");
    cluster.save(1, "{'kind':'Stock','key':'water','op':'add','value':-90}");
    requireDoubtUntilResolved("stock", "water", ">=10", "adds up to -90", "10");
  }

  @Test
  void aLookAlikeLogOfSeveralPages() throws IOException {
    cluster.save(0, "{'kind':'road','key':'R3','op':'set','value':'open'}");
    String passing = "{'kind':'road','key':'r3','op':'log','value':1}";
    cluster.save(1, Collections.nCopies(Page.MAX_LIMIT + 1, passing).toArray(String[]::new));
    requireDoubtUntilResolved("road", "R3", "=open", "has a log", "\"open\"");
  }

  @Test
  void aSumThatIsOverdrawn() throws IOException {
    cluster.save(0, "{'kind':'stock','key':'fuel','op':'add','value':-40,'id':'take:1'}");
    requireDoubtUntilResolved("stock", "fuel", "<=10", "is below zero", "10");
  }

  @Test
  @ExpectedToFail("journal/bugs/late-waybill-ages-sum.md")
  void aLateWaybillDoesNotAgeASum() throws IOException {
    cluster.save(
        0,
        "{'kind':'stock','key':'salt','op':'add','value':500}",
        "{'kind':'stock','key':'salt','op':'add','value':40,'time':'2020-01-02'}");
    muster(
            "decide",
            cluster.folder.unit(3),
            "--hub",
            cluster.folder.hub(0),
            "--ref=T",
            "--fresh=60s",
            "--wait=60s",
            "--require=stock:salt:@age<=6h")
        .exitedWith(0);
  }

  @Test
  void anOlderReportThatIsAppendedLater() throws IOException {
    cluster.save(
        0,
        "{'kind':'road','key':'R2','op':'set','value':'closed','time':'2020-01-09'}",
        "{'kind':'road','key':'R2','op':'set','value':'open','time':'2020-01-02'}");
    requireDoubtUntilResolved("road", "R2", "=open", "is hidden by a report", "\"open\"");
  }

  @Test
  void anIdThatARestoredUnitUsesAgain() throws IOException {
    cluster.save(2, "{'kind':'stock','key':'rice','op':'add','value':100,'id':'w-1'}");
    cluster.awaitCurrent(0);
    Files.move(cluster.folder.unit(2).resolve("data"), temp.resolve("lost"));
    cluster.save(2, "{'kind':'stock','key':'rice','op':'add','value':-90,'id':'w-1'}");
    requireDoubtUntilResolved("stock", "rice", ">=10", "a different record has its id", "10");
  }

  @Test
  void aWriterIsToldOfAKeyThatLooksLikeItsLast() throws IOException {
    cluster.save(0, "{'kind':'site','key':'Gorkha','op':'log','value':1}");
    Path file =
        Files.writeString(
            temp.resolve("near.jsonl"),
            "{\"kind\":\"site\",\"key\":\"gorkha\",\"op\":\"log\",\"value\":1}");
    assertThat(muster("append", cluster.folder.unit(0), file).exitedWith(0).err())
        .contains("\"site:gorkha\" looks like \"site:Gorkha\"");
  }

  private static void requireDoubtUntilResolved(
      String kind, String key, String condition, String cause, String truth) {
    Path hub = cluster.folder.hub(0);
    Path dispatcher = cluster.folder.unit(3);
    Object[] query = {"query", hub, "--kind", kind, "--key", key, "--fresh", "60s"};
    Object[] decide = {
      "decide",
      dispatcher,
      "--hub",
      hub,
      "--ref",
      "T",
      "--fresh",
      "60s",
      "--require",
      kind + ":" + key + ":" + condition
    };
    assertThat(muster(query).out()).contains("IN DOUBT", cause);
    assertThat(muster(decide).exitedWith(1).out()).contains(cause);

    muster(
            "resolve",
            dispatcher,
            "--hub",
            hub,
            "--kind",
            kind,
            "--key",
            key,
            "--value",
            truth,
            "--fresh",
            "60s")
        .exitedWith(0);

    assertThat(muster(query).out())
        .doesNotContain("IN DOUBT")
        .contains(key + " " + truth.replace("\"", "") + ", from");
    muster(decide).exitedWith(0);
  }
}
