package muster.cli.table;

import static muster.cli.read.RunningCluster.muster;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import muster.cli.cluster.ClusterFolder;
import muster.cli.cluster.FreePorts;
import muster.cli.read.RunningCluster.Ran;
import muster.client.outbox.KeptRecords;
import muster.client.outbox.Outbox;
import muster.client.unit.UnitFolder;
import muster.client.unit.UnitOptions;
import muster.io.folder.ClusterPlan;
import muster.proof.log.FieldRecord;
import muster.proof.tree.Peaks;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Files with rows that the unit has had before. No hub runs, so a write exits with 3. */
class SameRowsTest {
  private static final String LEDGER = "water,100,3/2/2025\nwater,45,4/2/2025";
  private static final String DATED = " --time day --date-format ";

  @TempDir private Path temp;
  private UnitFolder unit;

  @BeforeEach
  void enrol() throws IOException {
    var plan = ClusterPlan.of(ClusterPlan.loopback(1, FreePorts.consecutive(1)), 1, 0, 0);
    Path folder = ClusterFolder.create(temp.resolve("c"), plan).unit(0);
    unit = UnitFolder.read(folder, UnitOptions.defaults());
  }

  @RepeatedTest(4)
  void theLastOfSomeSheetsOfOneTimeWinsAndASecondRoundWritesNothing(RepetitionInfo run)
      throws IOException {
    Random random = new Random(new Random(run.getCurrentRepetition()).nextLong());
    List<Path> files = new ArrayList<>();
    for (int day = 0; day < 6; day++) {
      int state = random.nextInt(2);
      files.add(save("day" + day, 0, "R1," + state + ","));
      run(files.getLast(), "set").exitedWith(3);
      assertThat(kept().getLast().valueText()).isEqualTo("" + state);
    }
    List<FieldRecord> once = kept();
    files.forEach(file -> run(file, "set").exitedWith(3));
    assertThat(kept()).isEqualTo(once);
  }

  @Test
  void norDoesOneWithASheetThatOnlyRepeatsYesterdays() throws IOException {
    run(save("morning", 0, "R1,open,"), "set").exitedWith(3);
    List<Path> files = List.of(save("morning", 1, "R1,open,"), save("noon", 1, "R1,closed,"));
    for (int round = 0; round < 2; round++) {
      files.forEach(file -> run(file, "set").exitedWith(3));
      assertThat(kept())
          .extracting(FieldRecord::valueText)
          .containsExactly("\"open\"", "\"closed\"");
    }
  }

  @Test
  void aSavingThatWasPassedOverIsStillWrittenOnceUnderSeparate() throws IOException {
    run(save("roads", 0, "R1,closed,"), "set").exitedWith(3);
    Path later = save("roads", 1, "R1,closed,");
    run(later, "set").exitedWith(3);
    for (int round = 0; round < 2; round++) {
      run(later, "set --separate").exitedWith(3);
      assertThat(kept()).hasSize(2);
    }
  }

  @Test
  void aRefetchedFileIsNotWrittenAtAUnitThatKnowsItHasForgotten() throws IOException {
    run(save("one", 0, "water,100,"), "add --separate").exitedWith(3);
    Peaks log = Peaks.EMPTY.appendAll(FieldRecord.leafHashes(kept()));
    restoreFromBeforeAllRecords();
    // As when it has met a hub.
    Outbox.startAt(unit.disk(), unit.self().id(), log);

    assertThat(run(save("one", 1, "water,100,"), "add --separate").exitedWith(2).err())
        .contains("Give --hub");
    assertThat(kept()).isEmpty();
  }

  @Test
  void aSecondEqualLoadCountsOnceUnderSeparateAndIsUndoneByItself() throws IOException {
    run(save("one", 0, "water,100,"), "add").exitedWith(3);
    Path second = save("two", 1, "water,100,");
    run(second, "add").exitedWith(3);
    assertThat(sum()).isEqualTo(100);

    run(second, "add --separate").exitedWith(3);
    run(second, "add --separate").exitedWith(3);
    assertThat(sum()).isEqualTo(200);

    run(second, "add --undo").exitedWith(3);
    run(second, "add --undo").exitedWith(2);
    assertThat(run(second, "add --separate").exitedWith(2).err()).contains("same rows, and counts");
    assertThat(sum()).isEqualTo(100);
  }

  @Test
  void aFileThatWasFetchedAgainDoesNotCountTwiceUnderSeparate() throws IOException {
    run(save("load", 0, "water,100,"), "add --separate").exitedWith(3);
    assertThat(run(save("load", 1, "water,100,"), "add --separate").exitedWith(2).err())
        .contains("another name");
  }

  @Test
  void norDoesOneOfWhichTheUnitHasLostItsNote() throws IOException {
    Path file = save("load", 0, "water,100,");
    run(file, "add").exitedWith(3);
    Files.move(unit.path().resolve("imports"), temp.resolve("lost"));
    run(file, "add --separate").exitedWith(2);
    assertThat(sum()).isEqualTo(100);
  }

  @Test
  void afterAnUnnoticedRestoreAnEqualLoadHasIdsOfItsOwnAndARetryHasItsOldOnes() throws IOException {
    Path first = save("one", 0, "rice,100,");
    String id = idOf(run(first, "add --separate"));
    restoreFromBeforeAllRecords();
    assertThat(idOf(run(save("two", 1, "rice,100,"), "add --separate"))).isNotEqualTo(id);
    restoreFromBeforeAllRecords();
    assertThat(idOf(run(first, "add --separate"))).isEqualTo(id);
  }

  @Test
  void rowsThatACopyHasBroughtBackAreNotCalledTakenBack() throws IOException {
    Path file = save("load", 0, "rice,100,");
    run(file, "add").exitedWith(3);
    String undo = idOf(run(file, "add --undo"));
    run(save("copy", 1, "rice,100,"), "add --replaces " + undo).exitedWith(3);
    run(file, "add").exitedWith(3);
    assertThat(sum()).isEqualTo(100);
  }

  @Test
  void aLoadCanBeCorrectedToEqualAnother() throws IOException {
    run(save("one", 0, "water,100,"), "add").exitedWith(3);
    String typo = idOf(run(save("two", 1, "water,10,"), "add"));
    Path mended = save("two", 2, "water,100,");
    run(mended, "add --separate --replaces " + typo).exitedWith(3);
    run(mended, "add --separate --replaces " + typo).exitedWith(3);
    assertThat(sum()).isEqualTo(200);
  }

  @Test
  void aRoadClosesTwiceOnOneDateUnderSeparate() throws IOException {
    run(save("morning", 0, "R1,closed,2025-01-05"), "set --time day").exitedWith(3);
    run(save("noon", 1, "R1,open,2025-01-05"), "set --time day").exitedWith(3);
    run(save("evening", 2, "R1,closed,2025-01-05"), "set --time day --separate").exitedWith(3);
    assertThat(kept().getLast().valueText()).isEqualTo("\"closed\"");
  }

  @Test
  void aSheetWhoseReplacementWasUndoneIsRefusedWithAWayToMakeItCount() throws IOException {
    Path monday = save("monday", 0, "water,100,");
    Path tuesday = save("tuesday", 1, "water,70,");
    run(tuesday, "add --replaces " + idOf(run(monday, "add"))).exitedWith(3);
    String undo = idOf(run(tuesday, "add --undo"));

    assertThat(run(monday, "add").exitedWith(2).err()).contains("--replaces " + undo);
    run(monday, "add --replaces " + undo).exitedWith(3);
    assertThat(run(tuesday, "add").exitedWith(2).err()).contains("another name with --separate");
    run(save("copy", 1, "water,70,"), "add --separate").exitedWith(3);
    assertThat(sum()).isEqualTo(170);
  }

  @Test
  void anUndoThatIsRunAgainLeavesAnEarlierSavingAlone() throws IOException {
    run(save("status", 0, "R1,closed,"), "set").exitedWith(3);
    run(save("other", 1, "R1,open,"), "set").exitedWith(3);
    Path again = save("status", 2, "R1,closed,");
    run(again, "set").exitedWith(3);
    run(again, "set --undo").exitedWith(3);

    run(again, "set --undo").exitedWith(2);
    run(save("status", 3, "R1,closed,"), "set --undo").exitedWith(2);
  }

  @Test
  void anUndoGoesByTheNameOfACopiedFileAndAsksIfThatDoesNotTell() throws IOException {
    String monday = idOf(run(save("monday", 0, "R1,closed,"), "set"));
    String tuesday = idOf(run(save("tuesday", 1, "R1,closed,"), "set"));
    assertThat(run(save("unknown", 2, "R1,closed,"), "set --undo").exitedWith(2).err())
        .contains(monday, tuesday);

    Files.createDirectory(temp.resolve("archive"));
    Ran undo = run(save("archive/monday", 2, "R1,closed,"), "set --undo");
    assertThat(undo.exitedWith(3).json().path("replaced").asText()).isEqualTo(monday);
  }

  @Test
  void aFileThatWasFetchedAgainDoesNotCountTwiceInPlaceOfAnother() throws IOException {
    String first = idOf(run(save("one", 0, "rice,90,"), "add --separate"));
    run(save("two", 1, "rice,100,"), "add --separate").exitedWith(3);
    Path again = save("two", 2, "rice,100,");
    run(again, "add --separate --replaces " + first).exitedWith(2);
    run(again, "add --replaces " + first).exitedWith(3);
    assertThat(sum()).isEqualTo(100);
  }

  @Test
  void aFileThatWasUndoneCanBeMendedAndImported() throws IOException {
    Path file = save("stock", 0, "water,1000,");
    run(file, "add").exitedWith(3);
    run(file, "add --undo").exitedWith(3);
    run(save("stock", 1, "water,100,"), "add").exitedWith(3);
    assertThat(sum()).isEqualTo(100);
  }

  @Test
  void aLedgerThatHasGrownIsKnownThoughItsTimesAreReadOtherwise() throws IOException {
    String rows = "water,100,2025-01-05";
    String id = idOf(run(save("jan5", 0, rows), "add --time day"));
    Path grown = save("jan6", 1, rows + "\nwater,45,2025-01-06");
    assertThat(run(grown, "add --time day --zone Asia/Kathmandu").exitedWith(2).err())
        .contains("--replaces " + id);
    run(save("may1", 2, "water,100,2025-05-01"), "add --time day").exitedWith(3);
  }

  @ParameterizedTest
  @CsvSource({"add, Asia/Kathmandu", "add, America/Lima", "log, Pacific/Kiritimati"})
  void soIsOneWhoseNoteWasMadeFromTheLog(String op, String zone) throws IOException {
    String id = idOf(importLedgerAndLoseItsNote(op));
    Path grown = save("feb5", 1, LEDGER + "\nwater,9,5/2/2025");
    assertThat(run(grown, op + DATED + "d/M/yyyy --zone " + zone).exitedWith(2).err())
        .contains("--replaces " + id);
    run(save("ration", 2, "water,45,5/2/2025"), op + DATED + "d/M/yyyy").exitedWith(3);
  }

  @Test
  @ExpectedToFail("journal/bugs/old-ledger-with-other-dates-doubles.md")
  void andOneWhoseDatesWereMisread() throws IOException {
    importLedgerAndLoseItsNote("add");
    run(save("june1", 1, LEDGER + "\nwater,9,6/1/2025"), "add" + DATED + "M/d/yyyy");
    assertThat(sum()).isLessThanOrEqualTo(154);
  }

  @ParameterizedTest
  @CsvSource({"add, 0", "log, 0", "set, 0", "add, 10000000"})
  void aFileThatAnEarlierReleaseReadOtherwiseDoesNotCountAgainUnderSeparate(String op, int minute)
      throws IOException {
    String id = idOf(run(save("load", 0, LEDGER), op + DATED + "d/M/yyyy"));
    Path note = unit.path().resolve("imports").resolve(id + ".json");
    Files.writeString(note, Files.readString(note).replace("\"version\":2", "\"version\":1"));
    String now = op + DATED + "d/M/yyyy --zone Asia/Kolkata --separate";

    Path again = save("load", minute, LEDGER);
    assertThat(run(again, now).exitedWith(2).err()).contains("--replaces " + id);
    if (op.equals("add") && minute == 0) {
      run(again, now + " --totals-at 3").exitedWith(2);
    }
    run(again, now + " --replaces " + id).exitedWith(3);
    assertThat(run(again, now).exitedWith(3).json().path("changed").asBoolean(true)).isFalse();
  }

  @Test
  void itsNamesakeInAnotherFolderIsNew() throws IOException {
    String id = idOf(run(save("load", 0, "water,10,"), "add --separate"));
    Path note = unit.path().resolve("imports").resolve(id + ".json");
    Files.writeString(note, Files.readString(note).replace("\"version\":2", "\"version\":1"));
    Files.createDirectory(temp.resolve("tue"));

    run(save("tue/load", 1, "water,10,\nrice,0,"), "add --separate").exitedWith(2);
    run(save("tue/load", 1, "water,25,"), "add --separate").exitedWith(3);
    assertThat(sum()).isEqualTo(35);
  }

  @Test
  @ExpectedToFail("journal/bugs/old-separate-rerun-doubles-after-restore.md")
  void aFileThatWasReadOtherwiseDoesNotCountAgainThoughItsNoteIsLost() throws IOException {
    importLedgerAndLoseItsNote("add");
    run(save("ledger", 0, LEDGER), "add" + DATED + "d/M/yyyy --zone Asia/Kolkata --separate");
    assertThat(sum()).isEqualTo(145);
  }

  @Test
  void aDaysSheetWhoseNoteWasMadeFromTheLogIsKnownByItsDate() throws IOException {
    String id = idOf(run(save("day", 0, "water,41,2025-01-05"), "add --time day"));
    Files.move(unit.path().resolve("imports"), temp.resolve("lost"));
    assertThat(run(save("day", 1, "water,410,2025-01-05"), "add --time day").exitedWith(2).err())
        .contains("--replaces " + id);
  }

  @Test
  void aStandingSheetHasTheLastWordAfterItHasReplacedTwoOthers() throws IOException {
    String first = idOf(run(save("first", 0, "R2,closed,"), "set"));
    Path good = save("good", 1, "R1,closed,");
    run(good, "set").exitedWith(3);
    String slip = idOf(run(save("slip", 2, "R1,open,"), "set"));

    run(good, "set --replaces " + first).exitedWith(3);
    run(good, "set --replaces " + slip).exitedWith(3);

    assertThat(kept().stream().filter(record -> record.key().equals("R1")))
        .extracting(FieldRecord::valueText)
        .containsSubsequence("\"open\"", "\"closed\"");
  }

  @Test
  void aStandingSheetThatReplacesALaterOneIsStillOneImport() throws IOException {
    Path good = save("good", 0, "R1,open,\nR2,open,");
    String id = idOf(run(good, "set"));
    String slip = idOf(run(save("slip", 1, "R1,closed,"), "set"));
    run(save("later", 2, "R2,closed,"), "set").exitedWith(3);

    assertThat(idOf(run(good, "set --replaces " + slip))).isEqualTo(id);
    run(good, "set --undo").exitedWith(3);

    assertThat(kept().stream().filter(record -> record.kind().equals("import")))
        .extracting(FieldRecord::key)
        .containsExactly(slip, id);
  }

  private Ran importLedgerAndLoseItsNote(String op) throws IOException {
    Ran ran = run(save("ledger", 0, LEDGER), op + DATED + "d/M/yyyy");
    Files.move(unit.path().resolve("imports"), temp.resolve("lost"));
    return ran;
  }

  private void restoreFromBeforeAllRecords() throws IOException {
    Path aside = Files.createTempDirectory(temp, "lost");
    Files.move(unit.path().resolve("data"), aside.resolve("data"));
    Files.move(unit.path().resolve("imports"), aside.resolve("imports"));
    unit = UnitFolder.read(unit.path(), UnitOptions.defaults());
  }

  private Path save(String name, int minute, String rows) throws IOException {
    Path file = Files.writeString(temp.resolve(name + ".csv"), "k,v,day\n" + rows);
    return Files.setLastModifiedTime(
        file, FileTime.from(Instant.ofEpochSecond(1_700_000_000 + 60L * minute)));
  }

  private Ran run(Path file, String options) {
    List<Object> words = new ArrayList<>(List.of("import", unit.path(), file));
    words.addAll(
        List.of(("--kind any --key k --value v --wait 0s --json --op " + options).split(" ")));
    return muster(words.toArray());
  }

  private static String idOf(Ran ran) {
    return ran.exitedWith(3).json().path("import").asText();
  }

  private long sum() throws IOException {
    return kept().stream().mapToLong(record -> Long.parseLong(record.valueText())).sum();
  }

  private List<FieldRecord> kept() throws IOException {
    List<FieldRecord> records = new ArrayList<>();
    KeptRecords.visit(unit.disk(), 0, Long.MAX_VALUE, (record, _) -> records.add(record));
    return records;
  }
}
