package muster.client.sheet;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Reports under {@code set} whose times do not show which is the later. */
class ReportsOfOneDayTest extends OnAnImportSite {
  private static final String ROADS = "set --time t --sheet roads";
  private static final String DAY = "2027-02-01";
  private static final String MORNING = "R1,open," + DAY + "T08:00:00";
  private static final String CLOSURE = "R1,closed," + DAY;

  @BeforeEach
  void waitUntilNoon() {
    site.pass(Duration.ofHours(12));
  }

  @ParameterizedTest
  @ValueSource(strings = {"", " --older skip", " --older keep"})
  void aNewRowWithOnlyADateDoesNotLoseInSilence(String options) throws IOException {
    u0.load(roads(MORNING), ROADS);
    assertThat(u0.refusal(roads(MORNING, CLOSURE), ROADS + options))
        .contains("Line 2 would make \"R1\" \"open\"", "line 3, which has only a date");
    u0.load(roads(MORNING, CLOSURE + "T11:00:00"), ROADS + options);
    assertThat(site.sureValues()).isEqualTo("R1=closed");
  }

  @Test
  void suchRowsAreListedInAFirstVersionTooAndOnlyOnce() throws IOException {
    assertThat(u0.refusal(roads(MORNING, CLOSURE), ROADS)).contains("only a date");
    u0.agree(roads(MORNING, CLOSURE), ROADS);
    u0.load(roads(MORNING, CLOSURE, "R2,open," + DAY), ROADS);
    assertThat(site.sureValues()).isEqualTo("R1=open R2=open");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", " --older skip"})
  void norDoesOneLoseToAReportOfTheUnit(String options) throws IOException {
    u0.report("R1", "open");
    assertThat(u0.refusal(roads(CLOSURE), ROADS + options)).contains("\"R1\" \"open\" (by u0");
  }

  @Test
  void orToOneOfAnotherUnit() throws IOException {
    u1.report("R1", "open");
    u0.load(roads(CLOSURE), ROADS);
    assertThat(site.values()).isNotEqualTo("R1=open");
  }

  @ParameterizedTest
  @CsvSource({"'',''", "'',T08:00:00", "T08:00:00,T08:00:00"})
  void theSheetThatIsImportedLastDoesNotWinInSilence(String first, String last) throws IOException {
    u0.load(roads(CLOSURE + first), ROADS);
    TableFile other = roads("R1,open," + DAY + last);
    assertThat(u0.refusal(other, "set --time t --sheet other"))
        .contains("nothing shows that it is later than \"R1\" \"closed\" (by u0");
    u0.agree(other, "set --time t --sheet other");
    u0.load(roads("R1,open," + DAY + last, "R2,open," + DAY), "set --time t --sheet other");
    assertThat(site.sureValues()).isEqualTo("R1=open R2=open");
  }

  @ParameterizedTest
  @CsvSource({"roads,2027-02-01T13:00:00", "other,2027-02-01T13:00:00", "other,2027-02-02"})
  void aRowFromAfterTheOtherWasSavedIsTheLater(String sheet, String time) throws IOException {
    u0.load(roads(CLOSURE), ROADS);
    site.pass(Duration.ofDays(1));
    String row = "R1,open," + time;
    u0.load(
        sheet.equals("roads") ? roads(CLOSURE, row) : roads(row), "set --time t --sheet " + sheet);
    assertThat(site.sureValues()).isEqualTo("R1=open");
  }

  @ParameterizedTest
  @ValueSource(strings = {"T08:00,", "T08:00:00,gravel"})
  void anEditedStaleCopyDoesNotUndoAnotherUnitsCorrection(String end) throws IOException {
    String options = ROADS + " --whole-row --hub";
    String rows = "k,v,t,note~R1,%s," + DAY + "%s";
    u0.load(site.table(rows.formatted("open", "T08:00:00,")), options);
    u0.load(site.table(rows.formatted("closed", "T08:00:00,")), options);
    assertThat(u1.refusal(site.table(rows.formatted("open", end)), options))
        .contains("with what an earlier version said");
    u1.load(site.table(rows.formatted("open", "T11:00:00,")), options);
  }

  @Test
  void norTheUnitsOwn() throws IOException {
    String options = ROADS + " --whole-row --hub";
    String rows = "k,v,t,note~R1,%s," + DAY + "T08:00:00,%s";
    u0.load(site.table(rows.formatted("open", "")), options);
    u0.load(site.table(rows.formatted("closed", "")), options);
    assertThat(u0.refusal(site.table(rows.formatted("open", "gravel")), options)).contains("R1");
  }

  private TableFile roads(String... rows) throws IOException {
    return site.table("k,v,t~" + String.join("~", rows));
  }
}
