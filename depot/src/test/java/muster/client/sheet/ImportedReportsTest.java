package muster.client.sheet;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.StringJoiner;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import muster.proof.log.FieldRecord;
import muster.proof.log.Op;
import muster.proof.log.RecordId;
import muster.proof.merge.Keys;
import muster.proof.merge.Page;
import muster.proof.merge.Query;
import muster.proof.merge.Report;
import muster.proof.merge.Result;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Files under {@code set}, beside the unit's other reports. */
class ImportedReportsTest extends OnAnImportSite {
  @ParameterizedTest
  @ValueSource(strings = {"set", "set --sheet roads"})
  void anEditOfAnotherRowReopensNoRoadUnasked(String options) throws IOException {
    u0.load(site.table("roads.csv", "k,v~R12,open~R30,open~R4,open"), options);
    RecordId row = u0.idAt(0);
    u0.report("R12", "closed", row, u1.report("R12", "closed"));
    u0.report("R4", "open");
    for (String state : List.of("closed", "slow")) {
      TableFile edited = site.table("roads.csv", "k,v~R12,open~R30," + state + "~R4,open");
      assertThat(u0.refusal(edited, options))
          .contains("Line 2 has not changed", "\"R12\" \"closed\" (by u0");
      u0.agree(edited, options + " --older skip");
      assertThat(site.sureValues()).isEqualTo("R12=closed R30=" + state + " R4=open");
    }
    u0.load(site.table("roads.csv", "k,v~R12,open~R30,mud~R4,open"), options + " --older keep");
    u0.load(site.table("roads.csv", "k,v~R12,open~R30,dry~R4,open"), options);
    assertThat(site.sureValues()).isEqualTo("R12=open R30=dry R4=open");
  }

  @Test
  void norDoesAnEditOfAColumnThatIsNotImported() throws IOException {
    u0.load(site.table("k,v,remark~R12,open,~R13,open,"), "set --sheet roads");
    u0.report("R12", "closed");
    u0.agree(site.table("k,v,remark~R12,open,~R13,open,ruts"), "set --sheet roads --older skip");
    assertThat(site.sureValues()).isEqualTo("R12=closed R13=open");
  }

  @Test
  void norDoesANewColumnOfAValue() throws IOException {
    String options = "set --sheet roads --whole-row";
    u0.load(site.table("k,v~R12,open~R13,open"), options);
    u0.report("R12", "closed");
    TableFile wider = site.table("k,v,district~R12,open,north~R13,open,north");
    assertThat(u0.refusal(wider, options)).contains("R12");
  }

  @ParameterizedTest
  @CsvSource({
    "open, set --sheet roads",
    "OPEN, set",
    "passable, set --sheet roads --older skip --whole-row",
    "open, set --sheet roads --time t"
  })
  void norDoesAnyOtherEditOfItsOwnRow(String tidied, String options) throws IOException {
    u0.load(site.table("roads.csv", "k,v,t~R12,Open,2027-01-31"), options);
    if (options.endsWith("--time t")) {
      u0.agree(site.table("k,v,t~R12,closed,2027-01-31"), "set --time t --sheet patrol");
    } else {
      u0.report("R12", "closed");
    }
    TableFile edited = site.table("roads.csv", "k,v,t~R12," + tidied + ",2027-01-31");
    assertThat(u0.refusal(edited, options))
        .contains("nothing shows that it is later", "\"closed\"");
    u0.agree(edited, options);
    assertThat(site.sureValues()).startsWith("R12=").contains(tidied);
  }

  @ParameterizedTest
  @CsvSource({
    "opne, set --sheet roads",
    "opn, set",
    "poen, set --sheet roads --older skip",
    "oopen, set --sheet roads",
    "open, set --sheet roads --whole-row",
    "op, set --sheet roads",
    "open (says Ram), set --sheet roads"
  })
  void norDoesASlipThatIsMended(String slip, String options) throws IOException {
    u0.load(site.table("roads.csv", "k,v~R12," + slip), options);
    u0.report("R12", "closed");
    TableFile mended = site.table("roads.csv", "k,v~R12,open");
    assertThat(u0.refusal(mended, options.replace(" --whole-row", "")))
        .contains("nothing shows that it is later", "\"closed\"");
  }

  @Test
  void norOneInARowThatWasLeftOut() throws IOException {
    u0.load("R12,opne~R13,open", "set --sheet roads");
    u0.report("R12", "closed");
    u0.agree("R12,opne~R13,slow", "set --sheet roads --older skip");
    assertThat(u0.refusal("R12,open~R13,slow", "set --sheet roads")).contains("Line 2 would make");
  }

  @ParameterizedTest
  @CsvSource({"slow, open", "missing, found", "120, 130", "{a}, {road}"})
  void anotherWordOrFigureIsANewReportOnceAccepted(String old, String changed) throws IOException {
    u0.load("R12," + old, "set --sheet roads");
    u0.report("R12", "closed");
    assertThat(u0.refusal("R12," + changed, "set --sheet roads")).contains("\"closed\"");
    u0.agree("R12," + changed, "set --sheet roads");
    assertThat(site.sureValues()).isEqualTo("R12=" + changed);
  }

  @Test
  void anotherWordForTheSameStateReopensNoRoad() throws IOException {
    u0.load("R12,passable", "set --sheet roads");
    u0.report("R12", "closed");
    assertThat(u0.refusal("R12,open", "set --sheet roads")).contains("R12");
  }

  @ParameterizedTest
  @ValueSource(strings = {"set --sheet roads --hub", "set --sheet roads --hub --time t"})
  void norDoesAnEditBringBackAWithdrawnRow(String options) throws IOException {
    u0.load(site.table("k,v,t~R12,Open,2027-01-31"), options);
    u1.report("R21", "open", u0.idAt(0));
    assertThat(u0.refusal(site.table("k,v,t~R12,open,2027-01-31"), options)).contains("withdrawn");
  }

  @Test
  void anEditReplacesAReportUnaskedOnlyIfTheyAgree() throws IOException {
    u0.load("R12,open~R13,open", "set --sheet roads");
    u0.report("R12", "open");
    u0.report("R13", "closed");

    assertThat(u0.refusal("R12,closed~R13,closed", "set --sheet roads"))
        .contains("Line 2 would make")
        .doesNotContain("Line 3");
  }

  @Test
  void aSkippedRowOfAnotherUnitsVersionStaysOut() throws IOException {
    u1.load("R12,open~R13,open", "set --sheet roads");
    u0.report("R12", "closed", u1.idAt(0));
    u0.agree("R12,open~R13,closed", "set --sheet roads --hub --older skip");
    u0.agree("R12,open~R13,slow", "set --sheet roads --hub --older skip");
    assertThat(site.sureValues()).isEqualTo("R12=closed R13=slow");
  }

  /**
   * A row is as old as the first of the imported files that have had it without a break. In the
   * later repetitions, rows are also withdrawn. A changed row is listed just if it goes back, or
   * would replace another report.
   */
  @RepeatedTest(120)
  void theNewerOfARowAndAReportWinsWhateverWasSkipped(RepetitionInfo repetition)
      throws IOException {
    Random random = new Random(repetition.getCurrentRepetition());
    List<String> states = List.of("open", "closed", "slow");
    String options = (random.nextBoolean() ? "set --sheet roads" : "set") + " --older skip";
    String row = "";
    String truth = "";
    Set<String> said = new HashSet<>();
    boolean isReported = false;
    SiteUnit.Backup backup = u0.backup();
    int number = repetition.getCurrentRepetition();
    boolean mishaps = (number > 40 && number <= 60) || number > 100;
    boolean needsHub = mishaps;
    u1.report("R21", "open");
    for (int version = 0; version < 12; version++) {
      String next = version == 0 || random.nextBoolean() ? states.get(random.nextInt(3)) : row;
      boolean goesBack = !said.add(next) && !next.equals(row);
      boolean isListed = !next.equals(row) && isReported && !truth.equals(next);
      isReported &= next.equals(row);
      truth = next.equals(row) ? truth : next;
      row = next;
      TableFile file = site.table("roads.csv", "k,v~R12," + row + "~R13,v" + version);
      if (random.nextInt(3) == 0) {
        isListed = false;
        truth = states.get(random.nextInt(3));
        u0.report("R12", truth);
        isReported = true;
      }
      if (mishaps && random.nextInt(4) == 0) {
        u0.restore(backup);
      }
      String given = needsHub ? options + " --hub" : options;
      if (isListed) {
        assertThat(u0.refusal(file, given)).contains("Line 2");
      }
      if (isListed || goesBack || isReported) {
        u0.agree(file, given);
      } else {
        u0.load(file, given);
      }

      assertThat(site.sureValues())
          .isEqualTo(
              (truth.isEmpty() ? "" : "R12=" + truth + " ") + "R13=v" + version + " R21=open");
      needsHub = mishaps;
      isReported &= !truth.equals(row);
      if (number > 60 && random.nextBoolean() && endsWithARow("R12")) {
        SiteUnit office = random.nextBoolean() ? u0 : u1;
        office.report(
            "R21", "open", historyOf("R12").stream().map(Report::id).toArray(RecordId[]::new));
        needsHub |= office == u1;
        truth = "";
        isReported = true;
      }
      backup = random.nextInt(3) == 0 ? u0.backup() : backup;
      if (random.nextInt(3) == 0) {
        truth = states.get(random.nextInt(3));
        u0.report("R12", truth);
        isReported = true;
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"set", "set --sheet roads"})
  void aFileWithASkippedRowIsRefusedAgainWithoutThatOption(String options) throws IOException {
    u0.load(site.table("roads.csv", "k,v~R12,open~R13,open"), options);
    u0.report("R12", "closed");
    TableFile edited = site.table("roads.csv", "k,v~R12,open~R13,slow");
    u0.agree(edited, options + " --older skip");
    assertThat(u0.refusal(edited, options)).contains("would hide a later report");
    assertThat(u0.refusal(site.resaved(edited), options)).contains("would hide a later report");
  }

  @ParameterizedTest
  @ValueSource(strings = {"set --older skip", "set --sheet roads --older skip"})
  void aFileThatIsOnlySavedAgainIsNewsOnlyIfAccepted(String options) throws IOException {
    u0.load(site.table("roads.csv", "k,v~R12,open~R20,open"), options);
    u0.report("R20", "closed");
    TableFile edited = site.table("roads.csv", "k,v~R12,closed~R20,open");
    u0.agree(edited, options);
    u0.report("R12", "open");
    TableFile resaved = site.resaved(edited);
    assertThat(u0.refusal(resaved, options.replace(" --older skip", "")))
        .contains("Line 2 has not changed", "Line 3 has not changed");
    assertThat(u0.refusal(resaved, options)).containsOnlyOnce("leaves out").contains("line 2");
    u0.agree(resaved, options);
    assertThat(site.sureValues()).isEqualTo("R12=open R20=closed");
    u0.agree(site.resaved(edited), options.replace(" --older skip", ""));
    assertThat(site.sureValues()).isEqualTo("R12=closed R20=open");
  }

  @Test
  void aSkippedRowStaysOutWithNoHubThoughItsReportWasDropped() throws IOException {
    u0.load("R12,open~R13,open", "set --sheet roads");
    u0.report("R12", "closed");
    u0.trim();
    u0.agree("R12,open~R13,slow", "set --sheet roads --older skip --hub");
    assertThat(u0.refusal("R12,open~R13,mud", "set --sheet roads")).contains("or left out");
    u0.agree("R12,open~R13,mud", "set --sheet roads --older skip");
    assertThat(site.sureValues()).isEqualTo("R12=closed R13=mud");
    assertThat(u0.refusal("R12,OPEN~R13,dry", "set --sheet roads")).contains("or left out");
    assertThat(u0.refusal("R12,slow~R13,dry", "set --sheet roads")).contains("or left out");
    u0.agree("R12,slow~R13,dry", "set --sheet roads");
    assertThat(site.sureValues()).isEqualTo("R12=slow R13=dry");
  }

  @Test
  void aSuccessorThatHasSeenAHubReplacesItsOwnImportUnasked() throws IOException {
    u0.report("R1", "open");
    SiteUnit heir = site.carry(u0, u0.log.size());
    heir.load(site.table("monday.csv", "k,v~R12,open"), "set --hub");
    heir.agree(site.table("tuesday.csv", "k,v~R12,closed"), "set");
    assertThat(site.sureValues()).contains("R12=closed");
  }

  @Test
  void manySettledRowsAreToldFromAWithdrawnOneInAFewReads() throws IOException {
    StringJoiner rows = new StringJoiner("~");
    IntStream.range(0, 150).forEach(road -> rows.add("R" + road + ",open"));
    u0.load(rows + "~S,open", "set --sheet roads");
    for (int at = 0; at < 150; at++) {
      String road = u0.log.get(at).key();
      u1.report(road.equals("R7") ? "elsewhere" : road, "open", u0.idAt(at));
    }
    site.historyReads = 0;

    assertThat(u0.agree(rows + "~S,slow", "set --sheet roads --hub --older skip").skipped())
        .isEqualTo(1);
    assertThat(site.historyReads).isLessThan(5);
  }

  @Test
  void aReportThatTheOutboxHasDroppedIsLookedForAtTheHub() throws IOException {
    u0.load("R12,open~R13,open", "set --sheet roads");
    u0.report("R12", "closed");
    u0.trim();
    TableFile edited = site.sheet("R12,open~R13,slow");
    assertThat(u0.refusal(edited, "set --sheet roads --older skip")).contains("lacks some");
    u0.agree(edited, "set --sheet roads --older skip --hub");
    assertThat(site.sureValues()).isEqualTo("R12=closed R13=slow");
  }

  @ParameterizedTest
  @CsvSource({"u0,set", "u0,set --sheet roads", "u1,set --hub", "u1,set --sheet roads --hub"})
  void aWithdrawnRowComesBackOnlyIfTheUserSaysSo(String unit, String options) throws IOException {
    u0.load(site.table("roads.csv", "k,v~R12,open~R13,open"), options);
    site.unit(unit).report("R21", "open", u0.idAt(0));
    TableFile edited = site.table("roads.csv", "k,v~R12,open~R13,closed");
    assertThat(u0.refusal(edited, options)).contains("Line 2 has not changed", "was withdrawn");

    u0.load(edited, options + " --older keep");
    u0.load(site.table("roads.csv", "k,v~R12,open~R13,slow"), options);
    assertThat(site.sureValues()).isEqualTo("R12=open R13=slow R21=open");
  }

  @Test
  void soDoesOneThatTheOutboxNoLongerHas() throws IOException {
    u0.load("R12,open~R13,open", "set --sheet roads");
    u0.trim();
    u0.online = false;
    u0.report("R21", "open", u0.idAt(0));
    assertThat(u0.refusal("R12,open~R13,closed", "set --sheet roads --hub"))
        .contains("was withdrawn");
  }

  @Test
  void andOneWhoseWithdrawalTheImporterCannotSeeIsInDoubt() throws IOException {
    u0.load("R12,open~R13,open", "set --sheet roads");
    u1.report("R21", "open", u0.idAt(0));
    u0.load("R12,open~R13,closed", "set --sheet roads");
    assertThat(site.doubts()).containsExactly("R12");
  }

  @ParameterizedTest
  @ValueSource(strings = {"u0", "u1"})
  void aRowThatAResolutionConfirmedHoldsUpNoEdit(String unit) throws IOException {
    u0.load("R12,open~R13,open", "set --sheet roads");
    site.unit(unit).report("R12", "open", u0.idAt(0));
    u0.load("R12,open~R13,closed", "set --sheet roads --hub");
    assertThat(site.sureValues()).isEqualTo("R12=open R13=closed");
  }

  @ParameterizedTest
  @ValueSource(strings = {"set", "set --sheet roads"})
  void aSuccessorAsksOnceBeforeARowReplacesAReport(String options) throws IOException {
    u0.load(site.table("roads.csv", "k,v~R12,open~R13,open"), options);
    u0.report("R12", "closed", u0.idAt(0));
    SiteUnit heir = site.carry(u0, 3);
    TableFile edited = site.table("roads.csv", "k,v~R12,open~R13,slow");
    assertThat(heir.refusal(edited, options + " --older skip")).contains("has a new key", "--hub");

    heir.agree(edited, options + " --older skip --hub");
    assertThat(site.values()).startsWith("R12=closed R13=slow");
    heir.agree("R12,mud", "set");
    assertThat(site.values()).startsWith("R12=mud ");
  }

  @Test
  void aRowThatComesBackIsNeitherSkippedNorTakenForNews() throws IOException {
    u0.load("R12,closed~R13,open", "set --sheet roads");
    u0.report("R12", "open");
    u0.agree("R13,slow", "set --sheet roads");
    assertThat(u0.refusal("R12,closed~R13,slow", "set --sheet roads --older skip"))
        .contains("brings back");
    u0.agree("R12,mud~R13,slow", "set --sheet roads");
    assertThat(site.sureValues()).isEqualTo("R12=mud R13=slow");
  }

  @Test
  void aSkippedRowThatItsVersionHasNoRoomToListIsNotTakenForNews() throws IOException {
    StringJoiner rows = new StringJoiner("~");
    IntStream.rangeClosed(0, SkippedRow.MOST_LISTED)
        .forEach(road -> rows.add("R" + road + ",open"));
    TableFile stale = site.sheet(rows + "~S,open");
    for (int road = 0; road <= SkippedRow.MOST_LISTED; road++) {
      u0.report("R" + road, "closed");
    }
    u0.agree(stale, "set --sheet roads --older skip");
    assertThat(u0.refusal(rows + "~S,slow", "set --sheet roads --older skip"))
        .contains("nothing shows that it is later");
  }

  @Test
  void aRowThatCannotBeComparedIsNeverSkipped() throws IOException {
    u0.load("R12,slow", "set --sheet roads");
    u0.trim();
    u0.report("R12", "open");
    TableFile edited = site.sheet("R12,closed");
    assertThat(u0.refusal(edited, "set --sheet roads --older skip")).contains("cannot compare");
    assertThat(u0.refusal(edited, "set --sheet roads --older skip --hub"))
        .contains("Line 2 would make");
    u0.agree(edited, "set --sheet roads --hub");
    assertThat(site.sureValues()).isEqualTo("R12=closed");
  }

  @Test
  void theLatestRowOfAKeyWinsWhereverItIsInTheFile() throws IOException {
    u0.load(
        site.table("k,v,t~R1,open,2/1/27~R1,closed,1/1/27~R2,007,1/1/27"),
        "set --time t --date-format d/M/yy");
    assertThat(site.sureValues()).isEqualTo("R1=open R2=007");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "set",
        "set --sheet s",
        "set --sheet s --new-version",
        "set --separate",
        "set --older keep"
      })
  void aRetryWithNoTimeHidesNoLaterReport(String options) throws IOException {
    TableFile file = site.sheet("R12,open");
    u0.load(site.uploaded(file), options);
    u0.load(site.uploaded(file), options);
    u0.report("R9", "closed");
    assertThat(u0.refusal(site.uploaded(file), options)).contains("a retry", "give saved");
    u0.report("R12", "closed");
    assertThat(u0.refusal(site.uploaded(file), options)).contains("a retry", "give saved");
    assertThat(site.sureValues()).isEqualTo("R12=closed R9=closed");
    u0.agree(site.resaved(file), options);
    assertThat(site.sureValues()).isEqualTo("R12=open R9=closed");
  }

  @ParameterizedTest
  @ValueSource(strings = {"set", "set --sheet s"})
  void norALaterFile(String options) throws IOException {
    u0.load(site.uploaded(site.sheet("R12,open")), options);
    u0.agree(site.uploaded(site.sheet("R12,closed")), options);
    assertThat(u0.refusal(site.uploaded(site.sheet("R12,open")), options)).contains("give saved");
  }

  /** It is too long to be sorted in memory. */
  @Test
  void aLongFileKeepsItsOrderOfTimeAndNamesItsBadRowsInOrder() throws IOException {
    int rows = 100_000;
    StringBuilder text = new StringBuilder("k,v,t\n");
    for (long i = 0; i < rows; i++) {
      long second = i * 7_919 % rows;
      text.append("d%d,%d,%s\n".formatted(second % 2, second, Instant.ofEpochSecond(second)));
    }
    assertThat(
            u0.refusal(
                site.table(text.toString().replace("d0,0,", "d0,,") + "d1,,\n"), "set --time t"))
        .containsSubsequence("line 2: v is blank", "line 100002: v is blank");

    u0.online = false;
    assertThat(u0.load(site.table(text.toString()), "set --time t").rows()).isEqualTo(rows);
    assertThat(u0.log.subList(0, rows).stream().map(row -> Long.valueOf(row.valueText())).toList())
        .isEqualTo(LongStream.range(0, rows).boxed().toList());
  }

  @ParameterizedTest
  @CsvSource({
    "set, open",
    "set --time t, open",
    "set --time t, closed",
    "set --time t --sheet s, closed"
  })
  void anOldSheetNeitherHidesNorAgesALaterReport(String options, String state) throws IOException {
    TableFile file = site.table("k,v,t~B7," + state + ",2020-12-28~B8,open,2020-12-28");
    RecordId fresh = u0.report("B7", "closed");
    assertThat(u0.refusal(file, options))
        .contains("Line 2 would hide a later report: \"B7\"", "--older skip");

    assertThat(u0.agree(file, options + " --older skip"))
        .returns(1L, Imported::rows)
        .returns(1L, Imported::skipped);
    assertThat(site.sureValues()).isEqualTo("B7=closed B8=open");
    assertThat(winnerOf("B7")).isEqualTo(fresh);
  }

  @Test
  void aRowThatIsDatedAheadIsListedAndNeverReopensARoadUnasked() throws IOException {
    String options = "set --time t --sheet roads";
    String ahead = "k,v,t~R1,open,2027-02-01 05:45~R2,";
    assertThat(u0.refusal(site.table(ahead + "open,2027-01-31"), options))
        .contains("Line 2 is dated", "has not come");
    u0.agree(site.table(ahead + "open,2027-01-31"), options);
    u0.report("R1", "closed");
    site.pass(Duration.ofDays(1));
    TableFile edited = site.table(ahead + "closed,2027-02-01");
    assertThat(u0.refusal(edited, options)).contains("Line 2 has not changed", "\"closed\"");
    u0.agree(edited, options + " --older skip");
    assertThat(site.sureValues()).isEqualTo("R1=closed R2=closed");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norDoesADatedRowThatIsOnlyWrittenAgain(boolean resolvedElsewhere) throws IOException {
    String options = "set --time t --hub --sheet roads";
    String rows = "k,v,t~R1,open,2027-01-31~R3,open,2027-01-31~R2,%s,2027-01-31";
    u0.load(site.table(rows.formatted("open")), options);
    if (resolvedElsewhere) {
      u1.report("R1", "closed", u0.idAt(0));
    } else {
      u0.agree(site.table("k,v,t~R1,closed,2027-01-31"), "set --time t --sheet patrol");
    }
    u0.load(site.table(rows.formatted("open") + "~R4,open,2027-01-31"), options);
    for (String state : List.of("slow", "mud")) {
      TableFile edited = site.table(rows.formatted(state) + "~R4,open,2027-01-31");
      assertThat(u0.refusal(edited, options))
          .containsOnlyOnce("has not changed")
          .contains("Line 2");
      u0.agree(edited, options + " --older skip");
      assertThat(site.sureValues()).startsWith("R1=closed R2=" + state);
    }
  }

  @Test
  void anOldSheetWinsIfTheUserSaysSo() throws IOException {
    TableFile file = site.sheet("B7,open");
    u0.report("B7", "closed");
    u0.load(file, "set --older keep");
    assertThat(site.values()).isEqualTo("B7=open");
  }

  @Test
  void aReportThatWasWithdrawnOrUndoneHoldsUpNoSheet() throws IOException {
    TableFile file = site.sheet("R1,open~R2,open");
    u0.report("R3", "open", u0.report("R1", "closed"));
    u0.undo("--replaces " + u0.load("R2,closed", "set").id());
    u0.load(file, "set");
    assertThat(site.sureValues()).isEqualTo("R1=open R2=open R3=open");
  }

  @Test
  void aRowIsAsOldAsItsFileAndHidesNoNewerSheet() throws IOException {
    TableFile older = site.sheet("R1,open");
    TableFile newer = site.sheet("R1,closed");
    u0.load(newer, "set");
    assertThat(u0.log.getFirst().timeMillis()).isEqualTo(newer.savedMillis());
    assertThat(u0.refusal(older, "set")).contains("would hide a later report");
  }

  @ParameterizedTest
  @ValueSource(strings = {"overwritten", "renamed", "replacing"})
  void aRoadThatClosesAgainIsClosed(String how) throws IOException {
    TableFile monday = site.table("roads.csv", "k,v~R1,closed");
    u0.load(monday, "set");
    String open =
        u0.agree(
                site.table(how.equals("overwritten") ? "roads.csv" : "tuesday.csv", "k,v~R1,open"),
                "set")
            .id();
    assertThat(u0.load(monday, "set").changed()).isFalse();
    TableFile wednesday = how.equals("renamed") ? site.sheet("R1,closed") : site.resaved(monday);
    String options = how.equals("replacing") ? "set --replaces " + open : "set";

    u0.agree(wednesday, options);

    assertThat(site.sureValues()).isEqualTo("R1=closed");
    assertThat(u0.load(wednesday, options).changed()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(strings = {"resaved", "renamed", "replacing", "named"})
  void aNewSheetClosesARoadThatAnAppendOpened(String how) throws IOException {
    TableFile monday = site.sheet("R1,closed");
    String options = how.equals("named") ? "set --sheet roads" : "set";
    String first = u0.load(monday, options).id();
    u0.report("R1", "open");
    assertThat(u0.load(monday, options).changed()).isFalse();

    u0.agree(
        how.equals("resaved") ? site.resaved(monday) : site.sheet("R1,closed"),
        how.equals("replacing") ? "set --replaces " + first : options);
    assertThat(site.sureValues()).isEqualTo("R1=closed");
  }

  @Test
  void aNewSheetIsHeardAfterAnotherUnitOverruledTheLast() throws IOException {
    u0.load("R1,closed", "set");
    u1.report("R1", "open", u0.idAt(0));
    u0.load("R1,closed", "set");
    assertThat(site.values()).endsWith("?");
  }

  @RepeatedTest(4)
  void theLastOfSomeSheetsOfOneTimeWinsAndASecondRoundWritesNothing(RepetitionInfo run)
      throws IOException {
    Random random = new Random(new Random(run.getCurrentRepetition()).nextLong());
    List<TableFile> files = new ArrayList<>();
    for (int day = 0; day < 6; day++) {
      int state = random.nextInt(2);
      files.add(savedAt(site.sheet("R1," + state), 1000));
      u0.agree(files.getLast(), "set");
      assertThat(site.sureValues()).isEqualTo("R1=" + state);
    }
    for (TableFile file : files) {
      assertThat(u0.load(file, "set").changed()).isFalse();
    }
  }

  @Test
  void norDoesOneWithASheetThatOnlyRepeatsYesterdays() throws IOException {
    TableFile morning = site.sheet("R1,open");
    u0.load(savedAt(morning, 1000), "set");
    TableFile noon = savedAt(site.sheet("R1,closed"), 2000);
    for (int round = 0; round < 2; round++) {
      assertThat(u0.load(savedAt(morning, 2000), "set").changed()).isEqualTo(round == 0);
      u0.agree(noon, "set");
      assertThat(site.sureValues()).isEqualTo("R1=closed");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"set", "set --separate", "set --sheet s"})
  void anUnchangedRowKeepsItsTimeUnlessTheUserSaysThatItIsTrueNow(String options)
      throws IOException {
    TableFile file = site.sheet("R1,closed");
    u0.load(file, options);
    TableFile later = site.resaved(file);
    u0.load(later, options);
    assertThat(u0.load(later, options).changed()).isFalse();
    assertThat(u0.log.get(2).timeMillis()).isEqualTo(file.savedMillis());
    TableFile latest = site.resaved(file);
    u0.load(latest, options + " --older keep");
    assertThat(u0.log.get(4).timeMillis()).isEqualTo(latest.savedMillis());
  }

  @Test
  void aFileThatIsDatedAheadIsNoNewReportWhenItIsRunAgain() throws IOException {
    TableFile file = savedAt(site.sheet("R1,open"), site.tick() + 5 * 3_600_000);
    u0.load(file, "set");
    u0.report("R1", "closed");
    u0.load(file, "set");
    assertThat(site.sureValues()).isEqualTo("R1=closed");
  }

  @Test
  void aRoadClosesTwiceOnOneDateUnderSeparate() throws IOException {
    u0.load(site.table("k,v,t~R1,closed,2025-01-05"), "set --time t");
    u0.agree(site.table("k,v,t~R1,open,2025-01-05"), "set --time t");
    u0.agree(site.table("k,v,t~R1,closed,2025-01-05"), "set --time t --separate");
    assertThat(site.sureValues()).isEqualTo("R1=closed");
  }

  @Test
  void aReplacedRowGoesEvenIfTheNewFileLacksItsKey() throws IOException {
    String first = u0.load("A,40~B,-2", "set").id();
    u0.load("A,4", "set --replaces " + first);
    assertThat(site.sureValues()).isEqualTo("A=4");
  }

  @Test
  void undoingImportsBringsBackWhatTheUnitHadSaid() throws IOException {
    RecordId said = u0.report("A", "closed");
    TableFile monday = site.sheet("A,open~B,open");
    u0.agree(monday, "set");
    TableFile tuesday = site.sheet("B,closed");
    u0.agree(tuesday, "set");
    u0.load(tuesday, "set --undo");
    assertThat(site.sureValues()).isEqualTo("A=open B=open");
    u0.load(monday, "set --undo");
    assertThat(site.sureValues()).isEqualTo("A=closed");
    assertThat(winnerOf("A")).isEqualTo(said);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anUndoBringsBackNoReportThatWasWithdrawn(boolean byItself) throws IOException {
    (byItself ? u0 : u1).report("R2", "open", u0.report("R1", "open"));
    for (String rows : List.of("R1,closed", "R1,flooded")) {
      u0.undo("--replaces " + u0.agree(rows, "set").id());
      assertThat(site.sureValues()).isEqualTo("R2=open");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norARetryOfARecordThatTheOutboxLacks(boolean skipped) throws IOException {
    FieldRecord open =
        FieldRecord.of(
            ImportSite.KIND,
            "R1",
            Op.SET,
            0,
            "radio-1",
            List.of(),
            "1".getBytes(UTF_8),
            new byte[0]);
    SiteUnit.Backup backup = u0.backup();
    u0.write(open);
    if (skipped) {
      u0.restore(backup);
    } else {
      u0.trim();
    }
    u0.report("R1", "closed");
    u0.write(open);
    u0.agree("R1,typo", "set --sheet s");
    u0.undo("--sheet s");
    assertThat(site.values()).isEqualTo("R1=closed");
  }

  @ParameterizedTest
  @CsvSource({"open, 0", "closed, 2"})
  void anUndoTakesBackOnlyItsOwnDaysSheet(String tuesday, int undone) throws IOException {
    List<TableFile> days = new ArrayList<>();
    for (String state : List.of("closed", tuesday, "closed")) {
      days.add(site.sheet("R1," + state));
      u0.agree(days.getLast(), "set");
    }
    u0.load(days.get(undone), "set --undo");
    assertThat(u0.refusal(days.get(undone), "set --undo")).contains("nothing to undo");
    assertThat(site.sureValues()).isEqualTo("R1=closed");
  }

  @Test
  void anUndoThatIsRunAgainLeavesAnEarlierSavingAlone() throws IOException {
    TableFile status = site.sheet("R1,closed");
    u0.load(status, "set");
    u0.agree("R1,open", "set");
    TableFile again = site.resaved(status);
    u0.agree(again, "set");
    u0.load(again, "set --undo");
    assertThat(u0.refusal(again, "set --undo")).contains("nothing to undo");
    assertThat(u0.refusal(site.resaved(status), "set --undo")).contains("nothing to undo");
  }

  @Test
  void anUndoGoesByTheNameOfACopiedFileAndAsksIfThatDoesNotTell() throws IOException {
    String monday = u0.load(site.table("monday.csv", "k,v~R1,closed"), "set").id();
    String tuesday = u0.load("R1,closed", "set").id();
    assertThat(u0.refusal("R1,closed", "set --undo")).contains(monday, tuesday);
    assertThat(u0.load(site.table("archive/monday.csv", "k,v~R1,closed"), "set --undo").replaced())
        .isEqualTo(monday);
  }

  @Test
  void aRowStaysWhenAnotherImportThatHasItGoes() throws IOException {
    TableFile second = site.table("k,v,t~R1,closed,2021-01-05");
    String first =
        u0.load(site.table("k,v,t~R1,closed,2021-01-05~R33,open,2021-01-05"), "set --time t").id();
    u0.load(second, "set --time t");
    u0.undo("--replaces " + u0.load(site.table("k,v,t~R1,open,2021-01-06"), "set --time t").id());
    RecordId said = winnerOf("R1");

    assertThat(u0.refusal(second, "set --time t --replaces " + first)).contains("count already");
    u0.undo("--replaces " + first);

    assertThat(site.sureValues()).isEqualTo("R1=closed");
    assertThat(winnerOf("R1")).isEqualTo(said);
  }

  private boolean endsWithARow(String key) {
    return historyOf(key).stream().max(Report.RANK).orElseThrow().details().row() != null;
  }

  private List<Report> historyOf(String key) {
    List<Report> history = new ArrayList<>();
    site.visitHistory(Keys.one(ImportSite.KIND, key), history::add);
    return history;
  }

  private RecordId winnerOf(String key) {
    return ((Result.Latest)
            site.answer(new Query.Values(Keys.one(ImportSite.KIND, key), Page.FIRST)).getFirst())
        .winner()
        .id();
  }
}
