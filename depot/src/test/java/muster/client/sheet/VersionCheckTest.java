package muster.client.sheet;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import muster.api.ApiJson;
import muster.proof.log.FieldRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What keeps a version from passing unasked, under every op. */
class VersionCheckTest extends OnAnImportSite {
  private static final String TWO_ROWS =
      "k,v,u,t,w~a,100,1,2027-01-02,WB-11~b,40,2,2027-01-03,WB-12";

  @ParameterizedTest
  @CsvSource({
    "add --name-by w, count --seen",
    "add --name-by w, add --name-by w --value u",
    "count --seen, set",
    "set, set --time t",
    "set, set --whole-row",
    "log, add"
  })
  void anotherOpOrOtherColumns(String first, String second) throws IOException {
    site.prove();
    u0.load(site.table(TWO_ROWS), first + " --sheet s");

    assertThat(u0.refusal(site.table(TWO_ROWS), second + " --sheet s --new-version"))
        .contains("another op or other columns");
  }

  @ParameterizedTest
  @ValueSource(strings = {"add --name-by w", "count --seen", "set", "set --time t"})
  void aRowThatGoesBack(String options) throws IOException {
    String sheet = options + " --sheet s --hub";
    site.prove();
    u0.load(site.table(TWO_ROWS), sheet);
    u0.load(site.table(TWO_ROWS.replace("100", "60")), sheet);

    for (SiteUnit unit : new SiteUnit[] {u0, u1}) {
      assertThat(unit.refusal(site.table(TWO_ROWS + "~c,9,3,2027-01-04,WB-13"), sheet))
          .containsOnlyOnce("Line ")
          .contains("with what an earlier version said");
    }
  }

  @ParameterizedTest
  @CsvSource({
    "set, u1, ' --hub'",
    "add --name-by w, u1, ' --hub'",
    "set, u0, ' --hub'",
    "set, u0, ''"
  })
  void evenIfTheSheetHasBeenRenamedSince(String op, String unit, String hub) throws IOException {
    u1.load(site.table(TWO_ROWS), op + " --sheet s");
    TableFile mended = site.table(TWO_ROWS.replace("100", "60"));
    String id = u0.load(mended, op + " --sheet s --hub").id();
    u0.load(mended, op + " --sheet north --hub --replaces " + id);

    for (SiteUnit clerk : List.of(site.unit(unit), hub.isEmpty() ? u0 : site.unit("u2"))) {
      assertThat(clerk.refusal(site.table(TWO_ROWS), op + " --sheet north" + hub))
          .contains(hub.isEmpty() ? "lacks some earlier versions" : "an earlier version said");
    }
  }

  @Test
  void orIsImportedUnderItsFormerName() throws IOException {
    String options = "add --name-by w --hub --sheet ";
    u0.load(site.table(TWO_ROWS + "~c,9,3,2027-01-04,WB-13"), options + "s");
    String id = u0.agree(site.table(TWO_ROWS), options + "s").id();
    u0.load(site.table(TWO_ROWS), options + "north --replaces " + id);

    assertThat(u1.refusal(site.table(TWO_ROWS + "~c,9,3,2027-01-04,WB-13"), options + "s"))
        .contains("(the sheet north) has some or all of the same rows");
    u1.load(site.table("k,v,w~a,5,WB-20"), options + "s");
    assertThat(site.values()).isEqualTo("a=105 b=40 c=0");
  }

  @ParameterizedTest
  @CsvSource({
    "1,2,3,4,false",
    "१,२,३,४,false",
    "1.,2.,4.,5.,false",
    "1,2,1,2,false",
    "1,1,2,3,false",
    "7,9,8,9,true"
  })
  void newLineNumbersMakeNothingFresh(String a, String b, String c, String d, boolean isFresh)
      throws IOException {
    String options = "set --whole-row --sheet s";
    u0.load(site.table("k,v,no~R4,open,1"), options);
    long firstMillis = u0.log.getFirst().timeMillis();
    String rows = "k,v,no~R1,open,%s~R2,open,%s~R3,open,%s~R4,open,%s".formatted(a, b, c, d);
    u0.load(site.table(rows), options);

    assertThat(u0.log.get(5).key()).isEqualTo("R4");
    assertThat(u0.log.get(5).timeMillis() > firstMillis).isEqualTo(isFresh);
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/reused-sheet-name-doubts-renamed-ledger.md",
      withExceptions = AssertionError.class)
  void aNewLedgerUnderThatNameRaisesNoDoubt() throws IOException {
    String options = "add --name-by w --sheet ";
    String id = u0.load(site.table(TWO_ROWS), options + "s").id();
    u0.load(site.table(TWO_ROWS), options + "january --replaces " + id);
    u0.load(site.table("k,v,w~a,5,WB-20"), options + "s");

    assertThat(site.doubts()).isEmpty();
  }

  @Test
  void aRenamingDoesNotPassOverAnotherUnitsLaterVersion() throws IOException {
    String id = u0.load(site.table(TWO_ROWS), "set --sheet s").id();
    u1.load(site.table(TWO_ROWS.replace("100", "60")), "set --sheet s --hub");

    assertThat(u0.refusal(site.table(TWO_ROWS), "set --sheet north --hub --replaces " + id))
        .contains("has been replaced");
  }

  @ParameterizedTest
  @CsvSource({
    "add --name-by w, ''",
    "add --name-by w --time t, ''",
    "set --time t, ''",
    "set --time t, T08:00"
  })
  void aChangedRowOfAFileThatWasSavedBeforeTheLast(String options, String hour) throws IOException {
    TableFile draft = site.table(TWO_ROWS.replace("01-02", "01-02" + hour));
    u0.load(site.table(TWO_ROWS.replace("100", "60")), options + " --sheet s");

    assertThat(u0.refusal(draft, options + " --sheet s"))
        .containsOnlyOnce("Line ")
        .contains("a file that was saved later");
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/older-file-passes-as-a-correction.md",
      withExceptions = AssertionError.class)
  void orOfACsvDraftWhoseDateWasRenewed() throws IOException {
    TableFile draft = site.table(TWO_ROWS);
    u0.load(site.table(TWO_ROWS.replace("100", "60")), "add --name-by w --sheet s");

    assertThat(u0.refusal(site.resaved(draft), "add --name-by w --sheet s")).contains("Line 2");
  }

  @Test
  void orOfADraftThatIsOlderThanAFileWhichChangedNothing() throws IOException {
    String options = "add --name-by w --sheet s";
    u0.load(site.table(TWO_ROWS), options);
    TableFile draft = site.table(TWO_ROWS.replace("100", "1000"));
    u0.load(site.table(TWO_ROWS), options);

    assertThat(u0.refusal(draft, options)).contains("Line 2");
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/draft-passes-after-an-import-that-changed-nothing.md",
      withExceptions = AssertionError.class)
  void evenAtAnotherUnit() throws IOException {
    String options = "add --name-by w --sheet s --hub";
    u0.load(site.table(TWO_ROWS), options);
    TableFile draft = site.table(TWO_ROWS.replace("100", "1000"));
    u0.load(site.table(TWO_ROWS), options);

    assertThat(u1.refusal(draft, options)).contains("Line 2");
  }

  @Test
  void aStaleCopyThatIsReadInAnotherZone() throws IOException {
    String options = "set --sheet s --time t --hub --zone ";
    TableFile stale = site.table("k,v,t~R1,open,2027-01-09 08:00");
    u0.load(stale, options + "Asia/Kathmandu");
    u0.load(site.table("k,v,t~R1,closed,2027-01-09 11:00"), options + "Asia/Kathmandu");

    assertThat(u1.refusal(stale, options + "UTC")).contains("Line 2");
  }

  @Test
  void evenIfTheLastVersionDoesNotSayHowItWasRead() throws IOException {
    String options = "set --sheet s --time t --hub --zone ";
    String rows = "k,v,t~R1,%s~R2,open,2027-01-08 10:00";
    u1.online = false;
    u1.load(site.table(rows.formatted("closed,2027-01-09 11:00")), options + "Asia/Kathmandu");
    u0.append(u1.log.subList(0, 2).iterator());
    u0.write(withoutReading(u1.log.getLast()));

    assertThat(u0.refusal(site.table(rows.formatted("open,2027-01-09 08:00")), options + "UTC"))
        .contains("Line 2");
    u0.load(site.table(rows.formatted("slow,2027-01-09 12:00")), options + "Asia/Kathmandu");
    assertThat(site.sureValues()).isEqualTo("R1=slow R2=open");
  }

  @Test
  void orIfTheListHasNoName() throws IOException {
    String options = "set --time t --zone ";
    TableFile stale = site.table("roads.csv", "k,v,t~R1,open,2027-01-09 08:00");
    closeRoadAsRelease050(stale, options);

    assertThat(u0.refusal(stale, options + "UTC")).contains("reads times in another way");
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/stale-copy-in-another-zone-reopens-road.md",
      withExceptions = AssertionError.class)
  void orIfTheWrongZoneThenMovesOnlySomeRows() throws IOException {
    String options = "set --sheet s --time t --hub --zone ";
    String rows = "k,v,t~R0,open,2026-01-05 08:00~R1,%s";
    TableFile stale = site.table(rows.formatted("open,2026-10-20 08:00"));
    u1.online = false;
    u1.load(site.table(rows.formatted("closed,2026-10-20 08:30")), options + "Europe/London");
    u0.append(u1.log.subList(0, 2).iterator());
    u0.write(withoutReading(u1.log.getLast()));

    assertThat(u0.refusal(stale, options + "UTC")).contains("Line 3");
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/stale-copy-in-another-zone-reopens-road.md",
      withExceptions = AssertionError.class)
  void orIfTheCopyWithNoNameWasAlsoEdited() throws IOException {
    String options = "set --time t --zone ";
    String stale = "k,v,t~R1,open,2027-01-09 08:00";
    closeRoadAsRelease050(site.table("roads.csv", stale), options);

    TableFile edited = site.table("roads.csv", stale + "~R2,open,2027-01-09 09:00");
    assertThat(u0.refusal(edited, options + "UTC")).contains("reads times in another way");
  }

  private void closeRoadAsRelease050(TableFile stale, String options) throws IOException {
    u1.online = false;
    u1.load(stale, options + "Asia/Kathmandu");
    u1.load(
        site.table("roads.csv", "k,v,t~R1,closed,2027-01-09 11:00"), options + "Asia/Kathmandu");
    for (FieldRecord record : u1.log) {
      u0.write(record.details().sheet() == null ? record : withoutReading(record));
    }
  }

  /** As release 0.5.0 wrote it. */
  private static FieldRecord withoutReading(FieldRecord sheet) throws IOException {
    ObjectNode about = (ObjectNode) ApiJson.MAPPER.readTree(sheet.blob());
    return sheet.withBlob(ApiJson.MAPPER.writeValueAsBytes(about.without("reading")));
  }

  @Test
  void orInOneThatDiffersOnlyInSummer() throws IOException {
    String options = "set --sheet s --time t --zone ";
    String rows = "k,v,t~R0,open,2026-01-05 08:00~R1,%s~R2,open,2026-11-05 08:00";
    TableFile stale = site.table(rows.formatted("open,2026-10-20 08:00"));
    u0.load(stale, options + "Europe/London");
    u0.load(site.table(rows.formatted("closed,2026-10-20 08:30")), options + "Europe/London");

    assertThat(u0.refusal(stale, options + "UTC")).contains("Line 3");
  }

  @ParameterizedTest
  @CsvSource({
    "'', 03/02/2027, dd/MM/yyyy",
    "' --sheet s', 03/02/2027, dd/MM/yyyy",
    "' --sheet s', 08:00-03/02/2027, HH:mm-dd/MM/yyyy",
    "' --sheet s', 03022027, ddMMyyyy"
  })
  void orWithItsDayForItsMonth(String sheet, String date, String format) throws IOException {
    site.pass(Duration.ofDays(60));
    String options = "set --time t" + sheet + " --date-format ";
    TableFile stale = site.table("k,v,t~R1,open," + date);
    u0.load(stale, options + format);
    u0.load(site.table("k,v,t~R1,closed," + date.replace("03", "05")), options + format);

    assertThat(u0.refusal(stale, options + format.replaceFirst("dd(/?)MM", "MM$1dd")))
        .contains("is not imported unasked");
  }

  @ParameterizedTest
  @CsvSource({
    "2027-01-09T08:00, --zone Asia/Kathmandu, 2027-01-09T11:00, --zone +05:45",
    "2027-01-09T08:00+01:00, --zone UTC, 2027-01-09T11:00+01:00, --zone America/Lima",
    "2026-07-09T08:00, --zone Europe/Paris, 2027-01-09T11:00, --zone Europe/Paris",
    "8/1/2027, --date-format d/M/yyyy, 09.01.27, --date-format dd.MM.yy",
    "8/1/2027, --date-format d/M/yyyy, Jan-9-2027, --date-format MMM-d-yyyy",
    "1/8/2027, --date-format M/d/yyyy, 09-Jan-2027, --date-format dd-MMM-yyyy",
    "8/1/2027, --date-format d/M/yyyy, 2027/1/9, --date-format yyyy/M/d"
  })
  void butNotOtherOptionsThatReadTimesAlike(String first, String firstWay, String then, String way)
      throws IOException {
    u0.load(site.table("k,v,t~R1,closed," + first), "set --sheet s --time t " + firstWay);
    u0.load(site.table("k,v,t~R1,open," + then), "set --sheet s --time t " + way);

    assertThat(site.sureValues()).isEqualTo("R1=open");
  }

  @ParameterizedTest
  @CsvSource({
    "add --time t, true",
    "add --time t, false",
    "add, true",
    "add, false",
    "add --name-by w, true",
    "log, false",
    "set --time t, true",
    "set --time t, false"
  })
  void aRowThatARivalHasDroppedButNoneThatItNeverHad(String op, boolean dropsLast)
      throws IOException {
    String options = op + " --sheet s";
    String kept = "k,v,t,w~water,100,2027-01-05,WB-11";
    String both = kept + "~oil,10,2027-01-06,WB-12";
    TableFile grown = site.table(both + "~rice,5,2027-01-07,WB-13");
    u0.load(site.table(both), options + " --hub");
    u1.load(site.table(both), options + " --hub");
    for (SiteUnit unit : dropsLast ? List.of(u0, u1) : List.of(u1, u0)) {
      unit.agree(unit == u0 ? grown : site.table(kept), options);
    }

    assertThat(u0.refusal(grown, options + " --hub")).containsOnlyOnce("Line ").contains("Line 3");
  }

  @ParameterizedTest
  @ValueSource(strings = {"add --name-by w", "add"})
  void orThatAnotherUnitDroppedOnItsWayToTheSameVersion(String op) throws IOException {
    String options = op + " --sheet s";
    TableFile longer = site.table(TWO_ROWS + "~c,9,3,2027-01-04,WB-13");
    u0.load(site.table(TWO_ROWS), options);
    u1.load(longer, options);
    u1.agree(site.table(TWO_ROWS), options);

    assertThat(u0.refusal(longer, options + " --hub")).contains("Line 4");
  }

  @ParameterizedTest
  @ValueSource(strings = {"add --time t", "add"})
  void orThatARivalUndoHasTakenBack(String op) throws IOException {
    String options = op + " --sheet s";
    TableFile grown = site.table(TWO_ROWS + "~c,9,3,2027-01-04,WB-13");
    u0.load(site.table(TWO_ROWS), options);
    u1.undo("--sheet s --hub");
    u0.load(grown, options);

    assertThat(u0.refusal(grown, options + " --hub"))
        .contains("Line 2", "Line 3")
        .doesNotContain("Line 4");
  }

  @Test
  void butNotANumberThatWasAcceptedAsNoWaybill() throws IOException {
    String options = "add --sheet s --time t --hub";
    String rows = "k,v,t,kg~water,10,2027-01-05,250";
    u1.deliver("water", 30, "250");
    u0.agree(site.table(rows), options);

    rows += "~rice,5,2027-01-06,170";
    u0.load(site.table(rows), options.replace(" --hub", ""));
    rows += "~oil,1,2027-01-06,18";
    u0.load(site.table(rows), options);

    assertThat(site.sureValues()).isEqualTo("oil=1 rice=5 water=40");
    u1.deliver("rice", 5, "170");
    assertThat(u0.refusal(site.table(rows + "~water,30,2027-01-07,250"), options))
        .contains("Line 3", "Line 5")
        .doesNotContain("Line 2");
  }

  @Test
  void alsoOnceItsSheetIsRenamed() throws IOException {
    u0.load(site.table(TWO_ROWS), "add --name-by w --sheet s");
    TableFile mended = site.table(TWO_ROWS.replace("100", "60"));
    String id = u0.load(mended, "add --name-by w --sheet s").id();
    u0.load(mended, "add --name-by w --sheet other --replaces " + id);

    assertThat(u0.refusal(site.table(TWO_ROWS), "add --name-by w --sheet other"))
        .contains("with what an earlier version said");
  }

  @ParameterizedTest
  @ValueSource(strings = {"add --name-by w --time t", "add --time t", "log", "set --time t"})
  void aHistoryThatIsNotAtHand(String options) throws IOException {
    String sheet = options + " --sheet s";
    String shorter = TWO_ROWS.substring(0, TWO_ROWS.lastIndexOf('~'));
    u0.load(site.table(TWO_ROWS), sheet);
    u1.agree(site.table(shorter), sheet + " --hub");

    TableFile stale = site.table(TWO_ROWS + "~c,9,3,2027-01-04,WB-13");
    assertThat(u1.refusal(stale, sheet)).contains("lacks some earlier versions", "--hub");
    assertThat(u1.refusal(stale, sheet + " --hub")).contains("Line 3 brings back");
    if (options.contains("--time")) {
      u1.load(
          site.table(shorter + "~c,9,3," + Instant.ofEpochMilli(site.tick()) + ",WB-13"), sheet);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"add --name-by w --time t", "add --name-by w", "log", "set --time t"})
  void butASheetThatHasOnlyGrownIsItsOwnHistory(String options) throws IOException {
    String rows = TWO_ROWS;
    for (int row = 3; row < 9; row++) {
      SiteUnit unit = row < 5 ? u0 : u1;
      rows += "~c%1$d,%1$d,0,2027-01-04,WB-2%1$d".formatted(row);
      unit.load(site.table(rows), options + " --sheet s" + (row == 5 ? " --hub" : ""));
      if (row == 7) {
        unit.trim();
      }
    }
    assertThat(site.sureValues()).contains("c8=");
  }

  @Test
  void aRowThatAnOptionNewlyLeavesOut() throws IOException {
    String rows = "why,k,v~received,water,500~to clinic,water,-100";
    u0.load(site.table(rows + "~Total,water,400"), "add --sheet s --totals-at 4");
    TableFile grown = site.table(rows + "~to camp,water,-300~Total,water,100");

    assertThat(u0.refusal(grown, "add --sheet s --totals-at 4")).contains("leaves out line 4");
    u0.load(grown, "add --sheet s --totals-at 5");
    assertThat(site.sureValues()).isEqualTo("water=100");

    u0.load("a,1~,7", "add --sheet t --skip-blank-keys");
    u0.load("a,1~b,2~,7", "add --sheet t --skip-blank-keys");
    assertThat(u0.refusal("a,1~b,2~,7~,30~c,5", "add --sheet t --skip-blank-keys"))
        .containsOnlyOnce("leaves out")
        .contains("line 5");
  }

  @Test
  void aClosureOfTheSameDayIsNotKnownToBeOlder() throws IOException {
    String options = "set --sheet s --time t --older skip";
    u0.load(site.table("k,v,t~R1,open,2027-02-01"), options);
    site.pass(Duration.ofHours(8));
    u0.report("R1", "open");

    assertThat(u0.refusal(site.table("k,v,t~R1,closed,2027-02-01"), options))
        .contains("nothing shows that it is later");
  }

  @Test
  void norIsOneThatAnotherClerkTypedBesideTheOldTime() throws IOException {
    String options = "set --sheet s --time t --older skip --hub";
    String rows = "k,v,t~R1,%s,2027-01-09T08:00Z";
    u0.load(site.table(rows.formatted("slow")), options);
    u1.report("R1", "open");
    u0.agree(site.table(rows.formatted("closed")), options);

    TableFile grown = site.table(rows.formatted("closed") + "~R2,open,2027-01-10T08:00Z");
    assertThat(u1.refusal(grown, options)).contains("leaves out line 2");
  }

  @Test
  void aTimeWhoseZoneIsAGuessProvesNoOrderWithinADay() throws IOException {
    u0.report("R1", "closed");
    site.pass(Duration.ofDays(3));
    String options = "set --time t --no-zone --local-zone America/New_York";

    assertThat(u0.refusal(site.table("k,v,t~R1,open,2027-02-01 01:45"), options))
        .contains("nothing shows that it is later");
    u0.load(site.table("k,v,t~R1,open,2027-02-02 09:00"), options);
  }

  @ParameterizedTest
  @CsvSource({"'k,v,t,from~', d/M/yyyy", "'k,v,t,source~', d.M.yyyy"})
  void oneLedgerUnderTwoNamesIsKnownByItsLoads(String header, String format) throws IOException {
    u0.load(
        site.table("k,v,t,from~water,100,2027-01-03,port~rice,40,2027-01-05,port"),
        "add --time t --sheet ledger");
    String rows = "water,100,3/1/2027,port~rice,40,5/1/2027,port~rice,15,6/1/2027,port";

    assertThat(
            u1.refusal(
                site.table(header + rows.replace('/', format.charAt(1))),
                "add --time t --sheet stock --hub --date-format " + format))
        .contains("the same rows");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", " --time t"})
  void twoClerksEqualLoadsFromOtherDonorsAreRivals(String options) throws IOException {
    String rows = "k,v,t,donor~rice,40,2027-01-05,Town hall~water,100,2027-01-05,";
    u0.load(site.table(rows + "North mill"), "add --sheet s" + options);
    u1.load(site.table(rows + "South farm"), "add --sheet s" + options);

    assertThat(site.doubts()).containsExactly("water");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", " --time t"})
  void butTicksTellNoLoadsApart(String options) throws IOException {
    String rows = "k,v,t,donor%s~rice,40,2027-01-05,%s~water,100,2027-01-05,North mill%s";
    u0.load(site.table(rows.formatted("", "", "")), "add --sheet s" + options);
    u1.load(site.table(rows.formatted(",seen", ",\u2713", ",X")), "add --sheet s" + options);

    assertThat(site.sureValues()).isEqualTo("rice=40 water=100");
  }

  @Test
  void anUndoneFileMayHaveBeenMendedInEveryCell() throws IOException {
    TableFile wrong = site.table("in.csv", "w,k,v~WB-17,rice,100");
    u0.load(wrong, "add --name-by w");
    u0.load(wrong, "add --name-by w --undo");
    u1.count("water", 130);

    u0.agree(site.table("in.csv", "w,k,v~WB-71,water,90"), "add --name-by w");

    assertThat(site.doubts()).containsExactly("water");
  }
}
