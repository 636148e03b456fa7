package muster.client.sheet;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.time.Instant;
import java.util.List;
import java.util.Random;
import java.util.StringJoiner;
import java.util.function.Supplier;
import muster.client.table.CsvTable;
import muster.client.table.Table;
import muster.client.table.Workbook;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** {@link WorkbookWriter} says how cells are written here. */
class WorkbooksTest extends OnAnImportSite {
  private final WorkbookWriter book = new WorkbookWriter();

  /** A stored cell, and what a person sees in it. That is null unless it can be read so. */
  private record Drawn(String stored, @Nullable String shown) {}

  private static final List<Drawn> CELLS =
      List.of(
          new Drawn("12", "12"),
          new Drawn("#12", "12"),
          new Drawn("#7@3", "007"),
          new Drawn("#12@8", "12"),
          new Drawn("12_x000D_", "12"),
          new Drawn("<c><f t='shared' si='0'>WEEK1!B2</f><v>12</v></c>", "12"),
          new Drawn(
              "<c t='inlineStr'><is><r><t>1</t></r><r><t>2</t></r><rPh><t>9</t></rPh></is></c>",
              "12"),
          new Drawn("#12@4", null),
          new Drawn("#12@6", null),
          new Drawn("#1@7", null),
          new Drawn("#46392@1", null),
          new Drawn("#soon", null),
          new Drawn("<c t='s'><v>99</v></c>", null),
          new Drawn("<c><f>A1</f></c>", null),
          new Drawn("<c t='e'><f>1/0</f><v>#N/A</v></c>", null),
          new Drawn(
              "<c t='inlineStr'><is><r><rPr><strike/></rPr><t>1</t></r><r><t>2</t></r></is></c>",
              null));

  @RepeatedTest(200)
  void aUsedCellIsReadAsItIsShownOrRefusedByItsAddressAndNoOtherMatters(RepetitionInfo run)
      throws IOException {
    Random random = new Random(run.getCurrentRepetition());
    Supplier<Drawn> any = () -> CELLS.get(random.nextInt(CELLS.size()));
    Drawn key = random.nextBoolean() ? CELLS.getFirst() : any.get();
    Drawn amount = random.nextBoolean() ? CELLS.get(1) : any.get();
    String area =
        List.of("", "", "C2:C3", "D2:E3", "A2:A3", "B2:B3", "A3:B3").get(random.nextInt(7));
    book.after =
        area.isEmpty()
            ? ""
            : random.nextBoolean()
                ? "<mergeCells><mergeCell ref='%s'/></mergeCells>".formatted(area)
                : "<conditionalFormatting sqref='Z9 %s'><cfRule dxfId='1'/></conditionalFormatting>"
                    .formatted(area);
    book.after += "<conditionalFormatting sqref='A:B'><cfRule dxfId='0'/></conditionalFormatting>";
    TableFile file =
        workbook(
            "k,v,note~rice,#5,%s~%s,%s,%s,%s"
                .formatted(
                    any.get().stored,
                    key.stored,
                    amount.stored,
                    any.get().stored,
                    any.get().stored));
    String options = List.of("add", "add --skip-blank --skip-blank-keys").get(random.nextInt(2));

    if (key.shown == null || amount.shown == null || area.matches("[AB].*")) {
      assertThat(u0.refusal(file, options))
          .containsPattern("the cell [AB][23] |line 3: v is .* not a whole");
      assertThat(u0.log).isEmpty();
    } else {
      u0.load(file, options);
      assertThat(site.sureValues())
          .isEqualTo(key.shown + "=" + Long.parseLong(amount.shown) + " rice=5");
    }
  }

  @ParameterizedTest
  @CsvSource({"'', set --whole-row", "open, set", "'', set --skip-blank"})
  void aMergedCellIsTakenNeitherForABlankOneNorForWhatItCovers(String covered, String options)
      throws IOException {
    book.after = "<mergeCells><mergeCell ref='B2:B3'/></mergeCells>";
    assertThat(u0.refusal(workbook("k,v,note~R1,closed,mud~R2," + covered + ",mud"), options))
        .contains("B3 is part of a merged cell");
  }

  @Test
  void aCopyIsAsOldAsItsWorkbookSaysThatItIs() throws IOException {
    book.saved = "2027-01-28T09:00:00Z";

    u0.load(workbook("k,v~R1,open"), "set --sheet roads");

    assertThat(Instant.ofEpochMilli(u0.log.getFirst().timeMillis())).hasToString(book.saved);
  }

  @Test
  void soACopyOfAStocktakeIsNoLaterThanItsProof() throws IOException {
    book.saved = Instant.ofEpochMilli(site.tick()).toString();
    site.prove();

    assertThat(u0.refusal(workbook("k,v~water,#480"), "count --seen")).contains("before the proof");
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/mailed-stocktake-swallows-later-take.md",
      withExceptions = AssertionError.class)
  void norACopyOfALedgerThanACount() throws IOException {
    book.saved = Instant.ofEpochMilli(site.tick()).toString();
    u1.count("water", 150);

    u0.load(workbook("k,v,w~water,#100,WB-11"), "add --name-by w");
    assertThat(site.doubts()).containsExactly("water");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          IF(B2="";"";NOW()) | 1 | true
          Tab1!$A$1 | TODAY() | true
          stamp | NOW() | true
          E2 | NOW() | true
          Tab1!$A$1 | 1 | false
          IF(B2="";"";C2+TIME(8;0;0)) | TODAY() | false
          """)
  void aTimeThatMayComeFromTheClockIsRefused(String time, String elsewhere, boolean isRefused)
      throws IOException {
    String cell = "<c s='2'><f>%s</f><v>46400.5</v></c>";
    TableFile file =
        workbook("k,v,day,t~R1,open,#46400@1," + cell.formatted(time), cell.formatted(elsewhere));
    if (isRefused) {
      assertThat(u0.refusal(file, "set --time t --tab Tab0")).contains("D2 may come from NOW()");
    } else {
      assertThat(u0.load(file, "set --time t --tab Tab0").rows()).isOne();
    }
  }

  @Test
  void norDoesTheClockMakeAWholeRowFresh() throws IOException {
    String rows = "k,v,stamp~R1,open,<c s='2'><f>NOW()</f><v>%s</v></c>";
    u0.load(workbook(rows.formatted("46400.5")), "set --whole-row --sheet s");
    u0.load(workbook(rows.formatted("46403.5")), "set --whole-row --sheet s");

    assertThat(u0.log.get(2).timeMillis()).isEqualTo(u0.log.getFirst().timeMillis());
  }

  @Test
  void eachTabIsAListOfItsOwn() throws IOException {
    for (String tab : List.of("Tab0", "Tab1")) {
      u0.load(workbook("k,v~R1,open", "k,v~R8,open"), "set --tab " + tab);
    }
    u0.report("R1", "closed");
    TableFile edited = workbook("k,v~R1,open", "k,v~R8,closed");

    assertThat(u0.refusal(edited, "set --tab Tab0")).contains("Line 2 has not changed");
    u0.load(edited, "set --tab Tab1");
    assertThat(site.sureValues()).isEqualTo("R1=closed R8=closed");
  }

  @ParameterizedTest
  @ValueSource(strings = {"set", "set --time t", "add --name-by w"})
  void anotherTabIsNoEditOfASheet(String options) throws IOException {
    String rows = "k,v,t,w~a,#%d,2027-01-05,WB-11~b,#7,2027-01-05,WB-12";
    TableFile file = workbook(rows.formatted(1000), rows.formatted(100));
    u0.load(file, options + " --sheet s --tab Tab1");

    assertThat(u0.refusal(site.resaved(file), options + " --sheet s --tab Tab0"))
        .containsOnlyOnce("Line ")
        .contains("another tab");
  }

  @Test
  void norIsAFreshCopyOfAnOlderWorkbook() throws IOException {
    String options = "set --time t --sheet s";
    book.saved = "2027-01-28T12:00:00Z";
    u0.load(workbook("k,v,t~R1,closed,2027-01-28"), options);
    book.saved = "2027-01-28T08:00:00Z";

    assertThat(u0.refusal(site.resaved(workbook("k,v,t~R1,open,2027-01-28")), options))
        .contains("Line 2");
  }

  @Test
  void mergesThatOnlyLayATableOutAreRead() throws IOException {
    book.after =
        "<mergeCell ref='A1:D1'/><mergeCell ref='A2:B2'/><mergeCell ref='A3:D3'/><mergeCell ref='A4:B4'/><mergeCell ref='A6:C6'/>";
    u0.load(
        workbook(
            "Depot 3~k,,note,v~March~water,,x,#7~rice,,y,#2~Total,,,<c><f>SUM(D4:D5)</f><v>9</v></c>"),
        "add --skip-blank --totals skip");
    assertThat(site.sureValues()).isEqualTo("rice=2 water=7");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          _(* #,##0_);_(* \\(#,##0\\);_(* "-"??_);_(@_) | #-1200 | -1200
          _(* #,##0_);_(* \\(#,##0\\);_(* "-"??_);_(@_) | #0 | 0
          #,##0.00;[Red]#,##0.00 | #-2.5 | -2.5
          [$-409]+0;\\-0;;@ | #3 | 3
          @ | #3 | 3
          "WB-"0000 | #101 |
          "closed";;"open" | #1 |
          "closed";;"open" | #0 |
          0;0 | #-4 |
          #,##0, | #4000 |
          #,##0",000"| #40 |
          [&gt;9]0;0 | #-4 |
          [$€-407]0 | #4 |
          0.0E+00 | #4 |
          [h]:mm | #1.5 |
          [>=10000000]##\\,##\\,##\\,##0;[>=100000]##\\,##\\,##0;##,##0 | #120000 | 120000
          [>=100000]##\\,##\\,##0;##,##0 | #-5 |
          [>=100000]0.0,,"M";0 | #120000 |
          [>=100000]0;0"kg" | #12 |
          ;;; | #4 |
          ;;; | shut |
          "R"@ | 12 |
          """)
  void aFormatThatSaysMoreThanItsCellIsRefused(String code, String cell, @Nullable String json)
      throws IOException {
    book.format = code;
    TableFile file =
        workbook(
            "k,v~R1,"
                + (cell.startsWith("#")
                    ? cell + "@5"
                    : "<c s='5' t='str'><v>" + cell + "</v></c>"));
    if (json == null) {
      assertThat(u0.refusal(file, "set")).contains("B2 has a format");
    } else {
      u0.load(file, "set");
      assertThat(u0.log.getFirst().valueText()).isEqualTo(json);
    }
  }

  @Test
  void aHiddenColumnIsStoredOnlyIfItIsNamed() throws IOException {
    book.before = "<cols><col min='2' max='2' hidden='1'/></cols>";
    TableFile file = workbook("k,v~R1,shut");
    assertThat(u0.refusal(file, "set --whole-row")).contains("B2 is in a hidden column");
    u0.load(file, "set");
    assertThat(u0.log.getFirst().valueText()).isEqualTo("\"shut\"");
  }

  @Test
  void aNoteBesideTheTableIsReadAsInItsCsvFile() throws IOException {
    u0.load(workbook("k,v~R1,shut,,ring first"), "set --whole-row");
    assertThat(u0.log.getFirst().valueText())
        .isEqualTo("{\"[4]\":\"ring first\",\"k\":\"R1\",\"v\":\"shut\"}");
  }

  @Test
  void datesAreReadWhateverTheOptionsSayButNotBesideTexts() throws IOException {
    String options = "add --time t --zone UTC --date-format d/M/yyyy";
    assertThat(u0.refusal(workbook("k,v,t~a,#1,#46392@1~b,#1,13/01/2027"), options))
        .contains("both dates and texts")
        .doesNotContain("--date-format");
    u0.load(workbook("k,v,t~a,#1,#46392@1~b,#1,<c t='d'><v>2027-01-05T00:00:00</v></c>"), options);
    assertThat(u0.log.subList(0, 2))
        .allMatch(row -> row.timeMillis() == Instant.parse("2027-01-05T00:00:00Z").toEpochMilli());
  }

  @ParameterizedTest
  @ValueSource(strings = {"set", "set --whole-row"})
  void aFailedFormulaIsNoValueInACsvFileEither(String options) throws IOException {
    assertThat(u0.refusal(site.table("k,v~R1,#N/A"), options)).contains("v is \"#N/A\"");
  }

  @Test
  void aHeadingOfTwoLinesIsNamedAsItIsListed() throws IOException {
    try (Table table =
        new CsvTable(
            new Workbook(
                () -> Files.newInputStream(workbook("k,item\n(pick one)~a,b").content()), null),
            List.of("Item (pick one)"),
            0,
            false,
            null)) {
      assertThat(table.next().text("Item (pick one)")).isEqualTo("b");
    }
    assertThat(u0.refusal(workbook("k,item\n(pick one)~a,b"), "set"))
        .contains("k, item (pick one)");
  }

  /**
   * The variants are those of files that people keep: a title, gaps, totals and a second header.
   */
  @RepeatedTest(60)
  void aWorkbookGivesWhatItsCsvFileGives(RepetitionInfo run) throws IOException {
    Random random = new Random(run.getCurrentRepetition());
    StringJoiner rows = new StringJoiner("~");
    rows.add(random.nextBoolean() ? "Stock of depot 3~~k,v,note" : "k,v,note");
    long sum = 0;
    for (int left = random.nextInt(2, 30); left > 0; left--) {
      long amount = random.nextLong(-999, 9_000_000);
      sum += amount;
      String key = List.of("water", "café", " rice ", "вода", "007").get(random.nextInt(5));
      rows.add(key + "," + (random.nextInt(4) > 0 ? "#" : "") + amount + ",load " + left);
      if (random.nextInt(8) == 0) {
        rows.add(random.nextBoolean() ? ",," : "k,v,note");
      }
    }
    rows.add("Total,#" + sum + ",");
    String options = "add --sheet stock --totals skip";
    assertThat(u0.refusal(workbook(rows.toString()), "add")).containsIgnoringCase("total");

    Imported first = u0.load(workbook(rows.toString()), options);
    Imported again = u0.load(site.table(rows.toString().replace("#", "")), options);
    assertThat(first.total()).isEqualTo(sum);
    assertThat(List.of(again.id(), again.changed())).containsExactly(first.id(), false);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          #1.425 | 1.425
          #0.30000000000000004 | 0.3
          #5.01234567890E+12 | 5012345678900
          #1200@8 | 1200
          #7@3 | "007"
          12 | "12"
          #46392@1 | "2027-01-05"
          #0.5@2 | "12:00"
          <c t='b'><v>1</v></c> | true
          <c><f>A1</f><v>9</v></c> | 9
          <c t='str'><f>A1</f><v>shut</v></c> | "shut"
          """)
  void aCellHasItsOwnType(String cell, String json) throws IOException {
    u0.load(workbook("k,v~R1," + cell), "set --thousands .");
    assertThat(u0.log.getFirst().valueText()).isEqualTo(json);
  }

  @ParameterizedTest
  @CsvSource({"46392.604166666664, ''", "44930.604166666664, 1", "44930.604166666664, true"})
  void aTimeIsReadInItsZoneAndItsCalendar(String days, String from1904) throws IOException {
    book.properties = from1904.isEmpty() ? "" : "<workbookPr date1904='" + from1904 + "'/>";
    TableFile file = workbook("k,v,t~a,#1,#" + days + "@2");
    assertThat(u0.refusal(file, "add --no-zone --time t")).contains("name no zone");
    u0.load(file, "add --time t --zone Asia/Kathmandu");
    assertThat(Instant.ofEpochMilli(u0.log.getFirst().timeMillis()))
        .hasToString("2027-01-05T08:45:00Z");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          a,#1.425 | not a whole number
          a,#46392@1 | not a whole number
          a,#1E+400 | not a whole number
          a,<c><f>SUM(C1)</f></c> | has no result
          a,<c t='str'><f>C1</f><v></v></c> | blank is not zero
          <c t='e'><v>#REF!</v></c>,#1 | A2 shows an error
          #123456789012345678,#1 | A spreadsheet may have
          a,<c><f>SUBTOTAL(9;B1:B1)</f><v>4</v></c> | adds up its own column
          #46392@1,#1 | A2 is a date
          #1.1@8,#1 | A2 is a number that may be shown
          a,#soon | not a whole number
          """)
  void anUnclearRowIsRefused(String row, String reason) throws IOException {
    assertThat(u0.refusal(workbook("k,v~" + row), "add --thousands .")).contains(reason);
  }

  @ParameterizedTest
  @ValueSource(strings = {"<v></v>", "<v>0</v>"})
  void aFormulaThatAProgramWroteIsNeitherBlankNorZero(String result) throws IOException {
    book.properties = "<calcPr fullCalcOnLoad='1'/>";
    TableFile file = workbook("k,v~a,#1~b,<c><f>12*3</f>" + result + "</c>");
    assertThat(u0.refusal(file, "add --skip-blank")).contains("B3 has no result", "recalculate");
    assertThat(u0.load(workbook("k,v~a,#1"), "add").total()).isEqualTo(1);
  }

  @Test
  void oneOfSeveralTabsMustBeNamed() throws IOException {
    TableFile file = workbook("k,v~water,#1", "k,v~rice,#2");
    assertThat(u0.refusal(file, "add")).contains("--tab", "Tab0, Tab1");
    assertThat(u0.refusal(file, "add --tab Tab2")).contains("Tab0, Tab1");
    assertThat(u0.refusal("water,1", "add --tab Tab0")).contains(".xlsx");
    u0.load(file, "add --tab tab1");
    assertThat(site.sureValues()).isEqualTo("rice=2");
  }

  @Test
  void aDamagedWorkbookIsRefusedOrGivesTheSameRows() throws IOException {
    TableFile file = workbook("k,v~water,#70~rice,#9");
    String id = u0.load(file, "add --sheet stock").id();
    byte[] sound = Files.readAllBytes(file.content());
    for (int at = 0; at < sound.length; at += 5) {
      byte[] spoilt = sound.clone();
      spoilt[at] ^= 4;
      Files.write(file.content(), spoilt);
      try {
        assertThat(u0.load(file, "add --sheet stock").id()).isEqualTo(id);
      } catch (ImportRefusedException e) {
        assertThat(e.acceptCode()).isNull();
      }
    }
    assertThat(u0.refusal(site.table("stock.xlsx", "k,v~water,1"), "add")).contains("workbook");
  }

  private TableFile workbook(String... tabs) throws IOException {
    return book.write(site.table("stock.xlsx", ""), tabs);
  }
}
