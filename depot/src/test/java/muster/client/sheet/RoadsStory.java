package muster.client.sheet;

import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.StringJoiner;
import muster.proof.merge.Keys;
import muster.proof.merge.Page;
import muster.proof.merge.Query;
import muster.proof.merge.Result;

/**
 * Clerks keep a list of roads, and their units also report roads by themselves. After each step a
 * road must read as it was last recorded, or be contested or in doubt. Nothing is excused.
 */
final class RoadsStory {
  private static final List<String> STATES = List.of("open", "closed", "slow");
  private static final int ROADS = 4;

  enum Habit {
    /** One clerk edits the latest file, with each row's time, and her unit reports nothing else. */
    CLEAN,
    /** She also opens old copies, adds a column, and has her unit report roads. */
    ALONE,
    /** Two clerks do so, and give --hub. */
    TOGETHER,
    /** They mostly give none, and their outboxes drop what is saved. */
    APART
  }

  private enum Times {
    NONE,
    OF_DAY,
    /** A time of day, which a clerk may forget to change with the state. */
    FORGOTTEN,
    DATES
  }

  /** What a row says, with the time in its cell, and when the road was really seen so. */
  private record Sight(String state, long cellMillis, long seenMillis) {}

  private record Edition(List<Sight> rows, boolean hasRemarks) {}

  final List<String> told = new ArrayList<>();
  int imports;
  int refusals;

  private final ImportSite site;
  private final Random random;
  private final Habit habit;
  private final Times times;
  private final String options;
  private final Map<SiteUnit, List<Edition>> imported = new HashMap<>();
  private final List<Edition> editions = new ArrayList<>();
  private final Map<Integer, Sight> truth = new HashMap<>();

  RoadsStory(ImportSite site, long seed, Habit habit) {
    this.site = site;
    this.random = new Random(seed * 0x9e3779b97f4a7c15L);
    this.habit = habit;
    times = habit == Habit.CLEAN ? Times.OF_DAY : Times.values()[random.nextInt(6) % 4];
    // Without a name, nothing but times or a hub shows that two files are one list.
    boolean isNamed = times == Times.FORGOTTEN || habit == Habit.APART || random.nextInt(3) > 0;
    options =
        "set"
            + (isNamed ? " --sheet roads" : "")
            + (times == Times.NONE ? "" : " --time t")
            + (random.nextInt(3) == 0 ? " --whole-row" : "")
            + (random.nextInt(3) == 0 ? " --older skip" : "");
  }

  /** Returns whether every road was right, contested or in doubt throughout. */
  boolean play() throws IOException {
    List<Sight> first = new ArrayList<>();
    for (int road = 0; road < ROADS; road++) {
      long millis = site.tick();
      first.add(new Sight(STATES.get(random.nextInt(3)), millis, millis));
    }
    enter(site.unit("u0"), new Edition(first, false));
    for (int steps = 5 + random.nextInt(20); steps > 0; steps--) {
      site.pass(Duration.ofMinutes(5 + random.nextInt(600)));
      SiteUnit unit = site.unit(isAlone() ? "u0" : "u" + random.nextInt(2));
      // With no hub, a row that her unit has never had is the same as an edit.
      List<Edition> copies =
          habit == Habit.APART
              ? imported.getOrDefault(unit, List.of(editions.getLast()))
              : editions;
      Edition any = copies.get(random.nextInt(copies.size()));
      switch (habit == Habit.CLEAN ? 0 : random.nextInt(habit == Habit.APART ? 21 : 20) / 2) {
        case 0, 1, 2 -> enter(unit, edited(editions.getLast()));
        case 3, 4 -> enter(unit, edited(any));
        case 5 -> enter(unit, any);
        case 6 -> enter(unit, new Edition(editions.getLast().rows, true));
        case 7, 8, 9 -> report(unit, random.nextInt(ROADS));
        default -> {
          unit.trim();
          told.add(unit.id + " trims");
        }
      }
      if (!isRight()) {
        return false;
      }
    }
    return true;
  }

  private boolean isAlone() {
    return habit == Habit.CLEAN || habit == Habit.ALONE;
  }

  private void report(SiteUnit unit, int road) throws IOException {
    String state = STATES.get(random.nextInt(3));
    unit.report("R" + road, state);
    long millis = site.tick();
    truth.put(road, new Sight(state, millis, millis));
    told.add("%d reports R%d %s".formatted(unit.id, road, state));
  }

  /** A road has just changed, and the clerk types that into the file that she has open. */
  private Edition edited(Edition file) {
    int road = random.nextInt(ROADS);
    Sight old = file.rows.get(road);
    String state = STATES.get((STATES.indexOf(old.state) + 1 + random.nextInt(2)) % 3);
    long millis = site.tick();
    List<Sight> rows = new ArrayList<>(file.rows);
    boolean forgets = times == Times.FORGOTTEN && random.nextBoolean();
    rows.set(road, new Sight(state, forgets ? old.cellMillis : millis, millis));
    return new Edition(rows, file.hasRemarks);
  }

  /** She accepts a list only if it leaves out just those of her rows that are not true now. */
  private void enter(SiteUnit unit, Edition file) throws IOException {
    boolean hasHub = habit == Habit.TOGETHER || random.nextInt(4) == 0;
    String given = options + (hasHub ? " --hub" : "");
    boolean isCopy = random.nextInt(8) == 0;
    TableFile table = site.table(isCopy ? "copy.csv" : "roads.csv", textOf(file));
    told.add("%d: %s %s %s".formatted(unit.id, table.path(), textOf(file), given));
    imports++;
    try {
      if (!unit.load(table, given).changed()) {
        return;
      }
    } catch (ImportRefusedException e) {
      refusals++;
      boolean accepts = e.acceptCode() != null && isRightOnceAccepted(file, e.reason());
      told.add(accepts ? "accepted" : "refused");
      if (!accepts) {
        return;
      }
      unit.load(table, given + " --accept " + e.acceptCode());
      for (int road = 0; road < ROADS; road++) {
        if (e.reason().contains("Line " + (road + 2)) && !leavesOut(e.reason(), road)) {
          truth.put(road, new Sight(file.rows.get(road).state, 0, table.savedMillis()));
        }
      }
    } finally {
      Files.delete(table.content());
    }
    editions.add(file);
    imported.computeIfAbsent(unit, _ -> new ArrayList<>()).add(file);
    for (int road = 0; road < ROADS; road++) {
      truth.merge(road, file.rows.get(road), (old, row) -> later(old, row));
    }
  }

  private static Sight later(Sight one, Sight other) {
    return one.seenMillis >= other.seenMillis ? one : other;
  }

  private boolean isRightOnceAccepted(Edition file, String list) {
    return truth.entrySet().stream()
        .allMatch(road -> {
          Sight row = file.rows.get(road.getKey());
          String state = later(road.getValue(), row).state;
          return leavesOut(list, road.getKey()) != state.equals(row.state);
        });
  }

  private static boolean leavesOut(String list, int road) {
    return list.contains("leaves out line " + (road + 2));
  }

  private String textOf(Edition file) {
    String end = file.hasRemarks ? "," : "";
    StringJoiner text = new StringJoiner("~");
    text.add("k,v" + (times == Times.NONE ? "" : ",t") + (file.hasRemarks ? ",remark" : ""));
    for (int road = 0; road < ROADS; road++) {
      Sight row = file.rows.get(road);
      String time = Instant.ofEpochMilli(row.cellMillis).toString();
      String cell = times == Times.DATES ? time.substring(0, 10) : time;
      text.add("R" + road + "," + row.state + (times == Times.NONE ? "" : "," + cell) + end);
    }
    return text.toString();
  }

  /** At one unit, a row must also be no fresher than the sight, but for the saving of its file. */
  private boolean isRight() {
    Set<String> doubts = site.doubts();
    for (Result result : site.answer(new Query.Values(Keys.all(ImportSite.KIND), Page.FIRST))) {
      Result.Latest latest = (Result.Latest) result;
      String key = latest.series().key();
      Sight seen = truth.getOrDefault(Integer.valueOf(key.substring(1)), new Sight("?", 0, 0));
      boolean isUnsure = latest.contested() || doubts.contains(key);
      boolean isTooFresh = isAlone() && latest.winner().timeMillis() > seen.seenMillis + 60_000;
      if (isUnsure
          ? habit == Habit.CLEAN
          : isTooFresh || !latest.winner().content().valueText().contains(seen.state)) {
        told.add("%s should be %s, and no fresher: %s".formatted(key, seen, site.values()));
        return false;
      }
    }
    return true;
  }
}
