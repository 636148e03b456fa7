package muster.client.sheet;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Files that a spreadsheet has opened and saved again. */
class ResavedSheetsTest extends OnAnImportSite {
  @ParameterizedTest
  @ValueSource(strings = {"\uFEFFx,k,v~a,tea,1", "k,v~café,1"})
  void utf8IsNotReadInAnotherEncoding(String text) throws IOException {
    assertThat(u0.refusal(site.table(text), "add --encoding windows-1252"))
        .contains("is UTF-8 text", "Leave out --encoding");
  }

  @ParameterizedTest
  @CsvSource({"windows-1252, café", "windows-1252, tea", "UTF-16, café", "UTF-16LE, tea"})
  void textOfThatEncodingIs(String encoding, String key) throws IOException {
    TableFile file = site.sheet("");
    Files.writeString(file.content(), "k,v\n" + key + ",1", Charset.forName(encoding));
    u0.load(file, "add --encoding " + encoding);
    assertThat(site.sureValues()).isEqualTo(key + "=1");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "5.01235E+12",
        "5,01E+12",
        "5.0123456789E+018",
        "#N/A",
        "#REF!",
        "#¿NOMBRE?",
        "#ДЕЛ/0!",
        "#NV",
        "Err:502",
        "#####"
      })
  void aLostCellIsNoPartOfAKey(String cell) throws IOException {
    assertThat(u0.refusal(site.table("k;j;v~depot;" + cell + ";1"), "add --key k&j"))
        .contains("line 2: the key (j) is \"" + cell);
  }

  @ParameterizedTest
  @CsvSource({
    "007, 7",
    "depot/007, depot/7",
    "+9771234, 9771234",
    "1.10, 1.1",
    "123456789012345678, 123456789012345000",
    "3-4, 4-Mar",
    "3/4, 03/04/27",
    "SEPT2, Sep-02",
    "café, cafÃ©",
    "вода, ????"
  })
  void aVersionWithAChangedKeyIsRefusedUnlessThatIsMeant(String key, String saved)
      throws IOException {
    for (String options : new String[] {"add --sheet stock", "set --kind road --sheet reports"}) {
      u0.load(key + ",100", options);
      assertThat(u0.refusal(saved + ",100~tents,5", options)).contains("A spreadsheet may have");
      assertThat(u0.agree(saved + ",100~tents,5", options).changed()).isTrue();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"008,100", "#7,100~NA,5~5E12,1"})
  void otherChangesOfKeysAreNotBlamedOnOne(String rows) throws IOException {
    u0.load("007,100", "add --sheet s");
    assertThat(u0.refusal(rows, "add --sheet s")).doesNotContain("spreadsheet");
  }

  @ParameterizedTest
  @CsvSource({"u0,add", "u0,add --sheet s", "u1,add --hub", "u1,log --sheet s --hub"})
  void aFirstVersionIsComparedWithEveryKeyInSight(String unit, String options) throws IOException {
    u0.report("007", "stocked");
    SiteUnit clerk = site.unit(unit);
    assertThat(clerk.refusal("7,-400", options)).contains("\"7\"", "made that of \"007\"");
    clerk.agree("7,-400", options);
    assertThat(clerk.load("7,1~8,2", "log --sheet other --separate").changed()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(strings = {"4-Mar", "depot/cafÃ©", "????", "Ð²Ð¾Ð´Ð°", "123456789012345000"})
  void aKeyThatShowsItsDamageNeedsNoOtherInSight(String key) throws IOException {
    assertThat(u0.refusal(key + ",1", "add")).contains("A spreadsheet may have");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"7", "2027-01-05", "São Tomé", "à côté", "Åland", "who?", "5012345678900"})
  void aSoundOnePasses(String key) throws IOException {
    assertThat(u0.load(key + ",1", "add").changed()).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"2027-01-05 14:30,''", "2027-01-05,''", "5/1/27 14:30,' --date-format d/M/yy_H:mm'"})
  void aTimeWithNoZoneNeedsOne(String time, String format) throws IOException {
    TableFile file = site.table("k,v,t~a,1,2027-01-04T10:00:00+05:45~b,1," + time);
    TableFile alone = site.table("k,v,t~b,1," + time);
    assertThat(u0.refusal(format.isEmpty() ? file : alone, "add --no-zone --time t" + format))
        .contains("name no zone", "--zone");
    u0.load(alone, "add --time t --zone Asia/Kathmandu" + format);
    assertThat(Instant.ofEpochMilli(u0.log.getFirst().timeMillis()))
        .hasToString(time.contains(":") ? "2027-01-05T08:45:00Z" : "2027-01-04T18:15:00Z");
  }

  @Test
  void theComputersOwnZoneServesUnaskedOnlyForRowsOfEarlierDays() throws IOException {
    String options = "add --sheet s --no-zone --time t --local-zone Asia/Kathmandu";
    u0.load(site.table("k,v,t~a,1,2027-01-05 14:30"), options);
    assertThat(Instant.ofEpochMilli(u0.log.getFirst().timeMillis()))
        .hasToString("2027-01-05T08:45:00Z");
    assertThat(u0.refusal(site.table("k,v,t~a,1,2027-01-05 14:30~a,2,2027-01-31 23:00"), options))
        .contains("are read as Asia/Kathmandu");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          k,v~a,-~b,5     | add | give --skip-blank      | --skip-blank      | b=5
          k,v~a,—~b,5     | add | means none             | --skip-blank      | b=5
          k,v~,7~b,5      | add | give --skip-blank-keys | --skip-blank-keys | b=5
          k,v~,x~b,y      | set | give --skip-blank-keys | --skip-blank-keys | b=y
          k,v~a,80 418    | add | --thousands " "        | --thousands ~     | a=80418
          k,v~a,80 418    | set | --thousands " "        | --thousands ~     | a=80418
          k,v~a,−80\u2009418 | add | --thousands " "     | --thousands ~     | a=-80418
          """)
  void aRefusalNamesTheOptionThatReadsTheFile(
      String text, String op, String hint, String option, String values) throws IOException {
    assertThat(u0.refusal(site.table(text), op)).contains(hint);
    u0.load(site.table(text), op + " " + option);
    assertThat(site.sureValues()).isEqualTo(values);
  }

  @Test
  void aTypesettersMinusIsOne() throws IOException {
    u0.load("a,−25~b,–3", "add");
    assertThat(site.sureValues()).isEqualTo("a=-25 b=-3");
  }

  @Test
  void noOptionReadsADashAsACountOrANumberAsADay() throws IOException {
    site.prove();
    assertThat(u0.refusal("a,-", "count --seen --skip-blank")).contains("write 0");
    assertThat(u0.refusal(site.table("k,v,t~a,1,46085"), "add --time t"))
        .contains("format that column as dates");
  }

  @Test
  void aWorkbookIsCalledOne() throws IOException {
    assertThat(u0.refusal(site.table("Stock.XLS", "PK"), "add"))
        .contains("is a workbook", "as CSV");
  }

  @ParameterizedTest
  @CsvSource({"3-4, 04-Mar", "3/4, 03/04/2027", "1234567890123456789, 1234567890123450000"})
  void aWaybillThatASpreadsheetHasChangedIsListed(String name, String saved) throws IOException {
    u0.load(site.table("k,v,w~water,5," + name), "add --name-by w");
    assertThat(u0.refusal(site.table("k,v,w~water,1,WB-9~water,5," + saved), "add --name-by w"))
        .contains("\"" + saved + "\" in a name");
  }

  @Test
  void soAreTwoThatItHasRoundedToOne() throws IOException {
    String rows = "k,v,w" + "~water,5,1234567890123450000".repeat(2);
    assertThat(u0.refusal(site.table(rows), "add --name-by w")).contains("in a name");
  }

  @ParameterizedTest
  @CsvSource({
    "05/01/2027 09:00, d/M/yyyy H:mm",
    "05.01.27, d.M.yy",
    "1/25/2027 2:30 PM, M/d/yyyy h:mm a",
    "2027/01/05 09:00:30, yyyy/M/d H:mm:ss",
    "5-Jan-27, d-MMM-yy"
  })
  void aRefusalOffersAFormatThatReadsTheTime(String time, String format) throws IOException {
    TableFile file = site.table("k,v,t~a,1," + time);
    assertThat(u0.refusal(file, "add --time t")).contains("'" + format + "'");
    u0.load(file, "add --time t --date-format " + format.replace(' ', '_'));
  }

  @ParameterizedTest
  @ValueSource(strings = {"(30)", "30-"})
  void anAccountantsMinusIsNotAdvisedAway(String amount) throws IOException {
    assertThat(u0.refusal("a," + amount, "add")).contains("with a minus in front");
  }
}
