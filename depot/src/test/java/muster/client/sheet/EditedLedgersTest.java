package muster.client.sheet;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import muster.proof.log.FieldRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Ledgers with no names or times that are edited after a count. Each case lists a ledger's
 * versions. The key w is counted as 1,000 after the first.
 */
class EditedLedgersTest extends OnAnImportSite {
  private static final String LEDGER = "add --totals keep --sheet ledger";

  /** Where the versions after the first are imported. */
  enum Route {
    SAME_UNIT,
    OTHER_UNIT,
    AFTER_TRIM,
    AFTER_UNDO,
    AFTER_CARRY
  }

  static Stream<Arguments> mends() {
    return byEachRoute(
        "w,100~w,70 > w,50~w,70~w,100",
        "w,100~r,5 > w,50~r,5~w,100",
        "w,70~w,100 > w,100~w,70~w,50",
        "w,100~w,70 > w,70~w,100~w,30",
        "w,70~r,100 > w,70~w,100",
        "r,5~r,100 > r,6~r,100 > r,6~w,100 > r,7~w,100",
        "w,100~r,5 > r,100~r,5~w,100",
        "w,100~w,70 > w,50~w,70 > w,50~w,70~w,100",
        "w,100~w,100 > w,50~w,100 > w,50~w,100~w,100",
        "w,100~w,70 > w,100~w,70~w,100 > w,50~w,70~w,100",
        "w,100 > w,100~w,100 > w,50~w,100",
        "w,100~r,5 > r,5~r,6 > r,5~r,6~w,100",
        "w,100,Mon~w,100,Tue > w,50,Mon~w,100,Tue~w,100,Wed",
        "w,100,Mon~r,5,Tue > r,5,Tue~r,6,Wed~w,100,Wed",
        "r,5,Mon~w,100,Mon > r,5,Mon > r,5,Mon~w,100,Wed~r,6,Wed");
  }

  @ParameterizedTest
  @MethodSource("mends")
  void aNewRowDoesNotPassForACountedOneThatWasMendedOrRemoved(Route route, String versions)
      throws IOException {
    SiteUnit last = play(route, versions);
    assertThat(site.doubts()).containsExactly("w");

    last.count("w", 2000);
    String rows = versions.substring(versions.lastIndexOf(' ') + 1);
    load(last, rows + (hasNotes(rows) ? "~w,100,Fri" : "~w,100"), " --separate");
    assertThat(site.sureValues()).endsWith("w=2100");
  }

  static Stream<Arguments> cleanEdits() {
    return byEachRoute(
        "w,100~w,70 > w,100~w,70~w,100",
        "w,100~w,70 > w,30~w,100~w,70 > w,70~w,30~w,100~w,70",
        "r,5~w,100 > w,100~r,5~w,100",
        "w,100~w,70 > w,100~w,70~w,10 > w,100~w,70~w,90~w,10",
        "w,100~r,5~w,70 > r,5~r,6~w,70~w,100 > r,5~r,6~w,70~w,100~w,100",
        "w,100,Mon~w,70,Tue > w,100,Wed~w,70,Tue~w,100,Mon",
        "r,50,WFP~w,170,Oxfam > w,170,Oxfam~r,50,WFP~w,100,Oxfam",
        "w,50,WFP~w,170,Oxfam > w,170,Oxfam~w,100,Oxfam~w,50,WFP",
        "w,70~r,5~w,30 > r,5~w,30~w,70~w,100",
        "w,100~w,70 > w,100,Mon~w,70,Tue~w,100,Wed",
        "w,100,due~w,70,due~w,5,paid > w,100,paid~w,70,due~w,5,paid~w,100,due",
        "w,30,1~w,70,2~w,5,3~w,9,4 > w,100,1~w,30,2~w,70,3~w,5,4~w,9,5");
  }

  @ParameterizedTest
  @MethodSource("cleanEdits")
  void anEditThatLeavesTheCountedRowsRaisesNoDoubt(Route route, String versions)
      throws IOException {
    play(route, versions);
    assertThat(site.sureValues()).endsWith("w=1100");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "w,100~w,70 > w,100~w,70~w,100",
        "w,100~w,70 > w,30~w,100~w,70 > w,70~w,30~w,100~w,70",
        "r,5~w,100 > w,100~r,5~w,100",
        "w,100,Mon~w,70,Tue > w,100,Wed~w,70,Tue~w,100,Mon",
        "r,50,WFP~w,170,Oxfam > w,170,Oxfam~r,50,WFP~w,100,Oxfam",
        "w,70~r,5~w,30 > r,5~w,30~w,70~w,100"
      })
  void aLedgerThatIsOnlyGrownOrSortedPassesUnasked(String versions) throws IOException {
    String[] files = versions.split(" > ", -1);
    play(Route.SAME_UNIT, files[0]);
    for (String rows : files) {
      u0.load(table(rows), LEDGER);
    }
    assertThat(site.sureValues()).endsWith("w=1100");
  }

  @Test
  void aNewRowBesideAMendRaisesNoDoubtIfTheUserSaysThatItIsNew() throws IOException {
    play(Route.SAME_UNIT, "w,100~r,5~w,70");
    String rows = "w,100~r,6~w,70~w,100";
    assertThat(u0.refusal(rows, LEDGER)).contains("Line 5, \"w\" 100, may be", "--separate");
    load(u0, rows, " --separate");
    assertThat(site.sureValues()).isEqualTo("r=6 w=1100");
  }

  @Test
  void aUnitThatCannotSeeTheLastVersionKnowsTheRowsOfALedgerThatGrowsAtItsEnd() throws IOException {
    play(Route.SAME_UNIT, "w,100~r,5 > w,100~r,5~w,70");
    u0.count("w", 2000);
    load(u1, "w,100~r,5~w,70", "");
    u1.trim();
    load(u1, "w,100~r,5~w,70~w,100", "");
    assertThat(site.sureValues()).endsWith("w=2100");
  }

  @Test
  void aRivalsCountedRowKeepsItsTimeWhenTheRivalryEnds() throws IOException {
    load(u1, "w,10,W2", "");
    load(u0, "w,100,W1", "");
    u0.count("w", 110);
    load(u0, "w,100,W1~w,10,W2", "");
    load(u0, "w,100,W1~w,10,W2", " --hub");
    assertThat(site.doubts()).containsExactly("w");
  }

  @Test
  void andDoesNotEndTheDoubtOnAMendedOne() throws IOException {
    play(Route.SAME_UNIT, "w,100~w,70 > w,50~w,70~w,100");
    load(u1, "w,50~w,70~w,100", "");
    load(u1, "w,50~w,70~w,100~w,5", "");
    assertThat(site.doubts()).containsExactly("w");
  }

  @ParameterizedTest
  @ValueSource(strings = {"u0", "u1"})
  void aNamedRowWhoseKeyWasMendedIsNoNewDelivery(String unit) throws IOException {
    load(u0, "r,5,W1~r,100,W2", " --name-by note");
    u0.count("w", 1000);
    load(site.unit(unit), "r,6,W1~w,30,W1~r,100,W2", " --name-by note --hub");
    assertThat(site.sureValues()).endsWith("w=1030");
    for (String first : List.of("r,6,W1", "r,7,W1")) {
      load(site.unit(unit), first + "~w,30,W1~w,100,W2", " --name-by note --hub");
      assertThat(site.doubts()).containsExactly("w");
    }
  }

  @Test
  void mendingAnotherRowLeavesOneThatCrossedACountInDoubt() throws IOException {
    load(u0, "w,100,port", "");
    u0.online = false;
    load(u0, "w,100,port~w,500,border~r,20,border", "");
    u1.count("w", 600);
    u0.online = true;
    load(u0, "w,100,port~w,500,border~r,25,border", "");
    assertThat(site.doubts()).containsExactly("w");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", " --name-by note"})
  void aRowThatWasLeftOutDuringACountIsNoNewDelivery(String options) throws IOException {
    load(u0, "w,100,W1~r,70,W2", options);
    load(u0, "r,70,W2~r,5,W3", options);
    u0.count("w", 100);
    load(u0, "w,100,W1~r,70,W2~r,5,W3", options);
    assertThat(site.doubts()).containsExactly("w");
  }

  @Test
  void norIsOneThatWasMendedWhileItWasLeftOut() throws IOException {
    load(u0, "r,100,W1~w,70,W2", "");
    u0.count("w", 80);
    load(u0, "w,70,W2", "");
    load(u0, "w,10,W1~w,70,W2", "");

    assertThat(site.doubts()).containsExactly("w");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norIsOneThatMovedWhenItsKeyWasMended(boolean trimmed) throws IOException {
    load(u0, "r,500,W1~s,70,W2~s,30,W3~t,25,W4~w,100,W5", "");
    u0.count("w", 600);
    if (trimmed) {
      u0.trim();
    }
    load(u0, "s,70,W2~s,30,W3~t,25,W4~w,100,W5~w,500,W1", "");
    assertThat(site.doubts()).containsExactly("w");
  }

  @Test
  void rowsThatWereStoredWithTheirKeyInTheHashAreStillExactCopies() throws IOException {
    u1.online = false;
    load(u1, "w,100,W1", "");
    FieldRecord row = u1.log.getFirst();
    byte[] place =
        "2 %08x %d".formatted(List.of("W1", "w").hashCode(), row.timeMillis()).getBytes(UTF_8);
    u0.write(
        FieldRecord.of(
            row.kind(),
            row.key(),
            row.op(),
            row.timeMillis(),
            "",
            List.of(),
            "100".getBytes(UTF_8),
            place,
            row.details()));
    u0.write(u1.log.getLast());
    u0.count("w", 1000);

    load(u0, "w,100,W2~w,100,W1~w,5,W3", "");
    load(u0, "w,30,W2~w,100,W1~w,5,W3", "");
    assertThat(site.sureValues()).isEqualTo("w=1035");
  }

  @Test
  void rowsKeepTheirNamesWhenTheSheetGetsOne() throws IOException {
    String id = u0.load("w,100", "add").id();
    u0.load("w,70~w,100", "add --replaces " + id);
    u0.count("w", 1000);
    load(u0, "w,70~w,100", "");
    assertThat(site.sureValues()).isEqualTo("w=1000");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void rowsThatAreInsertedAtOnePlaceAreWrittenOneByOne(int place) throws IOException {
    List<String> rows = new ArrayList<>(List.of("w,100", "w,70"));
    load(u0, String.join("~", rows), "");
    u0.count("w", 1000);
    for (int step = 0; step < 90; step++) {
      rows.add(place, "w," + (1 + step % 3));
      Imported grown = load(u0, String.join("~", rows), "");
      assertThat(grown.to() - grown.from()).isEqualTo(2);
    }
    assertThat(site.sureValues()).isEqualTo("w=1180");
  }

  /** Its lower half is counted. */
  private List<String> longLedger() throws IOException {
    Random random = new Random(1);
    List<String> rows = new ArrayList<>();
    for (int row = 0; row < 3000; row++) {
      rows.add((row % 2 == 0 ? "w," : "r,") + (1 + random.nextInt(3)));
    }
    load(u0, String.join("~", rows.subList(1500, 3000)), "");
    u0.count("w", 1000);
    u0.count("r", 1000);
    load(u0, String.join("~", rows), "");
    assertThat(site.doubts()).isEmpty();
    return rows;
  }

  @Test
  void aLongLedgerOfEqualRowsListsOnlyWhatWent() throws IOException {
    List<String> rows = longLedger();
    rows.set(2000, "w,50");
    assertThat(u0.refusal(String.join("~", rows), LEDGER))
        .containsOnlyOnce("It drops")
        .containsOnlyOnce("Line ");
    load(u0, String.join("~", rows), "");
    assertThat(site.doubts()).containsExactly("w");
  }

  /**
   * With the last two, a whole period goes from rows that repeat themselves, above another edit.
   */
  static IntStream seeds() {
    return IntStream.concat(
        IntStream.range(0, Integer.getInteger("ledger.seeds", 60)), IntStream.of(301, 679));
  }

  /** A row that the count has covered changes nothing on the shelf, whatever becomes of it. */
  @ParameterizedTest
  @MethodSource("seeds")
  void editsAmongEqualRowsLeaveEachSumRightOrInDoubt(int seed) throws IOException {
    record Line(String key, int amount, boolean counted) {}
    Function<Stream<Line>, String> text =
        some -> some.map(line -> line.key + "," + line.amount).collect(joining("~"));
    Random random = new Random(seed * 0x9e3779b97f4a7c15L);
    boolean repeats = random.nextInt(4) == 0;
    boolean growsOnTop = random.nextBoolean();
    List<Line> lines = new ArrayList<>();
    for (int row = 0; row < 120; row++) {
      int drawn = repeats ? row % 3 : random.nextInt(4);
      lines.add(new Line(drawn % 2 == 0 ? "w" : "r", 1 + drawn, (row < 60) != growsOnTop));
    }
    load(u0, "s,1~" + text.apply(lines.stream().filter(Line::counted)), "");
    u0.count("w", 1000);
    u0.count("r", 1000);
    lines.add(growsOnTop ? 60 : 0, new Line("s", 1, true));
    load(u0, text.apply(lines.stream()), "");
    for (int edit = random.nextInt(3); edit >= 0; edit--) {
      int at = random.nextInt(lines.size() - 3);
      Line mended = new Line(lines.get(at).key, 50 + edit, lines.remove(at).counted);
      switch (random.nextInt(3)) {
        case 0 -> lines.add(at, mended);
        case 1 -> lines.add(random.nextInt(lines.size()), mended);
        default -> lines.subList(at, at + random.nextInt(3)).clear();
      }
    }
    load(u0, text.apply(lines.stream()), "");
    for (String key : List.of("r", "w")) {
      int added =
          lines.stream()
              .filter(line -> !line.counted && line.key.equals(key))
              .mapToInt(Line::amount)
              .sum();
      if (!site.doubts().contains(key)) {
        assertThat(site.values()).contains(key + "=" + (1000 + added));
      }
    }
  }

  @Test
  void aLongLedgerMayGainWaybills() throws IOException {
    List<String> rows = longLedger();
    rows.add("r,4");
    for (int row = 0; row < rows.size(); row++) {
      rows.set(row, rows.get(row) + ",WB" + row);
    }
    load(u0, String.join("~", rows), "");
    rows.add(rows.set(2000, "w,50,WB2000") + "b");
    rows.add(1700, "r,9,WB1700b");
    rows.subList(100, 140).clear();
    Imported mended = load(u0, String.join("~", rows), "");
    assertThat(site.doubts()).containsExactly("w");
    assertThat(mended.to() - mended.from()).isLessThan(300);
  }

  private static Stream<Arguments> byEachRoute(String... cases) {
    return Stream.of(cases)
        .flatMap(versions -> Stream.of(Route.values()).map(route -> Arguments.of(route, versions)));
  }

  /** Returns the unit that imported the last version. */
  private SiteUnit play(Route route, String versions) throws IOException {
    List<String> files = List.of(versions.split(" > "));
    load(u0, files.getFirst(), "");
    site.unit("u2").count("w", 1000);
    SiteUnit unit =
        switch (route) {
          case OTHER_UNIT -> u1;
          case AFTER_CARRY -> site.carry(u0, 1);
          default -> u0;
        };
    for (String rows : files.subList(1, files.size())) {
      if (route == Route.AFTER_TRIM) {
        unit.trim();
      } else if (route == Route.AFTER_UNDO) {
        unit.undo("--sheet ledger");
      }
      load(unit, rows, route == Route.SAME_UNIT || route == Route.AFTER_UNDO ? "" : " --hub");
    }
    return unit;
  }

  private Imported load(SiteUnit unit, String rows, String options) throws IOException {
    return unit.agree(table(rows), LEDGER + options);
  }

  private TableFile table(String rows) throws IOException {
    return site.table((hasNotes(rows) ? "k,v,note~" : "k,v~") + rows);
  }

  private static boolean hasNotes(String rows) {
    return rows.matches("[^~]*,[^~]*,.*");
  }
}
