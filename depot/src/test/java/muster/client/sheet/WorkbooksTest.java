package muster.client.sheet;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.time.Instant;
import java.util.List;
import java.util.Random;
import java.util.StringJoiner;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Cells are written here as text, or as {@code #} and a number with any {@code @} and style. */
class WorkbooksTest extends OnAnImportSite {
  private static final String OFFICE = "http://schemas.openxmlformats.org/";
  private static final String RELATION = OFFICE + "officeDocument/2006/relationships";
  private static final String STYLES =
      """
      <styleSheet><numFmts><numFmt numFmtId='164' formatCode='d/m/yyyy\\ h:mm'/>
      <numFmt numFmtId='165' formatCode='000'/><numFmt numFmtId='166' formatCode='#,##0 "sheds"'/>
      </numFmts><cellXfs><xf numFmtId='0'/><xf numFmtId='14'/><xf numFmtId='164'/><xf numFmtId='165'/>
      <xf numFmtId='166'/></cellXfs></styleSheet>\
      """;

  private String properties = "";
  private String merges = "";

  @Test
  @ExpectedToFail(
      value = "journal/bugs/merged-cell-is-read-as-blank.md",
      withExceptions = AssertionError.class)
  void aMergedCellIsNotTakenForABlankOne() throws IOException {
    merges = "<mergeCells><mergeCell ref='B2:B3'/></mergeCells>";
    try {
      u0.load(workbook("k,v,note~R1,closed,mud~R2,,mud"), "set --whole-row");
    } catch (ImportRefusedException _) {
      return;
    }
    assertThat(u0.log.get(1).valueText()).contains("closed");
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
          #1200@4 | 1200
          #7@3 | "007"
          12 | "12"
          #46392@1 | "2027-01-05"
          #0.5@2 | "12:00"
          <c t='b'><v>1</v></c> | true
          <c><f>A1</f><v>9</v></c> | 9
          <c t='str'><f>A1</f><v>shut</v></c> | "shut"
          <c t='e'><f>1/0</f><v>#DIV/0!</v></c> | "#DIV/0!"
          """)
  void aCellHasItsOwnType(String cell, String json) throws IOException {
    u0.load(workbook("k,v~R1," + cell), "set --thousands .");
    assertThat(u0.log.getFirst().valueText()).isEqualTo(json);
  }

  @ParameterizedTest
  @CsvSource({"46392.604166666664, ''", "44930.604166666664, 1", "44930.604166666664, true"})
  void aTimeIsReadInItsZoneAndItsCalendar(String days, String from1904) throws IOException {
    properties = from1904.isEmpty() ? "" : "<workbookPr date1904='" + from1904 + "'/>";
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
          <c t='e'><v>#REF!</v></c>,#1 | the key (k) is "#REF!
          #123456789012345678,#1 | A spreadsheet may have
          a,#1,stray | it has 3 cells
          a,#soon | cannot be read as a workbook
          """)
  void anUnclearRowIsRefused(String row, String reason) throws IOException {
    assertThat(u0.refusal(workbook("k,v~" + row), "add --thousands .")).contains(reason);
  }

  @ParameterizedTest
  @ValueSource(strings = {"<v></v>", "<v>0</v>"})
  void aFormulaThatAProgramWroteIsNeitherBlankNorZero(String result) throws IOException {
    properties = "<calcPr fullCalcOnLoad='1'/>";
    TableFile file = workbook("k,v~a,#1~b,<c><f>12*3</f>" + result + "</c>");
    assertThat(u0.refusal(file, "add --skip-blank")).contains("B3 has no result");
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
    TableFile file = site.table("stock.xlsx", "");
    StringBuilder names = new StringBuilder();
    StringBuilder relations = new StringBuilder();
    try (ZipOutputStream zip = new ZipOutputStream(Files.newOutputStream(file.content()))) {
      for (int i = 0; i < tabs.length; i++) {
        names.append("<sheet name='Tab%1$d' sheetId='%1$d' r:id='r%1$d'/>".formatted(i));
        relations.append(
            "<Relationship Id='r%1$d' Type='%2$s/worksheet' Target='worksheets/%1$d.xml'/>"
                .formatted(i, RELATION));
        put(zip, "xl/worksheets/" + i + ".xml", sheetOf(tabs[i]));
      }
      String type = "application/vnd.openxmlformats-officedocument.spreadsheetml.";
      put(
          zip,
          "[Content_Types].xml",
          ("<Types><Override PartName='/xl/workbook.xml' ContentType='%1$ssheet.main+xml'/>"
                  + "<Override PartName='/xl/styles.xml' ContentType='%1$sstyles+xml'/></Types>")
              .formatted(type));
      put(zip, "xl/_rels/workbook.xml.rels", "<Relationships>" + relations + "</Relationships>");
      put(zip, "xl/styles.xml", STYLES);
      put(
          zip,
          "xl/workbook.xml",
          "<workbook xmlns:r='%s'>%s<sheets>%s</sheets></workbook>"
              .formatted(RELATION, properties, names));
    }
    return file;
  }

  private String sheetOf(String rows) {
    StringBuilder xml = new StringBuilder("<worksheet><sheetData>");
    int number = 0;
    for (String row : rows.split("~", -1)) {
      xml.append("<row r='").append(++number).append("'>");
      for (String cell : row.split(",", -1)) {
        String[] styled = (cell + "@0").split("@", -1);
        xml.append(
            cell.startsWith("<")
                ? cell
                : cell.startsWith("#")
                    ? "<c s='%s'><v>%s</v></c>".formatted(styled[1], styled[0].substring(1))
                    : "<c t='inlineStr'><is><t>" + cell + "</t></is></c>");
      }
      xml.append("</row>");
    }
    return xml + "</sheetData>" + merges + "</worksheet>";
  }

  private static void put(ZipOutputStream zip, String name, String xml) throws IOException {
    zip.putNextEntry(new ZipEntry(name));
    zip.write(xml.getBytes(UTF_8));
  }
}
