package muster.lab.history;

import static java.nio.charset.StandardCharsets.UTF_8;
import static muster.lab.history.Read.Label.COMPLETE;
import static muster.lab.history.Read.Label.HISTORICAL;
import static muster.lab.history.Read.Label.PROVISIONAL;
import static muster.lab.history.Read.Purpose.AUTHOR;
import static muster.lab.history.Read.Purpose.COMPARE;
import static muster.lab.history.Read.Purpose.FINAL;
import static muster.lab.history.Read.Purpose.QUERY;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import muster.lab.history.HistoryBuilder.Log;
import muster.lab.history.HistoryBuilder.View;
import muster.lab.history.Violation.Kind;
import muster.proof.log.FieldRecord;
import muster.proof.log.Op;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Each check passes a true history, and fails one that has been doctored. */
class HistoryCheckerTest {
  private static final int HUBS = 4;
  private static final long END = 60_000;
  private static final Read.Key STOCK = new Read.Key("supply", "water");
  private static final Log FIVE = Log.upTo(0, 5);
  private static final Log THREE = Log.upTo(1, 3);

  private final RecordSource source = new ListedRecords(List.of(adds(0), adds(100)));
  private final HistoryBuilder story = new HistoryBuilder(HUBS, 2, source);
  private Conditions conditions = story.healthy();

  private static List<FieldRecord> adds(int first) {
    return IntStream.range(first + 1, first + 21)
        .mapToObj(n -> ("" + n).getBytes(UTF_8))
        .map(n -> FieldRecord.of("supply", "water", Op.ADD, 0, "", List.of(), n, new byte[0]))
        .toList();
  }

  @BeforeEach
  void bothUnitsSaveSomeRecords() {
    for (Log log : List.of(FIVE, THREE)) {
      story.opened(0, log.first(0), false);
      story.wrote(0, log, 0);
      story.reached(1_000, Stage.SAVED, log);
    }
  }

  private Judgement judge() {
    return HistoryChecker.check(List.of(story.history()), source, conditions);
  }

  private static List<Kind> kinds(Judgement judgement) {
    return judgement.violations().stream().map(Violation::kind).toList();
  }

  private List<Kind> endingWith(Log... logs) {
    story.end(END, HUBS, story.proved(logs));
    return kinds(judge());
  }

  private void setHub(int index, Conditions.Hub hub) {
    List<Conditions.Hub> hubs = new ArrayList<>(conditions.hubs());
    hubs.set(index, hub);
    conditions = new Conditions(conditions.units(), hubs, conditions.partitions(), true);
  }

  private void hubLies(int index) {
    setHub(index, new Conditions.Hub(Spans.NEVER, Spans.NEVER, Spans.of(0, Spans.FOREVER), false));
  }

  private void partition() {
    conditions = new Conditions(conditions.units(), conditions.hubs(), Spans.of(450, 30_000), true);
  }

  private void answerWith(int hub, Read.Subject subject, View at, View really) {
    var reply = new Read.Answered(HISTORICAL, at.id(), 0, 0, story.answer(subject, really));
    story.read(2_000, 5, COMPARE, hub, subject, reply);
  }

  @Test
  void aTrueHistoryPasses() {
    View early = story.proved(FIVE.first(2));
    story.read(999, QUERY, 0, STOCK, COMPLETE, early);
    story.read(2_000, QUERY, 1, STOCK, PROVISIONAL, early);
    story.read(2_000, AUTHOR, 2, new Read.Log(0, 1), COMPLETE, story.proved(FIVE, THREE));

    assertThat(endingWith(FIVE, THREE)).isEmpty();
    assertThat(judge().tally()).isEqualTo(new Judgement.Tally(3, 3, 1, 0));
  }

  @Test
  void samplingMayMissOnlyWhatWasNotSaved() {
    sampled(Read.Verdict.AVAILABLE, 5);
    sampled(Read.Verdict.UNAVAILABLE, 6);
    assertThat(endingWith(FIVE, THREE)).isEmpty();
  }

  @Test
  void aSavedStripeThatIsCalledUnavailableIsAWrongVerdict() {
    sampled(Read.Verdict.UNAVAILABLE, 5);
    assertThat(endingWith(FIVE, THREE)).containsExactly(Kind.WRONG_VERDICT);
  }

  @Test
  void anAvailableStripeThatWasNeverWrittenIsAWrongVerdict() {
    sampled(Read.Verdict.AVAILABLE, 6);
    assertThat(endingWith(FIVE, THREE)).containsExactly(Kind.WRONG_VERDICT);
  }

  private void sampled(Read.Verdict verdict, int to) {
    Read.Sampled reply = new Read.Sampled(verdict, 0, to, 1_000, 100);
    story.read(2_000, 5, Read.Purpose.SAMPLE, 0, new Read.Nothing(), reply);
  }

  @Test
  void aSavedRecordThatNoHubHoldsIsLost() {
    assertThat(endingWith(FIVE.first(3), THREE)).containsExactly(Kind.LOST, Kind.FALSE_CLAIM_2);
    assertThat(judge().lost()).isEqualTo(2);
  }

  @Test
  void aRecordThatOnlyALiarClaimsIsLost() {
    hubLies(3);
    story.read(END, FINAL, 3, new Read.Nothing(), COMPLETE, story.proved(FIVE, THREE));
    story.end(END, 3, story.proved(FIVE));
    assertThat(judge().lost()).isEqualTo(3);
  }

  @Test
  void aFrontierWithARecordThatWasNeverWrittenIsInvented() {
    assertThat(endingWith(Log.upTo(0, 6), THREE)).contains(Kind.INVENTED);
  }

  @Test
  void aFrontierWithADoubledRecordIsInvented() {
    story.read(2_000, QUERY, 0, STOCK, HISTORICAL, story.proved(Log.of(0, 0, 1, 1, 2, 3), THREE));
    assertThat(endingWith(FIVE, THREE)).containsExactly(Kind.INVENTED);
  }

  @Test
  void theRightSizesUnderAnotherRootAreInvented() {
    View view = story.proved(FIVE, THREE);
    var real = (Observation.Proved) story.observations.removeLast();
    story.observations.add(
        new Observation.Proved(0, real.id(), real.unwatched(), real.sizes(), List.of(), 7, 0, 0));
    story.read(2_000, QUERY, 0, STOCK, COMPLETE, view);
    assertThat(endingWith(FIVE, THREE)).containsExactly(Kind.INVENTED);
  }

  @Test
  void aCompleteReadMustHoldWhatWasSavedBeforeIt() {
    story.read(1_001, QUERY, 0, STOCK, COMPLETE, story.proved(FIVE.first(4), THREE));
    assertThat(endingWith(FIVE, THREE)).containsExactly(Kind.FALSE_CLAIM_2);
  }

  @Test
  void clocksGetAToleranceOnlyBetweenMachines() {
    History units = story.history(0, 2, List.copyOf(story.observations));
    story.observations.clear();
    View behind = story.proved(FIVE.first(4), THREE);
    story.end(END, HUBS, story.proved(FIVE, THREE));
    List<History> both = List.of(units, story.history(1, 2, story.observations));

    story.read(1_000 + HistoryChecker.CLOCK_TOLERANCE_MILLIS, QUERY, 0, STOCK, COMPLETE, behind);
    assertThat(kinds(HistoryChecker.check(both, source, conditions))).isEmpty();
    story.read(1_001 + HistoryChecker.CLOCK_TOLERANCE_MILLIS, QUERY, 0, STOCK, COMPLETE, behind);
    assertThat(kinds(HistoryChecker.check(both, source, conditions)))
        .containsExactly(Kind.FALSE_CLAIM_2);
  }

  @Test
  void aCompleteReadMayNotBeOlderThanMaxAge() {
    var old = new Read.Answered(COMPLETE, story.proved(FIVE, THREE).id(), 30_001, 9_999, 0);
    story.read(40_000, 5, QUERY, 0, new Read.Nothing(), old);
    assertThat(endingWith(FIVE, THREE)).containsExactly(Kind.FALSE_CLAIM_2);
  }

  @Test
  void aFailedAuditIsAFalseClaim() {
    story.observations.add(new Observation.Audited(END, 2, true, "it lacks record 4 of u0"));
    assertThat(endingWith(FIVE, THREE)).containsExactly(Kind.FALSE_CLAIM_1);
  }

  @Test
  void aSumThatLagsItsFrontierIsWrong() {
    answerWith(0, STOCK, story.proved(FIVE, THREE), story.proved(FIVE.first(4), THREE));
    assertThat(endingWith(FIVE, THREE)).containsExactly(Kind.WRONG_ANSWER);
  }

  @Test
  void twoAnswersAtOneFrontierMustAgree() {
    answerWith(0, STOCK, story.proved(FIVE, THREE), story.proved(FIVE));
    story.read(2_000, COMPARE, 1, STOCK, HISTORICAL, story.proved(FIVE, THREE));
    assertThat(endingWith(FIVE, THREE)).contains(Kind.DISAGREEMENT);
  }

  @Test
  void aUnitsRecordsMustComeInItsOrder() {
    answerWith(0, new Read.Log(0, 0), story.proved(FIVE), story.proved(Log.of(0, 0, 1, 2, 4, 3)));
    assertThat(endingWith(FIVE, THREE)).containsExactly(Kind.ORDER);
  }

  @Test
  void rejectedEvidenceIsAViolationOnlyInAnHonestHub() {
    story.read(2_000, 5, QUERY, 3, STOCK, new Read.Rejected("too few witnesses"));
    story.read(2_000, QUERY, 0, STOCK, COMPLETE, story.proved(FIVE, THREE));
    assertThat(endingWith(FIVE, THREE)).containsExactly(Kind.BAD_PROOF);

    hubLies(3);
    story.observations.add(new Observation.Audited(END, 3, false, "it lacks record 0 of u0"));
    assertThat(kinds(judge())).isEmpty();
    assertThat(judge().tally().liesCaught()).isEqualTo(1);
  }

  @Test
  void aLiarsFalseClaimThatTheProofCheckerAcceptedIsAViolation() {
    hubLies(3);
    story.read(2_000, QUERY, 3, STOCK, COMPLETE, story.proved(FIVE));
    assertThat(endingWith(FIVE, THREE)).containsExactly(Kind.FALSE_CLAIM_2);
  }

  @Test
  void writesMustBeAcceptedInAPartition() {
    partition();
    Log six = Log.upTo(0, 6);
    story.wrote(500, six, 5);
    story.reached(31_000, Stage.SAVED, six);
    assertThat(endingWith(six, THREE)).containsExactly(Kind.REFUSED_IN_PARTITION);

    story.reached(600, Stage.ACCEPTED, six);
    assertThat(kinds(judge())).isEmpty();
  }

  @Test
  void readsMustBeAnsweredInAPartitionUnlessTheHubIsDown() {
    partition();
    story.read(2_000, QUERY, 0, STOCK, PROVISIONAL, story.proved(FIVE));
    story.read(2_000, 5, QUERY, 1, STOCK, new Read.Failed("HTTP 503"));
    assertThat(endingWith(FIVE, THREE)).containsExactly(Kind.REFUSED_IN_PARTITION);

    setHub(1, new Conditions.Hub(Spans.of(1_500, 3_000), Spans.NEVER, Spans.NEVER, true));
    assertThat(kinds(judge())).isEmpty();
  }

  @Test
  void everythingMustBeSavedAndProvedOnceFaultsEnd() {
    story.wrote(500, Log.upTo(0, 6), 5);
    View last = story.proved(FIVE, THREE);
    story.read(END, FINAL, 3, new Read.Nothing(), PROVISIONAL, last);
    story.end(END, 3, last);
    assertThat(kinds(judge())).containsExactly(Kind.NOT_SAVED, Kind.NOT_PROVED);
  }

  @Test
  void refusingEverythingIsNoPass() {
    story.observations.clear();
    story.read(2_000, 5, QUERY, 1, STOCK, new Read.Failed("HTTP 503"));
    story.end(END, HUBS, story.proved());
    assertThat(judge().violations())
        .singleElement()
        .returns(Kind.NO_SERVICE, Violation::kind)
        .returns(2L, Violation::count);
  }

  @Test
  void aRunThatBrokeOffIsNoPass() {
    assertThat(kinds(judge())).contains(Kind.NO_SERVICE);
  }

  @Test
  void aPowerCutMayTakeUnsyncedRecordsButNoHubMayHaveThem() {
    Log after = Log.of(0, 0, 1, 2, 3, 4, 7, 8);
    story.wrote(1_500, Log.upTo(0, 7), 5);
    story.opened(3_000, FIVE, false);
    story.wrote(3_000, after, 5);
    story.reached(4_000, Stage.SAVED, after);
    assertThat(endingWith(after, THREE)).isEmpty();

    story.read(2_000, QUERY, 0, STOCK, HISTORICAL, story.proved(Log.upTo(0, 6), THREE));
    assertThat(kinds(judge())).containsExactly(Kind.INVENTED);
  }

  @Test
  void aUnitThatKeptItsDiskMayNotLoseSyncedRecords() {
    story.opened(3_000, FIVE.first(4), false);
    assertThat(endingWith(FIVE, THREE)).containsExactly(Kind.UNIT_LOG);
  }

  @Test
  void bothBranchesOfARestoredUnitMustSurvive() {
    Log fork = Log.of(0, 0, 1, 10, 11, 12, 13);
    story.opened(3_000, FIVE.first(2), true);
    story.wrote(3_000, fork, 2);
    story.reached(4_000, Stage.SAVED, fork);
    story.read(5_000, QUERY, 0, STOCK, COMPLETE, story.proved(FIVE, fork, THREE));
    List<Observation> before = List.copyOf(story.observations);
    assertThat(endingWith(FIVE, fork, THREE)).isEmpty();

    // The new branch is the longer one, so sizes alone would hide the loss of the old.
    story.observations.retainAll(before);
    assertThat(endingWith(fork, THREE)).containsExactly(Kind.LOST, Kind.FALSE_CLAIM_2);
    assertThat(judge().lost()).isEqualTo(3);
  }

  @Test
  void aRestoredUnitMayMoveUpInsteadOfForking() {
    Log movedUp = Log.of(0, 0, 1, 2, 3, 4, 10);
    story.opened(3_000, FIVE.first(0), true);
    story.wrote(3_500, movedUp, 5);
    story.reached(4_000, Stage.SAVED, movedUp);
    assertThat(endingWith(movedUp, THREE)).isEmpty();
  }

  @Test
  void aHistoryThatBreaksOffStillPlacesTheRecordsThatHubsGot() {
    story.observations.removeIf(each -> each instanceof Observation.Ended end && end.unit() == 0);
    var gone = new Conditions.Unit(Spans.of(1_000, Spans.FOREVER), Spans.NEVER, false);
    conditions =
        new Conditions(
            List.of(gone, Conditions.Unit.HEALTHY), conditions.hubs(), Spans.NEVER, true);
    assertThat(endingWith(Log.upTo(0, 9), THREE)).isEmpty();
  }
}
