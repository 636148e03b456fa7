package muster.cli.read;

import static muster.cli.read.RunningCluster.muster;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import muster.cli.read.RunningCluster.Ran;
import muster.client.read.HubClient;
import muster.client.read.KeyDoubt;
import muster.client.read.Question;
import muster.client.read.ReadOptions;
import muster.client.read.Reading;
import muster.proof.merge.Page;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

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
  void lookAlikesDoNotCrowdOutTheDoubtsOnAKeyItself() throws IOException {
    String passing = "{'kind':'road','key':'R4','op':'log','value':1}";
    cluster.save(1, Collections.nCopies(KeyDoubt.ROWS + 1, passing).toArray(String[]::new));
    cluster.save(
        0,
        "{'kind':'road','key':'r4','op':'set','value':'closed','time':'2020-01-09'}",
        "{'kind':'road','key':'r4','op':'set','value':'open','time':'2020-01-02'}");

    Ran read = muster("query", cluster.folder.hub(0), "--kind=road", "--key=r4", "--fresh=60s");
    assertThat(read.out())
        .contains("is hidden by a different report", "has a log", "more doubts")
        .doesNotContain("by itself");
  }

  @Test
  void aProofFileThatNamesSomeDoubtsSaysThatThereAreMore() throws IOException {
    String row = "{'kind':'sheet','key':'k%1$d','op':'add','value':1,'id':'import:%1$016x:0'}";
    String[] rows = IntStream.range(0, 80).mapToObj(row::formatted).toArray(String[]::new);
    cluster.saveInVersion1(0, rows);
    cluster.saveInVersion1(1, rows);
    Path file = temp.resolve("sheet.proof");
    Path hub = cluster.folder.hub(0);
    Path trust = cluster.folder.trust();

    muster("query", hub, "--kind=sheet", "--fresh=60s", "-o", file).exitedWith(0);
    assertThat(muster("verify", file, "--trust", trust, "--json").json().findValuesAsText("cause"))
        .endsWith("more");
    assertThat(muster("verify", file, "--trust", trust).out()).contains("more doubts");

    muster("query", hub, "--kind=sheet", "--key=k7", "--fresh=60s", "-o", file).exitedWith(0);
    assertThat(muster("verify", file, "--trust", trust, "--json").json().findValuesAsText("cause"))
        .containsOnly("imported_twice");
  }

  @Test
  void eachPageHasTheDoubtsOnItsOwnKeys() throws IOException {
    String taken = "{'kind':'bin','key':'k%1$d','op':'add','value':-1,'id':'take:bin%1$d'}";
    cluster.saveInVersion1(
        0, IntStream.range(0, 5).mapToObj(taken::formatted).toArray(String[]::new));
    HubClient hub = cluster.client(0);
    Question question = Question.ofPrefix("bin", "").withLimit(2);

    Reading page = hub.query(question, ReadOptions.RECENT.withFresh(Duration.ofSeconds(60)));
    assertThat(page.doubts()).extracting(KeyDoubt::key).containsExactly("k0", "k1");
    page = hub.query(question.withCursor(page.cursor()), ReadOptions.RECENT);
    assertThat(page.doubts()).extracting(KeyDoubt::key).containsExactly("k2", "k3");
    page = hub.query(question.withCursor(page.cursor()), ReadOptions.RECENT);
    assertThat(page.doubts()).extracting(KeyDoubt::key).containsExactly("k4");
  }

  @Test
  void aSumThatIsOverdrawn() throws IOException {
    cluster.saveInVersion1(0, "{'kind':'stock','key':'fuel','op':'add','value':-40,'id':'take:1'}");
    for (String read : List.of("--prefix=", "--prefix=fu", "--json", "--format=csv")) {
      assertThat(muster("query", cluster.folder.hub(1), "--kind=stock", "--fresh=60s", read).out())
          .as(read)
          .contains("fuel is below zero");
    }
    requireDoubtUntilResolved("stock", "fuel", "<=10", "is below zero", "10");
  }

  @Test
  void aLateWaybillDoesNotAgeASum() throws IOException {
    cluster.save(
        0,
        "{'kind':'stock','key':'salt','op':'add','value':500}",
        "{'kind':'stock','key':'salt','op':'add','value':1,'time':'2090-01-02'}",
        "{'kind':'stock','key':'salt','op':'add','value':40,'time':'2020-01-02'}");
    decideOnAge("salt").exitedWith(0);
  }

  @Test
  void norDoesItHideATakeThatEmptiedTheDepotAfterAStocktake() throws IOException {
    String amount = "{'kind':'stock','key':'rope','op':'%s','value':%d,'time':'2020-01-0%d'%s}";
    cluster.saveInVersion1(
        0,
        amount.formatted("add", 100, 1, ""),
        amount.formatted("add", -80, 4, ",'id':'take:rope'"),
        amount.formatted("add", -20, 2, ""));
    cluster.save(1, amount.formatted("set", 80, 3, ""));
    decideOn("rope:>=80").exitedWith(1);

    cluster.save(1, amount.formatted("set", 80, 5, ""));
    decideOn("rope:>=80").exitedWith(0);

    Path hub = cluster.folder.hub(0);
    Path file = temp.resolve("rope.proof");
    muster("query", hub, "--kind=decision", "--fresh=60s", "-o", file).exitedWith(0);
    muster("verify", file, "--trust", cluster.folder.trust(), "--audit", hub, "--full")
        .exitedWith(0);
  }

  @Test
  void norDoesAStocktakeWhoseClockIsAhead() throws IOException {
    cluster.save(1, "{'kind':'stock','key':'nets','op':'set','value':80,'time':'2090-01-01'}");
    String amount = "{'kind':'stock','key':'nets','op':'add','value':%d}";
    cluster.save(0, amount.formatted(80), amount.formatted(-80));

    decideOn("nets:>=80").exitedWith(1);
  }

  @Test
  void aRowThatTheFirstReleaseTookBackIsNoReport() throws IOException {
    String row =
        "{'kind':'stock','key':'tarp','op':'add','value':%d,'id':'import:0123456789abcdef:%s'}";
    cluster.saveInVersion1(
        0,
        "{'kind':'stock','key':'tarp','op':'add','value':500,'time':'2020-01-02'}",
        row.formatted(7, "0"),
        row.formatted(-7, "undo:0"));

    decideOnAge("tarp").exitedWith(1);
  }

  @Test
  void norIfItIsDatedAfterItsUndo() throws IOException {
    String row =
        "{'kind':'stock','key':'tarp','op':'add','value':%d,'id':'import:0123456789abcdef:%s'%s}";
    cluster.saveInVersion1(
        0,
        "{'kind':'stock','key':'tarp','op':'add','value':500,'time':'2020-01-02'}",
        row.formatted(7, "0", ""),
        row.formatted(-7, "undo:0", ",'time':'2020-01-03'"));

    decideOnAge("tarp").exitedWith(1);
  }

  @Test
  void takesOfTheReleaseBeforeAreNoReports() throws IOException {
    String taken =
        "{'kind':'stock','key':'%s','op':'add','value':-1,'time':'" + Instant.now() + "'}";
    cluster.saveInVersion1(
        0,
        "{'kind':'stock','key':'oil','op':'add','value':500,'time':'2020-01-02'}",
        taken.formatted("T").replace("stock", "decision").replace("add", "log"),
        taken.formatted("soap"),
        taken.formatted("oil"));
    assertThat(decideOnAge("oil").exitedWith(1).out()).contains("days ago");

    cluster.saveInVersion1(1, taken.formatted("oil"));
    decideOnAge("oil").exitedWith(0);
  }

  @Test
  void norIsASheetThatWasTakenBack() throws IOException {
    cluster.save(0, "{'kind':'stock','key':'tea','op':'add','value':500,'time':'2020-01-02'}");
    Path sheet = Files.writeString(temp.resolve("tea.csv"), "item,amount\ntea,7\n");
    List<Object> command =
        List.of(
            "import",
            cluster.folder.unit(1),
            sheet,
            "--kind=stock",
            "--key=item",
            "--op=add",
            "--value=amount",
            "--wait=60s",
            "--hub",
            cluster.folder.hub(0));
    muster(command.toArray()).exitedWith(0);
    decideOnAge("tea").exitedWith(0);

    muster(Stream.concat(command.stream(), Stream.of("--undo")).toArray()).exitedWith(0);
    assertThat(decideOnAge("tea").exitedWith(1).out()).contains("days ago");
  }

  private static Ran decideOnAge(String key) {
    return decideOn(key + ":@age<=6h");
  }

  private static Ran decideOn(String requirement) {
    return muster(
        "decide",
        cluster.folder.unit(3),
        "--hub",
        cluster.folder.hub(0),
        "--ref=T",
        "--fresh=60s",
        "--wait=60s",
        "--require=stock:" + requirement);
  }

  @Test
  void anOlderReportThatIsAppendedLater() throws IOException {
    cluster.save(
        0,
        "{'kind':'road','key':'R2','op':'set','value':'closed','time':'2020-01-09'}",
        "{'kind':'road','key':'R2','op':'set','value':'open','time':'2020-01-02'}");
    requireDoubtUntilResolved("road", "R2", "=open", "is hidden by a different report", "\"open\"");
  }

  @Test
  void anIdThatARestoredUnitUsesAgain() throws IOException {
    cluster.save(2, "{'kind':'stock','key':'rice','op':'add','value':100,'id':'w-1'}");
    cluster.awaitCurrent(0);
    Files.move(cluster.folder.unit(2).resolve("data"), temp.resolve("lost"));
    cluster.saveAfterBeingAway(
        2, "{'kind':'stock','key':'rice','op':'add','value':-90,'id':'w-1'}");
    requireDoubtUntilResolved("stock", "rice", ">=10", "says otherwise", "10");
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
