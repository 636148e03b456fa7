package muster.client.decision;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import muster.client.MemoryCluster;
import muster.client.MemoryUnit;
import muster.client.count.CountRequest;
import muster.proof.crypto.Hash;
import muster.proof.file.ProofFile;
import muster.proof.log.Details;
import muster.proof.log.FieldRecord;
import muster.proof.log.Op;
import muster.proof.log.RecordRole;
import muster.proof.merge.Cause;
import muster.proof.merge.Keys;
import muster.proof.roster.ReleaseLevel;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A ref names its take at every unit and in a count, however it is spelt. */
class RefsTest {
  private static final Keys WATER = Keys.one("supply", "water");
  private static final String ADD = "{'kind':'supply','key':'water','op':'add','value':%s}";

  private static final String LATE_RECEIPT =
      "journal/bugs/receipt-in-other-spelling-misses-cancelled-truck.md";

  private MemoryCluster cluster;
  private MemoryUnit desk;
  private MemoryUnit depot;
  private ProofFile before;

  @BeforeEach
  void sendATruck(@TempDir Path temp) throws IOException {
    cluster = new MemoryCluster(temp);
    desk = cluster.enrol("desk");
    depot = cluster.enrol("depot");
    desk.save(ADD.formatted(500));
    before = desk.beginCount(WATER);
    take(depot, "TRUCK-17");
  }

  @Test
  void twoUnitsThatSpellItDifferentlyAreInDoubtAndBothAreCancelled() throws IOException {
    take(desk, "Truck-17");
    assertThat(cluster.hub.view().doubts(WATER)).containsExactly(Cause.ENTERED_TWICE);
    assertThatThrownBy(() -> depot.cancel("TRUCK-17")).hasMessageContaining("several units");

    depot.cancel("TRUCK-17", "desk", "depot");
    depot.flush();
    requireSum(500);
  }

  @ParameterizedTest
  @CsvSource({"Truck-9,Truck-9", "Truck-9,truck-9", "truck 9,TRUCK9"})
  void takesOfTwoUnitsBothCountAndAreInDoubt(String first, String second) throws IOException {
    take(depot, first);
    take(desk, second);

    requireDoubtedSum(200);
  }

  @ParameterizedTest
  @CsvSource({"Truck-9,true", "Truck-9,false", "TRUCK-9,true", "TRUCK-9,false"})
  void soDoThoseOfAnEarlierReleaseAndOfThisOne(String oldRef, boolean oldFirst) throws IOException {
    String id = "take:%s:%.16s".formatted(sha256(oldRef), sha256("supply:water"));
    FieldRecord old =
        FieldRecord.of(
            "supply",
            "water",
            Op.ADD,
            cluster.nowMillis(),
            id,
            List.of(),
            "-100".getBytes(UTF_8),
            new byte[0],
            Details.NONE.withRole(RecordRole.TAKE));
    depot.append(null, List.of(old));
    if (oldFirst) {
      depot.flush();
    }
    take(desk, "Truck-9");
    depot.flush();

    requireDoubtedSum(200);
  }

  @Test
  void oneWithSmallLettersIsCountedAndCancelledInAnySpelling() throws IOException {
    take(depot, "Truck-8");
    countIncluding("TRUCK-17", "truck-8");
    take(depot, "Truck-9");
    requireSum(300);

    depot.cancelUnseen("truck-9", null);
    depot.flush();
    requireSum(400);
  }

  @Test
  void aTakeIsInDoubtBesideACancelledOneOfAnotherSpelling() throws IOException {
    take(desk, "Truck-17");
    depot.cancel("TRUCK-17", "depot");
    depot.flush();

    requireDoubtedSum(400);
  }

  @Test
  void aCancelledRefStopsNoTruckThatOnlyLooksLikeIt() throws IOException {
    depot.cancel("TRUCK-17");
    depot.flush();

    take(desk, "TRUCK017");
    requireSum(400);
  }

  @Test
  void norDoesItAtItsOwnUnitOnceAHubShowsThatAnotherHasCancelledIt() throws IOException {
    assertThatThrownBy(() -> take(depot, "TRUCK-017")).hasMessageContaining("may be TRUCK-17");
    desk.cancel("TRUCK-17");
    desk.flush();

    take(depot, "TRUCK-017");
    requireSum(400);
  }

  @Test
  void aStoresOwnVouchersMeetNoTruckByTheirNumbersAlone() throws IOException {
    take(depot, "TRUCK-101");
    take(depot, "TRUCK-102");
    desk.save(ADD.formatted("-3,'name':'101'"));
    desk.save("{'kind':'supply','key':'soap','op':'add','value':7,'name':'102'}");
    depot.cancel("TRUCK-102");
    depot.flush();

    requireSum(297);
  }

  @Test
  @ExpectedToFail(value = LATE_RECEIPT, withExceptions = AssertionError.class)
  void aShortReceiptUnderTheBareNumberIsSeen() throws IOException {
    take(depot, "WB-1020");
    depot.cancel("WB-1020");
    depot.save("{'kind':'supply','key':'camp','op':'add','value':98,'name':'1020'}");

    assertThat(cluster.hub.view().doubts(WATER)).contains(Cause.DISPUTED_CANCEL);
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/receipt-named-by-truck-and-line-misses-cancel.md",
      withExceptions = AssertionError.class)
  void aReceiptThatIsNamedByTruckAndLineStopsACancellation() throws IOException {
    depot.save("{'kind':'supply','key':'camp','op':'add','value':100,'name':'TRUCK-17/1'}");

    assertThatThrownBy(() -> depot.cancel("TRUCK-17")).hasMessageContaining("received");
  }

  @Test
  void oneUnitSendsTrucksWithLikeRefsFromTwoKeysAndCancelsEitherWithNoHub() throws IOException {
    Keys rice = Keys.one("supply", "rice");
    depot.save("{'kind':'supply','key':'rice','op':'add','value':100}");
    assertThat(depot.takes("TRUCK-017", rice, 100)).isTrue();
    depot.queue("{'kind':'supply','key':'camp','op':'add','value':100,'name':'TRUCK-017'}");

    depot.cancelUnseen("TRUCK-17", null);
    depot.flush();

    requireSum(500);
    assertThat(cluster.hub.view().sum(rice)).isZero();
  }

  @Test
  @ExpectedToFail(value = LATE_RECEIPT, withExceptions = AssertionError.class)
  void aLateReceiptWithTheRefAsItsIdIsSeen() throws IOException {
    depot.cancel("TRUCK-17");
    depot.save("{'kind':'supply','key':'camp','op':'add','value':100,'id':'TRUCK-17'}");

    assertThat(cluster.hub.view().doubts(WATER)).contains(Cause.DISPUTED_CANCEL);
  }

  @Test
  @ExpectedToFail(value = LATE_RECEIPT, withExceptions = AssertionError.class)
  void soIsOneInAnotherSpellingIfTheTakeShowsNoLooseMarks() throws IOException {
    MemoryUnit twin = desk.backup();
    assertThat(twin.takes("T9", WATER, 100)).isTrue();
    List<FieldRecord> made = twin.log().records();
    desk.append(null, List.of(made.get(made.size() - 2), withoutBlob(made.getLast())));
    desk.cancel("T9");
    desk.save("{'kind':'supply','key':'camp','op':'add','value':100,'name':'T-9'}");

    assertThat(cluster.hub.view().doubts(WATER)).contains(Cause.DISPUTED_CANCEL);
  }

  private static FieldRecord withoutBlob(FieldRecord take) {
    return FieldRecord.of(
        take.kind(),
        take.key(),
        Op.ADD,
        take.timeMillis(),
        take.requestId(),
        List.of(),
        take.value(),
        new byte[0],
        take.details());
  }

  @Test
  void belowLevel04WhereNoSpellingsCouldBePairedNothingIsTaken(@TempDir Path temp)
      throws IOException {
    cluster = new MemoryCluster(temp, ReleaseLevel.V0_3);
    desk = cluster.enrol("desk");
    desk.save(ADD.formatted(500));

    assertThatThrownBy(() -> take(desk, "TRUCK-17")).hasMessageContaining("A take needs");
    requireSum(500);
  }

  @Test
  void aCountThatIncludesItDoesNotSubtractItsTakeAgain() throws IOException {
    countIncluding("truck-17");
    requireSum(400);

    cluster.hub.duringNextRead(() -> take(depot, "TRUCK-18"));
    desk.count(WATER, 300, "TRUCK-18");
    desk.flush();
    requireSum(300);
  }

  @Test
  void aCountIncludesARecordByItsIdThoughItHasAName() throws IOException {
    depot.save(ADD.formatted("40,'name':'WB-7','id':'form-7'"));

    countIncluding("TRUCK-17", "form-7");
    requireSum(400);
  }

  @Test
  void aNameThatAnotherRecordHasAsItsIdIsRefused() throws IOException {
    depot.save(ADD.formatted("40,'name':'882'"));
    depot.save(ADD.formatted("7,'name':'907','id':'882'"));

    assertThatThrownBy(() -> countIncluding("882")).hasMessageContaining("stands for another");
  }

  @Test
  void aTextThatAlsoNamesADeliveryIsRefused() throws IOException {
    depot.save(ADD.formatted("40,'name':'TRUCK-17'"));

    assertThatThrownBy(() -> countIncluding("TRUCK-17")).hasMessageContaining("also names");
  }

  @Test
  void aLaterTakeUnderAnIncludedNameIsSubtracted() throws IOException {
    countIncluding("TRUCK-17", "WB-9");
    take(depot, "WB-9");

    requireSum(300);
  }

  private void countIncluding(String... texts) throws IOException {
    desk.count(
        new CountRequest(MemoryUnit.found(WATER, 400, texts), before, true, null, List.of()));
    desk.flush();
  }

  private static void take(MemoryUnit unit, String ref) throws IOException {
    assertThat(unit.takes(ref, WATER, 100)).isTrue();
    unit.flush();
  }

  private static String sha256(String text) {
    return Hash.of(text.getBytes(UTF_8)).hex();
  }

  private void requireDoubtedSum(long amount) {
    assertThat(cluster.hub.view().sum(WATER)).isEqualTo(amount);
    assertThat(cluster.hub.view().doubts(WATER)).containsExactly(Cause.ENTERED_TWICE);
  }

  private void requireSum(long amount) {
    assertThat(cluster.hub.view().sum(WATER)).isEqualTo(amount);
    assertThat(cluster.hub.view().doubts(WATER)).isEmpty();
  }
}
