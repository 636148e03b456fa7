package muster.cli.admin;

import static muster.cli.read.RunningCluster.PATIENCE;
import static muster.cli.read.RunningCluster.eventually;
import static muster.cli.read.RunningCluster.muster;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import muster.client.read.ChangeFilter;
import muster.client.read.ChangeStream;
import muster.client.read.Changes;
import muster.client.read.FeedCursor;
import muster.client.read.HubClient;
import muster.client.read.KeyDoubt;
import muster.client.read.Question;
import muster.client.read.ReadOptions;
import muster.client.unit.Unit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A follower is told whenever a record that it was given stops counting. */
class FollowerTruthTest extends OnAFreshCluster {
  private static final ChangeFilter SUPPLY = ChangeFilter.ofKind("supply");
  private static final ReadOptions FRESH = ReadOptions.RECENT.withFresh(PATIENCE);
  private static final String WAYBILL =
      "{'kind':'supply','key':'water','op':'add','value':500,'id':'w'}";

  @BeforeEach
  void start() throws IOException {
    site.start("h0", "h1", "h2");
    site.add("u0", "60s", 1).exitedWith(0);
  }

  @Test
  void aRetryOnALowerBranchMakesAListedRecordARepeat() throws Exception {
    site.copy("u0", "restored");
    site.add("u0", "60s", 2).exitedWith(0);
    site.append("u0", "60s", WAYBILL).exitedWith(0);
    FeedCursor cursor = page("h0", null).cursor();
    site.stop("h0", "h1", "h2");
    site.append("restored", "0s", WAYBILL).exitedWith(3);
    site.start("h0", "h1");
    muster("flush", site.dir("restored"), "--wait", "60s");
    assertThat(site.total("h0")).isEqualTo(503);

    assertThat(page("h0", cursor).rosterChanged()).isTrue();
  }

  @Test
  void aRecordOfAnotherKindSupersedesAListedOne() throws IOException {
    String id =
        hub("h0")
            .query(Question.historyOf("supply", "water"), FRESH)
            .results()
            .getFirst()
            .path("record_id")
            .asText();
    String note = "{'kind':'note','key':'k','op':'log','value':1,'supersedes':[%s]}";
    FeedCursor cursor = page("h0", null).cursor();
    site.append("u1", "60s", note.formatted("")).exitedWith(0);
    assertThat(page("h0", cursor).rosterChanged()).isFalse();

    site.append("u1", "60s", note.formatted("'" + id + "'")).exitedWith(0);
    assertThat(page("h0", cursor).rosterChanged()).isTrue();
  }

  @Test
  void aHubThatLacksTheCursorsRevocationListsNothing() throws Exception {
    site.total("h0");
    site.stop("h0");
    site.sign("revoke", "u0", "--keep=1", "--hub", site.dir("h1")).exitedWith(0);
    site.submit("h1").exitedWith(0);
    FeedCursor cursor = page("h1", null).cursor();
    site.stop("h1", "h2");
    site.start("h0").add("u0", "0s", 500).exitedWith(3);
    try (Unit _ = Unit.open(site.dir("u0"))) {
      eventually(
          () -> hub("h0").query(Question.ofKey("supply", "water"), ReadOptions.RECENT),
          read -> read.results().getFirst().path("value").asInt() == 501);
    }

    assertThat(hub("h0").changes(SUPPLY, cursor, ReadOptions.RECENT).reading().results()).isEmpty();
  }

  @Test
  void aCutOffThatArrivesLateExcludesAListedRecord() throws Exception {
    site.copy("u0", "thief");
    site.total("h0");
    site.stop("h1", "h2");
    site.add("u0", "0s", 2, 3).exitedWith(3);
    try (Unit _ = Unit.open(site.dir("u0"))) {
      eventually(() -> hub("h0").status().records(), records -> records == 3);
      eventually(
          () -> site.sign("revoke", "u0", "--keep=3", "--unsaved", "--hub", site.dir("h0")),
          ran -> ran.exitCode() == 0);
    }
    site.stop("h0");
    site.start("h1", "h2").add("thief", "60s", 500).exitedWith(0);
    site.submit("h1").exitedWith(0);
    FeedCursor before = page("h1", null).cursor();
    site.add("u1", "60s", 0).exitedWith(0);
    Changes resting = page("h1", before);
    assertThat(resting.reading().doubts())
        .extracting(KeyDoubt::cause)
        .containsExactly(KeyDoubt.Cause.LACKED_CUT_OFF);
    FeedCursor cursor = resting.cursor();
    site.start("h0");
    eventually(() -> site.total("h1"), total -> total == 6);

    assertThat(page("h1", cursor).rosterChanged()).isTrue();
  }

  @Test
  void aNeedToBeFreshHoldsUntilAPageMeetsIt() throws IOException {
    Path cursor = root.resolve("cursor");
    muster("query", site.dir("h0"), "--kind=supply", "--fresh=60s", "--cursor", cursor)
        .exitedWith(0);
    FeedCursor start = page("h0", null).cursor();
    site.add("u0", "60s", new int[10_500]).exitedWith(0);
    site.total("h0");
    site.stop("h1", "h2");

    muster("query", site.dir("h0"), "--kind=supply", "--fresh=1s", "--cursor", cursor)
        .exitedWith(3);
    ReadOptions brief = ReadOptions.RECENT.withFresh(Duration.ofMillis(100));
    try (ChangeStream events = hub("h0").follow(SUPPLY, start, brief)) {
      for (int i = 0; i < 3; i++) {
        assertThat(events.next().reading().provisional()).isTrue();
      }
    }
  }

  @Test
  void aDoubleImportIsInDoubtForFollowersAndAListThatIsCutShortSaysSo() throws IOException {
    FeedCursor cursor = page("h0", null).cursor();
    Path sheet = root.resolve("sheet.csv");
    Files.writeString(
        sheet,
        IntStream.range(0, 150)
            .mapToObj(i -> "k" + i + ",1")
            .collect(Collectors.joining("\n", "k,n\n", "")));
    for (String unit : new String[] {"u0", "u1"}) {
      muster("import", site.dir(unit), sheet, "--kind=supply", "--op=add", "--key=k", "--value=n")
          .exitedWith(0);
    }

    assertThat(page("h0", cursor).reading().doubts())
        .extracting(KeyDoubt::cause)
        .contains(KeyDoubt.Cause.IMPORTED_TWICE);
    assertThat(hub("h0").query(Question.ofPrefix("supply", ""), FRESH).doubts())
        .extracting(KeyDoubt::cause)
        .contains(KeyDoubt.Cause.MORE);
  }

  @Test
  void aPlainAmountThatOverdrawsASumOrLooksLikeAnotherIsInDoubtForFollowers() throws IOException {
    String amount = "{'kind':'supply','key':'%s','op':'add','value':%d,'id':'%s'}";
    site.append("u0", "60s", amount.formatted("rice", 100, "a")).exitedWith(0);
    muster(
            "decide",
            site.dir("u0"),
            "--ref=T",
            "--take=supply:rice=80",
            "--override=no hub",
            "--wait=60s")
        .exitedWith(4);
    FeedCursor cursor = page("h0", null).cursor();

    site.append("u1", "60s", amount.formatted("rice", -50, "b")).exitedWith(0);
    site.append("u1", "60s", amount.formatted("Water", 5, "c")).exitedWith(0);

    assertThat(page("h0", cursor).reading().doubts())
        .extracting(KeyDoubt::cause)
        .containsExactlyInAnyOrder(KeyDoubt.Cause.OVERDRAWN, KeyDoubt.Cause.LOOK_ALIKE);
  }

  private Changes page(String hub, FeedCursor cursor) throws IOException {
    return hub(hub).changes(SUPPLY, cursor, FRESH);
  }

  private HubClient hub(String name) throws IOException {
    return HubClient.open(site.dir(name));
  }

  @Test
  void aFollowerOfOneUnitIsToldWhenAnotherSupersedesItsRecord() throws IOException {
    var ofUnit = new ChangeFilter(null, null, null, "u0", 0, false);
    String id =
        hub("h0")
            .query(Question.ofUnit("u0", 0), FRESH)
            .results()
            .getFirst()
            .path("record_id")
            .asText();
    FeedCursor cursor = hub("h0").changes(ofUnit, null, FRESH).cursor();

    site.append(
            "u1",
            "60s",
            "{'kind':'note','key':'k','op':'log','value':1,'supersedes':['" + id + "']}")
        .exitedWith(0);

    assertThat(hub("h0").changes(ofUnit, cursor, FRESH).rosterChanged()).isTrue();
  }

  @Test
  void aCursorThatIsPastARecordWhichWasNeverSavedIsToldToReadAgain() throws Exception {
    site.copy("u0", "restored");
    site.stop("h1", "h2");
    site.add("u0", "0s", 2).exitedWith(3);
    try (Unit _ = Unit.open(site.dir("u0"))) {
      eventually(
          () -> hub("h0").query(Question.ofKey("supply", "water"), ReadOptions.RECENT),
          read -> read.results().stream().anyMatch(sum -> sum.path("value").asInt() == 3));
    }
    FeedCursor cursor = hub("h0").changes(SUPPLY, null, ReadOptions.RECENT).cursor();
    site.stop("h0");
    site.start("h1", "h2").add("restored", "60s", 7).exitedWith(0);

    assertThat(page("h1", cursor).rosterChanged()).as("while it may still come").isFalse();
    assertThat(eventually(() -> page("h1", cursor), Changes::rosterChanged).reading().provisional())
        .isTrue();
  }

  @Test
  void changesOfAUnitStartAtThePositionThatWasAskedFor() throws IOException {
    Path proof = root.resolve("proof");
    muster("prove", site.dir("h0"), "--fresh=60s", "-o", proof).exitedWith(0);
    site.add("u0", "60s", 1, 1, 1).exitedWith(0);

    var page =
        muster(
                "query",
                site.dir("h0"),
                "--unit=u0",
                "--from=2",
                "--since",
                proof,
                "--fresh=60s",
                "--json")
            .json();

    assertThat(page.path("results").findValuesAsText("seq")).containsExactly("2", "3");
  }
}
