package muster.proof.merge;

import static java.nio.charset.StandardCharsets.UTF_8;
import static muster.proof.merge.Report.Status.COUNTED;
import static muster.proof.merge.Report.Status.EXCLUDED;
import static muster.proof.merge.Report.Status.REPEAT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import muster.proof.TestCluster;
import muster.proof.TestLog;
import muster.proof.log.Details;
import muster.proof.log.FieldRecord;
import muster.proof.log.Op;
import muster.proof.log.RecordId;
import muster.proof.roster.Roster;
import muster.proof.roster.RosterChange;
import org.junit.jupiter.api.Test;

/** The merge rules, one by one, as spec/merge.md states them. */
class MergeTest {
  private static final TestCluster CLUSTER = TestCluster.small();
  private static final TestLog U0 = CLUSTER.log(0);
  private static final TestLog U1 = CLUSTER.log(1);
  private static final Query VALUES = new Query.Values(Keys.all("k"), Page.FIRST);
  private static final Query HISTORY = new Query.History(Keys.all("k"), Page.FIRST);

  private Roster roster = CLUSTER.roster;

  @Test
  void sumsAreExactAndSayWhoAddedWhat() {
    String max = Long.toString(Long.MAX_VALUE);
    TestLog first = log(U0, add("a", max, ""), add("a", max, ""));
    Result.Sum sum = sum(first, log(U1, add("a", "-40", "")));

    assertThat(sum.total()).isEqualTo(new BigInteger("18446744073709551574"));
    assertThat(sum.parts())
        .containsExactly(
            new Part(U0.unit(), new BigInteger("18446744073709551614"), 2, 1, 7),
            new Part(U1.unit(), BigInteger.valueOf(-40), 1, 0, 7));
  }

  /** If each add of a name had all the others read again, this would not end. */
  @Test
  void oneNameOnVeryManyAddsCountsOnce() {
    FieldRecord named =
        FieldRecord.of(
            "k",
            "a",
            Op.ADD,
            7,
            "",
            List.of(),
            new byte[] {'5'},
            new byte[0],
            Details.NONE.withName("WB-1"));

    assertThat(sum(U0.plus(Collections.nCopies(50_000, named))).total()).isEqualTo(5);
  }

  @Test
  void aRequestIdCountsOnceForEachUnitAcrossKeys() {
    TestLog retried = log(U0, add("a", "1", "x"), add("a", "10", "x"), add("b", "100", "x"));
    TestLog other = log(U1, add("a", "1000", "x"));

    assertThat(sum(retried, other).total()).isEqualTo(1001);
    assertThat(statuses(retried, other)).containsExactly(COUNTED, REPEAT, COUNTED, REPEAT);
  }

  @Test
  void branchesShareTheirCommonRecordsAndTheLowestIdKeepsARequestId() {
    TestLog backup = log(U0, add("a", "1", ""));
    TestLog original = log(backup, add("a", "10", ""), add("a", "100", "x"));
    TestLog restored = log(backup, add("a", "1000", "x"));

    assertThat(sum(original).total()).isEqualTo(111);
    assertThat(sum(original, restored).total()).isEqualTo(1011);
  }

  @Test
  void aUnitDated2035ThatCorrectsItsClockReopensTheRoad() {
    Result.Latest road = latest(log(U0, set("closed", 2_051_222_400_000L), set("open", 5)));

    assertThat(road.winner().content().valueText()).isEqualTo("open");
    assertThat(road.contested()).isFalse();
  }

  @Test
  void unitsThatDifferContestAKeyUntilOneSupersedes() {
    TestLog closed = log(U0, set("closed", 9));
    TestLog open = log(U1, set("open", 5));
    assertThat(latest(closed, open).contested()).isTrue();
    assertThat(latest(closed, open).winner().id()).isEqualTo(lastId(closed));

    Result.Latest settled = latest(closed, log(open, set("open", 6, lastId(closed))));
    assertThat(settled.contested()).isFalse();
    assertThat(settled.winner().content().valueText()).isEqualTo("open");
  }

  @Test
  void unitsThatAgreeDoNotContestAndTheHighestIdBreaksATie() {
    TestLog second = log(U1, set("open", 5));
    Result.Latest road = latest(log(U0, set("open", 5)), second);

    assertThat(road.contested()).isFalse();
    assertThat(road.winner().id()).isEqualTo(lastId(second));
  }

  @Test
  void eachBranchHasItsOwnLatest() {
    TestLog backup = log(U0, set("closed", 1));
    TestLog silent = log(backup, add("z", "1", ""));

    assertThat(latest(silent, log(backup, set("open", 2))).candidates())
        .extracting(candidate -> candidate.content().valueText())
        .containsExactly("closed", "open");
    assertThat(latest(silent, log(backup, add("z", "2", ""))).candidates()).hasSize(1);
  }

  @Test
  void aKeyWhoseCandidatesAreAllSupersededIsAbsentAndNoEarlierValueReturns() {
    TestLog road = log(U0, set("open", 1), set("closed", 2));
    FieldRecord elsewhere = record("other", Op.LOG, "1", 0, "", lastId(road));

    assertThat(merge(VALUES, road, log(U1, elsewhere)).results())
        .extracting(result -> result.series().key())
        .containsExactly("other");
  }

  @Test
  void aSupersededRecordStillSupersedesButARepeatDoesNot() {
    TestLog first = log(U0, set("a", 1));
    TestLog second = log(U1, set("b", 1, lastId(first)));
    TestLog third = log(CLUSTER.log(2), set("c", 1, lastId(second)));
    assertThat(latest(first, second, third).candidates()).hasSize(1);

    TestLog repeat = log(U1, add("z", "1", "x"), record("z", Op.ADD, "1", 0, "x", lastId(first)));
    assertThat(latest(first, repeat).candidates()).hasSize(1);
  }

  @Test
  void supersedingMarksALogRecordAndLeavesASumAlone() {
    TestLog added = log(U0, add("a", "5", ""));
    TestLog logged = log(added, record("b", Op.LOG, "1", 0, ""));
    TestLog fix = log(U1, record("b", Op.LOG, "2", 0, "", lastId(added), lastId(logged)));

    assertThat(sum(logged, fix).total()).isEqualTo(5);
    assertThat(((Result.Log) merge(VALUES, logged, fix).results().get(1)).reports())
        .extracting(Report::superseded)
        .containsExactly(true, false);
  }

  @Test
  void onlyThePrefixesOfACutOffCount() {
    TestLog shared = log(U0, add("a", "1", ""));
    TestLog honest = log(shared, add("a", "10", ""), add("a", "100", "x"));
    TestLog stolen = log(shared, add("a", "1000", "x"));
    roster = roster.apply(new RosterChange.Revoke(honest.entry()).toRecord(0));

    TestLog late = log(honest, add("a", "10000", ""));
    assertThat(sum(late, stolen).total()).isEqualTo(111);
    assertThat(statuses(late)).containsExactly(COUNTED, COUNTED, COUNTED, EXCLUDED);
  }

  @Test
  void whileNoEntryIncludesTheCutOffAllBelowItsLastPositionCounts() {
    TestLog honest = log(U0, add("a", "1", ""), add("a", "10", ""));
    roster = roster.apply(new RosterChange.Revoke(honest.entry()).toRecord(0));

    assertThat(statuses(honest.prefix(1))).containsExactly(COUNTED);
    assertThat(statuses(log(honest.prefix(1), add("a", "7", ""), add("a", "8", ""))))
        .containsExactly(COUNTED, EXCLUDED, EXCLUDED);
  }

  @Test
  void aLastWordIsOverruledOnlyByAnotherUnit() {
    TestLog closed = log(U0, set("closed", 1));
    TestLog open = log(U1, set("open", 2));
    FieldRecord elsewhere = record("other", Op.LOG, "1", 3, "", lastId(closed), lastId(open));

    Answer answer =
        merge(
            new Query.Overruled(Keys.all("k"), Page.FIRST),
            closed,
            log(open, elsewhere, add("a", "1", "")));

    assertThat(answer.results()).hasSize(1);
    assertThat(((Result.Latest) answer.results().getFirst()).candidates())
        .extracting(Candidate::id)
        .containsExactly(lastId(closed));
  }

  @Test
  void underTheFirstRuleOnlyEntriesShorterThanAnAbsentCutOffCount() {
    TestLog honest = log(U0, add("a", "1", ""), add("a", "10", ""));
    roster = roster.apply(TestCluster.revokeByFirstRule(honest.entry()));

    assertThat(statuses(honest.prefix(1))).containsExactly(COUNTED);
    assertThat(statuses(log(honest.prefix(1), add("a", "7", ""))))
        .containsExactly(EXCLUDED, EXCLUDED);
  }

  @Test
  void keysComeInTheOrderOfTheirUtf8Bytes() {
    List<String> keys = List.of("", "a", "a\0", "ab", "\uffee", "\ud83d\ude00");
    TestLog log = U0.plus(keys.reversed().stream().map(key -> add(key, "1", "")).toList());

    assertThat(merge(VALUES, log).results())
        .extracting(result -> result.series().key())
        .isEqualTo(keys);
  }

  @Test
  void aHugeLogKeyComesInPagesBoundedByRowsAndByBytes() {
    String value = "1".repeat(300_000);
    TestLog log =
        U0.plus(IntStream.range(0, 10).mapToObj(i -> record("a", Op.LOG, value, i, "")).toList());

    assertThat(pages(Page.first(3), log))
        .containsExactly(
            List.of(0L, 1L, 2L), List.of(3L, 4L, 5L), List.of(6L, 7L, 8L), List.of(9L));
    assertThat(pages(Page.FIRST, log))
        .containsExactly(List.of(0L, 1L, 2L, 3L), List.of(4L, 5L, 6L, 7L), List.of(8L, 9L));
  }

  @Test
  void aUnitsRecordsComeInOrderAndWholeIfAsked() {
    byte[] one = {'1'};
    TestLog log =
        log(U0, set("x", 1), add("a", "1", "id"))
            .plus(List.of(FieldRecord.of("j", "", Op.LOG, 0, "", List.of(), one, one)));
    Answer answer = merge(new Query.Unit(U0.unit(), 1, Page.FIRST.withBlobs()), log, U1.plus(4));

    assertThat(answer.results())
        .extracting(result -> ((Report) result).toRecord())
        .isEqualTo(log.records().subList(1, 3));
  }

  @Test
  void theOrderOfUnitsAndBranchesNeverChangesAnAnswer() {
    TestLog backup = log(U0, set("a", 1), add("a", "1", "x"));
    TestLog other = log(U1, set("b", 1), add("a", "2", "x"));
    List<TestLog> branches =
        new ArrayList<>(
            List.of(
                log(backup, add("a", "4", "y"), set("c", 1, lastId(other.prefix(1)))),
                log(backup, add("a", "8", "y"), add("a", "16", "x")),
                log(U0, add("a", "32", "y"))));
    List<Answer> answers = new ArrayList<>();
    Random random = new Random(1);
    for (int i = 0; i < 20; i++) {
      Collections.shuffle(branches, random);
      List<TestLog> logs = new ArrayList<>(branches);
      logs.add(random.nextBoolean() ? 0 : logs.size(), other);
      answers.add(merge(VALUES, logs.toArray(TestLog[]::new)));
    }
    assertThat(answers).containsOnly(answers.getFirst());
  }

  @Test
  void refusesRecordsThatAreNotThoseOfTheFrontier() {
    TestLog log = U0.plus(1, 2);
    for (TestLog given : List.of(U0, U0.plus(1), U0.plus(1, 3), U0.plus(1, 2, 3))) {
      Merge merge = new Merge(VALUES, TestCluster.frontier(List.of(log)), roster);
      assertThatThrownBy(
              () -> {
                given.records().forEach(record -> merge.add(log.entry(), record));
                merge.finish();
              })
          .isInstanceOf(IllegalArgumentException.class);
    }
  }

  private List<List<Long>> pages(Page first, TestLog log) {
    List<List<Long>> pages = new ArrayList<>();
    for (Page page = first; page != null; ) {
      Answer answer = merge(VALUES.with(page), log);
      List<Report> reports = ((Result.Log) answer.results().getFirst()).reports();
      pages.add(reports.stream().map(report -> report.id().position()).toList());
      page = answer.next() == null ? null : page.startingAfter(answer.next());
    }
    return pages;
  }

  @Test
  void aRecordThatLosesItsIdToADifferentOneIsInDoubtUntilItIsSuperseded() {
    TestLog retried = log(U0, add("a", "1", "x"), add("a", "1", "x"));
    TestLog lost = log(retried, add("b", "-90", "x"));
    TestLog restored = log(U0, add("c", "5", "y"), add("b", "-7", "x"));

    assertThat(doubts("a", lost)).isEmpty();
    assertThat(doubts("b", lost)).containsExactly("b -90");
    assertThat(doubts("b", retried, restored)).containsExactly("b -7");
    assertThat(doubts("b", log(lost, record("b", Op.ADD, "-90", 7, "z", lastId(lost))))).isEmpty();
  }

  @Test
  void aReportThatAnOlderOneHidesIsInDoubtUntilANewerOneComes() {
    TestLog hidden = log(U0, set("closed", 9), set("flooded", 4), set("open", 5));

    assertThat(doubts("road", hidden)).containsExactly("road closed");
    assertThat(doubts("road", log(hidden, set("open", 10)))).isEmpty();
    assertThat(doubts("road", hidden, log(U1, set("open", 6, lastId(hidden))))).isEmpty();
  }

  @Test
  void rowsThatTwoUnitsImportedAreInDoubtInAnyOrder() {
    String batch = "import:0123456789abcdef:";
    TestLog first = log(U0, add("a", "1", batch + 0), add("b", "2", batch + 1));
    TestLog second = log(U1, add("b", "2", batch + 0), add("a", "1", batch + 1));

    assertThat(doubts("a", first)).isEmpty();
    assertThat(doubts("a", first, second)).containsExactly("a 1", "a 1");
  }

  @Test
  void keysThatDifferOnlyInFormSpacingOrCaseLookAlike() {
    String key = "L\u00e9og\u00e2ne-1";
    for (String alike :
        List.of(
            "Le\u0301oga\u0302ne-1",
            "L\u00c9OG\u00c2NE-1",
            " L\u00e9og\u00e2ne\u00a0- 1\n",
            "L\u00e9og\u200b\u00e2ne\u2013\uff11")) {
      assertThat(doubts(key, log(U0, add(key, "1", ""), add(alike, "2", ""))))
          .containsExactly(alike + " 2");
    }
    assertThat(doubts(key, log(U0, add(key + "0", "2", "")))).isEmpty();
  }

  private List<String> doubts(String key, TestLog... logs) {
    return merge(new Query.Doubts(Keys.one("k", key), Page.FIRST), logs).results().stream()
        .map(doubt -> ((Result.Doubt) doubt).subject())
        .map(row ->
            row.series().key()
                + " "
                + (row instanceof Report report
                    ? report.content().valueText()
                    : ((Result.Sum) row).total()))
        .toList();
  }

  private Answer merge(Query query, TestLog... logs) {
    Merge merge = new Merge(query, TestCluster.frontier(List.of(logs)), roster);
    for (TestLog log : logs) {
      log.records().forEach(record -> merge.add(log.entry(), record));
    }
    return merge.finish();
  }

  private Result.Sum sum(TestLog... logs) {
    return (Result.Sum) merge(VALUES, logs).results().getFirst();
  }

  private Result.Latest latest(TestLog... logs) {
    return (Result.Latest) merge(VALUES, logs).results().getFirst();
  }

  private List<Report.Status> statuses(TestLog... logs) {
    return merge(HISTORY, logs).results().stream().map(row -> ((Report) row).status()).toList();
  }

  private static TestLog log(TestLog base, FieldRecord... records) {
    return base.plus(List.of(records));
  }

  private static RecordId lastId(TestLog log) {
    return new RecordId(log.unit(), log.size() - 1, log.entry().root());
  }

  private static FieldRecord add(String key, String amount, String requestId) {
    return record(key, Op.ADD, amount, 7, requestId);
  }

  private static FieldRecord set(String value, long timeMillis, RecordId... supersedes) {
    return record("road", Op.SET, value, timeMillis, "", supersedes);
  }

  private static FieldRecord record(
      String key, Op op, String value, long timeMillis, String requestId, RecordId... supersedes) {
    return FieldRecord.of(
        "k",
        key,
        op,
        timeMillis,
        requestId,
        List.of(supersedes),
        value.getBytes(UTF_8),
        new byte[0]);
  }
}
