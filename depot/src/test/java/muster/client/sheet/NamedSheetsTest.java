package muster.client.sheet;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Sheets and rows that the user names. */
class NamedSheetsTest extends OnAnImportSite {
  private static final String LEDGER = "add --sheet ledger";

  @Test
  void oneFileAtTwoUnitsCountsOnce() throws IOException {
    u0.load("water,100~rice,7", LEDGER);
    u1.load(site.table("v,k,checked~7,rice,yes~100,water,yes"), LEDGER);
    assertThat(site.sureValues()).isEqualTo("rice=7 water=100");
  }

  @Test
  void aNewVersionReplacesTheSameOldOneAtEveryUnit() throws IOException {
    String first = u0.load("water,100~rice,7", LEDGER).id();
    u1.load("water,100~rice,7", LEDGER);
    assertThat(u0.agree("water,120", LEDGER).replaced()).isEqualTo(first);
    assertThat(site.sureValues()).isEqualTo("rice=0 water=120");
    assertThat(u1.load("water,100~rice,7", LEDGER).changed()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(strings = {"add", "set"})
  void rivalVersionsAreInDoubtUntilOneIsImportedWithAHub(String op) throws IOException {
    u0.load("water,100", op + " --sheet s");
    TableFile reworked = site.sheet("water,450");
    u1.load(reworked, op + " --sheet s");
    assertThat(site.values()).isEqualTo("water=450");
    assertThat(site.doubts()).containsExactly("water");

    u1.agree(reworked, op + " --sheet s --hub");
    assertThat(site.sureValues()).isEqualTo("water=450");
    assertThat(u0.load(reworked, op + " --sheet s --hub").changed()).isFalse();
  }

  @Test
  void aRestoredUnitDoesNotTakeAStaleCopyForTheNewest() throws IOException {
    SiteUnit.Backup backup = u0.backup();
    u0.load("water,100", LEDGER);
    u0.agree("water,120", LEDGER);
    u0.restore(backup);

    assertThat(u0.refusal("water,100", LEDGER)).contains("was restored", "--hub");
    assertThat(u0.refusal("water,100", LEDGER + " --hub")).contains("an earlier version");
    assertThat(site.sureValues()).isEqualTo("water=120");
    u0.load("water,120~water,10", LEDGER + " --hub");
    u0.load("water,120~water,10~water,11", LEDGER);
    assertThat(site.sureValues()).isEqualTo("water=141");
  }

  @ParameterizedTest
  @ValueSource(strings = {" --hub", ""})
  void aRestoredUnitDoesNotCallImportedWhatItsOtherCopyUndid(String advised) throws IOException {
    u0.load("water,100", LEDGER);
    SiteUnit.Backup backup = u0.backup();
    u0.load((TableFile) null, LEDGER + " --undo");
    u0.restore(backup);

    assertThat(u0.refusal("water,100", LEDGER)).contains("was restored");
    u0.agree("water,100", LEDGER + advised);
    assertThat(site.sureValues()).isEqualTo("water=100");
  }

  @Test
  void notesOfALogThatWasReplacedDoNotSpeakForTrimmedRecords() throws IOException {
    u0.load("water,100", LEDGER);
    Importer.forgetImports(u0.folder());
    u0.trim();

    assertThat(u0.refusal("water,100", LEDGER)).contains("--hub");
  }

  @Test
  void anEarlierVersionComesBackOnlyIfTheUserSaysSo() throws IOException {
    u0.load("water,100", LEDGER);
    u0.agree("water,120", LEDGER);
    assertThat(u0.refusal("water,100", LEDGER)).contains("an earlier version");
    assertThat(u1.refusal("water,100", LEDGER + " --hub")).contains("an earlier version");
    u0.agree("water,100", LEDGER);
    assertThat(site.sureValues()).isEqualTo("water=100");
  }

  @Test
  void aStaleCopyDoesNotEndItsOwnDoubtByBeingImportedAgainWithAHub() throws IOException {
    u0.load("water,100", LEDGER);
    u0.agree("water,120", LEDGER);
    u1.load("water,100", LEDGER);
    assertThat(u1.refusal("water,100", LEDGER + " --hub")).contains("It drops \"water\" 120");
    assertThat(site.doubts()).containsExactly("water");

    u1.agree("water,100", LEDGER + " --hub");
    assertThat(site.sureValues()).isEqualTo("water=100");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {"soup,10,W9", "soap,10,w9", "soap,10,W 9", "soap,10,w-009"})
  void aNamedRowWithAnotherKeyOrSpellingNeedsAWord(String first) throws IOException {
    String id = u0.load(site.table("k,v,w~" + first), "add --name-by w").id();
    TableFile mended = site.table("k,v,w~rice,3,W8~soap,10,W9");
    assertThat(u0.refusal(mended, "add --name-by w")).contains("line 3", "--replaces " + id);

    u0.load(mended, "add --name-by w --replaces " + id);
    assertThat(site.sureValues()).contains("soap=10").doesNotContain("soup=10");
  }

  @Test
  void aWaybillThatLostItsZerosNeedsAWord() throws IOException {
    u0.load(site.table("k,v,w~tent,7,0042"), "add --name-by w");
    TableFile saved = site.table("k,v,w~tent,7,42");
    assertThat(u0.refusal(saved, "add --name-by w")).contains("0042", "--separate");

    u0.load(saved, "add --name-by w --separate");
    assertThat(site.values()).isEqualTo("tent=14");
    assertThat(site.doubts()).containsExactly("tent");
  }

  @Test
  void aWaybillMayGainAnItemWithTheSameAmount() throws IOException {
    u0.load(site.table("k,v,w~soap,10,W9"), "add --name-by w");
    u0.load(site.table("k,v,w~soap,10,W9~rice,10,W9"), "add --name-by w");
    assertThat(site.sureValues()).isEqualTo("rice=10 soap=10");
  }

  @Test
  void anUndoOfAMisspeltNameIsRefused() throws IOException {
    u0.load("water,100", LEDGER);
    assertThat(u0.refusal((TableFile) null, "add --undo --sheet Ledger"))
        .contains("the sheet ledger");
  }

  @ParameterizedTest
  @CsvSource({
    "add, '', 100",
    "add --sheet s, '', 100",
    "add, ' --undo', 0",
    "add --sheet s, ' --undo', 0"
  })
  void aSheetThatAPlainRecordSupersedesIsConfirmedOrUndoneWithAHub(
      String options, String undo, int sum) throws IOException {
    TableFile file = site.sheet("water,100");
    u0.load(file, options);
    u1.report("note", "wrong", u0.idAt(1));
    assertThat(site.doubts()).containsExactly("water");

    u0.load(file, options + undo + " --hub");
    assertThat(site.sureValues()).endsWith("water=" + sum);
  }

  @Test
  void andItsEditedCopyIsNotAddedToIt() throws IOException {
    String id = u0.load("water,100", "add").id();
    u1.report("note", "wrong", u0.idAt(1));
    assertThat(u0.refusal("water,100~rice,7", "add --hub")).contains("--replaces " + id);
  }

  @Test
  void aBalanceThatIsBroughtForwardNeedsAWord() throws IOException {
    u0.load(site.table("k,v,note~water,70,port"), "add --sheet january");
    TableFile february = site.table("k,v,note~water,70,Balance brought forward~water,5,port");
    assertThat(u0.refusal(february, "add --sheet february")).contains("ine 2");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "B/F",
        "Bal. b/d",
        "Opening stock",
        "carried forward",
        "Balance",
        "Report à nouveau",
        "Saldo anterior",
        "Übertrag",
        "Остаток на 1.02",
        "رصيد افتتاحي",
        "上月结转"
      })
  void soDoesOneUnderOtherWordsAtAUnitThatSeesNoOtherSheet(String words) throws IOException {
    u0.load(site.table("k,v,note~water,70,port"), "add --sheet january");
    TableFile february = site.table("k,v,note~water,5,port~water,70," + words);
    assertThat(u1.refusal(february, "add --sheet february")).contains("Line 3 looks like a bal");
    u1.load(february, "add --sheet february --totals-at 3");
    assertThat(site.sureValues()).isEqualTo("water=75");
  }

  @ParameterizedTest
  @ValueSource(strings = {"balance of order", "Block A/B/F", "forwarded", "report", "reopening"})
  void aDeliveryIsNoBalance(String words) throws IOException {
    assertThat(u0.load(site.table("k,v,note~water,5," + words), LEDGER).rows()).isEqualTo(1);
  }

  @ParameterizedTest
  @CsvSource({
    "add --sheet ledger, false",
    "add --sheet ledger, true",
    "add --sheet ledger --time t, false",
    "add --sheet ledger --time t, true",
    "add --sheet ledger --name-by w, false",
    "add --sheet ledger --name-by w, true",
    "add --name-by w, false"
  })
  void eachBalanceIsAskedAboutOnce(String options, boolean trimmed) throws IOException {
    String rows = "k,v,t,w,note~water,70,2027-01-01,WB-1,opening balance";
    u0.agree(site.table(rows), options);
    if (trimmed) {
      u0.trim();
    }
    rows += "~water,5,2027-01-02,WB-2,port";
    u0.load(site.table(rows), options);
    assertThat(u0.refusal(site.table(rows + "~water,60,2027-01-03,WB-3,c/f"), options))
        .containsOnlyOnce("looks like a balance")
        .contains("Line 4");
  }

  @Test
  void aSheetThatOpensWithTheSumsOfAnotherIsListedThoughItHasNoSuchWords() throws IOException {
    u0.load("water,100~rice,9~water,-30~rice,4~soap,5~soap,5", "add --sheet january");
    assertThat(u0.refusal("water,70~rice,13~soap,10~water,6", "add --sheet february"))
        .contains("Line 2 looks", "Line 3 looks", "Line 4 looks", "(the sheet january)")
        .doesNotContain("Line 5");
    u0.load("water,71~rice,12~soap,5", "add --sheet february");
  }

  @ParameterizedTest
  @ValueSource(strings = {"water,100~water,-30", "water,35~water,35~rice,4"})
  void soIsALoneBalanceEachMonth(String january) throws IOException {
    u0.load(january, "add --sheet january");
    String february = "soap,2~water,70~water,6";
    assertThat(u0.refusal(february, "add --sheet february"))
        .containsOnlyOnce("looks like a balance")
        .contains("Line 3 looks", "(the sheet january)");
    u0.load(february, "add --sheet february --totals-at 3");
    assertThat(u0.refusal("water,76", "add --sheet march")).contains("all that this unit");
    u0.load(february + "~water,76~water,70", "add --sheet february --totals-at 3");
  }

  @Test
  void soIsOneOfALedgerThatAnotherUnitImported() throws IOException {
    u1.load("water,100~water,-30", "add --sheet january");
    assertThat(u0.refusal("water,70~water,6", "add --sheet february --hub"))
        .containsOnlyOnce("looks like a balance")
        .contains("Line 2");
    u0.load("water,70~water,6", "add --sheet february --hub --totals-at 2");
    assertThat(site.sureValues()).isEqualTo("water=76");
  }

  @Test
  void soIsOneOfRowsThatTheOutboxHasDropped() throws IOException {
    u0.load("water,100~water,-30", "add --sheet january");
    u0.trim();
    assertThat(u0.refusal("water,70~water,6", "add --sheet february --hub")).contains("Line 2");
  }

  @ParameterizedTest
  @CsvSource({"u0, add --sheet february", "u1, add --sheet february --hub"})
  void soIsACountButNotASecondEqualLoad(String unit, String options) throws IOException {
    u0.load(site.table("k,v,note~water,70,port~rice,5,port"), "add --sheet january");
    u0.count("rice", 4);
    assertThat(site.unit(unit).refusal("water,70~rice,4~water,6", options))
        .containsOnlyOnce("looks like a balance")
        .contains("Line 3");
  }

  @Test
  void aLoadThatIsOnRecordUnderItsWaybillIsNoBalance() throws IOException {
    u1.load(site.table("k,v,w~water,70,WB-7~water,6,WB-8~water,-6,WB-9"), "add --name-by w");
    u0.load(site.table("k,v,w~water,70,WB-7~water,6,WB-8"), "add --name-by w --sheet s --hub");
    assertThat(site.sureValues()).isEqualTo("water=70");
  }

  @Test
  void aFirstVersionThatAnotherOvertakesIsToBeRunAgain() throws IOException {
    site.afterVersionsRead = () -> u1.load("water,1", "add --sheet north");
    TableFile file = site.sheet("water,1~rice,2");
    assertThat(u0.refusal(file, "add --sheet north --hub"))
        .contains("Run the command again")
        .doesNotContain("--separate");
    u0.load(file, "add --sheet north --hub");
    assertThat(site.sureValues()).isEqualTo("rice=2 water=1");
  }

  @Test
  void aListHasTheSumsOfTheVersionThatCountsAndNotOfALaterStaleCopy() throws IOException {
    u0.load("water,100", LEDGER);
    u0.load("water,100~water,40", LEDGER);
    u1.load("water,100", LEDGER);
    assertThat(site.values()).isEqualTo("water=140");
    assertThat(u0.refusal("water,90~water,40", LEDGER + " --hub"))
        .contains("add up to 140 now, and would add up to 130");
  }

  @Test
  void aNameThatIsTooLongIsRefused() throws IOException {
    assertThat(u0.refusal("water,1", "add --sheet " + "s".repeat(2000))).contains("--sheet");
  }

  @Test
  void anUndoIsNotTakenForAnotherThatALaterVersionFollows() throws IOException {
    u1.undo("--sheet ledger");
    u0.undo("--sheet ledger");
    u0.load("water,100", LEDGER);
    assertThat(site.doubts()).containsExactly("water");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aReturnToAVersionIsARivalOfAnImportThatDidNotKnowOfIt(boolean knewTheUndo)
      throws IOException {
    u0.load("water,85", LEDGER);
    u1.load("water,85", LEDGER + " --hub");
    u0.undo("--sheet ledger");
    if (knewTheUndo) {
      u1.undo("--sheet ledger --hub");
    }
    u0.agree("water,85", LEDGER);
    u1.agree("water,47", LEDGER);
    assertThat(site.doubts()).containsExactly("water");

    u1.agree("water,90", LEDGER + " --hub");
    assertThat(site.sureValues()).isEqualTo("water=90");
  }

  @Test
  void anUndoNeedsNoFileNoNotesAndNoOutbox() throws IOException {
    u0.load("water,100", LEDGER);
    u0.trim();
    u0.loseNotes();
    assertThat(u0.undo("--sheet ledger")).matches(undo -> undo.to() - undo.from() == 1);
    assertThat(site.sureValues()).isEqualTo("water=0");
    u0.load("water,100", LEDGER);
    assertThat(site.sureValues()).isEqualTo("water=100");
  }

  @Test
  void anotherUnitsUndoIsInDoubtUntilItHasAHub() throws IOException {
    TableFile file = site.sheet("water,100");
    u0.load(file, LEDGER);
    u1.load(file, LEDGER + " --undo");
    assertThat(site.doubts()).containsExactly("water");
    u1.undo("--sheet ledger --hub");
    assertThat(site.sureValues()).isEqualTo("water=0");
    assertThat(u1.refusal((TableFile) null, "add --sheet leger --undo --hub"))
        .contains("no sheet leger");
  }

  @ParameterizedTest
  @ValueSource(strings = {"add", "add --time t", "log", "set --time t"})
  void aLedgerThatHasGrownByOneRowWritesOneRowWhereverItIs(String options) throws IOException {
    List<String> rows = ledger(1000);
    u0.load(site.table("k,v,t~" + String.join("~", rows)), options + " --sheet s");
    for (int place : new int[] {1000, 0, 500}) {
      rows.add(place, "item" + place % 7 + ",1," + Instant.ofEpochSecond(rows.size()));
      Imported grown =
          u0.load(site.table("k,v,t~" + String.join("~", rows)), options + " --sheet s");
      assertThat(grown.to() - grown.from()).isEqualTo(2);
    }
    assertThat(site.sureValues()).isEqualTo(valuesOfOneImport(rows, options));
  }

  @Test
  void aCorrectedRowWritesOnlyItsPartAgain() throws IOException {
    List<String> rows = ledger(1000);
    u0.load(site.table("k,v,t~" + String.join("~", rows)), LEDGER + " --time t");
    rows.set(555, "item1,9999,2020-01-01");
    rows.remove(3);
    Imported corrected =
        u0.agree(site.table("k,v,t~" + String.join("~", rows)), LEDGER + " --time t");
    assertThat(corrected.to() - corrected.from()).isEqualTo(200);
    assertThat(site.sureValues()).isEqualTo(valuesOfOneImport(rows, "add"));
  }

  @Test
  void anOldReportThatIsAddedToASheetHidesNoLaterRow() throws IOException {
    u0.load(site.table("k,v,t~R1,closed,2027-01-02"), "set --sheet s --time t");
    u0.load(site.table("k,v,t~R1,closed,2027-01-02~R1,open,2027-01-01"), "set --sheet s --time t");
    assertThat(site.sureValues()).isEqualTo("R1=closed");
  }

  @Test
  void aLedgerWhoseRowsWereTrimmedIsWrittenWhole() throws IOException {
    u0.load("water,100", LEDGER);
    u0.trim();
    u0.load("water,100~water,7", LEDGER);
    assertThat(site.sureValues()).isEqualTo("water=107");
  }

  @Test
  void noPartOfACorrectionCountsBothVersionsOrNeither() throws IOException {
    u0.load("a,40~b,1", LEDGER);
    int before = u0.log.size();
    u0.online = false;
    u0.agree("a,50~b,2~c,9", LEDGER);
    for (int size = before; size < u0.log.size(); size++) {
      site.receive(u0.id, u0.log.subList(0, size));
      assertThat(site.sureValues()).startsWith("a=40 b=1");
    }
    u0.meetHub();
    assertThat(site.sureValues()).isEqualTo("a=50 b=2 c=9");
  }

  @Test
  void aWaybillCountsOnceInAnyFileAtAnyUnit() throws IOException {
    u0.load(site.table("k,v,w~water,100,W1~rice,7,W1"), "add --name-by w");
    u0.load(site.table("k,v,w~water,100,W1~water,100,W2"), "add --name-by w");
    TableFile third = site.table("k,v,w~water,100,W2~water,5,W3");
    u1.load(third, "add --name-by w");
    assertThat(site.sureValues()).isEqualTo("rice=7 water=205");

    u1.load(third, "add --name-by w --undo");
    assertThat(site.sureValues()).isEqualTo("rice=7 water=200");
    u1.load(site.table("k,v,w~rice,8,W1"), "add --name-by w");
    assertThat(site.doubts()).containsExactly("rice");
  }

  @Test
  void theSameRowsUnderASecondNameNeedAWord() throws IOException {
    String id = u0.load("water,100", LEDGER).id();
    assertThat(u0.refusal("water,100~rice,7", "add --sheet Ledger")).contains("looks like");
    assertThat(u0.refusal("water,100", "add --sheet leger")).contains("--separate");
    u0.load("water,100", "add --sheet renamed --replaces " + id);
    assertThat(site.sureValues()).isEqualTo("water=100");
    u0.load("water,100", "add --sheet south --separate");
    assertThat(site.sureValues()).isEqualTo("water=200");
  }

  @Test
  void aFileOfANamedSheetIsNotAddedAgainWithoutItsName() throws IOException {
    String id = u0.load("water,100", LEDGER).id();
    assertThat(u0.load("water,100", "add").changed()).isFalse();
    assertThat(u0.refusal("water,100~rice,7", "add"))
        .contains("the sheet ledger", "--replaces " + id);
  }

  @ParameterizedTest
  @CsvSource({"one, 100", "other, 200"})
  void namingTwoImportsEndsTheirDoubt(String second, int sum) throws IOException {
    u0.load("water,100", "add");
    u1.load("water,100", "add");
    assertThat(site.doubts()).containsExactly("water");
    u0.load("water,100", "add --sheet one");
    u1.load("water,100", "add --sheet " + second);
    if (second.equals("other")) {
      assertThat(site.doubts()).containsExactly("water");
      u1.load("water,100", "add --sheet other --separate");
      assertThat(u1.load("water,100", "add --sheet other --separate").changed()).isFalse();
      u1.load("water,100~rice,0", "add --sheet other");
    }
    assertThat(site.sureValues()).endsWith("water=" + sum);
  }

  /**
   * Three units import versions of one sheet, undo it, and are killed, restored, cloned and
   * trimmed. The sum is always that of one whole version, and the last one unless it is in doubt.
   */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12})
  void exactlyOneVersionCountsWhateverBefallsTheUnits(int seed) throws IOException {
    Random random = new Random(new Random(seed).nextLong());
    boolean withHub = seed % 2 == 0;
    List<SiteUnit> units = List.of(u0, u1, site.unit("u2"));
    Map<SiteUnit, SiteUnit.Backup> backups = new HashMap<>();
    List<String> rows = new ArrayList<>();
    int sum = 0;
    for (int step = 0; step < 40; step++) {
      SiteUnit unit = units.get(random.nextInt(units.size()));
      SiteUnit.Backup backup = backups.put(unit, unit.backup());
      int draw = random.nextInt(12);
      if (draw == 0 && backup != null) {
        unit.restore(backup);
      } else if (draw == 1 && backup != null) {
        unit.revert(backup);
      } else if (draw == 2) {
        unit.loseNotes();
      } else if (draw == 3 && !rows.isEmpty()) {
        unit.undo("--sheet s" + (withHub ? " --hub" : ""));
        sum = 0;
      } else {
        if (draw == 4 && !rows.isEmpty()) {
          rows.remove(random.nextInt(rows.size()));
        }
        rows.add(random.nextInt(rows.size() + 1), "water," + (100 + step));
        unit.dying = draw == 5;
        String options = "add --totals keep --sheet s" + (withHub ? " --hub" : "");
        try {
          unit.agree(String.join("~", rows), options);
        } catch (ImportRefusedException unsure) {
          assertThat(withHub).isFalse();
          assertThat(unsure).hasMessageContaining("was restored");
          unit.agree(String.join("~", rows), options + " --separate");
        }
        sum =
            rows.stream().mapToInt(row -> Integer.parseInt(row.substring("water,".length()))).sum();
      }
      if (!rows.isEmpty()) {
        assertThat(withHub ? site.sureValues() : site.values())
            .as("step %d", step)
            .isEqualTo("water=" + sum);
      }
    }
  }

  private String valuesOfOneImport(List<String> rows, String options) throws IOException {
    ImportSite other = new ImportSite(Files.createDirectory(temp.resolve("other")));
    other.unit("u0").load(other.table("k,v,t~" + String.join("~", rows)), options);
    return other.values();
  }

  private static List<String> ledger(int rows) {
    return IntStream.range(0, rows)
        .mapToObj(i -> "item" + i % 7 + "," + (100 + i % 3) + "," + Instant.ofEpochSecond(i))
        .collect(Collectors.toCollection(ArrayList::new));
  }
}
