package muster.client.sheet;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import muster.client.outbox.DiskRefusedException;
import muster.client.outbox.KeptRecords;
import muster.client.outbox.Outbox;
import muster.proof.log.FieldRecord;
import muster.proof.log.Op;
import muster.proof.log.RecordId;
import muster.proof.roster.RosterChange;
import org.assertj.core.api.Assertions;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Imports beside kills, restores, forks, carries and lost files. */
class ImportMishapsTest extends OnAnImportSite {
  @ParameterizedTest
  @ValueSource(strings = {"add", "set"})
  void anImportThatWasKilledAfterItsAppendIsFoundWhereverItLanded(String op) throws IOException {
    TableFile file = site.sheet("R1,5");
    u0.report("R2", "open");
    u0.dying = true;
    String id = u0.load(file, op).id();
    u0.report("R3", "open");
    assertThat(u0.load(file, op + " --dry-run").changed()).isFalse();
    assertThat(u0.load(file, op + " --undo").replaced()).isEqualTo(id);
    assertThat(site.sureValues()).doesNotContain("R1=5");
  }

  @Test
  void oneThatWasAlsoTrimmedIsReadAtAHub() throws IOException {
    u0.dying = true;
    String id = u0.load("water,5", "add").id();
    u0.trim();
    assertThat(u0.refusal("water,5~rice,1", "add")).contains("--hub");
    assertThat(u0.refusal("water,5~rice,1", "add --hub")).contains("--replaces " + id);
  }

  /** The disk dies at each of its calls in turn, and loses what was not synced. */
  @Test
  void aCorrectionThatIsCutShortAnywhereCountsWholeOrNotAtAll() throws IOException {
    String first = u0.load("water,500~rice,1", "add").id();
    SiteUnit.Backup backup = u0.backup();
    TableFile second = site.sheet("water,600~rice,2");
    u0.online = false;
    for (int call = 1; ; call++) {
      u0.revert(backup);
      u0.disk.dieAtCall(u0.disk.calls() + call);
      Throwable death = Assertions.catchThrowable(() -> u0.load(second, "add --replaces " + first));
      u0.disk = u0.disk.afterPowerCut();
      u0.log.clear();
      Outbox.open(u0.disk, u0.id, Long.MAX_VALUE).close();
      KeptRecords.visit(u0.disk, 0, Long.MAX_VALUE, (record, _) -> u0.log.add(record));
      assertThat(u0.log.size()).isIn(3, 6);

      assertThat(u0.load(second, "add --replaces " + first).id()).isNotEqualTo(first);
      assertThat(u0.log).hasSize(6);
      if (death == null) {
        break;
      }
    }
    u0.meetHub();
    assertThat(site.sureValues()).isEqualTo("rice=2 water=600");
  }

  @Test
  void anImportThatWasTrimmedIsNotSentAgainAndIsUndoneWithNoHub() throws IOException {
    TableFile file = site.sheet("water,100");
    u0.load(file, "add");
    u0.trim();
    assertThat(u0.load(file, "add").changed()).isFalse();
    assertThat(u0.refusal(site.table("k,v,x~water,100,x~rice,7,x"), "add"))
        .contains("with one amount");
    u0.load("rice,7", "add");
    u0.load(file, "add --undo");
    assertThat(site.sureValues()).isEqualTo("rice=7 water=0");
  }

  @Test
  void aLongImportThatWasTrimmedIsComparedAtAHub() throws IOException {
    u0.load(
        IntStream.range(0, 300).mapToObj(i -> "item" + i + ",1").collect(Collectors.joining("~")),
        "add");
    u0.trim();
    assertThat(u0.refusal("rice,7", "add")).contains("not seen without --hub");
    assertThat(u0.load("rice,7", "add --hub").changed()).isTrue();
  }

  @Test
  void aDatedImportThatWasTrimmedHoldsUpNoLaterDay() throws IOException {
    u0.load(site.table("k,v,t~water,100,2027-01-01"), "add --time t");
    u0.trim();
    u0.load(site.table("k,v,t~water,100,2027-01-02"), "add --time t");
    assertThat(site.sureValues()).isEqualTo("water=200");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void notesThatAreLostOrRottenAreMadeAgainFromTheLog(boolean rotten) throws IOException {
    String id = u0.load("water,600", "add --replaces " + u0.load("water,500", "add").id()).id();
    if (rotten) {
      u0.disk.rot("import-notes", 200);
    } else {
      u0.loseNotes();
    }
    assertThat(u0.load("water,600", "add"))
        .returns(id, Imported::id)
        .returns(false, Imported::changed);
    assertThat(u0.refusal("water,600~rice,1", "add")).contains("--replaces " + id);
  }

  @Test
  void notesOfRecordsThatWereLostWithTheOutboxAreNotBelieved() throws IOException {
    String first = u0.load("water,500", "add").id();
    SiteUnit.Backup backup = u0.backup();
    u0.online = false;
    TableFile lost = site.sheet("rice,7");
    u0.load(lost, "add");
    u0.load("water,600", "add --replaces " + first);
    byte[] notes = u0.disk.readAll("import-notes");
    u0.revert(backup);
    u0.online = true;
    for (int i = 0; i < 5; i++) {
      u0.report("R1", "open");
    }
    u0.disk.replace("import-notes", notes);

    assertThat(u0.refusal(lost, "add --undo")).contains("nothing to undo");
    u0.load(lost, "add");
    u0.load("water,650", "add --replaces " + first);
    assertThat(site.sureValues()).isEqualTo("R1=open rice=7 water=650");
  }

  @Test
  void aRestoredUnitReadsItsLogOnceBeforeItImportsAgain() throws IOException {
    SiteUnit.Backup backup = u0.backup();
    TableFile second = site.table("k,v,t~water,120,2027-01-01");
    u0.load(second, "add --time t --replaces " + u0.load("water,100", "add").id());
    u0.restore(backup);
    u0.trim();

    assertThat(u0.refusal(second, "add --time t")).contains("was restored", "Give --hub");
    assertThat(u0.refusal(second, "add --time t --separate")).contains("Give --hub");
    assertThat(u0.load(second, "add --time t --hub --dry-run").changed()).isFalse();
    assertThat(u0.load(second, "add --time t --hub").changed()).isFalse();
    u0.load(site.table("k,v,t~rice,5,2027-01-03"), "add --time t");
    assertThat(site.sureValues()).isEqualTo("rice=5 water=120");
  }

  @Test
  void aRestoredUnitCorrectsOnlyWithAHubAndThenTheLatestVersion() throws IOException {
    String first = u0.load("water,500", "add").id();
    SiteUnit.Backup backup = u0.backup();
    String second = u0.load("water,600", "add --replaces " + first).id();
    u0.restore(backup);

    for (String options : List.of(first, second, first + " --undo")) {
      assertThat(u0.refusal("water,650", "add --replaces " + options)).contains("--hub");
    }
    assertThat(u0.refusal("water,650", "add --hub --replaces " + first))
        .contains("--replaces " + second);
    u0.load("water,650", "add --hub --replaces " + second);
    assertThat(site.sureValues()).isEqualTo("water=650");
  }

  @Test
  void norDoesItImportInPlaceOfAnUndo() throws IOException {
    String undo = u0.undo("--replaces " + u0.load("water,100", "add").id()).id();
    SiteUnit.Backup backup = u0.backup();
    u0.load("water,100", "add --replaces " + undo);
    u0.restore(backup);
    assertThat(u0.refusal("water,100~rice,7", "add --replaces " + undo)).contains("Give --hub");
    assertThat(u0.refusal("water,100~rice,7", "add --hub --replaces " + undo))
        .contains("has been replaced");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aRestoredUnitDoesNotReopenARoadUnderSeparateOrWithALaterSaving(boolean separate)
      throws IOException {
    TableFile roads = site.sheet("R1,open");
    if (!separate) {
      u0.load(roads, "set");
    }
    SiteUnit.Backup backup = u0.backup();
    TableFile later = site.resaved(roads);
    u0.load(later, "set");
    u0.report("R1", "closed");
    u0.restore(backup);

    assertThat(u0.refusal(later, separate ? "set --separate" : "set")).contains("--hub");
    attempt(later, "set --hub");
    assertThat(site.sureValues()).isEqualTo("R1=closed");
  }

  @Test
  void aRestoredUnitTakesBackRowsThatItNeverSaw() throws IOException {
    u0.report("R1", "unknown");
    SiteUnit.Backup backup = u0.backup();
    u0.report("R1", "closed");
    TableFile file = site.sheet("R1,open");
    u0.agree(file, "set");
    u0.restore(backup);
    assertThat(u0.refusal(file, "set --undo")).contains("--hub");
    u0.load(file, "set --undo --hub");
    assertThat(site.sureValues()).isEqualTo("R1=closed");
  }

  @ParameterizedTest
  @CsvSource({"set, 0", "set, 2", "add, 0", "add, 2"})
  void anUndoTakesBackTheRowsOfABranchThatNoHubHasShown(String op, int position)
      throws IOException {
    SiteUnit.Backup backup = u0.backup();
    TableFile file = site.sheet("R1,5");
    for (int i = 0; i < position; i++) {
      u0.report("other", "a");
    }
    u0.load(file, op);
    u0.revert(backup);
    u0.report("other", "a");
    u0.load(file, op);
    assertThat(site.sureValues()).contains("R1=5");
    u0.load(file, op + " --undo");
    assertThat(site.sureValues()).doesNotContain("R1=5");
  }

  @Test
  void anImportBesideAnotherBranchsUndoOfItIsInDoubtUntilItIsRunWithAHub() throws IOException {
    SiteUnit.Backup backup = u0.backup();
    TableFile file = site.sheet("R1,closed");
    u0.load(file, "set");
    u0.load(file, "set --undo");
    u0.revert(backup);
    String id = u0.load(file, "set").id();
    assertThat(site.doubts()).containsExactly("R1");
    u0.meetHub();
    u0.load(file, "set --hub --replaces " + id);
    assertThat(site.sureValues()).isEqualTo("R1=closed");
  }

  @Test
  void anUndoAtAUnitThatForkedTakesBackTheRowsOfBothBranches() throws IOException {
    u0.report("R2", "open");
    SiteUnit.Backup backup = u0.backup();
    u0.report("R4", "before");
    TableFile file = site.sheet("R1,closed~R4,closed");
    u0.agree(file, "set");
    u0.report("R3", "monday");
    u0.revert(backup);
    u0.load("R3,tuesday", "set");
    TableFile typo = site.sheet("R3,typo");
    u0.agree(typo, "set");
    u0.load(file, "set");
    u0.meetHub();

    assertThat(u0.refusal(file, "set --undo")).contains("--hub");
    u0.load(file, "set --undo --hub");
    u0.load(typo, "set --undo");
    assertThat(site.sureValues()).isEqualTo("R2=open R3=tuesday? R4=before");
  }

  /**
   * A load of 100 is imported in each way, and then its rows come again in each way, first with no
   * hub and then with one. The model adds them only from another file under --separate. A clone
   * that has met no hub cannot know, so its sum may be higher if it is in doubt.
   */
  @ParameterizedTest
  @ValueSource(strings = {"untroubled", "restored", "cloned"})
  void rowsThatComeAgainCountJustIfTheyAreAnotherLoad(String mishap) throws IOException {
    for (String first : List.of("plain", "separate", "replacing", "twin")) {
      for (String file : List.of("untouched", "refetched", "other")) {
        for (String again : List.of("add", "add --separate")) {
          site = new ImportSite(Files.createTempDirectory(temp, ""));
          u0 = site.unit("u0");
          String options =
              switch (first) {
                case "plain" -> "add";
                case "replacing" -> "add --replaces " + u0.load("water,7", "add").id();
                default -> "add --separate";
              };
          if (first.equals("twin")) {
            u0.load("water,100", "add");
          }
          SiteUnit.Backup backup = u0.backup();
          TableFile load = site.sheet("water,100");
          u0.load(load, options);
          TableFile second =
              file.equals("other")
                  ? site.sheet("water,100")
                  : file.equals("refetched") ? site.resaved(load) : load;
          if (!mishap.equals("untroubled")) {
            u0.revert(backup);
          }
          if (mishap.equals("cloned")) {
            attempt(second, again);
          }
          u0.meetHub();
          attempt(second, again);
          attempt(second, again + " --hub");

          int sum =
              (first.equals("twin") ? 200 : 100)
                  + (file.equals("other") && again.contains("--separate") ? 100 : 0);
          if (!mishap.equals("cloned") || site.doubts().isEmpty()) {
            assertThat(site.sureValues())
                .as("%s, %s, %s", first, file, again)
                .isEqualTo("water=" + sum);
          } else {
            assertThat(Integer.parseInt(site.values().substring("water=".length())))
                .isBetween(sum, 400);
          }
        }
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2, 4, 5})
  void aCorrectionTakesBackTheRowsOfAnImportThatACarrySplit(int keep) throws IOException {
    String rows = "a,1~b,2~a,4~c,8";
    String id = u0.load(rows, "add").id();
    SiteUnit heir = site.carry(u0, keep);
    assertThat(site.sureValues()).isEqualTo("a=5 b=2 c=8");
    if (keep < u0.log.size()) {
      heir.load(rows, "add");
    } else {
      assertThat(heir.refusal(rows, "add")).contains("has a new key");
    }
    assertThat(heir.load(rows, "add --hub").changed()).isFalse();
    assertThat(site.sureValues()).isEqualTo("a=5 b=2 c=8");

    heir.load("a,1~b,2~c,20", "add --hub --replaces " + id);
    assertThat(site.sureValues()).isEqualTo("a=1 b=2 c=20");
  }

  @Test
  void aSplitImportHoldsUpOnlySheetsThatAreLikeIt() throws IOException {
    u0.load("a,1~b,2~c,4", "add");
    SiteUnit heir = site.carry(u0, 2);
    assertThat(heir.refusal("a,1~b,2~c,5", "add")).contains("may be a version");
    heir.load("d,5", "add --hub");
    assertThat(heir.refusal(site.table("k,v,x~a,1,x~e,5,x"), "add --hub"))
        .contains("with one amount");
    heir.load("a,8~c,16", "add --hub");
    assertThat(site.sureValues()).isEqualTo("a=9 b=2 c=20 d=5");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 3, 4, 6, 8, 10})
  void theUndoOfACarriedCorrectionBringsBackWhatItsFirstVersionHid(int keep) throws IOException {
    RecordId original = u0.report("a", "7");
    u0.report("b", "8");
    String id = u0.agree("a,1~b,1", "set").id();
    u0.undo("--replaces " + u0.agree("a,2", "set").id());
    TableFile second = site.sheet("a,3~b,3~c,3");
    u0.agree(second, "set --replaces " + id);
    SiteUnit heir = site.carry(u0, keep);
    assertThat(heir.load(second, "set").changed()).isFalse();

    heir.load(second, "set --undo --hub");
    assertThat(site.sureValues()).isEqualTo("a=7 b=8");
    u1.report("n", "1", original);
    assertThat(site.sureValues()).isEqualTo("b=8 n=1");
  }

  @Test
  void aReportInTheOldLogIsNotHiddenByItsHeir() throws IOException {
    TableFile older = site.sheet("a,open");
    u0.load("a,closed~b,closed", "set");
    assertThat(site.carry(u0, 1).refusal(older, "set --hub")).contains("would hide a later report");
  }

  @Test
  void importingAgainAddsTheRowsThatACutOffHasTaken() throws IOException {
    u0.load("a,1~b,2~c,4", "add");
    SiteUnit heir = site.carry(u0, 2);
    site.revoke(u0, 0);
    for (boolean changed : new boolean[] {true, false}) {
      assertThat(heir.load("c,4~b,2~a,1", "add --hub").changed()).isEqualTo(changed);
    }
    assertThat(site.sureValues()).isEqualTo("a=1 b=2 c=4");
  }

  @ParameterizedTest
  @ValueSource(strings = {"add --hub", "add --sheet s --hub"})
  void aCountedRowThatACutOffHasTakenIsInDoubtInTheEditedFile(String options) throws IOException {
    u0.load("water,100~rice,50", "add");
    u1.count("water", 100);
    SiteUnit heir = site.carry(u0, u0.log.size());
    site.revoke(u0, 0);

    heir.load("water,100~rice,50~oil,5", options);

    assertThat(site.doubts()).containsExactly("water");
    assertThat(site.values()).startsWith("oil=5 rice=50 ");
  }

  @ParameterizedTest
  @ValueSource(strings = {"add", "add --sheet s", "add --name-by k"})
  void withNoHubTheSuccessorAsksUntilItHasSeenOne(String options) throws IOException {
    u0.load("water,100~rice,50", "add");
    u1.count("water", 100);
    SiteUnit heir = site.carry(u0, u0.log.size());
    site.revoke(u0, 0);
    assertThat(heir.refusal("water,100~oil,5", options)).contains("has a new key", "--hub");
    heir.load("tents,3", "add --separate");
    assertThat(heir.refusal("water,100~oil,5", options)).contains("has a new key", "--hub");
    heir.load("soap,9", "add --hub --separate");
    assertThat(heir.refusal("water,100~oil,5", options)).contains("taken back or cut off");
    heir.agree("water,100~oil,5", options);
    assertThat(site.doubts()).containsExactly("water");
  }

  @Test
  void rowsWhoseUndoWasCarriedHereCanBeImportedAndTakenBack() throws IOException {
    TableFile file = site.sheet("water,5");
    u0.load(file, "add");
    u0.load(file, "add --undo");
    SiteUnit heir = site.carry(u0, 2);
    heir.load(file, "add --separate");
    assertThat(site.sureValues()).isEqualTo("water=5");
    heir.load(file, "add --undo");
    assertThat(site.sureValues()).isEqualTo("water=0");
  }

  /**
   * The model is a list of the reports that stand. A refusal, or a command that is run again, must
   * leave every value as it was.
   */
  @ParameterizedTest
  @MethodSource("seeds")
  void anyMixOfImportsAndMishapsEndsAtTheModelsValues(int seed) throws IOException {
    record Standing(String id, Map<String, Integer> rows) {}
    record Order(TableFile file, String options) {}
    String op = seed % 2 == 0 ? "add" : "set";
    Random random = new Random(new Random(seed).nextLong());
    List<Order> done = new ArrayList<>();
    List<Standing> standing = new ArrayList<>();
    SiteUnit.Backup backup = u0.backup();
    int withdrawals = 0;
    for (int step = 1; step <= 40; step++) {
      Map<String, Integer> rows = new TreeMap<>();
      rows.put("K" + random.nextInt(4), 10 * step);
      rows.put("K" + random.nextInt(4), 10 * step + 1);
      List<Standing> imports = standing.stream().filter(one -> !one.id().isEmpty()).toList();
      int draw = random.nextInt(10);
      if (draw < 2) {
        if (draw == 1) {
          u0.revert(backup);
          if (seed % 4 == 1) {
            u0.report("fork", "" + step);
          }
          u0.meetHub();
        }
        backup = u0.backup();
      } else if (draw == 2) {
        u0.loseNotes();
      } else if (draw == 3) {
        byte[] value = Integer.toString(step).getBytes(UTF_8);
        u0.write(
            FieldRecord.of(
                ImportSite.KIND,
                "K0",
                Op.parse(op),
                site.tick(),
                "",
                List.of(),
                value,
                new byte[0]));
        standing.add(new Standing("", Map.of("K0", step)));
      } else {
        Standing old =
            draw < 7 && !imports.isEmpty() ? imports.get(random.nextInt(imports.size())) : null;
        boolean undo = old != null && random.nextBoolean();
        String options =
            op + (old == null ? "" : " --replaces " + old.id()) + (undo ? " --undo" : "");
        TableFile file =
            site.sheet(
                rows.entrySet().stream()
                    .map(row -> row.getKey() + "," + row.getValue())
                    .collect(Collectors.joining("~")));
        u0.dying = random.nextInt(4) == 0;
        Imported alone = attempt(file, options);
        Imported ran = alone != null ? alone : u0.agree(file, options + " --hub");
        done.add(new Order(file, options));
        withdrawals += standing.remove(old) ? 1 : 0;
        if (!undo) {
          done.add(new Order(file, op));
          standing.add(new Standing(ran.id(), rows));
        }
      }
      if (!done.isEmpty() && random.nextInt(3) == 0) {
        Order again = done.get(random.nextInt(done.size()));
        attemptWithHubIfRefused(again.file(), again.options());
      }

      Map<String, Integer> expected = new TreeMap<>();
      standing.forEach(one ->
          one.rows()
              .forEach((key, value) ->
                  expected.merge(key, value, (a, b) -> op.equals("add") ? a + b : b)));
      String values = seed % 4 == 1 ? site.values().replace("?", "") : site.sureValues();
      assertThat(
              Stream.of(values.split(" "))
                  .filter(text -> text.startsWith("K") && !text.endsWith("=0")))
          .as("step %d", step)
          .containsExactlyElementsOf(expected.entrySet().stream().map(Object::toString).toList());
    }
    assertThat(withdrawals).isPositive();
  }

  /**
   * The unit is restored again and again. Its clock is right, so the latest report must win, and
   * one that no branch has overtaken must contest it.
   */
  @ParameterizedTest
  @MethodSource("seeds")
  void theLatestReportThatWasNotTakenBackWinsOnEveryBranch(int seed) throws IOException {
    Random random = new Random(new Random(seed).nextLong());
    List<Said> truth = new ArrayList<>();
    List<String> sheets = new ArrayList<>();
    List<SiteUnit.Backup> backups = new ArrayList<>();
    for (int step = 1; step <= 40; step++) {
      backups.add(u0.backup());
      int draw = random.nextInt(10);
      String key = "R" + random.nextInt(3);
      if (draw < 2) {
        u0.revert(backups.get(random.nextInt(backups.size())));
      } else if (draw < 4) {
        u0.report(key, "" + step);
        truth.add(new Said("", key, step));
      } else if (draw < 7 || sheets.isEmpty()) {
        sheets.add("s" + step);
        u0.agree(key + "," + step + "~S," + step, "set --sheet " + sheets.getLast());
        truth.addAll(
            List.of(new Said(sheets.getLast(), key, step), new Said(sheets.getLast(), "S", step)));
      } else {
        String sheet = sheets.remove(random.nextInt(sheets.size()));
        u0.undo("--hub --sheet " + sheet);
        truth.removeIf(said -> said.sheet().equals(sheet));
      }
      Map<String, Integer> latest = new TreeMap<>();
      truth.forEach(said -> latest.put(said.key(), said.step()));
      assertThat(site.sureValues().replace("?", ""))
          .as("step %d", step)
          .isEqualTo(
              latest.entrySet().stream().map(Object::toString).collect(Collectors.joining(" ")));
      for (String road : latest.keySet()) {
        if (lastWords(road, truth).size() > 1) {
          assertThat(site.values())
              .as("step %d", step)
              .contains(road + "=" + latest.get(road) + "?");
        }
      }
    }
  }

  private record Said(String sheet, String key, int step) {}

  /** The reports of a key that stand, and that no branch follows with another that does. */
  private Set<String> lastWords(String key, List<Said> standing) {
    Set<String> words = new HashSet<>();
    standing.stream()
        .filter(said -> said.key().equals(key))
        .forEach(said -> words.add("" + said.step()));
    Set<String> last = new HashSet<>(words);
    for (List<FieldRecord> branch : site.branchesOf(u0.id)) {
      branch.reversed().stream()
          .filter(record -> record.op() == Op.SET && record.key().equals(key))
          .map(record -> record.valueText().replace("\"", ""))
          .filter(words::contains)
          .skip(1)
          .forEach(last::remove);
    }
    return last;
  }

  @Test
  void aFullDiskRefusesAnImportWhole() throws IOException {
    u0.load("water,5", "add");
    TableFile file = site.sheet("rice,7");
    u0.disk.setFull(true);
    assertThatThrownBy(() -> u0.load(file, "add")).isInstanceOf(DiskRefusedException.class);
    u0.disk.setFull(false);
    assertThat(u0.load(file, "add").changed()).isTrue();
    assertThat(site.sureValues()).isEqualTo("rice=7 water=5");
  }

  @Test
  void aRenamedHeirStillKnowsItsImport() throws IOException {
    TableFile file = site.sheet("a,1~b,2");
    u0.load(file, "add");
    SiteUnit heir = site.carry(u0, 3);
    site.change(new RosterChange.SetUnit(heir.id, "north", "", List.of(0)));
    heir.load(file, "add --hub");
    assertThat(site.sureValues()).isEqualTo("a=1 b=2");
    heir.load(file, "add --undo");
    assertThat(site.sureValues()).isEqualTo("a=0 b=0");
  }

  static IntStream seeds() {
    return IntStream.rangeClosed(1, Integer.getInteger("seeds", 40));
  }

  private @Nullable Imported attemptWithHubIfRefused(TableFile file, String options)
      throws IOException {
    Imported alone = attempt(file, options);
    return alone == null ? attempt(file, options + " --hub") : alone;
  }

  private @Nullable Imported attempt(TableFile file, String options) throws IOException {
    try {
      return u0.load(file, options);
    } catch (ImportRefusedException _) {
      return null;
    }
  }
}
