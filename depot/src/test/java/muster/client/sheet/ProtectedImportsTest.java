package muster.client.sheet;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import muster.proof.log.FieldRecord;
import muster.proof.log.Op;
import muster.proof.log.SheetVersion;
import muster.proof.roster.RosterChange.ProtectKind;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ProtectedImportsTest extends OnAnImportSite {
  private static final String ONE_PERSON = "k,v,name~C-1,100,Asha";

  private void protect() {
    site.change(ProtectKind.erasable(ImportSite.KIND, List.of()));
  }

  /** Whoever tests a guess does as the second unit does here: it has the file, and another key. */
  @ParameterizedTest
  @ValueSource(strings = {"add", "set", "log"})
  void noHashOfCellsCanBeMadeWithoutTheWritersKey(String op) throws IOException {
    protect();
    TableFile file = site.table(ONE_PERSON);
    u0.load(file, op + " --sheet s");
    u1.load(file, op + " --sheet s");
    assertThat(hashesOfCells(u0)).isNotEmpty().doesNotContainAnyElementsOf(hashesOfCells(u1));
  }

  @ParameterizedTest
  @ValueSource(strings = {"add", "log", "add --sheet s", "log --sheet s"})
  void anImportWithPlainHashesIsStillKnown(String options) throws IOException {
    TableFile file = site.table(ONE_PERSON);
    String id = u0.load(file, options).id();
    protect();
    assertThat(u0.load(file, options).changed()).isFalse();
    assertThat(u0.load(file, options + " --undo").replaced()).isEqualTo(id);
  }

  @ParameterizedTest
  @ValueSource(strings = {"add", "log"})
  void aProtectedImportIsKnownByItsFile(String op) throws IOException {
    protect();
    TableFile file = site.table(ONE_PERSON);
    String id = u0.load(file, op).id();
    assertThat(u0.load(file, op).changed()).isFalse();
    assertThat(u0.load(file, op + " --undo").replaced()).isEqualTo(id);
  }

  @Test
  void aSuccessorDoesNotImportAFileASecondTime() throws IOException {
    protect();
    TableFile amounts = site.table(ONE_PERSON);
    TableFile notes = site.sheet("C-2,seen");
    u0.load(amounts, "add --separate");
    String id = u0.load(notes, "log --separate").id();
    SiteUnit heir = site.carry(u0, 0);
    assertThat(heir.refusal(amounts, "add --separate --hub")).contains("this very file");
    assertThat(heir.refusal(notes, "log --separate --hub")).contains("--replaces " + id);
    assertThat(site.sureValues()).isEqualTo("C-1=100 C-2=1");
  }

  @ParameterizedTest
  @CsvSource({"add, 0", "add, 2", "log, 0", "log, 2", "set, 0", "set, 2"})
  void aSuccessorTakesAnImportBackOnlyByItsId(String op, int keep) throws IOException {
    protect();
    TableFile file = site.table(ONE_PERSON);
    String id = u0.load(file, op).id();
    SiteUnit heir = site.carry(u0, keep);

    assertThat(heir.refusal(file, op + " --undo --hub")).contains("needs its id", id);
    assertThat(heir.undo("--hub --replaces " + id).replaced()).isEqualTo(id);

    assertThat(site.sureValues()).doesNotContain("=1");
    assertThat(heir.refusal(file, op + " --undo --hub")).contains("nothing to undo");
  }

  @Test
  void anotherUnitsStaleCopyIsRefused() throws IOException {
    protect();
    u0.load("C-1,ill", "log --sheet s");
    TableFile beforeMend = site.sheet("C-1,ill~C-2,wel");
    u0.load(beforeMend, "log --sheet s");
    u0.agree("C-1,ill~C-2,well", "log --sheet s");
    assertThat(u1.refusal("C-1,ill", "log --sheet s --hub")).contains("It drops");
    assertThat(u1.refusal(beforeMend, "log --sheet s --hub")).contains("It drops");
    assertThat(u1.agree("C-1,well~C-2,well", "log --sheet s --hub").changed()).isTrue();
  }

  private static List<Object> hashesOfCells(SiteUnit unit) {
    List<Object> hashes = new ArrayList<>();
    for (FieldRecord record : unit.log) {
      SheetVersion sheet = record.details().sheet();
      RowPlace place = RowPlace.decode(record.blob());
      if (sheet != null) {
        Description about = Description.of(record);
        hashes.add(about.content());
        hashes.add(about.cells());
        hashes.addAll(about.someRows());
        if (about.op() != Op.ADD) {
          hashes.add(sheet.version());
        }
      } else if (place != null) {
        hashes.add(place.others());
      } else if (record.op() == Op.LOG) {
        hashes.add(record.details().name());
      }
    }
    return hashes;
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anEntryKeepsItsPlainNameThoughTheOutboxLacksIt(boolean newKey) throws IOException {
    u0.load("C-1,Bob", "log --sheet list");
    String plain = u0.log.getFirst().details().name();
    u0.trim();
    protect();
    SiteUnit importing = newKey ? site.carry(u0, u0.log.size()) : u0;
    TableFile next = site.sheet("C-1,Bob~C-2,Ann");
    if (!newKey) {
      assertThat(importing.refusal(next, "log --sheet list")).contains("could come back");
    }
    importing.load(next, "log --sheet list --hub");

    assertThat(
            importing.log.stream()
                .filter(row -> row.key().equals("C-1"))
                .map(row -> row.details().name()))
        .containsOnly(plain);
  }

  @Test
  void aStaleRowIsSkippedAgainAndAgainWithNoHashOfItsValue() throws IOException {
    protect();
    u0.load("R12,open~R13,open", "set --sheet roads");
    u0.report("R12", "closed");
    for (String state : List.of("slow", "mud", "dry")) {
      assertThat(u0.agree("R12,open~R13," + state, "set --sheet roads --older skip").skipped())
          .isEqualTo(1);
      assertThat(Description.of(u0.log.getLast()).skipped())
          .extracting(SkippedRow::cells)
          .containsExactly(SkippedRow.AS_WRITTEN);
    }
    assertThat(u0.agree("R12,slow~R13,dry", "set --sheet roads --older skip").skipped()).isZero();
  }

  @Test
  void entriesThatMayHaveTheNamesOfAnEarlierReleaseAreLookedForAtTheHub() throws IOException {
    protect();
    u0.load("C-1,Bob", "log --sheet list");
    u0.trim();
    TableFile next = site.sheet("C-1,Bob~C-2,Ann");
    assertThat(u0.refusal(next, "log --sheet list")).contains("could come back");
    assertThat(u0.load(next, "log --sheet list --hub").changed()).isTrue();
  }

  @Test
  void aChangedRowReplacesALaterReportOnlyIfAccepted() throws IOException {
    protect();
    u0.load("R12,slow", "set --sheet roads");
    u0.report("R12", "open");
    assertThat(u0.refusal("R12,closed", "set --sheet roads")).contains("Line 2 would make");
    assertThat(u0.agree("R12,closed", "set --sheet roads").rows()).isEqualTo(1);
    u0.report("R12", "open");
    assertThat(u0.refusal("R12,Closed", "set --sheet roads --older skip"))
        .contains("Line 2 would make");
  }

  @Test
  void balancesAreFoundByTheirAmounts() throws IOException {
    protect();
    u0.load("water,70~water,3~rice,9~rice,-2", "add --sheet january");
    assertThat(u0.refusal("water,73~rice,7", "add --sheet february")).contains("a balance");
  }
}
