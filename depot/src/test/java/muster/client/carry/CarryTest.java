package muster.client.carry;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import muster.api.secret.Encrypter;
import muster.client.MemoryCluster;
import muster.client.MemoryImports;
import muster.client.MemoryUnit;
import muster.client.WholeLog;
import muster.client.input.RefusedException;
import muster.client.outbox.Copier;
import muster.client.outbox.IdInUseException;
import muster.client.sheet.ImportRequest;
import muster.client.sheet.Importer;
import muster.client.sheet.TableFile;
import muster.proof.crypto.Hash;
import muster.proof.log.FieldRecord;
import muster.proof.log.Op;
import muster.proof.log.RecordId;
import muster.proof.merge.Cause;
import muster.proof.merge.Keys;
import muster.proof.merge.Page;
import muster.proof.merge.Query;
import muster.proof.roster.ReleaseLevel;
import muster.proof.roster.RosterChange;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class CarryTest {
  private static final Keys WATER = Keys.one("supply", "water");
  private static final String ADD = "{'kind':'supply','key':'water','op':'add','value':%s}";

  @TempDir private Path temp;
  private MemoryCluster cluster;
  private MemoryUnit desk;
  private MemoryUnit depot;

  @BeforeEach
  void start() throws IOException {
    cluster = new MemoryCluster(temp.resolve("new"));
    desk = cluster.enrol("desk");
    depot = cluster.enrol("depot");
  }

  @ParameterizedTest
  @CsvSource({"4096, 0", "0, 1048550"})
  void aFullRecordHasOneCopyAndNothingComesBeforeIt(int superseded, int blobBytes)
      throws IOException {
    List<RecordId> ids = Collections.nCopies(superseded, new RecordId(9, 0, Hash.ZERO));
    FieldRecord full =
        FieldRecord.of("k", "k", Op.ADD, 0, "", ids, new byte[] {'1'}, new byte[blobBytes]);
    depot.append(null, List.of(full));

    MemoryUnit heir = succeed(depot, 0);

    assertThat(heir.log().records()).containsExactly(full.copyOf(depot.log().idAt(0)));
  }

  @Test
  void aCopyAndItsOriginalCountOnceIfTheCutOffIsRaised() throws IOException {
    depot.save(ADD.formatted(1), ADD.formatted(10), ADD.formatted(100));
    MemoryUnit second = succeed(depot, 1);
    succeed(second, 1);

    cluster.revoke(depot, 3);
    cluster.revoke(second, 2);

    requireSum(111);
  }

  @Test
  void countsThatWereMadeInTurnMeanTheSameAfterACarry() throws IOException {
    depot.save(ADD.formatted(60), ADD.formatted(40));
    depot.count(WATER, 110);
    desk.save(ADD.formatted(5));
    depot.count(WATER, 120);
    depot.save(ADD.formatted(1));

    succeed(depot, 1);

    requireSum(121);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCountBeforeTheCarryIsInDoubtOnlyIfItDidNotCoverTheOriginal(boolean covered)
      throws IOException {
    depot.queue(ADD.formatted(100));
    if (covered) {
      depot.flush();
      desk.count(WATER, 110);
    }
    cluster.revoke(depot, 0);
    if (!covered) {
      desk.count(WATER, 110);
    }
    desk.flush();

    succeed(succeed(depot, 0), 0);

    assertThat(cluster.hub.view().doubts(WATER))
        .isEqualTo(covered ? List.of() : List.of(Cause.CROSSED_COUNT));
    desk.count(WATER, 110);
    requireSum(110);
  }

  @Test
  void aReportThatAnotherUnitSupersededStaysSuperseded() throws IOException {
    RecordId report = depot.save("{'kind':'road','key':'R1','op':'set','value':'open'}");
    desk.save("{'kind':'note','key':'n','op':'log','value':1,'supersedes':['" + report + "']}");

    succeed(depot, 0);

    assertThat(cluster.hub.view().answer(new Query.Values(Keys.all("road"), Page.FIRST)).results())
        .isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCopyThatNoHubHadStaysSuperseded(boolean bySuccessor) throws IOException {
    MemoryUnit atSavedEnd = depot.backup();
    FieldRecord report =
        FieldRecord.of("road", "R1", Op.SET, 0, "", List.of(), new byte[] {'1'}, new byte[0]);
    depot.append(
        null, List.of(report.copyOf(new RecordId(depot.log().entry().unit(), 0, Hash.ZERO))));
    RecordId copy = depot.log().idAt(0);
    depot.queue("{'kind':'note','key':'n','op':'log','value':1,'supersedes':['" + copy + "']}");

    if (bySuccessor) {
      succeed(depot, 0);
    } else {
      atSavedEnd.save(ADD.formatted(1));
      writeAgain(depot, atSavedEnd);
    }

    assertThat(cluster.hub.view().answer(new Query.Values(Keys.all("road"), Page.FIRST)).results())
        .isEmpty();
  }

  @Test
  void aRetryOfARecordThatStandsIsLeftOutThoughOnlyAHubHasTheFirst() throws IOException {
    MemoryUnit restored = depot.backup();
    depot.save(ADD.formatted("500,'id':'WB-1'"), ADD.formatted("7,'id':'WB-2'"));
    restored.flush();
    restored.queue(
        ADD.formatted("500,'id':'WB-1'"), ADD.formatted("9,'id':'WB-2'"), ADD.formatted(1));
    cluster.revoke(restored, 2);
    MemoryUnit heir = cluster.enrol("depot");

    assertThat(heir.carryFrom(restored)).singleElement().asString().contains("Record 3 adds 9");

    heir.flush();
    requireSum(508);
  }

  @Test
  void aCarryThatWasCutShortIsFinishedAndNoneFollowsOtherRecords() throws IOException {
    depot.save(ADD.formatted(1), ADD.formatted(10), ADD.formatted(100));
    cluster.revoke(depot, 0);
    MemoryUnit heir = cluster.enrol("depot");
    MemoryUnit restored = heir.backup();
    heir.carryFrom(depot);
    cluster.hub.take(heir.log().prefix(1));
    restored.flush();
    MemoryUnit writing = restored.backup();
    writing.queue(ADD.formatted(10));

    assertThatThrownBy(() -> writing.carryFrom(depot)).isInstanceOf(RefusedException.class);
    restored.carryFrom(depot);
    restored.flush();
    requireSum(111);
    assertThatThrownBy(() -> restored.carryFrom(depot)).hasMessageContaining("it is done");
  }

  @Test
  void aNameThatTheHeirHasGivenUpGetsNoSecondCarry() throws IOException {
    depot.save(ADD.formatted(1), ADD.formatted(10));
    MemoryUnit heir = succeed(depot, 1);
    cluster.change(new RosterChange.SetUnit(heir.log().unit(), "north", "", List.of(0)));
    MemoryUnit third = cluster.enrol("depot");

    assertThatThrownBy(() -> third.carryFrom(depot)).hasMessageContaining("not taken");
    requireSum(11);
  }

  @Test
  void whatTakesThePlaceOfALostCopyIsJudgedAsItself() throws IOException {
    depot.save(ADD.formatted(1), ADD.formatted("10,'id':'WB-1'"));
    desk.count(WATER, 11);
    cluster.revoke(depot, 0);
    MemoryUnit heir = cluster.enrol("depot");
    MemoryUnit restored = heir.backup();
    heir.carryFrom(depot);
    cluster.hub.take(heir.log().prefix(1));
    restored.flush();

    restored.save(ADD.formatted(5));

    requireSum(16);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anEditedSheetInThePlaceOfALostCopyDoesNotCountBesideTheFirst(boolean withHub)
      throws IOException {
    Random random = new Random(0);
    String first = MemoryImports.at(depot, null, random).run(sums(), ledger("a", 7)).id();
    int firstSize = depot.log().size();
    MemoryImports.at(depot, null, random).run(sums().replaces(first), ledger("b", 8));
    cluster.revoke(depot, 0);
    MemoryUnit heir = cluster.enrol("depot");
    MemoryUnit restored = heir.backup();
    heir.carryFrom(depot);
    cluster.hub.take(heir.log().prefix(firstSize));
    restored.flush();
    Importer importer = MemoryImports.at(restored, withHub ? cluster : null, random);

    assertThatThrownBy(() -> importer.run(sums(), ledger("c", 9)))
        .hasMessageContaining(withHub ? "--replaces" : "--hub");
    requireSum(101);
  }

  private static ImportRequest sums() {
    return new ImportRequest("supply").op(Op.ADD).key("item").value("n");
  }

  private TableFile ledger(String name, int rice) throws IOException {
    String rows = "item,n\nwater,101\nsalt,23\noil,57\nrice," + rice;
    return new TableFile(
        Files.writeString(temp.resolve(name), rows), name + ".csv", cluster.nowMillis());
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 4, 5, 6})
  void anImportWhoseSheetRecordWasCarriedStaysWholeIfTheCutOffIsLowered(int keep)
      throws IOException {
    Importer importer = MemoryImports.at(depot, null, new Random(1));
    TableFile file = ledger("ledger", 7);
    importer.run(sums().sheet("s"), file);
    Files.writeString(file.content(), "\nwater,1000", StandardOpenOption.APPEND);
    importer.run(sums().sheet("s"), file);
    depot.flush();
    MemoryUnit heir = succeed(depot, keep);
    requireSum(1101);

    cluster.revoke(depot, 0);
    requireSum(1101);

    succeed(heir, heir.log().size() - 1);
    cluster.revoke(heir, 0);
    requireSum(1101);
  }

  @Test
  void soDoesOneThatIsWrittenAgainIfItsBranchIsCutOff() throws IOException {
    MemoryUnit clone = depot.backup();
    depot.queue(ADD.formatted(5));
    Importer importer = MemoryImports.at(clone, null, new Random(1));
    TableFile file = ledger("ledger", 7);
    importer.run(sums().sheet("s"), file);
    clone.flush();
    depot.flush();
    Files.writeString(file.content(), "\nwater,1000", StandardOpenOption.APPEND);
    importer.run(sums().sheet("s"), file);
    writeAgain(clone, depot);
    requireSum(1106);

    cluster.revoke(depot, depot.log().size());
    requireSum(1106);
  }

  @Test
  void beforeRelease04NothingIsCarried() throws IOException {
    cluster = new MemoryCluster(temp.resolve("old"), ReleaseLevel.V0_3);
    depot = cluster.enrol("depot");
    depot.save(ADD.formatted(5));

    assertThatThrownBy(() -> succeed(depot, 0))
        .hasMessageContaining("needs a cluster at release 0.4");
  }

  @Test
  void recordsThatAreWrittenAgainFromAGapCountOnceWhenItIsFilled() throws IOException {
    MemoryUnit fromTheGap = depot.backup();
    MemoryUnit skipping = depot.backup();
    depot.save(ADD.formatted(1), ADD.formatted(2), ADD.formatted(3));
    skipping.flush();
    skipping.queue(ADD.formatted("4,'id':'WB-4'"), ADD.formatted(50));
    cluster.hub.loseFrom(depot.log().unit(), 0);

    writeAgain(skipping, fromTheGap);
    requireSum(54);

    cluster.hub.take(skipping.log());
    requireSum(60);
  }

  @Test
  void recordsOfARefusedBranchCountOnceAtTheEndOfAnother() throws IOException {
    depot.save(ADD.formatted(1));
    MemoryUnit clone = depot.backup();
    clone.queue(ADD.formatted(10));
    depot.save(ADD.formatted(100));

    writeAgain(clone, depot);
    requireSum(111);

    cluster.hub.take(clone.log());
    requireSum(111);
  }

  @ParameterizedTest
  @CsvSource({"false, 1108", "true, 7"})
  void aSheetIsWrittenAgainOnlyWithAllOfItsRows(boolean rowsLost, long sum) throws IOException {
    depot.save(ADD.formatted(7));
    MemoryUnit atSavedEnd = depot.backup();
    MemoryUnit skipping = depot.backup();
    TableFile file = ledger("ledger", 7);
    Importer importer = MemoryImports.at(depot, null, new Random(1));
    importer.run(sums().sheet("s"), file);
    depot.flush();
    skipping.flush();
    Files.writeString(file.content(), "\nwater,1000", StandardOpenOption.APPEND);
    importer.run(sums().sheet("s"), file);
    skipping.append(null, depot.log().records().subList(skipping.log().size(), depot.log().size()));
    if (rowsLost) {
      cluster.hub.loseFrom(depot.log().unit(), 1);
    }
    atSavedEnd.flush();

    writeAgain(skipping, atSavedEnd);

    requireSum(sum);
  }

  @ParameterizedTest
  @CsvSource({"true, 0", "false, 0", "false, 2"})
  void aSuccessorGetsNoSheetWithRowsThatNeitherStandNorAreKept(boolean lost, int keep)
      throws IOException {
    MemoryUnit skipping = withoutFirstRowsOfGrownLedger();
    if (lost) {
      cluster.hub.loseFrom(depot.log().unit(), keep);
    }
    cluster.revoke(skipping, keep);
    MemoryUnit heir = cluster.enrol("depot");

    List<String> notes = heir.carryFrom(skipping);

    heir.save(ADD.formatted(7));
    requireSum(7);
    assertThat(notes).anyMatch(note -> note.contains("of supply:s, is not carried"));
    MemoryImports.at(heir, cluster, new Random(2)).run(sums().sheet("s"), grownLedger());
    heir.flush();
    requireSum(1108);
  }

  @Test
  void rowsThatOnlyAHubHasAreCarriedSoThatALowerCutOffLeavesTheImportWhole() throws IOException {
    MemoryUnit skipping = withoutFirstRowsOfGrownLedger();
    cluster.revoke(skipping, 5);
    MemoryUnit heir = cluster.enrol("depot");
    SuccessorCarry withNoHub = new SuccessorCarry(skipping.backup().folder(), null, _ -> {});
    assertThatThrownBy(() -> withNoHub.carryTo(heir, heir::appendCarried))
        .hasMessageContaining("--hub");
    assertThat(heir.carryFrom(skipping)).isEmpty();

    cluster.revoke(skipping, 0);
    cluster.hub.loseFrom(depot.log().unit(), 0);
    heir.flush();

    requireSum(1101);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void whatAVersionWithLostRowsReplacedDoesNotCountBesideALaterOne(boolean newKey)
      throws IOException {
    Importer importer = MemoryImports.at(depot, null, new Random(1));
    String unnamed = importer.run(sums(), ledger("a", 7)).id();
    depot.flush();
    MemoryUnit atSavedEnd = depot.backup();
    MemoryUnit skipping = depot.backup();
    int saved = depot.log().size();
    importer.run(sums().sheet("s").replaces(unnamed), ledger("b", 8));
    cluster.hub.take(depot.log().prefix(saved + 1));
    skipping.flush();
    MemoryImports.runAccepting(importer, sums().sheet("s"), ledger("c", 9));
    skipping.append(null, depot.log().records().subList(saved + 1, depot.log().size()));
    cluster.hub.loseFrom(depot.log().unit(), saved);

    if (newKey) {
      succeed(skipping, saved);
    } else {
      writeAgain(skipping, atSavedEnd);
    }

    Keys rice = Keys.one("supply", "rice");
    assertThat(cluster.hub.view().sum(rice)).isEqualTo(9);
    assertThat(cluster.hub.view().doubts(rice)).isEmpty();
  }

  @Test
  void aProtectedRowThatOnlyAHubHasIsCarriedWithItsKey() throws IOException {
    var rule = RosterChange.ProtectKind.erasable("supply", List.of());
    cluster.change(rule);
    MemoryUnit plain = depot.backup();
    MemoryUnit skipping = depot.backup();
    MemoryImports.at(plain, null, new Random(1)).run(sums().sheet("s"), ledger("a", 7));
    Encrypter encrypter = new Encrypter(depot.log().key());
    List<FieldRecord> rows =
        plain.log().records().stream().limit(4).map(row -> encrypter.encrypt(row, rule)).toList();
    depot.append(null, rows);
    depot.flush();
    skipping.flush();
    skipping.append(null, List.of(plain.log().records().getLast()));

    MemoryUnit heir = succeed(skipping, rows.size());

    assertThat(heir.log().records().subList(0, rows.size()))
        .map(FieldRecord::recordKey)
        .doesNotContainNull()
        .isEqualTo(rows.stream().map(FieldRecord::recordKey).toList());
    requireSum(101);
  }

  /** A copy of the depot that has skipped the saved version, and has queued one more row. */
  private MemoryUnit withoutFirstRowsOfGrownLedger() throws IOException {
    MemoryUnit skipping = depot.backup();
    Importer importer = MemoryImports.at(depot, null, new Random(1));
    importer.run(sums().sheet("s"), ledger("ledger", 7));
    depot.flush();
    skipping.flush();
    importer.run(sums().sheet("s"), grownLedger());
    skipping.append(null, depot.log().records().subList(skipping.log().size(), depot.log().size()));
    return skipping;
  }

  private TableFile grownLedger() throws IOException {
    TableFile file = ledger("ledger", 7);
    Files.writeString(file.content(), "\nwater,1000", StandardOpenOption.APPEND);
    return file;
  }

  @Test
  void aStaleSheetOrReportIsNotWrittenOverALaterOneThatItDidNotSee() throws IOException {
    MemoryUnit clone = depot.backup();
    TableFile file = ledger("ledger", 7);
    MemoryImports.at(clone, null, new Random(1)).run(sums().sheet("s"), file);
    clone.queue(
        "{'kind':'road','key':'R1','op':'set','value':'open','time':'2027-01-04'}",
        "{'kind':'road','key':'R2','op':'set','value':'open'}");
    Files.writeString(file.content(), "\nwater,1000", StandardOpenOption.APPEND);
    MemoryImports.at(depot, null, new Random(2)).run(sums().sheet("s"), file);
    depot.save("{'kind':'road','key':'R1','op':'set','value':'closed','time':'2027-01-05'}");

    writeAgain(clone, depot);

    requireSum(1101);
    assertThat(depot.log().records())
        .filteredOn(record -> record.op() == Op.SET)
        .map(FieldRecord::key)
        .containsExactly("R1", "R2");
  }

  @Test
  void aCancellationFindsTheTakesThatWereCarriedApartFromTheirDecision() throws IOException {
    desk.save(ADD.formatted(600));
    assertThat(depot.takes("TRUCK-17", WATER, 100)).isTrue();
    depot.flush();
    MemoryUnit heir = succeed(depot, 1);
    requireSum(500);

    heir.cancel("TRUCK-17");

    heir.flush();
    requireSum(600);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void aRefThatTookStockUnderAnEarlierKeyTakesNoMore(int keep) throws IOException {
    desk.save(ADD.formatted(600));
    assertThat(depot.takes("TRUCK-17", WATER, 100)).isTrue();
    depot.flush();

    MemoryUnit second = succeed(depot, keep);
    assertThatThrownBy(() -> second.takes("TRUCK-17", WATER, 100))
        .isInstanceOf(IdInUseException.class);
    MemoryUnit third = succeed(second, second.log().size());
    assertThatThrownBy(() -> third.takes("truck-17", WATER, 100))
        .isInstanceOf(IdInUseException.class);

    assertThat(third.takes("TRUCK-18", WATER, 50)).isTrue();
    third.flush();
    requireSum(450);
  }

  @Test
  void aReportUnderAnEarlierKeyIsContestedUntilItIsResolvedOnce() throws IOException {
    String road = "{'kind':'road','key':'R1','op':'set','value':%d}";
    Query contested = new Query.Contested(Keys.all("road"), Page.FIRST);
    depot.save(road.formatted(1));
    MemoryUnit heir = succeed(depot, 1);
    heir.save(road.formatted(2));
    assertThat(cluster.hub.view().answer(contested).results()).hasSize(1);

    heir.resolve(Keys.one("road", "R1"), 2);
    heir.save(road.formatted(3));

    assertThat(cluster.hub.view().answer(contested).results()).isEmpty();
  }

  private void writeAgain(MemoryUnit stuck, MemoryUnit atSavedEnd) throws IOException {
    WholeLog end = atSavedEnd.log();
    atSavedEnd.appendCarried(
        end.entry(),
        Rewriter.originals(
                stuck.folder().disk(),
                stuck.outbox(),
                end.entry(),
                end::visit,
                cluster.roster(),
                _ -> {})
            .map(new Copier()::copy)
            .iterator());
    atSavedEnd.flush();
  }

  private MemoryUnit succeed(MemoryUnit old, int keep) throws IOException {
    cluster.revoke(old, keep);
    MemoryUnit heir = cluster.enrol(old.folder().self().name());
    heir.carryFrom(old);
    heir.flush();
    return heir;
  }

  private void requireSum(long sum) throws IOException {
    desk.flush();
    assertThat(cluster.hub.view().doubts(WATER)).isEmpty();
    assertThat(cluster.hub.view().sum(WATER)).isEqualTo(sum);
  }
}
