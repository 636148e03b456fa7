package muster.cli.table;

import static java.util.stream.Collectors.joining;
import static muster.cli.read.RunningCluster.muster;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import muster.cli.read.RunningCluster;
import muster.cli.read.RunningCluster.Ran;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Imports beside appends, kills, restores and lost files. Each test has a unit and a kind. */
class ImportHistoryTest {
  private static final int SEEDS = Integer.getInteger("seeds", 6);

  @TempDir private static Path temp;
  private static RunningCluster cluster;
  private static int tests;

  private int index;
  private Path unit;
  private String kind;
  private boolean offline;

  @BeforeAll
  static void start() throws IOException {
    cluster = new RunningCluster(temp, 60 + SEEDS);
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @BeforeEach
  void takeUnit() {
    index = ++tests;
    unit = cluster.folder.unit(index);
    kind = "k" + index;
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aNewSheetClosesARoadThatAnAppendOpened(boolean samePath) throws IOException {
    Path monday = sheet("R1,closed");
    set(monday).exitedWith(0);
    report(index, "R1", "open", "");
    assertThat(set(monday).json().path("changed").asBoolean(true)).isFalse();

    set(samePath ? saved(monday, Instant.now()) : sheet("R1,closed")).exitedWith(0);
    assertThat(values()).isEqualTo(Map.of("R1", "closed"));
  }

  @Test
  void aNewSheetIsHeardAfterAnotherUnitOverruledTheLast() throws IOException {
    set(sheet("R1,closed")).exitedWith(0);
    report(0, "R1", "open", recordId());
    set(sheet("R1,closed")).exitedWith(0);
    assertThat(read().at("/results/0/contested").asBoolean()).isTrue();
  }

  @Test
  void aNewSheetIsHeardInPlaceOfOneWithTheSameRows() throws IOException {
    String first = idOf(set(sheet("R1,closed")));
    report(index, "R1", "open", "");
    set(sheet("R1,closed"), "--replaces", first).exitedWith(0);
    assertThat(values()).isEqualTo(Map.of("R1", "closed"));
  }

  @Test
  void sheetsThatWereCopiedTogetherCountInTheOrderOfTheirImports() throws IOException {
    for (String state : List.of("closed", "open", "closed")) {
      set(saved(sheet("R1," + state), Instant.ofEpochSecond(1_700_000_000))).exitedWith(0);
    }
    assertThat(values()).isEqualTo(Map.of("R1", "closed"));
  }

  @Test
  void aFileThatIsDatedAheadIsNoNewReportWhenItIsRunAgain() throws IOException {
    Path file = saved(sheet("R1,open"), Instant.now().plus(Duration.ofHours(5)));
    set(file).exitedWith(0);
    report(index, "R1", "closed", "");
    set(file).exitedWith(0);
    assertThat(values()).isEqualTo(Map.of("R1", "closed"));
  }

  @ParameterizedTest
  @CsvSource({"open, 0", "closed, 2"})
  void anUndoTakesBackOnlyItsOwnDaysSheet(String tuesday, int undone) throws IOException {
    List<Path> days = new ArrayList<>();
    for (String state : List.of("closed", tuesday, "closed")) {
      days.add(sheet("R1," + state));
      set(days.getLast()).exitedWith(0);
    }
    set(days.get(undone), "--undo").exitedWith(0);
    set(days.get(undone), "--undo").exitedWith(2);
    assertThat(values()).isEqualTo(Map.of("R1", "closed"));
  }

  @Test
  void neitherADryRunNorARerunAfterALostOutboxMakesTheBookForget() throws IOException {
    Path second = sheet("water,120");
    add(second, "--replaces", idOf(add(sheet("water,100")))).exitedWith(0);
    Path roads = sheet("R1,closed");
    set(roads).exitedWith(0);
    delete(unit.resolve("data"));
    add(second, "--dry-run");
    muster("flush", unit, "--wait", "60s").exitedWith(0);
    report(index, "R1", "open", "");

    add(second, "--hub", cluster.folder.hub(0)).exitedWith(0);
    set(roads).exitedWith(0);
    set(saved(roads, Instant.now())).exitedWith(0);
    assertThat(values()).isEqualTo(Map.of("water", "120", "R1", "closed"));
  }

  @Test
  void aRestoredUnitReadsItsLogOnceBeforeItImportsAgain() throws IOException {
    Path backup = copy(unit);
    Path first = sheet("water,100");
    Path second = sheet("water,120");
    add(second, "--replaces", idOf(add(first))).exitedWith(0);
    restore(backup);

    assertThat(add(second).exitedWith(2).err()).contains("--hub");
    add(second, "--hub", cluster.folder.hub(0)).exitedWith(0);
    add(sheet("rice,5")).exitedWith(0);
    assertThat(values()).isEqualTo(Map.of("water", "120", "rice", "5"));
  }

  @Test
  void andAsksForAHubIfItIsGivenAnIdThatItSkipped() throws IOException {
    Path backup = copy(unit);
    String id = idOf(add(sheet("water,100")));
    restore(backup);
    Path file = sheet("water,120");

    assertThat(add(file, "--replaces", id).exitedWith(2).err()).contains("Give --hub");
    add(file, "--replaces", id, "--hub", cluster.folder.hub(0)).exitedWith(0);
    assertThat(values()).isEqualTo(Map.of("water", "120"));
  }

  /**
   * A load of 100 is imported in each way, and then its rows come again in each way, first with no
   * hub and then with one. The model adds them only from another file under --separate. A clone
   * that has met no hub cannot know, so its sum may be higher if it is in doubt.
   */
  @ParameterizedTest
  @ValueSource(strings = {"untroubled", "restored", "cloned"})
  void rowsThatComeAgainCountJustIfTheyAreAnotherLoad(String mishap) throws IOException {
    record Repeat(String key, Path file, List<Object> options, boolean isNew) {}
    Map<String, Integer> model = new TreeMap<>();
    List<Repeat> firsts = new ArrayList<>();
    List<Repeat> seconds = new ArrayList<>();
    for (String first : List.of("plain", "separate", "replacing", "twin")) {
      for (String file : List.of("untouched", "refetched", "other")) {
        for (boolean separate : List.of(false, true)) {
          String key = String.join(" ", first, file, "" + separate);
          Path load = sheet(key + ",100");
          List<Object> options =
              switch (first) {
                case "plain" -> List.of();
                case "replacing" -> List.of("--replaces", idOf(add(sheet(key + ",7"))));
                default -> List.of("--separate");
              };
          if (first.equals("twin")) {
            add(sheet(key + ",100")).exitedWith(0);
          }
          model.put(key, first.equals("twin") ? 200 : 100);
          firsts.add(new Repeat(key, load, options, true));
          seconds.add(
              new Repeat(
                  key,
                  file.equals("other") ? sheet(key + ",100") : load,
                  separate ? List.of("--separate") : List.of(),
                  separate && file.equals("other")));
        }
      }
    }
    Path backup = copy(unit);
    for (Repeat first : firsts) {
      add(first.file(), first.options().toArray()).exitedWith(0);
      if (first.key().contains("refetched")) {
        saved(first.file(), Instant.now());
      }
    }
    Map<String, Integer> before = Map.copyOf(model);
    Consumer<List<Object>> round =
        more -> {
          for (Repeat again : seconds) {
            Object[] options = Stream.concat(again.options().stream(), more.stream()).toArray();
            if (attempt("add", again.file(), options).exitCode() != 2 && again.isNew()) {
              model.put(again.key(), before.get(again.key()) + 100);
            }
          }
        };

    if (mishap.equals("restored")) {
      restore(backup);
    } else if (mishap.equals("cloned")) {
      replace(unit, backup);
      withNoHub(() -> round.accept(List.of()));
    }
    for (boolean withHub : List.of(false, true)) {
      muster("flush", unit, "--wait", "60s").exitedWith(0);
      round.accept(withHub ? List.of("--hub", cluster.folder.hub(0)) : List.of());
      List<String> doubted = read().path("doubts").findValuesAsText("key");
      assertThat(values())
          .containsOnlyKeys(model.keySet())
          .allSatisfy((key, sum) -> {
            int most = mishap.equals("cloned") && doubted.contains(key) ? 400 : model.get(key);
            assertThat(Integer.parseInt(sum)).as(key).isBetween(model.get(key), most);
          });
    }
    // The log does not name files, so a unit that has lost its notes may need the loads told apart.
    for (Repeat load : seconds.stream().filter(Repeat::isNew).toList()) {
      if (model.get(load.key()).equals(before.get(load.key()))) {
        assertThat(mishap).isEqualTo("restored");
        assertThat(add(load.file(), "--separate").err()).contains("a column that tells");
        Files.writeString(load.file(), "k,v,truck\n" + load.key() + ",100,second");
        add(load.file(), "--separate").exitedWith(0);
        assertThat(values()).containsEntry(load.key(), "" + (before.get(load.key()) + 100));
      }
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aRestoredUnitDoesNotReopenARoadUnderSeparateOrWithALaterSaving(boolean separate)
      throws IOException {
    Path roads = saved(sheet("R1,open"), Instant.EPOCH.plusSeconds(60));
    if (!separate) {
      set(roads).exitedWith(0);
    }
    Path backup = copy(unit);
    set(saved(roads, Instant.EPOCH.plusSeconds(120))).exitedWith(0);
    report(index, "R1", "closed", "");
    restore(backup);

    assertThat((separate ? set(roads, "--separate") : set(roads)).exitedWith(2).err())
        .contains("--hub");
    set(roads, "--hub", cluster.folder.hub(0));
    assertThat(values()).isEqualTo(Map.of("R1", "closed"));
  }

  @Test
  void norDoesItImportInPlaceOfAnUndo() throws IOException {
    Path file = sheet("water,100");
    add(file).exitedWith(0);
    String undo = idOf(add(file, "--undo"));
    Path backup = copy(unit);
    add(file, "--replaces", undo).exitedWith(0);
    restore(backup);
    Path edited = sheet("water,100~rice,7");

    assertThat(add(edited, "--replaces", undo).exitedWith(2).err()).contains("Give --hub");
    add(edited, "--replaces", undo, "--hub", cluster.folder.hub(0)).exitedWith(2);
    assertThat(values()).isEqualTo(Map.of("water", "100"));
  }

  @Test
  void theHubOfAnotherClusterIsRefused(@TempDir Path elsewhere) throws IOException {
    Path file = sheet("water,100");
    add(file).exitedWith(0);
    try (RunningCluster other = new RunningCluster(elsewhere)) {
      assertThat(add(file, "--undo", "--hub", other.folder.hub(0)).exitedWith(2).err())
          .contains("another cluster");
    }
  }

  @Test
  void anImportThatWasTrimmedIsNotSentAgainAndIsUndoneOnlyWithAHub() throws IOException {
    Path file = sheet("water,100");
    add(file).exitedWith(0);
    String photo =
        "{'kind':'photo','key':'k','op':'log','value':1,'blob':'%s'}"
            .formatted("A".repeat(1_000_000));
    cluster.save(index, photo, photo, photo, photo, photo, photo);
    Files.delete(unit.resolve("data/outbox-" + "0".repeat(18)));

    assertThat(add(file).exitedWith(0).json().path("changed").asBoolean(true)).isFalse();
    assertThat(add(file, "--undo").exitedWith(2).err()).contains("--hub");
    add(file, "--undo", "--hub", cluster.folder.hub(0)).exitedWith(0);
    assertThat(values()).isEqualTo(Map.of("water", "0"));
  }

  @Test
  void anUndoAtAUnitThatForkedTakesBackTheRowsOfBothBranches() throws IOException {
    report(index, "R2", "open", "");
    Path backup = copy(unit);
    report(index, "R4", "before", "");
    Path file = sheet("R1,closed~R4,closed");
    set(file).exitedWith(0);
    report(index, "R3", "monday", "");
    replace(unit, backup);
    Path tuesday = sheet("R3,tuesday");
    Path typo = sheet("R3,typo");
    withNoHub(() -> {
      set(tuesday);
      set(typo);
      set(file);
    });
    muster("flush", unit, "--wait", "60s");

    assertThat(set(file, "--undo").exitedWith(2).err()).contains("--hub");
    // As if the unit had not yet met a hub.
    Files.delete(unit.resolve("data/other-copies"));
    withNoHub(() -> set(file, "--undo"));
    set(file, "--undo", "--hub", cluster.folder.hub(0)).exitedWith(0);
    set(typo, "--undo", "--hub", cluster.folder.hub(0)).exitedWith(0);
    assertThat(values()).isEqualTo(Map.of("R2", "open", "R3", "tuesday", "R4", "before"));
  }

  @Test
  void anUndoPrefersTheImportOfItsRowsToAnEarlierReleasesOfItsFile() throws IOException {
    Path file = saved(sheet("water,100"), Instant.EPOCH);
    markAsVersion1(idOf(add(file)));
    add(saved(Files.writeString(file, "k,v\nrice,7"), Instant.EPOCH), "--separate").exitedWith(0);
    add(file, "--undo").exitedWith(0);
    assertThat(values()).isEqualTo(Map.of("water", "100", "rice", "0"));
  }

  @Test
  void aRowIsAsOldAsItsFileAndHidesNoNewerSheet() throws IOException {
    Instant yesterday = Instant.parse("2025-01-06T00:00:00Z");
    set(saved(sheet("R1,closed"), yesterday)).exitedWith(0);
    assertThat(read().findValuesAsText("time"))
        .isNotEmpty()
        .allMatch(t -> t.startsWith("2025-01-06"));

    Ran older = set(saved(sheet("R1,open"), yesterday.minus(Duration.ofDays(7))));
    assertThat(older.exitedWith(2).err()).contains("would hide a later report");
    assertThat(values()).isEqualTo(Map.of("R1", "closed"));
  }

  @Test
  void anOppositeIsAsOldAsItsRowAndIsNotMadeFromARottenCopy() throws IOException {
    Path file = saved(sheet("water,15731"), Instant.parse("2025-01-06T00:00:00Z"));
    Path copy = unit.resolve("imports").resolve(idOf(add(file)) + ".records");
    String bytes = Files.readString(copy, StandardCharsets.ISO_8859_1);
    Files.writeString(copy, bytes.replace("15731", "55731"), StandardCharsets.ISO_8859_1);

    add(file, "--undo").exitedWith(0);
    assertThat(values()).isEqualTo(Map.of("water", "0"));
    assertThat(read("--history").findValuesAsText("time"))
        .hasSize(2)
        .allMatch(time -> time.startsWith("2025-01-06"));
    assertThat(add(file).exitedWith(2).err()).contains("was taken back");
  }

  @Test
  void rowsThatWereLostWithTheOutboxAreWrittenAgainAndNeverSubtracted() throws IOException {
    Path file = sheet("water,500");
    lostWithOutbox(() -> add(file));
    report(index, "other", "a", "");

    assertThat(add(file, "--undo").exitedWith(2).err()).contains("--hub");
    assertThat(add(file).exitedWith(0).json().path("changed").asBoolean()).isTrue();
    assertThat(values()).containsEntry("water", "500");
  }

  @Test
  void withAHubAnImportThatWasLostIsUndoneBySubtractingNothing() throws IOException {
    Path file = sheet("water,500");
    lostWithOutbox(() -> add(file));
    add(file, "--undo", "--hub", cluster.folder.hub(0)).exitedWith(0);
    assertThat(values()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aCorrectionThatNeverReachedTheLogIsForgotten(boolean killed) throws IOException {
    String first = idOf(add(sheet("water,500")));
    Path file = sheet("water,600");
    Path book = copy(unit.resolve("imports"));
    lostWithOutbox(() -> add(file, "--replaces", first));
    if (killed) {
      killedAfterItsFirstNote(book);
    }
    add(Files.writeString(file, "k,v\nwater,650"), "--replaces", first).exitedWith(0);
    assertThat(values()).isEqualTo(Map.of("water", "650"));
  }

  @Test
  void anImportThatWasKilledAfterItsAppendIsFoundWhereverItLanded() throws IOException {
    Path file = sheet("R1,open");
    Files.createDirectories(unit.resolve("imports"));
    Path book = copy(unit.resolve("imports"));
    report(index, "R2", "open", "");
    set(file).exitedWith(0);
    killedAfterItsFirstNote(book);

    set(file).exitedWith(0);
    set(file, "--undo").exitedWith(0);
    assertThat(values()).isEqualTo(Map.of("R2", "open"));
  }

  @Test
  void aLostBookIsMadeAgainFromTheLog() throws IOException {
    Path second = sheet("water,600");
    String id = idOf(add(second, "--replaces", idOf(add(sheet("water,500")))));
    delete(unit.resolve("imports"));

    assertThat(idOf(add(second))).isEqualTo(id);
    assertThat(add(sheet("water,600~rice,1")).exitedWith(2).err()).contains("--replaces " + id);
    assertThat(values()).isEqualTo(Map.of("water", "600"));
  }

  @Test
  void aRestoredUnitCorrectsOnlyWithAHubAndThenTheLatestVersion() throws IOException {
    String first = idOf(add(sheet("water,500")));
    Path backup = copy(unit);
    String second = idOf(add(sheet("water,600"), "--replaces", first));
    restore(backup);
    Path third = sheet("water,650");
    Path hub = cluster.folder.hub(0);

    assertThat(add(third, "--replaces", first).exitedWith(2).err()).contains("--hub");
    assertThat(add(third, "--replaces", first, "--hub", hub).exitedWith(2).err())
        .contains("--replaces " + second);
    add(third, "--replaces", second, "--hub", hub).exitedWith(0);
    assertThat(values()).isEqualTo(Map.of("water", "650"));
  }

  @Test
  void aRestoredUnitTakesBackRowsWhoseFirstUseItNeverSaw() throws IOException {
    report(index, "R1", "unknown", "");
    Path backup = copy(unit);
    report(index, "R1", "closed", "");
    Path file = sheet("R1,open");
    set(file).exitedWith(0);
    restore(backup);
    set(file, "--hub", cluster.folder.hub(0)).exitedWith(0);

    assertThat(set(file, "--undo").exitedWith(2).err()).contains("--hub");
    set(file, "--undo", "--hub", cluster.folder.hub(0)).exitedWith(0);
    assertThat(values()).isEqualTo(Map.of("R1", "closed"));
  }

  @Test
  void aRowThatAnUndoBroughtBackGoesWithItsOwnImport() throws IOException {
    Path monday = sheet("R1,open");
    set(monday).exitedWith(0);
    Path tuesday = sheet("R1,closed");
    set(tuesday).exitedWith(0);
    set(tuesday, "--undo").exitedWith(0);
    assertThat(values()).isEqualTo(Map.of("R1", "open"));

    set(monday, "--undo").exitedWith(0);
    assertThat(values()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void butNotWithAnotherThatHasTheSameRow(boolean byReplacement) throws IOException {
    String row = "k,v,t\nR1,closed,2021-01-05";
    Path first = Files.writeString(sheet(""), row + "\nR33,open,2021-01-05");
    Path second = Files.writeString(sheet(""), row);
    Path slip = Files.writeString(sheet(""), "k,v,t\nR1,open,2021-01-06");
    String id = idOf(set(first, "--time=t"));
    set(second, "--time=t").exitedWith(0);
    set(slip, "--time=t").exitedWith(0);
    set(slip, "--time=t", "--undo").exitedWith(0);
    JsonNode said = read().at("/results/0/record_id");

    (byReplacement ? set(second, "--time=t", "--replaces", id) : set(first, "--time=t", "--undo"))
        .exitedWith(0);

    assertThat(values()).isEqualTo(Map.of("R1", "closed"));
    assertThat(read().at("/results/0/record_id")).isEqualTo(said);
  }

  @Test
  void aSheetThatStandsMayReplaceOthersInAnyOrder() throws IOException {
    String before = idOf(set(sheet("R9,closed")));
    Path good = sheet("R1,closed");
    set(good).exitedWith(0);
    String slip = idOf(set(sheet("R1,open")));

    set(good, "--replaces", before).exitedWith(0);
    set(good, "--replaces", slip).exitedWith(0);

    assertThat(values()).isEqualTo(Map.of("R1", "closed"));
  }

  @ParameterizedTest
  @CsvSource({"true, false", "false, true"})
  void anUndoBringsBackNoReportThatWasWithdrawn(boolean byItself, boolean withHub)
      throws IOException {
    undoOverWithdrawnReport(byItself, withHub);
    assertThat(values()).isEqualTo(Map.of("R2", "open"));
  }

  @Test
  void norWithNoHubOneThatAnotherUnitWithdrew() throws IOException {
    undoOverWithdrawnReport(false, false);
    assertThat(values()).isEqualTo(Map.of("R2", "open"));
  }

  @Test
  void norDoesTheUndoOfTheNextSheet() throws IOException {
    undoOverWithdrawnReport(false, false);
    Path next = sheet("R1,flooded");
    set(next).exitedWith(0);
    set(next, "--undo").exitedWith(0);
    assertThat(values()).isEqualTo(Map.of("R2", "open"));
  }

  @Test
  void anEditedCopyAtAnotherUnitIsInDoubt() throws IOException {
    add(sheet("water,500~rice,70")).exitedWith(0);
    unit = cluster.folder.unit(0);
    add(sheet("water,500~rice,71")).exitedWith(0);
    assertThat(read().has("doubts")).isTrue();
  }

  @Test
  void aCopyWithItsDatesRespeltAtAnotherUnitIsInDoubt() throws IOException {
    add(Files.writeString(sheet(""), "k,v,day\nwater,500,2027-01-05\nrice,70,2027-01-05"))
        .exitedWith(0);
    unit = cluster.folder.unit(0);
    add(Files.writeString(sheet(""), "k,v,day\nwater,500,1/5/2027\nrice,70,1/5/2027"))
        .exitedWith(0);
    assertThat(read().has("doubts")).isTrue();
  }

  @Test
  void theSameFileReadInAnotherZoneAtAnotherUnitIsInDoubt() throws IOException {
    Path file = Files.writeString(sheet(""), "k,v,day\nwater,500,2027-01-05");
    add(file, "--time", "day").exitedWith(0);
    unit = cluster.folder.unit(0);
    add(file, "--time", "day", "--zone", "Asia/Kathmandu").exitedWith(0);
    assertThat(read().has("doubts")).isTrue();
  }

  @Test
  void aCopyWithOtherHeadingsAndAnEmptyColumnAtAnotherUnitIsInDoubt() throws IOException {
    add(Files.writeString(sheet(""), "k,v,depot\nwater,500,North\nrice,71,North")).exitedWith(0);
    unit = cluster.folder.unit(0);
    add(Files.writeString(sheet(""), "site,K,V,checked\nNorth,water,500,\nNorth,rice,71,"))
        .exitedWith(0);
    assertThat(read().has("doubts")).isTrue();
  }

  @Test
  @ExpectedToFail("journal/bugs/reworked-copy-at-another-unit.md")
  void aCopyWithANewColumnAtAnotherUnitIsInDoubt() throws IOException {
    add(sheet("water,500~rice,71")).exitedWith(0);
    unit = cluster.folder.unit(0);
    add(Files.writeString(sheet(""), "k,v,checked\nwater,500,yes\nrice,71,yes")).exitedWith(0);
    assertThat(read().has("doubts")).isTrue();
  }

  @Test
  void twoSheetsOfRoundAmountsThatAgreeInOneAreInNoDoubt() throws IOException {
    add(sheet("water,500~rice,25")).exitedWith(0);
    unit = cluster.folder.unit(0);
    add(sheet("water,500~rice,200")).exitedWith(0);
    assertThat(read().has("doubts")).isFalse();
  }

  @Test
  void theEditedRowOfALongSheetIsInDoubtUntilOneCopyIsUndone() throws IOException {
    String rows = IntStream.range(1, 100).mapToObj(i -> "item" + i + "," + i).collect(joining("~"));
    add(sheet(rows + "~edited,70")).exitedWith(0);
    unit = cluster.folder.unit(0);
    Path copy = sheet("edited,71~new,5~" + rows);
    add(copy).exitedWith(0);
    assertThat(read().path("doubts").findValuesAsText("key"))
        .contains("edited")
        .doesNotContain("new");

    add(copy, "--undo").exitedWith(0);
    assertThat(read().has("doubts")).isFalse();
  }

  @Test
  void sheetsThatShareOnlyZerosAndAFewRowsAreInNoDoubt() throws IOException {
    add(sheet("oil,0~salt,0~tea,0~water,500~rice,70~tents,9")).exitedWith(0);
    unit = cluster.folder.unit(0);
    add(sheet("oil,0~salt,0~tea,0~water,500~rice,20~tents,4")).exitedWith(0);
    assertThat(read().has("doubts")).isFalse();
  }

  @Test
  void anImportOfAnEarlierReleaseIsUndoneThoughItsFileIsNowRefused() throws IOException {
    Path file = sheet("water,100");
    markAsVersion1(idOf(add(file)));
    saved(Files.writeString(file, "k,v\nwater,100\n,7"), Instant.EPOCH);

    add(file, "--undo").exitedWith(0);
    assertThat(values()).isEqualTo(Map.of("water", "0"));
  }

  /**
   * The model is a list of the reports that stand. A refusal, or a command that is run again, must
   * leave every value as it was.
   */
  @ParameterizedTest
  @MethodSource("seeds")
  void anyMixOfImportsAndMishapsEndsAtTheModelsValues(int seed) throws IOException {
    record Standing(String id, Map<String, Integer> rows) {}
    record Command(Path file, List<Object> options) {}
    String op = (seed - 1) % 6 < 3 ? "add" : "set";
    Random random = new Random(seed);
    Random reruns = new Random(-seed);
    List<Command> done = new ArrayList<>();
    List<Standing> standing = new ArrayList<>();
    Path backup = copy(unit);
    int withdrawals = 0;
    for (int step = 1; step <= 24; step++) {
      Map<String, Integer> rows = new TreeMap<>();
      rows.put("K" + random.nextInt(4), 10 * step);
      rows.put("K" + random.nextInt(4), 10 * step + 1);
      List<Standing> imports = standing.stream().filter(one -> !one.id().isEmpty()).toList();
      int draw = random.nextInt(10);
      if (draw < 2) {
        if (draw == 1) {
          restore(backup);
        }
        backup = copy(unit);
      } else if (draw == 2) {
        delete(unit.resolve("imports"));
      } else if (draw == 3) {
        cluster.save(
            index, "{'kind':'%s','key':'K0','op':'%s','value':%d}".formatted(kind, op, step));
        standing.add(new Standing("", Map.of("K0", step)));
      } else {
        Standing old =
            draw < 7 && !imports.isEmpty() ? imports.get(random.nextInt(imports.size())) : null;
        boolean undo = old != null && random.nextBoolean();
        List<Object> options =
            new ArrayList<>(old == null ? List.of() : List.of("--replaces", old.id()));
        options.addAll(undo ? List.of("--undo") : List.of());
        Path file =
            sheet(
                String.join(
                    "~",
                    rows.entrySet().stream()
                        .map(row -> row.getKey() + "," + row.getValue())
                        .toList()));
        Files.createDirectories(unit.resolve("imports"));
        Path book = copy(unit.resolve("imports"));
        Ran ran = runWithHubIfRefused(op, file, options);
        done.add(new Command(file, options));
        if (!undo) {
          done.add(new Command(file, List.of()));
        }
        withdrawals += standing.remove(old) ? 1 : 0;
        if (!undo) {
          standing.add(new Standing(idOf(ran), rows));
        }
        ran.exitedWith(0);
        if (random.nextInt(4) == 0) {
          killedAfterItsFirstNote(book);
        }
      }
      if (!done.isEmpty() && reruns.nextInt(3) == 0) {
        Command again = done.get(reruns.nextInt(done.size()));
        assertThat(runWithHubIfRefused(op, again.file(), again.options()).exitCode()).isIn(0, 2);
      }
      Map<String, Integer> expected = new TreeMap<>();
      for (Standing one : standing) {
        one.rows()
            .forEach(
                (key, value) -> expected.merge(key, value, (a, b) -> op.equals("add") ? a + b : b));
      }
      Map<String, Integer> found = new TreeMap<>();
      values().forEach((key, value) -> found.put(key, Integer.valueOf(value)));
      found.values().removeIf(value -> value == 0);
      assertThat(found).as("step %d", step).isEqualTo(expected);
    }
    assertThat(withdrawals).isPositive();
  }

  static IntStream seeds() {
    return IntStream.rangeClosed(1, SEEDS);
  }

  private Ran runWithHubIfRefused(String op, Path file, List<Object> options) {
    Ran ran = run(op, file, options.toArray());
    List<Object> withHub = new ArrayList<>(options);
    withHub.addAll(List.of("--hub", cluster.folder.hub(0)));
    return ran.exitCode() == 2 ? run(op, file, withHub.toArray()) : ran;
  }

  private void undoOverWithdrawnReport(boolean byItself, boolean withHub) throws IOException {
    report(index, "R1", "open", "");
    report(byItself ? index : 0, "R2", "open", recordId());
    Path file = sheet("R1,closed");
    set(file).exitedWith(0);
    (withHub ? set(file, "--undo", "--hub", cluster.folder.hub(0)) : set(file, "--undo"))
        .exitedWith(0);
  }

  /** Leaves the book as the import did, and the outbox and the hubs as if it had never run. */
  private void lostWithOutbox(Runnable importing) throws IOException {
    muster("flush", unit, "--wait", "60s").exitedWith(0);
    Path outbox = copy(unit.resolve("data"));
    withNoHub(importing);
    replace(unit.resolve("data"), outbox);
  }

  private void withNoHub(Runnable importing) throws IOException {
    cluster.close();
    offline = true;
    importing.run();
    offline = false;
    for (int i = 0; i < 3; i++) {
      cluster.start(i, reads -> reads);
    }
  }

  /** Puts the book back, but for the note that each new import makes before it appends. */
  private void killedAfterItsFirstNote(Path bookBefore) throws IOException {
    try (Stream<Path> files = Files.list(unit.resolve("imports"))) {
      for (Path note : files.filter(file -> file.toString().endsWith(".json")).toList()) {
        Path before = bookBefore.resolve(note.getFileName());
        Files.writeString(
            note,
            Files.exists(before)
                ? Files.readString(before)
                : Files.readString(note)
                    .replaceAll("\"from\":\\d+,\"to\":\\d+", "\"from\":0,\"to\":0"));
      }
    }
  }

  private void markAsVersion1(String id) throws IOException {
    Path note = unit.resolve("imports").resolve(id + ".json");
    Files.writeString(
        note, Files.readString(note).replace("\"version\":2", "\"version\":1,\"starts\":[]"));
  }

  private void restore(Path backup) throws IOException {
    replace(unit, backup);
    muster("flush", unit, "--wait", "60s").exitedWith(0);
  }

  private void report(int by, String key, String value, String supersedes) throws IOException {
    cluster.save(
        by,
        "{'kind':'%s','key':'%s','op':'set','value':'%s','supersedes':[%s]}"
            .formatted(kind, key, value, supersedes.isEmpty() ? "" : "'" + supersedes + "'"));
  }

  private String recordId() {
    String id = read("--history").at("/results/0/record_id").asText();
    assertThat(id).isNotEmpty();
    return id;
  }

  private Ran add(Path file, Object... options) {
    return run("add", file, options);
  }

  private Ran set(Path file, Object... options) {
    return run("set", file, options);
  }

  private Ran run(String op, Path file, Object... options) {
    Ran ran = attempt(op, file, options);
    return offline ? ran.exitedWith(3) : ran;
  }

  private Ran attempt(String op, Path file, Object... options) {
    List<Object> words =
        new ArrayList<>(List.of("import", unit, file, "--json", "--kind", kind, "--op", op));
    words.addAll(List.of("--key", "k", "--value", "v", "--wait", offline ? "0s" : "60s"));
    words.addAll(List.of(options));
    return muster(words.toArray());
  }

  private static String idOf(Ran ran) {
    return ran.exitedWith(0).json().path("import").asText();
  }

  private Map<String, String> values() {
    Map<String, String> values = new TreeMap<>();
    read()
        .path("results")
        .forEach(row -> values.put(row.path("key").asText(), row.path("value").asText()));
    return values;
  }

  private JsonNode read(String... options) {
    List<Object> words =
        new ArrayList<>(
            List.of("query", cluster.folder.hub(1), "--kind", kind, "--fresh", "60s", "--json"));
    words.addAll(List.of(options));
    return muster(words.toArray()).exitedWith(0).json();
  }

  /** It is dated by this program's clock, which the file system's may lag behind. */
  private static Path sheet(String rows) throws IOException {
    Path file = Files.createTempFile(temp, "", ".csv");
    return saved(Files.writeString(file, "k,v\n" + rows.replace('~', '\n')), Instant.now());
  }

  private static Path saved(Path file, Instant time) throws IOException {
    return Files.setLastModifiedTime(file, FileTime.from(time));
  }

  private static Path copy(Path folder) throws IOException {
    Path copy = Files.createTempDirectory(temp, "copy");
    replace(copy, folder);
    return copy;
  }

  private static void replace(Path folder, Path source) throws IOException {
    delete(folder);
    try (Stream<Path> files = Files.walk(source)) {
      for (Path file : files.toList()) {
        Files.copy(
            file, folder.resolve(source.relativize(file)), StandardCopyOption.COPY_ATTRIBUTES);
      }
    }
  }

  private static void delete(Path folder) throws IOException {
    if (Files.exists(folder)) {
      try (Stream<Path> files = Files.walk(folder)) {
        for (Path file : files.sorted(Comparator.reverseOrder()).toList()) {
          Files.delete(file);
        }
      }
    }
  }
}
