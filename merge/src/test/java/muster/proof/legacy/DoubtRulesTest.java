package muster.proof.legacy;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import muster.proof.TestCluster;
import muster.proof.TestLog;
import muster.proof.crypto.Hash;
import muster.proof.log.FieldRecord;
import muster.proof.log.Op;
import muster.proof.log.RecordId;
import muster.proof.merge.DoubtRules;
import muster.proof.merge.Keys;
import muster.proof.merge.Merge;
import muster.proof.merge.Page;
import muster.proof.merge.Query;
import muster.proof.merge.Report;
import muster.proof.merge.Restatement;
import muster.proof.merge.Result;
import muster.proof.merge.SheetSample;
import muster.proof.roster.Roster;
import muster.proof.roster.RosterChange;
import org.junit.jupiter.api.Test;

/** Each story is judged by both versions of the rules, since old answers are still audited. */
class DoubtRulesTest {
  private static final String SHEET = "0123456789abcdef";
  private static final String EDITED = "fedcba987654321000c0ffee";
  private static final String NONE = "";

  private static final TestCluster CLUSTER = TestCluster.small();
  private static final TestLog U0 = CLUSTER.log(0);
  private static final TestLog U1 = CLUSTER.log(1);
  private static final TestLog U2 = CLUSTER.log(2);

  private Roster roster = CLUSTER.roster;
  private final TestLog first = log(U0, rows(SHEET, 100));
  private final TestLog second = log(U1, rows(SHEET, 100));

  @Test
  void aThirdImportOfACorrectedSheetIsInDoubt() {
    TestLog corrected = log(first, correction(1, -100, lastId(first), lastId(second)));
    TestLog third = log(U2, sampled(SHEET, 100, 1));

    expect(NONE, NONE, corrected, second);
    expect(NONE, "100", corrected, second, third);
    expect(NONE, NONE, corrected, second, log(third, correction(2, -100, lastId(third))));
    expect(NONE, NONE, corrected, second, log(third, undo(SHEET, -100, "0", lastId(third))));
  }

  @Test
  void rowsThatAreTakenBackByHandAreInNoDoubt() {
    expect(NONE, NONE, first, log(second, record("a", Op.ADD, "-100", 7, "", lastId(second))));
  }

  @Test
  void aReplacementDoublesWhatItsEarlierVersionsDid() {
    TestLog edited = log(second, undo(SHEET, -100, EDITED, lastId(second)), rows(EDITED, 101));
    String again = "1".repeat(24);
    TestLog twice = log(edited, undo(EDITED, -101, again, lastId(edited)), rows(again, 102));

    expect(NONE, "100 101", first, edited);
    expect(NONE, "100 102", first, twice);
    expect(NONE, NONE, log(first, undo(SHEET, -100, "0", lastId(first))), twice);
  }

  @Test
  void soDoesOneThatTheReleaseBeforeWrote() {
    FieldRecord opposite =
        record("a", Op.ADD, "-100", 7, "import:" + SHEET + ":undo:0", lastId(second));
    String successor = "f".repeat(16) + SharedIds.suffixOf(SHEET);
    TestLog otherSheet = log(second, rows("e".repeat(16), 100), opposite);

    expect(NONE, "100 101", first, log(second, opposite, rows(successor, 101)));
    expect(NONE, NONE, first, otherSheet);
  }

  @Test
  void sheetsThatShareHalfTheirRowsAreInDoubt() {
    TestLog original = log(U0, sampled(SHEET, 100, 1, 2, 3, 4));
    TestLog edited = log(U1, sampled(EDITED, 101, 1, 2, 5, 6));
    String again = "1".repeat(24);

    expect(NONE, "100 101", original, edited);
    expect(
        NONE,
        "100 102",
        original,
        log(edited, undo(EDITED, -101, again, lastId(edited)), sampled(again, 102, 7)));
    expect(NONE, NONE, original, log(edited, undo(EDITED, -101, "0", lastId(edited))));
    expect(NONE, NONE, original, log(U1, sampled(EDITED, 101, 1)));
    expect(NONE, NONE, log(original, sampled(EDITED, 101, 1, 2, 3, 5)));
    expect(NONE, NONE, log(U0, sampled(SHEET, 100)), log(U1, sampled(EDITED, 101)));
  }

  @Test
  void aRowWithASampleIsARetryOfTheSameRowWithNone() {
    expect(NONE, NONE, log(first, sampled(SHEET, 100, 1, 2)));
  }

  @Test
  void anotherSheetAfterAnUndoIsInNoDoubt() {
    expect(
        NONE, NONE, first, log(second, undo(SHEET, -100, "0", lastId(second)), rows(EDITED, 100)));
  }

  @Test
  void rowsThatAreBothCorrectedAndUndoneAreInDoubt() {
    TestLog corrected = log(first, correction(1, -99, lastId(first), lastId(second)));
    TestLog undone = log(second, undo(SHEET, -100, "0", lastId(second)));

    expect(NONE, "-100 -99", corrected, undone);
    expect(
        NONE, NONE, log(corrected, correction(2, 99, lastId(corrected), lastId(undone))), undone);
  }

  @Test
  void aCorrectionOfNothingVouchesForItsRowsToo() {
    TestLog corrected = log(first, correction(1, 0, lastId(first), lastId(second)));

    expect(NONE, "-100 0", corrected, log(second, undo(SHEET, -100, "0", lastId(second))));
    expect(NONE, NONE, corrected, log(second, bareUndo(SHEET, -100)));
  }

  @Test
  void twoCorrectionsOfOneDoubtAreInDoubtWhateverTheirNames() {
    RecordId[] both = {lastId(first), lastId(second)};
    TestLog one = log(first, correction(1, -100, both));
    TestLog other = log(second, correction(2, -99, both));

    expect(NONE, "-100 -99", one, other);
    expect(NONE, NONE, log(one, correction(3, 99, lastId(one), lastId(other))), other);
  }

  @Test
  void lookAlikeSumsThatAreResolvedInOppositeDirectionsAreInDoubt() {
    TestLog capital = log(U0, record("A", Op.ADD, "100", 7, ""));
    TestLog small = log(U1, record("a", Op.ADD, "50", 7, ""));
    TestLog toCapital = log(capital, record("A", Op.ADD, "0", 8, ""), seeing(1, -50, small));
    TestLog toSmall = log(small, seeing(2, 50, small), record("A", Op.ADD, "-100", 8, ""));

    expect("0", "-50 0 50", toCapital, toSmall);
  }

  @Test
  void correctionsAreInDoubtUnlessOneSawTheOther() {
    TestLog one = log(U1, seeing(1, 5, first));

    expect(NONE, NONE, first, one, log(U2, seeing(2, 6, first, one)));
    expect(NONE, "5 6", first, one, log(U2, seeing(2, 6, first)));
    expect(NONE, "5 6", first, one, log(U2, correction(2, 6)));
    expect(NONE, NONE, log(U1, correction(1, 5)), log(U2, correction(2, 6)));
  }

  @Test
  void aCorrectionIsInDoubtOnceARevocationExcludesWhatItSaw() {
    TestLog robbed = log(first, record("a", Op.ADD, "-1000", 7, ""));
    TestLog corrected = log(U1, seeing(1, 1000, robbed));

    revoke(robbed);
    expect(NONE, NONE, robbed, corrected);
    revoke(first);
    expect(NONE, "1000", robbed, corrected);
    expect(NONE, "1000", first, corrected);
    expect(NONE, NONE, robbed, log(U1, seeing(1, 5, first)));
    revoke(U0);
    expect(NONE, "1000", robbed, corrected);
  }

  @Test
  void anUndoOfRowsThatACorrectionSawIsInDoubt() {
    TestLog undone = log(first, undo(SHEET, -100, "0", lastId(first)));

    expect(NONE, "-100 5", undone, log(U1, seeing(1, 5, first)));
    expect(NONE, NONE, undone, log(U1, seeing(1, 5, undone)));
    expect(NONE, NONE, undone, log(U1, seeing(1, 5)));
  }

  @Test
  void soIsOneOnABranchThatItDidNotSeeAndThatBranchCanEndIt() {
    TestLog longer = log(first, record("a", Op.ADD, "1", 7, ""), record("a", Op.ADD, "2", 7, ""));
    TestLog undone = log(first, undo(SHEET, -100, "0", lastId(first)));

    TestLog corrected = log(U1, seeing(1, 5, longer));
    expect(NONE, "-100 5", undone, longer, corrected);

    FieldRecord bare = correction(2, 95);
    SeenSum seen = seen(roster, undone, longer, corrected);
    List<RecordId> both = List.of(lastId(undone), lastId(corrected));
    FieldRecord ending =
        FieldRecord.of("k", "a", Op.ADD, 7, bare.requestId(), both, bare.value(), seen.encode());
    expect(NONE, NONE, log(undone, ending), longer, corrected);
  }

  @Test
  void aLookAlikeSumOfZeroBringsItsOwnDoubts() {
    FieldRecord row = record("A", Op.ADD, "100", 7, "import:" + SHEET + ":0");

    expect("0", "0 100 100", log(U0, row), log(U1, row, record("A", Op.ADD, "-200", 8, "")));
  }

  @Test
  void aWithdrawnReportThatARetryOnAnotherBranchBringsBackIsInDoubt() {
    FieldRecord open = record("a", Op.SET, "open", 7, "x");
    TestLog reported = log(U0, record("b", Op.SET, "1", 7, ""), open);
    TestLog withdrawn = log(reported, record("b", Op.SET, "open", 8, "", lastId(reported)));
    TestLog retried = log(U0, open);

    expect(NONE, "open", withdrawn, retried);
    expect(NONE, NONE, reported, retried);
    expect(NONE, NONE, withdrawn, retried, log(U1, set("closed", 9, lastId(retried))));
  }

  @Test
  void whatAThiefMayHaveWithdrawnIsInDoubtWhileTheCutOffIsLacking() {
    TestLog closed = log(U0, set("closed", 5));
    TestLog withdrawn = log(closed, record("b", Op.SET, "1", 6, "", lastId(closed)));
    TestLog lookAlike = log(U1, record("A", Op.SET, "shut", 5, ""));
    TestLog buried = log(U0, record("b", Op.SET, "1", 6, "", lastId(lookAlike)));

    revoke(withdrawn);
    expect(NONE, NONE, withdrawn);
    revoke(log(withdrawn, set("lost", 7)));
    expect(NONE, "closed", withdrawn);
    expect(NONE, NONE, withdrawn, log(U1, set("open", 9, lastId(closed))));
    expect(NONE, "shut", buried, lookAlike);
  }

  @Test
  void anUndoOfTheFirstReleaseEndsTheDoubt() {
    expect("100 100", NONE, first, log(second, bareUndo(SHEET, -100)));
  }

  @Test
  void aReplacementOfTheFirstReleaseIsKnownByItsAmount() {
    TestLog old =
        log(U1, rows("a".repeat(16), 70), rows("b".repeat(16), 100), bareUndo("a".repeat(16), -70));

    expect(NONE, "100 100", first, old);
    expect(NONE, NONE, log(U0, rows(SHEET, 30)), old);
  }

  @Test
  void aSumThatTakesHaveOverdrawnIsInDoubtUntilItIsMadeUp() {
    TestLog taken = log(first, record("a", Op.ADD, "-100", 7, "take:1:a"));
    TestLog takenToo = log(U1, record("a", Op.ADD, "-60", 7, "take:2:a"));

    expect(NONE, NONE, taken);
    expect(NONE, "-60", taken, takenToo);
    expect(NONE, NONE, taken, log(takenToo, record("a", Op.ADD, "60", 7, "")));
    expect(NONE, NONE, log(U0, record("a", Op.ADD, "-5", 7, "")));
  }

  @Test
  void aReportIsHiddenAlsoAfterAWrongClockWasResolved() {
    TestLog ahead = log(U0, set("closed", 900));
    TestLog hidden = log(ahead, set("open", 1));
    TestLog resolved = log(hidden, set("open", 10, lastId(ahead), lastId(hidden)));

    expect(NONE, NONE, resolved);
    expect(NONE, "closed", log(resolved, set("closed", 11), set("open", 3)));
  }

  @Test
  void aResolutionHidesNoReportOfItsOwnUnit() {
    TestLog ahead = log(U0, set("closed", 900), set("closed", 5));

    expect("closed", NONE, log(ahead, set("open", 6, lastId(ahead))));
  }

  @Test
  void withdrawingAMistakeDoesNotBuryTheReportBeforeIt() {
    TestLog mistaken = log(U1, set("closed", 5), set("open", 6));
    TestLog withdrawn = log(mistaken, record("b", Op.SET, "open", 7, "", lastId(mistaken)));

    expect(NONE, "closed", log(U0, set("open", 2)), withdrawn);
    expect(NONE, NONE, log(U0, set("closed", 2)), withdrawn);
    expect(NONE, NONE, log(U0, set("open", 8)), withdrawn);
    expect(NONE, NONE, log(U0, set("open", 2, lastId(mistaken))), mistaken);
  }

  @Test
  void aReportThatIsSaidAgainAfterAnotherUnitSupersededItIsInDoubt() {
    TestLog said = log(U1, set("open", 5));
    TestLog again = log(said, set("closed", 3), set("open", 5));
    TestLog withdrawing = log(U0, record("b", Op.SET, "open", 7, "", lastId(said)));

    expect(NONE, NONE, again);
    expect(NONE, "open", again, withdrawing);
    expect(NONE, NONE, again, log(withdrawing, set("open", 8, lastId(again))));
    expect(NONE, NONE, again, log(U0, set("open", 7, lastId(said))));
    expect(NONE, NONE, log(said, set("open", 5, lastId(said))));
    expect(NONE, "open", again, withdrawing, log(U2, set("open", 1)));
  }

  @Test
  void soIsOneThatTheReleaseBeforeSaidAgainTwiceAndThatWasSupersededInBetween() {
    TestLog once = log(U1, set("open", 5), set("closed", 3), set("open", 5));
    TestLog twice = log(once, set("closed", 4), set("open", 5));

    expect(NONE, NONE, twice);
    expect(NONE, "open", twice, log(U0, record("b", Op.SET, "1", 7, "", lastId(once))));
  }

  @Test
  void aReportThatNoLongerContestsAnotherBranchIsInDoubt() {
    TestLog hidden = log(U1, set("closed", 5), set("typo", 6));
    FieldRecord undo = record("b", Op.SET, "1", 8, "", lastId(hidden));
    TestLog agreeing = log(U1, undo, set("closed", 7));

    expect(NONE, "closed", hidden, log(U1, undo, set("open", 7)));
    expect(NONE, NONE, hidden, agreeing);
    expect(NONE, NONE, hidden, log(agreeing, set("open", 9, lastId(agreeing))));
    expect(NONE, NONE, hidden, log(U1, set("closed", 5), undo, set("open", 7)));
  }

  @Test
  void aRestatementGoesWithItsOriginalHoweverLongTheChain() {
    TestLog said = log(U1, set("open", 5));
    TestLog again = said;
    for (int i = 0; i < 1_000; i++) {
      again = log(again, restating(again));
    }
    TestLog withdrawing = log(U0, record("b", Op.SET, "1", 7, "", lastId(said)));

    assertThat(ask(new Query.Values(Keys.one("k", "a"), Page.FIRST), roster, again, withdrawing))
        .isEmpty();
  }

  @Test
  void andAfterACarryThoughALinkIsExcluded() {
    TestLog said = log(U0, set("open", 5));
    TestLog again = log(said, restating(said));
    TestLog carried = carriedPast(said, restating(again));
    TestLog withdrawing = log(U1, record("b", Op.SET, "1", 7, "", lastId(said)));
    Query value = new Query.Values(Keys.one("k", "a"), Page.FIRST);

    assertThat(ask(value, roster, again, carried)).hasSize(1);
    assertThat(ask(value, roster, again, carried, withdrawing)).isEmpty();
  }

  @Test
  void butNotARowThatIsImportedAgainNorAReportThatItsUnitHasConfirmed() {
    TestLog said = log(U1, set("open", 5));
    TestLog withdrawing = log(U0, record("b", Op.SET, "open", 7, "", lastId(said)));
    TestLog confirmed = log(said, set("open", 8, lastId(said)));
    FieldRecord row = record("a", Op.SET, "open", 5, "import:" + EDITED + ":0");

    expect(NONE, NONE, log(confirmed, row));
    expect(NONE, NONE, log(confirmed, set("open", 5)));
    expect(NONE, NONE, log(said, row), withdrawing);
  }

  @Test
  void supersededEntriesOfALookAlikeLogTakeNoRoom() {
    TestLog entry = log(U0, record("A", Op.LOG, "1", 7, ""));

    expect("1", "1", entry);
    expect("1", NONE, log(entry, set("open", 8, lastId(entry))));
  }

  @Test
  void aKeyInAnotherScriptLooksAlike() {
    expect(NONE, "5", log(U0, record("\u0410", Op.ADD, "5", 7, "")));
  }

  @Test
  void theQueryNamesItsRules() {
    for (DoubtRules rules : List.of(DoubtRules.FIRST, DoubtRules.SECOND)) {
      Query query = new Query.Doubts(Keys.all("k"), Page.FIRST, rules);
      assertThat(query.encode()[1]).isEqualTo((byte) (rules == DoubtRules.FIRST ? 4 : 6));
      assertThat(Query.decode(query.encode())).isEqualTo(query);
    }
  }

  @Test
  void aCorrectionIsInDoubtOnceARaisedCutOffCountsMore() {
    revoke(U0);
    TestLog whileExcluded = log(U1, seeing(1, 100, seen(roster, first)));
    expect(NONE, NONE, first, whileExcluded);
    roster = roster.apply(new RosterChange.Revoke(first.entry()).toRecord(0));

    assertThat(doubts(DoubtRules.SECOND, first, whileExcluded)).isNotEmpty();
  }

  @Test
  void anUndoWhoseRowsAreExcludedIsInDoubt() {
    TestLog otherBranch = log(U0, undo(SHEET, -100, "0", lastId(first)));
    revoke(otherBranch);

    assertThat(doubts(DoubtRules.SECOND, first, otherBranch)).isNotEmpty();
  }

  @Test
  void anUndoThatWasCarriedStillMeetsACorrection() {
    TestLog corrected = log(second, correction(1, -100, lastId(first), lastId(second)));
    TestLog successor = log(U2, undo(SHEET, -100, "0", lastId(first)));
    revoke(first);

    assertThat(doubts(DoubtRules.SECOND, first, corrected, successor)).isNotEmpty();
  }

  @Test
  void aReplacementThatWasCarriedStillDoublesItsSheet() {
    TestLog successor = log(U2, undo(SHEET, -100, EDITED, lastId(first)), rows(EDITED, 110));
    revoke(first);

    assertThat(doubts(DoubtRules.SECOND, first, second, successor)).isNotEmpty();
  }

  @Test
  void aCorrectionIsInDoubtOnceWhatItSawIsLostAndSoIsTheNextOnceThatIsBack() {
    TestLog desk =
        log(U2, seeing(1, -100, seen(roster, first, second), lastId(first), lastId(second)));
    TestLog again = log(desk, seeing(2, 101, seen(roster, first, desk), lastId(desk)));

    expect(NONE, NONE, first, second, desk);
    expect(NONE, "-100", first, desk);
    expect(NONE, NONE, first, again);
    expect(NONE, "101", first, second, again);
  }

  @Test
  void aCorrectionIsInDoubtOnceAThiefsRecordGivesWayToAnother() {
    TestLog robbed = log(first, record("a", Op.ADD, "-1000", 7, ""));
    TestLog honest = log(first, record("a", Op.ADD, "5", 7, ""));
    revoke(honest);

    expect(NONE, "1000", robbed, honest, log(U1, seeing(1, 1000, robbed)));
  }

  @Test
  void aCarryMayContinueAnImportButNotRepeatIt() {
    FieldRecord nextRow = record("a", Op.ADD, "5", 7, "import:" + SHEET + ":1");

    expect("100 5", NONE, first, carriedPast(first, nextRow));
    expect("100 100", "100 100", first, carriedPast(first, rows(SHEET, 100)));
  }

  @Test
  void aCorrectionOfTheReleaseBeforeIsInDoubtOnceWhatItSupersedesIsExcluded() {
    revoke(U1);

    expect(NONE, "-100", log(first, correction(1, -100, lastId(first), lastId(second))), second);
  }

  @Test
  void aCorrectionStaysInDoubtWhenOtherRecordsTakeThePlaceOfLostOnes() {
    TestLog restored = log(U1, record("a", Op.ADD, "1", 7, ""), record("a", Op.ADD, "2", 7, ""));

    expect(NONE, "-100", first, restored, log(U2, seeing(1, -100, first, second)));
  }

  @Test
  void alsoOnAForkThatHasMoreRecordsThanItSaw() {
    TestLog longer = log(second, added(1, 3));
    TestLog other = log(second, added(2, 8));
    TestLog desk = log(U2, seeing(1, 5, longer));

    expect(NONE, NONE, longer, other, desk);
    expect(NONE, "5", log(second, added(3, 9)), other, desk);
  }

  @Test
  void aCorrectionIsInDoubtOnceARecordComesThatIsOlderThanItsCount() {
    TestLog depot = log(U0, added(1, 1), added(2, 2));
    TestLog desk = log(U1, seeing(1, 70, depot));

    expect(NONE, NONE, log(depot, added(100, 7)), desk);
    expect(NONE, "70", log(depot, added(100, 6)), desk);
    expect(NONE, "70", log(depot, added(5, 8), added(100, Long.MIN_VALUE), added(5, 9)), desk);
    expect(NONE, "70", depot, desk, log(U2, added(100, 6)));
    expect(NONE, "70", depot, log(desk, added(100, 6)));
    expect(NONE, "70", depot, log(U0, added(100, 6)), desk);
    expect(NONE, NONE, depot, log(U0, added(100, 8)), desk);
  }

  @Test
  void alsoIfARetryOnAnotherBranchCountsInItsPlace() {
    TestLog late =
        log(U0, record("b", Op.ADD, "1", 1, ""), record("a", Op.ADD, "100", 6, "waybill"));
    TestLog retried = log(U0, record("a", Op.ADD, "100", 8, "waybill"));

    expect(NONE, "70", late, retried, log(U1, seeing(1, 70)));
    expect(NONE, NONE, late, retried, log(U1, seeing(1, 70, late, retried)));
  }

  @Test
  void alsoOnAnotherBranchIfItSawRecordsThatAreNotOlder() {
    TestLog ahead = log(U0, added(10, 1), added(10, 900));
    TestLog desk = log(U1, seeing(1, 70, ahead));

    expect(NONE, "70", ahead, log(U0, added(500, 2)), desk);
    expect(NONE, "70", ahead, log(U0, added(10, 0)), desk);
    expect(NONE, NONE, ahead, log(U0, added(500, 8)), desk);
  }

  @Test
  void anUnseenRecordDoesNotPassForASeenOneOfTheSameAmount() {
    TestLog ahead = log(U0, added(10, 900), added(10, 901));
    TestLog sibling = log(U0, added(10, 902));

    expect(NONE, "70", ahead, log(U0, added(10, 2)), log(U1, seeing(1, 70, ahead)));
    TestLog desk = log(U1, seeing(1, 70, sibling, log(ahead, added(1, 3))));
    expect(NONE, "70", log(ahead, added(1, 3)), log(sibling, added(10, 2)), desk);
    expect(NONE, "70", log(ahead, added(1, 3)), log(U0, added(10, 8)), desk);
  }

  @Test
  void norDoesASeenOneThatIsDatedAheadPutLaterOnesInDoubt() {
    TestLog ahead = log(U0, added(1, 900), added(2, 3));

    expect(NONE, NONE, ahead, log(U0, added(5, 8)), log(U1, seeing(1, 70, ahead)));
  }

  @Test
  void aRetryOnAnotherBranchMayCountInPlaceOfASeenRecord() {
    FieldRecord waybill = record("a", Op.ADD, "10", 2, "waybill");
    TestLog depot = log(U0, added(2, 1), waybill, added(1, 3));

    expect(NONE, NONE, depot, log(U0, waybill), log(U1, seeing(1, 70, depot)));
  }

  @Test
  void aRefThatTookUnderTheReleaseBeforeIsInDoubtIfItTakesAgain() {
    String id = "take:" + SHEET;
    FieldRecord decision =
        FieldRecord.of("decision", "T", Op.LOG, 7, id, List.of(), new byte[1], new byte[0]);
    FieldRecord again = record("a", Op.ADD, "-11", 8, id + ":1");
    TestLog old = log(first, decision, added(-10, 7));
    TestLog retaken = log(old, again);

    expect(NONE, "-10 -11", retaken);
    expect(NONE, "-10 -11", old, log(first, again));
    expect(NONE, "-10 -12", log(old, decision, added(-12, 7)));
    expect(NONE, NONE, retaken, log(U1, correction(1, 11, lastId(old), lastId(retaken))));
    expect(NONE, NONE, old, log(U1, again));
    expect(NONE, NONE, log(old, record("b", Op.ADD, "-11", 8, id + ":1")));
    expect(NONE, NONE, log(old, record("a", Op.ADD, "-11", 8, "take:" + EDITED + ":1")));
    expect(NONE, NONE, log(first, again, record("a", Op.ADD, "-11", 8, id + ":2")));
  }

  @Test
  void alsoIfItsProofCameInParts() {
    String id = "take:" + Hash.of("T".getBytes(UTF_8)).hex();
    byte[] value = "{\"proof_part\":0}".getBytes(UTF_8);
    FieldRecord decision =
        FieldRecord.of("decision", "T", Op.LOG, 7, id, List.of(), new byte[1], new byte[0]);
    FieldRecord part = FieldRecord.of("decision", "T", Op.LOG, 7, "", List.of(), value, value);
    TestLog old = log(first, decision, part, part, added(-10, 7));

    expect(NONE, NONE, old);
    expect(NONE, "-10 -11", log(old, record("a", Op.ADD, "-11", 8, id + ":1")));
  }

  @Test
  void anUndoOnAnotherBranchDoesNotPassForARecordThatACorrectionSupersedes() {
    TestLog mistyped = log(U2, rows(EDITED, -50));
    TestLog doubled = log(mistyped, rows(SHEET, 100));
    TestLog desk = log(first, correction(1, -70, lastId(first), lastId(doubled)));

    expect(NONE, NONE, desk, doubled);
    expect(NONE, "-70", desk, doubled, log(mistyped, undo(EDITED, 50, "0", lastId(mistyped))));
  }

  @Test
  void aCorrectionStillSawWhatItReadOfAUnitThatWritesOnAnotherBranch() {
    TestLog longer = log(U0, added(1, 1), added(2, 2));
    TestLog corrected = log(longer, seeing(1, 70, longer));
    TestLog desk = log(U1, seeing(2, 5, corrected));

    expect(NONE, NONE, corrected, log(U0, added(3, 8)), desk);
    expect(NONE, "5 70 9", corrected, log(U0, seeing(3, 9)), desk);
  }

  @Test
  void butNotIfALaterCorrectionHasTakenItsPlace() {
    TestLog fastClock =
        log(U1, seeing(1, 70, new SeenSum(List.of(), List.of(), List.of(), CountTime.of(900))));

    expect(NONE, NONE, fastClock, log(U2, seeing(2, 5, fastClock), added(100, 8)));
  }

  @Test
  void aCorrectionOfTheReleaseBeforeIsInDoubtOnceRowsThatItMayHaveSeenAreUndoneOrExcluded() {
    TestLog mistyped = log(U2, rows(EDITED, 50));
    TestLog undone = log(mistyped, undo(EDITED, -50, "0", lastId(mistyped)));
    TestLog desk = log(U0, correction(1, 450));
    TestLog later = log(U2, sampled(EDITED, 50, 1));

    expect(NONE, NONE, desk, mistyped);
    expect(NONE, "450", desk, undone);
    expect(NONE, NONE, log(undone, correction(1, 450)));
    expect(NONE, "450", desk, log(later, undo(EDITED, -50, "0", lastId(later))));
    TestLog own = log(desk, sampled(EDITED, 50, 1));
    expect(NONE, NONE, log(own, undo(EDITED, -50, "0", lastId(own))));
    expect(NONE, NONE, desk, undone, log(U1, seeing(2, 50, desk, undone)));
    revoke(mistyped);
    expect(NONE, NONE, desk, mistyped);
    revoke(U2);
    expect(NONE, "450", desk, mistyped);
    expect(NONE, NONE, desk, mistyped, log(U1, seeing(2, 50, seen(roster, desk, mistyped))));
  }

  @Test
  void takesOfTheReleaseBeforeOverdrawASumToo() {
    TestLog decided =
        log(
            U0,
            FieldRecord.of(
                "decision", "T", Op.LOG, 7, "", List.of(), "1".getBytes(UTF_8), new byte[0]));

    expect(NONE, "-70", log(decided, added(-80, 7)), log(U1, added(10, 7)));
    expect(NONE, NONE, log(decided, added(-80, 8)), log(U1, added(10, 7)));
  }

  @Test
  void aCopyStaysOneWhenItsUnitIsRenamedOrForksAtItsStart() {
    revoke(U0);
    TestLog desk = log(U1, seeing(1, 100, seen(roster, first)));
    TestLog carried = carriedPast(U0, rows(SHEET, 100));

    expect(NONE, "100", first, desk, carried);
    expect(NONE, "100", first, desk, carried, log(CLUSTER.log(3), set("open", 7)));
    roster =
        roster.apply(new RosterChange.SetUnit(carried.unit(), "north", "", List.of(0)).toRecord(0));
    expect(NONE, "100", first, desk, carried);
  }

  @Test
  void aWithdrawalThatWasCarriedDoesNotBuryTheReportBeforeIt() {
    TestLog mistaken = log(U0, set("closed", 5), set("open", 6));
    TestLog carried = carriedPast(mistaken, record("b", Op.SET, "open", 7, "", lastId(mistaken)));

    expect(NONE, "closed", mistaken, log(U1, set("open", 2)), carried);
  }

  /** Revokes u0 there, and starts the log of its successor with one copy. */
  private TestLog carriedPast(TestLog cutOff, FieldRecord copy) {
    return carriedPast(cutOff, copy, 1);
  }

  /** The same, where the marks promise so many copies. */
  private TestLog carriedPast(TestLog cutOff, FieldRecord copy, int copies) {
    revoke(cutOff);
    var heir = new RosterChange.NewUnit("u0", "", TestCluster.key("u3").verifyingKey(), List.of(0));
    roster = roster.apply(new RosterChange.EnrolUnits(List.of(heir)).toRecord(0));
    Carry carry = new Carry(List.of(new Carry.Step(U0.unit(), cutOff.size(), copies)));
    return log(CLUSTER.log(3), carry.tag(copy));
  }

  private void expect(String byFirstRules, String bySecondRules, TestLog... logs) {
    assertThat(Stream.of(DoubtRules.FIRST, DoubtRules.SECOND).map(rules -> doubts(rules, logs)))
        .containsExactly(byFirstRules, bySecondRules);
  }

  /** The values of the rows, sorted. */
  private String doubts(DoubtRules rules, TestLog... logs) {
    Query query = new Query.Doubts(Keys.one("k", "a"), Page.FIRST, rules);
    return String.join(
        " ",
        ask(query, roster, logs).stream()
            .map(row ->
                switch (row) {
                  case Report report -> report.content().valueText();
                  case Result.Latest latest -> latest.winner().content().valueText();
                  default -> ((Result.Sum) row).total().toString();
                })
            .sorted()
            .toList());
  }

  private void revoke(TestLog cutOff) {
    roster = CLUSTER.roster.apply(new RosterChange.Revoke(cutOff.entry()).toRecord(0));
  }

  /** A correction that was worked out from these logs, before any revocation. */
  private static FieldRecord seeing(int name, int amount, TestLog... logs) {
    return seeing(name, amount, seen(CLUSTER.roster, logs));
  }

  private static FieldRecord seeing(int name, int amount, SeenSum seen, RecordId... doubted) {
    FieldRecord bare = correction(name, amount);
    return FieldRecord.of(
        "k", "a", Op.ADD, 7, bare.requestId(), List.of(doubted), bare.value(), seen.encode());
  }

  private static SeenSum seen(Roster then, TestLog... logs) {
    List<Result> sums = ask(new Query.Values(Keys.one("k", "a"), Page.FIRST), then, logs);
    return SeenSum.of(
        sums.isEmpty() ? List.of() : ((Result.Sum) sums.getFirst()).parts(),
        TestCluster.frontier(List.of(logs)),
        then,
        CountTime.of(7));
  }

  private static List<Result> ask(Query query, Roster at, TestLog... logs) {
    Merge merge = new Merge(query, TestCluster.frontier(List.of(logs)), at);
    for (TestLog log : logs) {
      log.records().forEach(record -> merge.add(log.entry(), record));
    }
    return (query instanceof Query.Doubts doubts
            ? OldDoubts.answer(doubts, merge.records())
            : merge.finish())
        .results();
  }

  private static TestLog log(TestLog base, FieldRecord... records) {
    return base.plus(List.of(records));
  }

  private static RecordId lastId(TestLog log) {
    return new RecordId(log.unit(), log.size() - 1, log.entry().root());
  }

  private static FieldRecord added(int amount, long timeMillis) {
    return record("a", Op.ADD, Integer.toString(amount), timeMillis, "");
  }

  private static FieldRecord rows(String id, int amount) {
    return record("a", Op.ADD, Integer.toString(amount), 7, "import:" + id + ":0");
  }

  private static FieldRecord sampled(String id, int amount, Integer... marks) {
    FieldRecord row = rows(id, amount);
    byte[] blob = new SheetSample(Set.of(marks), false).encode();
    return FieldRecord.of("k", "a", Op.ADD, 7, row.requestId(), List.of(), row.value(), blob);
  }

  private static FieldRecord bareUndo(String id, int amount) {
    return record("a", Op.ADD, Integer.toString(amount), 7, "import:" + id + ":undo:0");
  }

  private static FieldRecord undo(String id, int amount, String successor, RecordId row) {
    FieldRecord bare = bareUndo(id, amount);
    byte[] blob = DoubleCounts.undoBlob(successor);
    return FieldRecord.of("k", "a", Op.ADD, 7, bare.requestId(), List.of(row), bare.value(), blob);
  }

  private static FieldRecord correction(int name, int amount, RecordId... doubted) {
    String id = "resolve:%016x:0".formatted(name);
    return record("a", Op.ADD, Integer.toString(amount), 7, id, doubted);
  }

  private static FieldRecord restating(TestLog last) {
    return record("a", Op.SET, "open", 5, Restatement.requestId(SHEET, lastId(last)));
  }

  private static FieldRecord set(String value, long timeMillis, RecordId... supersedes) {
    return record("a", Op.SET, value, timeMillis, "", supersedes);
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
