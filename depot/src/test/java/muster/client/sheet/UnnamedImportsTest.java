package muster.client.sheet;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import muster.proof.merge.Keys;
import muster.proof.merge.Page;
import muster.proof.merge.Query;
import muster.proof.merge.Result;
import muster.proof.roster.RosterChange.ProtectKind;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Files with no {@code --sheet}: the same again, versions of each other, and copies at two units.
 */
class UnnamedImportsTest extends OnAnImportSite {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "\uFEFFk,v\r\nA,40\r\nB,-2\r\n",
        "k;v\nA;40\nB;-2",
        "sep=;\n\"k\";\"v\"\n\"A\";\"40\"\n\"B\";\"-2\"",
        "k\tv\nA\t40\nB\t-2\n",
        "Stock, by depot\n,\nk,v\n\nA,40\n,\nB,-2\n\n",
        "k,v\n#loc+name,#item\nA,40\nB,-2\n",
        "v , k,\n-2 , B,\n40, A,\n",
        "k,v\nA,40\nk,v\nB,-2\n"
      })
  void anotherSpellingOfAFileIsTheSameImport(String text) throws IOException {
    String id = u0.load("A,40~B,-2", "add").id();
    assertThat(u0.load(site.table(text), "add"))
        .returns(id, Imported::id)
        .returns(false, Imported::changed);
  }

  @Test
  void loadingTwiceChangesNothingEvenIfTheUnitHasForgottenTheFirstTime() throws IOException {
    String id = u0.load("A,40", "add --dry-run").id();
    assertThat(u0.log).isEmpty();
    assertThat(u0.load("A,40", "add").id()).isEqualTo(id);
    u0.loseNotes();
    assertThat(u0.load("A,40", "add")).returns(id, Imported::id).returns(false, Imported::changed);
    u0.trim();
    u0.loseNotes();
    u0.load("A,40", "add");
    assertThat(site.sureValues()).isEqualTo("A=40");
  }

  @Test
  void whatWasNeverImportedCannotBeUndoneOrReplaced() throws IOException {
    assertThat(u0.refusal("A,1", "log --undo")).contains("nothing to undo");
    assertThat(u0.refusal("A,1", "log --replaces 12")).contains("no import 12");
  }

  @Test
  void equalRecordsFromAnotherFileCountOnlyIfTheUserSaysThatTheyAreNew() throws IOException {
    u0.load(site.table("k,v,day~A,5,Mon~A,5,Mon"), "add");
    TableFile other = site.table("k,v,day~A,5,Tue~A,5,Tue");
    assertThat(u0.refusal(other, "add")).contains("(line ", "--separate");
    u0.load(other, "add --separate");
    assertThat(site.sureValues()).isEqualTo("A=20");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFileThatHasGrownIsRefusedUnlessItReplacesItsEarlierSelf(boolean killed) throws IOException {
    u0.dying = killed;
    String first = u0.load(site.table("stock.csv", "k,v~A,40~B,-2"), "add").id();
    assertThat(u0.refusal(site.table("stock.csv", "k,v~C,1"), "add"))
        .contains("the same name", "--replaces " + first);
    Imported grown =
        u0.load(site.table("stock.csv", "k,v~A,40~B,-2~C,1"), "add --replaces " + first);
    assertThat(grown.to() - grown.from()).isEqualTo(2);
    assertThat(site.sureValues()).isEqualTo("A=40 B=-2 C=1");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          add                  | add                         | k,v~A,40~B,-2                 | k,v~A,40~B,-3
          add                  | add                         | k,v~A,40                      | k,v~C,1~A,40
          add --time t         | add --time t                | k,v,t~A,4,2027-01-02T03:04:05 | k,v,t~A,5,2027-01-02T03:04:00
          add                  | add --time t                | k,v~A,4                       | k,v,t~A,4,2027-01-02
          add --time t         | add --time t --zone +05:45  | k,v,t~A,4,2027-01-02          | k,v,t~A,4,2027-01-02
          add --time t         | add --time t --zone +05:45  | k,v,t~A,4,2027-01-02          | k,v,t~A,4,2027-01-02~A,5,2027-01-03
          log --whole-row      | log --whole-row             | k,day~A,2027-01-02            | k,day~A,1/2/2027
          set --time t         | set --time t                | k,v,t~A,2,2027-01-02          | k,v,t~B,1,2027-01-03~A,1,2027-01-01
          add --time t --date-format d/M/yyyy | add --time t --date-format M/d/yyyy | k,v,t~A,4,3/2/2025 | k,v,t~A,4,3/2/2025~A,9,6/1/2025
          """)
  void anotherVersionOfAFileIsRefusedUnderAnyName(
      String options, String later, String first, String second) throws IOException {
    String id = u0.load(site.table(first), options).id();
    TableFile renamed = site.table(second);
    assertThat(u0.refusal(renamed, later)).contains("--replaces " + id);
    assertThat(u0.load(renamed, later + " --replaces " + id).replaced()).isEqualTo(id);
  }

  @ParameterizedTest
  @CsvSource({"add, 11", "set, 5"})
  void theNextDaysFileNeedsNoOption(String op, int value) throws IOException {
    u0.load(site.table("k,v,t~A,5,2027-01-01"), op + " --time t");
    u0.load(site.table("k,v,t~A,5,2027-01-02~A,1,2026-12-31"), op + " --time t");
    u0.load("B,5", op);
    assertThat(site.sureValues()).isEqualTo("A=" + value + " B=5");
  }

  @Test
  void replacingTheWrongImportDoesNotCountTheRightOneTwice() throws IOException {
    String right = u0.load("A,40", "add").id();
    String wrong = u0.load("C,1", "add").id();
    assertThat(u0.refusal("A,40~D,1", "add --replaces " + wrong)).contains("--replaces " + right);
  }

  @Test
  void aSumCanBeCorrectedAndCorrectedBack() throws IOException {
    String first = u0.load("A,40~B,-2", "add").id();
    String second = u0.load("A,4", "add --replaces " + first).id();
    assertThat(u0.load("A,4", "add --replaces " + first).changed()).isFalse();
    assertThat(u0.load("A,40~B,-2", "add").replacedBy()).isEqualTo(second);
    assertThat(site.sureValues()).isEqualTo("A=4 B=0");

    assertThat(u0.refusal("A,7", "add --replaces " + first)).contains("--replaces " + second);
    u0.agree("A,40~B,-2", "add --replaces " + second);
    assertThat(site.sureValues()).isEqualTo("A=40 B=-2");
  }

  @Test
  void anImportUnderTheWrongKindIsReplaced() throws IOException {
    String id = u0.load("A,40", "add").id();
    u0.load("A,40", "add --kind other --replaces " + id);
    assertThat(site.sureValues()).isEqualTo("A=0");
    assertThat(site.answer(new Query.Values(Keys.all("other"), Page.FIRST)))
        .singleElement()
        .matches(sum -> ((Result.Sum) sum).total().intValue() == 40);
  }

  @Test
  void aReplacedLogHasOnlyItsNewEntries() throws IOException {
    u0.load("A,x~A,x~A,y~B,z", "log --replaces " + u0.load("A,x~A,x~C,z", "log").id());
    assertThat(site.sureValues()).isEqualTo("A=3 B=1");
  }

  @Test
  void aSecondEqualLoadCountsOnceUnderSeparateAndIsUndoneByItself() throws IOException {
    u0.load("water,100", "add");
    TableFile second = site.sheet("water,100");
    assertThat(u0.load(second, "add").changed()).isFalse();
    u0.load(second, "add --separate");
    u0.load(second, "add --separate");
    assertThat(site.sureValues()).isEqualTo("water=200");

    u0.load(second, "add --undo");
    assertThat(u0.refusal(second, "add --undo")).contains("nothing to undo");
    assertThat(u0.refusal(second, "add --separate")).contains("was taken back");
    assertThat(site.sureValues()).isEqualTo("water=100");
  }

  @ParameterizedTest
  @ValueSource(strings = {"add", "add --separate"})
  void aFileThatWasFetchedAgainDoesNotCountTwiceUnderSeparate(String first) throws IOException {
    TableFile file = site.sheet("water,100");
    u0.load(file, first);
    u0.loseNotes();
    assertThat(u0.load(file, "add --separate").changed()).isFalse();
    assertThat(u0.refusal(site.resaved(file), "add --separate")).contains("another name");
  }

  @Test
  void aFileThatWasFetchedAgainDoesNotCountTwiceInPlaceOfAnother() throws IOException {
    String first = u0.load("rice,90", "add --separate").id();
    TableFile two = site.sheet("rice,100");
    u0.load(two, "add --separate");
    TableFile again = site.resaved(two);
    assertThat(u0.refusal(again, "add --separate --replaces " + first)).contains("another name");
    assertThat(u0.refusal(again, "add --replaces " + first)).contains("--undo --replaces " + first);
    u0.undo("--replaces " + first);
    assertThat(site.sureValues()).isEqualTo("rice=100");
  }

  @Test
  void aLoadCanBeCorrectedToEqualAnother() throws IOException {
    u0.load("water,100", "add");
    String typo = u0.load(site.table("two.csv", "k,v~water,10"), "add").id();
    TableFile mended = site.table("two.csv", "k,v~water,100");
    u0.load(mended, "add --separate --replaces " + typo);
    u0.load(mended, "add --separate --replaces " + typo);
    assertThat(site.sureValues()).isEqualTo("water=200");
  }

  @Test
  void aSheetWhoseReplacementWasUndoneIsRefusedWithAWayToMakeItCount() throws IOException {
    TableFile monday = site.sheet("water,100");
    TableFile tuesday = site.sheet("water,70");
    u0.load(tuesday, "add --replaces " + u0.load(monday, "add").id());
    String undo = u0.load(tuesday, "add --undo").id();

    assertThat(u0.refusal(monday, "add")).contains("--replaces " + undo);
    u0.agree("water,100", "add --replaces " + undo);
    assertThat(u0.load(monday, "add").changed()).isFalse();
    assertThat(u0.load(tuesday, "add").changed()).isFalse();
    u0.load("water,70", "add --separate");
    assertThat(site.sureValues()).isEqualTo("water=170");
  }

  @Test
  void aFileThatWasUndoneCanBeMendedAndImported() throws IOException {
    TableFile file = site.table("stock.csv", "k,v~water,1000");
    u0.load(file, "add");
    u0.load(file, "add --undo");
    u0.agree(site.table("stock.csv", "k,v~water,100"), "add");
    assertThat(site.sureValues()).isEqualTo("water=100");
  }

  @Test
  void aFileThatTwoUnitsImportIsInDoubtUntilOneUndoesIt() throws IOException {
    TableFile file = site.sheet("A,40~B,-2");
    u0.load(file, "add");
    u1.load("B,-2~A,40", "add");
    assertThat(site.doubts()).containsOnly("A", "B");

    String undone = u0.load(file, "add --undo").id();
    assertThat(site.sureValues()).isEqualTo("A=40 B=-2");
    u0.load(file, "add --replaces " + undone);
    assertThat(site.doubts()).containsOnly("A", "B");
    u0.load("A,41~B,-3", "add --replaces " + u0.load(file, "add").id());
    assertThat(site.doubts()).containsOnly("A", "B");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          k,v~water,500~rice,70 | k,v~water,500~rice,71 | add
          k,v,day~water,500,2027-01-05~rice,70,2027-01-05 | k,v,day~water,500,1/5/2027~rice,70,1/5/2027 | add
          k,v,day~water,500,2027-01-05~rice,70,2027-01-05 | k,v,day~water,500,2027-01-05~rice,70,2027-01-05 | add --time day --zone Asia/Kathmandu
          k,v,depot~water,500,North~rice,71,North | site,K,V,checked~North,water,500,~North,rice,71, | add
          k,v~water,500~rice,71 | k,v,checked~water,500,yes~rice,71,yes | add
          k,v~water,500~rice,71 | k,v~water,500~rice,64 | add --sheet s
          """)
  void aReworkedCopyAtAnotherUnitIsInDoubt(String first, String copy, String options)
      throws IOException {
    u0.load(site.table(first), "add");
    u1.load(site.table(copy), options);
    assertThat(site.doubts()).containsOnly("water", "rice");
  }

  @Test
  void theEditedRowOfALongSheetIsInDoubtUntilOneCopyIsUndone() throws IOException {
    String rows =
        IntStream.range(4, 400)
            .mapToObj(i -> "item" + i + "," + i)
            .collect(Collectors.joining("~"));
    u0.load(rows + "~edited,70", "add --totals keep");
    TableFile copy = site.sheet("edited,71~new,5~" + rows);
    u1.load(copy, "add --totals keep");
    assertThat(site.doubts()).contains("edited").doesNotContain("new");
    u1.load(copy, "add --totals keep --undo");
    assertThat(site.doubts()).isEmpty();
  }

  @Test
  void sheetsThatShareOnlyZerosAreInNoDoubt() throws IOException {
    u0.load("oil,0~water,500~rice,70", "add");
    u1.load("oil,0~water,400~rice,20", "add");
    assertThat(site.sureValues()).isEqualTo("oil=0 rice=90 water=900");
  }

  @ParameterizedTest
  @ValueSource(strings = {"add", "add --separate"})
  void sheetsThatAgreeInOneAmountAreInDoubtUnlessBothAreSeparate(String options)
      throws IOException {
    u0.load("water,500~rice,25", options);
    u1.load("water,500~rice,200", options);
    assertThat(site.values()).isEqualTo("rice=225 water=1000");
    assertThat(site.doubts().isEmpty()).isEqualTo(options.contains("--separate"));
  }

  /** The expected totals were worked out apart, with Python's csv module. */
  @ParameterizedTest
  @CsvSource({
    "nepal-2015-casualties-by-district.csv, DISTRICT, deaths, 8712",
    "nepal-2015-relief-distributions.csv, district&type, items, 49607",
    "india-2023-displacement-hxl.csv, #cause, #affected+displaced, 112759"
  })
  void aRealFileAddsUp(String name, String key, String value, long total) throws IOException {
    u0.load(sample(name), "add --key " + key + " --value " + value);
    assertThat(
            site.answer(new Query.Values(Keys.all(ImportSite.KIND), Page.FIRST)).stream()
                .mapToLong(sum -> ((Result.Sum) sum).total().longValue())
                .sum())
        .isEqualTo(total);
    assertThat(u0.load(sample(name), "log --whole-row --key " + key).changed()).isTrue();
  }

  @Test
  void aRealMapHasItsClosedCrossings() throws IOException {
    u0.load(
        sample("ukraine-2023-border-crossings.geojson"),
        "set --key Name_ENG --value Status --time StatusAsOf");
    assertThat(site.values().split("=", -1))
        .hasSize(129)
        .filteredOn(text -> text.startsWith("Closed"))
        .hasSize(82);
  }

  private static TableFile sample(String name) throws IOException {
    Path file = Path.of(System.getProperty("muster.shared"), "samples", name);
    if (!Files.exists(file)) {
      System.err.println("WARNING: A TEST IS SKIPPED, for lack of " + file);
      Assumptions.abort("there is no sample file at " + file);
    }
    return TableFile.of(file);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", " --name-by w"})
  void aFileThatIsTakenBackAndMendedKeepsTheTimesOfItsRows(String options) throws IOException {
    TableFile wrong = site.table("in.csv", "w,k,v~WB-1,water,100~WB-2,tents,7");
    u0.load(wrong, "add" + options);
    u0.count("rice", 100);
    u0.count("tents", 7);
    u0.load(wrong, "add --undo" + options);
    u0.load(site.table("in.csv", "w,k,v~WB-1,rice,100~WB-2,tents,7"), "add" + options);
    assertThat(site.doubts()).contains("rice");
    assertThat(site.doubts().contains("tents")).isEqualTo(options.isEmpty());
  }

  /** However a counted delivery is undone and mended, it is not added again in silence. */
  @RepeatedTest(80)
  void aMendedRowIsInDoubtWhateverElseWasTakenBack(RepetitionInfo repetition) throws IOException {
    SplittableRandom random = new SplittableRandom(repetition.getCurrentRepetition());
    if (random.nextBoolean()) {
      site.change(ProtectKind.erasable(ImportSite.KIND, List.of()));
    }
    String options = random.nextBoolean() ? "add" : "add --sheet monday";
    String typo = List.of("watr,100", "water,10", "watr,10").get(random.nextInt(3));
    TableFile wrong = site.table("in.csv", "by,k,v~WFP," + typo + "~MSF,tents,7");
    u0.load(wrong, options);
    u0.count("water", 100);
    u0.load(wrong, options + " --undo");
    for (int more = random.nextInt(3); more > 0; more--) {
      TableFile other = site.table("in.csv", "by,k,v~UN,oil," + more);
      u0.agree(other, "add");
      u0.load(other, "add --undo");
    }
    String name = random.nextBoolean() ? "in.csv" : "mended.csv";
    String again = random.nextBoolean() ? "add" : "add --sheet mended";
    u0.agree(site.table(name, "by,k,v~WFP,water,100~MSF,tents,7"), again);
    assertThat(site.doubts()).containsExactly("water");
  }

  @ParameterizedTest
  @ValueSource(strings = {"watr,100", "water,10"})
  void soIsOneThatWaitsForALaterVersionButNoneAfterIt(String typo) throws IOException {
    TableFile wrong = site.table("in.csv", "k,v~rice,100~" + typo);
    u0.load(wrong, "add");
    u0.count("water", 100);
    u0.load(wrong, "add --undo");
    u0.load(site.table("in.csv", "k,v~rice,100"), "add --sheet s");
    u0.agree(site.table("in.csv", "k,v~rice,100~water,100"), "add --sheet s");
    assertThat(site.doubts()).containsExactly("water");

    u0.count("water", 100);
    u0.load(site.table("in.csv", "k,v~rice,100~water,100~water,100"), "add --sheet s");
    assertThat(site.sureValues()).contains("water=200");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anUndoneFileDoubtsNoneAfterTheNextFromItsPathButItsOwnWaybills(boolean isProtected)
      throws IOException {
    if (isProtected) {
      site.change(ProtectKind.erasable(ImportSite.KIND, List.of()));
    }
    String daily = "add --name-by w";
    TableFile wrong = site.table("today.csv", "w,k,v~WB-1,rce,5~WB-2,water,100");
    u0.load(wrong, daily);
    u0.count("rice", 5);
    u0.load(wrong, daily + " --undo");
    TableFile next = site.table("today.csv", "w,k,v~WB-3,water,20");
    assertThat(u0.refusal(next, daily)).contains("taken back");
    u0.load(next, daily + " --separate");
    u0.count("water", 20);
    TableFile like = site.table("today.csv", "w,k,v~WB-4,water,100");
    assertThat(u0.refusal(like, daily)).contains("taken back", "--separate");
    u0.load(like, daily + " --separate");
    u0.load(site.table("today.csv", "w,k,v~WB-5,tents,100"), daily);
    assertThat(site.sureValues()).isEqualTo("rce=0 rice=5 tents=100 water=120");

    u0.agree(site.table("today.csv", "w,k,v~WB-1,rice,5"), daily);
    assertThat(site.doubts()).containsExactly("rice");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anUndoneListDoubtsNoNewWaybillOfALedgerFromItsPath(boolean ledgerIsOlder)
      throws IOException {
    String ledger = "add --name-by w --sheet ledger";
    String rows = "w,k,v~WB-1,water,10";
    if (ledgerIsOlder) {
      u0.load(site.table("in.csv", rows), ledger);
    }
    TableFile wrong = site.table("in.csv", "w,k,v~X-1,water,1~X-2,water,2~X-3,water,3");
    u0.load(wrong, "add --name-by w --sheet other");
    u0.load(wrong, "add --name-by w --sheet other --undo");
    u0.agree(site.table("in.csv", rows), ledger);
    u0.count("water", 10);
    u0.load(site.table("in.csv", rows + "~WB-2,water,26"), ledger);
    assertThat(site.sureValues()).isEqualTo("water=36");
  }

  @ParameterizedTest
  @ValueSource(strings = {"add", "add --sheet thursday"})
  void aLaterFileWithALikeRowIsNotSwallowedByACountOfOneThatWasTakenBack(String options)
      throws IOException {
    TableFile monday = site.sheet("water,100~rice,50");
    u0.load(monday, "add");
    u0.count("water", 100);
    u0.load(monday, "add --undo");
    u0.agree("water,100~tents,7", options);
    assertThat(site.doubts()).containsExactly("water");
  }

  @Test
  void zerosBesideANumberArePartOfAName() throws IOException {
    String options = "add --name-by branch,w";
    u0.load(site.table("branch,w,k,v~000,004711,water,100"), options);
    u1.load(site.table("branch,w,k,v~000,004711,water,100~000,004712,water,5"), options);
    assertThat(site.values()).startsWith("water=105");
    assertThat(site.doubts()).as("000 may stand for no waybill").containsExactly("water");
    assertThat(u0.refusal(site.table("branch,w,k,v~north,000,rice,1"), options))
        .contains("its own w");
  }
}
