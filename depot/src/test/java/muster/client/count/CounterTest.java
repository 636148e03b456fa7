package muster.client.count;

import static muster.client.MemoryUnit.found;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import muster.client.MemoryCluster;
import muster.client.MemoryImports;
import muster.client.MemoryUnit;
import muster.client.input.RecordJson;
import muster.client.input.RefusedException;
import muster.client.sheet.ImportRequest;
import muster.client.sheet.TableFile;
import muster.proof.crypto.Hash;
import muster.proof.file.ProofFile;
import muster.proof.log.Count;
import muster.proof.log.Details;
import muster.proof.log.FieldRecord;
import muster.proof.log.Op;
import muster.proof.log.RecordId;
import muster.proof.log.SheetRow;
import muster.proof.log.SheetVersion;
import muster.proof.merge.Cause;
import muster.proof.merge.Keys;
import muster.proof.roster.ReleaseLevel;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class CounterTest {
  private static final Keys WATER = Keys.one("supply", "water");
  private static final String ADD = "{'kind':'supply','key':'water','op':'add','value':%s}";
  private static final long MINUTE = 60_000;

  @TempDir private Path temp;
  private MemoryCluster cluster;
  private MemoryUnit desk;
  private MemoryUnit depot;

  @BeforeEach
  void start() throws IOException {
    cluster = new MemoryCluster(temp.resolve("new"));
    desk = cluster.enrol("desk");
    depot = cluster.enrol("depot");
    depot.save(ADD.formatted(500));
    cluster.pass(60 * MINUTE);
  }

  @Test
  void twoCountsThatCrossDoNotAddUp() throws IOException {
    desk.count(WATER, 430);
    depot.count(WATER, 430);
    depot.save(ADD.formatted(200));

    requireSum(630);
  }

  @Test
  void twoThatDisagreeAreInDoubtUntilAThird() throws IOException {
    desk.count(WATER, 430);
    depot.count(WATER, 420);
    assertThat(doubts()).containsExactly(Cause.RIVAL_COUNTS);

    desk.count(WATER, 425);
    requireSum(425);
  }

  @Test
  void soAreTwoFromOneProofAtOneUnitUnlessOneCorrectsTheOther() throws IOException {
    ProofFile before = desk.beginCount(WATER);
    desk.count(new CountRequest(found(WATER, 43), before, false, null));
    desk.count(new CountRequest(found(WATER, 430), before, false, null));
    assertThat(doubts()).containsExactly(Cause.RIVAL_COUNTS);

    desk.count(
        new CountRequest(found(WATER, 430), before, false, null, List.of(desk.log().idAt(0))));
    requireSum(430);
  }

  @Test
  void aCountReplacesAStocktakeThatWasWrittenWithSet() throws IOException {
    depot.save("{'kind':'supply','key':'water','op':'set','value':430}");
    assertThat(doubts()).containsExactly(Cause.TWO_OPS);

    desk.count(WATER, 430);

    assertThat(desk.takes("T1", WATER, 10)).isTrue();
    requireSum(420);
  }

  @Test
  void aDeliveryThatWaitedDuringACountStopsAGoUntilTheSumIsCountedAgain() throws IOException {
    depot.queue(ADD.formatted(100));
    desk.count(WATER, 600);
    assertThat(doubts()).containsExactly(Cause.CROSSED_COUNT);
    assertThat(desk.takes("T1", WATER, 700)).isFalse();

    desk.count(WATER, 600);
    depot.save(ADD.formatted(5));
    assertThat(desk.takes("T2", WATER, 605)).isTrue();
  }

  @Test
  void soItDoesIfTheDesksClockIsSlow() throws IOException {
    depot.queue(ADD.formatted(100));
    cluster.pass(MINUTE);
    desk.setClockAhead(-30 * MINUTE);
    desk.count(WATER, 600);

    assertThat(doubts()).containsExactly(Cause.CROSSED_COUNT);
  }

  @ParameterizedTest
  @ValueSource(strings = {"name", "id"})
  void aWaybillThatTheCountIncludesIsNotAddedWhateverItsTime(String field) throws IOException {
    desk.count(WATER, 600, "WB-881");
    cluster.pass(MINUTE);
    depot.save(ADD.formatted("100,'" + field + "':'WB-881'"));
    requireSum(600);

    desk.count(WATER, 590);
    requireSum(590);
  }

  @ParameterizedTest
  @ValueSource(strings = {"wb-881", "WB 881", "WB-0881", "881"})
  void anIncludedWaybillMustBeSpeltAsItsRecordHasIt(String said) throws IOException {
    ProofFile before = desk.beginCount(WATER);
    depot.save(ADD.formatted("100,'name':'WB-881'"));

    assertThatThrownBy(
            () -> desk.count(new CountRequest(found(WATER, 600, said), before, true, null)))
        .hasMessageContaining("Spell it as the record does");
  }

  @Test
  void aTakeByASlowClockDuringTheCountingIsSubtracted() throws IOException {
    ProofFile before = desk.beginCount(WATER);
    depot.setClockAhead(-MINUTE);
    assertThat(depot.takes("T1", WATER, 60)).isTrue();
    depot.flush();

    desk.count(new CountRequest(found(WATER, 100), before, false, null));
    assertThat(doubts()).containsExactly(Cause.CROSSED_COUNT);
    assertThat(cluster.hub.view().sum(WATER)).isEqualTo(40);

    desk.count(new CountRequest(found(WATER, 100), before, true, null));
    requireSum(40);
  }

  @Test
  void aPersonSaysWhichOfTheCrossingRecordsWereCounted() throws IOException {
    ProofFile before = desk.beginCount(WATER);
    RecordId counted = depot.save(ADD.formatted(30));
    depot.save(ADD.formatted(7));
    depot.queue(ADD.formatted(1));

    desk.count(new CountRequest(found(WATER, 530, counted.text()), before, true, null));
    desk.flush();
    assertThat(cluster.hub.view().sum(WATER)).isEqualTo(537);
    assertThat(cluster.hub.view().doubts(WATER)).isEmpty();

    assertThat(doubts()).as("nobody has checked the last").containsExactly(Cause.CROSSED_COUNT);
  }

  @Test
  void aSecondEntryOfACountedWaybillIsNeverAmongThoseThatCameLater() throws IOException {
    String waybill = ADD.formatted("30,'name':'WB-1'");
    MemoryUnit gate = cluster.enrol("gate");
    depot.save(waybill);
    ProofFile before = desk.beginCount(WATER);
    gate.save(waybill, ADD.formatted("7,'name':'WB-2'"));
    desk.count(new CountRequest(found(WATER, 530), before, true, null));

    cluster.revoke(depot, 1);

    requireSum(537);
  }

  @Test
  void aMisspeltNameIsNotLeftAmongThoseThatCameLater() throws IOException {
    ProofFile before = desk.beginCount(WATER);
    depot.save(ADD.formatted("50,'name':'WB-881'"));

    assertThatThrownBy(
            () -> desk.count(new CountRequest(found(WATER, 550, "wb-881"), before, true, null)))
        .hasMessageContaining("one has \"WB-881\"");
    desk.count(new CountRequest(found(WATER, 550, "WB-881 "), before, true, null));
    requireSum(550);
  }

  @Test
  void oneMistypedYearHidesNoLaterTakeOfItsUnit() throws IOException {
    depot.save(ADD.formatted("9,'time':'2090-01-01'"));
    cluster.hub.duringNextRead(() -> depot.save(ADD.formatted(-60)));

    desk.count(WATER, 100);

    requireSum(40);
  }

  @Test
  void anOldDeliveryThatArrivesAsTheAmountIsTypedIsPartOfIt() throws IOException {
    cluster.hub.duringNextRead(
        () -> depot.save(ADD.formatted(-60), ADD.formatted("30,'time':'2021-03-01'")));

    desk.count(WATER, 100);

    requireSum(40);
  }

  @Test
  void aDoubtEndsThoughAUnitWithASlowClockKeepsAddingToTheSum() throws IOException {
    depot.setClockAhead(-MINUTE);
    ProofFile before = desk.beginCount(WATER);
    long endMillis = cluster.nowMillis();
    depot.save(ADD.formatted(1));
    cluster.pass(2 * MINUTE);

    desk.count(new CountRequest(found(WATER, 100), before, true, endMillis));
    depot.save(ADD.formatted(1));

    requireSum(102);
  }

  @Test
  void whatMovesWhileACountWaitsForItsHubIsAddedToIt() throws IOException {
    MemoryUnit fast = cluster.enrol("fast");
    cluster.hub.duringNextRead(() -> {
      depot.save(
          ADD.formatted(-60),
          ADD.formatted(5),
          ADD.formatted("8,'name':'WB-1'"),
          ADD.formatted("30,'time':'2021-03-01'"));
      fast.save(ADD.formatted(1000), ADD.formatted("9,'time':'2090-01-01'"));
    });

    desk.count(WATER, 100, "WB-1");

    requireSum(45);
  }

  @ParameterizedTest
  @ValueSource(strings = {"name", "id"})
  void butNotARetryThatCountsInPlaceOfAnOlderDelivery(String field) throws IOException {
    String delivery = ADD.formatted("30,'" + field + "':'WB-1'");
    MemoryUnit restored = depot.backup();
    depot.save(ADD.formatted(1), delivery);
    cluster.hub.duringNextRead(() -> restored.save(delivery));

    desk.count(WATER, 100);

    requireSum(100);
  }

  @Test
  void andAnImportOfThatTimeStopsItSinceItMayOnlyReplaceAnother() {
    cluster.hub.duringNextRead(() -> {
      FieldRecord row =
          RecordJson.parse(ADD.formatted(100).replace('\'', '"'), cluster.nowMillis());
      FieldRecord sheet =
          FieldRecord.of(
              "supply",
              "ledger",
              Op.SHEET,
              0,
              "",
              List.of(),
              new byte[] {'1'},
              new byte[0],
              Details.NONE.withSheet(
                  new SheetVersion(
                      Hash.ZERO, List.of(Hash.ZERO), List.of(), List.of(), false, List.of())));
      depot.append(
          null, List.of(row.with(Details.NONE.withRow(new SheetRow("ledger", Hash.ZERO))), sheet));
      depot.flush();
    });

    assertThatThrownBy(() -> desk.count(WATER, 100)).hasMessageContaining("Nothing was written");
  }

  @Test
  void aLateWaybillIsNoSignOfASlowClockAndOneThatIsDatedAheadPassesForNew() throws IOException {
    desk.count(WATER, 600);
    depot.save(ADD.formatted("100,'time':'2090-01-01'"));
    requireSum(700);

    depot.save(ADD.formatted("1,'time':'2021-03-01'"));
    assertThat(doubts()).containsExactly(Cause.CROSSED_COUNT);
  }

  @Test
  void aCountFromAProofNeedsNoHubAndKnowsItsKey() throws IOException {
    ProofFile before = desk.beginCount(WATER);
    Stocktake found = Stocktake.parse(null, null, "200", List.of(), before);

    new Counter(desk).count(new CountRequest(found, before, false, null), null, Duration.ZERO);

    requireSum(200);
  }

  @Test
  void aDeliveryOnTheDayOfACountThatHasOnlyADateHasCrossedIt() throws IOException {
    long day = 24 * 60 * MINUTE;
    ProofFile before = desk.beginCount(WATER);
    cluster.pass(day);
    depot.save(ADD.formatted(30));
    desk.count(new CountRequest(found(WATER, 530), before, false, cluster.nowMillis() / day * day));
    assertThat(doubts()).containsExactly(Cause.CROSSED_COUNT);
  }

  @Test
  void aTimeOrAClockThatIsBehindTheProofIsRefused() throws IOException {
    ProofFile before = desk.beginCount(WATER);
    var dated = new CountRequest(found(WATER, 600), before, false, cluster.nowMillis() - MINUTE);
    assertThatThrownBy(() -> desk.count(dated)).hasMessageContaining("before the proof");

    desk.setClockAhead(-MINUTE);
    var undated = new CountRequest(found(WATER, 600), before, false, null);
    assertThatThrownBy(() -> new Counter(desk).count(undated, null, Duration.ZERO))
        .hasMessageContaining("clock is behind");
    desk.count(undated);
    requireSum(600);
  }

  @Test
  void aWaitingCountBuriesNoNewerOneThatDiffers() throws IOException {
    cluster.hub.duringNextRead(() -> {
      depot.count(WATER, 200);
      depot.flush();
    });
    assertThatThrownBy(() -> desk.count(WATER, 600)).isInstanceOf(SumChangedException.class);
    requireSum(200);

    cluster.hub.duringNextRead(() -> {
      depot.count(WATER, 190);
      depot.flush();
    });
    desk.count(WATER, 190);
    requireSum(190);
  }

  @Test
  void norADeliveryThatWasEnteredAndCorrectedMeanwhile() throws IOException {
    cluster.hub.duringNextRead(() -> {
      RecordId typo = depot.save(ADD.formatted("5,'name':'WB-1'"));
      depot.save(ADD.formatted("50,'name':'WB-1','supersedes':['" + typo + "']"));
    });
    assertThatThrownBy(() -> desk.count(WATER, 600)).isInstanceOf(SumChangedException.class);
    requireSum(550);
  }

  @ParameterizedTest
  @ValueSource(longs = {2 * MINUTE, -2 * MINUTE})
  void norATakeByAWrongClock(long aheadMillis) throws IOException {
    depot.setClockAhead(aheadMillis);
    cluster.hub.duringNextRead(() -> {
      depot.queue(ADD.formatted(-400));
      cluster.pass(5_000);
      depot.flush();
    });

    assertThatThrownBy(() -> desk.count(WATER, 600)).isInstanceOf(SumChangedException.class);
    cluster.hub.duringNextRead(() -> cluster.pass(5_000));
    desk.count(WATER, 200);
    requireSum(200);
  }

  @Test
  void aThiefsDeliveryOfTheWaitLeavesTheCountInDoubtOnceItIsExcluded() throws IOException {
    cluster.hub.duringNextRead(() -> depot.save(ADD.formatted(9000)));
    desk.count(WATER, 600);
    requireSum(9600);

    cluster.revoke(depot, 1);
    assertThat(doubts()).containsExactly(Cause.CROSSED_COUNT);
    desk.count(WATER, 600);
    requireSum(600);
  }

  @Test
  void aSheetOfCountsReplacesAStocktakeThatWasWrittenWithSet() throws IOException {
    depot.save("{'kind':'supply','key':'water','op':'set','value':430}");
    var request =
        new ImportRequest("supply")
            .op(Op.COUNT)
            .key("item")
            .value("n")
            .seen(CountBasis.of(desk.beginCount(WATER), desk.folder()));
    Path file = Files.writeString(temp.resolve("found.csv"), "item,n\nwater,420\n");
    MemoryImports.at(desk, null, new Random(1))
        .run(request, new TableFile(file, "found.csv", cluster.nowMillis()));
    requireSum(420);
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/stocktake-stops-mirror-for-good.md",
      withExceptions = AssertionError.class)
  void aCountDoesNotGrowWithUnitsThatNeverWroteItsKey() throws IOException {
    Count before = CountBasis.of(desk.beginCount(WATER), desk.folder()).plainCount();

    cluster.enrol("scout").save("{'kind':'road','key':'R1','op':'set','value':'open'}");

    assertThat(CountBasis.of(desk.beginCount(WATER), desk.folder()).plainCount().covers())
        .hasSameSizeAs(before.covers());
  }

  @Test
  void whatCannotBeACountIsRefused() throws IOException {
    MemoryCluster old = new MemoryCluster(temp.resolve("old"), ReleaseLevel.V0_3);
    MemoryUnit early = old.enrol("desk");
    ProofFile foreign = early.beginCount(WATER);

    assertThatThrownBy(() -> early.count(WATER, 1)).hasMessageContaining("--release 0.5.1");
    assertThatThrownBy(() -> desk.count(new CountRequest(found(WATER, 1), foreign, false, null)))
        .isInstanceOf(RefusedException.class);
    assertThatThrownBy(() -> new CountRequest(found(WATER, 1), null, true, null))
        .hasMessageContaining("need --seen");
    assertThatThrownBy(() -> Stocktake.parse("supply", "water", "1.5", List.of(), null))
        .hasMessageContaining("whole number");
    assertThatThrownBy(() -> desk.count(WATER, 1, "")).isInstanceOf(RefusedException.class);
    assertThat(desk.log().size()).isZero();
  }

  @Test
  void aSumThatAnEarlierReleaseResolvedIsInDoubtUntilItIsCounted() throws IOException {
    depot.queue(ADD.formatted(100));
    desk.saveInVersion1(ADD.formatted("100,'id':'resolve:fedcba9876543210:0'"));
    assertThat(doubts()).containsExactly(Cause.OLD_CORRECTION);
    assertThat(desk.takes("T1", WATER, 700)).isFalse();

    desk.count(WATER, 600);
    requireSum(600);
  }

  private List<Cause> doubts() throws IOException {
    desk.flush();
    depot.flush();
    return cluster.hub.view().doubts(WATER);
  }

  private void requireSum(long sum) throws IOException {
    assertThat(doubts()).isEmpty();
    assertThat(cluster.hub.view().sum(WATER)).isEqualTo(sum);
  }
}
