package muster.client.sheet;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import muster.proof.roster.Grants;
import muster.proof.roster.KeyArea;
import muster.proof.roster.RosterChange;
import muster.proof.roster.WriteGrant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An import that looks like an earlier one, and succeeds, has had its effect. */
class RepeatedImportsTest extends OnAnImportSite {
  @Test
  void aUnitDoesNotRelyOnAnothersImportThatMayNeverBeSaved() throws IOException {
    TableFile file = site.sheet("water,100");
    u0.load(file, "add --sheet s");
    Imported copy = u1.load(file, "add --sheet s --hub");
    assertThat(copy.to()).isEqualTo(2);
    assertThat(site.sureValues()).isEqualTo("water=100");
    assertThat(u1.load(file, "add --sheet s --hub").to()).isEqualTo(2);
    assertThat(u0.load(file, "add --sheet s --hub").to()).isEqualTo(2);
    site.revoke(u0, 0);
    assertThat(site.sureValues()).isEqualTo("water=100");
  }

  @ParameterizedTest
  @CsvSource({"u0,set", "u0,set --sheet s", "u1,set --sheet s", "u1,set --sheet s --hub"})
  void aRowThatWasSkippedIsWrittenByAnImportThatKeepsIt(String unit, String options)
      throws IOException {
    TableFile file = site.sheet("R12,closed~R13,closed");
    u0.report("R12", "open");
    u0.agree(file, options + " --older skip");
    assertThat(u0.agree(file, options + " --older skip"))
        .returns(false, Imported::changed)
        .returns(1L, Imported::skipped);
    site.unit(unit).load(file, options + " --older keep");
    assertThat(site.values()).startsWith(unit.equals("u0") ? "R12=closed " : "R12=open? ");
  }

  @ParameterizedTest
  @CsvSource({"add", "add --name-by from"})
  void aFileThatIsImportedAgainWithItsWaybillsGetsThoseNames(String first) throws IOException {
    TableFile file = site.table("k,v,from,waybill~rice,100,WFP,WB5");
    u0.load(file, first);
    assertThat(u0.load(file, "add --name-by waybill").changed()).isTrue();
    assertThat(u0.load(file, "add --name-by waybill").changed()).isFalse();
    assertThat(u0.load(file, "add").changed()).isFalse();
    u1.load(site.table("k,v,waybill~rice,100,WB5~rice,1,WB6"), "add --name-by waybill");
    assertThat(site.sureValues()).isEqualTo("rice=101");
  }

  @ParameterizedTest
  @CsvSource({"n/a", "-", "1.23457E+11"})
  void aPlaceholderIsNoPartOfAName(String cell) throws IOException {
    TableFile file = site.table("k,v,from,waybill~oil,100,WFP," + cell);
    assertThat(u0.refusal(file, "add --name-by from,waybill")).contains("its own waybill");
  }

  @Test
  void aLedgerThatComesBackToEarlierAmountsKeepsItsNewRows() throws IOException {
    String options = "add --sheet s --hub --new-version";
    u0.load(site.table("k,v,waybill~w,50,WB1"), options);
    u0.count("w", 1000);
    u1.load(site.table("k,v,waybill~w,50,WB1~w,50,WB2"), options);
    u1.agree(site.table("k,v,waybill~w,50,WB2"), options);
    u1.count("w", 2000);
    u0.load(site.table("k,v,waybill~w,50,WB2~w,7,WB3"), options);
    assertThat(site.sureValues()).isEqualTo("w=2007");
  }

  @Test
  void separateLetsNoOldRowWin() throws IOException {
    TableFile found = site.sheet("water,200");
    site.prove();
    assertThat(u0.refusal(found, "count --seen --separate")).contains("before the proof");
    TableFile roads = site.sheet("R12,open");
    u0.report("R12", "closed");
    assertThat(u0.refusal(roads, "set --separate")).contains("would hide a later report");
  }

  @Test
  void aRoadClosesASecondTimeAtAnotherUnit() throws IOException {
    u0.load("R12,closed", "set --sheet roads");
    u1.report("R12", "open", u0.idAt(0));
    u1.agree("R12,closed", "set --sheet roads");
    assertThat(site.values()).isEqualTo("R12=closed");
  }

  @Test
  void aNewRowInPlaceOfAnEqualOneIsANewVersionAtEveryUnit() throws IOException {
    TableFile first = site.table("k,v,day~w,-100,Mon~w,-100,Tue");
    u1.load(first, "add --sheet s");
    u0.load(first, "add --sheet s");
    u0.count("w", 900);
    TableFile second = site.table("k,v,day~w,-100,Tue~w,-100,Wed");
    assertThat(u0.agree(second, "add --sheet s").changed()).isTrue();
    assertThat(site.values()).isEqualTo("w=800");
    assertThat(u0.load(second, "add --sheet s").changed()).isFalse();
    assertThat(u0.refusal(first, "add --sheet s")).contains("an earlier version");
  }

  @Test
  void aSheetWithADeniedRowIsWrittenAgainByAUnitThatMay() throws IOException {
    u1.load("mine,100~theirs,500", "add --sheet mine");
    narrow(u1);
    u0.load("mine,100~theirs,500", "add --sheet mine --hub");
    assertThat(site.sureValues()).isEqualTo("mine=100 theirs=500");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "~mine,30"})
  void andItsOwnUnitIsRefused(String more) throws IOException {
    u1.load("mine,100~theirs,500", "add --sheet mine");
    narrow(u1);
    assertThat(u1.refusal("mine,100~theirs,500" + more, "add --sheet mine"))
        .contains("not granted");
  }

  @Test
  void aRenamingRevivesNoVersionOfAnotherUnit() throws IOException {
    u0.load("water,5000", "add --sheet a");
    u1.load("water,5000", "add --sheet a");
    String rename = "add --sheet b --hub --replaces " + u0.agree("water,500", "add --sheet a").id();
    u0.load("water,500", rename);
    assertThat(site.sureValues()).isEqualTo("water=500");
    assertThat(u0.load("water,500", rename).changed()).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"u0,add,900", "u1,add,900", "u0,log,3", "u1,log,3"})
  void aSheetUnderAFreedNameSharesNoRowWithTheOneThatHadIt(String unit, String op, int water)
      throws IOException {
    for (int month = 1; month <= 3; month++) {
      SiteUnit clerk = month == 2 ? site.unit(unit) : u0;
      String rows = "water,300~rice," + month * month;
      String id = clerk.load(rows, op + " --hub --sheet ledger").id();
      clerk.load(rows, op + " --hub --sheet month" + month + " --replaces " + id);
    }
    assertThat(site.sureValues()).endsWith("water=" + water);
  }

  @Test
  void aNameThatStartsLikeAMadeOneIsStillTheUsers() throws IOException {
    u0.load("water,100", "add --sheet import-2027-01-08");
    assertThat(u0.refusal("water,100", "add --sheet import-2027-01-09")).contains("same rows");
    assertThat(u0.refusal("rice,1", "add --sheet import-2027010912000000"))
        .contains("another name");
  }

  private void narrow(SiteUnit unit) {
    List<KeyArea> area = List.of(new KeyArea(ImportSite.KIND, "mine"));
    site.change(
        new RosterChange.SetGrants(
            List.of(unit.id), Grants.only(new WriteGrant(area, area, area, WriteGrant.NO_QUOTA))));
  }
}
