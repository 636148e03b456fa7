package muster.client.sheet;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import muster.proof.crypto.Hash;
import muster.proof.log.FieldRecord;
import muster.proof.log.Op;
import muster.proof.log.RecordId;
import muster.proof.roster.ReleaseLevel;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Imports in version 1 records, after their cluster's upgrade. */
class OldImportsTest extends OnAnImportSite {
  private static final String LEDGER = "k,v,day~water,100,3/2/2025~water,45,4/2/2025";
  private static final String DATED = " --time day --date-format ";
  private static final String FIRST = "a".repeat(16);
  private static final String SECOND = "b".repeat(16);

  @Override
  ReleaseLevel release() {
    return ReleaseLevel.V0_3;
  }

  /** The id is the one that 0.3 printed for this file. */
  @Test
  void anImportWaitsForTheUpgradeAndThenKnowsTheIdOfTheReleaseBefore() throws IOException {
    assertThat(u0.loadAsOldRelease(site.sheet("water,100~rice,7"), "add"))
        .isEqualTo("7ac029e95801795a");
    assertThat(u0.refusal("oil,1", "add")).contains("roster set AUTH --release");
    site.upgrade();
    assertThat(u0.load("rice,7~water,100", "add"))
        .returns("7ac029e95801795a", Imported::id)
        .returns(false, Imported::changed);
  }

  @Test
  void itsUndoBringsBackAReportThoughTheOutboxLacksBoth() throws IOException {
    u0.report("R1", "open");
    TableFile roads = site.sheet("R1,closed");
    u0.loadAsOldRelease(roads, "set");
    u0.trim();
    site.upgrade();
    u0.load(roads, "set --undo --hub");
    assertThat(site.sureValues()).isEqualTo("R1=open");
  }

  @ParameterizedTest
  @ValueSource(strings = {"add", "set", "log"})
  void afterTheUpgradeItIsKnownReplacedAndUndone(String op) throws IOException {
    TableFile file = site.sheet("a,1~b,1");
    u0.loadAsOldRelease(file, op);
    String id = upgradeWithNoNotes();
    assertThat(u0.load(file, op).changed()).isFalse();
    TableFile second = site.sheet("a,1");
    u0.load(second, op + " --replaces " + id);
    assertThat(site.sureValues()).isEqualTo(op.equals("add") ? "a=1 b=0" : "a=1");
    u0.load(second, op + " --undo");
    assertThat(site.sureValues()).isEqualTo(op.equals("add") ? "a=0 b=0" : "");
  }

  @Test
  void itsUndoLeavesAnotherUnitsImportOfTheFile() throws IOException {
    u0.loadAsOldRelease(site.sheet("water,100"), "add");
    u1.loadAsOldRelease(site.sheet("water,100"), "add");
    upgradeWithNoNotes();
    u0.load("water,100", "add --undo");
    assertThat(site.sureValues()).isEqualTo("water=100");
  }

  @Test
  void itBecomesTheFirstVersionOfASheet() throws IOException {
    u0.loadAsOldRelease(site.sheet("water,100"), "add");
    String id = upgradeWithNoNotes();
    assertThat(u0.refusal("water,100~rice,7", "add --sheet s")).contains("--replaces " + id);
    assertThat(u0.load("water,100", "add --sheet s").replaced()).isEqualTo(id);
    u0.load("water,100~rice,7", "add --sheet s");
    assertThat(site.sureValues()).isEqualTo("rice=7 water=100");
  }

  @Test
  void itsRowsInBothLogsOfACarryAreTakenBack() throws IOException {
    u0.loadAsOldRelease(site.sheet("a,1~b,2~c,4"), "add");
    upgradeWithNoNotes();
    site.carry(u0, 1).load("a,1~b,2~c,4", "add --undo");
    assertThat(site.sureValues()).isEqualTo("a=0 b=0 c=0");
  }

  @ParameterizedTest
  @CsvSource({
    "add, d/M/yyyy --zone Asia/Kathmandu",
    "add, d/M/yyyy --zone America/Lima",
    "log, d/M/yyyy --zone Pacific/Kiritimati",
    "add, M/d/yyyy"
  })
  void aLedgerThatHasGrownIsKnownThoughItsTimesAreReadOtherwise(String op, String reading)
      throws IOException {
    u0.loadAsOldRelease(site.table(LEDGER), op + DATED + "d/M/yyyy");
    String id = upgradeWithNoNotes();
    assertThat(u0.refusal(site.table(LEDGER + "~water,9,6/1/2025"), op + DATED + reading))
        .contains("--replaces " + id);
    assertThat(u0.load(site.table("k,v,day~water,45,5/2/2025"), op + DATED + "d/M/yyyy").changed())
        .isTrue();
    assertThat(site.doubts()).isEmpty();
  }

  @Test
  void aDaysSheetIsKnownByItsDate() throws IOException {
    u0.loadAsOldRelease(site.table("k,v,day~water,41,2025-01-05"), "add --time day");
    String id = upgradeWithNoNotes();
    assertThat(u0.refusal(site.table("k,v,day~water,410,2025-01-05"), "add --time day"))
        .contains("--replaces " + id);
  }

  @ParameterizedTest
  @CsvSource({"add, true", "add, false", "log, true", "set, true"})
  void aFileThatWasReadOtherwiseDoesNotCountAgainUnderSeparate(String op, boolean hasNote)
      throws IOException {
    TableFile file = site.table(LEDGER);
    String id = u0.loadAsOldRelease(file, op + DATED + "d/M/yyyy");
    if (hasNote) {
      note(id, file, op, true);
    }
    site.upgrade();
    String now = op + DATED + "d/M/yyyy --zone Asia/Kolkata --separate";
    assertThat(u0.refusal(site.resaved(file), now)).contains("--replaces " + id);
    if (op.equals("add")) {
      assertThat(u0.refusal(file, now + " --totals-at 3")).contains("--replaces " + id);
    }
    u0.load(file, now + " --replaces " + id);
    assertThat(u0.load(file, now).changed()).isFalse();
  }

  @Test
  void norDoesOneWhoseEveryAmountWasMended() throws IOException {
    String id = u0.loadAsOldRelease(site.sheet("water,100"), "add");
    site.upgrade();
    assertThat(u0.refusal("water,110", "add")).contains("--replaces " + id, "--separate");
  }

  @Test
  void itsNamesakeInAnotherFolderIsNew() throws IOException {
    TableFile load = site.table("load.csv", "k,v~water,10");
    note(u0.loadAsOldRelease(load, "add"), load, "add", false);
    site.upgrade();
    assertThat(u0.refusal(site.table("tue/load.csv", "k,v~water,10~rice,0"), "add --separate"))
        .contains("--sheet");
    u0.load(site.table("tue/load.csv", "k,v~water,25"), "add --separate");
    assertThat(site.sureValues()).isEqualTo("water=35");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anImportOfAnEarlierReleaseIsUndoneThoughItsFileIsNowRefused(boolean trimmed)
      throws IOException {
    TableFile file = site.sheet("water,100~,7");
    FieldRecord row = water(100, FIRST + ":0");
    u0.write(row);
    Path notes = Files.createDirectories(u0.folder().path().resolve("imports"));
    Files.writeString(
        notes.resolve(FIRST + ".json"),
        """
        {"version":1,"id":"%s","content":"%s","cells":"%2$s","file":"%s","kind":"any","op":"ADD",
         "timed":false,"rows":1,"starts":[],"from":0,"to":1}
        """
            .formatted(FIRST, Hash.ZERO.hex(), file.path()));
    Path copy = notes.resolve(FIRST + ".records");
    Files.write(
        copy,
        ByteBuffer.allocate(4 + row.encodedSize())
            .putInt(row.encodedSize())
            .put(row.toArray())
            .array());
    Files.setLastModifiedTime(copy, FileTime.fromMillis(site.tick()));
    if (trimmed) {
      u0.trim();
    }
    site.upgrade();

    assertThat(u0.refusal(site.resaved(file), "add --undo")).contains("is blank");
    TableFile other = savedAt(site.table(file.path().substring(1), "k,v~rice,7"), 0);
    u0.load(other, "add --separate");
    u0.load(other, "add --undo");
    assertThat(site.sureValues()).isEqualTo("rice=0 water=100");
    u0.load(file, "add --undo");
    assertThat(site.sureValues()).isEqualTo("rice=0 water=0");
  }

  /** Its records do not say what took an import's place, so what stands is found by its rows. */
  @Test
  void aReplacementThatTheFirstReleaseMadeIsNotAddedTo() throws IOException {
    u0.write(water(100, FIRST + ":0"));
    u0.write(water(120, SECOND + ":0"));
    u0.write(water(-100, FIRST + ":undo:0"));
    site.upgrade();
    assertThat(u0.refusal("water,130", "add --replaces " + FIRST)).contains("taken back", SECOND);
    u0.load("water,130", "add --replaces " + SECOND);
    assertThat(site.sureValues()).isEqualTo("water=130");
  }

  /** Its id is not that of its rows, and only its note has their hashes. */
  @Test
  void andItsFileIsKnownWhenItIsRunAgain() throws IOException {
    TableFile file = site.sheet("water,100~rice,7");
    u0.write(water(100, SECOND + ":0"));
    Files.writeString(
        Files.createDirectories(u0.folder().path().resolve("imports")).resolve(SECOND + ".json"),
        """
        {"version":1,"file":"%s","kind":"any","op":"ADD","timed":false,"rows":2,"from":0,"to":1,
         "content":"1cf8bd1b91488d9707ce9fd9972d076674e52f8c6925994b403edf3ec2031c6d",
         "cells":"7a91f9af0b026615add71c782060ba38f089795f9ce6661a78eefe7a397e1066"}
        """
            .formatted(file.path()));
    site.upgrade();
    assertThat(u0.load(file, "add"))
        .returns(SECOND, Imported::id)
        .returns(false, Imported::changed);
  }

  @Test
  void norIsOneOfReports() throws IOException {
    RecordId first = u0.write(old("any", Op.SET, "1", FIRST + ":0", List.of()));
    u0.write(old("any", Op.SET, "2", SECOND + ":0", List.of()));
    u0.write(old("import", Op.LOG, "\"replaced\"", FIRST + ":undo:0", List.of(first)));
    site.upgrade();
    assertThat(u0.refusal("water,3", "set --replaces " + FIRST)).contains("taken back", SECOND);
    u0.load("rice,3", "set --replaces " + SECOND);
    assertThat(site.sureValues()).isEqualTo("rice=3");
  }

  /** Returns the id of the first import, of which the unit has only the records. */
  private String upgradeWithNoNotes() {
    site.upgrade();
    return Objects.requireNonNull(OldRowId.of(u0.log.getFirst())).importId();
  }

  /** Writes the note that 0.3 kept of the import with which the log ends. */
  private void note(String id, TableFile file, String op, boolean timed) throws IOException {
    Files.writeString(
        Files.createDirectories(u0.folder().path().resolve("imports")).resolve(id + ".json"),
        """
        {"file":"%s","file_millis":%d,"kind":"any","op":"%s","timed":%b,"cells":"%s","rows":%d,"to":%6$d}
        """
            .formatted(
                file.path(),
                file.savedMillis(),
                op.toUpperCase(Locale.ROOT),
                timed,
                Hash.ZERO.hex(),
                u0.log.size()));
  }

  private static FieldRecord water(int amount, String row) {
    return old("any", Op.ADD, Integer.toString(amount), row, List.of());
  }

  private static FieldRecord old(
      String kind, Op op, String value, String row, List<RecordId> supersedes) {
    return FieldRecord.of(
        kind, "water", op, 0, "import:" + row, supersedes, value.getBytes(UTF_8), new byte[0]);
  }
}
